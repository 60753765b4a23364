//! Small groups of one-bit codes around local centres: the unit of search.
//!
//! Every live row has its first copy in one leaf, and most have a second in another. The leaves
//! hang from branches, which make up the [`tree::Tree`]. `grow` adds rows to it, `prune` takes the
//! dead ones out, and `regroup` renews it when enough has changed. This file decides when.

mod aim;
mod arrange;
mod branch;
mod centre;
mod flock;
mod grow;
mod homes;
mod points;
mod prune;
mod regroup;
mod route;
mod sheet;
mod sprout;
mod tree;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::Space;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::aim::{Aim, Focus};
pub(crate) use self::branch::{Branch, Leaf};
pub(crate) use self::homes::Homes;
pub(crate) use self::points::Points;
use self::regroup::Regroup;
pub(crate) use self::route::{Depth, Route};
pub(crate) use self::sheet::Sheet;
use self::tree::{BRANCH, STATE, Tally, Tree};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::{Records, Row};
use crate::search::{Calibration, Part, Rule, Watch};

/// The version of the leaves' blobs. Those of any other are made again from the records.
const FORMAT: u32 = 8;

const STATE_BLOB: BlobId = BlobId { kind: STATE, number: 0 };

/// With fewer rows, every search scans every leaf, and their arrangement doesn't matter.
const SMALL_ROWS: usize = 2048;

/// A regroup starts when one row in this many has come or gone. Rows on a new topic lie scattered
/// until then, since no centre is theirs. It writes no more than the sweeps that it saves.
const CHANGED_ONE_IN: usize = 10;

/// It also starts when one row in this many is [`State::loose`].
const LOOSE_ONE_IN: usize = 16;

/// What is saved beside the tree. Moments are told by [`churn`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct State {
    regrouped_at: u64,
    /// Rows added in bulk since then. They have no second copies, and a nearer leaf may exist.
    loose: usize,
    calibrated_at: u64,
    /// Whether `rule` comes from a full calibration of this arrangement, not a hasty one.
    settled: bool,
    rule: Option<Rule>,
}

/// Upkeep that takes several steps.
#[derive(Debug)]
enum Job {
    /// The branches before this one are still to be swept.
    Sweep(u32),
    Regroup(Regroup),
    Calibrate(Calibration),
}

/// Immutable once shared, and cheap to clone. Each change also goes to the blob store.
#[derive(Clone, Debug)]
pub(crate) struct Leaves {
    tree: Tree,
    state: State,
    watch: Arc<Watch>,
    /// Only the writer touches it. It is too big to clone, so it is stamped with `steps`: if a
    /// step's commit fails, the restored clone finds the wrong stamp and starts the job again.
    job: Arc<Mutex<Option<(u64, Job)>>>,
    steps: u64,
    has_job: bool,
    /// When the last sweep ended. Another would free nothing until more rows change.
    swept_at: Option<u64>,
}

/// How many rows have ever been added, plus how many have died.
fn churn(records: &Records) -> u64 {
    2 * u64::from(records.end()) - records.count() as u64
}

impl Leaves {
    /// Maps the saved leaves, reading little. Those that are unusable are made again from `records`.
    pub fn load(space: &Space, records: &Records, store: &mut BlobStore) -> Result<Leaves> {
        let blob = store.get(STATE_BLOB).filter(|_| store.is_intact(STATE_BLOB));
        let saved = blob.and_then(|blob| postcard::from_bytes::<(u32, Tally, State)>(&blob).ok());
        let saved = saved.filter(|(format, ..)| *format == FORMAT);
        let (tree, state) = match saved {
            Some((_, tally, state)) => (Tree::read(space, tally, store), state),
            None => (Tree::clear(space, store), State::default()),
        };
        let (watch, job) = Default::default();
        let mut leaves =
            Leaves { tree, state, watch, job, steps: 0, has_job: false, swept_at: None };
        leaves.tree.has_gaps |= leaves.tree.tally.firsts < records.count();
        if leaves.tree.has_gaps {
            leaves.finish(records, store)?;
        }
        Ok(leaves)
    }

