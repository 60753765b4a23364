//! Asking a region's writer to log frames of format 1 that another node has stored.
//!
//! Either node may run 0.2.0, so these messages are postcard, and frozen.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use cellsync_protocol::v1::Position;
use cellsync_protocol::{MAX_UPLOAD_BYTES, StreamId};
use cellsync_region::uploads::ObjectName;
use cellsync_region::{Fingerprint, Frames, LoggedDelete, Part, Upload};
use cellsync_server::{ApiError, read_body};
use cellsync_store::log::Piece;
use cellsync_store::stored::from_postcard;
use serde::{Deserialize, Serialize};

use super::marks::OrderedUpload;
use crate::cluster::Forwarded;
use crate::http::auth::check_peer;
use crate::http::upload::relayed_caller;
use crate::http::{Answer, RegionName, Shared};
use crate::node::Cloud;

/// The commit checks its callers by a read of this age too, so asking for one costs nothing more.
const CONTROL_AGE: Duration = Duration::from_millis(500);

/// The request. Its answer has the [`Marks`] of `streams`.
#[derive(Serialize, Deserialize)]
pub(super) struct Referral {
    device: String,
    object: ObjectName,
    pieces: Vec<StoredWrites>,
    fingerprints: Vec<Fingerprint>,
    streams: Vec<StreamId>,
    generation: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct StoredWrites {
    first: Position,
    last: u64,
    forerunner: Option<Position>,
    deletes: Vec<(u64, String)>,
    piece: Piece,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Marks {
    pub marks: Vec<u64>,
    pub generation: Option<u64>,
}

impl Referral {
    /// The frames of `ordered` must be stored.
    pub fn new(ordered: &OrderedUpload, streams: Vec<StreamId>) -> Referral {
        let stored = |part: &Part| {
            let Frames::Stored(piece) = part.frames else { unreachable!("its frames are stored") };
            StoredWrites {
                first: Position { stream: part.stream, seq: part.seqs.start },
                last: part.seqs.end - 1,
                forerunner: ordered.forerunner(part),
                deletes: part.deletes.iter().map(|it| (it.seq, it.key.clone())).collect(),
                piece,
            }
        };
        let Upload { device, parts, object, fingerprints, .. } = &ordered.upload;
        Referral {
            device: device.clone(),
            object: object.expect("its frames are stored"),
            pieces: parts.iter().map(stored).collect(),
            fingerprints: fingerprints.clone(),
            streams,
            generation: ordered.generation,
        }
    }

    /// The writer's answer, unless this node should log it.
    pub async fn forward(&self, cloud: &Cloud, region: &str, asked: &HeaderMap) -> Forwarded {
        if cloud.cluster.writer(region).is_none() {
            return Forwarded::default();
        }
        let request = Request::post(format!("/peer/v1/regions/{region}/upload"))
            .header(AUTHORIZATION, &asked[AUTHORIZATION]);
        let request = request.body(encode(self).into()).expect("a region's name is safe in a path");
        cloud.cluster.forward(region, &request).await
    }

    pub async fn log(self, cloud: &Cloud, region: &str) -> Answer<Marks> {
        let Referral { device, object, pieces, fingerprints, streams, generation } = self;
        let upload = Upload { device, object: Some(object), fingerprints, ..Upload::default() };
        let mut ordered = OrderedUpload { upload, generation, ..OrderedUpload::default() };
        for StoredWrites { first, last, forerunner, deletes, piece } in pieces {
            let deletes = deletes.into_iter().map(|(seq, key)| LoggedDelete { seq, key, time: 0 });
            let part = Part {
                stream: first.stream,
                seqs: first.seq..last + 1,
                times: 0..=0,
                deletes: deletes.collect(),
                is_for_all_regions: false,
                frames: Frames::Stored(piece),
            };
            ordered.forerunners.extend(forerunner.map(|write| (part.first(), write)));
            ordered.upload.parts.push(part);
        }
        // The writes' time depends on the history's floor, and on where the device has been.
        let control = match cloud.control.read_within(CONTROL_AGE) {
            Some(tip) => tip,
            None => cloud.control.refresh().await?,
        };
        cloud.prepare_for_upload(&control.state, region).await?;
        let (marks, generation) = ordered.log(cloud, &control.state, region, &streams).await?;
        Ok(Marks { marks, generation })
    }
}

/// The node that asks has checked the device's token and its frames.
pub(in crate::http) async fn log_reference(
    State(cloud): Shared,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Body,
) -> Answer<Vec<u8>> {
    check_peer(&headers)?;
    let body = read_body(body, 2 * MAX_UPLOAD_BYTES).await?;
    let referral: Referral = from_postcard(&body).map_err(ApiError::invalid)?;
    Ok(encode(&relayed_caller(&cloud, &headers)?.asks_for(referral.log(&cloud, &region)).await?))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory can't fail")
}
