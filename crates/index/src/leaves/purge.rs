//! Taking dead rows and dwindled leaves out of a tree, and making up for damage.

use super::new_leaf::FEWEST_ROWS;
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// A purge starts when one row in this many is dead, and rewrites the leaves that have half
/// that share. A lower share would buy a little speed with many more bytes written.
const DEAD_ONE_IN: usize = 10;

impl Tree {
    pub fn needs_purge(&self, records: &Records) -> bool {
        self.totals.rows.saturating_sub(records.count()) * DEAD_ONE_IN > self.totals.rows
    }

    /// Purges one branch's leaves, and moves the rows of those that have dwindled to their
    /// neighbours. The branches before it keep their positions, unless those rows split them.
    pub fn purge(&mut self, branch: u32, records: &Records, store: &mut BlobStore) -> Result<()> {
        let (mut worn, mut dwindled, mut unplaced) = (Vec::new(), Vec::new(), Vec::new());
        for position in self.positions(branch) {
            let held = self.leaf(position).len(self.width());
            let live = self.live_rows(position, records, store)?;
            if live.len() < FEWEST_ROWS && live.len() * 2 <= held {
                dwindled.push(position);
                unplaced.extend(live);
            } else if held.saturating_sub(live.len()) * 2 * DEAD_ONE_IN > held {
                worn.push((position, Vec::new()));
            }
        }
        self.merge(&worn, records, store)?;
        if !dwindled.is_empty() {
            self.replace(branch, &dwindled, Vec::new(), store)?;
            unplaced.sort_unstable();
            self.insert(&unplaced, records, store)?;
        }
        Ok(())
    }

    /// Drops every damaged list, and adds each live row that then has no leaf. Returns how
    /// many of those are not in such leaves as a rebuild makes.
    pub fn fill_gaps(&mut self, records: &Records, store: &mut BlobStore) -> Result<usize> {
        let mut held = vec![false; records.end() as usize];
        for branch in 0..self.branches.len() as u32 {
            for position in self.positions(branch) {
                for row in self.live_rows(position, records, store)? {
                    held[row as usize] = true;
                }
            }
        }
        self.recount();
        self.has_gaps = false;
        let missing = (0..records.end()).filter(|&row| !held[row as usize] && records.is_live(row));
        let missing: Vec<Row> = missing.collect();
        Ok(missing.len() - self.insert(&missing, records, store)?.settled)
    }
}
