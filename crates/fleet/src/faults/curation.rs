//! The back office's writes beyond upserts and deletes: promotions, patches and rollbacks.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;

use super::clients::{Pace, RegionClients};
use crate::harness::Client;
use crate::history::Record;
use crate::traffic::record;

const ROLLBACK_EVERY: Duration = Duration::from_secs(4);
/// About how much of the past a rollback undoes.
const ROLLBACK_REACH: Duration = Duration::from_secs(1);
/// Marks the ids that are patched. Each keeps its vector for good, so a patch's result is known.
const PATCHED: &str = "p";

impl RegionClients {
    /// Promotes captures that were made or deleted lately, so that promotions race uploads, the
    /// tablets' deletes and each other.
    pub fn promote(&self, node: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(400) {
            let recent = Vec::from_iter((0..6).filter_map(|_| pace.recent(&self.touched.lock())));
            let mut ids = Vec::from_iter(recent.into_iter().map(|record| record.id));
            ids.retain(|id| id.contains('/'));
            ids.sort();
            ids.dedup();
            if !ids.is_empty() {
                node.promote(ids).ok();
            }
        }
        Ok(())
    }

    /// Inserts, patches and deletes a few records, so that patches race deletes.
    pub fn patch(&self, node: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(300) {
            let row = self.new_row();
            let is_patched = |record: &Record| record.id.starts_with(PATCHED);
            let old = self
                .touched
                .lock()
                .iter()
                .rfind(|record| is_patched(record) && pace.random.random_bool(0.3))
                .cloned();
            let choice = pace.random.random_range(0..10);
            let Some(old) = old.filter(|_| choice >= 3) else {
                let new = record(format!("{PATCHED}{row}"), row, row);
                self.touched.lock().push(new.clone());
                node.change(vec![new], Vec::new()).ok();
                continue;
            };
            if choice == 3 {
                node.change(Vec::new(), vec![old.id]).ok();
            } else {
                let new = record(old.id, old.row, row);
                self.touched.lock().push(new.clone());
                node.patch(vec![new]).ok();
            }
        }
        Ok(())
    }

    /// Now and then undoes the latest writes, while all the other clients go on.
    pub fn roll_back(&self, nodes: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait(ROLLBACK_EVERY) {
            let Ok(earlier) = nodes.region() else { continue };
            if pace.wait(ROLLBACK_REACH) {
                let done = nodes.roll_back(earlier.version);
                done.with_context(|| format!("can't roll {} back", nodes.recorder.region))?;
            }
        }
        Ok(())
    }
}
