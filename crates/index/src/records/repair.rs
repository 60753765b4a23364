//! The one answer to damage: read every record, drop the unreadable, and recompute the rest.
//!
//! A flipped bit in a page costs one record, or two if it hits a text's start. One in the offsets,
//! the liveness bits, the cells or the anchors costs the rows that its blob covers. Any other
//! costs nothing.

use std::sync::Arc;

use super::draft::count_in;
use super::keys::Entry;
use super::pages::{STRIPE_ROWS, stripe_rows};
use super::{Draft, Records, anchors, kind};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};

impl Draft {
    /// Leaves no damaged blob of the records in the blob store, and makes the sums true.
    pub fn repair(&mut self, store: &mut BlobStore) -> Result<()> {
        // The last commit shares this flag, so the damage stays known if the draft is dropped.
        self.records.note_damage();
        self.flush(store)?;
        self.records.is_damaged = Arc::default();
        self.drop_damaged_anchors(store);
        let are_keys_lost = !self.records.keys.is_intact(|bytes| store.note_passing(bytes));
        if are_keys_lost {
            self.records.keys.clear(store);
        }
        self.records.owners.reset(Vec::new());
        let before = self.records.clone();
        let (mut sums, mut dead_in_pages, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        for stripe in 0..before.end().div_ceil(STRIPE_ROWS) {
            let rows = stripe_rows(stripe, before.end());
            // Checking the stripe first also loads it in a few large reads.
            let is_intact = self.is_stripe_intact(stripe, store);
            store.note_passing(before.pages.blobs(stripe).map(|(_, len)| len).sum());
            let cells = before.cells.of_stripe(stripe).unwrap_or_default();
            for row in before.live_among(rows.clone()) {
                let usable = before
                    .pages
                    .record(row, &mut buffer)
                    .zip(cells.get((row - rows.start) as usize));
                match usable.filter(|((record, _), _)| before.anchors.check(record.code).is_ok()) {
                    Some(((record, digest), &cell)) => {
                        count_in(&mut sums, cell, digest);
                        self.records.note_owner(record.id);
                        if are_keys_lost {
                            self.add_key(Entry { key: record.key().0, digest, row }, store)?;
                        }
                    }
                    None => {
                        self.records.set_live(row, false);
                        store.note_loss();
                    }
                }
            }
            if !is_intact {
                self.repack(stripe, store)?;
            }
            let records = &self.records;
            let takes_space = |&row: &u32| !records.is_live(row) && records.code(row).is_some();
            dead_in_pages.push(rows.filter(takes_space).count() as u16);
        }
        self.records.pages.repair_dictionaries(store)?;
        self.records.index_damaged_shards(store)?;
        self.records.live.reset(self.records.live.to_vec());
        self.records.sums.reset(sums);
        self.records.dead_in_pages.reset(dead_in_pages);
        self.flush(store)
    }

    fn drop_damaged_anchors(&mut self, store: &mut BlobStore) {
        let damaged = store.blobs(kind::ANCHORS).filter(|(_, blob)| blob.checked().is_none());
        for number in damaged.map(|(number, _)| number).collect::<Vec<_>>() {
            anchors::ids_in(number).for_each(|id| self.records.anchors.remove(id));
            store.remove(BlobId { kind: kind::ANCHORS, number });
            store.note_loss();
        }
    }
}

impl Records {
    /// Describes each way in which the pages, the key table and the sums disagree.
    pub fn faults(&self) -> Vec<String> {
        let is_usable = |row| self.checked(row).is_some_and(|r| self.anchors.check(r.code).is_ok());
        let unusable = self.live_among(0..self.end()).filter(|&row| !is_usable(row)).count();
        let (mut sums, mut listed) = (vec![Default::default(); self.sums.len()], 0);
        for member in self.members() {
            count_in(&mut sums, member.cell, member.digest);
            listed += 1;
        }
        let faults = [
            (unusable > 0, format!("{unusable} records can't be read")),
            (listed != self.count, format!("{listed} of {} records are listed", self.count)),
            (sums != *self.sums, "the cells' sums don't match their records".to_owned()),
        ];
        faults.into_iter().filter(|(is_so, _)| *is_so).map(|(_, fault)| fault).collect()
    }
}
