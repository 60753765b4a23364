//! Enrolling, reassigning and revoking devices, and noting who shows their tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{Action, Assignment, DeviceStatus, Enrolment, Enrolments, Revoked, Tokens};
use cellsync_protocol::{Digest, Token, routes, v2};
use cellsync_server::{
    ApiError, Json, MAX_BODY_BYTES, Path, Query, bearer, check_count, parse, read_body,
};
use serde::Deserialize;

use super::auth::{Access, Need};
use super::keys::{secret_for, secret_lost};
use super::relay::Repeats;
use super::{Answer, Shared, refuse, standing, sync};
use crate::Error;
use crate::control::{Control, Device, Edit, MoveEdit, Subject};
use crate::node::{Cloud, Revokee};
use crate::requests::{Attempt, Scope};

/// More than the longest poll of release 0.3.0, which has 256 witnesses. This much is read
/// before the token is known to be good.
const POLL_BYTES: usize = 64 << 10;
/// Marks a refusal that is only repeated, and whose cause may have been put right since.
const REFUSED_BEFORE: &str = "cellsync-refused-before";

pub(super) async fn enroll(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
    repeats: Repeats,
    body: Body,
) -> Answer<Response> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Enrolments { devices } = parse(&body)?;
    check_count(devices.len())?;
    let mut names = BTreeSet::new();
    if let Some(twice) = devices.iter().find(|device| !names.insert(&device.name)) {
        return Err(ApiError::invalid(format!("the device {:?} is named twice", twice.name)));
    }
    let seed = secret_for(&cloud, &headers, &body).await?;
    let request = Digest::of(&seed);
    let secret = |control: &Control, device: &Enrolment| {
        let derived = *blake3::keyed_hash(&seed, device.name.as_bytes()).as_bytes();
        control.secret_to_issue(&device.name, derived)
    };
    let is_tried = AtomicBool::new(false);
    let enroll = async |attempt: Attempt| {
        is_tried.store(true, Ordering::Relaxed);
        let no_dim = "the collection has no dim yet: import records, or set it with \
                      `cellsync collection --dim N` or PUT /v1/collection";
        let draft = access
            .control()
            .proposed_collection(cloud.collection_seed(access.control()).await?, None);
        let draft = draft.ok_or_else(|| Error::Conflict(no_dim.into()))?;
        let edits = |control: &Control| {
            // One slot has enrolled them all. A repeat must give the tokens that still work.
            let has_its_token = |asked: &Enrolment| {
                matches!(control.enroll(asked, &secret(control, asked), request), Ok(None))
            };
            if devices.iter().any(has_its_token) {
                return Ok(Vec::new());
            }
            let enrolled = devices
                .iter()
                .map(|device| control.enroll(device, &secret(control, device), request));
            enrolled.chain([control.fix(&draft)]).filter_map(Result::transpose).collect()
        };
        let with_filters = |control: &Control| {
            let edits: crate::Result<Vec<Edit>> = edits(control);
            let edits = edits?;
            // A repeat mustn't undo a reassignment that has come since.
            let asked = if edits.is_empty() { &[][..] } else { &devices };
            edits.into_iter().map(Ok).chain(first_filter_edits(control, asked)).collect()
        };
        let unmoved = devices.iter().filter(|device| device.regions.is_empty());
        let unmoved = BTreeSet::from_iter(unmoved.map(|device| device.name.clone()));
        let subject = (!unmoved.is_empty()).then_some(Subject::Tokens(unmoved));
        let earlier = attempt.earlier.filter(|_| subject.is_some());
        let control = assign(&cloud, access.control(), attempt, subject, with_filters).await?;
        // A token names its device's regions, which may have changed since the first answer.
        let mut first_regions = BTreeMap::new();
        if let Some(done) = earlier {
            let slot = cloud.control.read(done.slot, done.slot).await?.remove(0);
            let enrolled = slot.entry.edits.iter().filter_map(device_in);
            first_regions.extend(enrolled.map(|(name, it)| (name.clone(), it.regions.clone())));
        }
        // A repeat is refused if all its tokens have been replaced since.
        match edits(&control)?.is_empty() {
            true => Ok((control, first_regions)),
            false => Err(secret_lost()),
        }
    };
    let once = repeats.of(Action::Enroll, Scope::Control, &body);
    let (control, first_regions) = match cloud.once_unkept(once, enroll).await {
        Ok(enrolled) => enrolled,
        Err(error) => {
            let error = ApiError::from(error);
            let is_repeated = error.status.is_client_error()
                && !is_tried.load(Ordering::Relaxed)
                && cloud.has_kept_refusal(once).await;
            return match is_repeated {
                true => Ok(([(REFUSED_BEFORE, "1")], error).into_response()),
                false => Err(error),
            };
        }
    };
    let replaced = devices.iter().filter(|device| device.replace).map(|device| &*device.name);
    let replaced = Vec::from_iter(replaced.filter(|name| control.last_secret(name).is_some()));
    if !replaced.is_empty() {
        cloud.shut_out_tokens(&control, &replaced).await?;
    }
    let collection = control.collection().expect("an enrolment fixes it");
    let token = |device: &Enrolment| {
        let kept =
            first_regions.get(&device.name).unwrap_or(&control.devices[&device.name].regions);
        let regions = if device.regions.is_empty() { kept } else { &device.regions };
        let (collection, regions) = (collection.clone(), regions.clone());
        let secret = secret(&control, device);
        Token { collection, device: device.name.clone(), regions, secret }.expose()
    };
    tracing::info!(devices = devices.len(), "enrolled");
    Ok(Json(Tokens { tokens: devices.iter().map(token).collect() }).into_response())
}

