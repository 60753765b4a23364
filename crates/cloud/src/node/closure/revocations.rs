//! The revocations that a closed cloud confirms.
//!
//! In the control log they would take the names of lost slots. Copying those over them would then undo
//! them. So each waits in an object of its own, which nodes read along with the evidence, and is
//! logged before the cloud opens.

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::Digest;
use cellsync_protocol::v2::LogPosition;
use cellsync_region::caller::{Caller, Credential, revoked};
use cellsync_region::verdicts::{Remembers, Verdict};
use cellsync_region::{Author, Ticket};
use cellsync_store::log::{Slot, State, Tip};
use cellsync_store::stored;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{CONTROL_LOG, LEASE, PARALLEL_CHECKS};
use crate::control::{Control, Edit, Entry, Subject};
use crate::node::Cloud;
use crate::requests::Attempt;
use crate::{Error, Result};

pub(in crate::node) const REVOCATIONS: &str = "revocations";
/// A log that has not changed for this long is no longer being put back.
const QUIET_TIME: Duration = Duration::from_secs(2);
const MOST_WAITS: usize = 3;

/// Whose access a request ends. A name also stands for what the lost slots have issued under it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Revokee {
    Device { name: String, wipe: bool },
    Key { name: Option<String> },
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PendingRevocation {
    request: Digest,
    /// The end of the control log when it was made.
    since: LogPosition,
    author: Author,
    unix_ms: u64,
    revokee: Revokee,
    /// The hashes of the keys that it was known to end.
    keys: Vec<Digest>,
}

impl Revokee {
    fn subject(&self) -> Option<Subject> {
        match self.clone() {
            Revokee::Device { name, wipe } => Some(Subject::Revocation { device: name, wipe }),
            Revokee::Key { name } => name.map(Subject::KeyName),
        }
    }
}

impl PendingRevocation {
    fn path(&self) -> Path {
        Path::from(REVOCATIONS).join(self.request.to_string())
    }

    /// What logs it after `control`.
    fn entry(&self, control: &Control) -> Entry {
        Entry {
            edits: control.keeping_moves(self.edits(control)),
            author: Some(self.author),
            verdict: Some(Verdict { request: self.request, version: Some(0) }),
            subject: self.revokee.subject(),
            confirmed_unix_ms: Some(self.unix_ms),
            ..Entry::default()
        }
    }

    fn edits(&self, control: &Control) -> Vec<Edit> {
        match &self.revokee {
            Revokee::Device { name, wipe } => control.revoke(name, *wipe).unwrap_or_default(),
            Revokee::Key { name } => {
                let mut keys = self.keys.clone();
                let named = name.iter().flat_map(|name| control.keys_named(name));
                keys.extend(named.filter(|hash| !self.keys.contains(hash)));
                keys.retain(|hash| control.keys.get(hash) != Some(&None));
                keys.into_iter().map(|hash| Edit::Key(hash, None)).collect()
            }
        }
    }
}

