//! The thread that takes a node's connections, and answers a balancer's checks among them.
//!
//! On a busy node a request waits for the other tasks at each of its steps, and a handshake has many.
//! A balancer would take that for a dead node, and send its tablets to the next, with the same outcome.
//! So a check in plain HTTP is answered here, whether or not the port has TLS.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::response::{IntoResponse, Response};
use axum_server::{AddrListener, Address};
use bytes::Bytes;
use cellsync_server::ApiError;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;

use super::SILENCE;
use crate::admission::{Connection, Connections};

const PATH: &str = "/healthz";
/// A check is no longer than this, and comes in one piece.
const MOST_CHECK_BYTES: usize = 1024;
/// How long a check waits for the node's tasks, before it goes by their last answer.
const PATIENCE: Duration = Duration::from_millis(150);
/// Tasks that take this long over an answer are stuck. An answer that is older says nothing.
const STUCK: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

type Taken = (std::net::TcpStream, Admitted);

/// A connection that has been counted. To the server, it stands for the client's address.
#[derive(Clone)]
pub(in crate::serve) struct Admitted(pub Arc<Connection>);

impl Address for Admitted {
    type Stream = TcpStream;
    type Listener = Front;
}

/// Gives the server every connection that is no check. Dropping it closes the port.
pub(in crate::serve) struct Front {
    taken: tokio::sync::Mutex<mpsc::UnboundedReceiver<Taken>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Front {
    /// Starts the thread. The `router` has the node's own answer to a check.
    pub fn start(listener: std::net::TcpListener, router: Router) -> io::Result<Front> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (health, (server, taken)) = (Health::new(router), mpsc::unbounded_channel());
        let run = async move {
            let listener = TcpListener::from_std(listener).expect("a new runtime has room for it");
            tokio::select! {
                biased;
                () = server.closed() => {}
                () = take_all(listener, Arc::new(health), &server) => {}
            }
        };
        let thread = std::thread::Builder::new().name("front".into());
        #[expect(clippy::disallowed_methods, reason = "only a real node has sockets")]
        let thread = thread.spawn(move || runtime.block_on(run))?;
        Ok(Front { taken: taken.into(), thread: Some(thread) })
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        self.taken.get_mut().close();
        // A node that has stopped must have let go of its port.
        _ = self.thread.take().map(std::thread::JoinHandle::join);
    }
}

impl AddrListener<TcpStream, Admitted> for Front {
    async fn bind_to(_: Admitted) -> io::Result<Front> {
        Err(ErrorKind::Unsupported.into())
    }

    async fn accept_stream(&self) -> io::Result<(TcpStream, Admitted)> {
        let taken = self.taken.lock().await.recv().await;
        let (stream, admitted) = taken.expect("the thread lasts as long as this does");
        Ok((TcpStream::from_std(stream)?, admitted))
    }

    fn get_local_addr(&self) -> io::Result<Admitted> {
        Err(ErrorKind::Unsupported.into())
    }
}

