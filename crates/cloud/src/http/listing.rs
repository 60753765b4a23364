//! Listing and counting a region's records.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use cellsync_admin::{Count, Counts, List, Listed, ListedRecord, ValueCount};
use cellsync_server::{Json, MAX_SEARCH_BYTES, Payload, parse, read_body};

use super::auth::Access;
use super::feed::OTHER_BYTES;
use super::regions::{caught_up, hold_filter};
use super::replies::ReplyRoom;
use super::{Answer, RegionName, Shared, page_size};

pub(super) async fn list(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(room): Extension<ReplyRoom>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Json<Listed>> {
    let body = read_body(body, MAX_SEARCH_BYTES).await?;
    let _filter = hold_filter(&room, access.control(), &body)?;
    let List { filter, after, limit } = parse(&body)?;
    let limit = page_size(limit)?;
    let (head, published) = caught_up(&cloud, access.control(), &region).await?;
    let _room = cloud.work.reserve(&access.account(), &region, limit * OTHER_BYTES).await;
    let (version, mut records) = match published {
        // One more shows whether the page is the last.
        Some((served, _)) => {
            served.publication.list(filter.unwrap_or_default(), after, limit + 1).await?
        }
        None => (head.state.version, Vec::new()),
    };
    let next = (records.len() > limit).then(|| records[limit - 1].0.clone());
    records.truncate(limit);
    let listed = |(id, payload)| ListedRecord { id, payload: Payload(payload) };
    Ok(Json(Listed { version, records: records.into_iter().map(listed).collect(), next }))
}

pub(super) async fn count(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(room): Extension<ReplyRoom>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Json<Counts>> {
    let body = read_body(body, MAX_SEARCH_BYTES).await?;
    let _filter = hold_filter(&room, access.control(), &body)?;
    let Count { filter, by } = parse(&body)?;
    let (head, published) = caught_up(&cloud, access.control(), &region).await?;
    let (version, (count, groups)) = match published {
        Some((served, _)) => served.publication.count(filter.unwrap_or_default(), by).await?,
        None => (head.state.version, Default::default()),
    };
    let group = |(value, count)| ValueCount { value: Payload(value), count };
    Ok(Json(Counts { version, count, groups: groups.into_iter().map(group).collect() }))
}
