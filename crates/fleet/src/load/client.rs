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
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, interval, sleep, sleep_until};

use super::Results;
use super::route::{Network, Route, Setback};
use crate::harness::Recorder;
use crate::history::{Call, Party, Record, Status, Time};
use crate::traffic::capture;

// These are a tablet's own habits.
const FRAME_WRITES: usize = 8;
const UPLOAD_FRAMES: usize = 18;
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

/// The captures that a client has made, and that aren't confirmed yet.
#[derive(Default)]
struct Backlog {
    confirmed: usize,
    made: usize,
    /// Each with when the upload that first had it was due to end.
    frames: Vec<(Bytes, Instant)>,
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

    /// Times how long its region takes to confirm a write. A tablet can't, as it waits with_retries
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
        let mut backlog = Backlog::default();
        while let Err(setback) = self.send_backlog(route, &mut backlog, &mut random).await? {
            self.check_time()?;
            self.back_off(setback, &mut random).await;
        }
        Ok(())
    }

    /// Asks what the cloud has, and sends the rest. Once two uploads have gone well, each starts
    /// as the last byte of the one before it leaves.
    async fn send_backlog(
        &self,
        route: &Route<'_>,
        backlog: &mut Backlog,
        random: &mut ChaCha8Rng,
    ) -> Result<Result<(), Setback>> {
        let (network, total) = (&self.conditions.network, self.rows.clone().count());
        let unconfirmed = backlog.confirmed..backlog.made;
        match self.offer(route, random.random(), Vec::new(), unconfirmed).await? {
            Ok(mark) => self.confirm(backlog, mark),
            Err(setback) => return Ok(Err(setback)),
        }
        let (mut uploads, mut answered) = (FuturesOrdered::new(), 0);
        let (mut sent, mut free_at) = (backlog.confirmed, Instant::now());
        while backlog.confirmed < total {
            let has_room = uploads.len() < if answered < 2 { 1 } else { 2 };
            tokio::select! {
                () = sleep_until(free_at), if has_room && sent < total => {
                    // Tablets that sent equal uploads would all finish them at the same moments.
                    let least = if sent == 0 { 1 } else { UPLOAD_FRAMES };
                    let end = sent + FRAME_WRITES * random.random_range(least..=UPLOAD_FRAMES);
                    let places = sent..total.min(end);
                    let frames = self.frames(backlog, places.clone());
                    let bytes = frames.iter().map(Bytes::len).sum();
                    (sent, free_at) = (places.end, Instant::now() + network.time_to_send(bytes));
                    let offer = self.offer(route, random.random(), frames, backlog.confirmed..sent);
                    uploads.push_back(offer.map(move |outcome| (places.end, outcome)));
                }
                Some((end, outcome)) = uploads.next() => {
                    match outcome? {
                        Ok(mark) => self.confirm(backlog, mark),
                        Err(setback) => return Ok(Err(setback)),
                    }
                    if backlog.confirmed < end {
                        // A busy node may take only the first frames.
                        return Ok(Err(Setback::Refused { retry_after: Duration::ZERO }));
                    }
                    answered += 1;
                }
            }
        }
        // Nothing is pending.
        self.record(Call::Status(Ok(Status::default())));
        Ok(Ok(()))
    }

    /// The frames of these places in its stream. Those that are new are about to leave.
    fn frames(&self, backlog: &mut Backlog, places: Range<usize>) -> Vec<Bytes> {
        let frame_of = |place: usize| (place - backlog.confirmed).div_ceil(FRAME_WRITES);
        let wanted = frame_of(places.start)..frame_of(places.end);
        if backlog.made < places.end {
            let new = self.capture(backlog.made..places.end);
            let bytes = new.iter().map(Bytes::len).sum();
            let due = Instant::now() + self.conditions.network.time_to_send(bytes);
            backlog.frames.extend(new.into_iter().map(|frame| (frame, due)));
            backlog.made = places.end;
        }
        backlog.frames[wanted].iter().map(|(frame, _)| frame.clone()).collect()
    }

    fn confirm(&self, backlog: &mut Backlog, mark: usize) {
        let captures = mark.saturating_sub(backlog.confirmed);
        let frames = Vec::from_iter(backlog.frames.drain(..captures.div_ceil(FRAME_WRITES)));
        let Some((_, due)) = frames.first() else { return };
        let Conditions { results, bar, .. } = &*self.conditions;
        let bytes = frames.iter().map(|(frame, _)| frame.len()).sum();
        results.lock().confirm(self.elapsed(), captures as u64, bytes, due.elapsed());
        bar.inc(captures as u64);
        backlog.confirmed = mark;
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
