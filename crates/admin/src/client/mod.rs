//! A typed client of the admin API.

mod access;
mod builder;
mod bulk;
mod files;
mod operations;
mod patience;
mod regions;
mod sending;

use std::error::Error;
use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
pub use builder::{client_builder, http_client, with_authorities};
use bytes::Bytes;
use cellsync_host::Host;
use cellsync_protocol::Digest;
use cellsync_server::{ErrorBody, Key};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{ClientBuilder, Method, Response, StatusCode};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Map;
use tokio::time::timeout;
use url::Url;

use super::{CHECKED_END_HEADER, IDEMPOTENCY_KEY, ORDERS_HEADER, PREFER, RESPOND_ASYNC};

const NOT_A_NODE: &str = "what answered is not a cellsync node";
const PROXY_LIMIT: &str = "a proxy in front of the cloud limits the size of a request's body";
/// The ends of the routes that take a POST, and change nothing that a caller sees.
const READS: [&str; 6] = ["search", "list", "count", "lookup", "preview", "parts"];
/// An answer that only says that a write is done is empty, or has one of these fields.
const ECHOED: [&str; 4] = ["metric", "captures", "regions", "wipe"];
const RETRIES: usize = 7;
const GIVE_AUTHORITY: &str =
    "give the cloud's ca.pem, which is in each node's cache, with --ca or CELLSYNC_CA";
