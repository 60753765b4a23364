//! Polls in format 1.

use axum::http::HeaderMap;
use cellsync_protocol::v1::{Briefing, Health, Poll, PollReply};
use cellsync_protocol::{Next, open, seal, v2};
use cellsync_server::ApiError;

use super::{resends, write_regions};
use crate::http::auth::Access;
use crate::http::sync::{Advice, Answered, Freshness, advise, note_move};
use crate::http::{Answer, features};
use crate::node::Cloud;

pub(in crate::http) fn poll_nonce(body: &[u8]) -> Option<[u8; 8]> {
    open(body).ok().map(|poll: Poll| poll.nonce)
}

pub(in crate::http) async fn answer_poll(
    cloud: &Cloud,
    access: &Access,
    region: &str,
    headers: &HeaderMap,
    body: &[u8],
    freshness: Freshness,
) -> Answer<Answered> {
    let Poll { nonce, holds, damaged, receipts_through, confirmed, health, receipts_of } =
        open(body).map_err(ApiError::invalid)?;
    features::check_release(headers)?;
    let Health { pending, free_bytes, build, last_error } = health;
    let health = v2::Health { pending, free_bytes, build, last_error, download: None };
    let witnesses = Vec::new();
    let poll = v2::Poll { nonce, holds, damaged, receipts_through, receipts_of, health, witnesses };
    let mut advice = advise(cloud, access, region, headers, poll, freshness).await?;
    // Such a tablet stops syncing a region as soon as that is no longer its own.
    note_move(cloud, access, |control| control.end_of_move(&access.device)).await;
    if !access.enrolment().reads(region) {
        advice.next = Next::Unassigned;
    }

    let (mut briefing, mut lost_writes) = (Briefing::default(), false);
    if let Some((head, wanted)) = advice.head.as_ref().zip(headers.get(Briefing::HEADER)) {
        briefing.gaps = head.state.fences.gaps(&access.device);
        briefing.write_regions = (wanted == Briefing::WITH_REGIONS).then(|| write_regions(access));
    }
    if let Some((head, confirmed)) = advice.head.clone().zip(confirmed) {
        let marks = cloud.region(region).marks(head, &access.device, &[confirmed.stream]).await?;
        lost_writes = marks[0] < confirmed.seq;
    }
    if access.enrolment().regions[0] == region
        && (!lost_writes || matches!(freshness, Freshness::Now))
    {
        let lost = confirmed.filter(|_| lost_writes);
        Box::pin(resends::note_poll(cloud, access, region, pending, lost)).await?;
    }
    let Advice { head, version, keep_captures, next } = advice;
    let reply = PollReply {
        nonce,
        assigned: access.enrolment().regions.clone(),
        head: version,
        keep_captures,
        lost_writes,
        next,
        briefing: Some(briefing).filter(|briefing| *briefing != Briefing::default()),
    };
    Ok(Answered {
        sealed: seal(&reply),
        is_in_step: reply.next == Next::InStep && !lost_writes,
        settings_tag: reply.settings_tag(),
        head,
    })
}
