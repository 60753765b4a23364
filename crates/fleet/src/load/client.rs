//! A light client: the requests of a tablet that is draining, with no index and no disk behind them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cellsync_protocol::{
    Action, Dtype, Frame, Next, PackedVectors, Poll, PollReply, Position, StreamId, UploadHead,
    UploadReply, Write, open, routes, seal,
};
use futures::StreamExt;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use tokio::time::{Instant, sleep, sleep_until};

use super::Results;
use crate::history::{Call, Party, Record, Status, Time};
use crate::rig::Recorder;
use crate::traffic::capture;

// These are a tablet's own habits.
const FRAME_WRITES: usize = 8;
const UPLOAD_WRITES: usize = 144;
const POLL_EVERY: Duration = Duration::from_secs(5);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What all the clients share.
pub struct Conditions {
    pub http: reqwest::Client,
    pub nodes: Vec<SocketAddr>,
    pub bytes_per_second: f64,
    pub began: Time,
    pub limit: Duration,
    pub results: Mutex<Results>,
    pub bar: ProgressBar,
}

pub struct LightClient {
    pub conditions: Arc<Conditions>,
    pub recorder: Arc<Recorder>,
    pub party: Party,
    pub name: String,
    pub token: String,
}

/// Why an exchange must be tried again.
pub enum Setback {
    Refused { retry_after: Duration },
    Failed,
}

impl LightClient {
    /// Uploads the captures `rows`, and polls meanwhile.
    pub async fn run(
        self,
        rows: Range<u64>,
        delay: Duration,
        mut random: ChaCha8Rng,
    ) -> Result<()> {
        sleep(delay).await;
        let (started, for_polls) = (Instant::now(), ChaCha8Rng::from_rng(&mut random));
        tokio::select! {
            uploaded = self.upload(rows, random) => uploaded?,
            () = self.poll_forever(for_polls) => {}
        }
        self.conditions.results.lock().drained.add(started.elapsed());
        Ok(())
    }

    async fn upload(&self, rows: Range<u64>, mut random: ChaCha8Rng) -> Result<()> {
        let Conditions { began, limit, results, bar, .. } = &*self.conditions;
        let (clock, path) = (self.recorder.clock, routes::upload(&self.recorder.region));
        let (stream, mut node) = (StreamId(random.random()), random.random::<u32>() as usize);
        // Tablets that sent equal uploads would all finish them at the same moments.
        let mut size = FRAME_WRITES * random.random_range(1..=UPLOAD_WRITES / FRAME_WRITES);
        let mut next = rows.start;
        while next < rows.end {
            let batch =
                next..rows.end.min(next + std::mem::replace(&mut size, UPLOAD_WRITES) as u64);
            let records = Vec::from_iter(batch.clone().map(|row| capture(&self.name, row)));
            let head = UploadHead { nonce: random.random(), streams: vec![stream] };
            let frames = records.chunks(FRAME_WRITES).map(|records| {
                self.frame(Position { stream, seq: records[0].row - rows.start + 1 }, records)
            });
            let body = Vec::from_iter([seal(&head)].into_iter().chain(frames).map(Bytes::from));
            let answer = Ok(records.iter().map(|record| record.id.clone()).collect());
            self.recorder.record(
                self.party,
                clock.now(),
                clock.now(),
                Call::Add { records, answer },
            );

            let bytes = body.iter().map(Bytes::len).sum();
            let due = Instant::now() + self.time_to_send(bytes);
            loop {
                ensure!(clock.now() < *began + *limit, "{} didn't drain in time", self.name);
                let setback = match self.exchange(&mut node, &path, &body).await {
                    Ok(reply) => {
                        let reply: UploadReply = open(&reply)?;
                        let (logged, sent) = (next - rows.start, batch.end - rows.start);
                        let fits =
                            matches!(reply.marks[..], [mark] if (logged..=sent).contains(&mark));
                        let right = fits && reply.nonce == head.nonce && reply.refused.is_none();
                        ensure!(right, "{} sent {sent} captures, and got {reply:?}", self.name);
                        if reply.marks == [sent] {
                            break;
                        }
                        // A busy node may take only the first frames.
                        Setback::Refused { retry_after: Duration::from_secs(1) }
                    }
                    Err(setback) => setback,
                };
                self.back_off(setback, &mut random).await;
            }
            let status = Status { pending: 0, ..Status::default() };
            self.recorder.record(self.party, clock.now(), clock.now(), Call::Status(Ok(status)));
            results.lock().confirm(clock.now() - *began, batch.end - next, bytes, due.elapsed());
            bar.inc(batch.end - next);
            next = batch.end;
        }
        Ok(())
    }

