//! Copying objects from another store.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::Store;
use crate::Result;

const PARALLEL_COPIES: usize = 8;

impl Store {
    /// Copies those of `paths` that the `other` store has.
    pub async fn copy_from(
        &self,
        other: &Store,
        paths: impl IntoIterator<Item = Path>,
    ) -> Result<()> {
        let copy = |path: Path| async move {
            match other.get(&path).await? {
                Some(bytes) => self.put(&path, bytes).await,
                None => Ok(()),
            }
        };
        let copies = stream::iter(Vec::from_iter(paths)).map(copy);
        copies.buffer_unordered(PARALLEL_COPIES).try_collect().await
    }

    /// Copies the objects under `folder` that only the `other` store has.
    pub async fn copy_missing(&self, other: &Store, folder: &Path) -> Result<()> {
        let own = BTreeSet::from_iter(self.list(folder).await?.into_iter().map(|it| it.location));
        let missing = other.list_where(folder, |path| !own.contains(path)).await?;
        self.copy_from(other, missing.into_iter().map(|it| it.location)).await
    }
}
