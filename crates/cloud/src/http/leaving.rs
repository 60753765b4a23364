//! Ending a move whose tablet never reports its arrival, and so would read its old regions for good.
//!
//! The time counts from the tablet's first use of them since its reassignment, as it may have been
//! offline for any time before that.

use std::time::Duration;

use object_store::path::Path;

use super::auth::Access;
use super::sync::note_move;
use crate::control::{Control, Edit, MoveEdit};
use crate::node::Cloud;
use crate::{Error, Result};

/// How long a device may go on reading the regions that it is leaving.
const TIME_TO_LEAVE: Duration = Duration::from_hours(30 * 24);

/// Whether a device is leaving `region`, and has had its time for that. It is then ordered to drop it.
pub(super) async fn has_overstayed(cloud: &Cloud, access: &Access, region: &str) -> bool {
    let name = &access.device;
    let Some(slot) = access.control().move_out_of(name, region) else { return false };
    match time_spent_leaving(cloud, name, slot).await {
        Ok(time) if time >= TIME_TO_LEAVE => {
            let end = |control: &Control| {
                let is_same_move = control.move_out_of(name, region) == Some(slot);
                is_same_move.then(|| Edit::Move(name.clone(), MoveEdit::DropFirst))
            };
            note_move(cloud, access, end).await;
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
