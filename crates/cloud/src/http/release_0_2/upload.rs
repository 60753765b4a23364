//! Logging a chunk of an upload in format 1, on the conditions that the device has set.

use cellsync_protocol::v1::{Briefing, OvertakenHead, Position, UploadHead, UploadReply};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, open, routes};
use cellsync_region::Part;
use cellsync_server::ApiError;
use cellsync_store::stored::from_postcard;
use futures::TryFutureExt;

use super::marks::OrderedUpload;
use super::referral::{Marks, Referral};
use super::{inquiry, write_regions};
use crate::cluster::Forwarded;
use crate::http::Answer;
use crate::http::auth::Access;
use crate::http::relay::{relayed, unknown_outcome};
use crate::http::upload::Chunk;

pub(in crate::http) async fn log_chunk(mut chunk: Chunk<'_>) -> Answer<UploadReply> {
    let objection = Box::pin(objection(&chunk)).await?;
    if objection.is_some() {
        chunk.frames.clear();
    }
    let mut reply = match Box::pin(log_by_reference(&chunk)).await? {
        Some(reply) => reply,
        None => chunk.log_at_writer(|body| open(body), Box::pin(log_inline(&chunk))).await?,
    };
    if let Some(objection) = objection.filter(|_| reply.generation.is_some()) {
        let gaps = reply.briefing.take().and_then(|briefing| briefing.gaps);
        reply.briefing = Some(Briefing { gaps, ..objection });
    }
    Ok(reply)
}

/// How the device's regions differ from what it takes them for, if it has asked and they do.
async fn objection(chunk: &Chunk<'_>) -> Answer<Option<Briefing>> {
    let headers = &chunk.request.headers;
    let wants_first = headers.contains_key(Briefing::IF_FIRST_HEADER);
    let tag = headers.get(Briefing::IF_REGIONS_HEADER);
    if !(wants_first || tag.is_some()) || open_head(chunk.head)?.0.generation.is_none() {
        return Ok(None);
    }
    let access = authorize(chunk).await?;
    let regions = &access.enrolment().regions;
    let is_news = |names: &Vec<String>| {
        names.iter().any(|name| name != chunk.region)
            && tag.is_some_and(|tag| *tag != Briefing::tag(names))
    };
    let objection = Briefing {
        moved_to: (wants_first && regions[0] != chunk.region).then(|| regions.clone()),
        write_regions: Some(write_regions(&access)).filter(is_news),
        gaps: None,
    };
    Ok(Some(objection).filter(|objection| *objection != Briefing::default()))
}

/// Stores the frames from here. There is no reply if they have to go to the writer instead.
async fn log_by_reference(chunk: &Chunk<'_>) -> Answer<Option<UploadReply>> {
    let Chunk { cloud, region, request, .. } = *chunk;
    let Some(access) = chunk.access_for_reference().await? else { return Ok(None) };
    let (UploadHead { nonce, streams, generation }, is_overtaken) = open_head(chunk.head)?;
    if is_overtaken {
        return Ok(None);
    }
    let (mut ordered, refused) = chunk.check(&access, 0, OrderedUpload::check).await?;
    if !ordered.upload.has_adds() {
        return Ok(None);
    }
    let upload = std::mem::take(&mut ordered.upload);
    let may_join = |part: &Part| {
        let previous = Position { stream: part.stream, seq: part.seqs.start - 1 };
        ordered.forerunner(part).is_none_or(|forerunner| forerunner == previous)
    };
    // Bytes that nothing refers to have no effect, so the token is checked while they travel.
    let store = upload.store(&cloud.upload_writer, may_join).map_err(ApiError::from);
    let (upload, _) = tokio::try_join!(biased; store, authorize(chunk))?;

    let referral = Referral::new(&OrderedUpload { upload, generation, ..ordered }, streams);
    let Forwarded { answer, in_doubt } = referral.forward(cloud, region, &request.headers).await;
    let marks = match answer {
        None => referral.log(cloud, region).await,
        Some(answer) => {
            relayed(answer).and_then(|body| from_postcard(&body).map_err(ApiError::internal))
        }
    };
    match marks {
        Ok(Marks { marks, generation }) => {
            Ok(Some(UploadReply { nonce, marks, refused, generation, briefing: None }))
        }
        Err(error) if !error.status.is_client_error() => Err(error),
        Err(_) if in_doubt => Err(unknown_outcome()),
        // The object is fenced off, because this node was paused or its clock is far behind.
        Err(_) => Ok(None),
    }
}

async fn log_inline(chunk: &Chunk<'_>) -> Answer<UploadReply> {
    let Chunk { cloud, region, head, .. } = *chunk;
    let (access, has_frames) = (authorize(chunk).await?, !chunk.frames.is_empty());
    let (UploadHead { nonce, streams, generation }, is_overtaken) = open_head(head)?;
    if is_overtaken && generation.is_none() {
        return Err(ApiError::invalid("overtaken adds need a generation"));
    }
    let (ordered, refused) = chunk.check(&access, 0, OrderedUpload::check).await?;
    let (ordered, control) =
        (OrderedUpload { generation, is_overtaken, ..ordered }, access.control());
    if has_frames {
        cloud.prepare_for_upload(control, region).await?;
    }
    let (mut marks, generation) = ordered.log(cloud, control, region, &streams).await?;
    let mut gaps = None;
    if let Some(inquiry) = open(head).ok().filter(|_| !has_frames) {
        let served = cloud.served(control, region)?;
        Box::pin(inquiry::answer(&served, &access.device, inquiry, &mut marks)).await?;
    } else if !has_frames && generation > Some(0) {
        gaps = cloud.region(region).seen().await?.state.fences.gaps(&access.device);
    }
    let briefing = gaps.is_some().then(|| Briefing { gaps, ..Briefing::default() });
    Ok(UploadReply { nonce, marks, refused, generation, briefing })
}

/// It also says whether the upload is of overtaken adds.
fn open_head(sealed: &[u8]) -> Answer<(UploadHead, bool)> {
    let (head, is_overtaken): (UploadHead, _) = match open(sealed) {
        Ok(OvertakenHead(head)) => (head, true),
        Err(_) => (open(sealed).map_err(ApiError::invalid)?, false),
    };
    if head.streams.len() > MAX_UPLOAD_STREAMS {
        return Err(ApiError::invalid(format!("it may name {MAX_UPLOAD_STREAMS} streams at most")));
    }
    Ok((head, is_overtaken))
}

async fn authorize(chunk: &Chunk<'_>) -> Answer<Access> {
    let access = chunk.authorize().await?;
    if !access.enrolment().writes(chunk.region) {
        return Err(ApiError::forbidden(routes::NEVER_FIRST));
    }
    Ok(access)
}
