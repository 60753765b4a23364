//! Remembering a node's silence from one request to the next.
//!
//! A request that is dropped, as at the end of a short sync, reaches no deadline. So the waits of such
//! requests add up, until a reply comes or the link leaves their node.

use std::time::Duration;

use tokio::time::Instant;

use super::{Link, Purpose};
use crate::urls::{Fault, Visit};

/// A request's wait for its reply to begin. It counts against the node if it is dropped before its end.
pub(super) struct Wait<'a> {
    link: &'a Link,
    purpose: Purpose,
    visit: Visit,
    since: Option<Instant>,
}

impl Wait<'_> {
    pub fn begin<'a>(link: &'a Link, purpose: Purpose, visit: &Visit) -> Wait<'a> {
        Wait { link, purpose, visit: visit.clone(), since: Some(Instant::now()) }
    }

    /// The request has a reply, or a failure of its own.
    pub fn end(mut self) {
        self.since = None;
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let Wait { link, purpose, ref visit, since } = *self;
        let allowed =
            if link.is_cloud_busy() { link.stall_timeout } else { link.allowed_delay(purpose) };
        let mut urls = link.urls(purpose);
        let Some(silence) = urls.silence_of(visit) else { return };
        *silence = since.map_or(Duration::ZERO, |since| *silence + since.elapsed());
        if *silence >= allowed {
            urls.failed(visit, Fault::Node);
            link.transport.reconnect();
        }
    }
}
