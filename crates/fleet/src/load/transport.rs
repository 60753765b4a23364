//! HTTP over a light client's [`Radio`], with connections and TLS sessions of its own.

mod http1;
mod idle;
mod streams;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};
use std::task::{Poll, ready};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use cellsync_protocol::routes::{HOLD_HEADER, TLS_RECORD_BYTES};
use cellsync_protocol::sealed_len;
use cellsync_sync::{Body, Transport, UploadPieces};
use futures::{StreamExt, stream};
use http::{HeaderValue, Request, Response, Uri, header};
use http1::{Exchange, Io, RequestBody};
use idle::{Connection, Pool};
use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use streams::StreamWatch;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use super::activity::Activity;
use super::radio::{Radio, Sent};
use crate::harness::Endpoint;

/// rustls keeps so many for each host.
const TLS_TICKETS: usize = 8;

/// Learns what became of a client's requests.
pub trait Observer: Send + Sync {
    /// The last byte of an upload of captures left at this moment.
    fn upload_left(&self, moment: Instant);

    /// The client has opened a connection.
    fn connected(&self);

    /// A connection is ready for its first request.
    fn shook_hands(&self, took: Duration);

    /// An upload or a survey has begun to wait for the URL in this place.
    fn began_waiting(&self, activity: Activity, url: usize);

    fn ended_waiting(&self, activity: Activity);

    /// A request had a good status.
    fn answered(&self);

    /// A request had an error status, or else no answer though the link was good.
    fn failed(&self, status: Option<http::StatusCode>);

    /// A poll was answered. A held one has no time.
    fn polled(&self, status: http::StatusCode, took: Option<Duration>);
}

/// Where all the clients can connect to.
pub struct Destinations {
    endpoints: Vec<Endpoint>,
    tls: ClientConfig,
}

impl Destinations {
    pub fn new(endpoints: &[Endpoint], ca_pem: Option<&[u8]>) -> Result<Destinations> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_pem.unwrap_or_default()) {
            roots.add(certificate?)?;
        }
        let crypto = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls =
            ClientConfig::builder_with_provider(crypto).with_safe_default_protocol_versions()?;
        let mut tls = tls.with_root_certificates(roots).with_no_client_auth();
        tls.alpn_protocols = vec![b"http/1.1".into()];
        tls.max_fragment_size = Some(TLS_RECORD_BYTES);
        Ok(Destinations { endpoints: endpoints.to_vec(), tls })
    }

    pub fn count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn urls(&self) -> Vec<String> {
        self.endpoints.iter().map(|endpoint| endpoint.url.clone()).collect()
    }
}

pub struct RadioTransport {
    destinations: Arc<Destinations>,
    radio: Arc<Radio>,
    observer: Arc<dyn Observer>,
    tls: TlsConnector,
    /// It is replaced as a whole, so that connections in use don't come back after a `reconnect`.
    idle: Mutex<Arc<Pool>>,
}

impl RadioTransport {
    pub fn new(
        destinations: Arc<Destinations>,
        radio: Arc<Radio>,
        observer: Arc<dyn Observer>,
    ) -> Self {
        let mut tls = destinations.tls.clone();
        let hosts = BTreeSet::from_iter(destinations.endpoints.iter().map(|it| it.address.ip()));
        // Its cache always keeps one place free.
        tls.resumption = Resumption::in_memory_sessions(TLS_TICKETS * (hosts.len() + 1));
        let (tls, idle) = (Arc::new(tls).into(), Mutex::default());
        RadioTransport { destinations, radio, observer, tls, idle }
    }

    async fn connect(&self, endpoint: usize, uri: &Uri) -> io::Result<Connection> {
        let (destination, began) = (&self.destinations.endpoints[endpoint], Instant::now());
        let _waiting = is_upload(uri).then(|| self.wait(Activity::Handshake, endpoint));
        let socket = self.radio.connect(destination.address).await?;
        self.observer.connected();
        let sent = socket.sent.clone();
        let io: Box<dyn Io> = if destination.has_tls() {
            let host = ServerName::try_from(uri.host().unwrap_or_default().to_owned());
            Box::new(self.tls.connect(host.map_err(io::Error::other)?, socket).await?)
        } else {
            Box::new(socket)
        };
        self.observer.shook_hands(began.elapsed());
        Ok(Connection { endpoint, io, sent })
    }

    fn wait(&self, activity: Activity, endpoint: usize) -> Waiting {
        self.observer.began_waiting(activity, endpoint);
        Waiting { observer: self.observer.clone(), activity }
    }

    /// A connection for `request`, with the pool that it goes back to.
    async fn route<B>(&self, request: &mut Request<B>) -> io::Result<(Connection, Weak<Pool>)> {
        let uri = std::mem::take(request.uri_mut());
        let (origin, path) =
            (uri.authority().map_or("", |origin| origin.as_str()), uri.path_and_query());
        let endpoint =
            self.destinations.endpoints.iter().position(|known| known.origin() == origin);
        let endpoint = endpoint.ok_or(io::ErrorKind::HostUnreachable)?;
        *request.uri_mut() = path.cloned().map(Uri::from).unwrap_or_default();
        let headers = request.headers_mut();
        headers.insert(header::HOST, origin.parse().map_err(io::Error::other)?);
        // A tablet's HTTP library sends this too, and its bytes count.
        headers.insert(header::ACCEPT, HeaderValue::from_static("*/*"));

        let (taken, idle) = {
            let idle = self.idle.lock();
            (idle.take(endpoint), Arc::downgrade(&idle))
        };
        let connection = match taken {
            Some(connection) => connection,
            // A handshake's state would otherwise take room in each request for as long as that lasts.
            None => Box::pin(self.connect(endpoint, &uri)).await?,
        };
        Ok((connection, idle))
    }

