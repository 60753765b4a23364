//! A tablet with an endless backlog, which times its confirmations as the load test does.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::v2::{
    self, Frame, Health, Refusal, Scope, SeqSet, Standing, Witness, Write, WriteId,
};
use cellsync_protocol::{Step, StreamId};
use cellsync_replica::Source;
use cellsync_sync::{Cursor, Findings, LocalError, Region, Regions, Statuses, Stream, Tablet};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::network::{FRAME_BYTES, LAST_WRITE, Network, REGION, Usage, air_time};

const STREAM: StreamId = StreamId([1; 12]);

pub struct Backlogged(Arc<Regions<Drain>>, Notify);

/// Each of its writes is one frame.
pub struct Drain {
    name: Arc<str>,
    network: Arc<Network>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    logged: SeqSet,
    confirmed: u64,
    at_confirmation: Usage,
    longest_stall: Duration,
}

impl Backlogged {
    pub fn new(drain: &Arc<Drain>) -> Backlogged {
        Backlogged(Arc::new(Regions::new(vec![drain.clone()], 1)), Notify::new())
    }

    fn drain(&self) -> &Drain {
        &self.0.all[0]
    }
}

impl Drain {
    pub fn new(network: Arc<Network>) -> Drain {
        Drain { name: REGION.into(), network, state: Mutex::default() }
    }

    /// The most link-up time between two confirmations, less the time to send what the second confirmed.
    pub fn longest_stall(&self) -> Duration {
        self.state.lock().longest_stall
    }

    pub fn confirmed(&self) -> u64 {
        self.state.lock().confirmed
    }

    pub fn share_of_link(&self) -> f64 {
        let sending = air_time(self.state.lock().confirmed as usize * FRAME_BYTES);
        sending.div_duration_f64(self.network.usage().up_time)
    }
}

impl Tablet for Backlogged {
    type Region = Drain;

    fn regions(&self) -> Arc<Regions<Drain>> {
        self.0.clone()
    }

    fn upload_is_due(&self) -> &Notify {
        &self.1
    }

    fn streams(&self) -> Vec<Stream> {
        let unsent = self.drain().state.lock().logged.missing(1..LAST_WRITE + 1);
        vec![Stream {
            id: STREAM,
            home: Some(self.drain().name.clone()),
            last: LAST_WRITE,
            last_final: LAST_WRITE,
            unsent: unsent.into_iter().collect(),
            has_unconfirmed: true,
        }]
    }

    fn finalize(&self) -> Result<(), LocalError> {
        unreachable!("all its writes are final")
    }

    fn read_frame(
        &self,
        stream: StreamId,
        seqs: Range<u64>,
        _: usize,
    ) -> Result<Option<Frame>, LocalError> {
        let frame = |payload_bytes| Frame {
            first: WriteId { stream, seq: seqs.start },
            scope: Scope::Home,
            writes: vec![Write {
                key: "k".into(),
                time: 1,
                payload: Some("0".repeat(payload_bytes)),
            }],
            vectors: Default::default(),
        };
        let excess = v2::seal(&frame(FRAME_BYTES)).len() - FRAME_BYTES;
        Ok(Some(frame(FRAME_BYTES - excess)))
    }

    fn take_survey(&self, findings: &Findings) -> Result<(), LocalError> {
        self.take_confirmations(&findings.statuses, None)
    }

    fn take_confirmations(
        &self,
        statuses: &Statuses,
        _: Option<Refusal>,
    ) -> Result<(), LocalError> {
        let (mut state, usage) = (self.drain().state.lock(), self.drain().network.usage());
        statuses[0].1.logged.ranges().for_each(|seqs| state.logged.insert(seqs));
        let confirmed: u64 = state.logged.ranges().map(|seqs| seqs.end - seqs.start).sum();
        if let frames @ 1.. = confirmed - state.confirmed {
            let before = std::mem::replace(&mut state.at_confirmation, usage);
            let sending = air_time(frames as usize * FRAME_BYTES);
            let stall = usage.up_time.saturating_sub(before.up_time + sending);
            if usage.faults == before.faults {
                state.longest_stall = state.longest_stall.max(stall);
            }
            state.confirmed = confirmed;
        }
        Ok(())
    }

    fn take_standing(&self, _: &Standing) {}

    fn witnesses(&self) -> Vec<Witness> {
        Vec::new()
    }

    fn health(&self) -> Result<Health, LocalError> {
        unreachable!("it only uploads")
    }

    fn assign(&self, _: &[String], _: bool) -> Result<(), LocalError> {
        unreachable!("it only uploads")
    }
}

#[async_trait::async_trait]
impl Region for Drain {
    type Download = ();
    type Part = ();

    fn name(&self) -> &Arc<str> {
        &self.name
    }

    fn is_searched(&self) -> bool {
        false
    }

    fn cursor(&self) -> Result<Cursor, LocalError> {
        unreachable!("it only uploads")
    }

    fn version(&self) -> Option<u64> {
        None
    }

    fn begin(&self, _: Step) -> cellsync_replica::Result<()> {
        unreachable!("it only uploads")
    }

    async fn download(&self, (): &mut (), _: &dyn Source) -> cellsync_replica::Result<()> {
        unreachable!("it only uploads")
    }

    fn install(&self, _: &Step, (): ()) -> Result<cellsync_replica::Result<bool>, LocalError> {
        unreachable!("it only uploads")
    }

    fn settle(&self, _: u64, _: u64, _: u64) {}
}
