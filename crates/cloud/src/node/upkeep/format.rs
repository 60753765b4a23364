//! Switching a store to a later [`Format`], which shuts out the releases that can't read it.

use cellsync_store::Format;

use crate::control::{Edit, Entry, History};
use crate::node::Cloud;
use crate::{Error, Result};

impl Cloud {
    /// Whether the store is known to be in `format` or a later one.
    pub fn has_format(&self, format: Format) -> bool {
        self.context.store.format() >= format
    }

    /// Switches the store if need be, or else names a running node that couldn't follow.
    pub async fn require_format(&self, format: Format) -> Result<()> {
        self.check_nodes_read(format).await?;
        if self.has_format(format) { Ok(()) } else { self.switch_to(format).await }
    }

    /// Fails if the store lacks `format`, and a node of the cluster couldn't follow a switch to it.
    pub async fn check_nodes_read(&self, format: Format) -> Result<()> {
        if self.has_format(format) {
            return Ok(());
        }
        let Some(url) = self.cluster.find_node_lacking(format).await? else { return Ok(()) };
        Err(Error::Conflict(format!(
            "this needs store format {}, but the node {url} runs a release that can't read that: \
             upgrade it first. One that was killed counts as running for two minutes",
            format as u8
        )))
    }

    /// Gives the store a format that this release writes, before a node's first write.
    pub async fn prepare_format(&self) -> Result<()> {
        let is_new = self.control.refresh().await?.slot == 0;
        if self.has_format(Format::OLDEST_WRITTEN) {
            return Ok(());
        }
        self.check_no_node_lacks(Format::OLDEST_WRITTEN).await?;
        // A copy stays as `backup` left it until it is restored.
        if self.is_unrestored().await? {
            return Ok(());
        }
        // A store that nothing was written to has no upgrade to take back.
        let format = if is_new { self.cluster.shared_format() } else { Format::OLDEST_WRITTEN };
        self.switch_to(format.max(Format::OLDEST_WRITTEN)).await
    }

    /// Fails if a node that can't read `format` is running. It is for a node or a command that has
    /// not joined the cluster.
    pub async fn check_no_node_lacks(&self, format: Format) -> Result<()> {
        // A node at rest shows itself sooner if it is pinged.
        let found = tokio::select! {
            biased;
            found = self.cluster.find_resting_node_lacking(format) => found?,
            () = self.cluster.ping_each_beat() => None,
        };
        let Some(url) = found else { return Ok(()) };
        Err(Error::Conflict(format!(
            "the node {url} runs a release that can't read store format {}: stop it first. Nodes \
             of this release run only beside those of 0.2.0",
            format as u8
        )))
    }

    pub(super) async fn switch_format_when_due(&self) -> Result<()> {
        if self.cluster.time_without_older_nodes() >= self.context.tuning.format_switch_delay {
            self.require_format(Format::NEWEST).await?;
        }
        Ok(())
    }

    async fn switch_to(&self, format: Format) -> Result<()> {
        let entry = || {
            let first_history = || Edit::History(History::first(&self.context));
            Entry::of(Vec::from_iter((format >= Format::Fourth).then(first_history)))
        };
        self.control.switch_to(format, entry).await
    }
}
