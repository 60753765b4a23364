//! Noticing nodes that can't read the current store format.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{BEATS_TO_DEATH, Cluster};
use crate::Result;

impl Cluster {
    /// The URL of such a node that is alive, as far as this one knows.
    pub fn outdated_node(&self) -> Option<String> {
        let outdated = self.peers().into_iter().find(|peer| peer.is_outdated && peer.is_alive())?;
        Some(outdated.info.url.clone())
    }

    /// Whether such a node should write `region`.
    pub fn has_outdated_writer(&self, region: &str) -> bool {
        self.writer(region).is_some_and(|peer| peer.is_outdated)
    }

    /// [`Cluster::outdated_node`] by the store's heartbeats. One that was killed a moment ago gets
    /// time to show it.
    pub async fn find_outdated_node(&self) -> Result<Option<String>> {
        self.read_heartbeats(0).await?;
        let deadline = Instant::now() + self.beats(2 * BEATS_TO_DEATH);
        let is_in_doubt = || {
            let peers = self.peers();
            let mut outdated = peers.iter().filter(|peer| peer.is_outdated && peer.is_alive());
            outdated.any(|peer| !self.is_steady(peer))
        };
        while is_in_doubt() && Instant::now() < deadline {
            sleep(self.beats(1)).await;
        }
        Ok(self.outdated_node())
    }

    /// How long this node has run since it last saw one.
    pub fn time_without_outdated_nodes(&self) -> Duration {
        self.outdated_seen.lock().elapsed()
    }
}
