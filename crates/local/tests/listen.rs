//! Serving on a real socket.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

#[test]
fn a_request_that_keeps_its_thread_holds_up_no_other_connection() {
    const CLIENTS: usize = 8;
    // No request ends until all of them are under way.
    let all = Arc::new(Barrier::new(CLIENTS));
    let router = Router::new().route("/", get(async move || _ = all.wait()));
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    let (stop, stopped) = oneshot::channel::<()>();
    let server =
        runtime.spawn(cellsync_local::serve(listener, router, async { _ = stopped.await }));

    let mut clients = [(); CLIENTS].map(|()| TcpStream::connect(address).unwrap());
    for client in &mut clients {
        // By now the server's threads have gone to sleep.
        std::thread::sleep(Duration::from_millis(20));
        client.write_all(b"GET / HTTP/1.1\r\nHost: tablet\r\n\r\n").unwrap();
    }
    for client in &mut clients {
        let mut status = [0; 12];
        client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        client.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
    }
    drop(stop);
    runtime.block_on(server).unwrap().unwrap();
}
