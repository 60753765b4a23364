//! Logging part of a lost history.
//!
//! What it logs was decided against one head, so it holds only if it wins the very next slot. That
//! makes a restore safe beside running nodes.

use cellsync_protocol::{Digest, Position, split_capture_id};

use super::acts::{SentRun, SentWrite};
use super::carried::{Carried, Effect, LogEnd, Removal};
use super::history::Change;
use super::state::{Entry, LoggedUpload, Op, Run};
use super::{Batch, Head, Region};
use crate::Result;
use crate::api::RegionSettings;
use crate::log::Body;

/// One slot in the making. A rollback or a deletion of the region needs one to itself.
#[derive(Default)]
pub(crate) struct CarriedCommit {
    ops: Vec<Op>,
    body: Body,
}

impl CarriedCommit {
    pub fn is_empty(&self) -> bool {
        self.ops.is_empty()
    }

    /// Logs consecutive `writes` of `sent` under their own stream and numbers, and in the mode that
    /// they met at first.
    pub fn upload(&mut self, sent: &SentRun, writes: &[SentWrite], effect: Effect) {
        let (first, last) = (writes[0].seq, writes[writes.len() - 1].seq);
        let frames =
            sent.frames.iter().filter(|(has, _)| *has.start() <= last && first <= *has.end());
        let frames = self.body.push(frames.map(|(_, frame)| frame.clone()));
        let delete = |write: &SentWrite| Some((write.seq, split_capture_id(&write.id)?.1.into()));
        let deletes = writes.iter().filter(|write| !write.is_add).filter_map(delete).collect();
        let runs = vec![Run { stream: sent.stream, first, last, deletes, frames }];
        let upload = LoggedUpload { device: sent.device.clone(), shared: sent.shared, runs };
        self.ops.push(match effect {
            Effect::Whole => Op::Upload(upload),
            Effect::BeforeHeld => Op::Carried(Carried::BeforeHeld(upload)),
            Effect::InFirstMode => Op::Carried(Carried::InFirstMode(upload)),
            Effect::Overtaken => Op::Carried(Carried::Overtaken(upload)),
        });
    }

    /// Makes `changes` of the back office again.
    pub fn repeat(&mut self, changes: Vec<Change>) {
        if !changes.is_empty() {
            let body = self.body.push([Batch::of_changes(changes.into_iter()).bytes]);
            self.ops.push(Op::Carried(Carried::Repeated(body)));
        }
    }

    pub fn set_mark(&mut self, device: &str, upto: Position) {
        self.ops.push(Op::Carried(Carried::Mark { device: device.into(), upto }));
    }

    /// `origin` is the version that first made it, here and below.
    pub fn remove(&mut self, removal: Removal, origin: u64) {
        match &mut self.ops[..] {
            [.., Op::Carried(Carried::Origin(last)), Op::Carried(Carried::Removals(removals))]
                if *last == origin =>
            {
                removals.push(removal)
            }
            _ => self.push_from(origin, Op::Carried(Carried::Removals(vec![removal]))),
        }
    }

    pub fn roll_back(&mut self, to: u64, until: u64, origin: u64) {
        self.push_from(origin, Op::Carried(Carried::Rollback { to, until }));
    }

    pub fn delete_region(&mut self, request: Digest, origin: u64) {
        self.push_from(origin, Op::Delete { request });
    }

    fn push_from(&mut self, origin: u64, op: Op) {
        self.ops.extend([Op::Carried(Carried::Origin(origin)), op]);
    }

    pub fn set(&mut self, settings: RegionSettings) {
        self.ops.push(Op::Settings(settings));
    }

    pub fn note_backup_end(&mut self, version: u64) {
        self.ops.push(Op::Carried(Carried::BackupEnd(version)));
    }

    pub fn jump(&mut self, version: u64) {
        self.ops.push(Op::Carried(Carried::Jump { version }));
    }
}

impl Region {
    /// Gives a region that doesn't exist yet the `settings` that it had in a lost history.
    pub async fn carry_first_settings(&self, settings: RegionSettings) -> Result<()> {
        let (head, mut commit) = (self.head().await?, CarriedCommit::default());
        commit.set(settings);
        // Whoever else has written to it meanwhile has made it, with settings of their own.
        self.carry(&head, commit, head.state.carried.clone()).await.map(drop)
    }

    /// Logs `commit` directly after `head`, together with how far each lost history has then been
    /// `carried`. There is no new head if another write has come first.
    pub async fn carry(
        &self,
        head: &Head,
        commit: CarriedCommit,
        carried: Vec<LogEnd>,
    ) -> Result<Option<Head>> {
        let CarriedCommit { mut ops, body } = commit;
        ops.push(Op::Carried(Carried::Progress(carried)));
        self.log.append(head, Entry { ops, ..self.plan(head, &[]).await.0 }, body).await
    }
}
