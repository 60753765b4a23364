//! What has become of some captures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{Base64, IdReport, IdState, IdWrite, LookedUp, Lookup};
use cellsync_protocol::v2::{self, Doubt, Doubts, DoubtsReply, MAX_DOUBTS, WriteId, codes};
use cellsync_protocol::{capture_id, routes};
use cellsync_region::history::RawRecord;
use cellsync_region::{KeptWrite, Standing};
use cellsync_replica::Provenance;
use cellsync_server::{ApiError, Json, Payload, Query, Vector, parse, read_body};
use chrono::DateTime;
use serde::Deserialize;

use super::auth::Access;
use super::feed::{Encoding, OTHER_BYTES, VALUE_BYTES, check_ids};
use super::regions::caught_up;
use super::relay::MAX_SYNC_BYTES;
use super::sync::reply;
use super::{Answer, RegionName, Shared};
use crate::node::Served;

/// Enough for 10,000 of the longest ids, with every letter escaped.
pub(super) const MAX_LOOKUP_BYTES: usize = 8 << 20;
/// A lookup lists up to this many writes, and some more for each id.
const FIRST_WRITES: usize = 1000;
const WRITES_PER_ID: usize = 4;

#[derive(Deserialize)]
pub(super) struct Encoded {
    #[serde(default)]
    encoding: Encoding,
}

struct Findings {
    version: u64,
    standings: BTreeMap<String, Standing>,
    writes: BTreeMap<String, Vec<KeptWrite>>,
}

pub(super) async fn look_up(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(Encoded { encoding }): Query<Encoded>,
    body: Body,
) -> Answer<Response> {
    let mut asked: Lookup = parse(&read_body(body, MAX_LOOKUP_BYTES).await?)?;
    check_ids("ids", &asked.ids)?;
    let mut seen = BTreeSet::new();
    asked.ids.retain(|id| seen.insert(id.clone()));
    let ids = &asked.ids;

    let most_writes = if asked.writes { FIRST_WRITES + WRITES_PER_ID * ids.len() } else { 0 };
    let dim = access.control().collection().map_or(0, |collection| collection.dim);
    let bytes = (ids.len() + most_writes) * (dim * VALUE_BYTES + OTHER_BYTES);
    let room = cloud.work.reserve(&access.account(), &region, bytes).await;

    let (head, published) = caught_up(&cloud, access.control(), &region).await?;
    let version = head.state.version;
    let mut found = Findings { version, standings: BTreeMap::new(), writes: BTreeMap::new() };
    if let Some((served, _)) = published {
        served.note_skipped_rollbacks(version).await?;
        let records = served.publication.records_among(version, ids);
        found.standings = Box::pin(served.replay.standings(ids, &head, &served, records)).await?;
        if asked.writes {
            let writes = served.replay.kept_writes(ids, &head, most_writes, Some(&served));
            found.writes = Box::pin(writes).await?;
        }
    }
    let encode = move || {
        let _room = room;
        match encoding {
            Encoding::Float => Json(found.answer(asked, |vector| vector)).into_response(),
            Encoding::Base64 => Json(found.answer(asked, Base64)).into_response(),
        }
    };
    Ok(cloud.compute(encode).await)
}

/// Answers a device's [`Doubts`].
pub(super) async fn settle_doubts(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Response> {
    let body = read_body(body, MAX_SYNC_BYTES).await?;
    let Doubts { nonce, adds, doubt } = v2::open(&body).map_err(ApiError::invalid)?;
    if adds.len() > MAX_DOUBTS {
        return Err(ApiError::invalid(format!("ask about {MAX_DOUBTS} adds at most")));
    }
    if !access.enrolment().writes(&region) {
        let status = StatusCode::FORBIDDEN;
        return Err(ApiError::new(status, codes::NOT_A_WRITE_REGION, routes::NEVER_FIRST));
    }
    let ids = Vec::from_iter(adds.iter().map(|(_, key)| capture_id(&access.device, key)));
    let most_writes = FIRST_WRITES + WRITES_PER_ID * ids.len();
    let dim = access.control().collection().map_or(0, |collection| collection.dim);
    let bytes = most_writes * (dim * VALUE_BYTES + OTHER_BYTES);
    let _room = cloud.work.reserve(&access.account(), &region, bytes).await;

    let served = cloud.served(access.control(), &region)?;
    let head = served.log().head_in_turn().await?;
    let asked = adds.iter().map(|&(name, _)| name).zip(&ids);
    let adds = match doubt {
        Doubt::IsLogged | Doubt::IsMissing => {
            let kept = served.replay.kept_writes(&ids, &head, most_writes, None::<&Arc<Served>>);
            let kept = Box::pin(kept).await?;
            let (logged, absent): (Vec<_>, Vec<_>) = asked.partition(|&(name, id)| {
                kept.get(id).into_iter().flatten().any(|write| write.name == Some(name))
            });
            let [logged, mut absent] =
                [logged, absent].map(|adds| Vec::from_iter(adds.into_iter().map(|(name, _)| name)));
            // A restore may have carried a mark over without its writes, and a deletion hides them.
            let is_unbroken =
                !Provenance::is_jump(0, head.state.version) && head.state.deleted_slot == 0;
            let keeps_all = served.log().log().floor().await? <= 1;
            let follows_logged = |add: &WriteId| {
                logged.iter().any(|kept| kept.stream == add.stream && kept.seq < add.seq)
            };
            absent.retain(|add| is_unbroken && (keeps_all || follows_logged(add)));
            if doubt == Doubt::IsLogged { logged } else { absent }
        }
        Doubt::IsHeld => {
            served.publish(head.state.version).await?;
            served.note_skipped_rollbacks(head.state.version).await?;
            let no_records = async { Ok(Vec::new()) };
            let found = Box::pin(served.replay.standings(&ids, &head, &served, no_records)).await?;
            let is_held = |id: &String| found.get(id).is_some_and(|it| it.state == IdState::Held);
            asked.filter(|(_, id)| is_held(id)).map(|(name, _)| name).collect()
        }
    };
    Ok(reply(v2::seal(&DoubtsReply { nonce, adds })))
}

impl Findings {
    fn answer<V>(mut self, asked: Lookup, encode: impl Fn(Vector) -> V) -> LookedUp<V> {
        let split = |content: Option<RawRecord>| match content {
            Some(it) => (Some(encode(Vector(it.vector))), Payload(it.payload)),
            None => (None, Payload::default()),
        };
        let listed = |KeptWrite { kind, logged_unix_ms, capture, .. }| {
            let (order, content) = capture.map(|it| (it.order.to_string(), it.record)).unzip();
            let (vector, payload) = split(content.flatten());
            let time = DateTime::from_timestamp_millis(logged_unix_ms as i64);
            IdWrite { kind, time, order, vector, payload }
        };
        let report = |id: String| {
            let unknown = Standing { state: IdState::Unknown, content: None, order: None };
            let Standing { state, content, order } = self.standings.remove(&id).unwrap_or(unknown);
            let writes = self.writes.remove(&id).unwrap_or_default();
            let writes = asked.writes.then(|| writes.into_iter().map(&listed).collect());
            let ((vector, payload), order) = (split(content), order.map(|it| it.to_string()));
            IdReport { id, state, order, vector, payload, writes }
        };
        LookedUp { version: self.version, ids: asked.ids.into_iter().map(report).collect() }
    }
}
