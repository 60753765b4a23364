//! A [stream of uploads](cellsync_protocol::v2::upload_stream): one request that carries a device's backlog.
//!
//! Each upload in it is let in, checked and logged as if it had come alone. One task does that for all
//! of them, and the connection's own makes the heartbeats.

use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, BodyDataStream};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::v2::upload_stream::{self, Heartbeat, MAX_UNANSWERED, UploadLength};
use cellsync_protocol::v2::{open, seal};
use cellsync_server::{ApiError, discard};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::envelopes::STALL;
use super::{Turn, Uploader, reserve};
use crate::http::auth::check_rate;
use crate::http::defer::{BodyEnd, UNBUFFERED, seal_response};
use crate::http::sync::reply;
use crate::http::{Answer, STORE_STALL};
use crate::socket::{Gatherer, OwnPace};

/// The metric of requests counts each upload of a stream under this route.
const ROUTE: &str = "streamed upload";
/// The longest that a socket gathers an upload. The frames of one that is cut off are then logged.
const GATHERING_TIME: Duration = Duration::from_millis(1500);

pub(super) fn is_stream(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|value| value == upload_stream::CONTENT_TYPE)
}

/// Begins the reply to a stream.
pub(super) fn answer(uploader: Arc<Uploader>, body: Body) -> Response {
    let received = Arc::<AtomicU64>::default();
    let gatherer = uploader.parts.extensions.get::<Gatherer>().cloned().unwrap_or_default();
    let source = Source {
        body: Some(body.into_data_stream()),
        unread: Bytes::new(),
        received: received.clone(),
        gatherer: gatherer.clone(),
        gathering_ends: Box::pin(sleep(GATHERING_TIME)),
    };
    let ((sender, answers), pace) = (mpsc::channel(MAX_UNANSWERED), OwnPace::default());
    // As a task, since the server drops a reply whose connection breaks, and the frames that did
    // arrive with it.
    let (serving, running) = (serve(uploader.clone(), source, sender), pace.begin());
    uploader.cloud.context.spawn(uploader.caller.asks_for(serving.map(|()| drop(running))));
    let began = Instant::now();
    let outlet = Outlet { uploader, answers, has_failed: false, received, gatherer, began };
    let first = Bytes::from(outlet.heartbeat());
    let rest = stream::unfold(outlet, async |mut outlet| Some((outlet.next().await?, outlet)));
    let messages = stream::iter([first]).chain(rest).map(Ok::<_, Infallible>);
    ([UNBUFFERED], Extension(pace), reply(Body::from_stream(messages))).into_response()
}

/// The sealed answer to an upload.
struct Answered {
    sealed: Bytes,
    has_failed: bool,
}

/// Logs and answers a stream's uploads, up to the first that fails.
async fn serve(uploader: Arc<Uploader>, source: Source, outlet: mpsc::Sender<Answered>) {
    let source = Arc::new(Mutex::new(source));
    {
        let mut answers = pin!(uploads(&uploader, &source, &outlet).buffered(MAX_UNANSWERED));
        loop {
            let Some((answer, room)) = answers.next().await else { return };
            let has_failed = answer.is_err();
            let answer =
                answer.unwrap_or_else(|error| (uploader.upload_to(), error).into_response());
            let labels = [("route", ROUTE.into()), ("status", answer.status().as_str().into())];
            uploader.cloud.context.metrics.requests.get_or_create(&labels).inc();
            let Some(sealed) = seal_response(answer).await else { return };
            room.send(Answered { sealed, has_failed });
            if has_failed {
                break;
            }
        }
    }
    // Closing a connection with unread bytes would reset it, and might lose the refusal.
    let mut source = source.lock_owned().await;
    source.stop_gathering();
    discard(Source::take(source, usize::MAX)).await;
}

/// A stream's body. Each upload holds its lock until it has read its own part.
struct Source {
    /// There is none once it has ended or failed.
    body: Option<BodyDataStream>,
    unread: Bytes,
    received: Arc<AtomicU64>,
    gatherer: Gatherer,
    /// One for all reads, since putting a timer off takes no lock.
    gathering_ends: Pin<Box<Sleep>>,
}

impl Drop for Source {
    fn drop(&mut self) {
        self.stop_gathering();
    }
}

