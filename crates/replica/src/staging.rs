//! Downloads on their way in, kept on disk so that a cut or a restart loses none of their bytes.
//!
//! Nothing here is synced. What a power loss spoils fails its checksum and is fetched again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::files::{self, if_usable, open_or_replace};
use cellsync_host::{Advice, Disk, File};
use cellsync_index::is_cache_scarce;
use cellsync_protocol::{
    Digest, HEADER_BYTES, Resource, Route, Step, WireError, sealed_len, unseal,
};

use crate::bad_copy::BadCopy;
use crate::spare::{SPARE_DIR, Spares};
use crate::{Error, Result, Source};

/// The folder's name, in a replica's.
pub(crate) const STAGING_DIR: &str = "staging";

/// So many of the latest batches stay in memory, which gives the disk time to take them.
const BATCHES_IN_MEMORY: usize = 4;

/// Is told how many bytes of an envelope are here, and of how many.
type Watcher<'a> = dyn Fn(u64, u64) + Sync + 'a;

/// The folder of one step's downloads.
#[derive(Clone, Debug)]
pub(crate) struct Staging {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// How the names of its files start.
    prefix: &'static str,
    /// The digest of the manifest that the step leads to.
    target: Digest,
    /// The length of the step's pack, or 0.
    pack_bytes: u64,
    pub spares: Spares,
    bad_copy: BadCopy,
}

impl Staging {
    /// Opens the folder for `step`, and removes those of other steps. A comparison keeps what it
    /// may use of them.
    pub fn open(
        disk: Arc<dyn Disk>,
        parent: PathBuf,
        step: &Step,
        bad_copy: BadCopy,
    ) -> Result<Staging> {
        let target = step.target.digest();
        let (own, compares) = (target.to_string(), step.route == Route::Compare);
        let pack_bytes = if let Route::Pack { bytes, .. } = step.route { bytes } else { 0 };
        let spares = Spares::new(disk.clone(), &parent);
        let dir = parent.join(&own);
        let staging = Staging { disk, dir, prefix: "", target, pack_bytes, spares, bad_copy };
        staging.disk.create_dir_all(&staging.dir)?;
        let is_kept = |name: &String| *name == own || (compares && name == SPARE_DIR);
        let names = if_usable(staging.disk.list(&parent))?.unwrap_or_default();
        for name in names.into_iter().filter(|name| !is_kept(name)) {
            if compares {
                // What can't be kept is fetched again.
                let _ = staging.set_aside(&parent.join(&name));
            }
            // What won't go only takes space.
            let _ = files::remove(&*staging.disk, &parent.join(name));
        }
        Ok(staging)
    }

    /// The share of the folder that first records use. Clearing it leaves the other downloads alone.
    pub fn for_first_records(&self) -> Staging {
        Staging { prefix: "first-", ..self.clone() }
    }

    /// Makes spares of all that is here, for a comparison that will make other requests.
    pub fn make_spare(&self) -> Result<()> {
        self.set_aside(&self.dir)
    }

    fn set_aside(&self, dir: &Path) -> Result<()> {
        self.disk.list(dir)?.iter().try_for_each(|name| self.spares.take(&dir.join(name)))
    }

    /// A whole, checked envelope. Only the part that isn't here yet is read from `source`.
    pub async fn fetch(&self, source: &dyn Source, resource: &Resource) -> Result<Bytes> {
        self.fetch_named(source, resource, None).await
    }

    /// The same, by way of any cache if the resource has a `name`.
    pub async fn fetch_named(
        &self,
        source: &dyn Source,
        resource: &Resource,
        name: Option<Digest>,
    ) -> Result<Bytes> {
        self.fetch_watched(source, resource, name, &|_, _| {}).await
    }