/// The edits of `first` that enrolments call for. One that only replaces a token keeps the filter.
fn first_filter_edits(
    control: &Control,
    devices: &[Enrolment],
) -> impl Iterator<Item = crate::Result<Edit>> {
    let assigned = devices.iter().filter(|it| it.first.is_some() || !it.regions.is_empty());
    assigned.filter_map(|it| control.set_first_filter(&it.name, it.first.as_ref()).transpose())
}

pub(super) async fn reassign(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Path(device): Path<String>,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Assignment>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let assignment: Assignment = parse(&body)?;
    let regions = &assignment.regions;
    let edits = |control: &Control| {
        let drop_first =
            assignment.drop_first.then(|| Edit::Move(device.clone(), MoveEdit::DropFirst));
        let first = control.set_first_filter(&device, assignment.first.as_ref())?;
        Ok(control.reassign(&device, regions)?.into_iter().chain(drop_first).chain(first).collect())
    };
    let subject = || Some(Subject::Assignment(device.clone()));
    let reassign =
        async |attempt| assign(&cloud, access.control(), attempt, subject(), edits).await;
    cloud.once_unkept(repeats.of(Action::Reassign, Scope::Control, &body), reassign).await?;
    tracing::info!(device, ?regions, "reassigned");
    Ok(Json(assignment))
}

/// Logs edits that give regions to devices, as decided on `checked` or a later state.
///
/// It refuses to move a device to a region that doesn't exist. The name is most likely mistyped, and
/// the tablet would erase a region that takes hours to download. A new tablet may be enrolled ahead
/// of its region's first write, as it has nothing to lose, unless the name is a region's in another case.
async fn assign(
    cloud: &Cloud,
    checked: &Control,
    attempt: Attempt,
    subject: Option<Subject>,
    decide: impl Fn(&Control) -> crate::Result<Vec<Edit>>,
) -> crate::Result<Control> {
    let planned = if attempt.earlier.is_none() { decide(checked)? } else { Vec::new() };
    let (mut given, mut destinations) = (BTreeSet::new(), BTreeSet::new());
    for (name, device) in planned.iter().filter_map(device_in) {
        given.extend(&device.regions);
        if let Some(old) = checked.devices.get(name) {
            destinations.extend(device.regions.iter().filter(|region| !old.reads(region)));
        }
    }
    let mut new_names = BTreeMap::new();
    for &region in given.difference(&destinations) {
        cloud.check_spelling(checked, region).await?;
        if !checked.regions.contains(region)
            && !checked.is_given_to_a_tablet(region)
            && let Some(other) = new_names.insert(region.to_ascii_lowercase(), region)
        {
            return Err(crate::node::misspelt(region, other));
        }
    }
    for region in &given {
        cloud.call_off_deletion(checked, region, attempt.ticket.author).await?;
    }
    for region in destinations {
        cloud.existing_region(checked, region).await?;
    }
    let edits = |control: &Control| {
        let edits = decide(control)?;
        for region in edits.iter().filter_map(device_in).flat_map(|(_, device)| &device.regions) {
            control.check_no_deletion_since(checked, region)?;
        }
        Ok(edits)
    };
    cloud.edit_subject(attempt, subject, edits).await
}

