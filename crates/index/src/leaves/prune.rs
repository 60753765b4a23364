//! Taking dead rows and dwindled leaves out of a tree, and making up for damage.

use super::sprout::FEWEST_ROWS;
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// A sweep starts when one first copy in this many is dead, and rewrites the leaves that have half
/// that share. A lower share would buy a little speed with many more bytes written.
const DEAD_ONE_IN: usize = 10;

impl Tree {
    pub fn needs_sweep(&self, records: &Records) -> bool {
        self.tally.firsts.saturating_sub(records.count()) * DEAD_ONE_IN > self.tally.firsts
    }

    /// Purges one branch's leaves, and moves the rows of those that have dwindled to their
    /// neighbours. The branches before it keep their places, unless those rows split them.
    pub fn sweep(&mut self, branch: u32, records: &Records, store: &mut BlobStore) -> Result<()> {
        let (mut worn, mut dwindled, mut homeless) = (Vec::new(), Vec::new(), Vec::new());
        for place in self.places(branch) {
            let sheets = self.leaf(place).sheets(self.width());
            let held: usize = sheets.iter().map(|sheet| sheet.firsts()).sum();
            let entries = self.entries(place, records, store)?;
            let live: Vec<Row> = entries.iter().filter(|e| e.first).map(|e| e.row).collect();
            if live.len() < FEWEST_ROWS && live.len() * 2 <= held {
                dwindled.push(place);
                homeless.extend(live);
            } else if held.saturating_sub(live.len()) * 2 * DEAD_ONE_IN > held {
                worn.push((place, Vec::new()));
            }
        }
        self.merge(&worn, records, store)?;
        if !dwindled.is_empty() {
            self.replace(branch, &dwindled, Vec::new(), store)?;
            self.insert(&homeless, records, store)?;
        }
        Ok(())
    }

    /// Drops every damaged sheet, and adds each live row that then has no first copy. Returns how
    /// many that was.
    pub fn fill_gaps(&mut self, records: &Records, store: &mut BlobStore) -> Result<usize> {
        let mut held = vec![false; records.end() as usize];
        for branch in 0..self.branches.len() as u32 {
            for place in self.places(branch) {
                for entry in self.entries(place, records, store)? {
                    held[entry.row as usize] |= entry.first;
                }
            }
        }
        self.recount();
        self.has_gaps = false;
        let missing = (0..records.end()).filter(|&row| !held[row as usize] && records.is_live(row));
        let missing: Vec<Row> = missing.collect();
        self.insert(&missing, records, store)?;
        Ok(missing.len())
    }
}
