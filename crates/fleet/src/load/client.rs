//! A light client: a tablet's own [`Syncer`], with no index and no disk behind it.
//!
//! It makes each capture when the sync asks for it. It checks what it downloads against the digest or
//! checksum that the cloud gave, and then claims the version without storing it.

use std::sync::Arc;

use cellsync_host::Host;
use cellsync_protocol::{
    Action, Digest, Dtype, Frame, Health, Manifest, PackedVectors, Position, Receipt, Receipts,
    Resource, Route, Step, StreamId, Token, UploadReply, WireError, Write, open, seal,
};
use cellsync_replica::Source;
use cellsync_sync::{
    Backlog, Batch, BatchPlan, Cursor, FRAME_WRITES, LocalError, Region, Regions, Settings, Syncer,
    Tablet,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Shared;
use super::captures::Captures;
use super::meter::Meter;
use super::transport::RadioTransport;
use crate::check::Promise;
use crate::data::Vectors;

/// What a tablet's disk might have free, for the polls to report.
const FREE_BYTES: u64 = 20 << 30;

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
    /// How many it has to upload.
    captures: u64,
    meter: Arc<Meter>,
    state: Mutex<State>,
}

struct State {
    manifest: Option<Manifest>,
    receipts_through: u64,
    confirmed: u64,
}

/// What has arrived of a step.
pub struct Download {
    step: Step,
    pack: blake3::Hasher,
    receipts: Vec<u8>,
}

impl LightClient {
    /// The sync of a client that holds `manifest`, and has `captures` to upload.
    pub fn start(
        shared: &Arc<Shared>,
        (client, token): (usize, &Token),
        (manifest, captures): (Option<Manifest>, u64),
        meter: Arc<Meter>,
    ) -> anyhow::Result<(Syncer<LightClient>, Arc<LightRegion>)> {
        let host = Host { threads: false, ..Host::real() };
        let receipts_through = manifest.as_ref().map_or(0, |manifest| manifest.version);
        let transport =
            RadioTransport::new(shared.destinations.clone(), meter.radio.clone(), meter.clone());
        let region = Arc::new(LightRegion {
            shared: shared.clone(),
            name: token.regions[0].as_str().into(),
            device: token.device.clone(),
            client,
            stream: StreamId(host.random()),
            captures,
            meter,
            state: Mutex::new(State { manifest, receipts_through, confirmed: 0 }),
        });
        let regions = Arc::new(Regions::new(vec![region.clone()], 1));
        let tablet = Arc::new(LightClient { regions, upload_is_due: Notify::new() });
        let settings = Settings {
            urls: shared.destinations.urls(),
            allow_http: true,
            folder_id: (client as u32).to_le_bytes(),
            ..Settings::default()
        };
        Ok((Syncer::new(host, tablet, Arc::new(transport), token, &settings)?, region))
    }
}

impl LightRegion {
    /// How many of its captures the cloud has confirmed.
    pub fn confirmed(&self) -> u64 {
        self.state.lock().confirmed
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

    fn health(&self) -> Result<Health, LocalError> {
        let backlog = self.regions.all[0].backlog();
        let (pending, build) = (backlog.last - backlog.confirmed, env!("CARGO_PKG_VERSION").into());
        Ok(Health { pending, free_bytes: FREE_BYTES, build, last_error: None })
    }

    fn assign(&self, names: &[String]) -> Result<(), LocalError> {
        Err(format!("a light client can't move to {names:?}").into())
    }
}

impl LightRegion {
    pub fn manifest(&self) -> Option<Manifest> {
        self.state.lock().manifest.clone()
    }

    /// The name of its write with this number, which counts from 1.
    fn position(&self, seq: u64) -> Option<Position> {
        (seq > 0).then_some(Position { stream: self.stream, seq })
    }

    /// Seals the writes numbered above `after`, up to `last`.
    fn frame(&self, after: u64, last: u64) -> Vec<u8> {
        let vectors = &self.shared.captures;
        let mut values = vec![0.0; (last - after) as usize * vectors.dim()];
        let writes = (after..last).zip(values.chunks_mut(vectors.dim())).map(|(place, vector)| {
            let record = Captures::record(&self.device, self.client, place);
            vectors.fill(record.row, vector);
            let key = record.id[self.device.len() + 1..].to_owned();
            Write { key, action: Action::Add { payload: record.payload } }
        });
        seal(&Frame {
            first: Position { stream: self.stream, seq: after + 1 },
            after: self.position(after),
            writes: writes.collect(),
            vectors: PackedVectors::pack(&values, Dtype::F32),
        })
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

    fn backlog(&self) -> Backlog {
        let confirmed = self.state.lock().confirmed;
        let first_unsent = (confirmed < self.captures).then_some(confirmed + 1);
        Backlog { last: self.captures, confirmed, has_confirmed: confirmed > 0, first_unsent }
    }

    fn next_batch(&self, plan: BatchPlan) -> Result<Batch, LocalError> {
        let confirmed = self.state.lock().confirmed;
        let mut batch = plan.start(vec![self.stream], (confirmed, self.position(confirmed)));
        while let Some((after, _)) = batch.next_frame().filter(|next| next.0 < self.captures) {
            let last = self.captures.min(after + FRAME_WRITES as u64);
            let frame = self.frame(after, last);
            self.meter.made(last - after, frame.len());
            batch.push(&frame, last, Position { stream: self.stream, seq: last });
        }
        Ok(batch)
    }

    fn apply_ack(&self, batch: &Batch, reply: UploadReply) -> Result<bool, LocalError> {
        let mark = reply.marks[0];
        let is_right =
            (batch.confirmed()..=self.captures).contains(&mark) && reply.refused.is_none();
        self.expect(Promise::ExactlyOnce, is_right, || {
            format!("with {} confirmed, an upload got {reply:?}", batch.confirmed())
        });
        if is_right && mark > batch.confirmed() {
            let mut state = self.state.lock();
            let before = state.confirmed;
            state.confirmed = before.max(mark);
            self.meter.confirmed(state.confirmed - before, state.confirmed == self.captures);
        }
        Ok(true)
    }

    fn cursor(&self) -> Result<Cursor, LocalError> {
        let state = self.state.lock();
        Ok(Cursor {
            manifest: state.manifest.clone(),
            receipts_through: state.receipts_through,
            expects_receipts: self.captures > 0,
            confirmed: (state.confirmed, self.position(state.confirmed)),
            ..Cursor::default()
        })
    }

    fn version(&self) -> Option<u64> {
        self.state.lock().manifest.as_ref().map(|manifest| manifest.version)
    }

    fn begin(&self, step: Step) -> cellsync_replica::Result<Download> {
        Ok(Download { step, pack: blake3::Hasher::new(), receipts: Vec::new() })
    }

    async fn download(
        &self,
        Download { step, pack, receipts }: &mut Download,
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
        let Some(after) = step.receipts_after else { return Ok(Vec::new()) };
        if open::<Receipts>(receipts).is_err() {
            let resource = Resource::Receipts { after, through: step.target.version };
            let offset = receipts.len() as u64;
            let mut keep = |bytes: &[u8]| {
                receipts.extend_from_slice(bytes);
                Ok(())
            };
            source.read(&resource, offset, &mut keep).await?;
        }
        Ok(open::<Receipts>(receipts)?.0)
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
        let is_own = |receipt: &Receipt| matches!(receipt, Receipt::Logged { upto, .. } if upto.stream == self.stream && upto.seq <= self.captures);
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