fn device_in(edit: &Edit) -> Option<(&String, &Device)> {
    if let Edit::Device(name, device) = edit { Some((name, device)) } else { None }
}

#[derive(Deserialize)]
pub(super) struct Revocation {
    // Off by default, as the tablet must download everything again if it returns to use. It takes
    // the records off a tablet, which is no gain to measure. Turn it on for one that is lost or
    // stolen. See journal/bugs/wipe-misses-old-tokens.md.
    #[serde(default)]
    wipe: bool,
}

pub(super) async fn revoke(
    State(cloud): Shared,
    Path(device): Path<String>,
    Query(Revocation { wipe }): Query<Revocation>,
    repeats: Repeats,
) -> Answer<Json<Revoked>> {
    let revoke = async |attempt| {
        let revokee = Revokee::Device { name: device.clone(), wipe };
        let may_miss = AtomicBool::new(false);
        let edits = |control: &Control| {
            let edits = control.revoke(&device, wipe)?;
            let is_after_loss = control.loss_of(&device).is_some();
            may_miss.store(wipe && edits.is_empty() && is_after_loss, Ordering::Relaxed);
            Ok(edits)
        };
        let control = cloud.revoke(attempt, revokee, edits).await?;
        let warning = may_miss.into_inner().then(|| {
            format!(
                "{device} was wiped already, so this wipe reaches no further tablet. If a restore \
                 has lost a later token of that name, enrol the name and wipe it again"
            )
        });
        Ok(Revoked { wipe: wipe || control.is_to_be_wiped(&device), warning })
    };
    let action = if wipe { Action::Wipe } else { Action::Revoke };
    let revoked = cloud.once(repeats.of(action, Scope::Control, &[]), revoke).await?;
    cloud.shut_out_tokens(&cloud.control.refresh().await?.state, &[&device]).await?;
    tracing::info!(device, wipe, "revoked");
    Ok(Json(revoked))
}

pub(super) async fn status(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Path(device): Path<String>,
) -> Answer<Json<DeviceStatus>> {
    let _turn = cloud.context.jobs.pages.turn("devices").await;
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
    let body = read_body(body, POLL_BYTES).await?;
    let response = next.run(Request::from_parts(parts, body.clone().into())).await;
    if response.status() != StatusCode::UNAUTHORIZED {
        return Ok(response);
    }
    let control = &cloud.current_access().await?.state;
    // Its enrolment may be among what the store has lost. A witness vouches for itself.
    if let Ok(v2::Poll { witnesses, .. }) = v2::open(&body)
        && !control.has_retired(&token.device, Digest::of(&token.secret))
    {
        standing::check_witnesses(&cloud, &witnesses).await?;
    }
    let order = control.orders_wipe(&token).then(|| sync::wipe_order(&body)).flatten();
    // Only those who have held a token know the collection's id, so a stranger leaves no mark.
    if control.devices.contains_key(&token.device)
        && control.collection().is_some_and(|collection| collection.id == token.collection.id)
    {
        cloud.health.token_refused(&token, order.is_some());
    }
    Ok(order.unwrap_or(response))
}
