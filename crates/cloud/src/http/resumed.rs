//! A held poll that is sent again after a cut, in place of an ordinary one.
//!
//! Its device may have come from a lost node, so this one's memory may lack a change. The poll is held
//! at once, and then the store is read as for an ordinary poll. A region's polls share those reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use cellsync_protocol::routes::{RESUMED_MARK, SETTINGS_HEADER};
use cellsync_store::log::Coalesced;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::auth::Access;
use crate::node::Cloud;

/// The least time between two such reads of a region. Its writer hears of most changes without any.
const READ_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn is_resumed(headers: &HeaderMap) -> bool {
    headers
        .get(SETTINGS_HEADER)
        .is_some_and(|tag| tag.as_bytes().ends_with(RESUMED_MARK.as_bytes()))
}

/// A node's reads for resumed polls, by region.
#[derive(Clone, Default)]
pub(super) struct Rereads(Arc<Mutex<BTreeMap<String, Arc<Reread>>>>);

#[derive(Default)]
struct Reread {
    has_succeeded: Coalesced<bool>,
    last_began: Mutex<Option<Instant>>,
}

impl Rereads {
    /// Whether the poll with these `headers` may go on waiting, by a read that begins after this call.
    /// Any change that it finds wakes all who wait.
    pub async fn find_no_fault(&self, cloud: &Cloud, region: &str, headers: &HeaderMap) -> bool {
        let reread = self.0.lock().entry(region.into()).or_default().clone();
        let turn = async {
            let due = reread.last_began.lock().map(|began| began + READ_INTERVAL);
            if let Some(due) = due.filter(|&due| due > Instant::now()) {
                sleep_until(due).await;
            }
        };
        let read = async || {
            *reread.last_began.lock() = Some(Instant::now());
            cloud.region(region).head_in_turn().await.is_ok()
        };
        // The second fails too if the first has found that the store has gone back.
        reread.has_succeeded.run_after(turn, read).await
            && Access::leased(cloud, headers).await.is_ok()
    }
}
