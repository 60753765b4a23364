//! The captures feed, and what the back office does with the captures in it.

use std::collections::BTreeSet;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{
    Acknowledgement, Action, Base64, Capture, Captures, ORDERS_HEADER, Promote, Promoted, Record,
};
use cellsync_protocol::check_id;
use cellsync_region::{Choice, Cursor, FeedEntry, Promotion, fault};
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, Query, parse, read_body};
use chrono::DateTime;
use serde::Deserialize;
use serde_json::{Value, json};

use super::auth::Access;
use super::relay::Repeats;
use super::replies::{ReplyRoom, SMALL_BYTES};
use super::{Answer, RegionName, Shared, page_size};
use crate::Error;
use crate::requests::{Attempt, Scope};

/// The most that a capture takes as JSON: for each value, and for its id, payload and time.
pub(super) const VALUE_BYTES: usize = 16;
pub(super) const OTHER_BYTES: usize = 5 << 10;
/// Asks for a page with no id twice.
const DISTINCT_HEADER: &str = "cellsync-distinct-ids";

#[derive(Deserialize)]
pub(super) struct Page {
    after: Option<String>,
    /// Captures to pass over first, so that several readers can share a long feed.
    #[serde(default)]
    skip: u64,
    limit: Option<usize>,
    #[serde(default)]
    encoding: Encoding,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Encoding {
    #[default]
    Float,
    Base64,
}

pub(super) async fn captures(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(room): Extension<ReplyRoom>,
    RegionName(region): RegionName,
    Query(Page { after, skip, limit, encoding }): Query<Page>,
    headers: HeaderMap,
) -> Answer<Response> {
    let distinct_ids = headers.contains_key(DISTINCT_HEADER);
    let has_orders = headers.contains_key(ORDERS_HEADER);
    let mut limit = page_size(limit)?;
    let after: Option<Cursor> =
        after.filter(|text| !text.is_empty()).map(|text| text.parse()).transpose()?;
    let _turn = cloud.context.jobs.pages.turn("feed").await;
    let head = cloud.existing_region(access.control(), &region).await?;
    let mut memory = None;
    let (page, next) = match access.control().collection() {
        Some(collection) => {
            let capture_bytes = collection.dim * VALUE_BYTES + OTHER_BYTES;
            let replay = &cloud.served(access.control(), &region)?.replay;
            let unread = head.state.captures.saturating_sub(after.unwrap_or_default().passed());
            limit = replay.page_len(limit).min(unread.max(1) as usize);
            memory = cloud.context.jobs.feed_pages.memory(&region, limit * capture_bytes).await;
            // Readers that have stalled then slow the others down, but can't stop them.
            if room.is_full() {
                limit = limit.min(SMALL_BYTES / capture_bytes).max(1);
            }
            if skip == 0 {
                replay.feed_entries(&head, after, limit, distinct_ids).await?
            } else {
                match replay.skip(&head, after, skip).await? {
                    (cursor, true) => {
                        replay.feed_entries(&head, Some(cursor), limit, distinct_ids).await?
                    }
                    (end, false) => (Vec::new(), end),
                }
            }
        }
        None => (Vec::new(), after.unwrap_or_default()),
    };
    let capture = |FeedEntry { logged_unix_ms, order, record }| {
        let Record { id, vector, payload } = record.into();
        Capture {
            id,
            vector,
            payload,
            time: DateTime::from_timestamp_millis(logged_unix_ms as i64),
            order: has_orders.then(|| order.to_string()),
        }
    };
    let captures =
        Captures { captures: page.into_iter().map(capture).collect(), next: next.to_string() };
    let encode = move || {
        let _memory = memory;
        match encoding {
            Encoding::Float => Json(captures).into_response(),
            Encoding::Base64 => Json(captures.map(Base64)).into_response(),
        }
    };
    Ok(cloud.compute(encode).await)
}

pub(super) async fn acknowledge(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Value>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Acknowledgement { cursor } = parse(&body)?;
    let cursor = parse_cursor(&cursor)?;
    let log = cloud.region(&region);
    let acknowledge = async |attempt: Attempt| {
        cloud.existing_region(access.control(), &region).await?;
        cloud.audited(attempt.ticket.into(), Some(&region), log.acknowledge(cursor)).await
    };
    cloud.once(repeats.of(Action::Ack, Scope::Unlogged, &body), acknowledge).await?;
    Ok(Json(json!({})))
}

pub(super) async fn promote(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Promoted>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let (ids, choice) = chosen(parse(&body)?)?;
    let promote = async |Attempt { ticket, earlier, .. }| {
        // The request's claim has just read the head.
        let is_named = access.control().regions.contains(&region);
        if earlier.is_none()
            && (!is_named || cloud.region(&region).seen().await?.state.is_deleted())
        {
            return Err(Error::no_region(&region));
        }
        let served = cloud.served(access.control(), &region)?;
        // Each record is held as it was found, and again in its commit.
        let record_bytes = served.replay.collection.dim * size_of::<f32>() + OTHER_BYTES;
        let _room =
            cloud.work.reserve(&access.account(), &region, 2 * ids.len() * record_bytes).await;
        let Promotion { version, promoted, skipped } = match earlier {
            Some(done) => served.replay.promotion_in(done.slot, done.version, ids).await?,
            None => {
                served.note_skipped_rollbacks(0).await?;
                let (count, write) =
                    (ids.len(), Box::pin(served.replay.promote(ticket, ids, choice, &served)));
                served.in_turn(count, write, |it| Some((it.version, it.promoted.len()))).await?
            }
        };
        Ok(Promoted { version, promoted, skipped })
    };
    Ok(Json(cloud.once(repeats.of_records(Action::Promote, &region, &body), promote).await?))
}

/// The ids of a promotion, and which capture each means.
fn chosen(asked: Promote) -> Answer<(Vec<String>, Choice)> {
    match asked {
        Promote { captures: None, ids: Some(ids), cursor } => {
            let cursor = cursor.as_deref().map(parse_cursor).transpose()?;
            check_ids("ids", &ids)?;
            Ok((ids, cursor.map_or(Choice::Sole, Choice::Before)))
        }
        Promote { captures: Some(captures), ids: None, cursor: None } => {
            let ids = Vec::from_iter(captures.iter().map(|capture| capture.id.clone()));
            check_ids("captures", &ids)?;
            let mut named = BTreeSet::new();
            for (at, it) in captures.into_iter().enumerate() {
                let order =
                    it.order.parse().map_err(|cause| fault("captures", at, &it.id, cause))?;
                named.insert((it.id, order));
            }
            Ok((ids, Choice::Named(named)))
        }
        _ => Err(ApiError::invalid("give either `captures`, or `ids` with or without a `cursor`")),
    }
}

pub(super) fn check_ids(list: &str, ids: &[String]) -> Answer<()> {
    for (at, id) in ids.iter().enumerate() {
        check_id(id).map_err(|cause| fault(list, at, id, cause))?;
    }
    Ok(())
}

fn parse_cursor(text: &str) -> Answer<Cursor> {
    text.parse().map_err(|_| ApiError::invalid("cursor must be one that this feed gave as next"))
}
