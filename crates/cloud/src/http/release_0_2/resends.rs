//! Telling whether a tablet may still be sending the writes that a restore has lost.
//!
//! Its frames don't say whether they were sent before. But it sends its writes in order, so the lost
//! ones have all come once it polls with nothing pending. That is noted in `resent/DEVICE`.

use std::time::Duration;

use cellsync_protocol::v2::TIME_UNITS_PER_MS;
use cellsync_region::Loss;
use object_store::path::Path;

use crate::control::Control;
use crate::node::Cloud;
use crate::{Error, Result};

/// How long a tablet is given from its first poll, as a write that it can't send stays pending for good.
const TIME_TO_RESEND: Duration = Duration::from_hours(24);
/// How long after a restore any tablet's writes may count as resent, as no backup has the notes.
const LONGEST_WAIT: Duration = Duration::from_hours(30 * 24);

/// The loss that a device's next writes may be from.
pub(super) async fn open_loss(cloud: &Cloud, control: &Control, device: &str) -> Result<Option<Loss>> {
    let Some(loss) = recent_loss(cloud, control, device) else { return Ok(None) };
    let end_ms = noted_end(cloud, device, loss).await?;
    Ok(end_ms.is_none_or(|end_ms| cloud.context.steady_unix_ms() < end_ms).then_some(loss))
}

/// Takes in a poll of a device that knows what the cloud lacks, and has so many writes `pending`.
pub(super) async fn note_poll(
    cloud: &Cloud,
    control: &Control,
    device: &str,
    pending: u64,
) -> Result<()> {
    let Some(loss) = recent_loss(cloud, control, device) else { return Ok(()) };
    let end_ms = match pending {
        0 => 0,
        _ => cloud.context.steady_unix_ms() + TIME_TO_RESEND.as_millis() as u64,
    };
    if noted_end(cloud, device, loss).await?.is_none_or(|noted| end_ms < noted) {
        cloud.context.store.put_value(&path(device), &(loss.version, end_ms)).await?;
    }
    Ok(())
}

fn recent_loss(cloud: &Cloud, control: &Control, device: &str) -> Option<Loss> {
    control.loss_of(device).filter(|loss| {
        let age_ms = cloud.context.steady_unix_ms().saturating_sub(loss.version / TIME_UNITS_PER_MS);
        Duration::from_millis(age_ms) < LONGEST_WAIT
    })
}

/// The store's time from which a device's writes count as new.
async fn noted_end(cloud: &Cloud, device: &str, loss: Loss) -> Result<Option<u64>> {
    match cloud.context.store.get_value::<(u64, u64)>(&path(device)).await {
        Ok(Some((version, end_ms))) if version == loss.version => Ok(Some(end_ms)),
        Ok(_) | Err(Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

fn path(device: &str) -> Path {
    Path::from_iter(["resent", device])
}
