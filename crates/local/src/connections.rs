//! Which connections stay open. Each takes a descriptor, and any process may open one with no key.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

/// It bounds their memory, where there are descriptors to spare.
const MOST_CONNECTIONS: u64 = 4096;
/// The time that a new connection surely gets to show the key.
const GRACE: Duration = Duration::from_millis(250);
/// How long one that has never shown it may go without a request.
const STRANGER_SILENCE: Duration = Duration::from_secs(60);

/// What one connection has been doing. Its requests carry this until one has shown the key.
#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<State>>);

#[derive(Clone, Copy)]
struct State {
    has_key: bool,
    is_answering: bool,
    opened: Instant,
    since: Instant,
}

impl Activity {
    pub fn new() -> Activity {
        let now = Instant::now();
        let state = State { has_key: false, is_answering: false, opened: now, since: now };
        Activity(Arc::new(Mutex::new(state)))
    }

    pub fn has_key(&self) -> bool {
        self.0.lock().has_key
    }

    pub fn note_key(&self) {
        self.0.lock().has_key = true;
    }

    pub fn set_answering(&self, is_answering: bool) {
        let mut state = self.0.lock();
        (state.is_answering, state.since) = (is_answering, Instant::now());
    }
}

/// The open connections, each with the task that serves it.
#[derive(Default)]
pub(crate) struct Connections(Vec<(Activity, JoinHandle<()>)>);

impl Connections {
    pub fn add(&mut self, activity: Activity, task: JoinHandle<()>) {
        self.0.push((activity, task));
    }

    /// Returns once there is room for one more. It closes the oldest connection with no key, or
    /// else the one that has been quiet for longest, but none that awaits an answer.
    pub async fn make_room(&mut self) {
        // The other half is for the device's files and its link to the cloud.
        let files = cellsync_host::open_file_limit().unwrap_or(u64::MAX);
        let most = (files / 2).clamp(1, MOST_CONNECTIONS) as usize;
        while self.0.len() >= most {
            self.close_silent_strangers();
            if self.0.len() < most {
                break;
            }
            let states = self.0.iter().map(|(activity, _)| *activity.0.lock()).enumerate();
            let closable = states.filter(|(_, state)| !(state.has_key && state.is_answering));
            // Requests with no key earn a connection no more time.
            let start = |state: &State| if state.has_key { state.since } else { state.opened };
            match closable.min_by_key(|(_, state)| (state.has_key, start(state))) {
                Some((at, state)) if start(&state).elapsed() >= GRACE => {
                    let (_, task) = self.0.swap_remove(at);
                    task.abort();
                    // Its descriptor is free only once the task has ended.
                    _ = task.await;
                }
                _ => sleep(GRACE / 10).await,
            }
        }
    }

    /// It also forgets the connections that have ended.
    pub fn close_silent_strangers(&mut self) {
        self.0.retain(|(activity, task)| {
            let State { has_key, since, .. } = *activity.0.lock();
            if !has_key && since.elapsed() >= STRANGER_SILENCE {
                task.abort();
            }
            !task.is_finished()
        });
    }
}
