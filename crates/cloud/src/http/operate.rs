//! The routes that concern the whole cloud.

use std::collections::BTreeMap;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use cellsync_admin::{
    Action, Audit, CollectionSettings, Restore, Restored, Retrained, Role, Verified,
};
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, Query, parse, read_body};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::auth::{Access, Need, check_peer, cut_off};
use super::jobs::JobId;
use super::relay::Repeats;
use super::{Answer, Shared, page_size};
use crate::control::{Control, Subject};
use crate::node::status::{RegionAnswer, RegionQuery};
use crate::requests::{Attempt, Scope};

/// A balancer should send nothing to a node that can't read the store, or can't write it as others do.
pub(super) async fn health(State(cloud): Shared) -> Response {
    match cloud.reachability.can_read(&cloud.context).await && !cloud.cluster.should_be_avoided() {
        true => Json(serde_json::json!({"status": "ok"})).into_response(),
        false => {
            let aside = |reason| ApiError::unavailable(format!("this node stands aside: {reason}"));
            let error = cloud.cluster.reason_to_stand_aside().map_or_else(cut_off, aside);
            ([(CONNECTION, "close")], error).into_response()
        }
    }
}

pub(super) async fn status(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
) -> Answer<Response> {
    let _turn = cloud.context.jobs.pages.turn("status").await;
    let status = cloud.status(access.control()).await?;
    Ok(cloud.context.host.offload(|| Json(status).into_response()).await)
}

pub(super) async fn collection(Extension(access): Extension<Access>) -> Json<CollectionSettings> {
    Json(access.control().settings())
}

pub(super) async fn put_collection(
    State(cloud): Shared,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<CollectionSettings>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let (settings, fields): (CollectionSettings, BTreeMap<String, IgnoredAny>) =
        (parse(&body)?, parse(&body)?);
    let configure = |control: &Control| match settings.captures {
        // Otherwise the fields that are absent would go back to their defaults.
        Some(mode) if fields.len() == 1 => {
            control.configure(&CollectionSettings { captures: Some(mode), ..control.settings() })
        }
        _ => control.configure(&settings),
    };
    let subject = settings.captures.map(|_| Subject::DefaultCaptures);
    let set = async |attempt| {
        Ok(cloud.edit_subject(attempt, subject.clone(), configure).await?.settings())
    };
    Ok(Json(cloud.once(repeats.of(Action::SetCollection, Scope::Control, &body), set).await?))
}

pub(super) async fn retrain(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(JobId(id)): Extension<JobId>,
    repeats: Repeats,
) -> Answer<Json<Retrained>> {
    let retrain = |attempt: Attempt| cloud.retrain_once(access.control(), attempt.ticket.into());
    Ok(Json(cloud.once(repeats.named(id, Action::Retrain, Scope::Unlogged), retrain).await?))
}

pub(super) async fn restore(
    State(cloud): Shared,
    Extension(JobId(id)): Extension<JobId>,
    repeats: Repeats,
    Json(restore): Json<Restore>,
) -> Answer<Json<Restored>> {
    let restore = |attempt: Attempt| cloud.restore(restore, None, attempt.ticket.into());
    Ok(Json(cloud.once(repeats.named(id, Action::Restore, Scope::Unlogged), restore).await?))
}

#[derive(Deserialize)]
pub(super) struct Page {
    after: Option<String>,
    limit: Option<usize>,
}

pub(super) async fn audit(
    State(cloud): Shared,
    Query(Page { after, limit }): Query<Page>,
) -> Answer<Json<Audit>> {
    let after = after.filter(|text| !text.is_empty()).map(|text| text.parse()).transpose()?;
    let _turn = cloud.context.jobs.pages.turn("audit").await;
    Ok(Json(cloud.audit_page(after.unwrap_or_default(), page_size(limit)?).await?))
}

pub(super) async fn verify(State(cloud): Shared) -> Answer<Json<Verified>> {
    let _turn = cloud.context.jobs.verifications.acquire().await;
    Ok(Json(cloud.verify().await?))
}

#[derive(Deserialize)]
pub(super) struct Scrape {
    // Off by default, as it reads the store for each region, which costs a large cloud more than all
    // its idle upkeep. It adds the metrics of tablets and of unacknowledged captures. Turn it on to
    // alert on those. See journal/the-promotion-job.md.
    #[serde(default)]
    fleet: bool,
}

/// Alerts need the metrics most while the store fails. A key is then judged by what the node last read.
pub(super) async fn metrics(
    State(cloud): Shared,
    Query(scrape): Query<Scrape>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let need = Need::Role(Role::ReadOnly);
    match Access::fresh(&cloud, need, &headers).await {
        Err(error) if error.status.is_server_error() => {
            Access::likely(&cloud, need, &headers).await?
        }
        checked => checked?,
    };
    match scrape.fleet {
        true => cloud.update_fleet_metrics().await,
        false => cloud.expire_fleet_metrics(),
    }
    let metrics = &cloud.context.metrics;
    metrics.write_buffer_bytes.set(cloud.budget.held_bytes() as i64);
    let (seated, waiting) = cloud.seats.counts();
    metrics.seated_devices.set(seated as i64);
    metrics.waiting_devices.set(waiting as i64);
    metrics.download_buffer_bytes.set(cloud.download_cache.budget.held_bytes() as i64);
    metrics.heap_bytes.set(cellsync_host::heap_bytes().unwrap_or(0) as i64);
    metrics.nodes_up.set(cloud.cluster.nodes_up() as i64);
    if let Some(Ok(vectors)) = cloud.control.seen().map(|tip| cloud.vectors(&tip.state)) {
        vectors.publisher.update_metrics();
    }
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(CONTENT_TYPE, kind)], metrics.text()))
}

#[derive(Deserialize)]
pub(super) struct Ping {
    new: bool,
}

/// Another node asks after this one. That must not go to the store, as the usual check of a key does.
pub(super) async fn ping(
    State(cloud): Shared,
    headers: HeaderMap,
    Query(ping): Query<Ping>,
) -> Answer<impl IntoResponse> {
    check_peer(&headers)?;
    Ok(cloud.cluster.answer_ping(ping.new, &headers))
}

/// Another node wants the status of regions that this one writes.
pub(super) async fn regions_status(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    body: Body,
) -> Answer<Json<Vec<RegionAnswer>>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let queries: Vec<RegionQuery> = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    Ok(Json(cloud.regions_status_here(access.control(), queries).await?))
}

/// Another node is putting the status together.
pub(super) async fn unsaved_health(State(cloud): Shared, headers: HeaderMap) -> Answer<Bytes> {
    check_peer(&headers)?;
    Ok(cloud.health.unsaved())
}
