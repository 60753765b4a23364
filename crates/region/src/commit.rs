//! Group commit: the writes that arrive while one slot is being stored share the next.
//!
//! On a quiet node a write waits only for the store. On a busy one, uploads also wait for their
//! region's [turn](cellsync_store::limits::RateLimiter), unless there are enough of them to be worth a
//! commit already. The uploads of a [round](ROUND_INTERVAL) wait for each other on any node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_admin::{Action, RegionSettings};
use cellsync_protocol::v2::ROUND_INTERVAL;
use cellsync_store::context::stopped;
use cellsync_store::log::{ATTEMPTS, Body, State};
use cellsync_store::{Error, Result, catch_panic};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::entry::{Entry, Op};
use super::own_slots::held_ids;
use super::write::Decision;
use super::{Author, Head, KeyId, Region, Ticket, Upload, Write};
use crate::caller::Reply;
use crate::verdicts::{Verdict, last_unsearched};

/// The most writes in one commit, however small they are.
const MAX_COMMIT_WRITES: usize = 4096;
/// Uploads of this size in all don't wait for a turn.
const WORTHWHILE_BYTES: usize = 4 << 20;
/// How long the first upload of a round waits for the rest, whose links may be slower. A delete that
/// a device makes meanwhile waits too.
const ROUND_GATHERING: Duration = Duration::from_secs(1);
/// Time for a commit that is under way, the longest wait for a turn, and the next commit.
const PACED_COMMIT_TIME: Duration = Duration::from_millis(800);
/// For this long after its commit, a node supposes that it is still the only writer.
const SOLE_WRITER_FOR: Duration = Duration::from_secs(2);

/// What became of a write.
pub struct Outcome {
    /// The first version that has it. There is none if what it was prepared against has changed.
    pub version: Option<u64>,
    /// A head that covers it.
    pub head: Head,
}

/// Reads the last slot that a region has published.
type PublishedSlot = Arc<dyn Fn() -> BoxFuture<'static, Result<u64>> + Send + Sync>;

/// The writes that wait. Their callers hold the memory budget that bounds it.
#[derive(Default)]
pub(super) struct Queue {
    waiting: VecDeque<Waiting>,
    committing: bool,
    /// Whether the last turn had to be waited for.
    is_paced: bool,
    last_commit: Option<Instant>,
    /// What is logged ahead of an upload that turns out to make a deleted region again.
    /// With whether they may end the holding of captures.
    first_settings: Option<(RegionSettings, bool)>,
    /// There is none once the log's end has been compared with that.
    published_slot: Option<PublishedSlot>,
}

impl Queue {
    /// Whether what waits is only a few uploads, which all pass a `test`.
    fn has_few_uploads(&self, test: fn(&Upload) -> bool) -> bool {
        let writes = || self.waiting.iter().map(|(write, _)| write);
        writes().all(|write| matches!(write, Write::Upload(write, _) if test(write.upload())))
            && (1..WORTHWHILE_BYTES).contains(&writes().map(Write::bytes).sum())
    }
}

type Waiting = (Write, Reply<Outcome>);

impl Region {
    /// Logs `write`, and returns once that is durable.
    pub async fn submit(self: &Arc<Self>, write: Write) -> Result<Outcome> {
        let (reply, outcome) = Reply::channel();
        let was_committing = {
            let mut queue = self.queue.lock();
            queue.waiting.push_back((write, reply));
            std::mem::replace(&mut queue.committing, true)
        };
        if was_committing {
            self.arrived.notify_one();
        } else {
            self.context.spawn(self.clone().commit_until_idle());
        }
        outcome.await.map_err(|_| stopped())?
    }

    /// Logs a write that depends on nothing that can change, and returns its version.
    pub async fn write(self: &Arc<Self>, write: Write) -> Result<u64> {
        Ok(self.submit(write).await?.version.expect("it can't go stale"))
    }

    /// The head of the next commit, if the node is so busy that this waits for its turn as a read would.
    pub(super) async fn head_of_paced_commit(&self) -> Option<Head> {
        let is_due = {
            let queue = self.queue.lock();
            queue.is_paced && queue.waiting.iter().any(|(write, _)| {
                matches!(write, Write::Upload(write, _) if !write.upload().can_wait)
            })
        };
        timeout(PACED_COMMIT_TIME, is_due.then(|| self.log.next_append())?).await.ok()?
    }

    /// The time until the region's next round. All nodes agree on it, and regions take turns.
    pub fn next_round(&self) -> Duration {
        let interval_ms = ROUND_INTERVAL.as_millis() as u64;
        let phase_ms = xxh3_64(self.folder.as_ref().as_bytes()) % interval_ms;
        let into_interval_ms = (self.context.steady_unix_ms() + phase_ms) % interval_ms;
        Duration::from_millis(interval_ms - into_interval_ms)
    }