impl Source {
    fn stop_gathering(&mut self) {
        std::mem::take(&mut self.gatherer).wait_for(None);
    }

    /// From one to `most` bytes, all of which are due.
    async fn read(&mut self, most: usize) -> Option<Bytes> {
        while self.unread.is_empty() {
            let body = self.body.as_mut()?;
            self.gatherer.wait_for(Some(most));
            self.gathering_ends.as_mut().reset(Instant::now() + GATHERING_TIME);
            let read = tokio::select! {
                biased;
                read = body.next() => read,
                () = &mut self.gathering_ends => {
                    self.gatherer.wait_for(None);
                    body.next().await
                }
            };
            match read {
                Some(Ok(bytes)) => self.unread = bytes,
                _ => self.body = None,
            }
        }
        Some(self.unread.split_to(most.min(self.unread.len())))
    }

    async fn read_length(&mut self) -> Option<Answer<usize>> {
        let mut sealed = Vec::with_capacity(UploadLength::SEALED_BYTES);
        while let missing @ 1.. = UploadLength::SEALED_BYTES - sealed.len() {
            sealed.extend_from_slice(&self.read(missing).await?);
        }
        Some(open(&sealed).map(UploadLength::bytes).map_err(ApiError::invalid))
    }

    /// The next `bytes`, as a body of their own.
    fn take(source: OwnedMutexGuard<Source>, bytes: usize) -> Body {
        let rest = |source, bytes| (bytes > 0).then_some((source, bytes));
        Body::from_stream(
            stream::unfold(rest(source, bytes), move |state| async move {
                let (mut source, bytes) = state?;
                let read = source.read(bytes).await?;
                source.received.fetch_add(read.len() as u64, Relaxed);
                let rest = rest(source, bytes - read.len());
                Some((Ok::<_, Infallible>(read), rest))
            })
            .fuse(),
        )
    }
}

/// The work of each upload, once the one ahead has been read and its own answer has room.
fn uploads<'a>(
    uploader: &'a Uploader,
    source: &'a Arc<Mutex<Source>>,
    outlet: &'a mpsc::Sender<Answered>,
) -> impl Stream<Item = BoxFuture<'a, (Answer<Response>, mpsc::Permit<'a, Answered>)>> {
    stream::unfold(Turn::default(), move |mut turn| async move {
        let mut source = source.clone().lock_owned().await;
        let begin = async { source.read_length().await.zip(outlet.reserve().await.ok()) };
        let (length, room) = timeout(STALL, begin).await.ok()??;
        let next_turn = turn.next();
        let work = async move {
            let (Uploader { cloud, region, device, .. }, length) = (uploader, length?);
            check_rate(cloud, device)?;
            let (reservation, body) =
                (reserve(cloud, region, length)?, Source::take(source, length));
            uploader.receive(body, reservation, BodyEnd::default(), turn).await
        };
        Some((work.map(|answer| (answer, room)).boxed(), next_turn))
    })
}

/// Makes the body of a stream's reply.
struct Outlet {
    uploader: Arc<Uploader>,
    answers: mpsc::Receiver<Answered>,
    has_failed: bool,
    received: Arc<AtomicU64>,
    gatherer: Gatherer,
    began: Instant,
}

impl Outlet {
    async fn next(&mut self) -> Option<Bytes> {
        let store = &self.uploader.cloud.context.store;
        let Answered { sealed, has_failed } = loop {
            match timeout(Heartbeat::INTERVAL, self.answers.recv()).await {
                Ok(answer) => break answer?,
                // A node that is cut off from the store falls silent, so that its devices leave it.
                Err(_) if self.has_failed || store.is_stalled(STORE_STALL) => {}
                Err(_) => return Some(self.heartbeat().into()),
            }
        };
        self.has_failed = has_failed;
        Some([&self.heartbeat(), &sealed[..]].concat().into())
    }

    fn heartbeat(&self) -> Vec<u8> {
        let (cloud, age) = (&self.uploader.cloud, self.began.elapsed());
        seal(&Heartbeat {
            elapsed_ms: age.as_millis().try_into().unwrap_or(u32::MAX),
            received: self.received.load(Relaxed) + self.gatherer.gathered() as u64,
            is_busy: cloud.is_busy(),
            is_closing: cloud.cluster.has_left(),
        })
    }
}
