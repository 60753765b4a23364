//! Hearing the cloud's orders while a download is under way or stuck.
//!
//! Only a poll brings an order to wipe or to change regions, and a step is finished before the next
//! ordinary poll. That may take hours, or for ever on a full disk. So polls also go beside a step.

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::v2::Standing;
use cellsync_protocol::{Next, Step};
use cellsync_replica::FirstRecords;
use http::StatusCode;
use tokio::time::{Instant, sleep_until};

use crate::budget::Budget;
use crate::decide::Answer;
use crate::download::PollKind;
use crate::failure::Failure;
use crate::{Region, Syncer, Tablet};

/// The longest that a region which is being downloaded goes without a poll.
const ORDER_INTERVAL: Duration = Duration::from_secs(30);
/// The same for a pack, while the answers to uploads show that there is no order. Each such poll needs
/// a third connection, and would only tell the cloud how the device is.
const REPORT_INTERVAL: Duration = Duration::from_secs(120);

/// What can't wait for the end of a step.
#[derive(Debug)]
pub enum Order {
    Wipe,
    /// The device has other regions now, or must let go of its former ones.
    Assign(Standing),
    /// The step is no longer worth finishing.
    Abandon,
    /// The first records are to be brought up to this later step's version.
    RenewFirstRecords(Step),
}

impl<T: Tablet> Syncer<T> {
    /// Polls now and then, until the cloud has an order.
    pub(crate) async fn until_order(
        &self,
        region: &Arc<T::Region>,
        first: FirstRecords,
        is_pack: bool,
        budget: &Budget,
    ) -> Order {
        let mut due = self.orders_due(region);
        loop {
            sleep_until(due).await;
            if let Some(later) = self.postponed_poll(region).filter(|_| is_pack) {
                due = later;
                continue;
            }
            if let Some(order) = self.ask_for_order(region, false, first, budget).await {
                return order;
            }
            due = Instant::now() + ORDER_INTERVAL;
        }
    }

    /// Polls if a turn that `began` then has ended in a `failure` which may keep polls away.
    pub(crate) async fn order_after(
        &self,
        region: &Arc<T::Region>,
        failure: &Failure,
        began: Instant,
        first: FirstRecords,
        budget: &Budget,
    ) -> Option<Order> {
        let is_due = match failure {
            Failure::Local(_) => self.last_poll(region) <= Some(began),
            // The next turn polls anyway, unless a survey has to come first.
            Failure::Gone if !self.surveyed.lock().is_void() => false,
            Failure::Cut(_) if self.postponed_poll(region).is_some() => false,
            _ => self.orders_due(region) <= Instant::now(),
        };
        let is_stuck = matches!(
            failure,
            Failure::Local(_) | Failure::Status { status: StatusCode::INTERNAL_SERVER_ERROR, .. }
        );
        if is_due { self.ask_for_order(region, is_stuck, first, budget).await } else { None }
    }

    /// When a poll that is due now is due instead, if an upload's answer has stood in for it.
    fn postponed_poll(&self, region: &T::Region) -> Option<Instant> {
        let (polled, answered) = (self.last_poll(region)?, (*self.had_no_order_at.lock())?);
        let due = (answered + ORDER_INTERVAL).min(polled + REPORT_INTERVAL);
        (due > Instant::now()).then_some(due)
    }

    fn last_poll(&self, region: &T::Region) -> Option<Instant> {
        self.polled_at.lock().get(region.name()).copied()
    }

    /// Each region has its own time, as its polls also tell the cloud how far its download has got.
    fn orders_due(&self, region: &T::Region) -> Instant {
        self.last_poll(region).map_or_else(Instant::now, |then| then + ORDER_INTERVAL)
    }

    async fn ask_for_order(
        &self,
        region: &Arc<T::Region>,
        is_stuck: bool,
        first: FirstRecords,
        budget: &Budget,
    ) -> Option<Order> {
        // A device that can't tell how it stands must hear of a wipe all the same.
        let (cursor, health) =
            self.offload(region, |tablet, region| (region.cursor(), tablet.health())).await;
        let cursor = cursor.unwrap_or_default();
        let poll = self.poll_with(region, &cursor, health.unwrap_or_default(), budget);
        let pending = cursor.pending.as_ref().map(|step| step.target.version);
        let kind = pending.map_or(PollKind::Plain, |pending| PollKind::Beside { pending });
        let Answer::Reply(reply) = self.poll(region, &poll, kind, budget).await.ok()? else {
            return Some(Order::Wipe);
        };
        if self.calls_for_assigning(&reply.standing) {
            return Some(Order::Assign(reply.standing));
        }
        let is_in_the_way = is_stuck && cursor.has_other_route(&reply.next);
        if is_in_the_way || cursor.is_overtaken_by(&reply.next) {
            return Some(Order::Abandon);
        }
        let (Some(pending), Next::Step(next)) = (cursor.pending, reply.next) else { return None };
        if next.first.is_some() && next.first != pending.first {
            return Some(Order::Abandon);
        }
        let is_later = matches!(first, FirstRecords::At(version) if version < next.target.version);
        // Records that came first go on getting their deletes, even if the filter has been withdrawn.
        is_later.then_some(Order::RenewFirstRecords(Step { first: pending.first, ..next }))
    }

    /// Whether the device has other regions than the cloud says, or searches any that it should drop.
    pub(crate) fn calls_for_assigning(&self, standing: &Standing) -> bool {
        let regions = self.tablet.regions();
        !regions.assigned().iter().map(|region| &**region.name()).eq(&standing.regions)
            || (standing.drop_first && regions.former().iter().any(|region| region.is_searched()))
    }
}