/// Never returns.
async fn take_all(
    listener: TcpListener,
    health: Arc<Health>,
    server: &mpsc::UnboundedSender<Taken>,
) {
    let connections = Connections::default();
    loop {
        let accepted = listener.accept().await;
        let limit = getrlimit(Resource::Nofile).current;
        match accepted {
            Ok((stream, _)) => {
                let files = limit.map_or(usize::MAX, |files| files as usize);
                let connection = connections.admit(files).await;
                tokio::spawn(sort(stream, connection, health.clone(), server.clone()));
            }
            Err(error) => {
                // Devices would see nothing but timeouts.
                if Errno::from_io_error(&error) == Some(Errno::MFILE) {
                    tracing::warn!(limit, "{}", Connections::OUT_OF_FILES);
                }
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

/// Answers a check, or else gives the connection to the `server` with its first bytes unread.
async fn sort(
    mut stream: TcpStream,
    connection: Arc<Connection>,
    health: Arc<Health>,
    server: mpsc::UnboundedSender<Taken>,
) -> Option<()> {
    let mut first = [0; MOST_CHECK_BYTES];
    let length = tokio::select! {
        biased;
        peeked = timeout(SILENCE, stream.peek(&mut first)) => peeked.ok()?.ok()?,
        () = connection.closed() => return None,
    };
    if !is_check(&first[..length]) {
        return server.send((stream.into_std().ok()?, Admitted(connection))).ok();
    }
    // Closing with unread bytes would reset the connection.
    stream.read_exact(&mut first[..length]).await.ok()?;
    stream.write_all(&health.answer().await).await.ok()
}

/// Whether these bytes are a whole request for [`PATH`], which is the last on its connection. A tablet's
/// probe is not, and should show how quick the node really is.
fn is_check(bytes: &[u8]) -> bool {
    let Some(rest) = bytes.strip_prefix(b"GET ").and_then(|it| it.strip_prefix(PATH.as_bytes()))
    else {
        return false;
    };
    let rest = String::from_utf8_lossy(rest).to_ascii_lowercase();
    rest.ends_with("\r\n\r\n")
        && (rest.starts_with(" http/1.0\r\n")
            || rest.starts_with(" http/1.1\r\n") && rest.contains("\r\nconnection: close\r\n"))
}

/// An answer as it is sent, and when it was made.
type Answer = (Bytes, Instant);

/// The node's own answers to checks, which its usual tasks make.
struct Health {
    router: Router,
    tasks: Handle,
    asked: Mutex<Asked>,
}

#[derive(Default)]
struct Asked {
    /// The latest question, and when it was put.
    latest: Option<(Shared<BoxFuture<'static, Answer>>, Instant)>,
    /// The answer to the one before.
    earlier: Option<Answer>,
}

impl Health {
    fn new(router: Router) -> Health {
        Health { router, tasks: Handle::current(), asked: Mutex::default() }
    }

    async fn answer(&self) -> Bytes {
        let (answer, asked_at, earlier) = {
            let asked = &mut *self.asked.lock();
            if let Some(answer) = asked.latest.as_ref().and_then(|it| it.0.clone().now_or_never()) {
                *asked = Asked { latest: None, earlier: Some(answer) };
            }
            let (answer, at) = asked.latest.get_or_insert_with(|| (self.ask(), Instant::now()));
            (answer.clone(), *at, asked.earlier.clone())
        };
        let time_left = STUCK.saturating_sub(asked_at.elapsed());
        let earlier = earlier.filter(|(_, made)| made.elapsed() < STUCK);
        let patience = if earlier.is_some() { PATIENCE } else { time_left };
        match timeout(patience, answer).await.ok().or(earlier) {
            Some((answer, _)) => answer,
            None => stuck().await,
        }
    }

    fn ask(&self) -> Shared<BoxFuture<'static, Answer>> {
        let request = Request::get(PATH).body(Body::empty()).expect("the request is fixed");
        let answering = self.router.clone().oneshot(request);
        let task = self.tasks.spawn(async {
            let Ok(response) = answering.await;
            (to_wire(response).await, Instant::now())
        });
        let answer = async {
            match task.await {
                Ok(answer) => answer,
                Err(_) => (stuck().await, Instant::now()),
            }
        };
        answer.boxed().shared()
    }
}

async fn stuck() -> Bytes {
    to_wire(ApiError::unavailable("this node's tasks don't run").into_response()).await
}

async fn to_wire(response: Response) -> Bytes {
    let (mut head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    head.headers.insert(CONTENT_LENGTH, body.len().into());
    head.headers.insert(CONNECTION, "close".try_into().expect("it is a word"));
    let mut wire = format!("HTTP/1.1 {}\r\n", head.status).into_bytes();
    for (name, value) in &head.headers {
        wire.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    [&wire[..], b"\r\n", &body].concat().into()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use axum::http::StatusCode;
    use axum::routing::get;
    use tokio::sync::watch;

    use super::*;

    #[test]
    fn only_a_last_and_whole_request_for_the_health_is_a_check() {
        assert!(is_check(b"GET /healthz HTTP/1.0\r\n\r\n"));
        assert!(is_check(b"GET /healthz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"));
        assert!(!is_check(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"));
        assert!(!is_check(b"GET /healthz HTTP/1.0\r\nHost"));
        assert!(!is_check(b"GET /healthz/more HTTP/1.0\r\n\r\n"));
        assert!(!is_check(b"GET /metrics HTTP/1.0\r\n\r\n"));
        assert!(!is_check(&[22, 3, 1, 2, 0]));
    }

    /// This thread runs the node's tasks, and none while it waits for the answer.
    #[tokio::test]
    async fn a_check_is_answered_while_no_task_of_the_node_runs() {
        let listener = super::super::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let _front = Front::start(listener, Router::new().route(PATH, get(()))).unwrap();
        let (mut client, mut answer) =
            (std::net::TcpStream::connect(address).unwrap(), String::new());
        client.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
        client.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 503 ") && answer.contains("don't run"), "{answer}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_node_is_as_healthy_as_it_last_said_until_it_has_long_said_nothing() {
        let node = watch::Sender::new((StatusCode::OK, Duration::ZERO));
        let state = node.subscribe();
        let route = get(move || {
            let (status, delay) = *state.borrow();
            sleep(delay).map(move |()| status)
        });
        let health = Health::new(Router::new().route(PATH, route));
        let statuses_of_checks = async |count: usize| {
            let mut statuses = Vec::new();
            for _ in 0..count {
                sleep(Duration::from_millis(500)).await;
                let answer = timeout(2 * PATIENCE, health.answer()).await;
                statuses
                    .push(answer.ok().map(|it| String::from_utf8_lossy(&it[9..12]).into_owned()));
            }
            statuses.dedup();
            Vec::from_iter(statuses.into_iter().flatten())
        };
        assert_eq!(statuses_of_checks(1).await, ["200"]);
        node.send_replace((StatusCode::OK, Duration::from_secs(3)));
        let began = Instant::now();
        assert_eq!(statuses_of_checks(40).await, ["200"]);
        assert!(began.elapsed() <= 40 * (Duration::from_millis(500) + PATIENCE));
        node.send_replace((StatusCode::SERVICE_UNAVAILABLE, Duration::from_secs(1)));
        assert_eq!(statuses_of_checks(10).await, ["200", "503"]);
        node.send_replace((StatusCode::OK, Duration::ZERO));
        assert_eq!(statuses_of_checks(4).await.last().unwrap(), "200");
        node.send_replace((StatusCode::OK, Duration::from_secs(3600)));
        assert_eq!(statuses_of_checks(12).await, ["200", "503"]);
    }
}
