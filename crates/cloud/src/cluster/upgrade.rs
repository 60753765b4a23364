//! Noticing the nodes of other releases.

use tokio::time::sleep;

use super::{Cluster, NodeInfo};
use crate::Result;

impl NodeInfo {
    /// Whether its release is from before 0.4.0.
    pub fn is_too_old(&self) -> bool {
        ["0.1.", "0.2.", "0.3."].iter().any(|release| self.build.starts_with(release))
    }
}

impl Cluster {
    /// Whether every live node runs this very build, as far as this one knows.
    pub fn is_of_one_build(&self) -> bool {
        let peers = self.peers.lock();
        let mut peers = peers.iter().flat_map(|peers| peers.values());
        peers.all(|peer| peer.info.build == self.info.build || !peer.is_alive())
    }

    /// A running node that [is too old](NodeInfo::is_too_old), for a node or a command that has not
    /// joined the cluster. One whose address this node has taken over has stopped.
    pub async fn find_too_old_node(&self) -> Result<Option<NodeInfo>> {
        // A node at rest shows itself sooner if it is pinged.
        let stir = async {
            sleep(self.beats(1)).await;
            self.read_heartbeats(0).await?;
            self.ping_each_beat().await;
            Ok(None)
        };
        let is_wanted = |node: &NodeInfo| node.is_too_old() && node.url != self.info.url;
        tokio::select! {
            biased;
            found = self.find_running_node(is_wanted) => found,
            failed = stir => failed,
        }
    }
}
