//! A local folder as a store.
//!
//! `LocalFileSystem` writes `NAME#N`, syncs it, links it as `NAME`, syncs the folder, and unlinks
//! `NAME#N`. That leaves two gaps, which this closes: an object can be read before it is durable,
//! and a writer that is killed leaves a copy that no listing shows.

#![allow(clippy::disallowed_methods, reason = "this is the real file system")]

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;
use std::{fmt, io};

use cellsync_host::Host;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::task::spawn_blocking;

/// No write takes this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug)]
pub(super) struct Folder(LocalFileSystem);

impl Folder {
    /// A new store is for its owner alone, as it will hold the records and the authority's key.
    pub fn open(path: &std::path::Path) -> Result<Folder> {
        Host::real().disk.create_dir_all(path).map_err(failed)?;
        if fs::read_dir(path).map_err(failed)?.next().is_none()
            && let Err(error) = fs::set_permissions(path, Permissions::from_mode(0o700))
        {
            tracing::warn!(%error, "couldn't close the store's folder to other users");
        }
        // By default it doesn't sync, and a power cut would lose confirmed writes.
        Ok(Folder(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
    }
}

/// Removes the files that writers have left unfinished.
fn sweep(folder: &std::path::Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let is_draft = entry.file_name().as_encoded_bytes().contains(&b'#');
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if is_draft && age().is_some_and(|age| age > ABANDONED_AFTER) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn failed(error: io::Error) -> Error {
    Error::Generic { store: "folder", source: error.into() }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Folder {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let found = self.0.get_opts(path, options).await?;
        // With a second link its writer hasn't finished, and a power cut could still take it back.
        if let GetResultPayload::File(file, path) = &found.payload
            && file.metadata().map_err(failed)?.nlink() > 1
        {
            let folder = path.with_file_name("");
            spawn_blocking(|| File::open(folder)?.sync_all()).await?.map_err(failed)?;
        }
        Ok(found)
    }

    /// Collection lists each folder that has records, so this is when they are swept.
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let folder = prefix.and_then(|prefix| self.0.path_to_filesystem(prefix).ok());
        let listing = self.0.list(prefix);
        let swept = async move {
            // A folder may be missing, or a backup that is read-only.
            _ = spawn_blocking(move || folder.as_deref().map(sweep)).await?;
            Ok::<_, Error>(listing)
        };
        stream::once(swept).try_flatten().boxed()
    }

    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.0.put_opts(path, bytes, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use object_store::ObjectStoreExt;

    use super::*;

    #[tokio::test]
    async fn what_a_killed_writer_left_is_read_if_it_was_linked_and_is_swept_once_it_is_old() {
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(&dir, Permissions::from_mode(0o755)).unwrap();
        let (folder, slots) = (Folder::open(dir.path()).unwrap(), dir.path().join("slots"));
        assert_eq!(dir.path().metadata().unwrap().mode() & 0o777, 0o700);

        folder.put(&"slots/1".into(), "linked".into()).await.unwrap();
        fs::hard_link(slots.join("1"), slots.join("1#1")).unwrap();
        let read = async || folder.get(&"slots/1".into()).await.unwrap().bytes().await.unwrap();
        assert_eq!(read().await, "linked");

        let old = SystemTime::now() - 2 * ABANDONED_AFTER;
        File::open(slots.join("1#1")).unwrap().set_modified(old).unwrap();
        fs::write(slots.join("2#1"), "under way").unwrap();
        assert_eq!(folder.list(Some(&"slots".into())).count().await, 1);
        assert!(!slots.join("1#1").exists() && slots.join("2#1").exists());
        assert_eq!(read().await, "linked");
    }
}
