//! Taking a chunk's writes to each region where they belong, and answering the device's questions.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::StatusCode;
use bytes::Bytes;
use cellsync_protocol::v2::{
    self, Clues, Frame, Question, Refusal, StreamStatus, UploadHead, UploadReply, Witness, codes,
};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, routes};
use cellsync_region::{Frames, Limits, MAX_STREAM_RANGES, Upload};
use cellsync_server::ApiError;
use futures::future::{OptionFuture, join, join_all};
use futures::{FutureExt, TryFutureExt};

use super::writer_call::{Outcome, WriterCall};
use super::{Chunk, dates, overruled};
use crate::http::auth::Access;
use crate::http::{Answer, conflicts, standing};
use crate::node::RegionReport;
use crate::{Error, Result};

/// No calendar gives a higher time. Above it a device may go only [`MAX_TIME_STEP`] past its
/// highest, so that a stolen tablet can't leave its successor without room.
const MAX_CALENDAR_TIME: u64 = 1 << 62;
const MAX_TIME_STEP: u64 = 1 << 40;

/// A chunk's writes, up to any that is refused.
type Checked = (Upload, Option<Refusal>);

pub(super) async fn log(chunk: &Chunk<'_>) -> Answer<UploadReply> {
    let head = open_head(chunk.head)?;
    standing::require_history(chunk.cloud).await?;
    // A round's frames go into its slot, which is then the only object that they cost.
    if !head.can_wait
        && let Some(reply) = Box::pin(log_by_reference(chunk, &head)).await?
    {
        return Ok(reply);
    }
    let inline = async {
        let access = authorize(chunk, &head.witnesses).await?;
        log_in_regions(chunk, &access, &head, check(chunk, &access).await?, &[]).await
    };
    chunk.log_at_writer(Box::pin(inline)).await
}

/// Stores the frames from here. There is no reply if they have to go to the writer instead.
async fn log_by_reference(chunk: &Chunk<'_>, head: &UploadHead) -> Answer<Option<UploadReply>> {
    let Some(access) = chunk.access_for_reference().await? else { return Ok(None) };
    let (upload, refused) = check(chunk, &access).await?;
    if !upload.has_adds() {
        return Ok(None);
    }
    // Witnesses are checked before anything is written, so a writer may do that only if it alone writes.
    let is_left_to_writer = head.dates.is_none()
        && head.witnesses.len() <= MAX_UPLOAD_STREAMS
        && upload.parts.iter().all(|part| !part.is_for_all_regions)
        && chunk.cloud.cluster.is_of_one_build();
    let (for_writer, others): (Vec<_>, Vec<_>) = head
        .witnesses
        .iter()
        .cloned()
        .partition(|it| is_left_to_writer && it.region == chunk.region);
    // Bytes that nothing refers to have no effect, so the token is checked while they travel.
    let store =
        upload.store(&chunk.cloud.upload_writer, |_| head.resent.is_none()).map_err(ApiError::from);
    let (upload, access) = tokio::try_join!(biased; store, authorize(chunk, &others))?;
    match log_in_regions(chunk, &access, head, (upload, refused), &for_writer).await {
        Err(error) if error.status == StatusCode::GONE => Ok(None),
        reply => reply.map(Some),
    }
}

fn open_head(sealed: &[u8]) -> Answer<UploadHead> {
    let head: UploadHead = v2::open(sealed).map_err(ApiError::invalid)?;
    let asked = BTreeSet::from_iter(head.questions.iter().map(|question| question.stream));
    let dates = head.dates.as_ref().map_or(0, Vec::len);
    let held = head.resent.as_ref().map_or(0, |resent| resent.held.len());
    if head.questions.len().max(head.announced.len()).max(dates).max(held) > MAX_UPLOAD_STREAMS {
        Err(ApiError::invalid(format!(
            "a list in its head may have {MAX_UPLOAD_STREAMS} items at most"
        )))
    } else if asked.len() < head.questions.len() {
        Err(ApiError::invalid("it asks about a stream twice"))
    } else if head.announced.iter().any(|write| write.seq > u64::MAX / 2) {
        Err(ApiError::invalid("it announces a write that is misnumbered"))
    } else {
        Ok(head)
    }
}

async fn authorize(chunk: &Chunk<'_>, witnesses: &[Witness]) -> Answer<Access> {
    let access = chunk.authorize().await?;
    standing::check_witnesses(chunk.cloud, witnesses).await?;
    Ok(access)
}

