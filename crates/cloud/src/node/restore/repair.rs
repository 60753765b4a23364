//! Repairing a store that may be in use, from a backup.
//!
//! A backup has what the store has erased since, so nothing is taken merely because the store lacks it.
//! A log takes what continues its chain, from its floor on. Bulk data is taken if `verify` blames it,
//! and a [note](super::lost_notes) if nothing would have removed it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_store::log::{Floor, Mended, Mending, slot_of_stripe};
use cellsync_store::{AUTHORITY, Fault, leading_number, stored};
use object_store::path::Path;

use super::mend::{FOLDERS, is_hole, unless_damaged};
use crate::node::Cloud;
use crate::node::backup::{editions_of, log_of};
use crate::node::closure::REVOCATIONS;
use crate::node::side_by_side::all_at_once;
use crate::{Error, Result};

/// What a repair has done so far.
#[derive(Default)]
struct Repair {
    taken: Vec<Path>,
    warnings: BTreeSet<String>,
    /// By log, the first slot with confirmed writes that only the backup has.
    left_out: BTreeMap<String, u64>,
}

impl Repair {
    /// Takes in what was done to a `log`.
    fn note(&mut self, log: &str, Mended { taken, starts_earlier, .. }: Mended) {
        self.taken.extend(taken);
        self.warnings.extend(starts_earlier.then(|| {
            format!(
                "the first slots of {log} were taken from the backup. If the log has lost a floor that \
                 has no copy, as those of release 0.4.0 haven't, they have erased records: let a node \
                 run for a day before the next backup"
            )
        }));
    }

    /// The same for a log whose slots hold confirmed writes.
    fn note_writes(&mut self, log: &str, mended: Mended) {
        self.left_out.extend(mended.left_out.map(|slot| (log.into(), slot)));
        self.note(log, mended);
    }
}

impl Cloud {
    /// Returns the lines of its report. It fails if the `backup` has writes that the store still lacks.
    pub async fn repair_from(&self, backup: &Cloud) -> Result<Vec<String>> {
        self.check_is_other_store_of_this_cloud(backup).await?;
        Box::pin(self.check_shares_history(backup)).await?;
        let found = Box::pin(self.examine_store()).await?.faults;
        let (mut repair, mut faults) = (Repair::default(), found.clone());
        // Verifying stops at a log's first fault, so each round may uncover more.
        loop {
            let before = repair.taken.len();
            repair.taken.extend(Box::pin(self.take_lost_revocations(backup)).await?);
            Box::pin(self.mend_logs(backup, &faults, &mut repair)).await?;
            repair.taken.extend(Box::pin(self.take_lost_notes(backup, &repair.left_out)).await?);
            if repair.taken.len() > before {
                faults = Box::pin(self.examine_store()).await?.faults;
            }
            if !faults.is_empty() {
                let copies = backup.replaceable_objects().await?;
                faults = self.replace_blamed(backup, faults, copies, &mut repair.taken).await?;
                if self.make_attachments(backup, &faults, &mut repair.taken).await? {
                    faults = Box::pin(self.examine_store()).await?.faults;
                }
            }
            if repair.taken.len() == before {
                break;
            }
        }
        if !repair.left_out.is_empty() {
            return Err(writes_left_out(&repair.left_out));
        }
        let entries = Box::pin(self.take_lost_audit_entries(backup)).await?;
        repair.warnings.extend(Box::pin(self.blobs_with_deleted_records(&repair.taken)).await?);

        let found = found.iter().map(|fault| format!("found: {fault}"));
        let entries = (entries > 0).then(|| format!("{entries} entries of the audit"));
        let taken = repair.taken.iter().map(Path::to_string).chain(entries);
        let taken = taken.map(|what| format!("taken from the backup: {what}"));
        let warnings = repair.warnings.iter().map(|warning| format!("warning: {warning}"));
        Ok(found.chain(taken).chain(warnings).collect())
    }

    /// What is referred to comes first, as nodes act on each slot that is back.
    async fn mend_logs(&self, backup: &Cloud, faults: &[Fault], repair: &mut Repair) -> Result<()> {
        let blamed = &faults.iter().filter_map(Fault::object).cloned().collect();
        let mending = Mending { backup: &backup.context, blamed, extends: true };
        let control = unless_damaged(self.control.refresh().await)?;
        let control = control.as_ref().map(|tip| &tip.state).filter(|it| it.collection().is_some());
        if let Some(control) = control {
            repair.note("epochs", self.vectors(control)?.publisher.mend_epochs(mending).await?);
        }
        let mend = |name: String| async move {
            let region = self.region(&name);
            let log = region.mend_log(mending).await?;
            let Some(control) = control.filter(|it| it.regions.contains(&name)) else {
                return Ok((name, log, Mended::default()));
            };
            let kept = async { Ok(region.log().floor().await?..=region.head().await?.slot) };
            let kept = unless_damaged(kept.await)?.filter(|_| log.left_out.is_none());
            let editions = self.served(control, &name)?.publication.mend(mending, kept).await?;
            Ok((name, log, editions))
        };
        let names = backup.context.store.list_folders(&"regions".into()).await?;
        let jobs = Vec::from_iter(names.into_iter().map(|name| Box::pin(mend(name))));
        repair.left_out.clear();
        for (name, log, editions) in all_at_once(jobs).await? {
            repair.note_writes(&log_of(&name), log);
            repair.note(&editions_of(&name), editions);
        }
        repair.note_writes("control", self.control.mend(mending, |_| Vec::new()).await?);
        if repair.left_out.is_empty() {
            repair.note("audit", self.audit.log.mend(mending, |_| Vec::new()).await?);
        }
        Ok(())
    }

