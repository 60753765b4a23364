//! Switching a store to a later [`Format`], which shuts out the releases that can't read it.

use crate::node::Cloud;
use crate::store::Format;
use crate::{Error, Result};

impl Cloud {
    /// Whether the store is known to be in `format` or a later one.
    pub fn has_format(&self, format: Format) -> bool {
        self.context.store.format() >= format
    }

    /// Switches the store if need be, or else names a running node that couldn't follow.
    pub async fn require_format(&self, format: Format) -> Result<()> {
        match self.switch_unless_lacked(format).await? {
            None => Ok(()),
            Some(url) => Err(Error::Conflict(format!(
                "this needs store format {}, but the node {url} runs a release that can't read \
                 that: upgrade it first",
                format as u8
            ))),
        }
    }

    /// A store that nothing was written to has no upgrade to take back.
    pub async fn start_new_store_in_current_format(&self) -> Result<()> {
        if self.control.seen().is_some_and(|tip| tip.slot == 0) {
            self.control.switch_to(self.cluster.shared_format(), Default::default).await?;
        }
        Ok(())
    }

    pub(super) async fn switch_format_when_due(&self) -> Result<()> {
        let delay = self.context.tuning.format_switch_delay;
        let is_due = |&format: &Format| self.cluster.time_shared(format) >= delay;
        match Format::ALL.into_iter().rfind(is_due) {
            Some(format) => self.require_format(format).await,
            None => Ok(()),
        }
    }

    /// Switches the store if need be, or else returns the URL of a node that couldn't follow.
    async fn switch_unless_lacked(&self, format: Format) -> Result<Option<String>> {
        if self.has_format(format) {
            return Ok(None);
        }
        let lacking = self.cluster.find_node_lacking(format).await?;
        if lacking.is_none() {
            self.control.switch_to(format, Default::default).await?;
        }
        Ok(lacking)
    }
}
