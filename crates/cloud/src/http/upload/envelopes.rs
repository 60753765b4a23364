//! Reading an upload's body as it trickles in.

use std::pin::pin;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::{Bytes, BytesMut};
use cellsync_protocol::v2::Frame;
use cellsync_protocol::{MAX_UPLOAD_BYTES, WireError, sealed_len, unseal};
use cellsync_server::discard;
use futures::StreamExt;
use tokio::time::{Instant, sleep_until};

use crate::admission::Reservation;
use crate::node::Cloud;

/// A body that sends nothing for this long counts as cut.
pub(super) const STALL: Duration = Duration::from_secs(30);
/// So does one that takes this long, however it trickles.
const MAX_DURATION: Duration = Duration::from_secs(600);
/// An upload ends after frames of this [`weight`]. Its reply says so, and its device sends the rest.
const MAX_WEIGHT: usize = 4 * MAX_UPLOAD_BYTES;
/// Real vectors unpack to less than this many times their bytes, even from half precision.
const USUAL_EXPANSION: usize = 4;
/// About what a write takes in memory besides its vector and its text.
const WRITE_BYTES: usize = 64;
/// An upload gets its whole buffer once more than this has come. A socket gathers all after its start.
const START_BYTES: usize = 8 << 10;

/// What an envelope counts as, if it is sound. That is its length, unless it unpacks to far more.
fn weight(sealed: &[u8], dim: usize) -> Result<usize, WireError> {
    let Ok((writes, adds)) = Frame::count_writes(sealed) else {
        return unseal(sealed).map(|_| sealed.len());
    };
    let unpacked = adds.saturating_mul(dim * size_of::<f32>()) + writes * WRITE_BYTES;
    Ok(sealed.len().max(unpacked / USUAL_EXPANSION))
}

/// Cuts a body into whole envelopes.
pub(super) struct Envelopes {
    body: BodyDataStream,
    reservation: Reservation,
    unsplit: BytesMut,
    received: usize,
    dim: usize,
    weight: usize,
    started: Instant,
    pub last_read: Instant,
    /// Why no more will come. A body that ends properly is [`WireError::Cut`] too.
    pub end: Option<WireError>,
}

impl Envelopes {
    pub fn new(body: Body, reservation: Reservation, dim: usize) -> Envelopes {
        let (body, started) = (body.into_data_stream(), Instant::now());
        Envelopes {
            body,
            unsplit: BytesMut::new(),
            reservation,
            received: 0,
            dim,
            weight: 0,
            started,
            last_read: started,
            end: None,
        }
    }

    /// The envelopes that arrive until they are due to be logged, and their weight. There are none only at the end.
    pub async fn next_chunk(&mut self, cloud: &Cloud) -> (Vec<Bytes>, usize) {
        let tuning = &cloud.context.tuning;
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        let began = Instant::now();
        let due = began + tuning.upload_chunk_delay;
        let mut timer = pin!(sleep_until(due));
        while self.end.is_none() {
            // One read of the body may weigh more than an upload.
            while bytes < MAX_UPLOAD_BYTES
                && let Some((envelope, weight)) = self.split()
            {
                bytes += weight;
                chunk.push(envelope);
            }
            let has_room = self.reservation.hold(bytes + self.unsplit.len());
            let is_full = bytes >= tuning.upload_chunk_bytes || !has_room;
            if self.end.is_some() || (is_full && !chunk.is_empty()) {
                break;
            }
            let stalled = (self.last_read.max(began) + STALL).min(self.started + MAX_DURATION);
            let deadline = if chunk.is_empty() { stalled } else { due };
            // The timer may ring early, as setting it takes a lock that all threads share.
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                read = self.body.next() => match read {
                    Some(Ok(data)) => self.push(&data),
                    _ => self.end = Some(WireError::Cut),
                },
                () = &mut timer => match Instant::now() >= deadline {
                    true if chunk.is_empty() => self.end = Some(WireError::Cut),
                    true => break,
                    false => {}
                },
            }
        }
        self.reservation.hold(bytes + self.unsplit.len());
        (chunk, bytes)
    }

    fn push(&mut self, data: &[u8]) {
        let before = self.received + self.unsplit.len();
        if before + data.len() > START_BYTES {
            self.unsplit.reserve(self.reservation.reserved_bytes().saturating_sub(before));
        }
        self.unsplit.extend_from_slice(data);
        self.last_read = Instant::now();
    }

    /// The next whole envelope, with its weight.
    fn split(&mut self) -> Option<(Bytes, usize)> {
        let checked = sealed_len(&self.unsplit).and_then(|len| {
            if self.received + len > MAX_UPLOAD_BYTES || self.weight >= MAX_WEIGHT {
                return Err(WireError::Malformed("it is longer than an upload may be"));
            }
            Ok((len, weight(self.unsplit.get(..len).ok_or(WireError::Cut)?, self.dim)?))
        });
        match checked {
            Ok((len, weight)) => {
                let envelope = self.unsplit.split_to(len).freeze();
                (self.received, self.weight) = (self.received + len, self.weight + weight);
                return Some((envelope, weight));
            }
            Err(WireError::Cut) => {}
            Err(error) => self.end = Some(error),
        }
        None
    }

    pub async fn discard_rest(self) {
        let Envelopes { body, reservation, end, .. } = self;
        drop(reservation);
        if end != Some(WireError::Cut) {
            discard(Body::from_stream(body)).await;
        }
    }
}
