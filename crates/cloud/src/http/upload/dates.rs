//! Keeping the dates of the opens that wrote before their surveys.
//!
//! Each is an object that is created once, so copies of a folder agree on it whichever nodes they ask.
//! Only a copy from before its open's first sync needs it, so one that is lost or damaged stops nothing.

use std::collections::BTreeSet;

use cellsync_protocol::v2::Date;
use cellsync_store::{Error, Result, Store, numbered};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

const FOLDER: &str = "dates";
/// A device's oldest dates make way once it has more than this.
const MAX_DATES: usize = 1024;
/// How many names [`numbered`] has.
const NAMES: u64 = 10u64.pow(16);
const PARALLEL_DATES: usize = 16;

/// Records those `dates` that are news, and gives [`cellsync_protocol::v2::UploadReply::shifts`].
pub(super) async fn exchange(store: &Store, device: &str, dates: &[Date]) -> Result<Vec<i64>> {
    let folder = &Path::from(FOLDER).join(device);
    let recorded = &BTreeSet::from_iter(store.list_numbers(folder).await?);
    if recorded.is_empty() && dates.iter().all(|date| date.shift == 0) {
        return Ok(Vec::new());
    }
    let shifts = stream::iter(dates.to_vec()).map(|Date { open, shift }| async move {
        let path = numbered(folder, open % NAMES);
        let outcome = match shift {
            0 if !recorded.contains(&(open % NAMES)) => Ok(0),
            0 => store.get_value(&path).await.map(Option::unwrap_or_default),
            _ => store.get_or_create(&path, || Ok(shift)).await,
        };
        match outcome {
            Err(Error::Damaged(_)) if shift == 0 => Ok(0),
            Err(Error::Damaged(_)) => store.put_value(&path, &shift).await.map(|()| shift),
            outcome => outcome,
        }
    });
    let shifts = shifts.buffered(PARALLEL_DATES).try_collect().await?;
    if recorded.len() > MAX_DATES {
        let own = BTreeSet::from_iter(recorded.iter().map(|&name| numbered(folder, name)));
        let mut objects = store.list_where(folder, |path| own.contains(path)).await?;
        objects.sort_by_key(|object| object.last_modified);
        objects.truncate(objects.len().saturating_sub(MAX_DATES));
        store.delete_all(objects.into_iter().map(|object| object.location).collect()).await?;
    }
    Ok(shifts)
}
