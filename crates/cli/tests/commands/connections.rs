//! Peers that go silent, and requests that are sent again.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::harness::{KEY, Site, npy, succeeds, vectors};

const PATIENCE: Duration = Duration::from_secs(90);

/// Reads one HTTP message, and returns the lines of its head in lower case.
fn read_message(stream: &TcpStream) -> Vec<String> {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map(|line| line.unwrap().to_lowercase());
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = header(&head, "content-length").map_or(0, |length| length.parse().unwrap());
    reader.read_exact(&mut vec![0; length]).unwrap();
    head
}

fn header<'a>(head: &'a [String], name: &str) -> Option<&'a str> {
    head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

#[test]
fn long_commands_leave_a_paused_node_for_the_next() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(50, 1)));
    site.run("import --region north rows.npy");
    // As with a paused process, the kernel takes each connection and nothing reads it.
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = format!("http://{},{}", paused.local_addr().unwrap(), site.cloud().url);
    let (sender, ended) = mpsc::channel();
    let lines = ["retrain", "verify", "bundle --region north b", "export --region north e"];
    for line in lines {
        let (mut command, sender) = (site.command(line), sender.clone());
        command.env("CELLSYNC_URL", &urls).stdout(Stdio::null());
        thread::spawn(move || sender.send((line, command.status().unwrap())));
    }
    for _ in lines {
        let (line, status) = ended.recv_timeout(PATIENCE).expect("a command is still waiting");
        assert!(status.success(), "{line}");
    }
}

#[test]
fn each_write_has_a_key_of_its_own_and_keeps_it_when_sent_again() {
    let (site, node) = (Site::offline(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", node.local_addr().unwrap());
    let lines = ["revoke t", "reassign t --region north", "ack --region north 1"];
    let serving = thread::spawn(move || {
        // Each request meets a cut, a refusal and a wait before its answer.
        let answer = |status: Option<u16>| {
            let (mut stream, _) = node.accept().unwrap();
            let head = read_message(&stream);
            if let Some(status) = status {
                let body = if status == 202 { r#"{"state": "running"}"# } else { "{}" };
                write!(stream, "HTTP/1.0 {status} Status\r\n\r\n{body}").unwrap();
            }
            header(&head, "idempotency-key").unwrap().to_owned()
        };
        lines.map(|_| BTreeSet::from([None, Some(503), Some(202), Some(200)].map(answer)))
    });
    lines.iter().for_each(|line| _ = succeeds(site.command(line).env("CELLSYNC_URL", &url)));
    let keys = serving.join().unwrap();
    assert!(keys.iter().all(|of_one| of_one.len() == 1), "{keys:?}");
    assert_eq!(BTreeSet::from(keys).len(), lines.len());
}

#[cfg(target_os = "linux")]
#[test]
fn idle_connections_take_neither_a_tablets_api_nor_its_files() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    const FILES: u64 = 256;
    let site = Site::offline();
    let mut command = site.command("device --dir t --listen 127.0.0.1:0 --dim 2");
    let tablet = crate::harness::Server::start(&mut command);
    let limit = Rlimit { current: Some(FILES), maximum: Some(FILES) };
    prlimit(Some(Pid::from_child(&tablet.child)), Resource::Nofile, limit).unwrap();
    let connect = || TcpStream::connect(tablet.url.trim_start_matches("http://")).unwrap();
    let add = |mut stream: &TcpStream| {
        let body = r#"{"records": [{"vector": [1, 0]}]}"#;
        let head = format!("Authorization: Bearer {KEY}\r\nContent-Length: {}", body.len());
        write!(stream, "POST /v1/add HTTP/1.1\r\nHost: tablet\r\n{head}\r\n\r\n{body}").unwrap();
        assert_eq!(read_message(stream).first().map(String::as_str), Some("http/1.1 200 ok"));
    };

    let (kept, mut idle) = (connect(), Vec::new());
    for start in
        ["", "GET /healthz HTTP/1.1\r\n\r\n", "POST /v1/add HTTP/1.1\r\nContent-Length: 9\r\n\r\n"]
    {
        add(&kept);
        idle = Vec::from_iter((0..FILES + 20).map(|_| connect()));
        idle.iter_mut().for_each(|stream| _ = stream.write_all(start.as_bytes()));
        add(&connect());
    }
    add(&kept);
    // An app that has the key may forget its connections too.
    idle.clear();
    idle.extend((0..FILES + 20).map(|_| connect()).inspect(add));
}

#[test]
fn a_tablet_buffers_no_long_head_for_a_client_without_the_key() {
    let site = Site::offline();
    let mut command = site.command("device --dir t --listen 127.0.0.1:0 --dim 2");
    let tablet = crate::harness::Server::start(&mut command);
    for (bytes, status) in [(8 << 10, "200"), (64 << 10, "431")] {
        let mut stream = TcpStream::connect(tablet.url.trim_start_matches("http://")).unwrap();
        let head = format!("GET /healthz HTTP/1.1\r\nCookie: {}\r\n\r\n", "a".repeat(bytes));
        // The refusal may come before all of it is sent.
        _ = stream.write_all(head.as_bytes());
        let mut start = [0; 12];
        stream.read_exact(&mut start).unwrap();
        assert_eq!(String::from_utf8_lossy(&start), format!("HTTP/1.1 {status}"));
    }
}
