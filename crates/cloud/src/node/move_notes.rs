//! Logging what tablets' requests show of their moves.
//!
//! Thousands may arrive in their new regions at once, and the control log takes a few slots a second. So
//! a node gathers what it has to note, and logs all of that in one slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::Digest;
use cellsync_store::catch_panic;
use cellsync_store::context::stopped;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Cloud;
use crate::Result;
use crate::control::{Control, Edit, MoveEdit};

/// The pause before the next such slot, in which other nodes' revocations win theirs.
const REST: Duration = Duration::from_millis(200);

/// What a request shows of its device and a region.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sign {
    /// It holds a version of this region of its own.
    Arrived,
    /// It still asks for this region that it has left, and may have proved that it holds a version.
    Lingers { holds: bool },
    /// It has had its time to leave this region, in the move that began in a slot.
    Overstayed { slot: u64 },
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MoveNote {
    device: String,
    region: String,
    sign: Sign,
    /// The device's token, and its last reassignment. The sign says nothing of later ones.
    since: (Option<Digest>, Option<u64>),
}

/// The notes that wait for the next slot. There is no map while nothing is being logged.
#[derive(Default)]
pub(super) struct MoveNotes(Mutex<Option<Waiting>>);

type Waiting = BTreeMap<MoveNote, Vec<oneshot::Sender<Result<()>>>>;

impl MoveNote {
    /// There is none if the sign is no news to `control`.
    pub fn new(control: &Control, device: &str, region: &str, sign: Sign) -> Option<MoveNote> {
        sign.edit(control, device, region)?;
        let since = since(control, device);
        Some(MoveNote { device: device.into(), region: region.into(), sign, since })
    }

    fn edit(&self, control: &Control) -> Option<Edit> {
        let is_current = since(control, &self.device) == self.since;
        self.sign.edit(control, &self.device, &self.region).filter(|_| is_current)
    }
}

fn since(control: &Control, device: &str) -> (Option<Digest>, Option<u64>) {
    (control.devices.get(device).and_then(|it| it.secret), control.reassigned_slot(device))
}

impl Sign {
    fn edit(self, control: &Control, device: &str, region: &str) -> Option<Edit> {
        match self {
            Sign::Arrived => control.arrival(device, region),
            Sign::Lingers { holds } => {
                let resumed = control.resumed_move(device, region).filter(|_| holds);
                resumed.or(control.repeated_drop(device, region))
            }
            Sign::Overstayed { slot } => (control.move_out_of(device, region) == Some(slot))
                .then(|| Edit::Move(device.into(), MoveEdit::DropFirst)),
        }
    }
}

impl Cloud {
    /// Returns once `note` is logged, or is no longer news. That goes on if the caller gives up.
    pub async fn log_move(self: &Arc<Self>, note: MoveNote) -> Result<()> {
        let (sender, logged) = oneshot::channel();
        {
            let mut waiting = self.move_notes.0.lock();
            if waiting.is_none() {
                self.context.spawn(self.clone().log_moves_until_idle());
            }
            let senders = waiting.get_or_insert_default().entry(note).or_default();
            senders.retain(|sender| !sender.is_closed());
            senders.push(sender);
        }
        logged.await.map_err(|_| stopped())?
    }

    async fn log_moves_until_idle(self: Arc<Self>) {
        while let Some(notes) = self.move_notes.next_slots_worth() {
            let edits = |control: &Control| {
                Ok(Vec::from_iter(notes.keys().filter_map(|note| note.edit(control))))
            };
            let outcome = catch_panic(self.edit(None, edits)).await.map(drop);
            if let Err(error) = &outcome {
                tracing::warn!(%error, "the progress of moves was not logged");
            }
            notes.into_values().flatten().for_each(|sender| _ = sender.send(outcome.clone()));
            sleep(REST).await;
        }
    }
}

impl MoveNotes {
    /// One for each device, as each edit is decided on the state before the slot.
    fn next_slots_worth(&self) -> Option<Waiting> {
        let (mut waiting, mut devices) = (self.0.lock(), BTreeSet::new());
        waiting.take_if(|waiting| waiting.is_empty());
        let is_first = |note: &MoveNote, _: &mut _| devices.insert(note.device.clone());
        Some(waiting.as_mut()?.extract_if(.., is_first).collect())
    }
}
