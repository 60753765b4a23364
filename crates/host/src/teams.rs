//! Giving each caller helpers that have its own cores and priority.
//!
//! A thread inherits both from the one that starts it, and may not raise its priority again. But
//! Android moves an app between a few small cores and all of them, and an app calls from threads of
//! several priorities. So a [`Team`] serves only callers that stand as its founder did.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::real::system::hints;
use crate::team::{Call, Standby, Team};

/// Beyond this many, the one that was used longest ago ends.
const MOST_TEAMS: usize = 4;

thread_local! {
    /// A thread's standbys are all of one team, even if it is moved meanwhile.
    static CALL: RefCell<Weak<Call>> = const { RefCell::new(Weak::new()) };
}

/// How the system runs a thread.
#[derive(PartialEq, Eq)]
struct Standing {
    cores: Vec<usize>,
    priority: [i32; 2],
}

/// Teams that start as they are needed.
pub struct Teams {
    name: &'static str,
    most_threads: usize,
    /// The last was used last. There is no team for a standing that allows only one thread.
    recent: Mutex<Vec<(Standing, Option<Arc<Team>>)>>,
}

impl Teams {
    /// Their helpers have this `name`, and at most so many threads run a job, with the caller's.
    pub const fn new(name: &'static str, most_threads: usize) -> Teams {
        Teams { name, most_threads, recent: Mutex::new(Vec::new()) }
    }

    /// Wakes helpers for jobs that are about to come from this thread, unless it has only one core.
    pub fn stand_by(&self) -> Option<Standby> {
        let call = CALL.with_borrow(Weak::upgrade).or_else(|| self.team().map(Call::new))?;
        CALL.set(Rc::downgrade(&call));
        Some(call.stand_by())
    }

    fn team(&self) -> Option<Arc<Team>> {
        let standing = Standing { cores: hints::allowed_cores(), priority: hints::priority() };
        if standing.cores.len() == 1 {
            return None;
        }
        let mut recent = self.recent.lock();
        match recent.iter().position(|(other, _)| *other == standing) {
            Some(at) if at + 1 == recent.len() => {}
            Some(at) => {
                recent[at..].rotate_left(1);
                // Whatever moved the caller has probably moved the helpers too.
                recent.last()?.1.as_ref()?.seat_helpers();
            }
            None => {
                let threads = std::thread::available_parallelism().map_or(1, usize::from);
                let threads = threads.min(self.most_threads);
                let team = (threads > 1).then(|| Arc::new(Team::new(self.name, threads)));
                if recent.len() == MOST_TEAMS {
                    recent.remove(0);
                }
                recent.push((standing, team));
            }
        }
        recent.last()?.1.clone()
    }
}

#[cfg(all(test, target_os = "linux"))]
#[allow(clippy::disallowed_methods, reason = "it tests real threads")]
mod tests {
    use std::thread;

    use super::*;

    /// The priority of a helper that joins a job of this thread, if it has any helpers.
    fn helpers_priority(teams: &Teams) -> Option<[i32; 2]> {
        let (standby, caller, seen) = (teams.stand_by()?, thread::current().id(), Mutex::new(None));
        while seen.lock().is_none() {
            standby.run(&|_| {
                if thread::current().id() != caller {
                    *seen.lock() = Some(hints::priority());
                }
                thread::sleep(std::time::Duration::from_millis(1));
            });
        }
        seen.into_inner()
    }

    #[test]
    fn a_first_caller_on_one_core_or_of_low_priority_does_not_decide_for_later_ones() {
        let (teams, cores) = (Teams::new("test", 4), hints::allowed_cores());
        if thread::available_parallelism().unwrap().get() == 1 {
            return;
        }
        let in_the_background = || {
            hints::SystemThread::current().keep_to_cores(&cores[..1]);
            assert_eq!(helpers_priority(&teams), None);
            hints::SystemThread::current().keep_to_cores(&cores);
            hints::lower_priority();
            assert_eq!(helpers_priority(&teams), Some(hints::priority()));
        };
        for _ in 0..2 {
            thread::scope(|scope| _ = scope.spawn(in_the_background));
            assert_eq!(helpers_priority(&teams), Some(hints::priority()));
        }
    }
}
