//! Taking from the lost store the objects that a backup has damaged, or has lost.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_store::stored;
use object_store::path::Path;

use crate::Result;
use crate::node::Cloud;

const FOLDERS: [&str; 5] = ["control", "regions", "published", "epochs", "uploads"];

impl Cloud {
    /// Mends what it can. It changes nothing in a sound store.
    pub(super) async fn mend_from(&self, lost: &Cloud) -> Result<()> {
        if Box::pin(self.verify()).await?.faults.is_empty() {
            return Ok(());
        }
        let (store, mut doubtful) = (&self.context.store, Vec::new());
        for folder in FOLDERS.map(Path::from) {
            let own =
                BTreeSet::from_iter(store.list(&folder).await?.into_iter().map(|it| it.location));
            for path in lost.context.store.list(&folder).await?.into_iter().map(|it| it.location) {
                if !own.contains(&path) && !has_unique_name(&path) && !is_hole(&path, &own) {
                    continue;
                }
                let Some(theirs) = lost.context.store.get(&path).await? else { continue };
                let digest = |bytes: &Bytes| stored::digest(&path, bytes).ok();
                match store.get(&path).await? {
                    Some(ours) if ours == theirs => {}
                    Some(ours) if digest(&ours) == digest(&theirs) => {
                        doubtful.push((path, ours, theirs))
                    }
                    Some(ours) if digest(&ours).is_some() => {}
                    _ => store.put(&path, theirs).await?,
                }
            }
        }
        self.take_published_slots(lost).await?;
        self.try_replacing(doubtful).await
    }

    /// A log's last slots are known to be missing if their region has published them.
    async fn take_published_slots(&self, lost: &Cloud) -> Result<()> {
        let Ok(control) = self.control.refresh().await else { return Ok(()) };
        for name in &control.state.regions {
            let Ok(head) = self.region(name).head().await else { continue };
            let (published, _) = self.last_published(&control.state, name).await?;
            self.region(name).log().copy_up_to(head, lost.region(name).log(), published).await?;
        }
        Ok(())
    }

    /// Blobs and the bodies of slots don't show by themselves which of two copies is the damaged one.
    /// So the lost store's are kept only if they leave fewer faults.
    async fn try_replacing(&self, doubtful: Vec<(Path, Bytes, Bytes)>) -> Result<()> {
        let (store, faults) = (&self.context.store, Box::pin(self.verify()).await?.faults.len());
        if doubtful.is_empty() || faults == 0 {
            return Ok(());
        }
        for (path, _, theirs) in &doubtful {
            store.put(path, theirs.clone()).await?;
        }
        if Box::pin(self.verify()).await?.faults.len() >= faults {
            for (path, ours, _) in doubtful {
                store.put(&path, ours).await?;
            }
        }
        Ok(())
    }
}

/// Whether an object's name stands for its content in every history, so that it can do no harm.
fn has_unique_name(path: &Path) -> bool {
    let path = path.as_ref();
    let is_in = |folder| path.rsplit('/').nth(1) == Some(folder);
    path.starts_with("uploads/") || ["blobs", "staged", "stripes"].into_iter().any(is_in)
}

/// Whether `path` is a slot that is missing before one of the store's `own`.
fn is_hole(path: &Path, own: &BTreeSet<Path>) -> bool {
    let folder = |path: &Path| path.as_ref().rsplit_once('/').map(|(folder, _)| folder.to_owned());
    let next = own.range(path.clone()..).next();
    folder(path).is_some_and(|it| it.ends_with("/slots")) && next.and_then(folder) == folder(path)
}
