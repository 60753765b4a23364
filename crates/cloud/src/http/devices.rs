//! Enrolling, reassigning and revoking devices, and noting who shows their tokens.

use std::collections::BTreeSet;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use cellsync_protocol::{Digest, Token, routes};
use cellsync_server::{
    ApiError, Json, MAX_BODY_BYTES, Path, Query, bearer, check_count, parse, read_body,
};
use serde::Deserialize;

use super::auth::{Access, Need};
use super::keys::secret_for;
use super::{Answer, Shared, refuse, sync};
use crate::api::{Action, Assignment, DeviceStatus, Enrolment, Enrolments, Revoked, Tokens};
use crate::control::Control;
use crate::node::Cloud;

/// Far more than any poll takes. This much is read before the token is known to be good.
const POLL_BYTES: usize = 4 << 10;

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
    let control = access.control();
    let draft = cloud.proposed_collection(control, None).ok_or_else(|| {
        ApiError::conflict("the collection has no dim yet: import records, or PUT /v1/collection")
    })?;
    // A new tablet may be enrolled ahead of its region's first write, as it has nothing to lose.
    let moved = devices.iter().filter(|device| control.devices.contains_key(&device.name));
    let moves = moved.map(|device| (device.name.as_str(), device.regions.as_slice()));
    check_destinations(&cloud, control, moves.collect()).await?;

    let seed = secret_for(&cloud, &headers, &body).await?;
    let request = Digest::of(&seed);
    let secret = |device: &Enrolment| *blake3::keyed_hash(&seed, device.name.as_bytes()).as_bytes();
    let enroll = |control: &Control| {
        let enrolled =
            devices.iter().map(|device| control.enroll(device, &secret(device), request));
        enrolled.chain([control.fix(&draft)]).filter_map(Result::transpose).collect()
    };
    let control = cloud.edit(Some(access.author(Action::Enroll)), enroll).await?;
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
    Extension(access): Extension<Access>,
    Path(device): Path<String>,
    Json(assignment): Json<Assignment>,
) -> Answer<Json<Assignment>> {
    let regions = &assignment.regions;
    let reassign = |control: &Control| control.reassign(&device, regions);
    reassign(access.control())?;
    check_destinations(&cloud, access.control(), vec![(&device, regions)]).await?;
    cloud.edit(Some(access.author(Action::Reassign)), reassign).await?;
    tracing::info!(device, ?regions, "reassigned");
    Ok(Json(assignment))
}

/// Refuses to move a device to a region that doesn't exist. The name is most likely mistyped, and
/// the tablet would erase a region that takes hours to download.
async fn check_destinations(
    cloud: &Cloud,
    control: &Control,
    moves: Vec<(&str, &[String])>,
) -> Answer<()> {
    let mut destinations = BTreeSet::new();
    for (name, regions) in moves {
        let has = |region: &str| control.devices.get(name).is_some_and(|d| d.reads(region));
        destinations.extend(regions.iter().filter(|region| !has(region)));
    }
    for region in destinations {
        cloud.existing_region(control, region).await?;
    }
    Ok(())
}

#[derive(Deserialize)]
pub(super) struct Revocation {
    #[serde(default)]
    wipe: bool,
}

pub(super) async fn revoke(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Path(device): Path<String>,
    Query(Revocation { wipe }): Query<Revocation>,
) -> Answer<Json<Revoked>> {
    let author = access.author(if wipe { Action::Wipe } else { Action::Revoke });
    let control = cloud.edit(Some(author), |control| control.revoke(&device, wipe)).await?;
    tracing::info!(device, wipe, "revoked");
    Ok(Json(Revoked { wipe: control.is_to_be_wiped(&device) }))
}

pub(super) async fn status(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Path(device): Path<String>,
) -> Answer<Json<DeviceStatus>> {
    let _turn = cloud.context.jobs.pages.acquire().await;
    Ok(Json(cloud.device_status(access.control(), &device).await?))
}

/// Runs around each poll. It notes whose token was accepted or refused, and replaces the refusal
/// with an order to wipe if the token was revoked with one.
pub(super) async fn watch_poll(
    State(cloud): Shared,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let token = bearer(request.headers()).ok().and_then(|text| text.parse::<Token>().ok());
    let is_short = request.body().size_hint().upper().is_some_and(|n| n <= POLL_BYTES as u64);
    let Some(token) = token else { return Ok(next.run(request).await) };
    match Access::likely(&cloud, Need::Token, request.headers()).await {
        Ok(_) => {
            let session = request.headers().get(routes::SESSION_HEADER);
            cloud.health.token_accepted(&token, session.and_then(|value| value.to_str().ok()));
            if !is_short {
                return Ok(next.run(request).await);
            }
        }
        Err(error) if error.status != StatusCode::UNAUTHORIZED => {
            return Ok(refuse(request, error).await);
        }
        Err(_) => {}
    }
    let (parts, body) = request.into_parts();
    let (headers, body) = (parts.headers.clone(), read_body(body, POLL_BYTES).await?);
    let response = next.run(Request::from_parts(parts, body.clone().into())).await;
    if response.status() != StatusCode::UNAUTHORIZED {
        return Ok(response);
    }
    let control = &cloud.control.refresh().await?.state;
    let order = control.orders_wipe(&token).then(|| sync::wipe_order(&headers, &body)).flatten();
    // Only those who have held a token know the collection's id, so a stranger leaves no mark.
    if control.devices.contains_key(&token.device)
        && control.collection().is_some_and(|collection| collection.id == token.collection.id)
    {
        cloud.health.token_refused(&token, order.is_some());
    }
    Ok(order.unwrap_or(response))
}
