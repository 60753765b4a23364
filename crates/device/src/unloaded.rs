//! Live captures that neither the index nor the memtable has room for. Searches read them from the
//! log, which is slow but leaves none out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellsync_codec::{Key, Space};
use cellsync_index::Original;
use cellsync_protocol::capture_id;

use crate::log::{Log, Place, Segment};
use crate::region::READ_WRITES;
use crate::{Error, Result};

/// Where they lay when a view was made.
#[derive(Clone, Debug)]
pub struct Unloaded {
    pub log: Log,
    pub space: Space,
    pub segments: BTreeMap<Segment, Vec<(Key, Place)>>,
    /// The adds whose last read failed, shared with the region's later views. Each is noted with its
    /// segment, so that a miss in a segment which compaction has replaced doesn't count in those.
    pub failed_reads: Arc<ArcSwap<BTreeSet<(Segment, u64)>>>,
}

impl Unloaded {
    pub fn count(&self) -> usize {
        self.segments.values().map(Vec::len).sum()
    }

    /// Whether the last read of any of its captures failed.
    pub fn has_failed_read(&self) -> bool {
        let is_here = |(segment, number): &(Segment, u64)| {
            let captures = self.segments.get(segment);
            captures.is_some_and(|it| it.binary_search_by_key(number, |(_, place)| place.0).is_ok())
        };
        self.failed_reads.load().iter().any(is_here)
    }

    /// [`Unloaded::visit`] for an answer that has no way to say that it is incomplete.
    pub fn visit_all(
        &self,
        is_wanted: impl Fn(Key) -> bool,
        visit: impl FnMut(&Original),
    ) -> Result<()> {
        let unreadable = || Error::Damaged("the disk doesn't give some captures for now".into());
        self.visit(is_wanted, visit).then_some(()).ok_or_else(unreadable)
    }

    /// Passes on each whose key is wanted, and says whether all could be read. It locks no file, so
    /// compaction may have moved some.
    pub fn visit(&self, is_wanted: impl Fn(Key) -> bool, mut visit: impl FnMut(&Original)) -> bool {
        let (mut point, known) = (vec![0.0; self.space.width()], self.failed_reads.load_full());
        let (mut failed, mut recovered) = (BTreeSet::new(), BTreeSet::new());
        for (segment, captures) in &self.segments {
            let wanted = captures.iter().filter(|(key, _)| is_wanted(*key));
            for places in Vec::from_iter(wanted.map(|(_, place)| *place)).chunks(READ_WRITES) {
                let read = self.log.read(*segment, places, true).unwrap_or_default();
                let mut reads = read.into_iter();
                for &(number, _) in places {
                    if let Some(Ok(read)) = reads.next()
                        && self.space.project(&read.vector, &mut point).is_ok()
                    {
                        let id = capture_id(&self.log.device, &read.key);
                        let original = Original {
                            id,
                            payload: read.payload,
                            point,
                            terms: Default::default(),
                        };
                        visit(&original);
                        point = original.point;
                        recovered.extend(known.get(&(*segment, number)).copied());
                    } else {
                        failed.insert((*segment, number));
                    }
                }
            }
        }
        if !failed.is_subset(&known) || !recovered.is_empty() {
            self.failed_reads.rcu(|latest| &(&**latest - &recovered) | &failed);
        }
        failed.is_empty()
    }
}