    /// The same, while `watcher` is told how far it has got.
    pub async fn fetch_watched(
        &self,
        source: &dyn Source,
        resource: &Resource,
        name: Option<Digest>,
        watcher: &Watcher<'_>,
    ) -> Result<Bytes> {
        let path = self.path(resource);
        loop {
            let file = open_or_replace(&*self.disk, &path)?;
            let resumed = file.size()? > 0;
            let cached = name.filter(|&name| !self.bad_copy.is(name));
            match self.complete(&*file, source, resource, cached, watcher).await {
                // The cache's copy may be short.
                Err(Error::Gone) if resumed && cached.is_some() => self.bad_copy.condemn(cached),
                // A poll may have the cloud make the same pack again.
                Err(Error::Gone)
                    if matches!(resource, Resource::Pack(_)) && file.size()? < self.pack_bytes =>
                {
                    return Err(Error::Gone);
                }
                Err(error) if spoils_file(&error) => {
                    match error {
                        Error::Gone => self.spares.take(&path)?,
                        _ => self.disk.remove_file(&path)?,
                    }
                    // The fault may lie in what was here before, such as a length that reaches past
                    // the end, or in a cache's copy. So the source gets a fresh try.
                    match cached {
                        Some(_) => self.bad_copy.condemn(cached),
                        None if resumed => {}
                        None => return Err(error),
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn complete(
        &self,
        file: &dyn File,
        source: &dyn Source,
        resource: &Resource,
        name: Option<Digest>,
        watcher: &Watcher<'_>,
    ) -> Result<Bytes> {
        let start = file.size()?;
        let mut partial = Partial { file, size: start, whole_size: None, watcher };
        if !partial.is_whole()? {
            let (mut is_answered, mut has_gained) = (false, false);
            let empty_before = self.bad_copy.empty_replies(name);
            // It counts from now, since a sync may end before the reply is known to have stalled.
            self.bad_copy.set_empty_replies(name, empty_before + 1);
            let sink = &mut |bytes: &[u8]| {
                is_answered = true;
                if bytes.is_empty() {
                    return Ok(());
                }
                has_gained = true;
                self.bad_copy.set_empty_replies(name, 0);
                partial.append(bytes)
            };
            let outcome = match (name, resource) {
                (Some(name), _) => source.read_cacheable(name, resource, start, sink).await,
                (None, Resource::ReceiptsV2 { .. }) => {
                    source.read_receipts(self.target, resource, start, sink).await
                }
                (None, _) => source.read(resource, start, sink).await,
            };
            if !is_answered {
                self.bad_copy.set_empty_replies(name, empty_before);
            }
            // A link may drop just after the last byte.
            if !partial.is_whole()? {
                outcome?;
                let ended_early = WireError::Cut;
                return Err(if has_gained {
                    Error::Source(ended_early.into())
                } else {
                    ended_early.into()
                });
            }
        }
        let bytes = file.map(0..partial.size)?;
        unseal(&bytes)?;
        if matches!(resource, Resource::Pack(digest) if *digest != Digest::of(&bytes)) {
            return Err(WireError::Malformed("it is not the pack that was asked for").into());
        }
        Ok(bytes)
    }

    /// Lets the `envelopes` of a long part go from memory, where they would push out what searches
    /// read. It is called for each that arrives, with its `resource`.
    pub fn page_out_behind(&self, resource: &Resource, envelopes: &[Bytes]) {
        if envelopes.len() <= BATCHES_IN_MEMORY || !is_cache_scarce(&*self.disk) {
            return;
        }
        // This starts writing it, since only clean pages can go.
        if let (Ok(file), Some(newest)) = (self.disk.open(&self.path(resource)), envelopes.last()) {
            file.advise(0..newest.len() as u64, Advice::Passed);
        }
        cellsync_host::release(&envelopes[envelopes.len() - 1 - BATCHES_IN_MEMORY]);
    }

    /// Whether any of a download is here.
    pub fn has(&self, resource: &Resource) -> bool {
        self.disk.open(&self.path(resource)).is_ok()
    }

    /// Frees the space of one download, if it was staged.
    pub fn remove(&self, resource: &Resource) -> Result<()> {
        Ok(files::remove(&*self.disk, &self.path(resource))?)
    }

    fn path(&self, resource: &Resource) -> PathBuf {
        self.dir.join(format!("{}{}", self.prefix, Digest::of_value(resource)))
    }

    /// Frees the space of all that has been downloaded, for earlier steps too.
    pub fn clear_with_spares(&self) -> Result<()> {
        self.clear()?;
        self.spares.retain(&[])
    }

    /// Frees the space of all that has been downloaded.
    pub fn clear(&self) -> Result<()> {
        let names = if_usable(self.disk.list(&self.dir))?.unwrap_or_default();
        for name in names.into_iter().filter(|name| name.starts_with(self.prefix)) {
            files::remove(&*self.disk, &self.dir.join(name))?;
        }
        Ok(())
    }
}

/// The files of every step, and the spare ones, in the folder of a `replica`.
fn staged_files(disk: &dyn Disk, replica: &Path) -> Vec<PathBuf> {
    let inside = |dir: PathBuf| {
        disk.list(&dir).unwrap_or_default().into_iter().map(move |name| dir.join(name))
    };
    inside(replica.join(STAGING_DIR)).flat_map(inside).collect()
}

/// What the downloads in the folder of a `replica` take, as far as the disk says.
pub fn staged_bytes(disk: &dyn Disk, replica: &Path) -> u64 {
    staged_files(disk, replica).iter().flat_map(|path| disk.open(path)?.size()).sum()
}

/// Removes those downloads. Their space is free once no [`crate::Download`] maps them.
pub fn give_up_staged(disk: &dyn Disk, replica: &Path) {
    // What won't go only takes space.
    staged_files(disk, replica).iter().for_each(|path| _ = files::remove(disk, path));
}

/// Whether a staged file must be thrown away after `error`, as one with an unreadable sector must.
fn spoils_file(error: &Error) -> bool {
    match error {
        Error::Wire(_) | Error::Gone => true,
        Error::Index(error) => !error.is_disk_full(),
        _ => false,
    }
}

/// An envelope that is being written.
struct Partial<'a> {
    file: &'a dyn File,
    size: u64,
    whole_size: Option<u64>,
    watcher: &'a Watcher<'a>,
}

impl Partial<'_> {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_at(self.size, bytes)?;
        self.size += bytes.len() as u64;
        self.is_whole().map(drop)
    }

    /// Fails as soon as the bytes can't be one envelope.
    fn is_whole(&mut self) -> Result<bool> {
        if self.whole_size.is_none() && self.size >= HEADER_BYTES as u64 {
            let mut header = [0; HEADER_BYTES];
            self.file.read_at(0, &mut header)?;
            self.whole_size = Some(sealed_len(&header)? as u64);
        }
        match self.whole_size {
            Some(whole_size) if self.size > whole_size => Err(WireError::Damaged.into()),
            Some(whole_size) => {
                (self.watcher)(self.size, whole_size);
                Ok(self.size == whole_size)
            }
            None => Ok(false),
        }
    }
}
