//! A light client: the requests of a tablet that is draining, with no index and no disk behind them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cellsync_protocol::{
    Action, Dtype, Frame, Next, PackedVectors, Poll, PollReply, Position, StreamId, UploadHead,
    UploadReply, Write, open, routes, seal,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, interval, sleep};

use super::Results;
use super::route::{Network, Route, Setback};
use crate::history::{Call, Party, Record, Status, Time};
use crate::rig::Recorder;
use crate::traffic::capture;

// These are a tablet's own habits.
const FRAME_WRITES: usize = 8;
const UPLOAD_WRITES: usize = 144;
const POLL_EVERY: Duration = Duration::from_secs(5);

const SENTRY_EVERY: Duration = Duration::from_millis(500);

/// What all the clients share.
pub struct Conditions {
    pub network: Network,
    pub began: Time,
    pub limit: Duration,
    /// Whether only sentries are left.
    pub drained: AtomicBool,
    pub results: Mutex<Results>,
    pub bar: ProgressBar,
}

pub struct LightClient {
    pub conditions: Arc<Conditions>,
    pub recorder: Arc<Recorder>,
    pub party: Party,
    pub name: String,
    pub token: String,
    /// What it captures.
    pub rows: Range<u64>,
    pub stream: StreamId,
}

impl LightClient {
    /// Uploads all its captures, and polls meanwhile.
    pub async fn drain(self, delay: Duration, mut random: ChaCha8Rng) -> Result<()> {
        sleep(delay).await;
        let route = Route::new(&self.conditions.network, &self.token, random.random());
        let (started, for_polls) = (Instant::now(), ChaCha8Rng::from_rng(&mut random));
        tokio::select! {
            uploaded = self.upload(&route, random) => uploaded?,
            () = self.poll_forever(&route, for_polls) => {}
        }
        self.conditions.results.lock().drained.add(started.elapsed());
        Ok(())
    }

    /// Times how long its region takes to confirm a write. A tablet can't, as it waits patiently
    /// on a node that has gone silent. This offers a new capture to each node in turn, with all
    /// that are unconfirmed, and waits for no answer before the next.
    pub async fn stand_sentry(self, delay: Duration, mut random: ChaCha8Rng) -> Result<()> {
        sleep(delay).await;
        let Conditions { network, drained, results, .. } = &*self.conditions;
        let (mut frames, mut dues, mut confirmed) = (Vec::new(), Vec::new(), 0);
        let (mut ticks, mut offers) = (interval(SENTRY_EVERY), FuturesUnordered::new());
        let mut node: u32 = random.random();
        while !drained.load(Relaxed) || confirmed < frames.len() {
            tokio::select! {
                _ = ticks.tick() => {
                    self.check_time()?;
                    if !drained.load(Relaxed) {
                        frames.extend(self.capture(frames.len()..frames.len() + 1));
                        dues.push(self.elapsed());
                    }
                    node = node.wrapping_add(1);
                    let route = Route::new(network, &self.token, node);
                    let (unconfirmed, sent) = (frames[confirmed..].to_vec(), frames.len());
                    let (client, nonce) = (&self, random.random());
                    offers.push(async move {
                        client.offer(&route, nonce, unconfirmed, confirmed..sent).await
                    });
                }
                Some(outcome) = offers.next() => {
                    let mark = outcome?.unwrap_or(0).max(confirmed);
                    for &due in &dues[confirmed..mark] {
                        results.lock().confirm_sentry(due, self.elapsed() - due);
                    }
                    confirmed = mark;
                }
            }
        }
        self.record(Call::Status(Ok(Status::default())));
        Ok(())
    }

    async fn upload(&self, route: &Route<'_>, mut random: ChaCha8Rng) -> Result<()> {
        let Conditions { network, results, bar, .. } = &*self.conditions;
        let total = (self.rows.end - self.rows.start) as usize;
        // Tablets that sent equal uploads would all finish them at the same moments.
        let mut size = FRAME_WRITES * random.random_range(1..=UPLOAD_WRITES / FRAME_WRITES);
        let (mut confirmed, mut knows_mark) = (0, false);
        while confirmed < total {
            let sent = total.min(confirmed + std::mem::replace(&mut size, UPLOAD_WRITES));
            let frames = self.capture(confirmed..sent);
            let bytes = frames.iter().map(Bytes::len).sum();
            let (first, due) = (confirmed, Instant::now() + network.time_to_send(bytes));
            while confirmed < sent {
                self.check_time()?;
                // At the start and after a setback it asks what the cloud has, and sends nothing.
                let skipped = (confirmed - first) / FRAME_WRITES;
                let frames = if knows_mark { frames[skipped..].to_vec() } else { Vec::new() };
                match self.offer(route, random.random(), frames, confirmed..sent).await? {
                    Ok(mark) => (confirmed, knows_mark) = (mark, true),
                    Err(setback) => {
                        knows_mark = false;
                        self.back_off(setback, &mut random).await;
                    }
                }
            }
            // Nothing is pending.
            self.record(Call::Status(Ok(Status::default())));
            results.lock().confirm(self.elapsed(), (sent - first) as u64, bytes, due.elapsed());
            bar.inc((sent - first) as u64);
        }
        Ok(())
    }

