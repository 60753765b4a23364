//! Timing the uploads of a stream, and losing their answers as often as other replies.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cellsync_protocol::{Deferred, Kind, open, sealed_len};
use cellsync_sync::{Body, UploadPiece, UploadPieces};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use http::StatusCode;
use http_body_util::StreamBody;
use http_body_util::combinators::UnsyncBoxBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::sync::Notify;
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

    /// After each upload it waits until its socket is `flushed`, which is when the last byte has left.
    pub fn request_body(
        &self,
        pieces: UploadPieces,
        flushed: Arc<Notify>,
    ) -> UnsyncBoxBody<Bytes, Infallible> {
        let left = self.left.clone();
        let send = move |piece: UploadPiece| {
            let is_last = piece.range.end == piece.upload.len();
            let (flush, left) = (is_last.then(|| flushed.clone().notified_owned()), left.clone());
            let time = async move {
                let moment = OptionFuture::from(flush).await.map(|()| Instant::now());
                left.lock().extend(moment);
            };
            let frame = stream::iter([Ok(Frame::data(piece.to_wire()))]);
            frame.chain(stream::once(time).filter_map(async |()| None))
        };
        UnsyncBoxBody::new(StreamBody::new(pieces.flat_map(send)))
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
