//! Holding a light client's connections against those of a real tablet's transport.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::Router;
use axum::routing::post;
use axum::serve::ListenerExt;
use cellsync_sync::{HttpTransport, UploadPiece};
use futures::TryStreamExt;
use http::StatusCode;
use tokio::sync::{Barrier, Notify};

use super::*;
use crate::link::Quality;
use crate::traffic::random;

struct Unobserved;

impl Observer for Unobserved {
    fn upload_left(&self, _: Instant) {}
    fn connected(&self) {}
    fn shook_hands(&self, _: Duration) {}
    fn began_waiting(&self, _: Activity, _: usize) {}
    fn ended_waiting(&self, _: Activity) {}
    fn answered(&self) {}
    fn failed(&self, _: Option<StatusCode>) {}
    fn polled(&self, _: StatusCode, _: Option<Duration>) {}
}

/// How many connections each of some steps opens.
async fn opened(make: impl FnOnce(Endpoint) -> Box<dyn Transport>) -> Vec<(&'static str, usize)> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Endpoint::new(listener.local_addr().unwrap(), false);
    let (accepted, pair, is_held) =
        (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(2)), Arc::new(Notify::new()));
    let (counter, holder) = (accepted.clone(), is_held.clone());
    let hold = async move || {
        holder.notify_one();
        std::future::pending::<()>().await
    };
    let router = Router::new()
        .route("/ok", post(async |_: Bytes| "ok"))
        .route("/pair", post(async move || _ = pair.wait().await))
        .route("/busy", post((StatusCode::TOO_MANY_REQUESTS, "busy")))
        .route("/closing", post(([(header::CONNECTION, "close")], "bye")))
        .route("/held", post(hold));
    let listener = listener.tap_io(move |_| _ = counter.fetch_add(1, Relaxed));
    tokio::spawn(axum::serve(listener, router).into_future());

    let transport = make(node.clone());
    let head = |path: &str| Request::post(format!("{}{path}", node.url));
    let read = async |reply: io::Result<Response<Body>>| {
        reply.unwrap().into_body().try_collect::<Vec<_>>().await.unwrap();
        // The library's own task puts a connection back.
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    let ask = async |path| read(transport.send(head(path).body(Bytes::new()).unwrap()).await).await;
    let mut counts = Vec::new();
    let mut count = |step| counts.push((step, accepted.swap(0, Relaxed)));

    for path in ["/ok", "/busy", "/ok"] {
        ask(path).await;
    }
    count("requests in turn, one of them refused");
    let pieces = stream::iter([UploadPiece { upload: "upload".into(), range: 0..6 }]).boxed();
    read(transport.send_stream(head("/ok").body(pieces).unwrap()).await).await;
    ask("/closing").await;
    count("a stream, and a request after it");
    ask("/ok").await;
    count("after the node has closed one");
    tokio::select! { () = ask("/held") => {}, () = is_held.notified() => {} }
    ask("/ok").await;
    count("after a request was given up");
    for _ in 0..2 {
        tokio::join!(ask("/pair"), ask("/pair"));
    }
    count("two at once, twice");
    transport.close_idle();
    ask("/ok").await;
    count("after the idle ones were closed");
    tokio::join!(ask("/pair"), async {
        transport.reconnect();
        ask("/pair").await;
    });
    tokio::join!(ask("/pair"), ask("/pair"));
    count("a reconnect beside a request, and then two at once");
    counts
}

#[tokio::test]
async fn a_light_client_opens_and_keeps_connections_as_a_tablet_does() {
    let light = opened(|node| {
        let quality = Quality { kbps: 100_000, ..Quality::default() };
        let radio = Arc::new(Radio::new(quality, 8400, Instant::now(), random(1, 1)));
        let destinations = Arc::new(Destinations::new(&[node], None).unwrap());
        Box::new(RadioTransport::new(destinations, radio, Arc::new(Unobserved)))
    });
    let light = light.await;
    assert_eq!(light, opened(|_| Box::new(HttpTransport::new(None).unwrap())).await);
    assert_eq!(Vec::from_iter(light.iter().map(|step| step.1)), [1, 0, 1, 1, 1, 1, 2]);
}
