//! Listings, without what consoles and file managers leave in a store.

use std::ops::ControlFlow;

use cellsync_host::litter::{is_litter, is_system_folder};
use cellsync_protocol::Digest;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectMeta;
use object_store::path::Path;

use super::{Store, numbered};
use crate::Result;
use crate::context::is_claim;

/// The objects that S3 lists in one call.
pub(super) const LIST_PAGE: usize = 1000;

impl Store {
    /// The objects under a folder, sorted by name.
    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.list_where(folder, |_| true).await
    }

    /// The objects under a folder that are named by a digest. Any other is not a node's to remove.
    pub async fn list_digests(&self, folder: &Path) -> Result<Vec<Path>> {
        let is_own =
            |path: &Path| path.filename().is_some_and(|name| name.parse::<Digest>().is_ok());
        Ok(self.list_where(folder, is_own).await?.into_iter().map(|own| own.location).collect())
    }

    /// The objects under a folder that are `wanted`, sorted by name. The others take no memory.
    pub async fn list_where(
        &self,
        folder: &Path,
        wanted: impl Fn(&Path) -> bool,
    ) -> Result<Vec<ObjectMeta>> {
        let start = || async {
            let mut listing = self.objects.list(Some(folder)).fuse();
            let page: Vec<_> = listing.by_ref().take(LIST_PAGE).try_collect().await?;
            Ok((page, listing))
        };
        let (mut page, mut listing) = self.call("list", folder, 0, start).await?;
        let mut objects = Vec::new();
        loop {
            for object in page {
                if wanted(&object.location) && !self.is_stray(folder, &object).await? {
                    objects.push(object);
                }
            }
            if listing.is_done() {
                objects.sort_by(|a, b| a.location.cmp(&b.location));
                return Ok(objects);
            }
            page = self.timed("list", listing.by_ref().take(LIST_PAGE).try_collect()).await?;
        }
    }

    /// Shows `see` each entry under a folder that sorts `after` a name, until that has had enough. They
    /// come in the store's own order, and may be anyone's.
    pub async fn visit(
        &self,
        folder: &Path,
        after: Option<&Path>,
        mut see: impl FnMut(ObjectMeta) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut listing = match after {
            Some(after) => self.objects.list_with_offset(Some(folder), after).fuse(),
            None => self.objects.list(Some(folder)).fuse(),
        };
        while !listing.is_done() {
            let page = listing.by_ref().take(LIST_PAGE).try_collect::<Vec<_>>();
            if self.timed("list", page).await?.into_iter().try_for_each(&mut see).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// An object's length, if it exists.
    pub async fn size(&self, path: &Path) -> Result<Option<u64>> {
        Ok(self.head(path).await?.map(|object| object.size))
    }

    /// The names of the folders directly in a folder.
    pub async fn list_folders(&self, folder: &Path) -> Result<Vec<String>> {
        let listed =
            self.call("list", folder, 0, || self.objects.list_with_delimiter(Some(folder))).await?;
        let names = listed.common_prefixes.iter().filter_map(Path::filename);
        Ok(names.filter(|name| !is_foreign(name)).map(String::from).collect())
    }

    /// Whether a folder has no object, other than a command's claim or a probe.
    pub async fn is_empty(&self, folder: &Path) -> Result<bool> {
        let mut listing = self.objects.list(Some(folder));
        while let Some(object) = self.timed("list", listing.try_next()).await? {
            let is_passing =
                is_claim(&object.location) || object.location.as_ref().starts_with("probes/");
            if !is_passing && !self.is_stray(folder, &object).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The numbers that [numbered](super::numbered) objects under a folder have, rising.
    pub async fn list_numbers(&self, folder: &Path) -> Result<Vec<u64>> {
        let objects = self.list(folder).await?;
        Ok(objects.iter().filter_map(|object| number_of(&object.location)).collect())
    }

    /// The same for several folders in `parent`, if one page of a listing has all of that.
    pub async fn list_numbers_at_once<const N: usize>(
        &self,
        parent: &Path,
        folders: [&Path; N],
    ) -> Result<Option<[Vec<u64>; N]>> {
        // An error may be of an object in none of the folders, so it is left to their own listings.
        let list = || async {
            Ok(self.objects.list(Some(parent)).take(LIST_PAGE).try_collect::<Vec<_>>().await.ok())
        };
        let page = self.call("list", parent, 0, list).await?.filter(|page| page.len() < LIST_PAGE);
        let Some(mut page) = page else { return Ok(None) };
        page.retain(|object| !self.is_hidden(&object.location));
        page.sort_by(|a, b| a.location.cmp(&b.location));
        let numbers =
            |folder| page.iter().filter_map(|it| number_in(folder, &it.location)).collect();
        Ok(Some(folders.map(numbers)))
    }

    /// Any of a folder's numbers that is above `after`. A bucket doesn't list the lower ones for this.
    pub async fn any_number_after(&self, folder: &Path, after: u64) -> Result<Option<u64>> {
        let find = || async {
            let mut listing = self.objects.list_with_offset(Some(folder), &numbered(folder, after));
            while let Some(ObjectMeta { location, .. }) = listing.try_next().await? {
                let number = number_in(folder, &location).filter(|&number| number > after);
                if number.is_some() && !self.is_hidden(&location) {
                    return Ok(number);
                }
            }
            Ok(None)
        };
        self.call("list", folder, 0, find).await
    }

    /// Whether an entry in the listing of `folder` is litter, is hidden, or only marks a folder.
    async fn is_stray(&self, folder: &Path, object: &ObjectMeta) -> Result<bool> {
        let path = &object.location;
        let is_litter =
            path.filename().is_some_and(is_litter) || path.as_ref().split('/').any(is_foreign);
        if is_litter || path == folder || self.is_hidden(path) {
            return Ok(true);
        }
        // A marker's name ends in a slash, which the S3 library drops. What is left names no object.
        Ok(object.size == 0 && Box::pin(self.head(path)).await?.is_none())
    }
}

fn number_in(folder: &Path, path: &Path) -> Option<u64> {
    number_of(path).filter(|&number| *path == numbered(folder, number))
}

fn number_of(path: &Path) -> Option<u64> {
    path.filename().filter(|name| name.len() == 16)?.parse().ok()
}

/// Whether no node would give a file or a folder this name. Even a region's can't start with a dot.
pub fn is_foreign(name: &str) -> bool {
    name.starts_with('.') || is_system_folder(name)
}
