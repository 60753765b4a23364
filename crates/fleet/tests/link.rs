//! The flaky link, between a client and a server that records what reaches it.

use std::net::SocketAddr;
use std::time::Duration;

use cellsync_fleet::link::{Link, Network, Quality};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

const REPLY: &[u8] = b"HTTP/1.1 200 OK\r\n\r\n";
const GOOD: Quality = Quality {
    kbps: 8_000,
    delay: Duration::from_millis(5),
    cut_every: None,
    cut_for: Duration::from_millis(10),
    lost_replies: 0.0,
};

/// A link on the radio, and what arrived over each of its connections.
async fn open(quality: Quality) -> (Link, UnboundedReceiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link =
        Link::open(&Handle::current(), &[listener.local_addr().unwrap()], quality, 1).unwrap();
    link.switch_to(Network::Radio);
    let (arrivals, arrived) = unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            stream.read_to_end(&mut request).await.ok();
            arrivals.send(request).ok();
            stream.write_all(REPLY).await.ok();
        }
    });
    (link, arrived)
}

async fn exchange(address: SocketAddr, request: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(request).await?;
    stream.shutdown().await?;
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.map(|_| reply)
}

fn body(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn connections_share_the_rate_and_every_byte_is_counted() {
    let (link, mut arrived) = open(GOOD).await;
    let (request, address) = (body(150_000), link.addresses()[0]);
    let replies = tokio::try_join!(exchange(address, &request), exchange(address, &request));
    assert_eq!(replies.unwrap(), (REPLY.to_vec(), REPLY.to_vec()));
    assert_eq!(arrived.recv().await.unwrap(), request);
    let usage = link.usage();
    assert_eq!((usage.bytes_up, usage.bytes_down), (300_000, 2 * REPLY.len() as u64));
    assert!(usage.up_time >= GOOD.time_for(usage.bytes_up), "{usage:?} is faster than the link");
}

#[tokio::test]
async fn a_cut_loses_the_rest_of_a_body() {
    let cut_every = Some(Duration::from_millis(200));
    let (link, mut arrived) = open(Quality { kbps: 200, cut_every, ..GOOD }).await;
    let (request, address) = (body(1_000_000), link.addresses()[0]);
    let part = loop {
        assert!(exchange(address, &request).await.is_err());
        if let Some(part) = arrived.try_recv().ok().filter(|part| !part.is_empty()) {
            break part;
        }
    };
    assert!(part.len() < request.len() && request.starts_with(&part));
    assert!(link.usage().cuts > 0);
}

#[tokio::test]
async fn a_reply_is_lost_after_the_request_has_arrived() {
    let (link, mut arrived) = open(Quality { lost_replies: 1.0, ..GOOD }).await;
    assert!(exchange(link.addresses()[0], b"request").await.is_err());
    assert_eq!(arrived.recv().await.unwrap(), b"request");
    assert_eq!(link.usage().lost_replies, 1);
}

#[tokio::test]
async fn nothing_passes_offline_and_nothing_counts_on_a_cable() {
    let (link, mut arrived) = open(GOOD).await;
    link.switch_to(Network::Offline);
    let before = link.usage();
    assert!(exchange(link.addresses()[0], b"offline").await.is_err());
    link.switch_to(Network::Wired);
    assert_eq!(exchange(link.addresses()[0], b"wired").await.unwrap(), REPLY);
    assert_eq!(arrived.recv().await.unwrap(), b"wired");
    assert_eq!((link.usage().bytes_up, link.usage().up_time), (0, before.up_time));
}
