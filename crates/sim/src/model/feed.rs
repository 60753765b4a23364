//! Checks that the feed shows each capture exactly once.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};

use super::{Model, Tag};

impl Model {
    /// Checks the next entry of the captures feed.
    pub fn saw_in_feed(&mut self, id: &str, tag: Tag) -> Result<()> {
        let write = self.writes.get(id).into_iter().flatten().find(|write| write.1 == Some(tag));
        let Some(&(batch, _)) = write.filter(|write| self.outcomes[write.0.0].author.is_some())
        else {
            bail!("the feed has {id} as {tag}, which no tablet added");
        };
        ensure!(self.feed.insert(tag), "the feed has {id} twice");
        self.confirm(batch);
        Ok(())
    }

    /// What a reader who starts from the beginning must find, if nothing expires.
    pub fn feed(&self) -> BTreeSet<Tag> {
        &self.feed - &self.cleared_feed
    }

    /// The captures that were confirmed, or that a tablet had, and that the feed hasn't shown.
    pub fn missing_from_feed(&self) -> BTreeSet<(String, Tag)> {
        let writes = self.writes.iter().flat_map(|(id, all)| all.iter().map(move |one| (id, one)));
        let owed = writes.filter_map(|(id, &(batch, tag))| {
            let outcome = &self.outcomes[batch.0];
            let is_owed = outcome.author.is_some() && (outcome.confirmed || outcome.is_on_disk());
            Some((id.clone(), tag.filter(|_| is_owed)?))
        });
        owed.filter(|(_, tag)| !self.feed.contains(tag)).collect()
    }

    /// The back office is acknowledging all that the feed has shown, in a cloud that soon erases it.
    pub fn releases_feed(&mut self) {
        self.may_have_expired.clone_from(&self.feed);
    }
}
