//! The ids that two folders of one name have written without knowing of each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use cellsync_admin::{Conflict, ConflictPage};
use cellsync_protocol::v2::{self, ConflictCheck};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, capture_id, split_capture_id};
use cellsync_region::Folder;
use cellsync_server::{Json, Query};
use chrono::DateTime;
use serde::Deserialize;
use tokio::time::timeout;

use super::auth::Access;
use super::regions::existing;
use super::{Answer, RegionName, Shared};
use crate::node::Cloud;
use crate::{Error, Result};

const PAGE: usize = 1000;
/// A device's new writes wait behind its check, so after this long it is told to ask again later.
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
        Box::pin(served.replay.open_conflicts(&head, after.as_deref(), PAGE)).await?;
    let listed = |it: cellsync_region::Conflict| Conflict {
        time: DateTime::from_timestamp_millis(it.logged_unix_ms as i64),
        id: it.id,
    };
    Ok(Json(ConflictPage { conflicts: open.into_iter().map(listed).collect(), next }))
}

/// Answers a device's `check`, unless that fails for now.
pub(super) async fn find(
    cloud: &Cloud,
    access: &Access,
    check: Option<&ConflictCheck>,
) -> Answer<Option<Vec<v2::Conflict>>> {
    let Some(check @ ConflictCheck { accounted, keys, own, unheard }) = check else {
        return Ok(None);
    };
    if accounted.len().max(keys.len()).max(own.len()).max(unheard.len()) > MAX_UPLOAD_STREAMS {
        let cause = format!("a list in its check may have {MAX_UPLOAD_STREAMS} items at most");
        return Err(Error::Invalid(cause).into());
    }
    let found = timeout(PATIENCE, Box::pin(search(cloud, access, check))).await;
    let found = found.unwrap_or_else(|_| Err(Error::Unavailable("it took too long".into())));
    let warn = |error: &Error| {
        tracing::warn!(device = access.device, %error, "a search for conflicts is put off");
    };
    Ok(found.inspect_err(warn).ok())
}

async fn search(
    cloud: &Cloud,
    access: &Access,
    check: &ConflictCheck,
) -> Result<Vec<v2::Conflict>> {
    let (control, device) = (access.control(), access.enrolment());
    let ids = BTreeSet::from_iter(check.keys.iter().map(|key| capture_id(&access.device, key)));
    let own = BTreeMap::from_iter(check.own.iter().map(|write| (write.stream, write.seq)));
    let time_floor = control.history().map_or(0, |it| it.time_floor_of(&access.device));
    let mut all = Vec::new();
    for (region, accounted_slot) in BTreeMap::from_iter(check.accounted.iter().cloned()) {
        if !device.writes(&region) || !control.regions.contains(&region) {
            continue;
        }
        let (served, head) = (cloud.served(control, &region)?, cloud.region(&region).head().await?);
        // Where it reads the region, receipts tell it of any winner.
        let published = (!device.reads(&region)).then(|| served.clone());
        let folder = Folder { accounted_slot, own: &own, time_floor, unheard: &check.unheard };
        for found in served.replay.find_conflicts(&ids, &folder, &head, published).await? {
            let Some((_, key)) = split_capture_id(&found.id) else { continue };
            let (write, has_lost) = (found.write, found.has_lost);
            all.push(v2::Conflict { write, key: key.into(), region: region.clone(), has_lost });
        }
    }
    Ok(all)
}
