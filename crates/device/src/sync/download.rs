//! Polling a region, and taking the step that the cloud names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::{
    Health, MAX_ERROR_BYTES, Next, Poll, PollReply, Route, Step, WireError, check_name, routes,
    seal,
};
use cellsync_replica::{Download, Source};
use tokio::sync::OwnedMutexGuard;

use super::failure::{Attempt, Failure};
use super::link::Request;
use super::remote::Remote;
use super::{Cloud, Lane};
use crate::engine::Activity;
use crate::region::{Region, Standing};
use crate::{Engine, Error, Result};

/// A pack lies on the disk while it is staged, and again as records and leaves.
const DISK_BYTES_PER_PACK_BYTE: u64 = 3;

/// The downloads that a failure has interrupted, by region.
pub type Downloads = BTreeMap<Arc<str>, (Step, Download)>;
type Turn = OwnedMutexGuard<Lane<Downloads>>;

/// What one turn at a region found out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// The cloud's head, if this turn asked for it.
    pub head: Option<u64>,
    /// Whether the region has reached it.
    pub is_in_step: bool,
    /// Whether the cloud had no step ready.
    pub must_wait: bool,
}

impl Engine {
    /// Finishes a region's interrupted step, or else polls and takes the next.
    pub(super) async fn download(&self, cloud: &Cloud, region: &Arc<Region>) -> Attempt<Outcome> {
        let mut turn = Some(cloud.downloads.clone().lock_owned().await);
        if !self.0.regions.load().assigned().iter().any(|assigned| Arc::ptr_eq(assigned, region)) {
            return Ok(Outcome::default());
        }
        held(&mut turn).wait().await;
        let outcome = self.download_in(cloud, &mut turn, region).await;
        self.conclude(held(&mut turn), Activity::Download, region, &outcome);
        let outcome = outcome?;
        if !self.has_uploads(cloud, region, u64::MAX) {
            // Receipts may have confirmed what an upload was failing to.
            self.report(Activity::Upload, region, None);
        }
        self.leave_former_regions(&mut turn).await?;
        Ok(outcome)
    }

