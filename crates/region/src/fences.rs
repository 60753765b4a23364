//! What a region's state keeps for tablets of 0.2.0, which upload in format 1. A node of 0.4.0
//! still takes those uploads.
//!
//! Such a tablet raises its *generation* to void its requests that are still under way. The cloud
//! raises it too, at the device's first request in format 2: a late request in format 1 could
//! otherwise step over a write that the upgraded tablet has yet to send.

use cellsync_protocol::StreamId;
use cellsync_protocol::v1::Gap;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// For each device.
const MAX_GAPS: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences {
    /// Of each device whose generation has been raised.
    pub generations: OrdMap<String, u64>,
    /// The writes that each device's uploads have stepped over, oldest first.
    pub(super) gaps: OrdMap<String, Vec<Gap>>,
    /// The devices that have not learnt their generation since they were fenced.
    pub(super) upgraded: OrdSet<String>,
}

impl Fences {
    pub fn generation(&self, device: &str) -> u64 {
        self.generations.get(device).copied().unwrap_or(0)
    }

    /// Whether none of a device's requests in format 1 that are under way can be logged.
    pub fn is_upgraded(&self, device: &str) -> bool {
        self.upgraded.contains(device)
    }

    pub(super) fn set_generation(&mut self, device: &str, generation: u64) {
        self.generations.insert(device.into(), generation);
        self.upgraded.remove(device);
    }

    /// Takes in a request in format 2.
    pub(super) fn note_upgrade(&mut self, device: &str) {
        if !self.is_upgraded(device) {
            self.set_generation(device, self.generation(device).saturating_add(1));
            self.upgraded.insert(device.into());
        }
    }

    /// Takes in a run in format 1 that starts at `first`, in a stream that had reached `mark`.
    pub(super) fn note_run(&mut self, device: &str, stream: StreamId, mark: u64, first: u64) {
        self.upgraded.remove(device);
        let seqs = mark + 1..first;
        if seqs.is_empty() {
            return;
        }
        let gaps = self.gaps.entry(device.into()).or_default();
        gaps.push(Gap { stream, seqs });
        if gaps.len() > MAX_GAPS {
            let are_joined = |pair: &[Gap]| pair[0].stream == pair[1].stream;
            match gaps.windows(2).position(are_joined) {
                Some(at) => {
                    let (earlier, later) = (gaps.remove(at).seqs, &mut gaps[at].seqs);
                    *later = earlier.start.min(later.start)..earlier.end.max(later.end);
                }
                None => _ = gaps.remove(0),
            }
        }
    }
}
