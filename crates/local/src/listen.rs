//! Serving a router on a socket, with a thread for each connection.
//!
//! A search runs on the thread that read it. In one runtime with several workers, that thread is
//! also the only one that watches the sockets, so a slow search would hold up every connection.

use std::pin::pin;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use axum::Router;
use axum::response::IntoResponse;
use axum::serve::Listener;
use cellsync_server::ApiError;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::connections::{Activity, Connections};

/// How long requests under way get to finish at a shutdown.
const GRACE: Duration = Duration::from_secs(3);
/// The others then get 503, which takes this long at most to send.
const LAST_ANSWERS: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// Any more connections than this share threads.
const MAX_THREADS: usize = 16;
/// The most that a connection buffers, with or without the key. The default is 400 KB.
const BUFFER_BYTES: usize = 16 << 10;

/// Serves plain HTTP until `shutdown` resolves and the requests under way have ended or timed out.
pub async fn serve(
    mut listener: TcpListener,
    router: Router,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let (mut runtimes, graceful) = (Runtimes(vec![Runtime::start()?]), GracefulShutdown::new());
    let (mut connections, mut sweeps) =
        (Connections::default(), tokio::time::interval(SWEEP_EVERY));
    let (mut shutdown, overdue) = (pin!(shutdown), watch::Sender::new(false));
    loop {
        let stream = tokio::select! {
            // This `accept` waits out errors, such as a lack of file descriptors.
            (stream, _) = Listener::accept(&mut listener) => stream.into_std(),
            _ = sweeps.tick() => {
                connections.close_silent_strangers();
                continue;
            }
            () = &mut shutdown => break,
        };
        tokio::select! {
            () = connections.make_room() => {}
            () = &mut shutdown => break,
        }
        let activity = Activity::new();
        let ends = (graceful.watcher(), overdue.subscribe());
        let served = serve_connection(stream, router.clone(), ends, activity.clone());
        let task = runtimes.least_busy().spawn(async move {
            if let Err(error) = served.await {
                tracing::debug!(%error, "a connection failed");
            }
        });
        connections.add(activity, task);
    }
    drop(listener);
    let mut closed = pin!(graceful.shutdown());
    if timeout(GRACE, &mut closed).await.is_err() {
        overdue.send_replace(true);
        _ = timeout(LAST_ANSWERS, closed).await;
    }
    Ok(())
}

async fn serve_connection(
    stream: io::Result<std::net::TcpStream>,
    router: Router,
    (watcher, overdue): (Watcher, watch::Receiver<bool>),
    activity: Activity,
) -> io::Result<()> {
    let stream = TcpStream::from_std(stream?)?;
    stream.set_nodelay(true)?;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        let activity = activity.clone();
        activity.set_answering(true);
        if !activity.has_key() {
            request.extensions_mut().insert(activity.clone());
        }
        let (answer, mut overdue) = (router.call(request), overdue.clone());
        async move {
            let answer = tokio::select! {
                biased;
                answer = answer => answer,
                _ = overdue.wait_for(|&is_overdue| is_overdue) => {
                    Ok(ApiError::unavailable("the device is shutting down").into_response())
                }
            };
            answer.inspect(|_| activity.set_answering(false))
        }
    });
    let connection = http1::Builder::new()
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    watcher.watch(connection).await.map_err(io::Error::other)
}

/// Runtimes of one thread each, started as they are needed. There is always one.
struct Runtimes(Vec<Runtime>);

struct Runtime {
    handle: Handle,
    /// Its thread ends when this is dropped.
    _alive: oneshot::Sender<()>,
}

impl Runtime {
    /// The thread comes first, since tokio panics if the system refuses it one.
    #[allow(clippy::disallowed_methods, reason = "it serves a real device, never a simulated one")]
    fn start() -> io::Result<Runtime> {
        let ((give, given), (_alive, dropped)) = (mpsc::channel(), oneshot::channel());
        thread::Builder::new().name("cellsync-http".into()).spawn(move || {
            given.recv().map(|runtime: tokio::runtime::Runtime| {
                _ = runtime.block_on(dropped);
                runtime.shutdown_background();
            })
        })?;
        let runtime =
            Builder::new_current_thread().thread_name("cellsync-http").enable_all().build()?;
        let handle = runtime.handle().clone();
        _ = give.send(runtime);
        Ok(Runtime { handle, _alive })
    }
}

impl Runtimes {
    fn least_busy(&mut self) -> &Handle {
        let connections = |runtime: &&Runtime| runtime.handle.metrics().num_alive_tasks();
        if self.0.len() < MAX_THREADS && self.0.iter().all(|runtime| connections(&runtime) > 0) {
            self.0.extend(Runtime::start().ok());
        }
        &self.0.iter().min_by_key(connections).expect("there is always one").handle
    }
}
