//! The routes that concern the whole cloud.

use axum::Extension;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use cellsync_server::Json;

use super::auth::Access;
use super::{Answer, Shared};
use crate::api::{CollectionSettings, Retrained};
use crate::control::Control;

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
