//! A file that goes up a [`Link`] in pieces. The interceptor sees all of it at once.

use std::future::pending;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Request, Response};
use cellsync::{Body, UploadPieces};
use futures::channel::mpsc::unbounded;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tower::ServiceExt;

use super::{Delivery, Link, reset};

pub async fn carry(link: Arc<Link>, request: Request<UploadPieces>) -> io::Result<Response<Body>> {
    let (head, mut pieces) = request.into_parts();
    let first = pieces.next().await.expect("a file has a piece");
    let start = first.range.start;
    let mut request = Request::from_parts(head, first.upload.slice(start..));
    let (delivery, round_trip) = (link.decide(&mut request), link.pace.lock().1);
    sleep(round_trip / 2).await;
    let (request_cut, reply_cut) = match delivery {
        Delivery::Answered(reply) => return Ok(reply),
        Delivery::Ignored => return pending().await,
        delivery => delivery.cuts(),
    };
    // Like a socket's, it takes all that it is given, and goes on sending once the request is dropped.
    let (buffer, buffered) = unbounded::<Range<usize>>();
    let sender = link.clone();
    let request = request.map(|body| {
        axum::body::Body::from_stream(buffered.flat_map(move |range| {
            sender.body_bytes.fetch_add(range.len() as u64, Relaxed);
            sender.send_up(body.slice(range.clone()), request_cut.saturating_sub(range.start))
        }))
    });
    let ranges =
        stream::iter([first]).chain(pieces).map(|it| it.range.start - start..it.range.end - start);
    let fill = async {
        _ = ranges.map(Ok).forward(buffer).await;
        pending().await
    };
    let node = link.node.lock().clone();
    let Ok(reply) = tokio::select! { never = fill => never, reply = tokio::spawn(node.oneshot(request)) => reply? };
    sleep(round_trip / 2).await;
    if reply_cut < usize::MAX {
        return Err(reset());
    }
    let count =
        move |chunk: &bytes::Bytes| _ = link.body_bytes.fetch_add(chunk.len() as u64, Relaxed);
    Ok(reply
        .map(|body| body.into_data_stream().map_err(io::Error::other).inspect_ok(count).boxed()))
}
