//! A device's polls and downloads.

use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum_extra::TypedHeader;
use axum_extra::headers::{
    AcceptRanges, CacheControl, ContentRange, ETag, HeaderMapExt, IfNoneMatch, IfRange, Range,
};
use bytes::Bytes;
use cellsync_protocol::{Digest, Next, Poll, PollReply, Resource, open, routes, seal};
use cellsync_server::ApiError;
use serde::Deserialize;

use super::auth::Access;
use super::{Answer, RegionName, Shared};
use crate::node::Cloud;
use crate::node::health::Report;

/// How long a poll waits for the head to be published. That usually saves it a second poll.
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);
const PACK_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// A successful answer of the sync protocol.
pub(super) fn reply(bytes: impl Into<Bytes>) -> Response {
    ([(CONTENT_TYPE, routes::CONTENT_TYPE)], bytes.into()).into_response()
}

pub(super) async fn poll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    body: Bytes,
) -> Answer<Response> {
    let poll: Poll = open(&body).map_err(ApiError::invalid)?;
    let (name, device) = (&access.device, access.enrolment());
    let mut answer = PollReply {
        nonce: poll.nonce,
        assigned: device.regions.clone(),
        head: 0,
        keep_captures: u64::MAX,
        lost_writes: false,
        next: Next::Unassigned,
    };
    if !device.reads(&region) && !device.writes(&region) {
        return Ok(reply(seal(&answer)));
    }
    let served = cloud.served(access.control(), &region)?;
    let head = served.log().head_in_turn().await?;
    (answer.head, answer.keep_captures) = (head.state.version, head.state.keep_captures);
    if let Some(confirmed) = poll.confirmed {
        answer.lost_writes =
            served.log().marks(head, name, &[confirmed.stream]).await?[0] < confirmed.seq;
    }
    if device.reads(&region) {
        if let Ok(published) =
            tokio::time::timeout(PUBLISH_PATIENCE, served.publish(answer.head)).await
        {
            published?;
        }
        answer.next = served.publication.next(name, &poll, answer.head).await?;
        let report = Report {
            unix_ms: cloud.context.host.clock.unix_ms(),
            holds: poll.holds.map(|held| held.version),
            in_step: answer.next == Next::InStep,
            forked: answer.next == Next::Forked,
            health: poll.health,
        };
        cloud.health.record(name, &region, report);
    }
    Ok(reply(seal(&answer)))
}

#[derive(Deserialize)]
pub(super) struct Offset {
    offset: usize,
}

pub(super) async fn fetch(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    query: Result<Query<Offset>, QueryRejection>,
    asked: HeaderMap,
    body: Bytes,
) -> Answer<Response> {
    let (offset, resource) = (query?.offset, open(&body).map_err(ApiError::invalid)?);
    let bytes = read(&cloud, &access, &region, &resource).await?;
    if offset > bytes.len() {
        return Err(ApiError::gone("the offset is past the end of the download"));
    }
    let nonce =
        asked.get(routes::NONCE_HEADER).map(|nonce| [(routes::NONCE_HEADER, nonce.clone())]);
    Ok((nonce, reply(bytes.slice(offset..))).into_response())
}

pub(super) async fn pack(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    path: Result<Path<(String, String)>, PathRejection>,
    asked: HeaderMap,
) -> Answer<Response> {
    let Path((region, digest)) = path?;
    let digest: Digest = digest.parse().map_err(|_| ApiError::invalid("that is no pack's name"))?;
    let bytes = read(&cloud, &access, &region, &Resource::Pack(digest)).await?;
    let tag: ETag = format!("\"{digest}\"").parse().expect("hexadecimal digits make a tag");
    // Only those who may read the region learn its packs' names, so a proxy may share them.
    let caching = CacheControl::new().with_public().with_max_age(PACK_LIFETIME).with_immutable();
    let headers =
        (TypedHeader(tag.clone()), TypedHeader(caching), TypedHeader(AcceptRanges::bytes()));
    if asked.typed_get::<IfNoneMatch>().is_some_and(|held| !held.precondition_passes(&tag)) {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }
    let changed =
        asked.typed_get::<IfRange>().is_some_and(|held| held.is_modified(Some(&tag), None));
    let Some(range) = asked.typed_get::<Range>().filter(|_| !changed) else {
        return Ok((headers, reply(bytes)).into_response());
    };
    let len = bytes.len() as u64;
    let Some(span) = first_span(&range, len) else {
        let error = ApiError::new(StatusCode::RANGE_NOT_SATISFIABLE, "range", "it is past the end");
        return Ok((TypedHeader(ContentRange::unsatisfied_bytes(len)), error).into_response());
    };
    let part = reply(bytes.slice(span.start as usize..span.end as usize));
    let span = TypedHeader(ContentRange::bytes(span, len).expect("the span is not empty"));
    Ok((StatusCode::PARTIAL_CONTENT, headers, span, part).into_response())
}

fn first_span(range: &Range, len: u64) -> Option<std::ops::Range<u64>> {
    use std::ops::Bound::Included;
    let (Included(start), end) = range.satisfiable_ranges(len).next()? else { return None };
    let end = if let Included(last) = end { last.saturating_add(1).min(len) } else { len };
    (start < end).then_some(start..end)
}

async fn read(cloud: &Cloud, access: &Access, region: &str, resource: &Resource) -> Answer<Bytes> {
    if !access.enrolment().reads(region) {
        return Err(ApiError::forbidden("that region is not one of this device's"));
    }
    Ok(cloud
        .served(access.control(), region)?
        .publication
        .resource(&access.device, resource)
        .await?)
}
