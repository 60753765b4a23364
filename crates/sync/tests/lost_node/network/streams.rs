//! A stream of uploads on that link. Each of its answers may be lost as a reply is, which resets it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use cellsync_protocol::v2::upload_stream::Heartbeat;
use cellsync_protocol::{Deferred, routes, seal, v2};
use cellsync_sync::{Body, UploadPieces};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use http::{Response, header};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{Arriving, BURST_BYTES, Connection, HEAD_BYTES, Network, TAKEOVER};

impl Network {
    pub(super) async fn stream(
        &self,
        to: Connection,
        pieces: UploadPieces,
    ) -> io::Result<Response<Body>> {
        self.transmit(HEAD_BYTES).await;
        let (received, reset) = (Arc::<AtomicU64>::default(), CancellationToken::new());
        let ((whole, uploads), network) = (unbounded(), self.clone());
        let sending = self.clone().send_up(to.node, pieces, received.clone(), whole);
        // What a socket has taken goes on crossing the link after the tablet has given it up.
        tokio::spawn(timeout_at(to.ends, reset.clone().run_until_cancelled_owned(sending)));
        let answers = uploads.then(move |upload| network.clone().answer(to.node, upload));
        let body = self.send_down(to.node, answers.boxed(), received, reset);
        self.receive(to.node).await;
        let head = Response::builder().header(header::CONTENT_TYPE, routes::CONTENT_TYPE);
        Ok(head.body(self.then_idle(to, body)).unwrap())
    }

    async fn send_up(
        self,
        node: usize,
        mut pieces: UploadPieces,
        received: Arc<AtomicU64>,
        whole: UnboundedSender<Bytes>,
    ) {
        let mut arriving = Arriving { network: &self, node, upload: Bytes::new(), bytes: 0 };
        while let Some(piece) = pieces.next().await {
            (arriving.upload, arriving.bytes) = (piece.upload.clone(), piece.range.start);
            let mut prefix = piece.wire_bytes() - piece.range.len();
            for burst in piece.upload[piece.range].chunks(BURST_BYTES) {
                self.transmit(std::mem::take(&mut prefix) + burst.len()).await;
                arriving.bytes += burst.len();
                received.fetch_add(burst.len() as u64, Relaxed);
            }
            if arriving.bytes == arriving.upload.len() {
                _ = whole.unbounded_send(std::mem::take(&mut arriving.upload));
            }
        }
    }

    /// The reply's body, each part of which sets off on time and arrives in order.
    fn send_down(
        &self,
        node: usize,
        mut answers: BoxStream<'static, Deferred>,
        received: Arc<AtomicU64>,
        reset: CancellationToken,
    ) -> Body {
        let (network, began, (sender, parts)) = (self.clone(), Instant::now(), unbounded());
        tokio::spawn(async move {
            let mut answer: Option<Deferred> = None;
            while !sender.is_closed() {
                let (elapsed_ms, received) =
                    (began.elapsed().as_millis() as u32, received.load(Relaxed));
                let mut bytes =
                    v2::seal(&Heartbeat { elapsed_ms, received, ..Heartbeat::default() });
                bytes.extend(answer.iter().flat_map(seal));
                let (network, is_answer) = (network.clone(), answer.is_some());
                let arriving = tokio::spawn(async move { network.receive(node).await });
                _ = sender.unbounded_send(arriving.map(move |_| (bytes, is_answer)));
                answer = match timeout(Heartbeat::INTERVAL, answers.next()).await {
                    Ok(None) => return,
                    answer => answer.ok().flatten(),
                };
            }
            // A node logs what it has, though nobody hears of that.
            _ = timeout(2 * TAKEOVER, answers.count()).await;
        });
        let network = self.clone();
        let deliver = move |(bytes, is_answer): (Vec<u8>, bool)| {
            if is_answer {
                network.keep_reply().inspect_err(|_| reset.cancel())?;
            }
            Ok(bytes.into())
        };
        parts.then(|arriving| arriving).map(deliver).boxed()
    }
}
