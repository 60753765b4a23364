//! The frames of an upload that are logged together, and the two ways that they reach their log.

use std::sync::Arc;

use axum::http::request::Parts;
use bytes::Bytes;
use cellsync_protocol::v2::{self, UploadReply};
use cellsync_region::Limits;
use cellsync_server::ApiError;

use crate::cluster::Forwarded;
use crate::http::Answer;
use crate::http::auth::{Access, Need};
use crate::http::relay::{forward, relayed, unknown_outcome};
use crate::node::Cloud;

/// Checking a chunk of this size takes less than handing it to another thread.
const SHORT_CHUNK_BYTES: usize = 128 << 10;

/// Some frames with their upload's head, all still sealed. It is logged as an upload of its own.
pub(super) struct Chunk<'a> {
    pub cloud: &'a Arc<Cloud>,
    pub region: &'a str,
    pub request: &'a Parts,
    pub head: &'a Bytes,
    pub frames: Vec<Bytes>,
    /// At least their length, and more if they unpack to far more.
    pub weight: usize,
}

impl Chunk<'_> {
    /// Checks the token against everything that was revoked so far.
    pub async fn authorize(&self) -> Answer<Access> {
        Access::fresh(self.cloud, Need::Token, &self.request.headers).await
    }

    /// The device's likely access, if this node should store the frames, and pass the region's
    /// writer only a reference to them.
    pub async fn access_for_reference(&self) -> Answer<Option<Access>> {
        let Chunk { cloud, region, .. } = *self;
        if self.bytes() < cloud.context.tuning.shared_upload_bytes || cloud.cluster.stands_aside() {
            return Ok(None);
        }
        let access = Access::likely(cloud, Need::Token, &self.request.headers).await?;
        // Collection fences only the regions that existed before an object did.
        let may_refer =
            access.enrolment().writes(region) && access.control().regions.contains(region);
        Ok(may_refer.then_some(access))
    }

    /// Has the region's writer log the whole chunk, or else does that `here`.
    pub async fn log_at_writer(
        &self,
        here: impl Future<Output = Answer<UploadReply>>,
    ) -> Answer<UploadReply> {
        let whole = || [std::slice::from_ref(self.head), &self.frames].concat().concat().into();
        let Forwarded { answer, in_doubt } =
            forward(self.cloud, self.region, self.request, whole).await;
        let outcome = match answer {
            None => here.await,
            Some(answer) => {
                relayed(answer).and_then(|body| v2::open(&body).map_err(ApiError::internal))
            }
        };
        outcome.map_err(|error| {
            if in_doubt && error.status.is_client_error() { unknown_outcome() } else { error }
        })
    }

    /// Runs a `check` of the frames, on another thread if they are many.
    pub async fn check<T: Send + 'static>(
        &self,
        access: &Access,
        highest_time: u64,
        check: fn(&str, Vec<Bytes>, &Limits<'_>) -> crate::Result<T>,
    ) -> Answer<T> {
        let (vectors, device) = (self.cloud.vectors(access.control())?, access.device.clone());
        let is_short = self.weight <= SHORT_CHUNK_BYTES;
        let frames = self.frames.clone();
        let check = move || {
            let (collection, space) = (&vectors.collection, &vectors.space);
            check(&device, frames, &Limits { collection, space, highest_time })
        };
        Ok(if is_short { check() } else { self.cloud.compute(check).await }?)
    }

    fn bytes(&self) -> usize {
        self.frames.iter().map(Bytes::len).sum()
    }
}
