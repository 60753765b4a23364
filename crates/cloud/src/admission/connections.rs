//! Which connections stay open. Each takes a file and some memory, and anyone may open one.
//!
//! Past a limit, those go that have been idle for longest: no caller has a request on them. So
//! strangers can neither keep tablets out, nor take the files that the node needs for its store.
//!
//! A tablet holds a poll for each of its regions, and can do without. So polls are held only while a
//! quarter of the files are not in use, and give theirs up once no connection is idle.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::exchange::{Connection, Totals};

/// It bounds their memory, where there are files to spare.
const MOST_IDLE: usize = 1 << 14;
/// Idle ones give way to those in use beyond this many in all, which is three for each of 8,192 tablets.
const ROOMY_UP_TO: usize = 3 << 13;
/// But so many may always stay, or a tablet would need a handshake for each request.
const LEAST_IDLE: usize = 1 << 12;
/// A quarter of the files are kept for the store, the cache and the other nodes, up to this many.
const MOST_KEPT_FILES: usize = 1024;
/// Going through all connections takes a while, so room is made for up to this many at once.
const MOST_BATCH: usize = 256;
/// The time that a new connection surely gets to show a key.
const GRACE: Duration = Duration::from_secs(1);

/// The connections of one listener.
#[derive(Default)]
pub(crate) struct Connections {
    totals: Arc<Totals>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Some may have ended.
    all: Vec<Weak<Connection>>,
    /// How many more may come before the idle ones are counted again.
    room: usize,
}

impl Connections {
    pub const OUT_OF_FILES: &str =
        "out of open files: allow three for each tablet that a node serves, and 1,024 more";

    /// Counts a new connection, once there is room for it in a process that may open `files`.
    pub async fn admit(&self, files: usize) -> Arc<Connection> {
        let most_open = files - (files / 4).min(MOST_KEPT_FILES);
        self.totals.hold_polls_up_to(most_open - most_open / 4);
        let mut warning = Some(Instant::now() + 2 * GRACE);
        while !self.make_room(most_open) {
            if warning.take_if(|due| *due <= Instant::now()).is_some() {
                tracing::warn!(limit = files, "{}", Connections::OUT_OF_FILES);
            }
            sleep(GRACE / 40).await;
        }
        let (connection, mut state) = (Connection::new(self.totals.clone()), self.state.lock());
        state.all.push(Arc::downgrade(&connection));
        state.room -= 1;
        connection
    }

    /// Whether there is room now. What it closes takes a moment to go.
    fn make_room(&self, most_open: usize) -> bool {
        let mut state = self.state.lock();
        if state.room > 0 && self.totals.open() < most_open {
            return true;
        }
        state.all.retain(|connection| connection.strong_count() > 0);
        let open = state.all.iter().filter_map(Weak::upgrade);
        let mut idle = Vec::from_iter(open.filter_map(|open| Some((open.idle_since()?, open))));
        let batch = (most_open / 16).clamp(1, MOST_BATCH);
        let in_use = self.totals.open().saturating_sub(idle.len());
        let most_idle = ROOMY_UP_TO.saturating_sub(in_use).clamp(LEAST_IDLE, MOST_IDLE);
        let excess = |more: usize| {
            let of_all = (self.totals.open() + more).saturating_sub(most_open);
            of_all.max((idle.len() + more).saturating_sub(most_idle))
        };
        let (has_room, excess) = (excess(1) == 0, excess(batch));
        state.room = if has_room { batch } else { 0 };
        if excess > 0 {
            idle.sort_by_key(|&(since, _)| since);
            let oldest = idle.iter().take(excess).filter(|(since, _)| since.elapsed() >= GRACE);
            oldest.for_each(|(_, connection)| connection.close());
        }
        if let lacking @ 1.. = excess.saturating_sub(idle.len()) {
            let open = state.all.iter().filter_map(Weak::upgrade);
            let mut held = Vec::from_iter(open.filter_map(|open| Some((open.held_since()?, open))));
            held.sort_by_key(|&(since, _)| since);
            held.iter().take(lacking).for_each(|(_, connection)| connection.close());
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::super::{ConcurrencyLimit, Exchange};
    use super::*;

    /// Holds a connection until it is told to close, as a server does.
    fn serve(connection: Arc<Connection>) -> Weak<Connection> {
        let weak = Arc::downgrade(&connection);
        tokio::spawn(async move { connection.closed().await });
        weak
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_make_room_oldest_first_and_those_in_use_stay() {
        for (files, most) in [(100, 75), (1 << 20, MOST_IDLE + MOST_BATCH + 2)] {
            let connections = Connections::default();
            let (peer, tablet) = (connections.admit(files).await, connections.admit(files).await);
            peer.note_peer();
            let poll = Exchange::begin(tablet.clone());
            poll.claim(Arc::new(ConcurrencyLimit::default().enter("t", 1).unwrap()), None);
            let mut strangers = Vec::new();
            for _ in 0..2 * most {
                let admitted = timeout(2 * GRACE, connections.admit(files)).await;
                strangers.push(serve(admitted.expect("the node takes no more")));
                assert!(connections.totals.open() <= most);
            }
            assert!(strangers.iter().map(|open| open.strong_count() > 0).is_sorted());
            assert!(!peer.is_closed() && !tablet.is_closed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn held_polls_leave_files_free_and_give_theirs_to_other_requests() {
        let (connections, requests) = (Connections::default(), ConcurrencyLimit::default());
        let begin = async |is_poll: bool| {
            let admitted = timeout(2 * GRACE, connections.admit(100)).await;
            let connection = admitted.expect("the node takes no more");
            let exchange = Exchange::begin(connection.clone());
            let stays = !is_poll || connection.try_to_hold();
            exchange.claim(Arc::new(requests.enter("t", usize::MAX).unwrap()), None);
            let (weak, under_way) = (Arc::downgrade(&connection), stays.then_some(exchange));
            tokio::spawn(async move {
                connection.closed().await;
                drop(under_way);
            });
            stays.then_some(weak)
        };
        let (mut held, mut uploads) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            held.extend(begin(true).await);
        }
        assert_eq!(held.len(), 57);
        assert!(held.iter().all(|poll| poll.strong_count() > 0));
        for _ in 0..70 {
            uploads.extend(begin(false).await);
        }
        assert!(uploads.iter().all(|upload| upload.strong_count() > 0));
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_give_their_memory_to_those_in_use() {
        let (connections, requests) = (Connections::default(), ConcurrencyLimit::default());
        for _ in 0..MOST_IDLE {
            serve(connections.admit(1 << 20).await);
        }
        let mut polls = Vec::new();
        for _ in 0..ROOMY_UP_TO - LEAST_IDLE {
            let poll = Exchange::begin(connections.admit(1 << 20).await);
            poll.claim(Arc::new(requests.enter("t", usize::MAX).unwrap()), None);
            polls.push(poll);
        }
        assert!(connections.totals.open() <= ROOMY_UP_TO + MOST_BATCH);
    }
}
