//! Handing a file to the network no faster than the link carries it.
//!
//! A socket's buffer may take a whole file at once, and goes on sending it after its request is dropped.
//! Such a file could not give way.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{Request, Response, header};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::{Body, Transport, UploadPiece};

/// The first guess of the link's speed in bytes a second, which is 160 kbps, and the least.
const FIRST_SPEED: f64 = 20_000.0;
pub const LEAST_SPEED: f64 = 4000.0;
/// How much of the link's time one piece takes.
const PIECE_TIME: Duration = Duration::from_millis(100);
/// The same for a file's last piece. The time until its confirmation shows whether the link could do more.
const LAST_PIECE_TIME: Duration = Duration::from_secs(1);
/// A confirmation that comes this long after that piece shows that the link has fallen behind.
const LATE: Duration = Duration::from_secs(2);

/// The device's transport, as files use it. It never drops the connections, since the next capture
/// would pay for a handshake.
#[derive(Debug)]
pub struct Paced {
    transport: Arc<dyn Transport>,
    speed: Mutex<f64>,
    /// When the network was given the last byte of the file that is under way.
    handed_over: Arc<Mutex<Option<Instant>>>,
}

impl Paced {
    pub fn new(transport: Arc<dyn Transport>) -> Paced {
        Paced { transport, speed: FIRST_SPEED.into(), handed_over: Arc::default() }
    }

    /// Whether only a confirmation is awaited. To give way now would waste the file, and free nothing.
    pub fn is_finishing(&self) -> bool {
        self.handed_over.lock().is_some_and(|then| then.elapsed() < LATE)
    }

    /// Sends a body in pieces, of which the last begins at `last`.
    async fn send_in_pieces(
        &self,
        request: Request<Bytes>,
        last: usize,
        speed: f64,
    ) -> io::Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        head.headers.insert(header::CONTENT_LENGTH, body.len().into());
        // A piece at the very start of an upload would get a length in front, as frames need.
        let (upload, end) = (Bytes::from([&[0], &body[..]].concat()), body.len());
        let (began, handed_over) = (Instant::now(), self.handed_over.clone());
        let step = (speed * PIECE_TIME.as_secs_f64()) as usize;
        let ranges = (0..last).step_by(step).map(move |start| start..last.min(start + step));
        let pieces = stream::iter(ranges.chain(std::iter::once(last..end))).then(move |range| {
            let (upload, handed_over) = (upload.clone(), handed_over.clone());
            async move {
                sleep_until(began + Duration::from_secs_f64(range.start as f64 / speed)).await;
                *handed_over.lock() = (range.end == end).then(Instant::now);
                UploadPiece { upload, range: range.start + 1..range.end + 1 }
            }
        });
        // An HTTP client may go on with a body whose request has been dropped.
        let dropped = CancellationToken::new();
        let pieces = pieces.take_until(dropped.clone().cancelled_owned()).boxed();
        let _guard = dropped.drop_guard();
        self.transport.send_stream(Request::from_parts(head, pieces)).await
    }
}

/// The speed after a file of `bytes` was confirmed `time` after its first piece, and `lag` after its
/// last, which had `last_bytes`. The link has carried each of the two in at most its time, so the guess
/// never rises above the truth.
fn next_speed(
    speed: f64,
    (bytes, time): (usize, Duration),
    (last_bytes, lag): (usize, Duration),
) -> f64 {
    let per_second = |bytes, time: Duration| bytes as f64 / time.as_secs_f64().max(0.001);
    let proved = per_second(bytes, time).max(per_second(last_bytes, lag));
    // The cloud may have been the slow one.
    proved.max(if lag < LATE { speed } else { FIRST_SPEED.min(speed / 2.0) }).max(LEAST_SPEED)
}

#[async_trait::async_trait]
impl Transport for Paced {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let (bytes, began) = (request.body().len(), Instant::now());
        if bytes == 0 {
            return self.transport.send(request).await;
        }
        // Only a confirmation shows that the link is still as fast.
        let speed = *self.speed.lock();
        *self.speed.lock() = speed.min(FIRST_SPEED);
        let last_bytes = bytes.min((speed * LAST_PIECE_TIME.as_secs_f64()) as usize);
        *self.handed_over.lock() = (last_bytes == bytes).then_some(began);
        let reply = match last_bytes == bytes {
            true => self.transport.send(request).await,
            false => self.send_in_pieces(request, bytes - last_bytes, speed).await,
        };
        let lag = self.handed_over.lock().as_ref().map(Instant::elapsed);
        if let Some(lag) = lag.filter(|_| reply.as_ref().is_ok_and(|it| it.status().is_success())) {
            *self.speed.lock() = next_speed(speed, (bytes, began.elapsed()), (last_bytes, lag));
        }
        reply
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guess after some files on a link that carries `capacity` bytes a second.
    fn speed_on(capacity: f64, files: usize) -> f64 {
        let (bytes, round_trip) = (256 << 10, 0.2);
        (0..files).fold(FIRST_SPEED, |speed, _| {
            let last = (bytes as f64).min(speed);
            let handed_over = (bytes as f64 - last) / speed;
            let time = (handed_over + last / capacity).max(bytes as f64 / capacity) + round_trip;
            let [time, lag] = [time, time - handed_over].map(Duration::from_secs_f64);
            next_speed(speed, (bytes, time), (last as usize, lag))
        })
    }

    #[test]
    fn the_guess_settles_just_below_a_links_speed() {
        for capacity in [8000.0, 25_000.0, 250_000.0] {
            let speed = speed_on(capacity, 6);
            assert!((0.75 * capacity..=1.05 * capacity).contains(&speed), "{speed} of {capacity}");
        }
    }
}
