//! Times one light client: its confirmations, its stalls, and when it caught up and drained.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_protocol::Manifest;
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Shared;
use super::activity::{ACTIVITIES, Activity, Course, Spent};
use super::radio::Radio;
use super::results::{Confirmation, Tally};
use super::transport::Observer;
use crate::history::{RegionState, Time};
use crate::link::Usage;

pub struct Meter {
    shared: Arc<Shared>,
    pub radio: Arc<Radio>,
    /// Its region's place in the layout.
    pub region: usize,
    /// What it must reach to have caught up.
    head: RegionState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The captures in a sample of its frames, and those frames' length.
    made: (u64, u64),
    /// When the last byte left of the earliest upload that nothing has confirmed yet.
    upload_left: Option<Instant>,
    /// Its link at the last confirmation.
    at_confirmation: Usage,
    spent_at_confirmation: Spent,
    /// The longest link-up time that it has had to wait for one.
    longest_wait: Duration,
    caught_up: Option<Usage>,
    drained: Option<Usage>,
    /// Each version that it took, and when.
    installs: Vec<(u64, Time)>,
    /// How long each capture that it made online took to be confirmed.
    capture_delays: Vec<Duration>,
    course: Course,
    /// For each [`Activity`], the uploads and surveys that wait in it. Then the URL of the latest.
    waiting: [u8; ACTIVITIES.len()],
    url: usize,
    /// Whether an upload was refused since the last confirmation.
    lacks_seat: bool,
}

impl Meter {
    pub fn new(shared: &Arc<Shared>, radio: Radio, region: usize, head: RegionState) -> Meter {
        let drained = (shared.layout.backlog == 0).then(Usage::default);
        let course = Course {
            drained: drained.map(|_| Duration::ZERO),
            region,
            last_second_at: vec![0; shared.destinations.count()],
            ..Course::default()
        };
        let state = Mutex::new(State { drained, course, ..State::default() });
        Meter { shared: shared.clone(), radio: Arc::new(radio), region, head, state }
    }

    pub fn made(&self, captures: u64, bytes: usize) {
        let made = &mut self.state.lock().made;
        *made = (made.0 + captures, made.1 + bytes as u64);
    }

    /// Notes a reply that confirms an upload, of which `captures` were not confirmed before.
    pub fn confirmed(&self, captures: u64, is_drained: bool) {
        let (mut state, usage) = (self.state.lock(), self.radio.usage());
        let wait = state.upload_left.take().map(|left| left.elapsed());
        if captures == 0 {
            return;
        }
        let before = std::mem::replace(&mut state.at_confirmation, usage);
        state.longest_wait = state.longest_wait.max(usage.up_time.saturating_sub(before.up_time));
        let bytes = captures * state.made.1 / state.made.0;
        let sending = self.shared.link.time_for(bytes);
        state.drained = is_drained.then_some(usage);
        state.lacks_seat = false;
        let spent = state.course.spent;
        let earlier = std::mem::replace(&mut state.spent_at_confirmation, spent);
        let (course, at) = (&mut state.course, self.shared.elapsed());
        course.first_confirmation.get_or_insert(at);
        (course.confirmed, course.drained) =
            (course.confirmed + captures, is_drained.then_some(at));
        self.shared.confirmed.fetch_add(captures, Relaxed);
        self.shared.results.lock().confirm(Confirmation {
            at,
            region: self.region,
            captures,
            bytes,
            wait,
            stall: usage.up_time.saturating_sub(before.up_time + sending),
            spent: std::array::from_fn(|activity| spent[activity] - earlier[activity]),
            met_link_fault: usage.faults() > before.faults(),
            is_last: is_drained,
        });
    }

    pub fn confirmed_online(&self, delay: Duration) {
        self.state.lock().capture_delays.push(delay);
    }

    pub fn capture_delays(&self) -> Vec<Duration> {
        self.state.lock().capture_delays.clone()
    }

    pub fn installed(&self, manifest: &Manifest) {
        let mut state = self.state.lock();
        state.installs.push((manifest.version, self.shared.clock.now()));
        if manifest.version >= self.head.version
            && u64::from(manifest.epoch) >= self.head.epoch
            && state.caught_up.is_none()
        {
            state.caught_up = Some(self.radio.usage());
            state.course.caught_up = Some(self.shared.elapsed());
        }
    }

