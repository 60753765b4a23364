//! The ids that two folders of one name have written without knowing of each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use cellsync_admin::{Conflict, ConflictPage};
use cellsync_protocol::v2::{self, Comparison, ConflictCheck, WriteId};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, StreamId, capture_id, split_capture_id};
use cellsync_region::Folder;
use cellsync_server::{ApiError, Json, Query};
use chrono::DateTime;
use serde::Deserialize;
use tokio::time::timeout;

use super::auth::Access;
use super::regions::existing;
use super::{Answer, RegionName, Shared};
use crate::node::Cloud;
use crate::{Error, Result};

const PAGE: usize = 1000;
/// A device's new writes wait behind its check, so after this long it is told to try again.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub(super) struct Page {
    after: Option<String>,
}

pub(super) async fn list(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(Page { after }): Query<Page>,
) -> Answer<Json<ConflictPage>> {
    let head = cloud.existing_region(access.control(), &region).await?;
    let Some(served) = existing(&cloud, access.control(), &region)? else {
        return Ok(Json(ConflictPage::default()));
    };
    let (open, next) =
        Box::pin(served.replay.open_conflicts(&head, after.as_deref(), PAGE, &served)).await?;
    let listed = |it: cellsync_region::Conflict| Conflict {
        time: DateTime::from_timestamp_millis(it.logged_unix_ms as i64),
        id: it.id,
    };
    Ok(Json(ConflictPage { conflicts: open.into_iter().map(listed).collect(), next }))
}

type Findings = (Vec<v2::Conflict>, Vec<Comparison>);

/// Answers a device's `check`. One that fails gets 503, so that no sync ends with a conflict unlisted.
/// No retry mends a damaged log, so that gives no answer, and the device asks again in its next sync.
pub(super) async fn find(
    cloud: &Cloud,
    access: &Access,
    check: Option<&ConflictCheck>,
) -> Answer<Option<Findings>> {
    let Some(check) = check else { return Ok(None) };
    let ConflictCheck { accounted, keys, own, unheard, known_versions, compared, streams } = check;
    let of_regions = accounted.len().max(known_versions.len()).max(compared.len());
    let of_writes = keys.len().max(own.len()).max(unheard.len()).max(streams.len());
    if of_regions.max(of_writes) > MAX_UPLOAD_STREAMS {
        let cause = format!("a list in its check may have {MAX_UPLOAD_STREAMS} items at most");
        return Err(Error::Invalid(cause).into());
    }
    let search = async {
        Ok((check_keys(cloud, access, check).await?, compare(cloud, access, check).await?))
    };
    let found = timeout(PATIENCE, Box::pin(search)).await;
    let found = found.unwrap_or_else(|_| Err(Error::Unavailable("it took too long".into())));
    found.map(Some).or_else(|error| {
        tracing::warn!(device = access.device, %error, "a search for conflicts has failed");
        match error {
            Error::Damaged(_) => Ok(None),
            _ => {
                Err(ApiError::unavailable(format!("the search for conflicts has failed: {error}")))
            }
        }
    })
}

async fn check_keys(
    cloud: &Cloud,
    access: &Access,
    check: &ConflictCheck,
) -> Result<Vec<v2::Conflict>> {
    let (control, mut all) = (access.control(), Vec::new());
    let ids = BTreeSet::from_iter(check.keys.iter().map(|key| capture_id(&access.device, key)));
    let own = by_stream(&check.own);
    let known_versions = BTreeMap::from_iter(check.known_versions.iter().cloned());
    for (region, accounted_slot) in written(access, &check.accounted) {
        let (served, head) = (cloud.served(control, &region)?, cloud.region(&region).head().await?);
        let times = cloud.highest_times(control, [&access.device], Some(&region)).await?;
        let folder = Folder {
            accounted_slot,
            known_version: known_versions.get(&region).copied().unwrap_or(0),
            own: &own,
            time_floor: times[&access.device].floor,
            unheard: &check.unheard,
            deletes_elsewhere: times[&access.device].deletes_elsewhere,
            has_left: !access.enrolment().reads(&region),
        };
        for found in served.replay.find_conflicts(&ids, &folder, &head, &served).await? {
            let Some((_, key)) = split_capture_id(&found.id) else { continue };
            let (write, has_lost) = (found.write, found.has_lost);
            all.push(v2::Conflict { write, key: key.into(), region: region.clone(), has_lost });
        }
    }
    Ok(all)
}

async fn compare(cloud: &Cloud, access: &Access, check: &ConflictCheck) -> Result<Vec<Comparison>> {
    let (own, mut all) = (by_stream(&check.streams), Vec::new());
    for (region, asked) in written(access, &check.compared) {
        let served = cloud.served(access.control(), &region)?;
        let (head, place) = (served.log().head().await?, (&*access.device, &*region));
        all.push(served.replay.compare_adds(place, &own, asked, &head, &served).await?);
    }
    Ok(all)
}

/// Those of some regions that exist, and that the device writes to.
fn written<T: Clone>(access: &Access, regions: &[(String, T)]) -> BTreeMap<String, T> {
    let is_written = |(region, _): &&(String, T)| {
        access.enrolment().writes(region) && access.control().regions.contains(region)
    };
    regions.iter().filter(is_written).cloned().collect()
}

fn by_stream(writes: &[WriteId]) -> BTreeMap<StreamId, u64> {
    writes.iter().map(|write| (write.stream, write.seq)).collect()
}
