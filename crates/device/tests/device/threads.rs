//! A real device, on a real disk, used from several threads.

use std::io::{Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use cellsync::{Capture, Device, ErrorKind, MAX_K, Options, SyncOptions};

use crate::fixture::*;

/// A cloud that takes connections and never answers.
fn silent_cloud() -> (std::net::TcpListener, Options) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cloud = vec![format!("http://{}", listener.local_addr().unwrap())];
    (listener, Options { cloud, ..enrolled(tiny()) })
}

#[test]
fn each_search_shows_exactly_the_writes_that_have_returned() {
    const WRITERS: u64 = 4;
    const ROUNDS: u64 = 60;
    let (folder, (_listener, options)) = (tempfile::tempdir().unwrap(), silent_cloud());
    let device = Device::open(&folder, options.clone()).unwrap();
    let rounds_done = [const { AtomicU64::new(0) }; WRITERS as usize];
    // In each round a writer adds two captures and deletes the second. Every writer also retries one.
    let write = |writer: u64| {
        for round in 0..ROUNDS {
            let keys = [
                format!("{writer}-{round}-kept"),
                format!("{writer}-{round}-gone"),
                format!("all-{round}"),
            ];
            let vector = vector(round);
            let ids =
                device.add(&keys.each_ref().map(|key| Capture::new(&vector).key(key))).unwrap();
            device.delete(&ids[1..2]).unwrap();
            rounds_done[writer as usize].store(round + 1, SeqCst);
        }
    };
    let check = |device: &Device| {
        let done = rounds_done.each_ref().map(|rounds| rounds.load(SeqCst));
        let hits = device.search(&vector(0), MAX_K).unwrap().hits;
        let copies = |id: String| hits.iter().filter(|hit| hit.id == id).count();
        for (writer, round) in
            (0..).zip(done).flat_map(|(w, done)| (0..done).map(move |round| (w, round)))
        {
            let ids = [
                format!("t/{writer}-{round}-kept"),
                format!("t/{writer}-{round}-gone"),
                format!("t/all-{round}"),
            ];
            assert_eq!(ids.map(copies), [1, 0, 1]);
        }
    };
    thread::scope(|scope| {
        let writers: Vec<_> =
            (0..WRITERS).map(|writer| scope.spawn(move || write(writer))).collect();
        while !writers.iter().all(|writer| writer.is_finished()) {
            check(&device);
        }
    });
    device.close();
    assert_eq!(Device::verify(&folder).unwrap(), [""; 0]);
    let device = Device::open(&folder, options).unwrap();
    check(&device);
    assert_eq!(device.status().unwrap().pending, ROUNDS * (3 * WRITERS + 1));
}

#[test]
fn a_sync_ends_at_its_timeout_its_cancellation_or_a_close() {
    let (folder, (_listener, options)) = (tempfile::tempdir().unwrap(), silent_cloud());
    let device = Device::open(&folder, options.clone()).unwrap();
    assert_eq!(Device::open(&folder, options.clone()).unwrap_err().kind(), ErrorKind::InUse);
    assert_eq!(device.sync(Duration::from_millis(20)).unwrap_err().kind(), ErrorKind::Timeout);
    thread::scope(|scope| {
        let (options, device) = (SyncOptions::default(), &device);
        let cancel = options.cancel.clone();
        let cancelled = scope.spawn(move || device.sync_with(options));
        let closed = scope.spawn(|| device.sync_with(SyncOptions::default()));
        cancel.cancel();
        assert_eq!(cancelled.join().unwrap().unwrap_err().kind(), ErrorKind::Stopped);
        device.close();
        assert_eq!(closed.join().unwrap().unwrap_err().kind(), ErrorKind::Closed);
    });
    assert_eq!(device.search(&vector(0), 1).unwrap_err().kind(), ErrorKind::Closed);
    Device::open(&folder, options).unwrap();
}

#[test]
fn a_redirect_is_not_followed() {
    let (portal, options) = silent_cloud();
    let (elsewhere, Options { cloud: target, .. }) = silent_cloud();
    let folder = tempfile::tempdir().unwrap();
    let device = Device::open(&folder, options).unwrap();
    let (mut connection, _) = portal.accept().unwrap();
    assert!(connection.read(&mut [0; 4096]).unwrap() > 0);
    let head =
        format!("HTTP/1.1 307 Moved\r\nlocation: {}\r\ncontent-length: 0\r\n\r\n", target[0]);
    connection.write_all(head.as_bytes()).unwrap();
    let error = loop {
        match device.status().unwrap().last_error {
            Some(error) => break error,
            None => thread::sleep(Duration::from_millis(5)),
        }
    };
    assert!(error.contains("307"), "{error}");
    elsewhere.set_nonblocking(true).unwrap();
    assert!(elsewhere.accept().is_err());
}
