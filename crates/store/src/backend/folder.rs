//! A local folder as a store.
//!
//! `LocalFileSystem` only names the files. The calls are made here, since it lets an object be read
//! before that is durable, even after its sync has failed. It also makes no removal durable, takes a folder
//! that has gone for an empty one, and leaves behind what a killed writer had begun.

#![allow(clippy::disallowed_methods, reason = "this is the real file system")]

mod disk;
mod guest;
mod listing;

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::Arc;
use std::{fmt, io};

use cellsync_host::Host;
use disk::Root;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
pub use guest::GuestFolder;
use listing::{Entry, describe, entries};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use tokio::task::spawn_blocking;

/// How many entries a listing reads in one turn of a thread.
const LISTED_AT_ONCE: usize = 1024;

#[derive(Clone, Debug)]
pub(super) struct Folder {
    files: LocalFileSystem,
    root: Arc<Root>,
}

impl Folder {
    pub fn open(path: &std::path::Path) -> Result<Folder> {
        Host::real().disk.create_dir_all(path).map_err(failed)?;
        Folder::open_existing(path)
    }

    /// A store is for its owner alone, as it holds the records and the authority's key.
    fn open_existing(path: &std::path::Path) -> Result<Folder> {
        let root = Arc::new(Root::new(path.canonicalize().map_err(failed)?));
        let closed = match fs::read_dir(path).map_err(failed)?.next() {
            None => fs::set_permissions(path, Permissions::from_mode(0o700)),
            Some(_) => root.close_to_others(),
        };
        if let Err(error) = closed {
            tracing::warn!(%error, "couldn't close the store's folder to other users");
        }
        root.check_present().map_err(failed)?;
        Ok(Folder { files: LocalFileSystem::new_with_prefix(path)?, root })
    }

    /// What a read found, unless it may have been of whatever shows while the store is away.
    fn if_present<T>(&self, outcome: Result<T>) -> Result<T> {
        self.root.check_present().map_err(failed).and(outcome)
    }

    /// Removes objects, and then syncs their folders. It blocks.
    fn delete_durably(&self, paths: Vec<Path>) -> Result<Vec<Result<Path>>> {
        let (mut outcomes, mut folders) = (Vec::new(), BTreeSet::new());
        for path in paths {
            let file = self.files.path_to_filesystem(&path)?;
            outcomes.push(fs::remove_file(&file).map_err(|it| failed_on(&path, it)).map(|()| path));
            folders.insert(file.with_file_name(""));
        }
        for folder in folders.into_iter().filter(|folder| folder.exists()) {
            (self.root.sync)(&folder).map_err(failed)?;
        }
        self.if_present(Ok(outcomes))
    }

    /// It blocks.
    fn put_durably(&self, path: &Path, bytes: &PutPayload, mode: &PutMode) -> Result<PutResult> {
        let replace = match mode {
            PutMode::Overwrite => true,
            PutMode::Create => false,
            PutMode::Update(_) => return Err(unused()),
        };
        let file = self.files.path_to_filesystem(path)?;
        match self.root.put(&file, bytes, replace).map_err(failed)? {
            true => Ok(PutResult { e_tag: None, version: None, extensions: Default::default() }),
            false => Err(Error::AlreadyExists { path: path.to_string(), source: "taken".into() }),
        }
    }

    /// Opens an object once it is durable. It blocks.
    fn open_object(&self, path: &Path, options: &GetOptions) -> Result<GetResult> {
        let name = self.files.path_to_filesystem(path)?;
        let open = || {
            let file = File::open(&name)?;
            let metadata = file.metadata()?;
            if metadata.is_dir() { Err(ErrorKind::NotFound.into()) } else { Ok((file, metadata)) }
        };
        let (file, metadata) = open().or_else(|it| self.if_present(Err(failed_on(path, it))))?;
        // With a second link its writer hasn't finished, and a power cut could still take it back.
        if metadata.nlink() > 1 {
            (self.root.sync)(&name.with_file_name("")).map_err(failed)?;
        }
        let meta = describe(path.clone(), &metadata).map_err(failed)?;
        options.check_preconditions(&meta)?;
        let range = options.range.as_ref().map_or(Ok(0..meta.size), |it| it.as_range(meta.size));
        let range = range.or_else(|it| self.if_present(Err(failed(io::Error::other(it)))))?;
        let (payload, (attributes, extensions)) =
            (GetResultPayload::File(file, name), Default::default());
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }
}

