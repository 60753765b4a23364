//! A [stream of uploads](cellsync_protocol::v2::upload_stream): one request that carries a device's backlog.
//!
//! Each upload in it is let in, checked and logged as if it had come alone.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::v2::upload_stream::{self, Heartbeat, MAX_UNANSWERED, UploadLength};
use cellsync_protocol::v2::{open, seal};
use cellsync_server::{ApiError, discard};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout};

use super::envelopes::STALL;
use super::{Turn, Uploader, reserve};
use crate::http::auth::check_rate;
use crate::http::defer::{BodyEnd, UNBUFFERED, seal_response};
use crate::http::sync::reply;
use crate::http::{Answer, STORE_STALL};
use crate::socket::Gatherer;

/// The metric of requests counts each upload of a stream under this route.
const ROUTE: &str = "streamed upload";
/// The longest that a socket gathers an upload. The frames of one that is cut off are then logged.
const GATHERING_TIME: Duration = Duration::from_millis(1500);

pub(super) fn is_stream(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|value| value == upload_stream::CONTENT_TYPE)
}

/// Begins the reply to a stream, whose body is read as that reply is.
pub(super) fn answer(uploader: Arc<Uploader>, body: Body) -> Response {
    let received = Arc::<AtomicU64>::default();
    let (body, unread) = (Some(body.into_data_stream()), Bytes::new());
    let gatherer = uploader.parts.extensions.get::<Gatherer>().cloned().unwrap_or_default();
    let source = Source { body, unread, received: received.clone(), gatherer: gatherer.clone() };
    let source = Arc::new(Mutex::new(source));
    let answers = uploads(uploader.clone(), source.clone()).buffered(MAX_UNANSWERED).boxed();
    let (answers, began) = (Some(answers), Instant::now());
    let outlet = Outlet { uploader, source, answers, received, gatherer, began };
    let first = Bytes::from(outlet.heartbeat());
    let rest = stream::unfold(outlet, async |mut outlet| Some((outlet.next().await?, outlet)));
    let messages = stream::iter([first]).chain(rest).map(Ok::<_, Infallible>);
    ([UNBUFFERED], reply(Body::from_stream(messages))).into_response()
}

/// A stream's body. Each upload holds its lock until it has read its own part.
struct Source {
    /// There is none once it has ended or failed.
    body: Option<BodyDataStream>,
    unread: Bytes,
    received: Arc<AtomicU64>,
    gatherer: Gatherer,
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
            let read = match timeout(GATHERING_TIME, body.next()).await {
                Ok(read) => read,
                Err(_) => {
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

/// The work of each upload, once the one ahead has been read.
fn uploads(
    uploader: Arc<Uploader>,
    source: Arc<Mutex<Source>>,
) -> impl Stream<Item = impl Future<Output = Answer<Response>>> {
    stream::unfold(Turn::default(), move |mut turn| {
        let (uploader, source) = (uploader.clone(), source.clone());
        async move {
            let mut source = source.lock_owned().await;
            let length = timeout(STALL, source.read_length()).await.ok()??;
            let next_turn = turn.next();
            let work = async move {
                let (Uploader { cloud, region, device, .. }, length) = (&*uploader, length?);
                check_rate(cloud, device)?;
                let reservation = reserve(cloud, region, length)?;
                uploader
                    .receive(Source::take(source, length), reservation, BodyEnd::default(), turn)
                    .await
            };
            Some((work.boxed(), next_turn))
        }
    })
}

/// Makes the body of a stream's reply.
struct Outlet {
    uploader: Arc<Uploader>,
    source: Arc<Mutex<Source>>,
    /// There are none after a failure.
    answers: Option<BoxStream<'static, Answer<Response>>>,
    received: Arc<AtomicU64>,
    gatherer: Gatherer,
    began: Instant,
}

impl Outlet {
    async fn next(&mut self) -> Option<Bytes> {
        let cloud = &self.uploader.cloud;
        let Some(answers) = &mut self.answers else {
            // Closing a connection with unread bytes would reset it, and might lose the refusal.
            let mut source = timeout(STALL, self.source.clone().lock_owned()).await.ok()?;
            source.stop_gathering();
            discard(Source::take(source, usize::MAX)).await;
            return None;
        };
        let answer = loop {
            match timeout(Heartbeat::INTERVAL, answers.next()).await {
                Ok(answer) => break answer?,
                // A node that is cut off from the store falls silent, so that its devices leave it.
                Err(_) if cloud.context.store.is_stalled(STORE_STALL) => {}
                Err(_) => return Some(self.heartbeat().into()),
            }
        };
        let answer = answer.unwrap_or_else(|error| {
            self.answers = None;
            (self.uploader.upload_to(), error).into_response()
        });
        let labels = [("route", ROUTE.into()), ("status", answer.status().as_str().into())];
        cloud.context.metrics.requests.get_or_create(&labels).inc();
        let answer = seal_response(answer).await?;
        Some([&self.heartbeat(), &answer[..]].concat().into())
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
