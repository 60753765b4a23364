//! One HTTP/1.1 exchange, driven by whoever reads its reply.
//!
//! hyper gives each connection a task, two channels and 20 KB of buffers. That took a quarter of a
//! light client's memory, and woke it several times for each burst.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::buf::Chain;
use bytes::{Buf, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, future};
use http::{Request, Response, header, request};
use httparse::Status::{Complete, Partial};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

const READ_BYTES: usize = 16 << 10;
const MOST_HEADERS: usize = 64;

pub trait Io: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

pub enum RequestBody {
    Whole(Bytes),
    /// It is asked for a chunk once the socket has taken all that came before.
    Chunks(BoxStream<'static, Bytes>),
}

pub struct Exchange {
    io: Box<dyn Io>,
    /// Some of the body, between what frames it. There is none once the socket has taken it.
    sending: Option<Chain<Chain<Bytes, Bytes>, &'static [u8]>>,
    chunks: Option<BoxStream<'static, Bytes>>,
    is_reusable: bool,
    unread: BytesMut,
    expected: Expected,
}

/// What comes next in a reply's body.
#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Rest(usize),
    ChunkSize,
    /// So many bytes, and the end of a line.
    Chunk(usize),
}

impl Exchange {
    /// Sends the request until its reply has begun. The rest goes while that is read.
    pub async fn begin(
        io: Box<dyn Io>,
        request: Request<RequestBody>,
    ) -> io::Result<Response<Exchange>> {
        let (head, body) = request.into_parts();
        let (framing, body, chunks) = match body {
            RequestBody::Whole(body) if body.is_empty() => (String::new(), body, None),
            RequestBody::Whole(body) => (format!("content-length: {}\r\n", body.len()), body, None),
            RequestBody::Chunks(it) => {
                ("transfer-encoding: chunked\r\n".into(), Bytes::new(), Some(it))
            }
        };
        let sending = Some(write_head(head, &framing).chain(body).chain(&b""[..]));
        let (unread, expected) = (BytesMut::new(), Expected::Rest(0));
        let mut exchange = Exchange { io, sending, chunks, is_reusable: true, unread, expected };
        loop {
            future::poll_fn(|context| exchange.poll_receive(context)).await?;
            if let Some(reply) = exchange.take_head()? {
                return Ok(reply.map(|()| exchange));
            }
        }
    }

    pub fn is_over(&self) -> bool {
        self.expected == Expected::Rest(0)
    }

    /// Its connection, if that can take another request.
    pub fn into_io(self) -> Option<Box<dyn Io>> {
        let is_sent = self.sending.is_none() && self.chunks.is_none();
        (self.is_over() && is_sent && self.is_reusable).then_some(self.io)
    }