    /// Makes new rows searchable, at the promised recall: one row or millions. A commit that only
    /// removes rows calls it with none, since what is left may need a wider search.
    pub fn insert(
        &mut self,
        rows: Range<Row>,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let rows: Vec<Row> = rows.filter(|&row| records.is_live(row)).collect();
        if rows.is_empty() && !self.tree.has_gaps && !self.is_rule_outdated(records) {
            return Ok(());
        }
        self.state.loose += self.tree.insert(&rows, records, store)?;
        // A hasty rule among so many dead rows would slow searches down several times until upkeep
        // had swept. But a removal mustn't fail for the room that this takes.
        if self.is_rule_outdated(records)
            && self.needs_sweep(records)
            && store.has_room_for(2 * self.tree.tally.bytes)?
        {
            self.run(Job::Sweep(u32::MAX), records, store)?;
            if records.count() >= SMALL_ROWS && !self.tree.has_gaps && !store.is_starved() {
                self.run(Job::Calibrate(Calibration::brief(self.part(records))), records, store)?;
            }
            self.has_job = false;
        }
        self.finish_adding(rows.len(), records, store)
    }

    /// Each point's homes and about its `k` nearest rows, or nothing if there are no leaves.
    pub fn survey(&self, points: &[&[f32]], k: usize) -> Vec<(Homes, Vec<Row>)> {
        if self.tree.branches.is_empty() {
            Vec::new()
        } else {
            homes::survey(&self.tree, points, k)
        }
    }

    /// [`Leaves::insert`] for live rows with the `homes` of a survey, since which nothing has changed.
    pub fn insert_at(
        &mut self,
        rows: &[Row],
        homes: &[Homes],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        self.tree.scatter(rows, homes, records, store)?;
        // Gaps wait for the insert that follows, or its rows would be taken for lost and put in twice.
        let has_gaps = std::mem::take(&mut self.tree.has_gaps);
        self.finish_adding(rows.len(), records, store)?;
        self.tree.has_gaps = has_gaps;
        Ok(())
    }

    fn finish_adding(
        &mut self,
        added: usize,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        // A regroup or calibration that began before so many rows came is out of date.
        self.has_job &= added * 16 < records.count();
        self.finish(records, store)
    }

    /// Whether [`Leaves::maintain`] has anything to do. It is quick.
    pub fn has_work(&self, records: &Records) -> bool {
        self.has_job
            || self.needs_sweep(records)
            || self.needs_regroup(records)
            || self.needs_calibration(records)
    }

    fn needs_sweep(&self, records: &Records) -> bool {
        self.swept_at != Some(churn(records)) && self.tree.needs_sweep(records)
    }

    fn needs_regroup(&self, records: &Records) -> bool {
        let State { regrouped_at, loose, .. } = self.state;
        let changed = churn(records).saturating_sub(regrouped_at) as usize;
        let wear = (CHANGED_ONE_IN * changed).max(LOOSE_ONE_IN * loose);
        records.count() >= SMALL_ROWS && wear > records.count()
    }

    fn needs_calibration(&self, records: &Records) -> bool {
        records.count() >= SMALL_ROWS && !self.state.settled
    }

    /// Whether searches can't wait for a full calibration. Without any rule they are only slow.
    fn is_rule_outdated(&self, records: &Records) -> bool {
        let matters = self.state.rule.is_some() || records.count() >= 4 * SMALL_ROWS;
        let changed = churn(records).saturating_sub(self.state.calibrated_at) as usize;
        matters && 5 * changed > records.count()
    }

    /// One short step of purging, merging, regrouping or calibrating.
    pub fn maintain(&mut self, records: &Records, store: &mut BlobStore) -> Result<()> {
        let Some(job) = self.take_job(records, store) else { return Ok(()) };
        let before = self.tree.tally;
        let rest = self.step(job, records, store)?;
        self.steps += 1;
        self.has_job = rest.is_some();
        *self.job.lock() = rest.map(|job| (self.steps, job));
        if self.has_job && self.tree.tally == before && !self.tree.has_gaps {
            return Ok(());
        }
        self.finish(records, store)
    }

