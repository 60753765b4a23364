//! Copying a store that is in use, so that the copy is whole.
//!
//! Whatever an object refers to was stored before it. So it is enough to copy what refers before
//! what is referred to: a region's editions, then its log, then its blobs, and last the epochs and
//! the control log. A copy in any other order can have an edition whose log is missing.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::context::Context;
use crate::control::Control;
use crate::log::{Floor, Log};
use crate::store::{Store, numbered};
use crate::{Error, Result};

const PARALLEL_COPIES: usize = 8;
/// How often a copy starts again because what it was copying got collected.
const ATTEMPTS: usize = 5;

/// Copies all that a store can't do without to an empty one.
pub(crate) async fn back_up(
    from: &Arc<Context>,
    to: &Context,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    if !to.store.is_empty(&Path::default()).await? {
        return Err(Error::Conflict("a backup needs an empty folder or prefix".into()));
    }
    let control = Log::<Control>::new(from.clone(), "control".into()).refresh().await?;
    let copier = Copier { from: &from.store, to: &to.store, progress };
    // Old ones before the logs, as they may expire meanwhile, and new ones after.
    let old_uploads = copier.names("uploads").await?;
    copier.objects(old_uploads.clone()).await?;
    for region in &control.state.regions {
        let (published, log) = (format!("published/{region}"), format!("regions/{region}"));
        let logs = [format!("{published}/editions"), log.clone()];
        let folders =
            [format!("{log}/marks"), format!("{published}/staged"), format!("{published}/blobs")];
        copier.group(&logs, &folders).await?;
    }
    let mut new_uploads = copier.names("uploads").await?;
    new_uploads.retain(|name| old_uploads.binary_search(name).is_err());
    copier.objects(new_uploads).await?;
    // A copy that was interrupted has no control log, and so doesn't pass for a store.
    copier.group(&["epochs".into()], &["tls".into()]).await?;
    copier.group(&["control".into()], &[]).await
}

struct Copier<'a> {
    from: &'a Store,
    to: &'a Store,
    progress: &'a (dyn Fn(u64) + Sync),
}

impl Copier<'_> {
    /// Copies `logs` and then `folders`, and again if any of the logs was collected meanwhile.
    async fn group(&self, logs: &[String], folders: &[String]) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let floors = self.floors(logs).await?;
            let mut whole = self.objects(floors.clone()).await?;
            for log in logs {
                whole &= self.log(log).await?;
            }
            for folder in folders {
                // One that has gone meanwhile was needed by none of what was copied before it.
                self.objects(self.names(folder).await?).await?;
            }
            if whole && self.floors(logs).await? == floors {
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!("{} keeps being collected during the copy", logs[0])))
    }

    async fn log(&self, log: &str) -> Result<bool> {
        let checkpoints = self.names(&format!("{log}/checkpoints")).await?;
        let has_checkpoints = self.objects(checkpoints).await?;
        // A listing may miss a slot that was created while it ran, and yet show the next.
        let folder = Path::from(format!("{log}/slots"));
        let floor = Floor::new(self.from.clone(), &log.into()).read().await?;
        let last = self.from.list_numbers(&folder).await?.pop().unwrap_or(0);
        let slots = (floor..=last).map(|number| numbered(&folder, number)).collect();
        let has_slots = self.objects(slots).await?;
        self.objects(self.names(&format!("{log}/stripes")).await?).await?;
        Ok(has_slots && has_checkpoints)
    }

    async fn floors(&self, logs: &[String]) -> Result<Vec<Path>> {
        let mut floors = Vec::new();
        for log in logs {
            floors.extend(self.names(&format!("{log}/floors")).await?);
        }
        Ok(floors)
    }

    async fn names(&self, folder: &str) -> Result<Vec<Path>> {
        Ok(self
            .from
            .list(&folder.into())
            .await?
            .into_iter()
            .map(|object| object.location)
            .collect())
    }

    /// Says whether they were all still there.
    async fn objects(&self, paths: Vec<Path>) -> Result<bool> {
        let copy = |path: Path| async move {
            let Some(bytes) = self.from.get(&path).await? else { return Ok(false) };
            (self.progress)(bytes.len() as u64);
            self.to.put(&path, bytes).await.map(|()| true)
        };
        let copies = stream::iter(paths).map(copy).buffer_unordered(PARALLEL_COPIES);
        copies.try_fold(true, |all, found| async move { Ok(all && found) }).await
    }
}
