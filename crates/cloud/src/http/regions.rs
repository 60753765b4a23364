//! A region's settings, writes and reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use cellsync_admin::{Action, Changed, Changes, Record, RegionInfo, RegionSettings};
use cellsync_codec::Space;
use cellsync_index::HitPage;
use cellsync_protocol::Manifest;
use cellsync_region::{Batch, Head, Write, fault};
use cellsync_server::{
    ApiError, HitView, Json, MAX_BODY_BYTES, MAX_SEARCH_BYTES, Path, Query, check_count, parse,
    parse_search, read_body, search_response,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::auth::Access;
use super::intake::PARSING_FACTOR;
use super::relay::Repeats;
use super::replies::ReplyRoom;
use super::{Answer, RegionName, Shared};
use crate::Error;
use crate::admission::Reservation;
use crate::control::Control;
use crate::node::{Cloud, Served};
use crate::requests::{Attempt, Once, Scope};

/// About what each value of a filter takes once it is parsed, however short its text.
const FILTER_VALUE_BYTES: usize = 100;

/// A region that has existed. It has no publication until the collection is fixed.
pub(super) fn existing(
    cloud: &Cloud,
    control: &Control,
    region: &str,
) -> Answer<Option<Arc<Served>>> {
    if !control.regions.contains(region) {
        return Err(Error::no_region(region).into());
    }
    Ok(control.collection().map(|_| cloud.served(control, region)).transpose()?)
}

/// A region that exists, with every confirmed write published.
pub(super) async fn caught_up(
    cloud: &Cloud,
    control: &Control,
    region: &str,
) -> Answer<(Head, Option<(Arc<Served>, Manifest)>)> {
    let head = cloud.existing_region(control, region).await?;
    let Some(served) = existing(cloud, control, region)? else { return Ok((head, None)) };
    let manifest = served.publish(head.state.version).await?.manifest;
    Ok((head, Some((served, manifest))))
}

pub(super) async fn info(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
) -> Answer<Json<RegionInfo>> {
    // So an import's dry run learns that the name would be refused, even with a read-only key.
    cloud.check_spelling(access.control(), &region).await.map_err(|error| match error {
        Error::Conflict(advice) => Error::NotFound(advice),
        other => other,
    })?;
    let (head, published) = caught_up(&cloud, access.control(), &region).await?;
    let unpublished = Manifest { version: head.state.version, ..Manifest::default() };
    let Manifest { version, epoch, count, .. } =
        published.map_or(unpublished, |(_, newest)| newest);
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
    repeats: Repeats,
    body: Body,
) -> Answer<Json<RegionSettings>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let settings: RegionSettings = parse(&body)?;
    let (control, log) = (access.control(), cloud.region(&region));
    let set = async |Attempt { ticket, earlier, .. }| {
        let head = match earlier {
            Some(_) => log.head().await?,
            None => {
                cloud.check_spelling(control, &region).await?;
                let captures = settings.captures.or(control.default_captures);
                let first = RegionSettings { captures, ..settings };
                let write = log.submit(Write::Configure { ticket, settings, first });
                cloud.audited(ticket.into(), Some(&region), write).await?.head
            }
        };
        // It exists only once its settings are logged, so that no capture meets other ones.
        if !control.regions.contains(&region) {
            cloud.prepare(control, &region, None).await?;
        }
        Ok(RegionSettings {
            captures: settings.captures.or(Some(head.state.mode)),
            keep_captures: settings.keep_captures.or(Some(head.state.keep_captures)),
        })
    };
    Ok(Json(cloud.once(repeats.of(Action::SetRegion, Scope::Region(&region), &body), set).await?))
}

pub(super) async fn delete(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
) -> Answer<Json<Value>> {
    let delete = async |Attempt { ticket, earlier, .. }| match earlier {
        Some(_) => Ok(()),
        None => cloud.delete_region(access.control(), &region, ticket).await,
    };
    cloud.once(repeats.of_records(Action::DeleteRegion, &region, b"delete"), delete).await?;
    tracing::info!(region, "deleted a region");
    Ok(Json(json!({})))
}

