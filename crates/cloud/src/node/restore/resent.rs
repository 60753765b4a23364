//! What tablets have sent to the restored store, set against a replay of the lost uploads.
//!
//! A tablet sends its writes again as soon as it meets a node, but leaves out the adds that it has
//! deleted since. Nothing of the lost history may then be logged over a later write of the same id.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_protocol::{
    Action, Digest, Frame, PackedVectors, Position, StreamId, Write, open, seal,
};

use crate::region::{LoggedRun, Replay};
use crate::{Error, Result};

/// The uploads of some devices that one region of the restored store has logged since the backup.
pub(super) struct Resent {
    own: Replay,
    devices: BTreeSet<String>,
    /// The last slot of `own` that has been read.
    slot: u64,
    /// By id, its writes, and whether each is an add.
    writes: BTreeMap<String, Vec<(Position, bool)>>,
    /// By device and stream, the last write that the replay has come to.
    replayed: BTreeMap<String, BTreeMap<StreamId, u64>>,
}

impl Resent {
    pub fn new(own: Replay, devices: BTreeSet<String>, common_slot: u64) -> Resent {
        let (writes, replayed) = Default::default();
        Resent { own, devices, slot: common_slot, writes, replayed }
    }

    /// Reads what has been logged since the last call.
    pub async fn catch_up(&mut self) -> Result<()> {
        if self.devices.is_empty() {
            return Ok(());
        }
        for slot in self.slot + 1..=self.own.region.head().await?.slot {
            for LoggedRun { stream, writes, .. } in self.own.runs_of(&self.devices, slot).await? {
                for (seq, id, is_add) in writes {
                    self.writes.entry(id).or_default().push((Position { stream, seq }, is_add));
                }
            }
            self.slot = slot;
        }
        Ok(())
    }

    pub fn adds_of(&self, id: &str) -> impl Iterator<Item = Position> {
        let writes = self.writes.get(id).into_iter().flatten();
        writes.filter_map(|&(position, is_add)| is_add.then_some(position))
    }

    /// The frames of the next lost run, whose stream is `logged` this far in the restored store.
    ///
    /// A write that a later one has overtaken gives way to a delete of nothing. That still moves its
    /// stream's mark, so a tablet's older disk, which has the write, can't have it logged out of turn.
    pub fn frames_to_replay(&mut self, run: &LoggedRun, logged: u64) -> Result<Vec<Bytes>> {
        let (marks, mut overtaken) = (self.replayed.entry(run.device.clone()).or_default(), vec![]);
        for (seq, id, _) in &run.writes {
            marks.insert(run.stream, *seq);
            let is_later = |at: &Position| marks.get(&at.stream).is_none_or(|&mark| at.seq > mark);
            if *seq > logged && self.writes.get(id).into_iter().flatten().any(|w| is_later(&w.0)) {
                overtaken.push(*seq);
            }
        }
        if overtaken.is_empty() {
            return Ok(run.frames.clone());
        }

        let collection = &self.own.collection;
        let nothing =
            Write { key: Digest::of_value(&run.stream).to_string(), action: Action::Delete };
        let rewrite = |sealed: &Bytes| {
            let mut frame: Frame = open(sealed).map_err(Error::invalid)?;
            let values = frame.unpack_vectors(collection).map_err(Error::invalid)?;
            let (mut vectors, mut kept) = (values.chunks_exact(collection.dim), Vec::new());
            for (seq, write) in (frame.first.seq..).zip(&mut frame.writes) {
                let vector = (write.action != Action::Delete).then(|| vectors.next()).flatten();
                match overtaken.binary_search(&seq) {
                    Ok(_) => *write = nothing.clone(),
                    Err(_) => kept.extend_from_slice(vector.unwrap_or_default()),
                }
            }
            Ok(seal(&Frame { vectors: PackedVectors::pack(&kept, collection.dtype), ..frame })
                .into())
        };
        run.frames.iter().map(rewrite).collect()
    }
}