    /// Has later uploads give the region these `settings`, should they find it deleted.
    ///
    /// No tablet has a region when that is deleted. So unless the uploader `is_assigned` to it again, its
    /// captures are from before then, and a region that held its captures goes on doing so.
    pub fn set_first_settings(&self, settings: RegionSettings, is_assigned: bool) {
        self.queue.lock().first_settings = Some((settings, is_assigned));
    }

    /// Has this node's next commit [compare](Self::check_end) the log's end with the `published_slot`.
    pub fn guard_end(
        &self,
        published_slot: impl Fn() -> BoxFuture<'static, Result<u64>> + Send + Sync + 'static,
    ) {
        self.queue.lock().published_slot = Some(Arc::new(published_slot));
    }

    /// Fails if the log has lost slots that are published. A slot that took the number of one would
    /// pass for published, and hide the loss. Once a node has seen the end, it notices a loss by itself.
    pub async fn check_end(&self) -> Result<()> {
        let Some(published_slot) = self.queue.lock().published_slot.clone() else { return Ok(()) };
        // In this order, so that no later write is published in between.
        let published = match published_slot().await {
            Err(Error::Damaged(_)) => 0,
            published => published?,
        };
        if published > self.seen().await?.slot {
            let (name, logged) = (self.folder.filename().unwrap_or(""), self.head().await?.slot);
            if published > logged {
                return Err(Error::damaged(format!(
                    "{name} has published slot {published}, but its log ends at {logged}"
                )));
            }
        }
        self.queue.lock().published_slot = None;
        Ok(())
    }

    /// Logs that a request is refused, and says so, unless it has taken effect.
    pub async fn refuse(self: &Arc<Self>, ticket: Ticket) -> Result<bool> {
        Ok(self.submit(Write::Refuse(ticket)).await?.version.is_none())
    }

    /// Makes every commit that has chosen its slot, on any node, land now or decide again.
    pub async fn overtake_commits(&self) -> Result<()> {
        Box::pin(self.check_end()).await?;
        let head = self.head().await?;
        let (entry, body, _) = self.plan(&head, &[&Write::Pad]).await;
        // If another writer takes the slot, that does as well.
        self.log.append(&head, entry, body).await.map(drop)
    }

    async fn commit_until_idle(self: Arc<Self>) {
        while let Some(mut group) = self.next_group().await {
            let recent = self.queue.lock().last_commit.take_if(|at| at.elapsed() < SOLE_WRITER_FOR);
            let committed = catch_panic(self.commit(&mut group, recent.and(self.log.seen()))).await;
            let replies = group.into_iter().map(|(_, reply)| reply);
            match committed {
                Ok((head, versions)) => {
                    for (reply, version) in replies.zip(versions) {
                        let outcome =
                            version.map(|version| Outcome { version, head: head.clone() });
                        reply.send(outcome);
                    }
                    self.queue.lock().last_commit = Some(Instant::now());
                }
                Err(error) => {
                    tracing::warn!(log = %self.folder, %error, "a commit failed");
                    replies.for_each(|reply| reply.send(Err(error.clone())));
                }
            }
        }
    }

    /// Lets writes gather until `end`, for as long as they are a few uploads that `can_wait`.
    async fn gather(&self, end: impl Future<Output = ()>, can_wait: fn(&Upload) -> bool) {
        let mut end = std::pin::pin!(end);
        while self.queue.lock().has_few_uploads(can_wait) {
            tokio::select! {
                biased;
                () = &mut end => break,
                () = self.arrived.notified() => {}
            }
        }
    }

    async fn next_group(&self) -> Option<Vec<Waiting>> {
        self.gather(sleep(ROUND_GATHERING), |upload| upload.can_wait).await;
        let turn = async {
            let wait = self.context.commit_rate.reserve();
            self.queue.lock().is_paced = !wait.is_zero();
            if !wait.is_zero() {
                sleep(wait).await;
            }
        };
        self.gather(turn, |_| true).await;
        let mut queue = self.queue.lock();
        queue.waiting.retain(|(_, reply)| !reply.is_closed());
        let Some(first) = queue.waiting.pop_front() else {
            queue.committing = false;
            return None;
        };
        let (mut bytes, alone) = (first.0.bytes(), first.0.goes_alone());
        let mut group = vec![first];
        while !alone
            && bytes < self.context.tuning.commit_bytes
            && group.len() < MAX_COMMIT_WRITES
            && let Some(next) = queue.waiting.pop_front_if(|(write, _)| !write.goes_alone())
        {
            bytes += next.0.bytes();
            group.push(next);
        }
        Some(group)
    }

