//! A [stream of uploads](cellsync_protocol::v2::upload_stream): one request that carries a backlog.
//!
//! A task of its own feeds the link and listens to the node, so neither waits for the device's disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cellsync_protocol::v2::upload_stream::{CONTENT_TYPE, Heartbeat};
use cellsync_protocol::{Kind, WireError, sealed_len, v2};
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::OptionFuture;
use http::{Method, header};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::silence::Wait;
use super::window::Window;
use super::{Link, Purpose};
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::pace::Speed;
use crate::reply::{MAX_MESSAGE_BYTES, Reply, TOO_LONG};
use crate::urls::Visit;
use crate::{Body, UploadPiece};

/// How much longer than a heartbeat a reply may take to begin, as it may need a connection.
const OPENING_TIME: Duration = Duration::from_millis(700);
/// A stream is punctual while it needs to be allowed no longer a silence.
const PUNCTUAL_SILENCE: Duration = Duration::from_millis(3500);
/// How long a stream that is over is given to end in good order, so that its connection serves again.
const CLOSING_TIME: Duration = Duration::from_secs(3);
/// A stream closes the connections that surveys and probes have left idle, this long after its start and
/// after any later probes. Each takes a node's memory, just when all tablets upload.
const SETTLING_TIME: Duration = Duration::from_secs(5);

/// What a stream tells its owner.
pub enum Event {
    /// It has room for another upload. Dropping the sender ends the stream after those that it has.
    WantsUpload(oneshot::Sender<Bytes>, Speed),
    /// The message that answers its oldest upload.
    Answer(Bytes),
    /// Its node has fallen silent, and the link has moved to another.
    NodeLost {
        had_replied: bool,
    },
    Failed(Failure),
}

/// A stream that is under way. Dropping it breaks it off.
pub struct UploadStream(mpsc::UnboundedReceiver<Event>);

impl UploadStream {
    pub async fn next(&mut self) -> Event {
        self.0.recv().await.unwrap_or_else(|| Event::Failed(ended_early()))
    }
}

fn ended_early() -> Failure {
    Failure::Cut(io::ErrorKind::UnexpectedEof.into())
}

impl From<Failure> for Event {
    fn from(failure: Failure) -> Event {
        Event::Failed(failure)
    }
}

impl Link {
    /// Starts a stream with its `first` upload, on a link that is thought to have this `speed`.
    pub fn open_stream(
        self: &Arc<Self>,
        path: String,
        first: Bytes,
        speed: Speed,
        budget: &Budget,
    ) -> UploadStream {
        let (events, stream) = mpsc::unbounded_channel();
        let mut driver = Driver {
            link: self.clone(),
            visit: self.urls(Purpose::STREAM).current(),
            reconnects: self.reconnects.load(Relaxed),
            budget: budget.clone(),
            window: Window::new(speed, first),
            body: None,
            events: events.clone(),
            next_upload: None,
            takes_uploads: true,
            is_sent_away: false,
            heard: Instant::now(),
            hint: None,
            began: Instant::now(),
            settled: None,
        };
        tokio::spawn(async move {
            let outcome = tokio::select! {
                biased;
                () = events.closed() => return,
                outcome = driver.run(&path) => outcome,
            };
            let Err(mut end) = outcome else { return };
            if let Event::Failed(failure) = &end {
                driver.conclude(Some(failure));
                // A balancer resets the connections to a node that has fallen silent.
                if matches!(failure, Failure::Cut(_)) && driver.is_silent() {
                    end = Event::NodeLost { had_replied: true };
                }
            }
            _ = events.send(end);
        });
        UploadStream(stream)
    }
}

struct Driver {
    link: Arc<Link>,
    visit: Visit,
    reconnects: u32,
    budget: Budget,
    window: Window,
    /// The request's body, until it ends.
    body: Option<UnboundedSender<UploadPiece>>,
    events: mpsc::UnboundedSender<Event>,
    /// The upload that the owner has been asked for.
    next_upload: Option<oneshot::Receiver<Bytes>>,
    takes_uploads: bool,
    /// Whether the node has asked for the next stream to have a new connection.
    is_sent_away: bool,
    /// When the node's last message came.
    heard: Instant,
    /// The URL that the last answer named for uploads.
    hint: Option<String>,
    began: Instant,
    /// When it last closed the idle connections.
    settled: Option<Instant>,
}

