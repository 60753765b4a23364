//! Having an earlier release's unsent deletes follow the device.
//!
//! 0.2.0 logged a delete in the regions that it knew of, and repeated it in the other write regions
//! just before it sent it. So an old delete that the cloud lacks gets a twin for every write region.

use cellsync_protocol::v2::WriteId;

use super::remains::derived;
use crate::table::{Home, Slot, Table, WriteState};

pub(super) fn widen(table: &mut Table) {
    let mut twins = Vec::new();
    for (region, home) in table.homes() {
        if table.heard.write_regions.iter().all(|other| **other == **region) {
            continue;
        }
        let unsent = home.deletes.all().iter().filter(|delete| {
            delete.state == WriteState::Delete && home.deletes.is_provisional(delete.number)
        });
        for delete in unsent {
            // Old times of two logs don't compare. But an add that this delete came after would
            // have been deleted in its own log too.
            let has_later_add = |other: &Home| {
                other.adds.newest(delete.key).is_some_and(|add: &Slot| {
                    add.state != WriteState::Replaced && add.number <= other.facts.converted_through
                })
            };
            let mut others = table.homes().filter(|(name, _)| *name != region);
            if let Some(key) = home.deletes.deleted_key(delete.number)
                && !others.any(|(_, other)| has_later_add(other))
            {
                let WriteId { stream, seq } = home.deletes.write_id(delete);
                let id = WriteId { stream: derived(b"wide", stream), seq };
                twins.push((id, *delete, key.to_owned()));
            }
        }
    }
    for (id, Slot { key, time, .. }, name) in twins {
        if !table.has_delete_of(key) {
            table.push_twin(id, key, name, time);
        }
    }
}
