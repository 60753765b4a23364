//! Finding a device's writes to some ids in the kept log.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_protocol::open;
use cellsync_protocol::v1::{LateFrame, Position};
use cellsync_region::carried::Effect;
use cellsync_region::{Act, Fingerprint, Op, Replay, SentRun, SentWrite, spans};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Result;

const PARALLEL_SLOTS: usize = 16;
/// The most slots that are read for them.
const MAX_SOUGHT_SLOTS: usize = 4096;

pub(super) struct LoggedWrite {
    pub id: String,
    pub name: Position,
    /// The name that it had before the device logged it again, or else its own.
    pub first_name: Position,
    /// Whether it is an add that became its id's record or held capture.
    pub is_capture: bool,
}

/// A device's writes to `ids` in the kept slots up to `last`, newest first. There is no answer if
/// those are in too many slots.
pub(super) async fn find_writes(
    replay: &Replay,
    device: &str,
    ids: &BTreeSet<String>,
    last: u64,
) -> Result<Option<Vec<LoggedWrite>>> {
    let wanted = ids.iter().map(|id| Fingerprint::of(id)).collect();
    let (floor, mut numbers) = (replay.region.log().floor().await?, Vec::new());
    for span in spans(floor..=last) {
        numbers.extend(replay.slots_mentioning(span, floor, &wanted).await?);
        if numbers.len() > MAX_SOUGHT_SLOTS {
            return Ok(None);
        }
    }
    let reads = Vec::from_iter(numbers.into_iter().map(|it| writes_in(replay, it, device, ids)));
    Ok(Some(stream::iter(reads).buffered(PARALLEL_SLOTS).try_concat().await?))
}

async fn writes_in(
    replay: &Replay,
    slot: u64,
    device: &str,
    ids: &BTreeSet<String>,
) -> Result<Vec<LoggedWrite>> {
    let is_own = |_, op: &Op| op.upload().is_some_and(|upload| upload.device == device);
    let acts = replay.region.acts_by_op(&replay.slot(slot).await?, is_own).await?;
    let writes = acts.into_iter().flatten().flat_map(|act| match act {
        Act::Upload(run) => writes_to(ids, run),
        _ => Vec::new(),
    });
    Ok(writes.rev().collect())
}

fn writes_to(ids: &BTreeSet<String>, run: SentRun) -> Vec<LoggedWrite> {
    let SentRun { stream, effect, mut writes, frames, .. } = run;
    writes.retain(|write| ids.contains(&write.id));
    let frames = frames.iter().filter(|(has, _)| writes.iter().any(|it| has.contains(&it.seq)));
    let frames = frames.filter_map(|(_, sealed)| open::<LateFrame>(sealed).ok());
    let first_names = BTreeMap::from_iter(frames.flat_map(|frame| frame.first_names));
    let describe = |SentWrite { seq, id, is_add, .. }| {
        let name = Position { stream, seq };
        let first_name = first_names.get(&seq).copied().unwrap_or(name);
        LoggedWrite { id, name, first_name, is_capture: is_add && effect != Effect::Overtaken }
    };
    writes.into_iter().map(describe).collect()
}
