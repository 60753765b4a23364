//! Sending a backlog as one [stream of uploads](cellsync_protocol::v2::upload_stream).

use std::collections::VecDeque;

use cellsync_protocol::routes;

use crate::batch::{Batch, Destination, WriteSet};
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::link::{Event, Purpose, UploadStream};
use crate::pace::Doubt;
use crate::queue::Goal;
use crate::upload::{Unanswered, Uploaded, Uploads};
use crate::{Syncer, Tablet};

/// What a stream leaves of a budget for its answers and heartbeats.
const REPLY_BYTES: u64 = 16 << 10;

/// A stream with its uploads, which all have one destination.
pub struct Backlog {
    pub destination: Destination,
    stream: UploadStream,
    /// The oldest comes first.
    unanswered: VecDeque<Batch>,
    answered: usize,
}

impl Backlog {
    fn in_flight(&self) -> WriteSet {
        let mut all = WriteSet::default();
        self.unanswered.iter().for_each(|batch| all.extend(&batch.carried));
        all
    }

    /// What has to be asked about if it is broken off now.
    fn in_doubt(&self) -> Option<Unanswered> {
        let (destination, tests_link) = (self.destination.clone(), self.answered == 0);
        (!self.unanswered.is_empty())
            .then(|| Unanswered::new(destination, self.in_flight(), tests_link))
    }
}

/// Whether `budget` has room for a stream with these uploads under way.
pub fn fits<'a>(budget: &Budget, batches: impl IntoIterator<Item = &'a Batch>) -> bool {
    budget.allows(batches.into_iter().map(|it| it.body.len() as u64).sum::<u64>() + REPLY_BYTES)
}

impl<T: Tablet> Syncer<T> {
    pub(crate) fn open_backlog(
        &self,
        uploads: &Uploads,
        destination: Destination,
        first: Batch,
        budget: &Budget,
    ) -> Backlog {
        let path = routes::upload(&self.region_for(uploads, &destination));
        let stream = self.link.open_stream(path, first.body.clone(), uploads.pace.speed, budget);
        Backlog { destination, stream, unanswered: [first].into(), answered: 0 }
    }

    /// Keeps a stream supplied until its next answer. If this future is dropped, so is the stream.
    pub(crate) async fn stream_until_answer(
        &self,
        uploads: &mut Uploads,
        mut backlog: Backlog,
        goal: &Goal,
        budget: &Budget,
    ) -> Attempt<Uploaded> {
        let message = loop {
            uploads.unanswered = backlog.in_doubt();
            match backlog.stream.next().await {
                Event::WantsUpload(sender, speed) => {
                    uploads.pace.speed = speed;
                    if let Some(batch) = self.next_of_backlog(uploads, &backlog, goal, budget).await
                    {
                        _ = sender.send(batch.body.clone());
                        backlog.unanswered.push_back(batch);
                    }
                }
                Event::Answer(message) => break Ok(message),
                Event::Failed(failure) => break Err(failure),
                Event::NodeLost { had_replied } => {
                    uploads.pace.doubt_streams(if had_replied {
                        Doubt::Slight
                    } else {
                        Doubt::Strong
                    });
                    // Asking what that node had logged would take longer than sending it again.
                    uploads.unanswered = None;
                    return Ok(Uploaded::Nothing);
                }
            }
        };
        let oldest = backlog.unanswered.pop_front().expect("a backlog ends with its last answer");
        let answer = message.and_then(|message| {
            let answer = oldest.inquiry.read_answer(&message);
            Ok(answer.inspect_err(|_| self.link.rotate(Purpose::STREAM))?)
        });
        let answer = answer.inspect_err(|failure| {
            self.note_failed_upload(uploads, &backlog.destination, failure);
            doubt_after(failure, backlog.answered > 1)
                .into_iter()
                .for_each(|doubt| uploads.pace.doubt_streams(doubt));
        })?;
        backlog.answered += 1;
        if backlog.answered > 1 {
            uploads.pace.stream_worked();
        }
        uploads.pace.has_idled |= backlog.unanswered.is_empty();
        uploads.unanswered = backlog.in_doubt();
        let is_whole =
            self.take_upload_answer(uploads, &backlog.destination, &oldest.carried, answer).await?;
        if is_whole && !backlog.unanswered.is_empty() {
            uploads.backlog = Some(backlog);
        }
        Ok(Uploaded::Writes)
    }

    /// The upload that should follow those in a stream, unless that should end.
    async fn next_of_backlog(
        &self,
        uploads: &mut Uploads,
        backlog: &Backlog,
        goal: &Goal,
        budget: &Budget,
    ) -> Option<Batch> {
        let queue = self.next_queue(uploads, goal, &backlog.in_flight(), budget)?;
        // An add that overtook a delete might be copied by the back office before that arrives.
        if *queue.destination() != backlog.destination || !queue.has_final_writes() {
            return None;
        }
        // An error will come again in its turn. The stream's first upload has shown the witnesses.
        let next = self.read_batch(uploads, queue, Vec::new(), goal, budget).await.ok()??;
        fits(budget, backlog.unanswered.iter().chain([&next])).then_some(next)
    }
}

fn doubt_after(failure: &Failure, has_worked: bool) -> Option<Doubt> {
    match failure {
        Failure::Cut(_) => Some(Doubt::Slight),
        Failure::Stalled if has_worked => Some(Doubt::Certain),
        Failure::Stalled | Failure::Unusable(_) | Failure::Status { message: None, .. } => {
            Some(Doubt::Strong)
        }
        failure => failure.rejects_request().then_some(Doubt::Slight),
    }
}
