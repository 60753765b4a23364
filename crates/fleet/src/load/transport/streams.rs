//! Timing the uploads of a stream, and losing their answers as often as other replies.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Poll, ready};

use bytes::{Bytes, BytesMut};
use cellsync_protocol::{Deferred, Kind, open, sealed_len};
use cellsync_sync::{Body, UploadPieces};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Observer;
use crate::load::radio::Radio;

pub struct StreamWatch {
    radio: Arc<Radio>,
    observer: Arc<dyn Observer>,
    /// When the last byte left of each upload that is yet to be answered.
    left: Arc<Mutex<VecDeque<Instant>>>,
    unsplit: BytesMut,
}

impl StreamWatch {
    pub fn new(radio: Arc<Radio>, observer: Arc<dyn Observer>) -> StreamWatch {
        StreamWatch { radio, observer, left: Arc::default(), unsplit: BytesMut::new() }
    }

    /// It is asked for more once the socket has taken a piece, which is when its last byte has left.
    pub fn request_body(&self, mut pieces: UploadPieces) -> BoxStream<'static, Bytes> {
        let (left, mut was_last) = (self.left.clone(), false);
        let chunks = stream::poll_fn(move |context| {
            if std::mem::take(&mut was_last) {
                left.lock().push_back(Instant::now());
            }
            let piece = ready!(pieces.poll_next_unpin(context));
            was_last = piece.as_ref().is_some_and(|piece| piece.range.end == piece.upload.len());
            Poll::Ready(piece.map(|piece| piece.to_wire()))
        });
        chunks.boxed()
    }

    pub fn reply_body(mut self, body: Body) -> Body {
        body.map(move |chunk| chunk.and_then(|chunk| self.read(&chunk).map(|()| chunk))).boxed()
    }

    fn read(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.unsplit.extend_from_slice(chunk);
        while let Some(len) =
            sealed_len(&self.unsplit).ok().filter(|&len| len <= self.unsplit.len())
        {
            let message = self.unsplit.split_to(len);
            if !Kind::Deferred.is_kind_of(&message) {
                continue;
            }
            self.report_oldest();
            if self.radio.loses_reply() {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            let Deferred { status, .. } = open(&message).map_err(io::Error::other)?;
            if status != StatusCode::OK {
                self.observer.failed(StatusCode::from_u16(status).ok());
            }
        }
        Ok(())
    }

    fn report_oldest(&self) {
        self.left.lock().pop_front().into_iter().for_each(|left| self.observer.upload_left(left));
    }
}

impl Drop for StreamWatch {
    fn drop(&mut self) {
        self.report_oldest();
    }
}
