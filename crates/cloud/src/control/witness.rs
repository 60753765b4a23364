//! Signing and checking witnesses.
//!
//! A witness can close the whole cloud, so a faulty or stolen tablet mustn't be able to make one up.

use cellsync_protocol::Digest;
use cellsync_protocol::v2::{HistoryId, LogPosition, Witness};
use cellsync_store::log::Tip;

use super::{Control, History};

impl Control {
    /// The cloud's word that the control log has reached `tip`, and `region`'s log `position`.
    /// There is none before store format 4.
    pub fn witness(tip: &Tip<Control>, region: &str, position: LogPosition) -> Option<Witness> {
        let (history, control) = (tip.state.history()?, tip.position());
        let signature = history.signature(history.id, control, region, position);
        Some(Witness { history: history.id, control, region: region.into(), position, signature })
    }

    /// Whether a node made `witness` in the present history, or in one that shares its secret.
    pub fn has_signed(&self, witness: &Witness) -> bool {
        let Witness { history: id, control, region, position, signature } = witness;
        self.history().is_some_and(|history| {
            // Hashes are compared, so that the time it takes says nothing of the right signature.
            Digest::of(&history.signature(*id, *control, region, *position).0)
                == Digest::of(&signature.0)
        })
    }
}

impl History {
    fn signature(
        &self,
        id: HistoryId,
        control: LogPosition,
        region: &str,
        position: LogPosition,
    ) -> Digest {
        let fields = Digest::of_value(&(id, control, region, position));
        let hash = blake3::keyed_hash(&self.secret, &fields.0);
        Digest(*hash.as_bytes().first_chunk().expect("it is longer"))
    }
}