    /// Counts these `seconds` for what it is doing `now`, if it has reconnected and has yet to drain.
    pub fn sample(&self, now: Instant, seconds: &Range<u64>) -> Option<Activity> {
        let state = &mut *self.state.lock();
        let (is_cut, is_sending) = self.radio.look(now).filter(|_| state.drained.is_none())?;
        let waits_in = |activity| state.waiting[activity as usize] > 0;
        let activity = match () {
            () if is_cut => Activity::Cut,
            () if waits_in(Activity::Handshake) => Activity::Handshake,
            () if is_sending => Activity::Sending,
            () if waits_in(Activity::Confirmation) => Activity::Confirmation,
            () if waits_in(Activity::Survey) => Activity::Survey,
            () if state.lacks_seat => Activity::Seat,
            () => Activity::Backoff,
        };
        state.course.spent[activity as usize] += seconds.end - seconds.start;
        if state.waiting.iter().any(|&count| count > 0) {
            state.course.last_second_at[state.url] = seconds.end;
        }
        Some(activity)
    }

    pub fn course(&self) -> Course {
        let state = self.state.lock();
        let cuts = state.drained.unwrap_or_else(|| self.radio.usage()).cuts;
        Course { cuts, ..state.course.clone() }
    }

    /// Its link as it was when the client had caught up, and when it had drained.
    pub fn milestones(&self) -> [Option<Usage>; 2] {
        let state = self.state.lock();
        [state.caught_up, state.drained]
    }

    /// The longest link-up time in which it had captures to send, and none was confirmed.
    pub fn longest_wait(&self) -> Duration {
        let state = self.state.lock();
        let end = state.drained.unwrap_or_else(|| self.radio.usage());
        state.longest_wait.max(end.up_time.saturating_sub(state.at_confirmation.up_time))
    }

    fn count(&self, tally: Tally) {
        self.shared.results.lock().count(self.shared.elapsed().as_secs(), &tally);
    }

    /// How long after `confirmed` it took that version or a later one.
    pub fn delay_of(&self, version: u64, confirmed: Time) -> Option<Duration> {
        let state = self.state.lock();
        let install = state.installs.iter().find(|install| install.0 >= version)?;
        Some(install.1.saturating_sub(confirmed))
    }
}

impl Observer for Meter {
    fn upload_left(&self, moment: Instant) {
        let left = &mut self.state.lock().upload_left;
        *left = Some(left.map_or(moment, |earlier| earlier.min(moment)));
    }

    fn began_waiting(&self, activity: Activity, url: usize) {
        let state = &mut *self.state.lock();
        state.waiting[activity as usize] += 1;
        state.url = url;
    }

    fn ended_waiting(&self, activity: Activity) {
        self.state.lock().waiting[activity as usize] -= 1;
    }

    fn shook_hands(&self, took: Duration) {
        self.shared.results.lock().handshakes.add(took);
    }

    fn answered(&self) {
        self.state.lock().course.first_answer.get_or_insert_with(|| self.shared.elapsed());
    }

    fn connected(&self) {
        self.count(Tally { connections: 1, ..Tally::default() });
    }

    fn failed(&self, status: Option<StatusCode>) {
        if status == Some(StatusCode::TOO_MANY_REQUESTS) {
            let state = &mut *self.state.lock();
            state.lacks_seat |= state.waiting[Activity::Confirmation as usize] > 0;
        }
        let refused = u64::from(status.is_some_and(is_refusal));
        self.count(Tally { refused, failed: 1 - refused, ..Tally::default() });
    }

    fn polled(&self, status: StatusCode, took: Option<Duration>) {
        took.into_iter().for_each(|took| self.shared.results.lock().polls.add(took));
        self.count(Tally {
            polls: 1,
            refused_polls: is_refusal(status).into(),
            ..Tally::default()
        });
    }
}

fn is_refusal(status: StatusCode) -> bool {
    matches!(status.as_u16(), 429 | 503)
}
