//! How long a node that has failed goes without regions.

use std::time::Duration;

use tokio::time::Instant;

/// A node that keeps failing is away twice as long each time, up to this many times over.
const MOST_DOUBLINGS: u32 = 5;

/// A node's last absence. Each return moves regions, so a fault that comes and goes must not move
/// them at its own pace.
#[derive(Default)]
pub(super) struct Absence {
    until: Option<Instant>,
    doublings: u32,
}

impl Absence {
    /// Begins one of `least`, or a longer one if the last has only lately ended.
    pub fn begin(&mut self, least: Duration) {
        if !self.is_over() {
            return;
        }
        let is_relapse =
            self.until.is_some_and(|end| end.elapsed() < least * (1 << MOST_DOUBLINGS));
        self.doublings = if is_relapse { (self.doublings + 1).min(MOST_DOUBLINGS) } else { 0 };
        self.until = Some(Instant::now() + least * (1 << self.doublings));
    }

    pub fn is_over(&self) -> bool {
        self.until.is_none_or(|end| Instant::now() >= end)
    }
}
