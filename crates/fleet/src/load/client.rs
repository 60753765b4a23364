//! A light client: a tablet's own [`Syncer`], with no index and no disk behind it.
//!
//! It makes each capture when the sync asks for it. It checks what it downloads against the digest or
//! checksum that the cloud gave, and then claims the version without storing it.

use std::ops::Range;
use std::sync::Arc;

use cellsync_host::Host;
use cellsync_protocol::v2::{
    Frame, Health, Receipt, ReceiptPage, Refusal, SeqSet, Standing, TIME_UNITS_PER_MS, Timestamp,
    Witness, open, seal,
};
use cellsync_protocol::{Digest, Manifest, Resource, Route, Step, StreamId, Token, WireError};
use cellsync_replica::Source;
use cellsync_sync::{
    Cursor, Findings, LocalError, Region, Regions, Settings, Statuses, Stream, Syncer, Tablet,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::captures::CAPTURE_INTERVAL;
use super::meter::Meter;
use super::transport::RadioTransport;
use crate::check::Promise;

/// What a tablet's disk might have free, for the polls to report.
const FREE_BYTES: u64 = 20 << 30;
/// Frames are much alike, so the meter learns the length of only one for each so many captures.
const WEIGH_EVERY: u64 = 128;

pub struct LightClient {
    regions: Arc<Regions<LightRegion>>,
    upload_is_due: Notify,
}

/// A light client's one region.
pub struct LightRegion {
    shared: Arc<Shared>,
    name: Arc<str>,
    device: String,
    /// The client's number in the whole fleet.
    client: usize,
    stream: StreamId,
    /// The captures that it holds when it reconnects.
    backlog: u64,
    meter: Arc<Meter>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    manifest: Option<Manifest>,
    receipts_through: u64,
    logged: SeqSet,
    confirmed: u64,
    /// Its captures so far, and how many of them have a final time.
    captures: u64,
    final_captures: u64,
    /// What its backlog's times count from. It is settled once they are final.
    start_time: u64,
    /// The time of each later capture, and the moment when it was made.
    made_online: Vec<(u64, Instant)>,
    witnesses: Vec<Witness>,
}

impl State {
    /// The time of the capture with this number, which counts from 1.
    fn time(&self, seq: u64) -> u64 {
        let backlog = self.captures - self.made_online.len() as u64;
        match seq.checked_sub(backlog + 1) {
            Some(place) => self.made_online[place as usize].0,
            None => self.start_time + seq * CAPTURE_INTERVAL,
        }
    }
}

/// What has arrived of a step.
pub struct Download {
    step: Step,
    pack: blake3::Hasher,
    /// What has arrived of the page after `pages`.
    receipts: Vec<u8>,
    pages: Vec<ReceiptPage>,
}

impl LightClient {
    /// The sync of a client that holds `manifest`, and has a `backlog` of captures to upload.
    pub fn start(
        shared: &Arc<Shared>,
        (client, token): (usize, &Token),
        (manifest, backlog): (Option<Manifest>, u64),
        meter: Arc<Meter>,
    ) -> anyhow::Result<(Syncer<LightClient>, Arc<LightClient>)> {
        let host = Host { threads: false, ..Host::real() };
        let receipts_through = manifest.as_ref().map_or(0, |manifest| manifest.version);
        let transport =
            RadioTransport::new(shared.destinations.clone(), meter.radio.clone(), meter.clone());
        let now = host.clock.unix_ms() * TIME_UNITS_PER_MS;
        let start_time = now.saturating_sub(backlog * CAPTURE_INTERVAL);
        let state =
            State { manifest, receipts_through, captures: backlog, start_time, ..State::default() };
        let region = Arc::new(LightRegion {
            shared: shared.clone(),
            name: token.regions[0].as_str().into(),
            device: token.device.clone(),
            client,
            stream: StreamId(host.random()),
            backlog,
            meter,
            state: Mutex::new(state),
        });
        let regions = Arc::new(Regions::new(vec![region], 1));
        let tablet = Arc::new(LightClient { regions, upload_is_due: Notify::new() });
        let settings = Settings {
            urls: shared.destinations.urls(),
            allow_http: true,
            folder_id: (client as u32).to_le_bytes(),
            ..Settings::default()
        };
        Ok((Syncer::new(host, tablet.clone(), Arc::new(transport), token, &settings)?, tablet))
    }

    /// Makes its online captures, each at its moment after `start`.
    pub async fn capture_online(self: Arc<Self>, start: Instant) {
        let (region, clock) = (self.region(), Host::real().clock);
        for moment in region.shared.layout.online_captures(region.client) {
            sleep_until(start + moment).await;
            let mut state = region.state.lock();
            let time = (clock.unix_ms() * TIME_UNITS_PER_MS).max(state.time(state.captures) + 1);
            state.made_online.push((time, Instant::now()));
            state.captures += 1;
            self.upload_is_due.notify_one();
        }
    }

    pub fn region(&self) -> &LightRegion {
        &self.regions.all[0]
    }
}

impl LightRegion {
    /// Its number, and the captures that the cloud has confirmed.
    pub fn confirmed(&self) -> (usize, SeqSet) {
        (self.client, self.state.lock().logged.clone())
    }

    pub fn pending(&self) -> u64 {
        let state = self.state.lock();
        state.captures - state.confirmed
    }
}

impl Tablet for LightClient {
    type Region = LightRegion;

    fn regions(&self) -> Arc<Regions<LightRegion>> {
        self.regions.clone()
    }

    fn upload_is_due(&self) -> &Notify {
        &self.upload_is_due
    }

    fn streams(&self) -> Vec<Stream> {
        let LightRegion { name, stream, state, .. } = self.region();
        let state = state.lock();
        let stream = Stream {
            id: *stream,
            home: Some(name.clone()),
            last: state.captures,
            last_final: state.final_captures,
            unsent: state.logged.missing(1..state.captures + 1).into_iter().collect(),
            has_unconfirmed: state.confirmed < state.captures,
        };
        Vec::from_iter((state.captures > 0).then_some(stream))
    }

    fn finalize(&self) -> Result<(), LocalError> {
        let mut state = self.region().state.lock();
        state.final_captures = state.captures;
        Ok(())
    }

    fn read_frame(
        &self,
        _: StreamId,
        seqs: Range<u64>,
        _: usize,
    ) -> Result<Option<Frame>, LocalError> {
        let frame = self.region().frame(seqs);
        if frame.first.seq % WEIGH_EVERY == 1 {
            self.region().meter.made(frame.writes.len() as u64, seal(&frame).len());
        }
        Ok(Some(frame))
    }

    fn take_survey(&self, findings: &Findings) -> Result<(), LocalError> {
        let Findings { standing, statuses, .. } = findings;
        let region = self.region();
        let mut state = region.state.lock();
        if state.final_captures == 0 {
            state.start_time = state.start_time.max(standing.highest_time);
        }
        let keeps_all =
            statuses.iter().all(|(_, it)| it.logged.intersection(&state.logged) == state.logged);
        drop(state);
        region.expect(Promise::ExactlyOnce, keeps_all, || {
            format!("a survey lacks confirmed captures: {statuses:?}")
        });
        self.take_standing(standing);
        self.take_confirmations(statuses, None)
    }

    fn take_confirmations(
        &self,
        statuses: &Statuses,
        refused: Option<Refusal>,
    ) -> Result<(), LocalError> {
        let region = self.region();
        let captures = region.state.lock().captures;
        for (_, status) in statuses {
            let is_right = status.logged.last() <= Some(captures) && refused.is_none();
            region.expect(Promise::ExactlyOnce, is_right, || {
                format!("an upload got {status:?} and {refused:?}")
            });
            if is_right {
                region.confirm(&status.logged);
            }
        }
        Ok(())
    }

    fn take_standing(&self, standing: &Standing) {
        self.region().state.lock().witnesses.clone_from(&standing.witnesses);
    }

    fn witnesses(&self) -> Vec<Witness> {
        self.region().state.lock().witnesses.clone()
    }

    fn health(&self) -> Result<Health, LocalError> {
        let pending = self.region().pending();
        let build = env!("CARGO_PKG_VERSION").into();
        Ok(Health { pending, free_bytes: FREE_BYTES, build, ..Health::default() })
    }

    fn assign(&self, names: &[String], _drop_first: bool) -> Result<(), LocalError> {
        Err(format!("a light client can't move to {names:?}").into())
    }
}

impl LightRegion {
    pub fn manifest(&self) -> Option<Manifest> {
        self.state.lock().manifest.clone()
    }

    fn frame(&self, seqs: Range<u64>) -> Frame {
        let state = self.state.lock();
        self.shared.captures.frame(self.client, self.stream, seqs, |seq| state.time(seq))
    }

    fn confirm(&self, logged: &SeqSet) {
        let mut state = self.state.lock();
        logged.ranges().for_each(|seqs| state.logged.insert(seqs));
        let confirmed = state.logged.ranges().map(|seqs| seqs.end - seqs.start).sum();
        let before = std::mem::replace(&mut state.confirmed, confirmed);
        if let Some(online) = before.checked_sub(self.backlog) {
            let made = &state.made_online[online as usize..][..(confirmed - before) as usize];
            made.iter().for_each(|(_, moment)| self.meter.confirmed_online(moment.elapsed()));
        } else if confirmed > before {
            self.meter.confirmed(confirmed - before, confirmed >= self.backlog);
        }
    }

    fn expect(&self, promise: Promise, held: bool, what: impl FnOnce() -> String) {
        let describe = || format!("{}, {}: {}", self.name, self.device, what());
        self.shared.results.lock().verdicts.expect(promise, held, describe);
    }
}

#[async_trait::async_trait]
impl Region for LightRegion {
    type Download = Download;
    type Part = Vec<Receipt>;

    fn name(&self) -> &Arc<str> {
        &self.name
    }

    fn is_searched(&self) -> bool {
        true
    }

    fn cursor(&self) -> Result<Cursor, LocalError> {
        let state = self.state.lock();
        Ok(Cursor {
            manifest: state.manifest.clone(),
            receipts_through: state.receipts_through,
            ..Cursor::default()
        })
    }

    fn version(&self) -> Option<u64> {
        self.state.lock().manifest.as_ref().map(|manifest| manifest.version)
    }

    fn begin(&self, step: Step) -> cellsync_replica::Result<Download> {
        Ok(Download { step, pack: blake3::Hasher::new(), receipts: Vec::new(), pages: Vec::new() })
    }

    async fn download(
        &self,
        Download { step, pack, receipts, pages }: &mut Download,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Vec<Receipt>> {
        if let Route::Pack { digest, bytes } = step.route {
            if pack.count() < bytes {
                let offset = pack.count();
                let mut hash = |bytes: &[u8]| {
                    pack.update(bytes);
                    Ok(())
                };
                source.read(&Resource::Pack(digest), offset, &mut hash).await?;
            }
            let mut found = Digest::default();
            pack.finalize_xof().fill(&mut found.0);
            self.expect(Promise::WholeVersions, found == digest, || {
                format!("the pack {digest} of {bytes} bytes hashes to {found}")
            });
            if found != digest {
                return Err(WireError::Damaged.into());
            }
        }
        while let Some(after) = pages.last().map_or(step.receipts_after, |page| page.more_after) {
            if open::<ReceiptPage>(receipts).is_err() {
                let resource = Resource::ReceiptsV2 { after, through: step.target.version };
                let offset = receipts.len() as u64;
                let mut keep = |bytes: &[u8]| {
                    receipts.extend_from_slice(bytes);
                    Ok(())
                };
                source
                    .read_receipts(step.target.held().digest, &resource, offset, &mut keep)
                    .await?;
            }
            pages.push(open(receipts)?);
            receipts.clear();
        }
        Ok(pages.iter().flat_map(|page| page.receipts.clone()).collect())
    }

    fn install(
        &self,
        step: &Step,
        receipts: Vec<Receipt>,
    ) -> Result<cellsync_replica::Result<bool>, LocalError> {
        let (held, target) = (self.version(), &step.target);
        self.expect(Promise::ForwardVersions, held <= Some(target.version), || {
            format!("a step leads from version {held:?} to {}", target.version)
        });
        // Nothing overwrites or deletes a light client's captures.
        let last = {
            let state = self.state.lock();
            Timestamp::of_device(state.time(state.captures), self.stream)
        };
        let is_own = |receipt: &Receipt| {
            matches!(*receipt, Receipt::Winner { timestamp, vector: Some(_), .. }
                if timestamp <= last && timestamp == Timestamp::of_device(timestamp.time, self.stream))
        };
        self.expect(Promise::ExactlyOnce, receipts.iter().all(is_own), || {
            format!("it got the receipts {receipts:?}")
        });
        if held.is_some() && step.route == Route::Compare {
            self.shared.results.lock().skipped_comparisons += 1;
        }
        let mut state = self.state.lock();
        (state.manifest, state.receipts_through) = (Some(target.clone()), target.version);
        self.meter.installed(target);
        Ok(Ok(true))
    }

    fn settle(&self, _head: u64, _confirmed: u64, _keep_captures: u64) {}
}
