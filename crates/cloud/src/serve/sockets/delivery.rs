//! Getting a reply to its client, or else letting go of it.
//!
//! A server looks at a reply only while its client has room for more, so it would never notice one
//! that stalls. A task therefore owns each long reply, and passes it on in small chunks, one at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::Response;
use axum::http::header::CONTENT_LENGTH;
use bytes::Bytes;
use cellsync_region::caller::Caller;
use cellsync_server::Pace;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, mpsc};

use super::SILENCE;
use super::connection::PATIENCE;
use crate::admission::{Connection, Exchange, Unfinished};
use crate::socket::OwnPace;

const CHUNK_BYTES: usize = 16 << 10;
/// Another node's link is quick, and on a late node each chunk waits for two turns of its tasks.
const PEER_CHUNK_BYTES: usize = 512 << 10;
/// A connection buffers as much anyway.
const SHORT_BYTES: u64 = super::BUFFER_BYTES as u64;
/// The time for those, whose progress the server doesn't show. It is enough at 4 kbps.
const LAST_BYTES_TIME: Duration = SILENCE.saturating_mul(2);

/// Bytes of a reply, which hold on to something until the server has sent them.
struct Unsent<T> {
    bytes: Bytes,
    _held: T,
}

impl<T> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Wraps a reply so that it is broken off if its client stalls or trickles, or is revoked.
pub(super) fn deliver(response: Response<Body>, exchange: Exchange) -> Response<Body> {
    let (mut parts, body) = response.into_parts();
    let length = body.size_hint().exact();
    if length == Some(0) {
        return Response::from_parts(parts, body);
    }
    if let Some(length) = length {
        // The router may have set the header already, and HTTP/2 clients refuse a reply with two.
        parts.headers.insert(CONTENT_LENGTH, length.into());
    }
    let pace = parts.extensions.remove::<OwnPace>();
    let chunks = if pace.is_some() || length.is_some_and(|length| length <= SHORT_BYTES) {
        let exchange = exchange.clone().follow();
        tokio::spawn(async move {
            OptionFuture::from(pace.as_ref().map(OwnPace::ended)).await;
            see_off(exchange, LAST_BYTES_TIME).await
        });
        body.into_data_stream().map_err(io::Error::other).left_stream()
    } else {
        from_task(body, exchange.clone()).right_stream()
    };
    let unsent = move |bytes| Bytes::from_owner(Unsent { bytes, _held: exchange.clone() });
    Response::from_parts(parts, Body::from_stream(chunks.map_ok(unsent)))
}

fn from_task(body: Body, exchange: Exchange) -> impl futures::Stream<Item = io::Result<Bytes>> {
    // `None` is the end. Without it the reply was broken off.
    let (sender, receiver) = mpsc::channel::<Option<Bytes>>(1);
    tokio::spawn(async move {
        let reader = exchange.reader();
        let revoked = OptionFuture::from(reader.as_ref().map(Caller::until_revoked));
        let is_whole = tokio::select! {
            biased;
            () = sender.closed() => false,
            Some(()) = revoked => false,
            passed = pass_on(body, reader.as_ref(), exchange.connection(), &sender) => passed.is_some(),
        };
        drop(sender);
        let time = if is_whole { LAST_BYTES_TIME } else { Duration::ZERO };
        see_off(exchange.follow(), time).await;
    });
    let chunks = stream::try_unfold(receiver, |mut receiver| async move {
        let chunk = receiver.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(chunk.map(|chunk| (chunk, receiver)))
    });
    chunks.fuse()
}

/// Gives a client `time` to take what the server has of its reply. The server lets go of that only
/// with the connection.
async fn see_off(exchange: Unfinished, time: Duration) -> Option<()> {
    let stalled = exchange.after(time).await?;
    stalled.disown();
    stalled.follow().after(PATIENCE).await?.connection().close();
    Some(())
}

