//! Serving a router on a socket.

use std::io;
use std::time::Duration;

use axum::Router;
use axum::serve::ListenerExt;
use futures::FutureExt;
use tokio::net::TcpListener;

/// How long requests under way get to finish at a shutdown.
const GRACE: Duration = Duration::from_secs(3);

/// Serves plain HTTP until `shutdown` resolves and the requests under way have had their grace.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    let listener = listener.tap_io(|stream| {
        if let Err(error) = stream.set_nodelay(true) {
            tracing::debug!(%error, "a connection keeps Nagle's delay");
        }
    });
    let shutdown = shutdown.shared();
    // As a service the router is built once; by itself it would be rebuilt for each connection.
    let server = axum::serve(listener, router.into_make_service());
    tokio::select! {
        biased;
        served = server.with_graceful_shutdown(shutdown.clone()) => served,
        () = shutdown.then(|()| tokio::time::sleep(GRACE)) => Ok(()),
    }
}
