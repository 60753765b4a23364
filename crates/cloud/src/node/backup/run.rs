//! How a run of `backup` begins and ends, and what a copy is to others meanwhile.
//!
//! A *first* run fills an empty store, which is of no use until that run has finished. An *update*
//! adds to a finished backup. It first notes where that backup's logs end, and removes nothing
//! until it has finished. So for as long as that note is there, readers go by it and see the last backup.

use std::sync::Arc;

use cellsync_protocol::Digest;
use cellsync_store::context::Context;
use cellsync_store::{Hidden, Store, stored, with_retries};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::log_ends::LogEnds;
use super::{collection_id, delete_many, other_store, read_control};
use crate::node::old_nodes::BAR;
use crate::{Error, Result};

/// It is in a copy throughout its first run, and names the collection that is being copied.
const UNFINISHED: &str = "unfinished-backup";
/// It is in a copy throughout an update. The [`BAR`] has the same name.
pub(in crate::node) const UNFINISHED_UPDATE: &str = "unfinished-update";
/// The id of the last update that got to its end, or 0 after a first run. It outweighs a mark of
/// that run, which may land late.
const LAST_UPDATE: &str = "last-update";
/// It is in a copy from the failure of an update until the next.
const LATE_WRITES: &str = "unfinished-writes";

pub(super) enum Run {
    First,
    Update(Update),
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Update {
    /// Random. A run that finds another id here has been replaced by a later run.
    id: u64,
    pub last_backup: LogEnds,
}

impl Run {
    /// Whether a run into `store` would be a first one. It fails unless that may take a backup.
    pub async fn is_first(store: &Store) -> Result<bool> {
        // In the order in which another run takes it through these states.
        let root = Path::default();
        let is_first = with_retries(|| store.is_empty(&root)).await?
            || with_retries(|| is_in_first_run(store)).await?;
        if is_first || with_retries(|| store.is_untouched_copy()).await? {
            return Ok(is_first);
        }
        Err(Error::Conflict(
            "a backup needs an empty folder or prefix, or an earlier backup that has not been restored"
                .into(),
        ))
    }

    /// Marks the store `to` as being filled `from` another.
    pub async fn begin(from: &Arc<Context>, to: &Arc<Context>) -> Result<Run> {
        let collection = collection_id(&read_control(from).await?);
        let (store, mark) = (&to.store, Path::from(UNFINISHED));
        let check_collection = |copied: Option<u64>| match copied {
            Some(_) if copied != collection => Err(other_store()),
            _ => Ok(()),
        };
        if let Some(copied) = with_retries(|| store.get_value(&mark)).await?
            && with_retries(|| is_in_first_run(store)).await?
        {
            return check_collection(copied).map(|()| Run::First);
        }
        if Run::is_first(store).await? {
            return with_retries(|| store.put_value(&mark, &collection)).await.map(|()| Run::First);
        }
        remove_late_writes(store).await?;
        let last_backup = match Update::read(store).await? {
            Some(interrupted) => interrupted.last_backup,
            None => {
                check_collection(collection_id(&read_control(to).await?))?;
                LogEnds::read(store).await?
            }
        };
        let update = Update { id: u64::from_le_bytes(to.host.random()), last_backup };
        let (mark, bytes) = (Path::from(UNFINISHED_UPDATE), stored::seal_tagged(&update));
        with_retries(|| store.put(&mark, bytes.clone())).await.map(|()| Run::Update(update))
    }

    /// The logs' ends in the backup that is being updated.
    pub fn last_backup(&self) -> Option<&LogEnds> {
        match self {
            Run::First => None,
            Run::Update(update) => Some(&update.last_backup),
        }
    }

    /// The last slot of a log in the backup that is being updated, or else 0.
    pub fn last_slot(&self, log: &str) -> u64 {
        self.last_backup().map_or(0, |ends| ends.slot(log))
    }

    /// Fails if the `copy` no longer has this run's mark.
    pub async fn check_is_marked(&self, copy: &Store) -> Result<()> {
        let mark = Path::from(UNFINISHED);
        match self {
            Run::First if with_retries(|| copy.get(&mark)).await?.is_none() => {
                with_retries(|| copy.put_value(&mark, &None::<u64>)).await?;
                Err(Error::Unavailable("the copy was emptied meanwhile: run this again".into()))
            }
            Run::Update(update) if Update::read_mark(copy).await?.as_ref() != Some(update) => Err(
                Error::Unavailable("another backup or a restore has taken the copy over".into()),
            ),
            _ => Ok(()),
        }
    }

    /// Makes what has been copied the backup.
    pub async fn finish(&self, copy: &Store) -> Result<()> {
        let last = Path::from(LAST_UPDATE);
        let mark = match self {
            Run::First => {
                with_retries(|| copy.mark_unrestored()).await?;
                Path::from(UNFINISHED)
            }
            Run::Update(update) => {
                with_retries(|| copy.put_value(&last, &update.id)).await?;
                Path::from(UNFINISHED_UPDATE)
            }
        };
        self.check_is_marked(copy).await?;
        with_retries(|| copy.delete(&mark)).await?;
        if let Run::First = self {
            with_retries(|| copy.put_value(&last, &0_u64)).await?;
        }
        Ok(())
    }
}

impl Update {
    /// The one that is unfinished, if any.
    pub async fn read(copy: &Store) -> Result<Option<Update>> {
        let Some(update) = Update::read_mark(copy).await? else { return Ok(None) };
        let is_finished = last_update(copy).await? == Some(Digest::of(&stored::seal(&update.id).0));
        Ok((!is_finished).then_some(update))
    }

