//! A stream of uploads on a [`Link`]. The interceptor sees each upload as if it were a request of its own.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Request, Response};
use bytes::Bytes;
use cellsync::{Body, UploadPiece, UploadPieces};
use cellsync_protocol::v2::upload_stream::Heartbeat;
use cellsync_protocol::{Kind, sealed_len};
use futures::channel::mpsc::unbounded;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tower::ServiceExt;

use super::{Delivery, Link, WRITE_OVERHEAD_BYTES, cut_at, paced, reset};

/// One upload, as the interceptor has left it.
#[derive(Clone)]
struct Upload {
    body: Bytes,
    sent: Instant,
    request_cut: usize,
    reply_cut: usize,
}

struct Connection {
    link: Arc<Link>,
    head: Request<()>,
    /// The link's count of reconnects when it was made.
    number: u64,
    unanswered: Mutex<VecDeque<Upload>>,
    is_ignored: Mutex<bool>,
    is_reset: Mutex<bool>,
}

pub async fn carry(
    link: Arc<Link>,
    request: Request<UploadPieces>,
    cut: Option<Instant>,
) -> io::Result<Response<Body>> {
    let (head, mut pieces) = request.into_parts();
    let (head, number) = (Request::from_parts(head, ()), link.reconnects.load(Relaxed));
    link.count_head(head.headers(), head.uri().path().len());
    let (unanswered, is_ignored, is_reset) = Default::default();
    let connection =
        Arc::new(Connection { link: link.clone(), head, number, unanswered, is_ignored, is_reset });

    let first = pieces.next().await.expect("a stream begins with an upload");
    let (delivery, mut upload) = connection.intercept(&first);
    let round_trip = link.pace.lock().1;
    match delivery {
        _ if connection.is_silent() => pending().await,
        Delivery::Answered(reply) => return Ok((sleep(round_trip).await, reply).1),
        Delivery::CertificateRefused => return Err(io::ErrorKind::InvalidData.into()),
        Delivery::HandshakeDropped => return Err(io::ErrorKind::ConnectionAborted.into()),
        _ => {}
    }
    let (first, sender) = (connection.send_up(&first, &upload), connection.clone());
    let rest = pieces.flat_map(move |piece| {
        if piece.range.start == 0 {
            upload = sender.intercept(&piece).1;
        }
        sender.send_up(&piece, &upload)
    });
    let sender = connection.clone();
    let packets =
        first.chain(rest).map(move |it| if *sender.is_reset.lock() { Err(reset()) } else { it });
    let body = axum::body::Body::from_stream(cut_at(cut, packets.boxed()));
    let node = link.node.lock().clone();
    let Ok(reply) = tokio::spawn(node.oneshot(connection.head.clone().map(|()| body))).await?;
    let reply = reply.map(|body| connection.clone().send_down(body));
    connection.cross(Instant::now()).await;
    link.count_head(reply.headers(), 0);
    Ok(reply)
}

impl Connection {
    fn is_silent(&self) -> bool {
        *self.is_ignored.lock() || self.link.is_silent(self.head.uri(), self.number)
    }

    fn intercept(&self, piece: &UploadPiece) -> (Delivery, Upload) {
        let mut request = self.head.clone().map(|()| piece.upload.clone());
        let delivery = self.link.decide(&mut request);
        *self.is_ignored.lock() |= matches!(delivery, Delivery::Ignored);
        let (request_cut, reply_cut) = delivery.cuts();
        let upload =
            Upload { body: request.into_body(), sent: Instant::now(), request_cut, reply_cut };
        self.unanswered.lock().push_back(upload.clone());
        (delivery, upload)
    }

    fn send_up(&self, piece: &UploadPiece, upload: &Upload) -> Body {
        let (link, len) = (&self.link, upload.body.len());
        let end =
            if piece.range.end == piece.upload.len() { len } else { piece.range.end.min(len) };
        let range = piece.range.start.min(end)..end;
        let bytes = UploadPiece { upload: upload.body.clone(), range }.to_wire();
        link.body_bytes.fetch_add(bytes.len() as u64, Relaxed);
        link.wire_bytes.fetch_add((bytes.len() + WRITE_OVERHEAD_BYTES) as u64, Relaxed);
        if *self.is_ignored.lock() {
            return stream::pending().boxed();
        }
        let cut = bytes.len().saturating_sub(end.saturating_sub(upload.request_cut));
        link.send_up(bytes, cut)
    }

    /// Passes a reply on, message by message. Only its answers wait for the link's confirmation time.
    fn send_down(self: Arc<Self>, body: axum::body::Body) -> Body {
        let ((answers, slow), (others, quick)) = (unbounded(), unbounded());
        let (link, mut chunks) = (self.link.clone(), body.into_data_stream());
        tokio::spawn(async move {
            let (mut heartbeat, mut last_due) = (Bytes::new(), Instant::now());
            while let Some(Ok(mut chunk)) = chunks.next().await {
                while !chunk.is_empty() {
                    let message = chunk.split_to(sealed_len(&chunk).unwrap_or(chunk.len()));
                    if Kind::Deferred.is_kind_of(&message) {
                        last_due = Instant::now() + *link.confirmation_time.lock();
                        _ = answers.unbounded_send((last_due, message));
                    } else {
                        heartbeat = message.clone();
                        _ = others.unbounded_send((Instant::now(), message));
                    }
                }
            }
            // A node that really took so long would go on beating.
            while Instant::now() + Heartbeat::INTERVAL < last_due {
                sleep(Heartbeat::INTERVAL).await;
                _ = others.unbounded_send((Instant::now(), heartbeat.clone()));
            }
        });
        let arrive = move |(sent, message)| self.clone().arrive(sent, message);
        stream::select(quick.then(arrive.clone()), slow.then(arrive)).boxed()
    }

    async fn arrive(self: Arc<Self>, sent: Instant, message: Bytes) -> io::Result<Bytes> {
        self.cross(sent).await;
        let (link, per_byte) = (&self.link, self.link.pace.lock().0);
        link.body_bytes.fetch_add(message.len() as u64, Relaxed);
        link.wire_bytes.fetch_add((message.len() + WRITE_OVERHEAD_BYTES) as u64, Relaxed);
        if Kind::Deferred.is_kind_of(&message) {
            let upload = self.unanswered.lock().pop_front().expect("each answer has its upload");
            if upload.reply_cut < message.len() {
                *self.is_reset.lock() = true;
                return Err(reset());
            }
            link.uploads_that_arrived.lock().push(upload.sent);
        }
        let packets = paced(message.clone(), usize::MAX, per_byte, link.downlink.clone());
        packets.try_collect::<Vec<_>>().await.map(|_| message)
    }

    /// Waits for what the node `sent` then. It bears the delay of both ways.
    async fn cross(&self, sent: Instant) {
        let round_trip = self.link.pace.lock().1;
        self.link.until_resumed(self.head.uri()).await;
        sleep_until(sent + round_trip).await;
        if self.is_silent() {
            pending().await
        }
    }
}