    /// This backup's objects that may stand in for blamed ones. Slots and their bodies are their log's to
    /// take, since only its chain shows whether they belong.
    async fn replaceable_objects(&self) -> Result<BTreeSet<Path>> {
        let mut paths = BTreeSet::from([Path::from(AUTHORITY)]);
        for folder in FOLDERS.into_iter().chain(["requests", REVOCATIONS]) {
            paths.append(&mut self.paths_in(&folder.into()).await?);
        }
        let is_slot = |path: &Path| path.as_ref().rsplit('/').nth(1) == Some("slots");
        paths.retain(|it| !is_slot(it) && (slot_of_stripe(it).is_none() || is_attachment(it)));
        Ok(paths)
    }

    /// Makes the blamed attachments from the `backup`'s objects of uploads, and says whether there were
    /// any. Those objects are not taken, as they also have records that were erased.
    async fn make_attachments(
        &self,
        backup: &Cloud,
        faults: &[Fault],
        taken: &mut Vec<Path>,
    ) -> Result<bool> {
        let before = taken.len();
        for fault in faults {
            if let Some(path) = fault.object().filter(|path| is_attachment(path))
                && let Some((name, slot)) = region_of(path).zip(leading_number(path))
                && self.region(name).mend_attachment(slot, &backup.region(name)).await?
            {
                taken.push(path.clone());
            }
        }
        Ok(taken.len() > before)
    }

    /// A warning for each `taken` blob that an erasure had to leave as it was.
    async fn blobs_with_deleted_records(&self, taken: &[Path]) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        let Some(control) = unless_damaged(self.control.refresh().await)? else {
            return Ok(warnings);
        };
        for path in taken {
            if let Some(name) = region_of(path).filter(|_| path.as_ref().starts_with("published/"))
                && self.served(&control.state, name)?.publication.was_left_unerased(path)
            {
                warnings.push(format!(
                    "{path} may have deleted records beside the live ones, until the next erasure"
                ));
            }
        }
        Ok(warnings)
    }

    /// Refuses a `backup` of another history. A damaged control log is read as the backup would mend it.
    async fn check_shares_history(&self, backup: &Cloud) -> Result<()> {
        if let Some(theirs) = unless_damaged(backup.control.refresh().await)? {
            let cause = match self.restored_version_once_mended(backup).await? {
                Some(own) if own == theirs.state.restored_version() => None,
                Some(_) => {
                    Some("one of the two stores has been restored since the backup was made")
                }
                None => Some(
                    "the backup doesn't mend the control log, and may be from before a restore",
                ),
            };
            if let Some(cause) = cause {
                return Err(Error::Conflict(format!(
                    "{cause}, so their slots may differ: give a newer backup, or restore this one"
                )));
            }
        }
        match self.control.parting_from(&backup.control).await? {
            Some(slot) => Err(writes_left_out(&[("control".into(), slot)].into())),
            None => Ok(()),
        }
    }

    async fn restored_version_once_mended(&self, backup: &Cloud) -> Result<Option<u64>> {
        if let Some(tip) = unless_damaged(self.control.refresh().await)? {
            return Ok(Some(tip.state.restored_version()));
        }
        let (store, folder) = (&self.context.store, Path::from("control"));
        let floor = unless_damaged(Floor::new(store.clone(), &folder).read().await)?;
        let (paths, mut tried) = (self.paths_in(&folder).await?, BTreeMap::new());
        for path in backup.paths_in(&folder).await? {
            let is_wanted = match store.get(&path).await? {
                Some(bytes) => stored::digest(&path, &bytes).is_err(),
                None if is_hole(&path, &paths) => leading_number(&path) >= floor,
                // Checkpoints are found by a listing, which no trial changes.
                None if path.as_ref().contains("/checkpoints/") => false,
                None => backup.is_start_of_log(&path, &paths).await?,
            };
            if is_wanted {
                tried.extend(backup.context.store.get(&path).await?.map(|it| (path, it)));
            }
        }
        if tried.is_empty() {
            // Only checkpoints or floors can be lacking, and each is checked against the slots.
            return Ok(Some(backup.control.refresh().await?.state.restored_version()));
        }
        let trial = store.trying(tried, Box::pin(self.control.verify(|_| Vec::new())));
        Ok(unless_damaged(trial.await)?.map(|(tip, _)| tip.state.restored_version()))
    }
}

fn is_attachment(path: &Path) -> bool {
    path.as_ref().ends_with("-attachment")
}

/// The region of an object under `regions/` or `published/`.
fn region_of(path: &Path) -> Option<&str> {
    path.as_ref().split('/').nth(1)
}

/// The error of a repair that leaves out the backup's slots of some logs, from these on.
fn writes_left_out(logs: &BTreeMap<String, u64>) -> Error {
    let logs = Vec::from_iter(logs.iter().map(|(log, slot)| format!("{log} from slot {slot} on")));
    Error::Conflict(format!(
        "the store has lost writes that this backup can't put back: {}. The backup has those slots \
         damaged, or they don't continue the store's log, as when that has taken other writes since. \
         Use another backup, or stop the nodes and run `cellsync restore --store STORE --lost-store \
         BACKUP --accept-loss`",
        logs.join(", ")
    ))
}