    async fn read_mark(copy: &Store) -> Result<Option<Update>> {
        let mark = Path::from(UNFINISHED_UPDATE);
        let bytes = with_retries(|| copy.get(&mark)).await?.filter(|it| *it != BAR);
        match bytes.map(|bytes| stored::open(&mark, &bytes)).transpose() {
            // No other store is ever updated, so that was the bar.
            Err(_) if !with_retries(|| copy.is_untouched_copy()).await? => Ok(None),
            read => Ok(read?.map(|(update, _)| update)),
        }
    }
}

/// Marks a copy as unfinished again, if it was emptied under a first run, and so lost its claim too.
pub(super) async fn mark_if_emptied(copy: &Store) -> Result<()> {
    match copy.is_empty(&"control".into()).await? {
        true => copy.create(&UNFINISHED.into(), stored::seal(&None::<u64>).0).await.map(drop),
        false => Ok(()),
    }
}

/// Refuses a store that `backup` is filling or updating, or was when it was interrupted.
pub(crate) async fn check_not_unfinished(store: &Store) -> Result<()> {
    check_first_run_finished(store).await?;
    match Update::read(store).await? {
        Some(_) => Err(Error::Conflict(
            "this store is a backup whose update is unfinished: run the same `cellsync backup` \
             again, or copy the last finished backup with `cellsync backup --store THIS NEW`, and \
             restore that"
                .into(),
        )),
        None => Ok(()),
    }
}

/// Refuses to restore a `copy` in which writes of an update may yet land, as one could break a log.
pub(crate) async fn check_expects_no_writes(copy: &Store) -> Result<()> {
    match Reading::marks(copy).await?.0 {
        Some(_) => Err(Error::Conflict(
            "this backup's last update has not finished, and its writes may still land: copy the \
             last finished backup with `cellsync backup --store THIS NEW`, and restore that"
                .into(),
        )),
        None => Ok(()),
    }
}

async fn is_in_first_run(store: &Store) -> Result<bool> {
    Ok(store.get(&UNFINISHED.into()).await?.is_some()
        && store.get(&LAST_UPDATE.into()).await?.is_none())
}

pub(crate) async fn check_first_run_finished(store: &Store) -> Result<()> {
    match is_in_first_run(store).await? {
        true => Err(Error::Conflict(
            "this store is a backup that was interrupted: run the same `cellsync backup` again"
                .into(),
        )),
        false => Ok(()),
    }
}

/// Takes a copy back to its last finished backup, if it has an unfinished update.
pub(super) async fn discard_unfinished_update(copy: &Store) -> Result<()> {
    let Some(Update { last_backup, .. }) = Update::read(copy).await? else { return Ok(()) };
    remove_all_after(copy, &last_backup).await?;
    let mark = Path::from(UNFINISHED_UPDATE);
    with_retries(|| copy.delete(&mark)).await
}

/// Notes where the logs of a `copy` end, since writes of an update that has failed may yet land there.
pub(super) async fn expect_late_writes(copy: &Store, last_backup: &LogEnds) -> Result<()> {
    let note = stored::seal_tagged(&(last_update(copy).await?, last_backup));
    let path = Path::from(LATE_WRITES);
    with_retries(|| copy.put(&path, note.clone())).await
}

/// The ends in that note, unless the copy has been updated or restored since.
async fn ends_before_late_writes(copy: &Store) -> Result<Option<LogEnds>> {
    let path = Path::from(LATE_WRITES);
    let (update, ends): (Option<Digest>, LogEnds) =
        match with_retries(|| copy.get_value(&path)).await {
            Ok(Some(note)) => note,
            Ok(None) | Err(Error::Damaged(_)) => return Ok(None),
            Err(error) => return Err(error),
        };
    let holds =
        update == last_update(copy).await? && with_retries(|| copy.is_untouched_copy()).await?;
    Ok(holds.then_some(ends))
}

/// Removes what a failed update has left in a `copy`. The caller holds its claim.
async fn remove_late_writes(copy: &Store) -> Result<()> {
    let Some(ends) = ends_before_late_writes(copy).await? else { return Ok(()) };
    remove_all_after(copy, &ends).await?;
    let path = Path::from(LATE_WRITES);
    with_retries(|| copy.delete(&path)).await
}

async fn last_update(copy: &Store) -> Result<Option<Digest>> {
    let path = Path::from(LAST_UPDATE);
    Ok(with_retries(|| copy.get(&path)).await?.map(|bytes| Digest::of(&bytes)))
}

async fn remove_all_after(copy: &Store, last_backup: &LogEnds) -> Result<()> {
    let root = Path::default();
    let later = with_retries(|| copy.list_where(&root, |path| last_backup.hides(path))).await?;
    delete_many(copy, later.into_iter().map(|object| object.location)).await
}

/// A command's reading of a store that may be a backup. An unfinished update is hidden from it.
pub(crate) struct Reading {
    store: Store,
    marks: (Option<LogEnds>, Option<Digest>),
}

impl Reading {
    pub async fn begin(store: &Store) -> Result<Reading> {
        let marks = Reading::marks(store).await?;
        if let (Some(last_backup), _) = &marks {
            store.hide(last_backup.clone());
        }
        Ok(Reading { store: store.clone(), marks })
    }

    /// Fails if an update has begun or finished since, as what was read may then be of two backups.
    pub async fn check_undisturbed(&self) -> Result<()> {
        match Reading::marks(&self.store).await? == self.marks {
            true => Ok(()),
            false => Err(Error::Unavailable(
                "the backup was updated while it was read: run this again".into(),
            )),
        }
    }

    async fn marks(store: &Store) -> Result<(Option<LogEnds>, Option<Digest>)> {
        let ends = match Update::read(store).await? {
            Some(unfinished) => Some(unfinished.last_backup),
            None => ends_before_late_writes(store).await?,
        };
        Ok((ends, last_update(store).await?))
    }
}