    /// Sends frames, and gives how many captures the cloud has logged. That must be no fewer than
    /// it had confirmed.
    async fn offer(
        &self,
        route: &Route<'_>,
        nonce: [u8; 8],
        mut frames: Vec<Bytes>,
        unconfirmed: Range<usize>,
    ) -> Result<Result<usize, Setback>> {
        frames.insert(0, seal(&UploadHead { nonce, streams: vec![self.stream] }).into());
        let reply: UploadReply = match route.post(&routes::upload(self.region()), frames).await {
            Ok(reply) => open(&reply)?,
            Err(setback) => return Ok(Err(setback)),
        };
        let fits = matches!(reply.marks[..], [mark] if mark >= unconfirmed.start as u64);
        let right = fits && reply.nonce == nonce && reply.refused.is_none();
        ensure!(right, "{} had {unconfirmed:?} unconfirmed, and got {reply:?}", self.name);
        Ok(Ok(unconfirmed.end.min(reply.marks[0] as usize)))
    }

    /// Makes the captures that have these places in its stream, and gives their frames.
    fn capture(&self, places: Range<usize>) -> Vec<Bytes> {
        let rows = places.map(|place| self.rows.start + place as u64);
        let records = Vec::from_iter(rows.map(|row| capture(&self.name, row)));
        let frames = records.chunks(FRAME_WRITES).map(|records| self.frame(records)).collect();
        let answer = Ok(records.iter().map(|record| record.id.clone()).collect());
        self.record(Call::Add { records, answer });
        frames
    }

    fn frame(&self, records: &[Record]) -> Bytes {
        let first = Position { stream: self.stream, seq: records[0].row - self.rows.start + 1 };
        let values = records.iter().flat_map(|record| self.recorder.vectors.row(record.row));
        let writes = records.iter().map(|record| Write {
            key: record.id[self.name.len() + 1..].to_owned(),
            action: Action::Add { payload: record.payload.clone() },
        });
        let frame = Frame {
            first,
            after: (first.seq > 1).then(|| Position { seq: first.seq - 1, ..first }),
            writes: writes.collect(),
            vectors: PackedVectors::pack(&Vec::from_iter(values), Dtype::F32),
        };
        seal(&frame).into()
    }

    /// Polls like a tablet that is in step. It claims each version without downloading it.
    async fn poll_forever(&self, route: &Route<'_>, mut random: ChaCha8Rng) {
        let (path, mut poll) = (routes::poll(self.region()), Poll::default());
        loop {
            poll.nonce = random.random();
            let sent = Instant::now();
            let reply = route.post(&path, vec![seal(&poll).into()]).await;
            match reply.and_then(|reply| open::<PollReply>(&reply).map_err(|_| Setback::Failed)) {
                Ok(reply) => {
                    self.conditions.results.lock().polls.add(sent.elapsed());
                    if let Next::Step(step) = reply.next {
                        poll.holds = Some(step.target.held());
                        poll.receipts_through = step.target.version;
                    }
                }
                Err(setback) => self.back_off(setback, &mut random).await,
            }
            sleep(POLL_EVERY.mul_f64(random.random_range(0.5..1.5))).await;
        }
    }

    async fn back_off(&self, setback: Setback, random: &mut ChaCha8Rng) {
        self.conditions.results.lock().suffer(self.elapsed(), &setback);
        let least = match setback {
            Setback::Refused { retry_after } => retry_after,
            Setback::Failed => Duration::from_millis(250),
        };
        sleep(least.mul_f64(random.random_range(1.0..2.0))).await;
    }

    fn check_time(&self) -> Result<()> {
        ensure!(self.elapsed() < self.conditions.limit, "{} didn't drain in time", self.name);
        Ok(())
    }

    fn record(&self, call: Call) {
        let now = self.recorder.clock.now();
        self.recorder.record(self.party, now, now, call);
    }

    fn elapsed(&self) -> Duration {
        self.recorder.clock.now() - self.conditions.began
    }

    fn region(&self) -> &str {
        &self.recorder.region
    }
}
