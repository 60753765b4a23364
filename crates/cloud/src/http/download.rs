//! A device's downloads: packs and records, which proxies may cache, and all else that a step names.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum_extra::TypedHeader;
use axum_extra::headers::{
    AcceptRanges, CacheControl, ContentRange, ETag, HeaderMapExt, IfNoneMatch, IfRange, Range,
};
use bytes::Bytes;
use cellsync_protocol::v2::codes;
use cellsync_protocol::{Digest, MemberSet, Resource, open, routes};
use cellsync_region::caller::Caller;
use cellsync_server::{ApiError, Path, Query, read_body};
use serde::Deserialize;

use super::auth::{Access, token_revoked};
use super::leaving::has_overstayed;
use super::relay::{MAX_SYNC_BYTES, forward, no_room, relayed};
use super::sync::reply;
use super::{Answer, RegionName, Shared, too_old};
use crate::node::Cloud;

#[derive(Deserialize)]
pub(super) struct Span {
    offset: usize,
    limit: Option<usize>,
}

pub(super) async fn fetch(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(Span { offset, limit }): Query<Span>,
    request: Request,
) -> Answer<Response> {
    let (mut parts, body) = request.into_parts();
    let body = read_body(body, MAX_SYNC_BYTES).await?;
    let resource = open(&body).map_err(ApiError::invalid)?;
    check_reads(&cloud, &access, &region).await?;
    // An older tablet would take the first page of its receipts for all of them.
    if receipts_through(&resource).is_some() && !parts.headers.contains_key(routes::PAGED_HEADER) {
        return Err(too_old::refusal());
    }
    // The whole of it, which devices at other offsets can share.
    parts.uri = routes::fetch(&region, 0).parse().expect("a region's name is safe in a path");
    let from_writer = async { forward(&cloud, &region, &parts, || body).await.answer };
    let target = parts.headers.get(routes::TARGET_HEADER);
    let target = target.and_then(|digest| digest.to_str().ok()?.parse().ok());
    let bytes = read(&cloud, &access, &region, &resource, target, from_writer).await?;
    if offset > bytes.len() {
        return Err(ApiError::gone("the offset is past the end of the download"));
    }
    let nonce = parts.headers.remove(routes::NONCE_HEADER);
    let nonce = nonce.map(|nonce| [(routes::NONCE_HEADER, nonce)]);
    let end = limit.map_or(bytes.len(), |limit| offset.saturating_add(limit).min(bytes.len()));
    Ok((nonce, reply(bytes.slice(offset..end))).into_response())
}

pub(super) async fn pack(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    path: Path<(String, String)>,
    asked: HeaderMap,
) -> Answer<Response> {
    let (region, digest) = named(&cloud, &access, path).await?;
    let pack = Resource::Pack(digest);
    cacheable(&asked, digest, read(&cloud, &access, &region, &pack, None, async { None })).await
}

pub(super) async fn records(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    path: Path<(String, String)>,
    asked: HeaderMap,
) -> Answer<Response> {
    let (region, name) = named(&cloud, &access, path).await?;
    let resource = asked.get(routes::RESOURCE_HEADER).map_or(&[][..], |value| value.as_bytes());
    let resource = Resource::from_header(resource).map_err(ApiError::invalid)?;
    let served = cloud.served(access.control(), &region)?;
    let (true_name, tag) = served.publication.name_and_tag_of(&resource).await?;
    // Otherwise one device could make a proxy keep the wrong records for all the others.
    if true_name != name {
        return Err(ApiError::gone("the version has other records than those named"));
    }
    cacheable(&asked, tag, read(&cloud, &access, &region, &resource, None, async { None })).await
}

/// The region and the digest in a path that the device may read.
async fn named(
    cloud: &Arc<Cloud>,
    access: &Access,
    Path((region, digest)): Path<(String, String)>,
) -> Answer<(String, Digest)> {
    let digest = digest.parse().map_err(|_| ApiError::invalid("that is no download's name"))?;
    check_reads(cloud, access, &region).await?;
    Ok((region, digest))
}

pub(super) async fn check_reads(cloud: &Arc<Cloud>, access: &Access, region: &str) -> Answer<()> {
    match access.control().may_download(&access.device, region)
        && !Box::pin(has_overstayed(cloud, access, region)).await
    {
        true => Ok(()),
        false => {
            Err(ApiError::new(StatusCode::FORBIDDEN, codes::NOT_ASSIGNED, routes::NOT_ASSIGNED))
        }
    }
}

