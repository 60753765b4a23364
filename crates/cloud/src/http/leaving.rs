//! Resuming a move whose tablet has yet to arrive, and ending one whose tablet never reports that, and so
//! would read its old regions for good.
//!
//! The time counts from the tablet's first use of them since its reassignment, as it may have been
//! offline for any time before that.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use cellsync_protocol::Held;
use object_store::path::Path;
use tokio::time::timeout;

use super::Answer;
use super::auth::{Access, Need};
use crate::node::{Cloud, MoveNote, Sign};
use crate::{Error, Result};

/// How long a device may go on reading the regions that it is leaving.
const TIME_TO_LEAVE: Duration = Duration::from_hours(30 * 24);
/// How long a request waits for the control log, if its answer doesn't rest on that.
const LOG_PATIENCE: Duration = Duration::from_secs(1);

/// Has what a request shows of a device's move logged, if that is news. A failure fails no request, as the
/// next one tries again.
pub(super) async fn note_move(cloud: &Arc<Cloud>, access: &Access, region: &str, sign: Sign) {
    if let Some(note) = MoveNote::new(access.control(), &access.device, region, sign) {
        _ = Box::pin(timeout(LOG_PATIENCE, cloud.log_move(note))).await;
    }
}

/// Has `region` served again to a device that `holds` a version of it, if the device has yet to get the
/// regions that replace it. One that should have dropped it is told so again. Either way it returns the
/// device's new access.
pub(super) async fn resume_move(
    cloud: &Arc<Cloud>,
    access: &Access,
    region: &str,
    headers: &HeaderMap,
    holds: Option<Held>,
) -> Answer<Option<Access>> {
    let name = &access.device;
    let resumes = access.control().resumed_move(name, region).is_some()
        && is_published(cloud, access, region, holds).await?;
    let sign = Sign::Lingers { holds: resumes };
    let Some(note) = MoveNote::new(access.control(), name, region, sign) else { return Ok(None) };
    cloud.log_move(note).await?;
    Access::likely(cloud, Need::Token, headers).await.map(Some)
}

/// Whether a device `holds` a version that only a reader of `region` can name.
async fn is_published(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    holds: Option<Held>,
) -> Result<bool> {
    let Some(held) = holds.filter(|held| held.version > 0) else { return Ok(false) };
    let served = cloud.served(access.control(), region)?;
    match served.publication.has_version(held.version, Some(held.digest)).await {
        // A device must be able to leave a region that is damaged.
        Err(Error::Damaged(_)) => Ok(false),
        is_published => is_published,
    }
}

/// Whether a device is leaving `region`, and has had its time for that. It is then ordered to drop it.
pub(super) async fn has_overstayed(cloud: &Arc<Cloud>, access: &Access, region: &str) -> bool {
    let name = &access.device;
    let Some(slot) = access.control().move_out_of(name, region) else { return false };
    match time_spent_leaving(cloud, name, slot).await {
        Ok(time) if time >= TIME_TO_LEAVE => {
            note_move(cloud, access, region, Sign::Overstayed { slot }).await;
            true
        }
        Ok(_) => false,
        // It mustn't keep deletes from a tablet, and the next request tries again.
        Err(error) => {
            tracing::warn!(device = name, %error, "the age of a move is not known");
            false
        }
    }
}

/// The time since any node was first asked this about the move that began in `slot`.
async fn time_spent_leaving(cloud: &Cloud, device: &str, slot: u64) -> Result<Duration> {
    let (store, path) = (&cloud.context.store, Path::from_iter(["leaving", device]));
    let now_ms = cloud.context.steady_unix_ms();
    match store.get_value::<(u64, u64)>(&path).await {
        Ok(Some((of_slot, since_ms))) if of_slot == slot => {
            Ok(Duration::from_millis(now_ms.saturating_sub(since_ms)))
        }
        Ok(_) | Err(Error::Damaged(_)) => {
            store.put_value(&path, &(slot, now_ms)).await.map(|()| Duration::ZERO)
        }
        Err(error) => Err(error),
    }
}
