//! Enrolling, reassigning and revoking devices.

use std::collections::BTreeSet;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use cellsync_protocol::{Digest, Token};
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, check_count, parse, read_body};
use serde_json::{Value, json};

use super::auth::Access;
use super::keys::secret_for;
use super::{Answer, Shared};
use crate::api::{Assignment, Enrolment, Enrolments, Tokens};
use crate::control::{Control, Edit};

pub(super) async fn enroll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Tokens>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Enrolments { devices } = parse(&body)?;
    check_count(devices.len())?;
    let mut names = BTreeSet::new();
    if let Some(twice) = devices.iter().find(|device| !names.insert(&device.name)) {
        return Err(ApiError::invalid(format!("the device {:?} is named twice", twice.name)));
    }
    let draft = cloud.draft(access.control(), None).ok_or_else(|| {
        ApiError::conflict("the collection has no dim yet: import records, or PUT /v1/collection")
    })?;
    let seed = secret_for(&cloud, &headers, &body).await?;
    let request = Digest::of(&seed);
    let secret = |device: &Enrolment| *blake3::keyed_hash(&seed, device.name.as_bytes()).as_bytes();

    let enroll = |control: &Control| {
        let enrolled =
            devices.iter().map(|device| control.enroll(device, &secret(device), request));
        let edits = enrolled.chain([control.fix(&draft)]).filter_map(Result::transpose);
        let edits: Vec<Edit> = edits.collect::<crate::Result<_>>()?;
        Ok((!edits.is_empty()).then_some(edits))
    };
    let control = &cloud.control.update(enroll).await?.state;
    let collection = control.collection().expect("an enrolment fixes it");
    let token = |device: &Enrolment| {
        let (collection, regions) =
            (collection.clone(), control.devices[&device.name].regions.clone());
        Token { collection, device: device.name.clone(), regions, secret: secret(device) }.expose()
    };
    tracing::info!(devices = devices.len(), "enrolled");
    Ok(Json(Tokens { tokens: devices.iter().map(token).collect() }))
}

pub(super) async fn reassign(
    State(cloud): Shared,
    path: Result<Path<String>, PathRejection>,
    Json(assignment): Json<Assignment>,
) -> Answer<Json<Assignment>> {
    let Path(device) = path?;
    let regions = &assignment.regions;
    cloud.control.update(|control| Ok(Some(vec![control.reassign(&device, regions)?]))).await?;
    tracing::info!(device, ?regions, "reassigned");
    Ok(Json(assignment))
}

pub(super) async fn revoke(
    State(cloud): Shared,
    path: Result<Path<String>, PathRejection>,
) -> Answer<Json<Value>> {
    let Path(device) = path?;
    cloud.control.update(|control| Ok(Some(vec![control.revoke(&device)?]))).await?;
    tracing::info!(device, "revoked");
    Ok(Json(json!({})))
}