impl Cloud {
    /// Makes the edits of a revocation hold, whether or not the cloud is open.
    pub async fn revoke(
        &self,
        attempt: Attempt,
        revokee: Revokee,
        decide: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        let closure = match self.check_sightings().await {
            Err(Error::RestoreNeeded(closure)) if attempt.earlier.is_none() => closure,
            Ok(()) | Err(Error::RestoreNeeded(_)) => {
                return self.edit_subject(attempt, revokee.subject(), decide).await;
            }
            Err(error) => return Err(error),
        };
        // The lost slots may have what is unknown here, and a refusal would have to be logged.
        let tip = self.current_access().await?;
        let edits = decide(&tip.state)
            .map_err(|refusal| Error::RestoreNeeded(format!("{refusal}, and {closure}")))?;
        let key = |edit: &Edit| if let Edit::Key(hash, _) = edit { Some(*hash) } else { None };
        let keys = edits.iter().filter_map(key).collect();
        let (Ticket { request, author, .. }, since) = (attempt.ticket, tip.position());
        let unix_ms = self.context.host.clock.unix_ms();
        let pending = PendingRevocation { request, since, author, unix_ms, revokee, keys };
        self.context.store.create_or_get(&pending.path(), stored::seal_tagged(&pending)).await?;
        sleep(LEASE).await;
        // Whoever opens the cloud after this check finds the revocation.
        match self.check_open().await {
            Ok(()) => self.log_revocations_once_log_is_back().await?,
            Err(Error::RestoreNeeded(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(self.current_access().await?.state.clone())
    }

    /// A fresh tip of the control log, [with the pending revocations](Cloud::with_pending_revocations).
    pub async fn current_access(&self) -> Result<Arc<Tip<Control>>> {
        Ok(self.with_pending_revocations(self.control.refresh().await?))
    }

    /// What keys and tokens are judged by. Nothing may be appended to it.
    pub fn with_pending_revocations(&self, mut tip: Arc<Tip<Control>>) -> Arc<Tip<Control>> {
        for pending in &*self.closure.revocations.lock() {
            if tip.state.recall(pending.request).is_none() {
                let (slot, entry) = (tip.slot + 1, Entry::of(pending.edits(&tip.state)));
                Arc::make_mut(&mut tip).state.apply(slot, &entry);
            }
        }
        tip
    }

    /// Takes in the pending revocations, if this task works for a key.
    pub(in crate::node) async fn look_for_callers_revocation(&self) -> Result<()> {
        let is_key =
            Caller::current().is_some_and(|it| matches!(it.credential(), Credential::Key(_)));
        if is_key { self.read_stored_evidence().await } else { Ok(()) }
    }

    /// Fails if this task works for a key that a pending revocation ends.
    pub(in crate::node) fn check_caller_against_pending(&self) -> Result<()> {
        let Some(caller) = Caller::current() else { return Ok(()) };
        let Credential::Key(hash) = caller.credential() else { return Ok(()) };
        let is_ended = self.closure.revocations.lock().iter().any(|it| it.keys.contains(hash));
        if is_ended { Err(revoked()) } else { Ok(()) }
    }

    /// The entries that `control` is yet to get, each with its request.
    pub(in crate::node) fn pending_entries(&self, control: &Control) -> Vec<(Digest, Entry)> {
        let all = self.closure.revocations.lock();
        let unlogged = all.iter().filter(|pending| control.recall(pending.request).is_none());
        unlogged.map(|pending| (pending.request, pending.entry(control))).collect()
    }

    /// Adds the way out to a restore's `fault`, if a revocation may have taken lost slots' names.
    pub async fn with_way_past_revocations(&self, fault: String) -> String {
        match self.context.store.list_digests(&REVOCATIONS.into()).await {
            Ok(pending) if !pending.is_empty() => format!(
                "{fault}. If lost objects were added after a revocation in the closed cloud, they \
                 have broken this store's logs. Then run `cellsync backup --store OLD NEW`, copy \
                 this store's folder {REVOCATIONS}/ into NEW, run `cellsync restore --store NEW \
                 --lost-store OLD`, and start the nodes on NEW"
            ),
            _ => fault,
        }
    }

    /// The slots that were witnessed may be only the first of those that an operator is putting back.
    pub(super) async fn log_revocations_once_log_is_back(&self) -> Result<()> {
        if self.read_pending_revocations().await?.is_empty() {
            self.closure.revocations.lock().clear();
            return Ok(());
        }
        let (store, log) = (&self.context.store, Path::from(CONTROL_LOG));
        let mut objects = store.list(&log).await?;
        for _ in 0..MOST_WAITS {
            sleep(QUIET_TIME).await;
            if std::mem::replace(&mut objects, store.list(&log).await?) == objects {
                return self.log_pending_revocations().await;
            }
        }
        Err(Error::RestoreNeeded("the cloud opens once all its lost objects are back".into()))
    }

    /// Moves the pending revocations into the control log, each once.
    pub(in crate::node) async fn log_pending_revocations(&self) -> Result<()> {
        let all = self.read_pending_revocations().await?;
        for pending @ &PendingRevocation { request, since, author, .. } in &all {
            // A restore may have brought it here from another history.
            let first = if self.control.lacks(since).await? { 1 } else { since.slot + 1 };
            let since_slot = self.control.refresh().await?.slot;
            let is_own = |slot: &Slot<Entry>| Control::verdict_in(&slot.entry, request).is_some();
            if self.control.find(first..=since_slot, is_own).await?.is_some() {
                continue;
            }
            let ticket = Ticket { request, since_slot, author };
            self.append_entry(Some(ticket), |control| Ok(pending.entry(control))).await?;
        }
        if !all.is_empty() {
            // By then no node trusts a read of the log that lacks them.
            sleep(LEASE).await;
            self.context
                .store
                .delete_all(all.iter().map(PendingRevocation::path).collect())
                .await?;
        }
        self.closure.revocations.lock().clear();
        Ok(())
    }

    /// Takes a `backup`'s pending revocations, if the control log shows that it has yet to get them.
    pub(in crate::node) async fn take_lost_revocations(&self, backup: &Cloud) -> Result<Vec<Path>> {
        let mut taken = Vec::new();
        for pending in backup.read_pending_revocations().await? {
            let is_own =
                |slot: &Slot<Entry>| Control::verdict_in(&slot.entry, pending.request).is_some();
            let is_unlogged = async {
                let since = pending.since.slot + 1..=self.control.refresh().await?.slot;
                Ok(*since.start() >= self.control.floor().await?
                    && self.control.find(since, is_own).await?.is_none())
            };
            match is_unlogged.await {
                Ok(true) => taken.extend(self.take_note(backup, pending.path()).await?),
                Ok(false) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(taken)
    }

    pub(super) async fn read_pending_revocations(&self) -> Result<Vec<PendingRevocation>> {
        let store = &self.context.store;
        let read = |path: Path| async move {
            let known =
                self.closure.revocations.lock().iter().find(|it| it.path() == path).cloned();
            if known.is_some() {
                return Ok(known);
            }
            match store.get_value(&path).await {
                // It stays, so that `verify` and `restore` report it.
                Err(Error::Damaged(_)) => Ok(None),
                found => found,
            }
        };
        let reads = stream::iter(store.list_digests(&REVOCATIONS.into()).await?).map(read);
        reads.buffered(PARALLEL_CHECKS).try_filter_map(async |it| Ok(it)).try_collect().await
    }
}
