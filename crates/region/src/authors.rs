//! Finding the back office's writes in a region's log, for the audit.

use cellsync_admin::Action;
use cellsync_store::Result;
use cellsync_store::context::Moment;
use futures::{StreamExt, TryStreamExt, stream};

use super::Region;
use super::entry::{Entry, Op};
use super::replay::WINDOW;
use crate::{Author, KeyId};

/// One call ends at the slot that passes either.
const MAX_WRITES: usize = 4096;
const MAX_SLOTS: usize = 1 << 16;

/// The back office's writes in some slots.
pub struct AdminWrites {
    /// Each with its slot's time.
    pub writes: Vec<(Moment, Author)>,
    /// The last slot that was searched.
    pub through: u64,
    /// Whether that is the head.
    pub is_whole: bool,
}

impl Region {
    /// The back office's writes after the slot `after`, in order. While the state still remembers
    /// their requests, the slots that hold only uploads are not read.
    pub async fn admin_writes(&self, after: u64) -> Result<AdminWrites> {
        let head = self.head().await?;
        let mut found = AdminWrites { writes: Vec::new(), through: head.slot, is_whole: true };
        let mut remembered = Vec::from_iter(head.state.requests.iter().map(|done| done.slot));
        remembered.retain(|&slot| slot > after.max(head.state.forgotten_slot));
        remembered.dedup();
        if remembered.is_empty() && head.state.forgotten_slot <= after {
            return Ok(found);
        }
        let floor = self.log.floor().await?;
        let numbers = ((after + 1).max(floor)..=head.state.forgotten_slot).chain(remembered);
        let numbers = numbers.filter(move |&number| number >= floor);
        let reads = stream::iter(numbers).map(|number| self.log.read(number, number));
        let (mut reads, mut searched) = (reads.buffered(WINDOW as usize), 0);
        while let Some(slot) = reads.try_next().await?.and_then(|mut slots| slots.pop()) {
            found.writes.extend(authors(&slot.entry).into_iter().map(|by| (slot.moment(), by)));
            searched += 1;
            if found.writes.len() >= MAX_WRITES || searched >= MAX_SLOTS {
                return Ok(AdminWrites { through: slot.number, is_whole: false, ..found });
            }
        }
        Ok(found)
    }
}

fn authors(entry: &Entry) -> Vec<Author> {
    if !entry.authors.is_empty() {
        return entry.authors.clone();
    }
    // Release 0.1.0 recorded no keys.
    let action = |op: &Op| match op {
        Op::Change { .. } => Some(Action::Change),
        Op::Import { .. } => Some(Action::Import),
        _ => None,
    };
    let actions = entry.ops.iter().filter_map(action);
    actions.map(|action| Author { key: KeyId::default(), action }).collect()
}