impl Driver {
    /// Runs until every upload is answered, or else gives the event that has ended the stream.
    async fn run(&mut self, path: &str) -> Result<(), Event> {
        let (mut reply, mut unsplit) = (self.begin(path).await?, BytesMut::new());
        loop {
            self.feed()?;
            let chunk = tokio::select! {
                biased;
                Some(upload) = OptionFuture::from(self.next_upload.as_mut()) => {
                    self.next_upload = None;
                    match upload {
                        Ok(upload) => self.window.push(upload),
                        Err(_) => self.takes_uploads = false,
                    }
                    continue;
                }
                chunk = reply.next() => chunk.ok_or_else(ended_early)?.map_err(Failure::Cut)?,
                end = until_silent(&self.link, &self.visit, self.heard, true) => return Err(end),
            };
            self.link.count_received(chunk.len());
            self.budget.spend(chunk.len() as u64)?;
            unsplit.extend_from_slice(&chunk);
            while let Some(message) = split_message(&mut unsplit)? {
                let Some(answer) = self.take_message(&message).await.transpose() else { continue };
                let is_over = match &answer {
                    Ok(_) => self.body.is_none() && self.window.is_all_answered(),
                    Err(failure) => {
                        failure.retry_after().is_some() && !failure.calls_for_new_connections()
                    }
                };
                if is_over {
                    self.close(&mut reply).await;
                }
                let answer = answer?;
                self.conclude(None);
                _ = self.events.send(Event::Answer(answer));
                if is_over {
                    return Ok(());
                }
                self.close_idle_if_due();
            }
        }
    }

    /// That is not done regularly, as the connections that are in use then serve no further request.
    fn close_idle_if_due(&mut self) {
        let last_opened = self.link.prober.last_answer().unwrap_or(self.began).max(self.began);
        if last_opened.elapsed() >= SETTLING_TIME && self.settled <= Some(last_opened) {
            self.settled = Some(Instant::now());
            self.link.transport.close_idle();
        }
    }

    /// Sends the request with its first upload, and waits for the reply to begin.
    async fn begin(&mut self, path: &str) -> Result<Body, Event> {
        let (body, pieces) = unbounded();
        self.body = Some(body);
        self.feed()?;
        // A piece that is still waiting for the transport when the stream breaks was never sent.
        let link = self.link.clone();
        let pieces = pieces.inspect(move |it| link.count(&link.sent_bytes, it.wire_bytes() as u64));
        let (link, visit) = (&self.link, &self.visit);
        let head = link.request_head(Method::POST, &visit.url, path);
        let request = head.header(header::CONTENT_TYPE, CONTENT_TYPE).body(pieces.boxed());
        let request = request.map_err(io::Error::other).map_err(Failure::Cut)?;
        let due = self.heard + OPENING_TIME;
        let wait = Wait::begin(link, Purpose::STREAM, visit);
        let reply = tokio::select! {
            biased;
            reply = link.transport.send_stream(request) => reply.map_err(|it| Failure::Cut(it).into()),
            end = until_silent(link, visit, due, false) => Err(end),
        };
        wait.end();
        let reply = reply?;
        link.prober.note_load(reply.headers());
        let mut reply = Reply::new(reply, link.patience(), None);
        (self.heard, self.hint) = (Instant::now(), Purpose::STREAM.hint(&reply).map(str::to_owned));
        reply.check(None).await?;
        self.hint = None;
        let mut round_trip = link.stream_round_trip.lock();
        *round_trip = Some(self.window.note_reply(*round_trip));
        Ok(reply.into_body())
    }

    /// Sends what the window allows, and asks for more or ends the body.
    fn feed(&mut self) -> Attempt<()> {
        let Some(body) = &self.body else { return Ok(()) };
        while let Some(piece) = self.window.pop() {
            self.budget.spend(piece.wire_bytes() as u64)?;
            // The reply tells why a transport takes no more.
            _ = body.unbounded_send(piece);
        }
        if self.next_upload.is_some() {
        } else if self.takes_uploads && self.window.wants_more() {
            let (sender, upload) = oneshot::channel();
            self.next_upload = Some(upload);
            _ = self.events.send(Event::WantsUpload(sender, self.window.speed));
        } else if !self.takes_uploads && self.window.is_all_given() {
            self.body = None;
        }
        Ok(())
    }

    /// Gives the message that answers an upload, if it is one.
    async fn take_message(&mut self, message: &[u8]) -> Attempt<Option<Bytes>> {
        let (link, gap) =
            (&self.link, std::mem::replace(&mut self.heard, Instant::now()).elapsed());
        if Kind::Heartbeat.is_kind_of(message) {
            let heartbeat: Heartbeat = v2::open(message)?;
            link.note_silence(gap);
            if heartbeat.is_busy {
                link.prober.note_busy();
            }
            self.window.note_heartbeat(&heartbeat);
            self.is_sent_away |= heartbeat.is_closing;
            self.takes_uploads &= !heartbeat.is_closing;
            // A record of TLS may take most of the patience.
            let is_stalled = self.window.is_stalled(2 * link.patience());
            return if is_stalled { Err(Failure::Stalled) } else { Ok(None) };
        }
        let mut answer = Reply::from_deferred(message, link.patience())?;
        self.hint = Purpose::STREAM.hint(&answer).map(str::to_owned);
        answer.check(None).await?;
        *link.logging_time.lock() = answer.logging_time();
        self.window.note_answer();
        if link.allowed_silence() < PUNCTUAL_SILENCE {
            link.prober.note_punctual_reply();
        }
        Ok(Some(answer.next().await?.unwrap_or_default()))
    }

