//! Telling whether a tablet may still be sending the writes that a restore has lost.
//!
//! Its frames don't say whether they were sent before. But it sends its writes in order. A poll may name the
//! last that is lost, and all have come once it polls with nothing pending. `resent/DEVICE` notes both.

use std::time::Duration;

use cellsync_protocol::v1::Position;
use cellsync_protocol::v2::WriteId;
use cellsync_region::Loss;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::http::auth::Access;
use crate::node::Cloud;
use crate::{Error, Result};

/// How long a tablet is given from its first poll, as a write that it can't send stays pending for good.
const TIME_TO_RESEND: Duration = Duration::from_hours(24);

/// What a tablet's polls have shown since a restore.
#[derive(Serialize, Deserialize)]
enum Note {
    /// A region has lost its writes up to this one.
    LostThrough(String, WriteId),
    /// Its writes count as new from this time of the store.
    NewFrom(u64),
}

/// The loss that a device's next writes to `region` may be from.
pub(super) async fn open_loss(
    cloud: &Cloud,
    control: &Control,
    region: &str,
    device: &str,
) -> Result<Option<Loss>> {
    let Some(loss) = recent_loss(cloud, control, device) else { return Ok(None) };
    Ok(match read_note(cloud, device, loss).await? {
        Some(Note::NewFrom(ms)) if ms <= cloud.context.steady_unix_ms() => None,
        Some(Note::LostThrough(name, last)) if name == region => {
            let log = cloud.region(region);
            let mark = log.marks(log.head().await?, device, &[last.stream]).await?[0];
            (mark < last.seq).then_some(Loss { last_write: Some(last), ..loss })
        }
        _ => Some(loss),
    })
}

/// Takes in a poll of a device's first region. The device has so many writes `pending`, and the region
/// may have `lost` the last that it saw confirmed.
pub(super) async fn note_poll(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    pending: u64,
    lost: Option<Position>,
) -> Result<()> {
    let device = &access.device;
    let Some(loss) = recent_loss(cloud, access.control(), device) else { return Ok(()) };
    let end_ms = match pending {
        0 => 0,
        _ => cloud.context.steady_unix_ms() + TIME_TO_RESEND.as_millis() as u64,
    };
    let note = match (lost, read_note(cloud, device, loss).await?) {
        (Some(Position { stream, seq }), _) => {
            Note::LostThrough(region.into(), WriteId { stream, seq })
        }
        (None, Some(Note::NewFrom(noted))) if noted <= end_ms => return Ok(()),
        (None, Some(Note::LostThrough(..))) if pending > 0 => return Ok(()),
        (None, _) => Note::NewFrom(end_ms),
    };
    cloud.context.store.put_value(&path(device), &(loss.version, note)).await
}

/// No tablet's writes count as resent for ever, as no backup has the notes.
fn recent_loss(cloud: &Cloud, control: &Control, device: &str) -> Option<Loss> {
    control.loss_of(device).filter(|loss| loss.is_recent(cloud.context.steady_unix_ms()))
}

async fn read_note(cloud: &Cloud, device: &str, loss: Loss) -> Result<Option<Note>> {
    match cloud.context.store.get_value::<(u64, Note)>(&path(device)).await {
        Ok(Some((version, note))) if version == loss.version => Ok(Some(note)),
        Ok(_) | Err(Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

fn path(device: &str) -> Path {
    Path::from_iter(["resent", device])
}
