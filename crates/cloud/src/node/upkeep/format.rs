//! Switching a store to the current [format](Format), which shuts release 0.1.0 out.

use std::time::Duration;

use crate::node::Cloud;
use crate::store::Format;
use crate::{Error, Result};

/// An upgrade can be taken back until 0.1.0 has been gone for this long.
const SWITCH_AFTER: Duration = Duration::from_hours(24);

impl Cloud {
    /// Switches the store if need be, or else names a running node that couldn't follow.
    pub async fn require_current_format(&self) -> Result<()> {
        if self.context.store.format().is_current() {
            return Ok(());
        }
        if let Some(url) = self.cluster.find_outdated_node().await? {
            return Err(Error::Conflict(format!(
                "this needs store format {}, but the node {url} still runs 0.1.0: upgrade it first",
                Format::Current as u8
            )));
        }
        self.control.switch_format(Default::default).await
    }

    /// A store that nothing was written to has no upgrade to take back.
    pub async fn start_new_store_in_current_format(&self) -> Result<()> {
        let is_new = self.control.seen().is_some_and(|tip| tip.slot == 0);
        if is_new && self.cluster.outdated_node().is_none() {
            self.control.switch_format(Default::default).await?;
        }
        Ok(())
    }

    pub(super) async fn switch_format_when_due(&self) -> Result<()> {
        match self.cluster.time_without_outdated_nodes() >= SWITCH_AFTER {
            true => self.require_current_format().await,
            false => Ok(()),
        }
    }
}
