//! Asking a region's writer to log frames that another node has stored.

use axum::body::Body;
use axum::extract::State;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use cellsync_protocol::{MAX_UPLOAD_BYTES, StreamId};
use cellsync_server::{ApiError, bearer, read_body};
use serde::{Deserialize, Serialize};

use crate::admission::{Caller, Credential};
use crate::cluster::Forwarded;
use crate::http::auth::check_peer;
use crate::http::{Answer, RegionName, Shared};
use crate::node::Cloud;
use crate::region::{Reference, Upload};

/// The request. Its answer is a [`Standing`] with the marks of `streams`.
#[derive(Serialize, Deserialize)]
pub(super) struct Referral {
    pub reference: Reference,
    pub streams: Vec<StreamId>,
    pub generation: Option<u64>,
}

/// How far a device has got.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    pub marks: Vec<u64>,
    pub generation: Option<u64>,
}

impl Referral {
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

    pub async fn log(self, cloud: &Cloud, region: &str) -> Answer<Standing> {
        if let Some(control) = cloud.control.seen() {
            cloud.prepare(&control.state, region, None).await?;
        }
        let upload = Upload::Stored(self.reference, self.generation);
        let (marks, generation) = cloud.region(region).upload(upload, &self.streams).await?;
        Ok(Standing { marks, generation })
    }
}

/// The node that asks has checked the device's token and its frames. It sends the
/// token along, which may be revoked while the reference waits for its commit.
pub(in crate::http) async fn log_reference(
    State(cloud): Shared,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Body,
) -> Answer<Vec<u8>> {
    check_peer(&headers)?;
    let body = read_body(body, 2 * MAX_UPLOAD_BYTES).await?;
    let referral: Referral = postcard::from_bytes(&body).map_err(ApiError::invalid)?;
    let token = bearer(&headers)?.parse().map_err(ApiError::invalid)?;
    let caller = Caller::new(cloud.clone(), Credential::Token(token));
    let standing = caller.asks_for(referral.log(&cloud, &region)).await;
    Ok(encode(&standing?))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory can't fail")
}
