//! Reading an object together with the date that the store gave it.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::Store;
use crate::Result;

impl Store {
    /// A small object and what the store says of it, if it exists.
    pub async fn get_dated(&self, path: &Path) -> Result<Option<(Bytes, ObjectMeta)>> {
        let read = || async {
            let found = self.objects.get(path).await?;
            let meta = found.meta.clone();
            Ok((found.bytes().await?, meta))
        };
        self.call("get", path, 0, || self.find(path, read)).await
    }
}