    /// More of the reply's body, which is empty only if that is over.
    pub fn poll_body(&mut self, context: &mut Context) -> Poll<io::Result<Bytes>> {
        loop {
            let body = self.take_body()?;
            if !body.is_empty() || self.is_over() {
                return Poll::Ready(Ok(body.freeze()));
            }
            ready!(self.poll_receive(context))?;
        }
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            if let Some(sending) = &mut self.sending {
                while sending.has_remaining() {
                    ready!(pin!(self.io.write_buf(sending)).poll(context))?;
                }
                ready!(Pin::new(&mut self.io).poll_flush(context))?;
                self.sending = None;
            }
            let Some(chunks) = &mut self.chunks else { return Poll::Ready(Ok(())) };
            let chunk = ready!(chunks.poll_next_unpin(context));
            self.chunks.take_if(|_| chunk.is_none());
            let chunk = chunk.unwrap_or_default();
            let size = Bytes::from(format!("{:x}\r\n", chunk.len()));
            self.sending = Some(size.chain(chunk).chain(&b"\r\n"[..]));
        }
    }

    /// Sends what it can, and adds what has arrived to `unread`.
    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        // A node that takes no more may still have answered.
        if let Poll::Ready(Err(_)) = self.poll_send(context) {
            (self.sending, self.chunks, self.is_reusable) = (None, None, false);
        }
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        let end = loop {
            let before = buffer.filled().len();
            match Pin::new(&mut self.io).poll_read(context, &mut buffer) {
                Poll::Ready(Ok(())) if buffer.filled().len() == before => {
                    break Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
                }
                Poll::Ready(Ok(())) if buffer.remaining() > 0 => {}
                end => break end,
            }
        };
        if buffer.filled().is_empty() {
            return end;
        }
        // The next read fails too.
        self.is_reusable &= !matches!(end, Poll::Ready(Err(_)));
        self.unread.extend_from_slice(buffer.filled());
        Poll::Ready(Ok(()))
    }

    fn take_head(&mut self) -> io::Result<Option<Response<()>>> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut head = httparse::Response::new(&mut headers);
        let Complete(len) = head.parse(&self.unread).map_err(io::Error::other)? else {
            return Ok(None);
        };
        let reply = Response::builder().status(head.code.unwrap_or_default());
        let reply = head.headers.iter().fold(reply, |reply, it| reply.header(it.name, it.value));
        let reply = reply.body(()).map_err(io::Error::other)?;
        let text = |name| reply.headers().get(name).and_then(|value| value.to_str().ok());
        self.is_reusable &= text(header::CONNECTION) != Some("close");
        self.expected = match (text(header::TRANSFER_ENCODING), text(header::CONTENT_LENGTH)) {
            (Some(_), _) => Expected::ChunkSize,
            (None, len) => Expected::Rest(len.unwrap_or("0").parse().map_err(io::Error::other)?),
        };
        self.unread.advance(len);
        Ok(Some(reply))
    }

    fn take_body(&mut self) -> io::Result<BytesMut> {
        let mut body = BytesMut::new();
        loop {
            let len = match &mut self.expected {
                Expected::Chunk(0) if self.unread.len() >= 2 => {
                    self.expected = Expected::ChunkSize;
                    2
                }
                Expected::Rest(left) | Expected::Chunk(left) => {
                    let len = self.unread.len().min(*left);
                    if len == 0 {
                        break;
                    }
                    body.unsplit(self.unread.split_to(len));
                    *left -= len;
                    continue;
                }
                Expected::ChunkSize => match httparse::parse_chunk_size(&self.unread) {
                    Ok(Complete((len, 0))) if self.unread.len() >= len + 2 => {
                        self.expected = Expected::Rest(0);
                        len + 2
                    }
                    Ok(Complete((_, 0)) | Partial) => 0,
                    Ok(Complete((len, size))) => {
                        self.expected = Expected::Chunk(size as usize);
                        len
                    }
                    Err(_) => return Err(ErrorKind::InvalidData.into()),
                },
            };
            if len == 0 {
                break;
            }
            self.unread.advance(len);
        }
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Ok(body)
    }
}

fn write_head(head: request::Parts, framing: &str) -> Bytes {
    let mut text = format!("{} {} HTTP/1.1\r\n", head.method, head.uri).into_bytes();
    for (name, value) in head.headers.iter().filter(|(name, _)| *name != header::CONTENT_LENGTH) {
        for part in [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"] {
            text.extend_from_slice(part);
        }
    }
    [&text, framing.as_bytes(), b"\r\n"].concat().into()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    /// The body of `reply`, and whether the connection serves again. Bytes arrive `at_once`.
    async fn exchange(reply: &'static str, at_once: usize) -> io::Result<(Vec<u8>, bool)> {
        let (ours, mut theirs) = duplex(at_once);
        tokio::spawn(async move {
            let expected =
                "GET / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n";
            let mut request = vec![0; expected.len()];
            theirs.read_exact(&mut request).await.unwrap();
            assert_eq!(request, expected.as_bytes());
            theirs.write_all(reply.as_bytes()).await.unwrap();
            if !reply.ends_with("cut") {
                future::pending::<()>().await;
            }
        });
        let request =
            Request::new(RequestBody::Chunks(futures::stream::iter(["hi".into()]).boxed()));
        let mut exchange = Exchange::begin(Box::new(ours), request).await?.into_body();
        let mut body = Vec::new();
        while !exchange.is_over() {
            body.extend(future::poll_fn(|context| exchange.poll_body(context)).await?);
        }
        Ok((body, exchange.into_io().is_some()))
    }

    #[tokio::test]
    async fn a_reply_reads_alike_however_it_arrives_and_a_cut_one_fails() {
        for at_once in [1, 2, 7, 1000] {
            let chunked = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n";
            assert_eq!(exchange(chunked, at_once).await.unwrap(), ("abc".into(), true));
            let closing = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 3\r\n\r\nabc";
            assert_eq!(exchange(closing, at_once).await.unwrap(), ("abc".into(), false));
            let cut = "HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\ncut";
            assert!(exchange(cut, at_once).await.is_err());
        }
    }
}
