//! What every reply in format 2 tells a device about the cloud and about itself.

use std::cmp::Reverse;

use cellsync_protocol::MAX_UPLOAD_STREAMS;
use cellsync_protocol::v2::{LogPosition, Standing, Witness};
use cellsync_server::ApiError;

use super::Answer;
use super::auth::Access;
use crate::control::Control;
use crate::node::Cloud;

/// A survey must fit a small budget, so it has witnesses only of the former regions that were written last.
const MAX_FORMER_WITNESSES: usize = 8;

/// Gives a store of release 0.2.0 the history that requests in format 2 need.
/// It comes before such a request is relayed, and after its token was found likely to be good.
pub(super) async fn require_history(cloud: &Cloud) -> Answer<()> {
    if cloud.control.seen().is_some_and(|tip| tip.state.history().is_some()) {
        return Ok(());
    }
    Ok(Box::pin(cloud.require_history()).await.map(drop)?)
}

/// Refuses a device's request if its witnesses prove that the store has gone back.
pub(super) async fn check_witnesses(cloud: &Cloud, witnesses: &[Witness]) -> Answer<()> {
    if witnesses.len() > MAX_UPLOAD_STREAMS {
        return Err(ApiError::invalid(format!(
            "it may have {MAX_UPLOAD_STREAMS} witnesses at most"
        )));
    }
    Ok(Box::pin(cloud.check_witnesses(witnesses)).await?)
}

/// The standing of a reply that rests on some regions. Each comes with the end of its log and the
/// highest time of the device's own writes there. `dates` has each one's `latest_slot_ms` and `dated_after_ms`.
pub(super) fn standing<'a>(
    cloud: &Cloud,
    access: &Access,
    regions: impl Iterator<Item = (&'a str, LogPosition, u64)>,
    dates: impl Iterator<Item = (u64, Option<u64>)> + Clone,
) -> Answer<Standing> {
    let gone_back = || ApiError::unavailable("the store has lost the end of a log");
    let (history, device) = (access.control().history().ok_or_else(gone_back)?, access.enrolment());
    let former_regions = device.write_regions().iter().filter(|&it| *it != device.regions[0]);
    let (store_ms, node_ms) = (cloud.context.steady_unix_ms(), cloud.context.host.clock.unix_ms());
    let mut standing = Standing {
        history: history.id,
        witnesses: Vec::new(),
        regions: device.regions.clone(),
        former_regions: former_regions.cloned().collect(),
        highest_time: 0,
        time_floor: history.time_floor_of(&access.device),
        store_ms,
        node_ms: (node_ms.abs_diff(store_ms) > Standing::CLOCKS_AGREE_MS).then_some(node_ms),
        latest_slot_ms: None,
        last_write_slot: None,
        has_arrived: access.control().has_arrived(&access.device).then_some(true),
        dated_after_ms: dates.clone().try_fold(0, |last, (_, ms)| Some(ms?.max(last))),
        drop_first: access.control().drops_first(&access.device),
    };
    standing.latest_slot_ms =
        dates.map(|(ms, _)| ms).max().filter(|&ms| ms > standing.calendar_ms());
    let mut regions = Vec::from_iter(regions);
    standing.highest_time = regions.iter().map(|&(.., time)| time).max().unwrap_or(0);
    let most = device.regions.len() + MAX_FORMER_WITNESSES;
    if regions.len() > most {
        let is_assigned = |region| device.regions.iter().any(|it| it == region);
        regions.sort_by_key(|&(region, _, time)| Reverse((is_assigned(region), time)));
    }
    for (region, position, _) in regions.into_iter().take(most) {
        standing.witnesses.extend(Control::witness(access.control_tip(), region, position));
    }
    Ok(standing)
}