async fn check(chunk: &Chunk<'_>, access: &Access) -> Answer<Checked> {
    let checked = chunk.check(access, MAX_CALENDAR_TIME, check_frames).await?;
    if checked.1.is_none() {
        return Ok(checked);
    }
    // The refusal may be of a time that the device's earlier writes have led it to.
    let highest = chunk.cloud.highest_times(access.control(), [&access.device], None).await?;
    match highest[&access.device].highest().saturating_add(MAX_TIME_STEP) {
        ..=MAX_CALENDAR_TIME => Ok(checked),
        allowed => chunk.check(access, allowed, check_frames).await,
    }
}

fn check_frames(device: &str, sealed: Vec<Bytes>, limits: &Limits<'_>) -> Result<Checked> {
    let open = |sealed: Bytes| {
        let frame: Frame = v2::open(&sealed).map_err(Error::invalid)?;
        let has_adds = frame.writes.iter().any(|write| write.payload.is_some());
        Ok((frame, if has_adds { Frames::Inline(sealed) } else { Frames::Unneeded }))
    };
    Upload::check(device, sealed.into_iter().map(open), limits)
}

/// Logs each region's share of the writes, side by side. The writer of the chunk's own region first
/// checks the `witnesses`.
async fn log_in_regions(
    chunk: &Chunk<'_>,
    access: &Access,
    head: &UploadHead,
    (mut upload, refused): Checked,
    witnesses: &[Witness],
) -> Answer<UploadReply> {
    let time_floor = access.control().history().map(|it| it.time_floor_of(&access.device));
    let store = &chunk.cloud.context.store;
    let mut asking =
        head.dates.as_ref().map(|it| Box::pin(dates::exchange(store, &access.device, it)));
    // Writes wait for the dates, and a survey doesn't.
    let checked = OptionFuture::from(asking.take_if(|_| !upload.parts.is_empty())).await;
    let checked = checked.transpose()?;
    let is_redated = checked.iter().flatten().any(|&shift| shift != 0);
    if is_redated || (head.time_floor.is_some() && head.time_floor != time_floor) {
        upload = Upload::of(&access.device);
    }
    let has_writes = !upload.parts.is_empty();
    let has_home_writes = upload.parts.iter().any(|part| !part.is_for_all_regions);
    if has_home_writes && !access.enrolment().writes(chunk.region) {
        let status = StatusCode::FORBIDDEN;
        return Err(ApiError::new(status, codes::NOT_A_WRITE_REGION, routes::NEVER_FIRST));
    }
    let calls = shares(upload, chunk.region, access, head).into_iter().map(|(region, upload)| {
        let asked = head.questions.iter().map(|question| question.stream).collect();
        let witnesses = if region == chunk.region { witnesses.to_vec() } else { Vec::new() };
        let call = WriterCall { control_slot: access.control_tip().slot, upload, asked, witnesses };
        call.make(chunk.cloud, region, &chunk.request.headers).map(move |outcome| (region, outcome))
    });
    let (outcomes, shifts) =
        join(join_all(Vec::from_iter(calls)), OptionFuture::from(asking)).await;

    let is_spread = outcomes.len() > 1 && !chunk.frames.is_empty();
    let (mut reports, mut damaged_regions) = (BTreeMap::new(), Vec::new());
    for (region, outcome) in outcomes {
        match outcome {
            Ok(Outcome::Report(report)) => _ = reports.insert(region, report),
            Ok(Outcome::Damaged(fault)) if has_home_writes && region == chunk.region => {
                return Err(Error::damaged(fault).into());
            }
            Ok(Outcome::Damaged(_)) => damaged_regions.push(region.to_owned()),
            // A 4xx would say that no region has changed.
            Err(error) if is_spread && error.status == StatusCode::TOO_MANY_REQUESTS => {
                return Err(ApiError::unavailable(error));
            }
            Err(error) => return Err(error),
        }
    }
    if !witnesses.is_empty()
        && !reports.get(chunk.region).is_some_and(|it| it.has_checked_witnesses)
    {
        standing::check_witnesses(chunk.cloud, witnesses).await?;
    }
    let left_out = reports.values().find_map(|report| report.left_out).map(|write| Refusal {
        write,
        reason: format!("its stream has {MAX_STREAM_RANGES} gaps in the cloud already"),
    });
    let ends =
        reports.iter().map(|(region, report)| (*region, report.position, report.highest_own_time));
    let dates = reports.values().map(|report| (report.latest_slot_ms, report.dated_after_ms));
    let standing = standing::standing(chunk.cloud, access, ends, dates)?;
    let steady_for_ms = standing.node_ms.map(|_| chunk.cloud.context.clock.steady_for_ms());
    // Only a floor takes the back office above the device's own times, and a later restore may have moved it.
    let is_at_floor = |report: &RegionReport| {
        report.highest_time == standing.time_floor.max(1)
            || report.highest_time > standing.highest_time
    };
    let is_floor_used = head.survey && reports.values().any(is_at_floor);
    let uncontested = head.uncontested_time.filter(|_| has_writes && refused.is_none());
    // A folder's own later write may hide another's. But it sends its adds in order, after its
    // deletes. And receipts tell of a later delete, except in a region that it has left.
    let contested = reports.iter().filter(|(region, report)| {
        uncontested.is_some_and(|time| {
            report.highest_own_time > time
                || report.had_later_add
                || (report.had_later_delete && !access.enrolment().reads(region))
        })
    });
    let contested = Vec::from_iter(contested.map(|(region, _)| *region));
    let overruled =
        (!contested.is_empty()).then(|| Box::pin(overruled::find(chunk, access, contested)));
    let overruled = OptionFuture::from(overruled).await.unwrap_or_default();
    let status = |(at, question)| stream_status(question, at, access, &reports, &overruled);
    let others_slots = standing.witnesses.iter().map(|it| reports[&*it.region].others_slot);
    let (conflicts, comparisons) =
        conflicts::find(chunk.cloud, access, head.check.as_ref()).await?.unzip();
    Ok(UploadReply {
        others_slots: head.asks_others.and_then(|_| others_slots.collect()),
        conflicts,
        comparisons: comparisons.filter(|all| !all.is_empty()),
        nonce: head.nonce,
        standing,
        streams: head.questions.iter().enumerate().map(status).collect(),
        refused: left_out.or(refused),
        damaged_regions,
        shifts: shifts.transpose()?.or(checked),
        is_floor_used: is_floor_used.then_some(true),
        clues: head.dates.is_some().then(|| Clues {
            enrolled_ms: access.control().enrolled_ms(&access.device),
            lead: reports.values().filter_map(|report| report.lead).max(),
            steady_for_ms,
        }),
    })
}

