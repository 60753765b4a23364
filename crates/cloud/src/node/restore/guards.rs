//! What a restore refuses before it has changed anything.

use cellsync_admin::Restore;

use crate::node::Cloud;
use crate::{Error, Result};

pub(super) const SWAPPED: &str =
    "the two stores are swapped: --store is the copy, and --lost-store the live store";

impl Cloud {
    /// Refuses a restore whose options don't fit its stores.
    pub async fn check_options(&self, restore: Restore, lost: Option<&Cloud>) -> Result<()> {
        let Restore { accept_loss, drill, .. } = restore;
        let refusal = match lost.map(|lost| &lost.context.store) {
            _ if !drill && self.context.store.is_drill().await? => {
                "this store is a drill's copy, in which every token is revoked: restore a new copy \
                 of the backup. If it has become the live store, remove its object restore-drill"
            }
            None if drill && self.may_be_live().await? => {
                "a drill revokes every token, and this may be the live store: rehearse on a copy \
                 that `cellsync backup` has made"
            }
            None if !(accept_loss || (drill && self.context.store.is_unrestored().await?)) => {
                "tokens and keys that were revoked after the backup would work again, and records \
                 that were deleted would return. Carry those over with `cellsync restore --store \
                 THIS --lost-store OLD`, or accept that with --accept-loss (\"accept_loss\": true)"
            }
            Some(lost) if !drill && lost.is_drill().await? => {
                "the lost store is a drill's copy, in which every token is revoked: give the live \
                 store as --lost-store. If that copy has become the live store, remove its object \
                 restore-drill"
            }
            Some(lost) if drill && lost.is_unrestored().await? && self.may_be_live().await? => {
                SWAPPED
            }
            _ => return Ok(()),
        };
        Err(Error::Conflict(refusal.into()))
    }

    /// Refuses a command's restore if a node runs on its store that it would harm, or be harmed by.
    pub async fn check_running_nodes(&self, restore: Restore) -> Result<()> {
        if restore.drill && self.may_be_live().await? {
            let running = self.cluster.find_running_node(|_| true).await?;
            return running.map_or(Ok(()), |node| Err(live(&node.url)));
        }
        self.check_no_node_is_too_old().await
    }

    /// Whether nothing in the store tells it from the one that the fleet uses.
    pub(super) async fn may_be_live(&self) -> Result<bool> {
        let store = &self.context.store;
        Ok(!store.is_untouched_copy().await? && !store.is_drill().await?)
    }
}

/// The refusal of a drill on a store that the node at `url` serves.
pub(super) fn live(url: &str) -> Error {
    Error::Conflict(format!(
        "a drill revokes every token, and the node {url} serves this store: rehearse on a copy that \
         `cellsync backup` has made"
    ))
}