/// Answers a `GET` of bytes that `tag` stands for. They are not read if the caller has them.
async fn cacheable(
    asked: &HeaderMap,
    tag: Digest,
    bytes: impl Future<Output = Answer<Bytes>>,
) -> Answer<Response> {
    let tag: ETag = format!("\"{tag}\"").parse().expect("hexadecimal digits make a tag");
    // A proxy may keep them, but must ask each time, so that the token is checked. nginx keeps
    // nothing that says `no-cache`, and has a header of its own for that: an expiry in the past.
    // Before version 1.23 it heeds that only if it comes first.
    let caching = CacheControl::new().with_public().with_no_cache();
    let for_nginx = [("x-accel-expires", "@1")];
    let headers = (
        for_nginx,
        TypedHeader(tag.clone()),
        TypedHeader(caching),
        TypedHeader(AcceptRanges::bytes()),
    );
    if asked.typed_get::<IfNoneMatch>().is_some_and(|held| !held.precondition_passes(&tag)) {
        return Ok((StatusCode::NOT_MODIFIED, headers, ()).into_response());
    }
    let bytes = bytes.await?;
    let changed =
        asked.typed_get::<IfRange>().is_some_and(|held| held.is_modified(Some(&tag), None));
    let len = bytes.len() as u64;
    let range = asked.typed_get::<Range>().filter(|_| !changed);
    let Some(span) = range.and_then(|range| first_span(&range, len)) else {
        return Ok((headers, reply(bytes)).into_response());
    };
    if span.is_empty() {
        let error = ApiError::new(StatusCode::RANGE_NOT_SATISFIABLE, "range", "it is past the end");
        return Ok((TypedHeader(ContentRange::unsatisfied_bytes(len)), error).into_response());
    }
    let part = reply(bytes.slice(span.start as usize..span.end as usize));
    let span = TypedHeader(ContentRange::bytes(span, len).expect("the span is not empty"));
    Ok((StatusCode::PARTIAL_CONTENT, headers, span, part).into_response())
}

/// There is none if the range is malformed, or asks for more last bytes than there are.
fn first_span(range: &Range, len: u64) -> Option<std::ops::Range<u64>> {
    use std::ops::Bound::Included;
    let (Included(start), end) = range.satisfiable_ranges(len).next()? else { return None };
    let end = if let Included(last) = end { last.saturating_add(1).min(len) } else { len };
    Some(start..end)
}

/// A resource, by way of the download cache. If it isn't there, it comes `from_writer` or else from
/// the store. Receipts must come with the manifest `target`.
async fn read(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    resource: &Resource,
    target: Option<Digest>,
    from_writer: impl Future<Output = Option<Response<Bytes>>>,
) -> Answer<Bytes> {
    let owner = receipts_through(resource).map(|_| (&access.device, target));
    let (download_cache, name) =
        (&cloud.download_cache, Digest::of_value(&(region, owner, resource)));
    if let Some(bytes) = download_cache.get(name) {
        return Ok(bytes);
    }
    let full = || no_room(cloud, "downloads of", region);
    // These take work to put together, so they are refused before that.
    if matches!(
        resource,
        Resource::Members { .. }
            | Resource::Records { .. }
            | Resource::Proof { .. }
            | Resource::Sketch { .. }
            | Resource::Cells { .. }
            | Resource::Keyed { .. }
    ) && !download_cache.budget.has_room_for(&access.device, region)
    {
        return Err(full());
    }
    let bytes = match from_writer.await {
        Some(answer) => relayed(answer)?,
        None => {
            let caller = Caller::current().expect("a download needs a token");
            tokio::select! {
                biased;
                bytes = Box::pin(make(cloud, access, region, resource, target)) => bytes?,
                () = caller.until_revoked() => return Err(token_revoked()),
            }
        }
    };
    download_cache.hold(&access.device, region, name, bytes).ok_or_else(full)
}

/// Puts a resource together.
async fn make(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    resource: &Resource,
    target: Option<Digest>,
) -> Answer<Bytes> {
    let (device, control) = (&access.device, access.control());
    // It isn't refused, since a download keeps its filter once that is withdrawn.
    let _alone = match resource {
        Resource::Sketch { set: MemberSet::Matching(filter), .. }
            if control.first_filter(device) != Some(filter) =>
        {
            Some(cloud.context.jobs.unassigned_sketches.turn(device).await)
        }
        _ => None,
    };
    let publication = &cloud.served(control, region)?.publication;
    if let Some(through) = receipts_through(resource)
        && !publication.has_version(through, target).await?
    {
        return Err(ApiError::gone("that version is of another history"));
    }
    Ok(publication.resource(device, resource).await?)
}

fn receipts_through(resource: &Resource) -> Option<u64> {
    match *resource {
        Resource::Receipts { through, .. } | Resource::ReceiptsV2 { through, .. } => Some(through),
        _ => None,
    }
}
