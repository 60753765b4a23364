//! Keeping the nodes of releases before 0.4.0 and those of this one apart.
//!
//! Release 0.3.0 reads today's store format, but would miss revocations and undo deletes. A new format
//! would shut 0.4.0 out too. So the store gets a *bar*, at which 0.3.0 stops. Earlier releases stop at the
//! first slot in format 4.

use bytes::Bytes;

use super::Cloud;
use super::backup::UNFINISHED_UPDATE;
use crate::cluster::NodeInfo;
use crate::{Error, Result};

/// Release 0.3.0 starts no node beside the mark of an unfinished update, and no command if it can't read it.
/// Release 0.4.0 ignores exactly these bytes, so the text can't change.
pub(super) const BAR: Bytes = Bytes::from_static(
    b"CSOB\x05\0\0\0\0\nOnly cellsync 0.4.0 and later heed this store's revocations/. Such a release \
      removes this object once the cloud is open again.\n",
);

impl Cloud {
    /// Fails if a node from before 0.4.0 is running. It is for a node or a command that has not
    /// joined the cluster.
    pub async fn check_no_node_is_too_old(&self) -> Result<()> {
        match self.cluster.find_too_old_node().await? {
            Some(node) => Err(Error::Conflict(too_old(&node))),
            None => Ok(()),
        }
    }

    /// Keeps the nodes and commands of 0.3.0 from starting on this store.
    pub(super) async fn bar_old_nodes(&self) -> Result<()> {
        self.context.store.put(&UNFINISHED_UPDATE.into(), BAR).await
    }

    /// The bar doesn't stop a node that was paused for as long as the upgrade took.
    pub(super) fn old_node_warnings(&self) -> impl Iterator<Item = String> {
        let members = self.cluster.members().into_iter();
        members.filter(|(node, is_up)| *is_up && node.is_too_old()).map(|(node, _)| too_old(&node))
    }
}

fn too_old(NodeInfo { url, build, .. }: &NodeInfo) -> String {
    format!(
        "the node {url} runs release {build}, and this release runs only beside 0.4.0: upgrade that \
         node to 0.4.0 first, or stop it"
    )
}
