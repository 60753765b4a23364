//! Noticing that the store no longer has a slot that it had.

use cellsync_protocol::v2::{HistoryId, LogPosition};

use super::slot::Reread;
use super::{Log, State, Tip};
use crate::context::Sighting;
use crate::{Error, Result};

impl<S> Tip<S> {
    pub fn position(&self) -> LogPosition {
        LogPosition { slot: self.slot, digest: self.digest }
    }
}

impl<S: State> Log<S> {
    /// The last slot that this node has seen, if there is one.
    pub fn last_sighting(&self) -> Option<Sighting> {
        let (tip, era) = self.tip.lock().clone().filter(|(tip, _)| tip.slot > 0)?;
        Some(self.sighting(era.restored, tip.position()))
    }

    pub fn sighting(&self, restored: Option<HistoryId>, position: LogPosition) -> Sighting {
        Sighting { restored, log: self.folder.to_string(), position }
    }

    /// Whether the log ends before `position`, or has gone on without it. A slot that is collected
    /// or damaged shows neither.
    pub async fn lacks(&self, position: LogPosition) -> Result<bool> {
        if position.slot == 0 || self.slots.is_known(position) {
            return Ok(false);
        }
        let check = async {
            if self.slots.has(position.slot, position.digest).await? {
                return Ok(false);
            }
            let end = self.refresh().await?.slot;
            let differs = match self.slots.get(position.slot).await? {
                Some(slot) => slot.digest != position.digest,
                None => end < position.slot,
            };
            Ok(differs && position.slot >= self.floor().await?)
        };
        match check.await {
            Ok(false) => self.slots.note_known(position),
            Err(Error::Damaged(_)) => {}
            outcome => return outcome,
        }
        Ok(false)
    }

    /// Whether `tip`'s slot, which has seemed to be missing, is really so and wasn't collected. Others
    /// may have built on a slot that follows it, so a store that is away for a moment mustn't pass for that.
    pub(super) async fn is_lost(&self, tip: &Tip<S>) -> Result<bool> {
        self.context.store.check_identity().await?;
        Ok(!self.is_stored(tip, Reread::Whole).await? && tip.slot >= self.floor.read().await?)
    }

    /// Drops this node's tip if the store has lost it, and takes that for a sign that it has gone back.
    pub(super) async fn forget_if_lost(&self) -> Result<()> {
        let Some((tip, era)) = self.tip.lock().clone() else { return Ok(()) };
        match self.is_lost(&tip).await {
            Ok(true) => {
                self.slots.forget();
                self.context.sightings.note_rewind(self.sighting(era.restored, tip.position()));
                self.tip.lock().take();
                Ok(())
            }
            Ok(false) | Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