/// What rustls and hyper say if the client and the node don't agree about TLS, and what to do then.
const TLS_REMEDIES: [(&str, &str); 3] = [
    ("invalid peer certificate: UnknownIssuer", GIVE_AUTHORITY),
    ("invalid peer certificate: BadSignature", GIVE_AUTHORITY),
    ("invalid HTTP version parsed", "if the node serves TLS, its URL must begin with https://"),
];
/// How long a node may take over a request before the next is tried.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Talks to any node of a cloud, and is cheap to clone.
///
/// A request that is refused for load, or gets no answer, is sent again for about ten seconds, to
/// each URL in turn. A write takes effect once however often it is sent. A long command is asked
/// after until it ends, so that no connection is idle for long.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    urls: Arc<[Url]>,
    turn: Arc<AtomicUsize>,
    key: Key,
    model: Option<Arc<str>>,
}

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The URLs, the certificate or an id can't be used.
    #[error("{0}")]
    Setup(String),
    /// The cloud answered with an error. After a 4xx nothing has changed.
    #[error("{message} (HTTP {})", status.as_u16())]
    Refused {
        /// The HTTP status.
        status: StatusCode,
        /// The cause.
        message: String,
    },
    /// A write's repeat was turned away, which says nothing of the try before it. So the write's
    /// outcome is unknown.
    #[error("{0} was the answer to a retry, and an earlier try may have taken effect")]
    InDoubt(Box<ClientError>),
    /// There was no whole answer, so a write's outcome is unknown.
    #[error("cannot reach the cloud")]
    Network(#[source] reqwest::Error),
    /// The node's certificate isn't trusted, or it wants TLS.
    #[error("cannot talk to {url} ({cause}): {remedy}")]
    Tls {
        /// The node's.
        url: String,
        /// What went wrong.
        cause: &'static str,
        /// What to do about it.
        remedy: &'static str,
    },
    /// A node stopped answering, so a write's outcome is unknown.
    #[error("cannot reach the cloud: the node has stopped answering")]
    Silent,
    /// What answered is not a cellsync cloud.
    #[error("the answer is not from a cellsync cloud: {0}")]
    Foreign(#[from] serde_json::Error),
    /// A download ended before the cloud had sent all of it.
    #[error("the download broke off: the node or its store failed, or the connection was cut")]
    Cut,
    /// A file's bytes were changed between the client and the cloud.
    #[error("the file {0} was altered on its way")]
    Altered(crate::FileName),
    /// A download couldn't be saved.
    #[error("cannot save the download: {0}")]
    Save(#[from] std::io::Error),
}

type Result<T> = std::result::Result<T, ClientError>;

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> ClientError {
        let root = successors(error.source(), |&cause| cause.source()).last();
        let said = root.map(ToString::to_string).unwrap_or_default();
        match (TLS_REMEDIES.into_iter().find(|(cause, _)| said.contains(cause)), error.url()) {
            (Some((cause, remedy)), Some(url)) => {
                ClientError::Tls { url: url.origin().ascii_serialization(), cause, remedy }
            }
            _ => ClientError::Network(error),
        }
    }
}

impl ClientError {
    /// The status that the cloud answered with.
    pub fn status(&self) -> Option<StatusCode> {
        if let ClientError::Refused { status, .. } = self { Some(*status) } else { None }
    }

    /// Whether something else than a node has answered, such as a gateway with a page of its own.
    pub fn is_foreign(&self) -> bool {
        matches!(self, ClientError::Refused { message, .. } if message == NOT_A_NODE)
    }

    /// Whether the attempt may have reached a node, which may have carried it out.
    fn leaves_doubt(&self) -> bool {
        match self {
            ClientError::Refused { status, .. } => status.is_server_error(),
            ClientError::Tls { .. } => false,
            _ => !self.is_of_dead_node(),
        }
    }

    /// Whether it refuses only this attempt. A node's other refusals hold for every copy of a request.
    fn refuses_one_attempt(&self) -> bool {
        let ClientError::Refused { status, message } = self else { return false };
        let is_of_node = ![NOT_A_NODE, PROXY_LIMIT].contains(&&message[..]);
        let is_final = is_of_node && matches!(status.as_u16(), 400 | 404 | 409 | 413);
        !is_final && !status.is_server_error()
    }

    fn is_transient(&self) -> bool {
        use ClientError::{Cut, Network, Silent, Tls};
        matches!(self, Network(_) | Tls { .. } | Silent | Cut)
            || matches!(self.status().map(|status| status.as_u16()), Some(429 | 502..=504))
    }

    /// Whether no connection was made, so that the attempt has neither done nor shown anything.
    fn is_of_dead_node(&self) -> bool {
        matches!(self, ClientError::Network(error) if error.is_connect())
    }

    /// A copy of the error, if a live node has caused it.
    fn of_live_node(&self) -> Option<ClientError> {
        match *self {
            ClientError::Refused { status, ref message } => {
                Some(ClientError::Refused { status, message: message.clone() })
            }
            ClientError::Tls { ref url, cause, remedy } => {
                Some(ClientError::Tls { url: url.clone(), cause, remedy })
            }
            _ => None,
        }
    }
}

impl Client {
    /// A client of the nodes at `urls`, which commas separate. With `ca_pem` it trusts that
    /// certificate authority instead of the system's.
    pub fn new(urls: &str, key: Key, ca_pem: Option<&[u8]>) -> Result<Client> {
        let parse = |text: &str| match Url::parse(text.trim()) {
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url),
            _ => Err(ClientError::Setup(format!("{text:?} is not an http:// or https:// URL"))),
        };
        let urls: Arc<[Url]> = urls.split(',').map(parse).collect::<Result<_>>()?;
        // Without TLS, a proxy that the environment names would be shown the key, even on loopback.
        let is_secure = urls.iter().all(|url| url.scheme() == "https");
        let build = |http: ClientBuilder| if is_secure { http } else { http.no_proxy() }.build();
        let needs_tls = urls.iter().any(|url| url.scheme() == "https");
        let http = with_authorities(ca_pem, needs_tls, |pem| build(http_client(pem)?));
        let http = http.map_err(ClientError::Setup)?;
        Ok(Client { http, urls, turn: Arc::default(), key, model: None })
    }

    /// A client whose writes and searches are refused with 409, unless the collection names this
    /// embedding model. It can still change the collection's settings.
    pub fn for_model(self, model: &str) -> Client {
        Client { model: Some(model.into()), ..self }
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        decode(self.send(Method::GET, path, Bytes::new()).await?).await
    }

    /// Sends JSON to the route `/v1/PATH`, for a call that has no method here.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        decode(self.json(Method::POST, path, body).await?).await
    }

    async fn json(&self, method: Method, path: &str, body: &impl Serialize) -> Result<Response> {
        self.send(method, path, serde_json::to_vec(body)?.into()).await
    }

    async fn send(&self, method: Method, path: &str, body: Bytes) -> Result<Response> {
        self.send_as(&Digest(Host::real().random()).to_string(), method, path, body).await
    }

    async fn send_as(&self, id: &str, method: Method, path: &str, body: Bytes) -> Result<Response> {
        // A URL would take it for a step in the path, and ask for something else.
        if path.split('/').any(|segment| ["%2E", "%2E%2E"].contains(&segment)) {
            return Err(ClientError::Setup(
                "an id of one or two dots can't be put in a URL".into(),
            ));
        }
        let (attempts, silences) = (AtomicUsize::new(0), &AtomicU32::new(0));
        let (turn, body, is_in_doubt) = (AtomicUsize::new(0), &body, AtomicBool::new(false));
        let joint = if path.contains('?') { '&' } else { '?' };
        let model = self.model.as_ref().filter(|_| !method.is_safe() && path != "collection");
        let model = model.map(|name| format!("{joint}model={}", escape(name))).unwrap_or_default();
        let send = |attempt: usize| {
            turn.store(self.turn.load(Relaxed), Relaxed);
            let base = &self.urls[turn.load(Relaxed) % self.urls.len()];
            let base = base.as_str().trim_end_matches('/');
            let request = self.http.request(method.clone(), format!("{base}/v1/{path}{model}"));
            let request = request.bearer_auth(self.key.expose()).body(body.clone());
            let request = request.header(IDEMPOTENCY_KEY, id).header(PREFER, RESPOND_ASYNC);
            let request = request.header(CHECKED_END_HEADER, "1").header(ORDERS_HEADER, "1");
            async move {
                if !patience::is_long(path) {
                    return sending::send_while_moving(
                        request,
                        body.clone(),
                        silences.load(Relaxed),
                    )
                    .await;
                }
                tokio::select! {
                    response = request.send() => Ok(response?),
                    () = self.lose_patience(base, attempt) => Err(ClientError::Silent),
                }
            }
        };
        let attempt = || async {
            let attempt = attempts.fetch_add(1, Relaxed);
            loop {
                let response = send(attempt).await?;
                if response.status() != StatusCode::ACCEPTED {
                    let response = check(response).await?;
                    return if is_stream(path) { Ok(response) } else { whole(response).await };
                }
                is_in_doubt.store(true, Relaxed);
                done(whole(response).await?).await?;
            }
        };
        let backoff = ExponentialBuilder::new().with_min_delay(Duration::from_millis(50));
        let mut of_live_node = None;
        let outcome = attempt
            .retry(backoff.with_jitter().with_max_times(RETRIES))
            .when(ClientError::is_transient)
            // Requests that fail at one node together move the turn on only once.
            .notify(|error, _| {
                self.turn.fetch_max(turn.load(Relaxed) + 1, Relaxed);
                silences.fetch_add(matches!(error, ClientError::Silent).into(), Relaxed);
                is_in_doubt.fetch_or(error.leaves_doubt(), Relaxed);
                if !error.is_of_dead_node() {
                    of_live_node = error.of_live_node();
                }
            })
            .await;
        outcome.map_err(|error| {
            // The last URL that was tried may be down, while another has said what is wrong.
            let error = of_live_node.filter(|_| error.is_of_dead_node()).unwrap_or(error);
            if is_in_doubt.load(Relaxed) && is_write(&method, path) && error.refuses_one_attempt() {
                return ClientError::InDoubt(Box::new(error));
            }
            error
        })
    }
}

