//! Closing the cloud when its store has gone back, as to a snapshot.
//!
//! Such a store lacks confirmed writes and revocations, and would give their versions to other
//! writes. Its own contents can't show that, so the evidence comes from outside: a [`Sighting`] in a
//! node's memory, in its [cache](cached), or in a tablet's witness.
//!
//! The cloud is closed for as long as the store lacks a slot that was seen in its present history,
//! or in a later one. So a restore opens it by beginning another history, and so does putting the slot back.

mod cached;
mod revocations;
mod scratch;

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::v2::Witness;
use cellsync_store::context::Sighting;
use cellsync_store::log::{Coalesced, Tip};
use cellsync_store::stored;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use revocations::PendingRevocation;
pub(super) use revocations::REVOCATIONS;
pub(crate) use revocations::Revokee;
pub(super) use scratch::Scratch;
use tokio::time::{Instant, sleep};

use super::Cloud;
use crate::control::Control;
use crate::{Error, Result};

/// The object by which one node passes its evidence to the others, and to those that start later.
const EVIDENCE: &str = "gone-back";
/// A node trusts its last read of that object for this long.
const LEASE: Duration = Duration::from_millis(500);
const CONTROL_LOG: &str = "control";
const PARALLEL_CHECKS: usize = 32;

/// A node's part in closing the cloud.
#[derive(Default)]
pub(crate) struct Closure {
    /// The stored evidence, and when the read that found it began.
    stored: Mutex<Option<(Option<Sighting>, Instant)>>,
    reads: Coalesced<Result<()>>,
    verdicts: Coalesced<Result<()>>,
    /// What the cache was last given.
    cached: Mutex<Vec<Sighting>>,
    /// Those that were stored beside the evidence.
    revocations: Mutex<Vec<PendingRevocation>>,
    scratch: Mutex<Option<Arc<Scratch>>>,
}

impl Cloud {
    /// Has a node that starts find out whether the cloud is closed, before it publishes anything.
    pub(super) async fn look_for_closure(&self) -> Result<()> {
        self.load_sightings();
        // A backup has no evidence, and it may have been removed by hand.
        let pending = self.read_pending_revocations().await?;
        if !pending.is_empty() {
            *self.closure.revocations.lock() = pending;
            self.context.sightings.doubt(self.harmless_sighting());
        }
        self.read_stored_evidence().await?;
        // If that fails, the doubts stay and are weighed again.
        _ = self.check_sightings().await;
        Ok(())
    }

    /// Whether [`Cloud::check_sightings`] finds the cloud closed.
    pub async fn is_closed(&self) -> Result<bool> {
        match self.check_sightings().await {
            Err(Error::RestoreNeeded(_)) => Ok(true),
            checked => checked.map(|()| false),
        }
    }

    /// Fails with [`Error::RestoreNeeded`] if the cloud is closed.
    pub async fn check_open(&self) -> Result<()> {
        self.read_stored_evidence().await?;
        self.check_sightings().await
    }

    /// Like [`Cloud::check_open`], by what this node has heard so far. Unless something is in doubt,
    /// it asks the store nothing.
    pub async fn check_sightings(&self) -> Result<()> {
        if !self.context.sightings.has_doubts() {
            return Ok(());
        }
        self.closure.verdicts.run(|| self.weigh_sightings()).await
    }

    /// Closes the cloud, and says so, if one of a tablet's witnesses names a slot that the store lacks.
    pub async fn check_witnesses(&self, witnesses: &[Witness]) -> Result<()> {
        self.check_sightings().await?;
        let control = match self.control.seen() {
            Some(tip) => tip,
            None => self.control.refresh().await?,
        };
        let mut sightings = Vec::new();
        for witness in witnesses.iter().filter(|witness| control.state.has_signed(witness)) {
            let restored = Some(witness.history).filter(|id| id.version > 0);
            sightings.push(self.control.sighting(restored, witness.control));
            sightings.push(self.region(&witness.region).log().sighting(restored, witness.position));
        }
        for lost in self.lost_among(&control.state, sightings).await? {
            self.context.sightings.doubt(lost);
        }
        self.check_sightings().await
    }

    /// Takes in any evidence that another node had stored a [`LEASE`] ago.
    pub async fn read_stored_evidence(&self) -> Result<()> {
        if self.closure.stored.lock().as_ref().is_some_and(|(_, began)| began.elapsed() < LEASE) {
            return Ok(());
        }
        let read = || async {
            let began = Instant::now();
            let found: Option<Sighting> = match self.context.store.get_value(&EVIDENCE.into()).await
            {
                // Whoever has the evidence stores it again.
                Err(Error::Damaged(_)) => None,
                found => found?,
            };
            if found.is_some() {
                let pending = Box::pin(self.read_pending_revocations()).await?;
                *self.closure.revocations.lock() = pending;
            }
            found.iter().for_each(|sighting| self.context.sightings.doubt(sighting.clone()));
            *self.closure.stored.lock() = Some((found, began));
            Ok(())
        };
        self.closure.reads.run(read).await
    }

    /// The version at which the latest history in doubt began. A restore has to pass it, or the
    /// evidence would go on closing the cloud.
    pub(super) async fn doubted_history_version(&self) -> Result<u64> {
        self.read_stored_evidence().await?;
        let doubted = self.context.sightings.doubted().into_iter();
        Ok(doubted.filter_map(|it| Some(it.restored?.version)).max().unwrap_or(0))
    }