fn failed_on(path: &Path, error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound => Error::NotFound { path: path.to_string(), source: error.into() },
        kind => failed(io::Error::new(kind, format!("{path}: {error}"))),
    }
}

fn failed(error: io::Error) -> Error {
    Error::Generic { store: "folder", source: error.into() }
}

fn unused() -> Error {
    Error::NotSupported { source: "a folder store only creates and replaces whole objects".into() }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Folder {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (store, path) = (self.clone(), path.clone());
        spawn_blocking(move || store.open_object(&path, &options)).await?
    }

    /// Collection lists each folder that has records, so this is when they are swept.
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let folder = prefix.and_then(|prefix| self.files.path_to_filesystem(prefix).ok());
        let (listing, store) = (self.list_with_offset(prefix, &Path::default()), self.clone());
        let swept = async move {
            store.if_present(Ok(()))?;
            // A folder may be missing, or a backup that is read-only.
            let root = store.root.clone();
            _ = spawn_blocking(move || folder.map(|folder| root.sweep(&folder))).await?;
            Ok::<_, Error>(listing)
        };
        stream::once(swept).try_flatten().boxed()
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let all = entries(&self.root, prefix.unwrap_or(&Path::default()), usize::MAX, offset);
        let pages = stream::try_unfold(all, |mut rest| async move {
            let read = move || (Vec::from_iter(rest.by_ref().take(LISTED_AT_ONCE)), rest);
            let (page, rest) = spawn_blocking(read).await?;
            Ok::<_, Error>((!page.is_empty()).then(|| (stream::iter(page).map_err(failed), rest)))
        });
        let listing = pages.try_flatten().try_filter_map(|entry| async move {
            Ok(if let Entry::Object(object) = entry { Some(object) } else { None })
        });
        let presence = |store: Folder| {
            stream::once(async move { store.if_present(Ok(stream::empty())) }).try_flatten()
        };
        presence(self.clone()).chain(listing).chain(presence(self.clone())).boxed()
    }

    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (store, path) = (self.clone(), path.clone());
        spawn_blocking(move || store.put_durably(&path, &bytes, &options.mode)).await?
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deleted = async move {
            let paths = paths.try_collect().await?;
            spawn_blocking(move || store.delete_durably(paths)).await?.map(stream::iter)
        };
        stream::once(deleted).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (all, mut objects) =
            (entries(&self.root, prefix.unwrap_or(&Path::default()), 1, &Path::default()), vec![]);
        let mut common_prefixes = Vec::new();
        for entry in spawn_blocking(|| Vec::from_iter(all)).await? {
            match entry.map_err(failed)? {
                Entry::Object(object) => objects.push(object),
                Entry::Folder(folder) => common_prefixes.push(folder),
            }
        }
        common_prefixes.sort();
        self.if_present(Ok(ListResult { common_prefixes, objects, extensions: Default::default() }))
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unused())
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unused())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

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

        let old = SystemTime::now() - Duration::from_hours(48);
        File::open(slots.join("1#1")).unwrap().set_modified(old).unwrap();
        fs::write(slots.join("2#1"), "under way").unwrap();
        assert_eq!(folder.list(Some(&"slots".into())).count().await, 1);
        assert!(!slots.join("1#1").exists() && slots.join("2#1").exists());
        assert_eq!(read().await, "linked");
    }

    #[tokio::test]
    async fn a_file_that_gives_an_error_fails_a_listing_unless_nodes_can_do_without_it() {
        let dir = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(dir.path()).unwrap();
        Arc::get_mut(&mut folder.root).unwrap().stat = |file| match file.ends_with("bad") {
            true => Err(io::Error::other("a bad sector")),
            false => fs::metadata(file),
        };
        for name in ["log/slots/1", "log/slots/bad", "nodes/1", "nodes/bad", "periods/bad/1"] {
            folder.put(&name.into(), "".into()).await.unwrap();
        }
        let list =
            async |prefix: &str| folder.list(Some(&prefix.into())).try_collect::<Vec<_>>().await;
        assert!(list("log/slots").await.unwrap_err().to_string().contains("log/slots/bad"));
        assert!(folder.list_with_delimiter(Some(&"periods".into())).await.is_err());
        assert_eq!(list("nodes").await.unwrap().len(), 1);
    }

    #[tokio::test]
    async fn a_listing_from_an_offset_looks_at_no_earlier_file() {
        let dir = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(dir.path()).unwrap();
        Arc::get_mut(&mut folder.root).unwrap().stat = |file| {
            assert!(file.ends_with("3"), "it looked at {file:?}");
            fs::metadata(file)
        };
        for name in ["slots/1", "slots/2", "slots/3"] {
            folder.put(&name.into(), "".into()).await.unwrap();
        }
        let listing = folder.list_with_offset(Some(&"slots".into()), &"slots/2".into());
        let names: Vec<_> = listing.map_ok(|it| it.location).try_collect().await.unwrap();
        assert_eq!(names, ["slots/3".into()]);
    }

    #[tokio::test]
    async fn a_listing_is_that_of_the_library_if_nothing_fails() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        for name in ["a/b/c", "a/d e%é", "a/#", "f"] {
            folder.put(&name.into(), name.into()).await.unwrap();
        }
        for number in 0..LISTED_AT_ONCE {
            fs::write(dir.path().join(format!("a/b/{number}")), "").unwrap();
        }
        fs::write(dir.path().join("a/draft#1"), "").unwrap();
        for (link, target) in [("a/dangling", "none"), ("linked", "a/b")] {
            std::os::unix::fs::symlink(target, dir.path().join(link)).unwrap();
        }
        for prefix in ["", "a", "a/b", "linked", "f", "none"].map(Path::from) {
            let list = async |store: &dyn ObjectStore| {
                let all =
                    store.list(Some(&prefix)).map_ok(|it| (it.location, it.size, it.last_modified));
                let folders = store.list_with_delimiter(Some(&prefix)).await.unwrap();
                (all.try_collect::<BTreeSet<_>>().await.unwrap(), folders.common_prefixes)
            };
            assert_eq!(list(&folder).await, list(&folder.files).await, "{prefix}");
        }
    }

    #[tokio::test]
    async fn a_file_with_a_name_that_no_object_can_have_is_left_out_of_a_listing() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        folder.put(&"slots/1".into(), "".into()).await.unwrap();
        fs::write(dir.path().join("slots/Icon\r"), "").unwrap();
        let listed: Vec<_> = folder.list(Some(&"slots".into())).try_collect().await.unwrap();
        assert_eq!(listed.len(), 1);
    }

    /// A store in which the sync of a folder fails while that has a file named `broken`.
    fn fragile(dir: &std::path::Path) -> Folder {
        let mut folder = Folder::open(dir).unwrap();
        Arc::get_mut(&mut folder.root).unwrap().sync = |folder| match folder.join("broken").exists()
        {
            true => Err(io::Error::other("a bad sector")),
            false => Ok(()),
        };
        folder
    }

    #[tokio::test]
    async fn no_process_reads_an_object_until_every_folder_above_it_is_synced() {
        for broken in ["", "log", "log/slots"] {
            let (dir, path) = (tempfile::tempdir().unwrap(), Path::from("log/slots/1"));
            let (writer, reader) = (fragile(dir.path()), fragile(dir.path()));
            let fault = dir.path().join(broken).join("broken");
            fs::create_dir_all(dir.path().join(broken)).unwrap();
            fs::write(&fault, "").unwrap();
            let create = || writer.put_opts(&path, "a write".into(), PutMode::Create.into());
            for _ in 0..2 {
                assert!(create().await.is_err(), "{broken}");
                assert!(writer.get(&path).await.is_err() && reader.get(&path).await.is_err());
            }
            fs::remove_file(fault).unwrap();
            _ = create().await;
            assert_eq!(reader.get(&path).await.unwrap().bytes().await.unwrap(), "a write");
        }
    }

    #[tokio::test]
    async fn a_removal_counts_only_once_its_folder_is_synced() {
        let (dir, path) = (tempfile::tempdir().unwrap(), Path::from("unfinished-backup"));
        let folder = fragile(dir.path());
        folder.put(&path, "".into()).await.unwrap();
        fs::write(dir.path().join("broken"), "").unwrap();
        assert!(folder.delete(&path).await.unwrap_err().to_string().contains("a bad sector"));
    }
}