pub(super) async fn change(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Changed>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let (seed, control) =
        (cloud.collection_seed(access.control()).await?, access.control().clone());
    let room = cloud.context.jobs.parsing.memory(&region, PARSING_FACTOR * body.len()).await;
    // So that a delete doesn't wait in line with uploads and pages of feeds.
    let is_short = body.len() <= super::intake::SMALL_BYTES;
    let check = move || -> Answer<_> {
        // Here, as parsing goes on if the client leaves.
        let _room = room;
        let changes: Changes = parse(&body)?;
        let once = repeats.of_records(Action::Change, "", &{ body });
        check_count(changes.upsert.len())?;
        check_count(changes.patch.len())?;
        check_count(changes.delete.len())?;
        let first = changes.upsert.first();
        let draft =
            first.and_then(|first| control.proposed_collection(seed, Some(first.vector.0.len())));
        let space = first.zip(draft.as_ref()).map(|(first, draft)| {
            draft.space().map_err(|cause| fault("upsert", 0, &first.id, cause))
        });
        let space: Option<Space> = space.transpose()?;
        // A refusal is kept like any other, as the collection's settings may yet change.
        Ok((Batch::new(changes, space.as_ref()), draft, once))
    };
    let (batch, draft, once) = if is_short { check() } else { cloud.compute(check).await }?;
    let change = async |Attempt { ticket, earlier, .. }| {
        let conditional = batch.as_ref().ok().filter(|it| it.unless_written_since.is_some());
        let (ids, control) = (conditional.map(Batch::ids).transpose()?, access.control());
        let version = match earlier {
            Some(done) => done.version,
            None => cloud.change(control, &region, draft.as_ref(), ticket, batch?).await?,
        };
        let Some(ids) = ids else { return Ok(Changed { version, left_out: Vec::new() }) };
        let left_out = Box::pin(cloud.left_out(&region, version, ids)).await?;
        Ok(Changed { version, left_out })
    };
    let once = Once { scope: Scope::Region(&region), ..once };
    Ok(Json(cloud.once_unkept(once, change).await?))
}

pub(super) async fn record(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Path((region, id)): Path<(String, String)>,
) -> Answer<Json<Record>> {
    let absent = || ApiError::not_found(format!("{region} has no record {id:?}"));
    let (served, _) = caught_up(&cloud, access.control(), &region).await?.1.ok_or_else(absent)?;
    Ok(Json(served.publication.record(&id).await?.ok_or_else(absent)?.into()))
}

pub(super) async fn search(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(room): Extension<ReplyRoom>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Response> {
    let body = read_body(body, MAX_SEARCH_BYTES).await?;
    let _filter = hold_filter(&room, access.control(), &body)?;
    let request = parse_search(&body)?;
    let mut named = request.region.iter().chain(request.like.iter().flat_map(|like| &like.region));
    if request.own_captures || named.any(|other| *other != region) {
        return Err(ApiError::invalid("the cloud searches only the region in the path"));
    }
    let (head, published) = caught_up(&cloud, access.control(), &region).await?;
    let started = Instant::now();
    let (version, page) = match (published, &request.like) {
        (Some((served, _)), _) => served.publication.search(request).await?,
        (None, Some(_)) => {
            return Err(ApiError::not_found(format!("like: {region} has no records")));
        }
        (None, None) => (head.state.version, Default::default()),
    };
    Ok(page_response(&page, &BTreeMap::from([(&region, version)]), true, started))
}

/// Counts the memory that the filter in a search's `body` will take.
pub(super) fn hold_filter(
    room: &ReplyRoom,
    control: &Control,
    body: &[u8],
) -> Answer<Option<Reservation>> {
    let dim = control.collection().map_or(0, |collection| collection.dim);
    let values = body.iter().filter(|byte| b",:".contains(byte)).count().saturating_sub(dim);
    room.take(values * FILTER_VALUE_BYTES)
}

pub(super) fn page_response(
    page: &HitPage,
    versions: &impl Serialize,
    is_complete: bool,
    started: Instant,
) -> Response {
    let hits = page.hits.iter().map(|(score, hit)| HitView {
        id: &hit.id,
        region: &hit.region,
        score: *score,
        payload: &hit.payload,
    });
    search_response(hits, &page.next, versions, is_complete, started.elapsed())
}
