//! Reading an upload's body as it trickles in.

use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::{Bytes, BytesMut};
use cellsync_protocol::{MAX_UPLOAD_BYTES, WireError, sealed_len, unseal};
use cellsync_server::discard;
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::admission::Reservation;
use crate::node::Cloud;

/// A body that sends nothing for this long counts as cut.
const STALL: Duration = Duration::from_secs(30);
/// So does one that takes this long, however it trickles.
const MAX_DURATION: Duration = Duration::from_secs(600);

/// Cuts a body into whole envelopes.
pub(super) struct Envelopes {
    body: BodyDataStream,
    reservation: Reservation,
    unsplit: BytesMut,
    received: usize,
    started: Instant,
    pub last_read: Instant,
    /// Why no more will come. A body that ends properly is [`WireError::Cut`] too.
    pub end: Option<WireError>,
}

impl Envelopes {
    pub fn new(body: Body, reservation: Reservation) -> Envelopes {
        let (body, started) = (body.into_data_stream(), Instant::now());
        Envelopes {
            body,
            reservation,
            unsplit: BytesMut::new(),
            received: 0,
            started,
            last_read: started,
            end: None,
        }
    }

    /// The envelopes that arrive until they are due to be logged. There are none only at the end.
    pub async fn next_chunk(&mut self, cloud: &Cloud) -> Vec<Bytes> {
        let tuning = &cloud.context.tuning;
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        let due = Instant::now() + tuning.upload_chunk_delay;
        while self.end.is_none() {
            let has_room = self.reservation.hold(bytes + self.unsplit.len());
            if !chunk.is_empty() && (bytes >= tuning.upload_chunk_bytes || !has_room) {
                break;
            }
            let stalled = (Instant::now() + STALL).min(self.started + MAX_DURATION);
            match timeout_at(if chunk.is_empty() { stalled } else { due }, self.body.next()).await {
                Ok(Some(Ok(data))) => {
                    self.unsplit.extend_from_slice(&data);
                    self.last_read = Instant::now();
                }
                Err(_) if !chunk.is_empty() => break,
                _ => self.end = Some(WireError::Cut),
            }
            while let Some(envelope) = self.split() {
                bytes += envelope.len();
                chunk.push(envelope);
            }
        }
        self.reservation.hold(bytes + self.unsplit.len());
        chunk
    }

    fn split(&mut self) -> Option<Bytes> {
        let checked = sealed_len(&self.unsplit).and_then(|len| {
            if self.received + len > MAX_UPLOAD_BYTES {
                return Err(WireError::Malformed("it is longer than an upload may be"));
            }
            unseal(self.unsplit.get(..len).ok_or(WireError::Cut)?).map(|_| len)
        });
        match checked {
            Ok(len) => {
                self.received += len;
                return Some(self.unsplit.split_to(len).freeze());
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