    fn is_silent(&self) -> bool {
        self.heard.elapsed() > self.link.allowed_silence()
    }

    /// Ends the body, and reads the reply to its end.
    async fn close(&mut self, reply: &mut Body) {
        self.body = None;
        _ = timeout(CLOSING_TIME, async { while let Some(Ok(_)) = reply.next().await {} }).await;
        if self.is_sent_away {
            self.link.transport.reconnect();
        }
    }

    /// Tells the link how an upload has fared. The stream winds down if that leads to another URL.
    fn conclude(&mut self, failure: Option<&Failure>) {
        let Driver { link, visit, .. } = self;
        link.conclude(Purpose::STREAM, visit, self.reconnects, self.hint.take(), failure);
        self.reconnects = link.reconnects.load(Relaxed);
        self.takes_uploads &= link.urls(Purpose::STREAM).current().url == visit.url;
    }
}

/// Resolves once a node that was last `heard` then has been silent for too long.
async fn until_silent(link: &Link, visit: &Visit, heard: Instant, had_replied: bool) -> Event {
    sleep_until(heard + link.allowed_silence()).await;
    let left = timeout(link.patience(), Box::pin(link.leave_silent_node(visit))).await;
    link.note_silence(heard.elapsed());
    match left {
        Ok(()) => Event::NodeLost { had_replied },
        Err(_) => Failure::Stalled.into(),
    }
}

fn split_message(unsplit: &mut BytesMut) -> Attempt<Option<BytesMut>> {
    match sealed_len(unsplit) {
        Ok(len) if len > MAX_MESSAGE_BYTES => Err(TOO_LONG.into()),
        Ok(len) => Ok((len <= unsplit.len()).then(|| unsplit.split_to(len))),
        Err(WireError::Cut) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::{Collection, Deferred, Dtype, Token, routes, seal};
    use futures::stream;
    use http::{Request, Response};
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;
    use crate::pace::Pace;
    use crate::urls::Urls;
    use crate::{Transport, UploadPieces};

    /// A node that answers probes at once, and an upload twice a second.
    #[derive(Debug, Default)]
    struct Node {
        closed_idle: Mutex<Vec<Instant>>,
    }

    fn reply(body: Body) -> io::Result<Response<Body>> {
        Ok(Response::builder().header("content-type", routes::CONTENT_TYPE).body(body).unwrap())
    }

    #[async_trait::async_trait]
    impl Transport for Node {
        async fn send(&self, _: Request<Bytes>) -> io::Result<Response<Body>> {
            reply(stream::empty().boxed())
        }

        async fn send_stream(&self, _: Request<UploadPieces>) -> io::Result<Response<Body>> {
            let headers = [("content-type".into(), routes::CONTENT_TYPE.into())].into();
            let answer = Bytes::from(seal(&Deferred { status: 200, headers, body: Vec::new() }));
            let answers = stream::repeat(answer).then(async |answer| {
                sleep(Heartbeat::INTERVAL).await;
                Ok(answer)
            });
            reply(answers.boxed())
        }

        fn close_idle(&self) {
            self.closed_idle.lock().push(Instant::now());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_closes_idle_connections_after_its_start_and_once_more_after_later_probes() {
        let (node, began, (metric, model)) =
            (Arc::new(Node::default()), Instant::now(), Default::default());
        let collection = Collection { id: 1, dim: 2, metric, model, dtype: Dtype::F32 };
        let token = Token { collection, device: "t".into(), regions: Vec::new(), secret: [0; 32] };
        let (urls, patience) = (Urls::new(vec!["https://a".into()]), Duration::from_secs(10));
        let link = Arc::new(Link::new(node.clone(), urls, &token, String::new(), patience));
        let speed = Pace::default().speed;
        let _stream = link.open_stream("/".into(), "upload".into(), speed, &Budget::default());
        for pause_s in [20, 2] {
            sleep(Duration::from_secs(pause_s)).await;
            assert!(link.prober.is_healthy("https://a").await);
        }
        sleep(Duration::from_secs(60)).await;
        let closed = node.closed_idle.lock();
        assert_eq!(Vec::from_iter(closed.iter().map(|&at| (at - began).as_secs())), [5, 27]);
    }
}