async fn pass_on(
    body: Body,
    reader: Option<&Caller>,
    connection: &Connection,
    sender: &mpsc::Sender<Option<Bytes>>,
) -> Option<()> {
    // Its records are read as it goes, and so after the request was checked.
    let unchecked = reader.filter(|_| body.size_hint().exact().is_none());
    // A slice pins the whole reply for as long as the server has it. That is little longer than this
    // task does, if the connection is closed for it or is another node's.
    let may_slice = connection.is_exempt() && body.size_hint().exact().is_some();
    let chunk_bytes = if connection.is_peer() { PEER_CHUNK_BYTES } else { CHUNK_BYTES };
    let (mut frames, mut pace) = (body.into_data_stream(), Pace::new(SILENCE));
    // The server would take several, and keep them for as long as a slow link needs.
    let turns = Arc::new(Semaphore::new(1));
    while let Some(frame) = frames.next().await {
        let mut rest = frame.ok()?;
        if let Some(reader) = unchecked {
            reader.has_access().await.ok().filter(|&has_access| has_access)?;
        }
        while !rest.is_empty() {
            let turn = pace.wait_for(turns.clone().acquire_owned()).await?.ok()?;
            let length = rest.len().min(chunk_bytes);
            let slice = rest.split_to(length);
            let bytes = if may_slice { slice } else { Bytes::copy_from_slice(&slice) };
            sender.send(Some(Bytes::from_owner(Unsent { bytes, _held: turn }))).await.ok()?;
            pace.moved(length);
        }
    }
    pace.wait_for(sender.send(None)).await?.ok()
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::admission::{ConcurrencyLimit, Connections};

    /// What a client gets of a megabyte, and whether the node lets go of it while the client rests.
    async fn take(rest_per_32_kib: Duration) -> (usize, bool) {
        let whole = Bytes::from(vec![0; 1 << 20]);
        let reply = Response::new(Body::from(whole.clone()));
        let reply = deliver(reply, Exchange::begin(Connections::default().admit(100).await));
        let (mut chunks, mut taken, mut is_freed) =
            (reply.into_body().into_data_stream(), 0, false);
        while let Some(Ok(chunk)) = chunks.next().await {
            taken += chunk.len();
            sleep(rest_per_32_kib * chunk.len() as u32 / (32 << 10)).await;
            is_freed |= whole.is_unique() && taken < 1 << 19;
        }
        (taken, is_freed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_reaches_a_slow_link_and_is_dropped_for_one_that_stalls_or_trickles() {
        // Eight downloads that share 64 kbps.
        assert_eq!(take(Duration::from_secs(32)).await, (1 << 20, false));
        for rest in [Duration::from_secs(100), Duration::from_secs(3600)] {
            let (taken, is_freed) = take(rest).await;
            assert!(taken < 1 << 19 && is_freed, "{taken}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_server_gets_no_more_of_a_long_reply_until_it_has_sent_the_last_chunk() {
        let exchange = Exchange::begin(Connections::default().admit(100).await);
        let reply = deliver(Response::new(Body::from(vec![0; 1 << 20])), exchange);
        let mut chunks = reply.into_body().into_data_stream();
        let unsent = chunks.next().await;
        assert!(tokio::time::timeout(Duration::from_secs(1), chunks.next()).await.is_err());
        drop(unsent);
        assert!(chunks.next().await.unwrap().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_is_not_copied_for_a_tablet_whose_connection_is_closed_if_it_stalls() {
        let (connection, whole) = (Connections::default().admit(100).await, vec![0; 1 << 20]);
        connection.note_serial();
        let start = whole.as_ptr();
        let reply = deliver(Response::new(Body::from(whole)), Exchange::begin(connection.clone()));
        let mut chunks = reply.into_body().into_data_stream();
        let unsent = chunks.next().await.unwrap().unwrap();
        assert_eq!(unsent.as_ptr(), start);
        sleep(SILENCE + 2 * PATIENCE).await;
        assert!(connection.is_closed());
    }

    #[tokio::test]
    async fn another_node_gets_a_long_reply_in_few_turns() {
        let connection = Connections::default().admit(100).await;
        connection.note_peer();
        let reply =
            deliver(Response::new(Body::from(vec![0; 2 << 20])), Exchange::begin(connection));
        assert_eq!(reply.into_body().into_data_stream().count().await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_of_any_length_that_is_left_unread_ends_with_its_connection() {
        for (bytes, is_read) in [(10, false), (10, true), (1 << 20, false), (1 << 20, true)] {
            let (connection, open) =
                (Connections::default().admit(100).await, ConcurrencyLimit::default());
            let exchange = Exchange::begin(connection.clone());
            exchange.claim(open.enter("t", 1).unwrap().into(), None);
            let reply = deliver(Response::new(Body::from(vec![0; bytes])), exchange);
            let mut unread = Some(reply.into_body());
            if let Some(body) = unread.take_if(|_| is_read) {
                body.into_data_stream().try_for_each(async |_| Ok(())).await.unwrap();
            }
            sleep(Duration::from_secs(300)).await;
            assert_eq!((connection.is_closed(), open.callers()), (!is_read, 0));
        }
    }
}
