//! Asking which writes the cloud has, and matching each reply with its questions.

use std::sync::Arc;

use cellsync_protocol::v2::{
    Doubt, Doubts, DoubtsReply, MAX_DOUBTS, StreamStatus, UploadHead, UploadReply, open, seal,
};
use cellsync_protocol::{StreamId, WireError};

use crate::batch::Destination;
use crate::budget::Budget;
use crate::decide::is_assignment;
use crate::failure::{Attempt, Failure};
use crate::link::{Purpose, Request};
use crate::reply::STALE;
use crate::upload::Uploads;
use crate::{Region, Syncer, Tablet};

/// About what an add takes in [`Doubts`].
const DOUBT_BYTES: usize = 64;

/// A reply, and its statuses with their streams.
pub type Answer = (UploadReply, Vec<(StreamId, StreamStatus)>);

/// What one upload has asked.
#[derive(Debug)]
pub struct Inquiry {
    nonce: [u8; 8],
    streams: Vec<StreamId>,
}

impl Inquiry {
    pub fn of(head: &UploadHead) -> Inquiry {
        Inquiry { nonce: head.nonce, streams: head.questions.iter().map(|it| it.stream).collect() }
    }

    /// Fails unless `message` answers this very upload.
    pub fn read_answer(&self, message: &[u8]) -> Result<Answer, WireError> {
        let mut reply: UploadReply = open(message)?;
        let statuses = std::mem::take(&mut reply.streams);
        let is_sound = reply.nonce == self.nonce
            && statuses.len() == self.streams.len()
            && is_assignment(&reply.standing.regions);
        is_sound.then(|| (reply, self.streams.iter().copied().zip(statuses).collect())).ok_or(STALE)
    }
}

impl<T: Tablet> Syncer<T> {
    /// Asks about some adds to `destination` that an early release may have sent, if there are any.
    pub(crate) async fn ask_before_sending(
        &self,
        uploads: &Uploads,
        destination: &Destination,
        budget: &Budget,
    ) -> Option<Attempt<()>> {
        let regions = self.tablet.regions();
        let region = regions.all.iter().find(|it| Some(it.name()) == destination.as_ref());
        let region = region.filter(|region| region.has_doubts(Doubt::IsLogged))?;
        let bytes = uploads.pace.question_bytes();
        Some(Box::pin(self.ask_about_doubts(region, Doubt::IsLogged, bytes, budget)).await)
    }

    /// Settles as many of a region's [doubts](Region::doubts) as a request of about `bytes` has room for.
    pub(crate) async fn ask_about_doubts(
        &self,
        region: &Arc<T::Region>,
        doubt: Doubt,
        bytes: usize,
        budget: &Budget,
    ) -> Attempt<()> {
        let most = (budget.third_up_to(bytes) / DOUBT_BYTES).clamp(1, MAX_DOUBTS);
        let adds = self.offload(region, move |_, region| region.doubts(doubt, most)).await?;
        let doubts = Doubts { nonce: self.host.random(), adds, doubt };
        let path = Doubts::path(region.name());
        let request = Request::post(Purpose::Download, path, seal(&doubts), budget);
        let read = |bytes: &[u8]| {
            let DoubtsReply { nonce, adds } = open(bytes)?;
            if nonce == doubts.nonce { Ok(adds) } else { Err(STALE) }
        };
        let affirmed = match self.link.ask(request, read).await {
            // A node of 0.4.0 can't tell, and no upload may wait for one that can.
            Err(failure) if matches!(failure, Failure::Gone) || failure.rejects_request() => {
                if doubt != Doubt::IsLogged {
                    region.put_off_doubts();
                    return Ok(());
                }
                Vec::new()
            }
            outcome => outcome?,
        };
        let answers = doubts.adds.iter().map(|(name, _)| (*name, affirmed.contains(name)));
        let answers = Vec::from_iter(answers);
        self.offload(region, move |_, region| region.settle_doubts(doubt, &answers)).await;
        Ok(())
    }
}
