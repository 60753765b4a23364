//! How far a region's publishing has got, and starting it again if it gets stuck.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Publication, Publisher};

/// How long a reader that can do without a stalled region still waits for it, as the fault may be over.
const STALL_GRACE: Duration = Duration::from_secs(2);

/// Why a region's next snapshot is not to be expected soon. That snapshot ends the stall.
pub(super) enum Stall {
    /// The publish that is under way had to be started again.
    Stuck,
    /// The store failed the last publish. That counts only while it is recent.
    Failed(Instant),
}

/// What a publish is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// For its turn, behind other jobs.
    Waiting,
    ReadingLog,
    Drafting,
    /// Merging runs, storing blobs and committing the snapshot.
    Storing,
    Repairing,
}

const STAGES: [(Stage, &str); 5] = [
    (Stage::Waiting, "waiting"),
    (Stage::ReadingLog, "reading_log"),
    (Stage::Drafting, "drafting"),
    (Stage::Storing, "storing"),
    (Stage::Repairing, "repairing"),
];

/// The stage of a region's publish, and when that began, while one is under way.
#[derive(Default)]
pub(super) struct Progress(Mutex<Option<(Stage, Instant)>>);

/// Ends a publish's progress when it is dropped.
struct UnderWay<'a>(&'a Progress);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

impl Progress {
    /// Does nothing unless a publish is under way.
    pub fn enter(&self, stage: Stage) {
        self.0.lock().iter_mut().for_each(|now| *now = (stage, Instant::now()));
    }

    /// Awaits a `turn`, and then enters `stage`.
    pub async fn after_turn<T>(&self, turn: impl Future<Output = T>, stage: Stage) -> T {
        self.enter(Stage::Waiting);
        let turn = turn.await;
        self.enter(stage);
        turn
    }

    fn stage(&self) -> Option<Stage> {
        self.0.lock().map(|(stage, _)| stage)
    }

    /// Runs `work`, unless nothing wakes it for `patience` while it is not waiting for its turn.
    async fn unless_stuck<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut work, mut deadline) = (pin!(work), pin!(sleep(patience)));
        poll_fn(|context| {
            if deadline.as_mut().poll(context).is_ready() && self.stage() != Some(Stage::Waiting) {
                return Poll::Ready(None);
            }
            deadline.as_mut().reset(Instant::now() + patience);
            _ = deadline.as_mut().poll(context);
            work.as_mut().poll(context).map(Some)
        })
        .await
    }
}

impl Publication {
    /// Runs a `publish`, and starts it again whenever it is stuck. A draft can be dropped at any point.
    /// Each new start waits twice as long, so that a step that is merely slow gets to its end.
    pub(super) async fn watched<F: Future>(&self, publish: impl Fn() -> F) -> F::Output {
        let (progress, mut patience) = (UnderWay(&self.progress), self.shared.tuning.stuck_after);
        loop {
            *progress.0.0.lock() = Some((Stage::ReadingLog, Instant::now()));
            if let Some(outcome) = progress.0.unless_stuck(patience, publish()).await {
                return outcome;
            }
            tracing::error!(region = self.name, stage = ?progress.0.stage(), "starting a stuck publish again");
            self.shared.context.metrics.publish_restarts.inc();
            patience *= 2;
            *self.stall.lock() = Some(Stall::Stuck);
        }
    }

    /// Resolves shortly after a [`Stall`] has begun, and never for a publish that keeps getting further.
    pub async fn until_stalled(&self) {
        let is_stalled = || match *self.stall.lock() {
            Some(Stall::Stuck) => true,
            Some(Stall::Failed(at)) => at.elapsed() < self.shared.tuning.stuck_after,
            None => false,
        };
        loop {
            let was_stalled = is_stalled();
            sleep(STALL_GRACE).await;
            if was_stalled && is_stalled() {
                return;
            }
        }
    }
}

impl Publisher {
    /// Brings the node's gauges of publishing up to date.
    pub fn update_metrics(&self) {
        let (metrics, regions) = (&self.shared.context.metrics, self.regions.lock());
        let under_way = Vec::from_iter(regions.values().filter_map(|it| *it.progress.0.lock()));
        for (stage, name) in STAGES {
            let starts = under_way.iter().filter(|it| it.0 == stage).map(|(_, start)| start);
            let (label, oldest) = ([("stage", name.to_owned())], starts.clone().min());
            metrics.publishes.get_or_create(&label).set(starts.count() as i64);
            let age = oldest.map_or(0.0, |start| start.elapsed().as_secs_f64());
            metrics.publish_stage_seconds.get_or_create(&label).set(age);
        }
        let lost: usize = regions.values().map(|region| region.blobs.damage.lost_blobs()).sum();
        metrics.lost_blobs.set(lost as i64);
    }
}