    async fn exchange(&self, mut request: Request<Bytes>) -> io::Result<Response<Body>> {
        let (connection, idle) = self.route(&mut request).await?;
        let bytes = request.body().len();
        let activity = is_upload(request.uri()).then(|| match sealed_len(request.body()) {
            Ok(head_bytes) if head_bytes < bytes => Activity::Confirmation,
            _ => Activity::Survey,
        });
        let _watch = (activity == Some(Activity::Confirmation)).then(|| {
            let (sent, total) = (connection.sent.clone(), connection.sent.lock().bytes + bytes);
            UploadWatch { observer: &*self.observer, sent, total }
        });
        self.send_on(connection, idle, request.map(RequestBody::Whole), activity).await
    }

    async fn stream(&self, mut request: Request<UploadPieces>) -> io::Result<Response<Body>> {
        let (connection, idle) = self.route(&mut request).await?;
        let watch = StreamWatch::new(self.radio.clone(), self.observer.clone());
        let request = request.map(|pieces| RequestBody::Chunks(watch.request_body(pieces)));
        let reply = self.send_on(connection, idle, request, Some(Activity::Confirmation)).await?;
        Ok(reply.map(|body| watch.reply_body(body)))
    }

    async fn send_on(
        &self,
        Connection { endpoint, io, sent }: Connection,
        idle: Weak<Pool>,
        request: Request<RequestBody>,
        activity: Option<Activity>,
    ) -> io::Result<Response<Body>> {
        let waiting = activity.map(|activity| self.wait(activity, endpoint));
        let (head, exchange) = Exchange::begin(io, request).await?.into_parts();
        if self.radio.loses_reply() {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        let mut open = Some(exchange);
        let body = stream::poll_fn(move |context| {
            let _until_the_body_is_dropped = &waiting;
            let Some(exchange) = &mut open else { return Poll::Ready(None) };
            let chunk = ready!(exchange.poll_body(context));
            let ended = open.take_if(|exchange| chunk.is_err() || exchange.is_over());
            if let Some(io) = ended.and_then(Exchange::into_io)
                && let Some(idle) = idle.upgrade()
            {
                idle.put(Connection { endpoint, io, sent: sent.clone() });
            }
            Poll::Ready(Some(chunk).filter(|chunk| !chunk.as_ref().is_ok_and(Bytes::is_empty)))
        });
        Ok(Response::from_parts(head, body.boxed()))
    }

    /// Tells the observer if a request fails.
    async fn observe(
        &self,
        reply: impl Future<Output = io::Result<Response<Body>>>,
    ) -> io::Result<Response<Body>> {
        let faults_before = self.radio.usage().faults();
        let reply = reply.await;
        match &reply {
            Ok(reply) if reply.status().is_success() => self.observer.answered(),
            Ok(reply) => self.observer.failed(Some(reply.status())),
            Err(error) if error.kind() == io::ErrorKind::NetworkUnreachable => {}
            Err(_) if self.radio.usage().faults() > faults_before => {}
            Err(_) => self.observer.failed(None),
        }
        reply
    }
}

#[async_trait::async_trait]
impl Transport for RadioTransport {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let is_poll = request.uri().path().ends_with("/poll");
        let began = (!request.headers().contains_key(HOLD_HEADER)).then(Instant::now);
        let reply = self.observe(self.exchange(request)).await?;
        if is_poll {
            self.observer.polled(reply.status(), began.map(|began| began.elapsed()));
        }
        Ok(reply)
    }

    async fn send_stream(&self, request: Request<UploadPieces>) -> io::Result<Response<Body>> {
        self.observe(self.stream(request)).await
    }

    fn close_idle(&self) {
        self.reconnect();
    }

    fn reconnect(&self) {
        *self.idle.lock() = Arc::default();
    }
}

impl std::fmt::Debug for RadioTransport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("RadioTransport").field("radio", &self.radio).finish_non_exhaustive()
    }
}

fn is_upload(uri: &Uri) -> bool {
    uri.path().ends_with("/upload")
}

/// A wait ends when this is dropped, however its request does.
struct Waiting {
    observer: Arc<dyn Observer>,
    activity: Activity,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.observer.ended_waiting(self.activity);
    }
}

/// Reports when an upload's last byte left, whether the upload is answered, fails or is given up.
struct UploadWatch<'a> {
    observer: &'a dyn Observer,
    sent: Arc<Mutex<Sent>>,
    /// What the socket will have sent by then, at least.
    total: usize,
}

impl Drop for UploadWatch<'_> {
    fn drop(&mut self) {
        let sent = *self.sent.lock();
        if sent.bytes >= self.total {
            self.observer.upload_left(sent.last);
        }
    }
}
