//! Taking the objects that a store has damaged or lost from another copy: a backup's from the lost
//! store, or the live store's from a backup.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_store::log::Floor;
use cellsync_store::{leading_number, numbered, stored};
use object_store::path::Path;

use crate::node::Cloud;
use crate::node::backup::log_of;
use crate::{Error, Result};

const FOLDERS: [&str; 6] = ["control", "audit", "regions", "published", "epochs", "uploads"];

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
        self.replace_blamed(lost, doubtful, &mut Vec::new()).await
    }

    /// Mends a store that may be in use. As the `backup` has what was erased since, it takes only
    /// what `verify` blames, and what a log lacks from its floor on. It returns the lines of its report.
    pub async fn repair_from(&self, backup: &Cloud) -> Result<Vec<String>> {
        self.check_is_other_store_of_this_cloud(backup).await?;
        Box::pin(self.check_shares_history(backup)).await?;
        let found = Box::pin(self.verify()).await?.faults;
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let (mut copies, mut extended, mut taken) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for folder in FOLDERS.map(Path::from) {
            let own = self.paths_in(&folder).await?;
            // These come first, or the slots that they have erased would pass for lost.
            let logs = own.iter().filter_map(|path| path.as_ref().rsplit_once("/floor-copies/"));
            for log in BTreeSet::from_iter(logs.map(|(log, _)| Path::from(log))) {
                Floor::new(self.context.store.clone(), &log).put_back_lost_raises().await?;
            }
            for path in backup.paths_in(&folder).await? {
                // A log's floors are listed before its slots.
                if !own.contains(&path) && self.lacks(&path, &own, backup).await? {
                    self.context.store.copy_from(&backup.context.store, [path.clone()]).await?;
                    extended.extend(log_that_starts_after(&path, &own));
                    taken.push(path.clone());
                }
                copies.insert(path);
            }
        }
        taken.extend(self.take_published_slots(backup).await?);
        self.replace_blamed(backup, copies, &mut taken).await?;
        let warning = |log| {
            format!(
                "warning: the first slots of {log} were taken from the backup. If the log has lost a floor \
                 that has no copy, as those of release 0.4.0 haven't, they have erased records: let a \
                 node run for a day before the next backup"
            )
        };
        let found = found.iter().map(|fault| format!("found: {fault}"));
        let taken = taken.iter().map(|path| format!("taken from the backup: {path}"));
        Ok(found.chain(taken).chain(extended.into_iter().map(warning)).collect())
    }

    /// Refuses a `backup` of another history. A damaged control log is read as the backup would mend it.
    async fn check_shares_history(&self, backup: &Cloud) -> Result<()> {
        let Some(theirs) = unless_damaged(backup.control.refresh().await)? else { return Ok(()) };
        let mut own = unless_damaged(self.control.refresh().await)?;
        if own.is_none() {
            let (store, folder) = (&self.context.store, Path::from("control"));
            let (paths, mut tried) = (self.paths_in(&folder).await?, BTreeMap::new());
            for path in backup.paths_in(&folder).await? {
                let is_wanted = match store.get(&path).await? {
                    Some(bytes) => stored::digest(&path, &bytes).is_err(),
                    // Checkpoints are found by a listing, which no trial changes.
                    None if path.as_ref().contains("/checkpoints/") => false,
                    None => self.lacks(&path, &paths, backup).await?,
                };
                if is_wanted {
                    tried.extend(backup.context.store.get(&path).await?.map(|it| (path, it)));
                }
            }
            if tried.is_empty() {
                return Ok(());
            }
            let trial = store.trying(tried, Box::pin(self.control.verify(|_| Vec::new())));
            own = unless_damaged(trial.await)?.map(|(tip, _)| tip);
        }
        let cause = match own.map(|tip| tip.state.restored_version()) {
            Some(own) if own == theirs.state.restored_version() => return Ok(()),
            Some(_) => "one of the two stores has been restored since the backup was made",
            None => "the backup doesn't mend the control log, and may be from before a restore",
        };
        Err(Error::Conflict(format!(
            "{cause}, so their slots may differ: give a newer backup, or restore this one"
        )))
    }

    /// Whether a log needs the `backup`'s object at `path`, which is not among this store's `own`.
    async fn lacks(&self, path: &Path, own: &BTreeSet<Path>, backup: &Cloud) -> Result<bool> {
        Ok(backup.is_start_of_log(path, own).await?
            || is_hole(path, own) && self.is_uncollected(path).await?)
    }

    async fn is_uncollected(&self, slot: &Path) -> Result<bool> {
        let Some((log, _)) = slot.as_ref().rsplit_once("/slots/") else { return Ok(false) };
        let floor =
            unless_damaged(Floor::new(self.context.store.clone(), &log.into()).read().await)?;
        Ok(floor.is_some_and(|floor| leading_number(slot) >= Some(floor)))
    }

    async fn paths_in(&self, folder: &Path) -> Result<BTreeSet<Path>> {
        Ok(self.context.store.list(folder).await?.into_iter().map(|it| it.location).collect())
    }

    /// Whether `path` is a checkpoint of one of the `other` store's slots, or a floor that keeps them all.
    async fn is_start_of_log(&self, path: &Path, other: &BTreeSet<Path>) -> Result<bool> {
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

    /// A log's last slots are known to be missing if their region has published them. It returns
    /// those that it has taken.
    async fn take_published_slots(&self, lost: &Cloud) -> Result<Vec<Path>> {
        let mut taken = Vec::new();
        let Some(control) = unless_damaged(self.control.refresh().await)? else { return Ok(taken) };
        for name in &control.state.regions {
            let Some(head) = unless_damaged(self.region(name).head().await)? else { continue };
            let (published, _) = self.last_published(&control.state, name).await?;
            let (own, slots) = (self.region(name), format!("{}/slots", log_of(name)).into());
            let copied = own.log().copy_up_to(head, lost.region(name).log(), published).await?;
            taken.extend(copied.map(|number| numbered(&slots, number)));
        }
        Ok(taken)
    }

    /// Blobs and the bodies of slots don't show by themselves which of two copies is the damaged one.
    /// So one is replaced only if `verify` blames it, and doesn't blame the `other` store's in its place.
    async fn replace_blamed(
        &self,
        other: &Cloud,
        mut doubtful: BTreeSet<Path>,
        taken: &mut Vec<Path>,
    ) -> Result<Vec<String>> {
        let store = &self.context.store;
        loop {
            // It stops at a region's first fault, so each round may uncover more.
            let faults = Box::pin(self.verify()).await?.faults;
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
            let left = store.trying(tried.clone(), Box::pin(self.verify())).await?.faults;
            for (path, theirs) in tried {
                if !left.iter().any(|fault| blames(fault, &path)) {
                    store.put(&path, theirs).await?;
                    taken.push(path);
                }
            }
        }
    }
}

/// Whether a `fault` may be the object's at `path`. That of a stripe names its slot.
fn blames(fault: &str, path: &Path) -> bool {
    let slot = path.as_ref().rsplit_once("/stripes/").zip(leading_number(path));
    let slot = slot.map(|((log, _), number)| numbered(&format!("{log}/slots").into(), number));
    slot.iter().chain([path]).any(|name| fault.contains(name.as_ref()))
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

/// The log of a `slot` that comes before all of the store's `own`. A lost floor with no copy looks just like its loss.
fn log_that_starts_after(slot: &Path, own: &BTreeSet<Path>) -> Option<String> {
    let (log, _) = slot.as_ref().rsplit_once("/slots/")?;
    let first = numbered(&format!("{log}/slots").into(), 0);
    own.range(first..slot.clone()).next().is_none().then(|| log.to_owned())
}

/// Whether `path` is a slot that is missing before one of the store's `own`.
fn is_hole(path: &Path, own: &BTreeSet<Path>) -> bool {
    let folder = |path: &Path| path.as_ref().rsplit_once('/').map(|(folder, _)| folder.to_owned());
    let next = own.range(path.clone()..).next();
    folder(path).is_some_and(|it| it.ends_with("/slots")) && next.and_then(folder) == folder(path)
}