    fn take_job(&mut self, records: &Records, store: &mut BlobStore) -> Option<Job> {
        let held = self.job.lock().take();
        let current = std::mem::take(&mut self.has_job);
        match held {
            Some((stamp, job)) if current && stamp == self.steps => Some(job),
            _ if self.needs_sweep(records) => Some(Job::Sweep(u32::MAX)),
            _ if self.needs_regroup(records) => {
                // An abandoned regroup may have left some.
                self.tree.drop_strays(store);
                Some(Job::Regroup(Regroup::new(&self.tree, records, store)))
            }
            _ if self.needs_calibration(records) => {
                let start = if store.is_starved() { Calibration::brief } else { Calibration::full };
                Some(Job::Calibrate(start(self.part(records))))
            }
            _ => None,
        }
    }

    fn run(&mut self, mut job: Job, records: &Records, store: &mut BlobStore) -> Result<()> {
        while let Some(rest) = self.step(job, records, store)? {
            job = rest;
        }
        Ok(())
    }

    /// Returns what is left of the job.
    fn step(&mut self, job: Job, records: &Records, store: &mut BlobStore) -> Result<Option<Job>> {
        match job {
            Job::Sweep(end) => match end.min(self.tree.branches.len() as u32).checked_sub(1) {
                Some(branch) => {
                    self.tree.sweep(branch, records, store)?;
                    return Ok(Some(Job::Sweep(branch)));
                }
                None => {
                    self.tree.recount();
                    self.swept_at = Some(churn(records));
                }
            },
            Job::Regroup(regroup) => {
                if let Some(rest) = regroup.step(&mut self.tree, records, store)? {
                    return Ok(Some(Job::Regroup(rest)));
                }
                (self.state.regrouped_at, self.state.loose) = (churn(records), 0);
                self.calibrate_hastily(records);
            }
            Job::Calibrate(mut calibration) => {
                let Some(rule) = calibration.step(self.part(records)) else {
                    return Ok(Some(Job::Calibrate(calibration)));
                };
                self.adopt(rule, true, records);
            }
        }
        Ok(None)
    }

    /// Ends every change: no gap or outdated rule may reach a snapshot.
    fn finish(&mut self, records: &Records, store: &mut BlobStore) -> Result<()> {
        if self.tree.has_gaps {
            self.state.loose += self.tree.fill_gaps(records, store)?;
        }
        if self.is_rule_outdated(records) {
            self.calibrate_hastily(records);
        }
        let saved = postcard::to_stdvec(&(FORMAT, self.tree.tally, self.state));
        store.put(STATE_BLOB, &saved.expect("numbers always serialize")).map(drop)
    }

    fn calibrate_hastily(&mut self, records: &Records) {
        if records.count() < SMALL_ROWS {
            (self.state.rule, self.state.settled) = (None, false);
        } else {
            self.adopt(Calibration::hasty(self.part(records)), false, records);
        }
    }

    fn adopt(&mut self, rule: Rule, settled: bool, records: &Records) {
        self.state =
            State { rule: Some(rule), settled, calibrated_at: churn(records), ..self.state };
    }

    /// Compaction has moved one of the leaves' blobs.
    pub fn moved(&mut self, id: BlobId, bytes: Bytes) {
        self.tree.moved(id, bytes);
    }

    /// Makes up for blobs that failed their checksums.
    pub fn mend(
        &mut self,
        damaged: &[BlobId],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        damaged.iter().for_each(|&id| store.remove(id));
        if damaged.iter().any(|id| id.kind == BRANCH) {
            self.tree = Tree::read(&self.tree.space, self.tree.tally, store);
        }
        (self.tree.has_gaps, self.has_job) = (true, false);
        self.finish(records, store)
    }

    /// The share of the true top ten that calibration last saw a search find.
    pub fn estimated_recall(&self) -> Option<f32> {
        self.state.rule.map(|rule| rule.recall)
    }

    /// What a search needs.
    pub fn part<'a>(&'a self, records: &'a Records) -> Part<'a> {
        let Leaves { tree, state, watch, .. } = self;
        Part {
            records,
            branches: &tree.branches,
            firsts: tree.tally.firsts,
            rule: state.rule,
            watch,
        }
    }
}