    fn frame(&self, first: Position, records: &[Record]) -> Vec<u8> {
        let values = records.iter().flat_map(|record| self.recorder.vectors.row(record.row));
        let writes = records.iter().map(|record| Write {
            key: record.id[self.name.len() + 1..].to_owned(),
            action: Action::Add { payload: record.payload.clone() },
        });
        seal(&Frame {
            first,
            after: (first.seq > 1).then(|| Position { seq: first.seq - 1, ..first }),
            writes: writes.collect(),
            vectors: PackedVectors::pack(&Vec::from_iter(values), Dtype::F32),
        })
    }

    /// Polls like a tablet that is in step. It claims each version without downloading it.
    async fn poll_forever(&self, mut random: ChaCha8Rng) {
        let (path, mut node) =
            (routes::poll(&self.recorder.region), random.random::<u32>() as usize);
        let mut poll = Poll::default();
        loop {
            poll.nonce = random.random();
            let sent = Instant::now();
            let reply = self.exchange(&mut node, &path, &[seal(&poll).into()]).await;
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

    /// Sends a body piece by piece at the link's rate. After a setback it moves to the next node.
    async fn exchange(
        &self,
        node: &mut usize,
        path: &str,
        body: &[Bytes],
    ) -> Result<Bytes, Setback> {
        let Conditions { http, nodes, .. } = &*self.conditions;
        let (began, mut bytes) = (Instant::now(), 0);
        let schedule = Vec::from_iter(body.iter().map(|piece| {
            bytes += piece.len();
            (began + self.time_to_send(bytes), piece.clone())
        }));
        let pieces = futures::stream::iter(schedule).then(|(due, piece)| async move {
            sleep_until(due).await;
            Ok::<_, Infallible>(piece)
        });
        let request = (http.post(format!("http://{}{path}", nodes[*node % nodes.len()])))
            .bearer_auth(&self.token)
            .header(CONTENT_TYPE, "application/x-cellsync")
            .header(CONTENT_LENGTH, bytes)
            .timeout(self.time_to_send(bytes) + STALL_TIMEOUT)
            .body(reqwest::Body::wrap_stream(pieces));
        let outcome = match request.send().await {
            Ok(reply) if reply.status().is_success() => {
                reply.bytes().await.map_err(|_| Setback::Failed)
            }
            Ok(reply) => {
                let seconds =
                    reply.headers().get(RETRY_AFTER).and_then(|s| s.to_str().ok()?.parse().ok());
                let refused =
                    |seconds| Setback::Refused { retry_after: Duration::from_secs(seconds) };
                Err(seconds.map_or(Setback::Failed, refused))
            }
            Err(_) => Err(Setback::Failed),
        };
        *node += usize::from(outcome.is_err());
        outcome
    }

    async fn back_off(&self, setback: Setback, random: &mut ChaCha8Rng) {
        let Conditions { began, results, .. } = &*self.conditions;
        results.lock().suffer(self.recorder.clock.now() - *began, &setback);
        let least = match setback {
            Setback::Refused { retry_after } => retry_after,
            Setback::Failed => Duration::from_millis(250),
        };
        sleep(least.mul_f64(random.random_range(1.0..2.0))).await;
    }

    fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.conditions.bytes_per_second)
    }
}