fn is_write(method: &Method, path: &str) -> bool {
    !(method.is_safe() || method == Method::POST && READS.contains(&last_segment(path)))
}

async fn check(response: Response) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let message = match serde_json::from_slice::<ErrorBody>(&body_of(response).await?) {
        Ok(body) => body.error.message,
        Err(_) if status == StatusCode::PAYLOAD_TOO_LARGE => PROXY_LIMIT.into(),
        Err(_) if status.is_server_error() => "a proxy got no answer from the cloud".into(),
        Err(_) => NOT_A_NODE.into(),
    };
    Err(ClientError::Refused { status, message })
}

/// Whether the answer is a download, which its caller reads as it comes.
fn is_stream(path: &str) -> bool {
    ["export", "bundle"].contains(&last_segment(path)) && path.matches('/').count() == 2
        || files::names_a_file(path)
}

fn last_segment(path: &str) -> &str {
    let route = path.split_once('?').map_or(path, |(route, _)| route);
    route.rsplit_once('/').map_or(route, |(_, last)| last)
}

/// Reads an answer to its end, while a cut can still be retried under the request's key.
async fn whole(response: Response) -> Result<Response> {
    let (status, has_length) = (response.status(), response.content_length().is_some());
    let body = body_of(response).await?;
    // A proxy may end such a body early, and so pass it off as whole.
    if !has_length && serde_json::from_slice::<IgnoredAny>(&body).is_err_and(|it| it.is_eof()) {
        return Err(ClientError::Cut);
    }
    let mut read = http::Response::new(body);
    *read.status_mut() = status;
    Ok(read.into())
}

async fn decode<T: DeserializeOwned>(response: Response) -> Result<T> {
    Ok(serde_json::from_slice(&body_of(response).await?)?)
}

/// Reads an answer that is of no further use, as a proxy's login page may have status 200 too.
async fn done(response: Response) -> Result<()> {
    own_answer(response).await.map(drop)
}

/// The answer to a write, if a node has given it.
async fn own_answer(response: Response) -> Result<Map<String, serde_json::Value>> {
    let status = response.status();
    let answer: Map<_, _> = decode(response).await?;
    let is_own = match status {
        StatusCode::ACCEPTED => answer.get("state").is_some_and(|state| state == "running"),
        _ => answer.is_empty() || ECHOED.iter().any(|&field| answer.contains_key(field)),
    };
    is_own.then_some(answer).ok_or_else(|| not_a_node(status))
}

fn not_a_node(status: StatusCode) -> ClientError {
    ClientError::Refused { status, message: NOT_A_NODE.into() }
}

async fn body_of(response: Response) -> Result<Bytes> {
    Ok(timeout(TIMEOUT, response.bytes()).await.or(Err(ClientError::Silent))??)
}

fn region_path(region: &str, rest: &str) -> String {
    format!("regions/{}{rest}", escape(region))
}

fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
