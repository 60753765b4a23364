//! Telling a device which of its writes another folder of its name has overruled.
//!
//! Receipts mostly do that. But a held add makes none, and none come from a region that it has left.

use std::time::Duration;

use cellsync_protocol::capture_id;
use cellsync_protocol::v2::{self, Frame, Scope, Timestamp, WriteId};
use cellsync_region::PublishedIds;
use futures::future::join_all;
use tokio::time::timeout;

use super::Chunk;
use crate::Result;
use crate::http::auth::Access;

/// The writes are logged already, so their confirmation waits no longer than this.
const PATIENCE: Duration = Duration::from_secs(3);

/// Those of a chunk's writes that lose in any of these `regions`.
pub(super) async fn find(chunk: &Chunk<'_>, access: &Access, regions: Vec<&str>) -> Vec<WriteId> {
    let searches = regions.into_iter().map(|it| timeout(PATIENCE, find_in(chunk, access, it)));
    let mut overruled = Vec::new();
    for outcome in join_all(Vec::from_iter(searches)).await {
        match outcome {
            Ok(Ok(writes)) => overruled.extend(writes),
            _ => tracing::warn!(device = access.device, "overruled writes may go uncounted"),
        }
    }
    overruled
}

async fn find_in(chunk: &Chunk<'_>, access: &Access, region: &str) -> Result<Vec<WriteId>> {
    let mut writes = Vec::new();
    for frame in chunk.frames.iter().filter_map(|sealed| v2::open::<Frame>(sealed).ok()) {
        if frame.scope == Scope::WriteRegions || region == chunk.region {
            writes.extend((frame.first.seq..).zip(&frame.writes).map(|(seq, write)| {
                let id = capture_id(&access.device, &write.key);
                (WriteId { seq, ..frame.first }, id, frame.timestamp(write))
            }));
        }
    }
    if writes.is_empty() {
        return Ok(Vec::new());
    }
    // Of several writes to one id, only the last can count.
    writes.sort_unstable_by(|(_, a, early), (_, b, late)| a.cmp(b).then(late.cmp(early)));
    writes.dedup_by(|(_, a, _), (_, b, _)| a == b);
    let served = chunk.cloud.served(access.control(), region)?;
    let head = chunk.cloud.region(region).head().await?;
    let ids = writes.iter().map(|(_, id, _)| id.clone()).collect();
    let logged = served.replay.highest_timestamps(&ids, &head).await?;
    // The log forgets a write after a while, and the publisher doesn't.
    let mut published = Vec::new();
    if access.enrolment().regions.iter().all(|it| it != region) {
        let just_above =
            writes.iter().map(|(_, id, it)| (id.clone(), Timestamp::of_cloud(it.time)));
        let just_above = just_above.collect();
        published = served.beaten(head.state.version, just_above).await?;
        published.sort_unstable();
    }
    writes.retain(|(_, id, it)| logged.get(id) > Some(it) || published.binary_search(id).is_ok());
    Ok(writes.into_iter().map(|(write, ..)| write).collect())
}
