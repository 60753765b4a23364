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

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
#[allow(unsafe_code)]
fn connections_share_a_thread_when_the_system_has_none_to_give() {
    const ALONE: &str = "CELLSYNC_TEST_IS_ALONE";
    const RLIMIT_NPROC: i32 = 6;
    const NOBODY: u32 = 65_534;
    // SAFETY: these are glibc's signatures.
    unsafe extern "C" {
        safe fn setuid(user: u32) -> i32;
        safe fn setrlimit64(resource: i32, limits: &[u64; 2]) -> i32;
    }
    if std::env::var_os(ALONE).is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let ended = alone.arg(std::thread::current().name().unwrap()).env(ALONE, "1").output();
        let printed = String::from_utf8(ended.unwrap().stdout).unwrap();
        return assert!(printed.contains("1 passed"), "{printed}");
    }
    let (runtime, router) = (Runtime::new().unwrap(), Router::new().route("/", get(async || {})));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(cellsync_local::serve(listener, router, std::future::pending()));
    let connect_and_ask = || {
        let (mut client, mut status) = (TcpStream::connect(address).unwrap(), [0; 12]);
        client.write_all(b"GET / HTTP/1.1\r\nHost: tablet\r\n\r\n").unwrap();
        client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        client.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        client
    };
    let _first = connect_and_ask();
    // The limit doesn't bind root.
    setuid(NOBODY);
    assert_eq!(setrlimit64(RLIMIT_NPROC, &[1, 1]), 0);
    let _others = [(); 3].map(|()| connect_and_ask());
}
