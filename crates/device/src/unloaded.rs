//! Live captures that neither the index nor the memtable has room for. Searches read them from the
//! log, which is slow but leaves none out.

use std::collections::BTreeMap;

use cellsync_codec::{Key, Space};
use cellsync_index::Original;
use cellsync_protocol::capture_id;

use crate::log::{Log, Place, Segment};
use crate::region::READ_WRITES;
use crate::{Error, Result};

/// Where they lay when a view was made.
#[derive(Debug)]
pub struct Unloaded {
    pub log: Log,
    pub space: Space,
    pub segments: BTreeMap<Segment, Vec<(Key, Place)>>,
}

impl Unloaded {
    pub fn count(&self) -> usize {
        self.segments.values().map(Vec::len).sum()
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

    /// Passes on each whose key is wanted, and says whether all could be read. It takes no lock, so
    /// compaction may have moved some.
    pub fn visit(&self, is_wanted: impl Fn(Key) -> bool, mut visit: impl FnMut(&Original)) -> bool {
        let (mut point, mut has_all) = (vec![0.0; self.space.width()], true);
        for (segment, captures) in &self.segments {
            let wanted = captures.iter().filter(|(key, _)| is_wanted(*key));
            for places in Vec::from_iter(wanted.map(|(_, place)| *place)).chunks(READ_WRITES) {
                let read = self.log.read(*segment, places, true).unwrap_or_default();
                let mut passed = 0;
                for read in read.into_iter().flatten() {
                    if self.space.project(&read.vector, &mut point).is_ok() {
                        let id = capture_id(&self.log.device, &read.key);
                        let original = Original {
                            id,
                            payload: read.payload,
                            point,
                            terms: Default::default(),
                        };
                        visit(&original);
                        (point, passed) = (original.point, passed + 1);
                    }
                }
                has_all &= passed == places.len();
            }
        }
        has_all
    }
}
