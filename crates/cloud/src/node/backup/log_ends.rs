//! Where each log of a finished backup ends, which tells its objects from those of a later one.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_store::{Hidden, Store, leading_number, with_retries};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::objects::{last_number, list};
use super::{PARALLEL_REGIONS, editions_of, log_of};
use crate::Result;

/// By the folder of each log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LogEnds(BTreeMap<String, LogEnd>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LogEnd {
    slot: u64,
    /// How often its floor has been raised.
    floors: u64,
}

impl LogEnds {
    /// It goes by listings alone. A damaged control log would name too few regions.
    pub async fn read(store: &Store) -> Result<LogEnds> {
        let mut regions = BTreeSet::new();
        for folder in ["regions", "published"].map(Path::from) {
            regions.extend(with_retries(|| store.list_folders(&folder)).await?);
        }
        let mut logs = Vec::from(["audit", "control", "epochs"].map(String::from));
        logs.extend(regions.iter().flat_map(|name| [log_of(name), editions_of(name)]));
        let end = |log: String| async move {
            let (slots, floors) = (format!("{log}/slots"), format!("{log}/floors"));
            let (slots, floors) =
                tokio::try_join!(biased; list(store, &slots), list(store, &floors))?;
            Result::Ok((log, LogEnd { slot: last_number(&slots), floors: last_number(&floors) }))
        };
        let ends = stream::iter(logs).map(end).buffer_unordered(PARALLEL_REGIONS);
        ends.try_collect().await.map(LogEnds)
    }

    /// The last slot of a log, or 0.
    pub fn slot(&self, log: &str) -> u64 {
        self.0.get(log).map_or(0, |end| end.slot)
    }
}

/// Newer regions are hidden, and so is what is numbered past the end of its log. Later uploads,
/// staged parts and claims stay in view, as any backup of a running store has some that no log mentions.
impl Hidden for LogEnds {
    fn hides(&self, path: &Path) -> bool {
        let parts = Vec::from_iter(path.as_ref().split('/'));
        let (log, kind, number) = match parts[..] {
            ["regions" | "published", name, ..] if !self.0.contains_key(&log_of(name)) => {
                return true;
            }
            [log @ ("audit" | "control" | "epochs"), kind, _] => {
                (log.to_owned(), kind, leading_number(path))
            }
            ["regions", name, kind, .., _] => (log_of(name), kind, leading_number(path)),
            ["published", name, "editions", kind, _] => {
                (editions_of(name), kind, leading_number(path))
            }
            ["published", name, kind @ "blobs", blob] => {
                (editions_of(name), kind, blob.rsplit('-').next().and_then(|it| it.parse().ok()))
            }
            _ => return false,
        };
        let end = self.0.get(&log).copied().unwrap_or_default();
        match kind {
            "slots" | "stripes" | "checkpoints" | "marks" | "blobs" => number > Some(end.slot),
            "floors" => number > Some(end.floors),
            _ => false,
        }
    }
}
