//! A region's settings, writes and reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use cellsync_codec::Space;
use cellsync_protocol::Manifest;
use cellsync_server::{
    ApiError, HitView, Json, MAX_BODY_BYTES, MAX_RECORDS, Payload, SearchRequest, Vector,
    check_count, parse, read_body, search_response,
};
use serde::Deserialize;
use tokio::time::Instant;

use super::auth::Access;
use super::relay::ticket;
use super::{Answer, RegionName, Shared};
use crate::api::{Base64, Captures, Changes, Record, RegionInfo, RegionSettings, Role, Written};
use crate::control::Control;
use crate::node::{Cloud, Served};
use crate::publisher::Question;
use crate::region::history::Given;
use crate::region::{Batch, Cursor, Write, fault};

const DEFAULT_PAGE: usize = 1000;

/// A region that exists. It has no publication until the collection is fixed.
pub(super) fn existing(
    cloud: &Cloud,
    control: &Control,
    region: &str,
) -> Answer<Option<Arc<Served>>> {
    if !control.regions.contains(region) {
        return Err(ApiError::not_found(format!("there is no region {region}")));
    }
    Ok(control.collection().map(|_| cloud.served(control, region)).transpose()?)
}

pub(super) async fn info(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
) -> Answer<Json<RegionInfo>> {
    let (head, manifest) = match existing(&cloud, access.control(), &region)? {
        Some(served) => served.catch_up().await.map(|(head, newest)| (head, newest.manifest))?,
        None => {
            let head = cloud.region(&region).head().await?;
            (head.clone(), Manifest { version: head.state.version, ..Manifest::default() })
        }
    };
    let Manifest { version, epoch, count, .. } = manifest;
    let (captures, keep_captures) = (head.state.mode, head.state.keep_captures);
    Ok(Json(RegionInfo { version, epoch, count, captures, keep_captures }))
}

#[derive(Deserialize)]
pub(super) struct OnEpoch {
    epoch: u32,
}

/// Another node wants the region's head published.
pub(super) async fn publish(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(OnEpoch { epoch }): Query<OnEpoch>,
) -> Answer<()> {
    Ok(cloud.publish_here(access.control(), &region, epoch).await?)
}

pub(super) async fn put(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Json(settings): Json<RegionSettings>,
) -> Answer<Json<RegionSettings>> {
    cloud.prepare(access.control(), &region, None).await?;
    let state = &cloud.region(&region).submit(Write::Settings(settings)).await?.head.state;
    Ok(Json(RegionSettings {
        captures: Some(state.mode),
        keep_captures: Some(state.keep_captures),
    }))
}

pub(super) async fn change(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Written>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let (node, control) = (cloud.clone(), access.control().clone());
    let check = move || -> Answer<_> {
        let changes: Changes = parse(&body)?;
        check_count(changes.upsert.len())?;
        check_count(changes.patch.len())?;
        check_count(changes.delete.len())?;
        let first = changes.upsert.first();
        let draft = first.and_then(|first| node.draft(&control, Some(first.vector.0.len())));
        let space = first.zip(draft.as_ref()).map(|(first, draft)| {
            draft.space().map_err(|cause| fault("upsert", 0, &first.id, cause))
        });
        let space: Option<Space> = space.transpose()?;
        Ok((Batch::new(changes, space.as_ref())?, draft, ticket(&node, &headers, &body)))
    };
    let (batch, draft, ticket) = cloud.compute(check).await?;
    if !batch.patched.is_empty() {
        existing(&cloud, access.control(), &region)?;
    }
    let control = cloud.prepare(access.control(), &region, draft.as_ref()).await?;
    let version = cloud.change(&control, &region, ticket, batch).await?;
    Ok(Json(Written { version }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Page {
    after: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    encoding: Encoding,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Encoding {
    #[default]
    Float,
    Base64,
}

pub(super) async fn captures(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    page: Result<Query<Page>, QueryRejection>,
) -> Answer<Response> {
    let Query(Page { after, limit, encoding }) = page?;
    let limit = limit.unwrap_or(DEFAULT_PAGE);
    if !(1..=MAX_RECORDS).contains(&limit) {
        return Err(ApiError::invalid(format!("limit is {limit}, but must be 1 to {MAX_RECORDS}")));
    }
    let after: Option<Cursor> =
        after.filter(|text| !text.is_empty()).map(|t| t.parse()).transpose()?;
    let _turn = cloud.feed_pages.acquire().await;
    let (page, next) = match existing(&cloud, access.control(), &region)? {
        Some(served) => {
            let page = served.replay.feed(after, limit).await?;
            if let Some(cursor) = after.filter(|_| access.role == Some(Role::Admin))
                && let Err(error) = served.replay.region.mark_read(cursor).await
            {
                tracing::warn!(region, %error, "the feed's bookmark stays until the next read");
            }
            page
        }
        None => (Vec::new(), after.unwrap_or_default()),
    };
    let captures =
        Captures { captures: page.into_iter().map(Record::from).collect(), next: next.to_string() };
    let encode = move || match encoding {
        Encoding::Float => Json(captures).into_response(),
        Encoding::Base64 => Json(captures.map(Base64)).into_response(),
    };
    Ok(cloud.compute(encode).await)
}

pub(super) async fn record(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Answer<Json<Record>> {
    let Path((region, id)) = path?;
    let absent = || ApiError::not_found(format!("{region} has no record {id:?}"));
    let served = existing(&cloud, access.control(), &region)?.ok_or_else(absent)?;
    served.catch_up().await?;
    Ok(Json(served.publication.record(&id).await?.ok_or_else(absent)?.into()))
}

pub(super) async fn search(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    request: SearchRequest,
) -> Answer<Response> {
    if request.own_captures || request.region.as_ref().is_some_and(|other| *other != region) {
        return Err(ApiError::invalid("the cloud searches only the region in the path"));
    }
    let Some(served) = existing(&cloud, access.control(), &region)? else {
        let version = cloud.region(&region).head().await?.state.version;
        let versions = BTreeMap::from([(&region, version)]);
        return Ok(search_response([], &versions, true, Default::default()));
    };
    let space = cloud.vectors(access.control())?.space.clone();
    let mut point = vec![0.0; space.width()];
    space.project(&request.vector.0, &mut point).map_err(ApiError::invalid)?;
    served.catch_up().await?;
    let (started, k) = (Instant::now(), request.k());
    let question = Question { point, k, filter: request.filter };
    let (version, hits) = served.publication.search(question).await?;
    let hits = hits.iter().map(|hit| HitView {
        id: &hit.id,
        region: &region,
        score: space.score(hit.distance),
        payload: &hit.payload,
    });
    Ok(search_response(hits, &BTreeMap::from([(&region, version)]), true, started.elapsed()))
}

impl From<Given> for Record {
    fn from(Given { id, payload, vector }: Given) -> Record {
        Record { id, vector: Vector(vector), payload: Payload(payload) }
    }
}
