//! What crosses between a tablet and a cloud, as it is recorded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::Result;
use bytes::Bytes;
use cellsync::{Body, Transport, UploadPieces};
use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt, stream};
use http::{HeaderMap, Request, Response};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::Cloud;

/// A request and its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Exchange {
    /// How long the link had existed, since a reply may be dated. Zero in older recordings.
    #[serde(default)]
    pub sent_after: Duration,
    pub method: String,
    /// With its query.
    pub path: String,
    pub request_headers: BTreeMap<String, String>,
    #[serde(with = "base64_text")]
    pub request_body: Bytes,
    pub status: u16,
    pub reply_headers: BTreeMap<String, String>,
    #[serde(with = "base64_text")]
    pub reply_body: Bytes,
}

impl Exchange {
    fn new(sent_after: Duration, request: Request<Bytes>, reply: Response<Bytes>) -> Exchange {
        Exchange {
            sent_after,
            method: request.method().to_string(),
            path: request.uri().path_and_query().map(ToString::to_string).unwrap_or_default(),
            request_headers: texts(request.headers()),
            request_body: request.into_body(),
            status: reply.status().as_u16(),
            reply_headers: texts(reply.headers()),
            reply_body: reply.into_body(),
        }
    }

    /// The request, as the tablet sent it.
    pub fn request(&self) -> Result<Request<Bytes>> {
        let request = Request::builder().method(&*self.method).uri(&self.path);
        let request = self.request_headers.iter().fold(request, |head, (n, v)| head.header(n, v));
        Ok(request.body(self.request_body.clone())?)
    }

    /// The reply, as a tablet receives it.
    pub fn reply(self) -> io::Result<Response<Body>> {
        let reply = Response::builder().status(self.status);
        let reply = self.reply_headers.iter().fold(reply, |head, (n, v)| head.header(n, v));
        reply.body(stream::iter([Ok(self.reply_body)]).boxed()).map_err(io::Error::other)
    }
}

/// A link to a cloud that keeps all that crosses it.
pub struct Recorder {
    cloud: Cloud,
    made: Instant,
    exchanges: Arc<Mutex<Vec<Exchange>>>,
    /// A stream of uploads has the link to itself, so that the exchanges can be replayed in turn.
    turn: Arc<RwLock<()>>,
}

impl Recorder {
    /// One that has kept nothing yet.
    pub fn to(cloud: Cloud) -> Recorder {
        Recorder { cloud, made: Instant::now(), exchanges: Arc::default(), turn: Arc::default() }
    }

    /// What has crossed so far, in the order of the replies.
    pub fn exchanges(&self) -> Vec<Exchange> {
        self.exchanges.lock().clone()
    }
}

impl fmt::Debug for Recorder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Recorder")
    }
}

#[async_trait::async_trait]
impl Transport for Recorder {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let _turn = self.turn.read().await;
        let sent_after = self.made.elapsed();
        let reply = self.cloud.send(request.clone()).await.map_err(io::Error::other)?;
        let exchange = Exchange::new(sent_after, request, reply);
        self.exchanges.lock().push(exchange.clone());
        exchange.reply()
    }

    async fn send_stream(&self, request: Request<UploadPieces>) -> io::Result<Response<Body>> {
        let turn = self.turn.clone().write_owned().await;
        let (sent_after, exchanges) = (self.made.elapsed(), self.exchanges.clone());
        let (request_head, pieces) = request.into_parts();
        let (pieces, sent) = relay(pieces.map(|piece| Ok(piece.to_wire())).boxed());
        let body = axum::body::Body::from_stream(pieces);
        let reply = self.cloud.begin(Request::from_parts(request_head.clone(), body)).await;
        let (reply_head, body) = reply.into_parts();
        let (body, received) = relay(body.into_data_stream().map_err(io::Error::other).boxed());
        let reply = Response::from_parts(reply_head.clone(), body);
        tokio::spawn(async move {
            let request = Request::from_parts(request_head, sent.await?);
            let reply = Response::from_parts(reply_head, received.await?);
            exchanges.lock().push(Exchange::new(sent_after, request, reply));
            drop(turn);
            anyhow::Ok(())
        });
        Ok(reply)
    }
}

/// Passes a `body` on as it comes. The task gives all its bytes once it has ended.
fn relay(mut body: Body) -> (Body, JoinHandle<Bytes>) {
    let (sender, relayed) = mpsc::unbounded();
    let whole = tokio::spawn(async move {
        let mut whole = Vec::new();
        while let Some(piece) = body.next().await {
            whole.extend(piece.iter().flatten());
            // What a reader leaves unread is recorded too.
            _ = sender.unbounded_send(piece);
        }
        whole.into()
    });
    (relayed.boxed(), whole)
}

fn texts(headers: &HeaderMap) -> BTreeMap<String, String> {
    let text = |value: &[u8]| String::from_utf8_lossy(value).into_owned();
    headers.iter().map(|(name, value)| (name.to_string(), text(value.as_bytes()))).collect()
}

mod base64_text {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(bytes: &Bytes, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Bytes, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(from)?);
        bytes.map(Bytes::from).map_err(de::Error::custom)
    }
}