    /// Closes a store that has served until its restore ends. A running node has stopped looking for the mark, but
    /// looks again for as long as any evidence is stored, even one that proves nothing.
    pub(super) async fn close_for_restore(&self) -> Result<()> {
        let (store, path) = (&self.context.store, Path::from(EVIDENCE));
        store.mark_snapshot_unrestored().await?;
        if store.get(&path).await?.is_none_or(|bytes| stored::digest(&path, &bytes).is_err()) {
            store.put(&path, stored::seal_tagged(&self.harmless_sighting())).await?;
        }
        sleep(LEASE).await;
        Ok(())
    }

    /// A slot that this lost store once had, going by its own evidence or by that of the store which
    /// is `restored` from it. It writes nothing.
    pub(super) async fn slot_gone_from_lost_store(
        &self,
        control: &Control,
        restored: &Cloud,
    ) -> Result<Option<Sighting>> {
        self.read_stored_evidence().await?;
        restored.read_stored_evidence().await?;
        let own = &restored.control.refresh().await?.state;
        let mut sightings = restored.lost_among(own, restored.context.sightings.doubted()).await?;
        // What was seen in the restored store's own later history was never the lost one's.
        let own = own.restored_history();
        sightings.retain(|it| it.restored != own || own == control.restored_history());
        sightings.extend(self.context.sightings.doubted());
        Ok(self.lost_among(control, sightings).await?.into_iter().next())
    }

    /// Whether this store, whose state is `control`, is known to lack a slot. It writes nothing.
    pub(super) async fn has_gone_back(&self, control: &Control) -> Result<bool> {
        self.read_stored_evidence().await?;
        Ok(!self.lost_among(control, self.context.sightings.doubted()).await?.is_empty())
    }

    fn harmless_sighting(&self) -> Sighting {
        self.control.sighting(None, Tip::<Control>::default().position())
    }

    fn stored_evidence(&self) -> Option<Sighting> {
        self.closure.stored.lock().clone().and_then(|(stored, _)| stored)
    }

    /// Dismisses the doubted sightings that prove nothing, and has the store keep one of any others.
    async fn weigh_sightings(&self) -> Result<()> {
        let control = self.control.refresh().await?;
        let doubted = self.context.sightings.doubted();
        let lost = self.lost_among(&control.state, doubted.clone()).await?;
        // Pings pass it on too, as a store that only reads can't keep it.
        self.context.sightings.set_evidence(lost.first().cloned());
        // A restore publishes in the store, so no scratch would fit onto that.
        let is_unrestored = self.context.store.is_unrestored().await?;
        if lost.is_empty() || is_unrestored {
            self.end_scratch();
        } else {
            self.begin_scratch();
        }
        // A restore puts the lost slots back before the revocations, and opens the cloud as it ends.
        if lost.is_empty() && is_unrestored {
            return Err(Error::unrestored());
        }
        if lost.is_empty() {
            Box::pin(self.log_revocations_once_log_is_back()).await?;
        }
        for harmless in doubted.iter().filter(|sighting| !lost.contains(sighting)) {
            self.context.sightings.dismiss(harmless);
        }
        let Some(first) = lost.first() else {
            // If that removes newer evidence, its node stores it again.
            if self.stored_evidence().is_some_and(|stored| doubted.contains(&stored)) {
                _ = self.context.store.delete(&EVIDENCE.into()).await;
            }
            return Ok(());
        };
        let refusal = Error::RestoreNeeded(format!(
            "the cloud's store has gone back, as it lacks slot {} of the log {}. It serves no tablet \
             and takes no write until an operator has run `cellsync restore --store THIS \
             --lost-store OLD`, or `cellsync restore --accept-loss` if the later store is gone",
            first.position.slot, first.log
        ));
        let store = async {
            self.read_stored_evidence().await?;
            if !self.stored_evidence().is_some_and(|stored| lost.contains(&stored)) {
                tracing::error!("{refusal}");
                self.context.store.put(&Path::from(EVIDENCE), stored::seal_tagged(first)).await?;
                // No node trusts an earlier read after this, so whoever is told finds all closed.
                sleep(LEASE).await;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = store.await {
            tracing::warn!(%error, "couldn't store the evidence that the store has gone back");
        }
        Err(refusal)
    }

    /// Those of `sightings` that are of the present history or a later one, and that the store lacks.
    async fn lost_among(
        &self,
        control: &Control,
        sightings: Vec<Sighting>,
    ) -> Result<Vec<Sighting>> {
        let check = |sighting: Sighting| async move {
            let is_later =
                sighting.restored.is_some_and(|it| it.version > control.restored_version());
            let is_lost = (is_later || sighting.restored == control.restored_history())
                && match sighting.log.strip_prefix("regions/") {
                    Some(region) => self.region(region).log().lacks(sighting.position).await?,
                    // The other logs follow from these.
                    None => {
                        sighting.log == CONTROL_LOG && self.control.lacks(sighting.position).await?
                    }
                };
            Ok(is_lost.then_some(sighting))
        };
        let checked = stream::iter(sightings).map(check).buffered(PARALLEL_CHECKS);
        checked.try_filter_map(async |lost| Ok(lost)).try_collect().await
    }
}
