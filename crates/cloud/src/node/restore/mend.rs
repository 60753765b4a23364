//! Taking the objects that a backup has damaged or lost from the lost store.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_store::log::slot_of_stripe;
use cellsync_store::{Fault, leading_number, numbered, stored};
use object_store::path::Path;

use crate::node::Cloud;
use crate::{Error, Result};

pub(super) const FOLDERS: [&str; 6] =
    ["control", "audit", "regions", "published", "epochs", "uploads"];

impl Cloud {
    /// Mends what it can, and returns the faults that are left. It changes nothing in a sound store.
    pub(super) async fn mend_from(&self, lost: &Cloud) -> Result<Vec<String>> {
        if Box::pin(self.verify()).await?.faults.is_empty() {
            return Ok(Vec::new());
        }
        let (store, mut doubtful) = (&self.context.store, BTreeSet::new());
        for folder in FOLDERS.map(Path::from) {
            let own = self.paths_in(&folder).await?;
            for path in lost.paths_in(&folder).await? {
                let is_wanted = own.contains(&path)
                    || has_unique_name(&path)
                    || is_hole(&path, &own)
                    || lost.is_start_of_log(&path, &own).await?;
                if !is_wanted {
                    continue;
                }
                let Some(theirs) = lost.context.store.get(&path).await? else { continue };
                let digest = |bytes: &Bytes| stored::digest(&path, bytes).ok();
                match store.get(&path).await? {
                    Some(ours) if ours == theirs => {}
                    Some(ours) if digest(&ours) == digest(&theirs) => _ = doubtful.insert(path),
                    Some(ours) if digest(&ours).is_some() => {}
                    _ => store.put(&path, theirs).await?,
                }
            }
        }
        self.take_published_slots(lost).await?;
        let faults = Box::pin(self.examine_store()).await?.faults;
        let faults = self.replace_blamed(lost, faults, doubtful, &mut Vec::new()).await?;
        Ok(faults.into_iter().map(String::from).collect())
    }

    pub(super) async fn paths_in(&self, folder: &Path) -> Result<BTreeSet<Path>> {
        Ok(self.context.store.list(folder).await?.into_iter().map(|it| it.location).collect())
    }

    /// Whether `path` is a checkpoint of one of the `other` store's slots, or a floor that keeps them all.
    pub(super) async fn is_start_of_log(
        &self,
        path: &Path,
        other: &BTreeSet<Path>,
    ) -> Result<bool> {
        let [_, kind, log] = Vec::from_iter(path.as_ref().rsplitn(3, '/'))[..] else {
            return Ok(false);
        };
        let slots = Path::from(format!("{log}/slots"));
        Ok(match kind {
            // Readers check that it is of that very slot.
            "checkpoints" => {
                leading_number(path).is_some_and(|it| other.contains(&numbered(&slots, it)))
            }
            "floors" => {
                let first = other.range(numbered(&slots, 0)..).next();
                let first = first.filter(|it| it.prefix_matches(&slots)).and_then(leading_number);
                let floor = unless_damaged(self.context.store.get_value::<u64>(path).await)?;
                floor.flatten().is_some_and(|floor| Some(floor) <= first)
            }
            _ => false,
        })
    }

    /// A log's last slots are known to be missing if their region has published them.
    async fn take_published_slots(&self, lost: &Cloud) -> Result<()> {
        let Some(control) = unless_damaged(self.control.refresh().await)? else { return Ok(()) };
        for name in &control.state.regions {
            let Some(head) = unless_damaged(self.region(name).head().await)? else { continue };
            let (published, _) = self.last_published(&control.state, name).await?;
            self.region(name).log().copy_up_to(head, lost.region(name).log(), published).await?;
        }
        Ok(())
    }

    /// Blobs and the bodies of slots don't show by themselves which of two copies is the damaged one.
    /// So one is replaced only if `verify` blames it, and doesn't blame the `other` store's in its place.
    /// Given the store's `faults`, it returns those that are left.
    pub(super) async fn replace_blamed(
        &self,
        other: &Cloud,
        mut faults: Vec<Fault>,
        mut doubtful: BTreeSet<Path>,
        taken: &mut Vec<Path>,
    ) -> Result<Vec<Fault>> {
        let store = &self.context.store;
        // Verifying stops at a region's first fault, so each round may uncover more.
        loop {
            let mut tried = BTreeMap::new();
            for fault in &faults {
                let Some(path) = doubtful.extract_if(.., |path| blames(fault, path)).next() else {
                    continue;
                };
                tried.extend(other.context.store.get(&path).await?.map(|theirs| (path, theirs)));
            }
            if tried.is_empty() {
                return Ok(faults);
            }
            faults = store.trying(tried.clone(), Box::pin(self.examine_store())).await?.faults;
            let mut are_all_sound = true;
            for (path, theirs) in tried {
                if faults.iter().any(|fault| blames(fault, &path)) {
                    are_all_sound = false;
                } else {
                    store.put(&path, theirs).await?;
                    taken.push(path);
                }
            }
            if !are_all_sound {
                faults = Box::pin(self.examine_store()).await?.faults;
            }
        }
    }
}

/// Whether a `fault` may be the object's at `path`. That of a stripe blames its slot.
fn blames(fault: &Fault, path: &Path) -> bool {
    fault.object().is_some_and(|it| it == path || slot_of_stripe(path).as_ref() == Some(it))
}

pub(super) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Whether an object's name stands for its content in every history, so that it can do no harm.
fn has_unique_name(path: &Path) -> bool {
    let path = path.as_ref();
    let is_in = |folder| path.rsplit('/').nth(1) == Some(folder);
    path.starts_with("uploads/") || ["blobs", "staged", "stripes"].into_iter().any(is_in)
}

/// Whether `path` is a slot that is missing before one of the store's `own`.
pub(super) fn is_hole(path: &Path, own: &BTreeSet<Path>) -> bool {
    let folder = |path: &Path| path.as_ref().rsplit_once('/').map(|(folder, _)| folder.to_owned());
    let next = own.range(path.clone()..).next();
    folder(path).is_some_and(|it| it.ends_with("/slots")) && next.and_then(folder) == folder(path)
}
