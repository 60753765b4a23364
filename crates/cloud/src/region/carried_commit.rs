//! Logging part of a lost history.
//!
//! What it logs was decided against one head, so it holds only if it wins the very next slot. That
//! makes a restore safe beside running nodes.

use cellsync_protocol::{Digest, Position, split_capture_id};

use super::acts::{SentRun, SentWrite};
use super::carried::{Carried, Effect, LogEnd, Removal};
use super::entry::{Entry, LoggedDelete, LoggedUpload, Op, Run};
use super::history::Change;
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
        let frames = (!sent.frames.is_empty())
            .then(|| self.body.push(frames.map(|(_, frame)| frame.clone())));
        let times =
            super::upload::bounds(writes.iter().map(|it| it.timestamp.time..=it.timestamp.time));
        let delete = |write: &SentWrite| {
            let key = split_capture_id(&write.id)?.1.into();
            Some(LoggedDelete { seq: write.seq, key, time: write.timestamp.time })
        };
        let deletes = writes.iter().filter(|write| !write.is_add).filter_map(delete).collect();
        let runs = vec![Run { stream: sent.stream, first, last, times, deletes, frames }];
        let upload = LoggedUpload {
            device: sent.device.clone(),
            shared: sent.shared,
            runs,
            cloud_time: sent.cloud_time,
            ..LoggedUpload::default()
        };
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
        self.push_from(origin, Op::Delete { request, timestamps: Default::default() });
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
    /// Raises each device's generation to what it is in a `lost` history.
    pub async fn carry_generations(&self, lost: &super::RegionState) -> Result<()> {
        for _ in 0..crate::log::ATTEMPTS {
            let head = self.head().await?;
            let raised = lost.fences.generations.clone().into_iter();
            let raised = raised.filter(|(device, it)| *it > head.state.fences.generation(device));
            let ops = Vec::from_iter(
                raised.map(|(device, generation)| Op::Generation { device, generation }),
            );
            if ops.is_empty() {
                return Ok(());
            }
            let entry = Entry { ops, ..self.plan(&head, &[]).await.0 };
            self.log.append(&head, entry, Body::default()).await?;
        }
        Err(self.log.contended())
    }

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
