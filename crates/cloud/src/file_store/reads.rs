//! Reading a file.

use bytes::Bytes;
use cellsync_admin::FileName;

use super::marks::{State, Top};
use super::{RegionFiles, Shelf};
use crate::{Error, Result};

/// A name whose marks have been read.
pub(crate) struct Found<'a> {
    files: &'a RegionFiles<'a>,
    top: Top,
}

impl Found<'_> {
    /// The file's length if it may be large, which only a shared one is.
    pub async fn shared_bytes(&self) -> Result<Option<u64>> {
        self.files.shared_size(&self.top).await
    }

    /// The whole file, unless it is missing. It fails if it is damaged.
    pub async fn bytes(&self) -> Result<Option<Bytes>> {
        let mut outcome = Ok(None);
        for &shelf in self.top.mark.shelves() {
            match self.files.read_copy(shelf, &self.top).await {
                Ok(None) => {}
                Err(damage @ Error::Damaged(_)) => outcome = Err(damage),
                found => return found,
            }
        }
        outcome
    }
}

impl RegionFiles<'_> {
    pub async fn find(&self, name: FileName) -> Result<Found<'_>> {
        Ok(Found { files: self, top: self.top(name).await?.known()? })
    }

    /// Whether the office has deleted a file by name.
    pub async fn is_deleted(&self, name: FileName) -> Result<bool> {
        Ok(self.top(name).await?.mark.state == State::Deleted)
    }

    /// A shared file's length, and up to `limit` of its bytes from `offset` on. Its reader checks them.
    pub async fn piece(
        &self,
        name: FileName,
        offset: u64,
        limit: u64,
    ) -> Result<Option<(u64, Bytes)>> {
        let top = self.top(name).await?.known()?;
        let Some(size) = self.shared_size(&top).await? else { return Ok(None) };
        let range = offset..offset.saturating_add(limit).min(size);
        if range.is_empty() {
            return Ok(Some((size, Bytes::new())));
        }
        let path = self.copy_path(Shelf::Shared, name, top.mark.generation());
        Ok(self.store.get_range(&path, range).await?.map(|bytes| (size, bytes)))
    }

    /// The length of the file, if it is shared.
    pub(super) async fn shared_size(&self, top: &Top) -> Result<Option<u64>> {
        let Some(size) = self.copy_size(Shelf::Shared, top).await? else { return Ok(None) };
        // That copy may be of a share which has yet to win its mark, or has lost to a delete.
        let is_held = top.mark.state == State::Held
            && (self.copy_size(Shelf::Inbox, top).await?.is_some()
                || self.top(top.name).await?.number > top.number);
        Ok((!is_held).then_some(size))
    }

    /// The length of the copy on a shelf, unless there is none or the file has been deleted.
    pub(super) async fn copy_size(&self, shelf: Shelf, top: &Top) -> Result<Option<u64>> {
        if top.mark.shelves().is_empty() {
            return Ok(None);
        }
        self.store.size(&self.copy_path(shelf, top.name, top.mark.generation())).await
    }

    /// The same for its bytes. It fails if they are damaged.
    pub(super) async fn read_copy(&self, shelf: Shelf, top: &Top) -> Result<Option<Bytes>> {
        if top.mark.shelves().is_empty() {
            return Ok(None);
        }
        let (name, region) = (top.name, self.region);
        match self.store.get(&self.copy_path(shelf, name, top.mark.generation())).await? {
            Some(bytes) if FileName::of(&bytes) != name => Err(Error::damaged(format!(
                "the file {name} of {region} is damaged in the store: put it again, or delete it"
            ))),
            found => Ok(found),
        }
    }
}
