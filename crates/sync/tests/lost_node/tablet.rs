//! A tablet with an endless backlog, which times its confirmations as the load test does.

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::{Health, Position, Step, StreamId, UploadReply};
use cellsync_replica::Source;
use cellsync_sync::{Backlog, Batch, BatchPlan, Cursor, LocalError, Region, Regions, Tablet};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::network::{FRAME_BYTES, Network, Usage, air_time};

const STREAM: StreamId = StreamId([1; 12]);

pub struct Backlogged(Arc<Regions<Drain>>, Notify);

/// Each of its writes is one frame, which starts with its number.
pub struct Drain {
    name: Arc<str>,
    network: Arc<Network>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    confirmed: u64,
    at_confirmation: Usage,
    longest_stall: Duration,
}

impl Backlogged {
    pub fn new(drain: &Arc<Drain>) -> Backlogged {
        Backlogged(Arc::new(Regions::new(vec![drain.clone()], 1)), Notify::new())
    }
}

impl Drain {
    pub fn new(network: Arc<Network>) -> Drain {
        Drain { name: "north".into(), network, state: Mutex::default() }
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

    fn health(&self) -> Result<Health, LocalError> {
        unreachable!("it only uploads")
    }

    fn assign(&self, _: &[String]) -> Result<(), LocalError> {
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

    fn backlog(&self) -> Backlog {
        let confirmed = self.state.lock().confirmed;
        Backlog { last: 1 << 20, confirmed, has_confirmed: true, first_unsent: Some(confirmed + 1) }
    }

    fn next_batch(&self, plan: BatchPlan) -> Result<Batch, LocalError> {
        let mut batch = plan.start(vec![STREAM], (self.state.lock().confirmed, None));
        while let Some((after, _)) = batch.next_frame() {
            let (seq, mut frame) = (after + 1, vec![0; FRAME_BYTES]);
            frame[..8].copy_from_slice(&seq.to_le_bytes());
            batch.push(&frame, seq, Position { stream: STREAM, seq });
        }
        Ok(batch)
    }

    fn apply_ack(&self, _: &Batch, reply: UploadReply) -> Result<bool, LocalError> {
        let (mut state, usage) = (self.state.lock(), self.network.usage());
        if let Some(frames @ 1..) = reply.marks[0].checked_sub(state.confirmed) {
            let before = std::mem::replace(&mut state.at_confirmation, usage);
            let sending = air_time(frames as usize * FRAME_BYTES);
            let stall = usage.up_time.saturating_sub(before.up_time + sending);
            if usage.faults == before.faults {
                state.longest_stall = state.longest_stall.max(stall);
            }
            state.confirmed += frames;
        }
        Ok(true)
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
