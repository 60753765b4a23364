//! Asking a region's writer to log a device's writes, which another node has checked.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use cellsync_protocol::v2::Witness;
use cellsync_protocol::{MAX_UPLOAD_BYTES, StreamId};
use cellsync_region::Upload;
use cellsync_region::caller::{Caller, Credential};
use cellsync_server::{ApiError, bearer, read_body};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::cluster::Forwarded;
use crate::http::auth::check_peer;
use crate::http::relay::{relayed, unknown_outcome};
use crate::http::{Answer, RegionName, Shared, standing};
use crate::node::{Cloud, RegionReport};

/// A short delete takes several times as much here as in its frame.
const MAX_CALL_BYTES: usize = 8 * MAX_UPLOAD_BYTES;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WriterCall {
    /// How far the asking node has read the control log.
    pub control_slot: u64,
    pub upload: Upload,
    /// The streams to report on.
    pub asked: Vec<StreamId>,
    /// To be checked first. The writer knows the slots that they name, which another node would read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<Witness>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Report(RegionReport),
    /// What is wrong with the region's log.
    Damaged(String),
}

impl WriterCall {
    /// Makes the call at the region's writer, or else here. It sends along the token in `headers`,
    /// which may be revoked while the writes wait for their commit.
    pub async fn make(self, cloud: &Cloud, region: &str, headers: &HeaderMap) -> Answer<Outcome> {
        // Frames are inline only once their upload has been offered to the writer.
        let has_inline_frames = self.upload.has_adds() && self.upload.object.is_none();
        let was_tried_here = cloud.cluster.writer(region).is_none();
        if was_tried_here {
            tokio::select! {
                biased;
                outcome = self.clone().serve(cloud, region) => return outcome,
                () = cloud.cluster.until_given_up(region) => {}
            }
        }
        match (has_inline_frames, was_tried_here) {
            (true, true) => {
                return Err(ApiError::unavailable("its region has moved to another node"));
            }
            (true, false) => return self.serve(cloud, region).await,
            (false, _) => {}
        }
        // The path tells the cluster whether an answer proves that the writer can commit.
        let work = if self.upload.parts.is_empty() { "streams" } else { "upload" };
        let request = Request::post(format!("/peer/v2/regions/{region}/{work}"))
            .header(AUTHORIZATION, &headers[AUTHORIZATION]);
        let request =
            request.body(encode(&self).into()).expect("a region's name is safe in a path");
        let Forwarded { answer, in_doubt } = cloud.cluster.forward(region, &request).await;
        let in_doubt = in_doubt || was_tried_here;
        let outcome = match answer {
            None => self.serve(cloud, region).await,
            Some(answer) => relayed(answer)
                .and_then(|body| minicbor_serde::from_slice(&body).map_err(ApiError::internal)),
        };
        outcome.map_err(|error| {
            if in_doubt && error.status.is_client_error() { unknown_outcome() } else { error }
        })
    }

    async fn serve(self, cloud: &Cloud, region: &str) -> Answer<Outcome> {
        let control = match cloud.control.seen().filter(|tip| tip.slot >= self.control_slot) {
            Some(tip) => tip,
            None => cloud.control.refresh().await?,
        };
        if !self.witnesses.is_empty() {
            standing::check_witnesses(cloud, &self.witnesses).await?;
        }
        let report = cloud.log_device_writes(&control.state, region, self.upload, &self.asked);
        match Box::pin(report).await {
            Err(Error::Damaged(fault)) => {
                tracing::error!(region, %fault, "a device's writes can't be logged");
                Ok(Outcome::Damaged(fault.into()))
            }
            report => Ok(Outcome::Report(RegionReport { has_checked_witnesses: true, ..report? })),
        }
    }
}

pub(in crate::http) async fn serve_writer_call(
    State(cloud): Shared,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Body,
) -> Answer<Vec<u8>> {
    check_peer(&headers)?;
    let body = read_body(body, MAX_CALL_BYTES).await?;
    let call: WriterCall = minicbor_serde::from_slice(&body).map_err(ApiError::invalid)?;
    Ok(encode(&relayed_caller(&cloud, &headers)?.asks_for(call.serve(&cloud, &region)).await?))
}

/// The device whose token another node has checked, and sent along.
fn relayed_caller(cloud: &Arc<Cloud>, headers: &HeaderMap) -> Answer<Caller> {
    let token = bearer(headers)?.parse().map_err(ApiError::invalid)?;
    Ok(Caller::new(cloud.clone(), Credential::Token(token)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    minicbor_serde::to_vec(value).expect("writing to memory can't fail")
}