/// The write regions that the reply must rest on, each with the writes that belong there.
fn shares<'a>(
    mut upload: Upload,
    home: &str,
    access: &'a Access,
    head: &UploadHead,
) -> Vec<(&'a str, Upload)> {
    let mut deletes = Upload::of(&upload.device);
    deletes.parts.extend(upload.parts.iter().filter(|part| part.is_for_all_regions).cloned());
    for share in [&mut upload, &mut deletes].into_iter().filter(|it| !it.parts.is_empty()) {
        share.announced.clone_from(&head.announced);
        share.can_wait = head.can_wait;
        share.resent.clone_from(&head.resent);
    }
    let homes = BTreeSet::from_iter(head.questions.iter().map(|it| it.home.as_deref()));
    let concerns_all = head.survey || !deletes.parts.is_empty() || homes.contains(&None);
    let regions = access.enrolment().write_regions().iter().map(String::as_str);
    let share = |region| match region == home {
        true => Some((region, std::mem::take(&mut upload))),
        false => (concerns_all || homes.contains(&Some(region))).then(|| (region, deletes.clone())),
    };
    let mut shares = Vec::from_iter(regions.filter_map(share));
    for (region, share) in &mut shares {
        let is_add = |write: &v2::WriteId| {
            let mut questions = head.questions.iter();
            questions.any(|it| it.stream == write.stream && it.home.as_deref() == Some(region))
        };
        share.announced_adds = share.announced.iter().copied().filter(is_add).collect();
    }
    shares
}

/// The answer to the question that has the place `at` among an upload's.
fn stream_status(
    question: &Question,
    at: usize,
    access: &Access,
    reports: &BTreeMap<&str, RegionReport>,
    overruled: &[v2::WriteId],
) -> StreamStatus {
    let belongs_in = match &question.home {
        Some(home) => std::slice::from_ref(home),
        None => access.enrolment().write_regions(),
    };
    let logged_in = |region: &String| match reports.get(&**region) {
        Some(report) => report.streams[at].logged.clone(),
        None => Default::default(),
    };
    let logged = belongs_in.iter().map(logged_in).reduce(|a, b| a.intersection(&b));
    let announced = reports.values().map(|report| report.streams[at].last_known()).max();
    let overruled = overruled.iter().filter(|write| write.stream == question.stream);
    let overruled = v2::SeqSet::from_iter(overruled.map(|write| write.seq..write.seq + 1));
    StreamStatus {
        logged: logged.unwrap_or_default(),
        announced: announced.unwrap_or(0),
        overruled: overruled.last().map(|_| overruled),
        is_held: question.home.as_deref().and_then(|home| Some(reports.get(home)?.holds_captures)),
    }
}
