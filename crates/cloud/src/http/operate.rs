//! The routes that concern the whole cloud.

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use cellsync_server::Json;
use serde::Deserialize;

use super::auth::{Access, check_peer};
use super::{Answer, Shared};
use crate::api::{CollectionSettings, Restore, Restored, Retrained, Verified};
use crate::control::Control;

pub(super) async fn health() -> Json<serde_json::Value> {
    Json(serde_json::json!({"status": "ok"}))
}

pub(super) async fn status(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
) -> Answer<Response> {
    let status = cloud.status(access.control()).await?;
    Ok(cloud.context.host.offload(|| Json(status).into_response()).await)
}

pub(super) async fn collection(Extension(access): Extension<Access>) -> Json<CollectionSettings> {
    Json(access.control().settings.clone())
}

pub(super) async fn put_collection(
    State(cloud): Shared,
    Json(settings): Json<CollectionSettings>,
) -> Answer<Json<CollectionSettings>> {
    let configure = |control: &Control| Ok(control.configure(&settings)?.map(|edit| vec![edit]));
    Ok(Json(cloud.control.update(configure).await?.state.settings.clone()))
}

pub(super) async fn retrain(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
) -> Answer<Json<Retrained>> {
    let node = cloud.clone();
    Ok(Json(cloud.context.detach(async move { node.retrain(access.control()).await }).await??))
}

pub(super) async fn restore(
    State(cloud): Shared,
    Json(restore): Json<Restore>,
) -> Answer<Json<Restored>> {
    let node = cloud.clone();
    Ok(Json(cloud.context.detach(async move { node.restore(restore).await }).await??))
}

pub(super) async fn verify(State(cloud): Shared) -> Answer<Json<Verified>> {
    Ok(Json(cloud.verify().await?))
}

pub(super) async fn metrics(State(cloud): Shared) -> impl IntoResponse {
    let metrics = &cloud.context.metrics;
    metrics.write_buffer_bytes.set(cloud.budget.held_bytes() as i64);
    metrics.download_buffer_bytes.set(cloud.outbox.budget.held_bytes() as i64);
    metrics.heap_bytes.set(cellsync_host::heap_bytes().unwrap_or(0) as i64);
    metrics.nodes_up.set(cloud.cluster.nodes_up() as i64);
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], metrics.text())
}

#[derive(Deserialize)]
pub(super) struct Ping {
    new: bool,
}

/// Another node asks after this one. That must not go to the store, as the usual check of a key does.
pub(super) async fn ping(
    State(cloud): Shared,
    headers: HeaderMap,
    ping: Result<Query<Ping>, QueryRejection>,
) -> Answer<StatusCode> {
    check_peer(&headers)?;
    Ok(cloud.cluster.answer_ping(ping?.new))
}