    /// Every decision, even to do nothing, holds only if the head that it was made on turns out to
    /// be the newest: by winning the next slot, or by having been read just now. Each attempt first
    /// takes the writes of revoked callers out of `group`.
    async fn commit(
        &self,
        group: &mut Vec<Waiting>,
        mut guess: Option<Head>,
    ) -> Result<(Head, Vec<Result<Option<u64>>>)> {
        Box::pin(self.check_end()).await?;
        for _ in 0..ATTEMPTS {
            let fresh = guess.is_none();
            let head = match guess.take() {
                Some(head) => head,
                None => self.head().await?,
            };
            // Those that have gone to another writer would only race it.
            group.retain(|(_, reply)| !reply.is_closed());
            *group = Reply::refuse_revoked(std::mem::take(group)).await;
            if let [(Write::Import { precondition, .. }, _)] = &group[..] {
                precondition(head.clone()).await?;
            }
            let change;
            let writes = match &group[..] {
                [(Write::Pending(pending), _)] => {
                    change = pending.after(&head).await?;
                    vec![&change]
                }
                group => Vec::from_iter(group.iter().map(|(write, _)| write)),
            };
            let (entry, body, versions) = self.plan(&head, &writes).await;
            let held_ids = held_ids(&entry, &writes);
            if entry.ops.is_empty() && entry.verdicts.is_empty() && entry.acknowledged.is_none() {
                if fresh {
                    return Ok((head, versions));
                }
            } else if let Some(next) = self.log.append(&head, entry, body).await? {
                if let Some(ids) = held_ids {
                    self.note_own_slot(next.position(), next.state.version, ids);
                }
                self.context.metrics.commits.inc();
                self.context.metrics.captures.inc_by(next.state.captures - head.state.captures);
                self.has_news.fetch_or(next.state.is_news_after(&head.state), Relaxed);
                return Ok((next, versions));
            }
        }
        Err(self.log.contended())
    }

    pub(super) async fn plan(
        &self,
        head: &Head,
        writes: &[&Write],
    ) -> (Entry, Body, Vec<Result<Option<u64>>>) {
        let tickets = writes.iter().filter_map(|write| write.ticket().copied()).collect();
        let unsearched_slot = Box::pin(last_unsearched(&self.log, head, tickets)).await;
        let mut stale = vec![false; writes.len()];
        for (at, write) in writes.iter().enumerate() {
            if let Some(resend) = write.as_resend() {
                stale[at] = Box::pin(resend.is_stale(head, &writes[..at])).await;
            }
        }
        let (mut state, mut body) = (head.state.clone(), Body::default());
        let mut entry = Entry {
            version: state.version,
            captures: state.captures,
            recent_requests: self.context.tuning.recent_requests,
            ops: Vec::new(),
            authors: Vec::new(),
            verdicts: Vec::new(),
            acknowledged: None,
        };
        let (slot, first_settings) = (head.slot + 1, self.queue.lock().first_settings);
        let decide = |(write, is_stale): (&Write, bool)| {
            if is_stale {
                return Ok(None);
            }
            if let Some(outcome) = write.settled(&state, unsearched_slot) {
                return outcome;
            }
            if let Some((first, is_assigned)) = first_settings
                && (is_assigned || state.mode != cellsync_admin::CaptureMode::Hold)
                && write.is_upload_that_revives(&state)
            {
                state.apply_op(slot, &Op::Settings(first));
                entry.ops.push(Op::Settings(first));
            }
            let mut unnamed = write.ticket();
            let version = match write.decide(&state, &mut body)? {
                Decision::Log(op) => {
                    state.apply_op(slot, &op);
                    let named = unnamed.take_if(|_| op.request().is_some());
                    entry.authors.extend(named.map(|ticket| ticket.author));
                    let repeat =
                        write.as_resend().and_then(|it| it.repeat_after(&op, &state, &mut body));
                    entry.ops.push(op);
                    if let Some(repeat) = repeat {
                        state.apply_op(slot, &repeat);
                        entry
                            .authors
                            .push(Author { key: KeyId::default(), action: Action::Restore });
                        entry.ops.push(repeat);
                    }
                    Some(state.version)
                }
                Decision::Acknowledge(cursor) => {
                    (state.acknowledged, entry.acknowledged) = (cursor, Some(cursor));
                    Some(state.version)
                }
                Decision::Done(version) => Some(version),
                Decision::Refuse => None,
                Decision::Stale => return Ok(None),
            };
            let verdict = unnamed.map(|ticket| Verdict { request: ticket.request, version });
            state.verdicts.note(slot, verdict);
            entry.verdicts.extend(verdict);
            Ok(version)
        };
        let versions = writes.iter().copied().zip(stale).map(decide).collect();
        (entry, body, versions)
    }
}