    /// Runs blocking work that keeps the turn until it is done, even if this future is dropped.
    async fn offload_in<T: Send + 'static>(
        &self,
        turn: &mut Option<Turn>,
        region: &Arc<Region>,
        work: impl FnOnce(&Engine, &Region) -> T + Send + 'static,
    ) -> T {
        let (lent, region) = (turn.take(), region.clone());
        let value;
        (value, *turn) = self.offload(move |engine| (work(engine, &region), lent)).await;
        value
    }

    async fn download_in(
        &self,
        cloud: &Cloud,
        turn: &mut Option<Turn>,
        region: &Arc<Region>,
    ) -> Attempt<Outcome> {
        let source = Remote { link: &cloud.link, region: &region.name, context: &self.0.context };
        if let Some((step, download)) = held(turn).work.remove(&region.name) {
            self.take_step(turn, region, step, Some(download), &source).await?;
            return Ok(Outcome::default());
        }
        let standing = self.offload_in(turn, region, |_, region| region.standing()).await?;
        if let Some(mut step) = standing.pending {
            // The ledger may have changed since the cloud named this step.
            let through = standing.receipts_through;
            if !step.restored {
                let lacks_some =
                    through < step.target.version && region.state().table.expects_receipts();
                step.receipts_after = lacks_some.then_some(through);
            }
            self.take_step(turn, region, step, None, &source).await?;
            return Ok(Outcome::default());
        }

        let reply = self.poll(cloud, region, &standing).await?;
        if reply.lost_writes {
            cloud.doubted.lock().insert(region.name.clone());
            self.0.context.upload_is_due.notify_one();
        }
        if !self.0.regions.load().assigned().iter().map(|region| &*region.name).eq(&reply.assigned)
        {
            let names = reply.assigned.clone();
            self.offload_in(turn, region, move |engine, _| engine.assign(&names)).await?;
            self.doubt_former_regions();
        }
        let PollReply { head, keep_captures, next, .. } = reply;
        let version = standing.manifest.as_ref().map(|manifest| manifest.version);
        // Receipts from beyond the head are of a lost history, whose replica is gone.
        let is_ahead = standing.receipts_through > head;
        let step = match (next, standing.manifest) {
            (Next::InStep, Some(target)) if target.version == head => is_ahead.then_some(Step {
                target,
                route: Route::Stay,
                receipts_after: None,
                restored: false,
            }),
            (Next::InStep, _) => {
                return Err(WireError::Malformed("its version is not the device's").into());
            }
            (Next::Step(step), _) => Some(step),
            (Next::Wait, _) => {
                let head = Some(head).filter(|&head| Some(head) > version);
                return Ok(Outcome { head, is_in_step: false, must_wait: true });
            }
            (Next::Forked, _) => {
                cloud.link.rotate();
                return Err(Failure::Lasting(Error::Forked(region.name.to_string())));
            }
            (Next::Unassigned, _) => return Ok(Outcome { must_wait: true, ..Outcome::default() }),
        };
        let is_in_step = step.as_ref().is_none_or(|step| step.target.version >= head);
        if let Some(mut step) = step {
            if is_ahead {
                (step.restored, step.receipts_after) = (true, Some(0));
            }
            self.take_step(turn, region, step, None, &source).await?;
        }
        if is_in_step {
            let confirmed = if reply.lost_writes { 0 } else { standing.confirmed.0 };
            region.settle(head, confirmed, keep_captures);
        }
        Ok(Outcome { head: Some(head), is_in_step, must_wait: false })
    }

    /// Polls only so that the fleet page shows the versions that the device has reached.
    pub(super) async fn show_standing(&self, cloud: &Cloud) -> Attempt<()> {
        for region in self.0.regions.load_full().assigned() {
            let owned = region.clone();
            self.poll(cloud, region, &self.offload(move |_| owned.standing()).await?).await?;
        }
        Ok(())
    }

    async fn poll(
        &self,
        cloud: &Cloud,
        region: &Region,
        standing: &Standing,
    ) -> Attempt<PollReply> {
        let (context, status) = (&self.0.context, self.status());
        let health = Health {
            pending: status.pending,
            free_bytes: context.reserve.free_bytes()?,
            build: env!("CARGO_PKG_VERSION").into(),
            last_error: status
                .last_error
                .map(|error| error[..error.floor_char_boundary(MAX_ERROR_BYTES)].into()),
        };
        let poll = Poll {
            nonce: context.host.random(),
            holds: standing.manifest.as_ref().map(|manifest| manifest.held()),
            damaged: standing.is_damaged,
            receipts_through: standing.receipts_through,
            confirmed: standing.confirmed.1,
            health,
        };
        let is_fresh = |reply: &PollReply| {
            let names: BTreeSet<_> =
                reply.assigned.iter().filter(|name| check_name(name).is_ok()).collect();
            reply.nonce == poll.nonce && !names.is_empty() && names.len() == reply.assigned.len()
        };
        cloud.link.ask(Request::post(routes::poll(&region.name), seal(&poll)), is_fresh).await
    }

    /// Downloads and installs a step. After a failure of the link it can be taken up again.
    async fn take_step(
        &self,
        turn: &mut Option<Turn>,
        region: &Arc<Region>,
        step: Step,
        download: Option<Download>,
        source: &dyn Source,
    ) -> Attempt<()> {
        region.state().target_count = Some(step.target.count);
        let mut download = match download {
            Some(download) => download,
            None => {
                let bytes = if let Route::Pack { bytes, .. } = step.route { bytes } else { 0 };
                self.0.context.reserve.admit(bytes.saturating_mul(DISK_BYTES_PER_PACK_BYTE))?;
                let step = step.clone();
                self.offload_in(turn, region, |_, region| region.begin(step)).await?
            }
        };
        loop {
            let part = match download.next(source).await {
                Ok(part) => part,
                Err(error @ cellsync_replica::Error::Source(_)) => {
                    held(turn).work.insert(region.name.clone(), (step, download));
                    return Err(error.into());
                }
                Err(error @ cellsync_replica::Error::Index(_)) => return Err(error.into()),
                Err(error) => {
                    self.offload_in(turn, region, |_, region| region.abandon()).await;
                    return Err(error.into());
                }
            };
            let may_follow_restore = step.restored || step.route == Route::Compare;
            let (is_last, step) = (part.is_last(), step.clone());
            self.offload_in(turn, region, move |_, region| region.install(&step, part, true))
                .await??;
            if is_last {
                if may_follow_restore {
                    self.doubt_former_regions();
                }
                return Ok(());
            }
        }
    }

    /// Lets go of the regions that the device has left, once its new ones are complete.
    async fn leave_former_regions(&self, turn: &mut Option<Turn>) -> Result<()> {
        let (regions, versions) =
            (self.0.regions.load_full(), self.0.context.view.load().versions.clone());
        if regions.assigned().iter().all(|region| versions.contains_key(&*region.name)) {
            for region in regions.former().iter().filter(|region| region.has_remains()) {
                held(turn).work.remove(&region.name);
                self.offload_in(turn, region, |_, region| region.leave()).await?;
            }
        }
        Ok(())
    }
}

fn held(turn: &mut Option<Turn>) -> &mut Lane<Downloads> {
    turn.as_mut().expect("a turn is lent out only during an await")
}
