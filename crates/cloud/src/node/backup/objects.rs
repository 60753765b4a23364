//! Copying the objects that a copy lacks, and never a damaged one over a sound one.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cellsync_protocol::{sealed_len, unseal};
use cellsync_store::{Store, leading_number, stored, with_retries};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::{ATTEMPTS, Copier, Run, on_any_core};
use crate::Result;

/// The objects that are under way take this much memory, unless one alone is longer.
pub(super) const BYTES_UNDER_WAY: u64 = 128 << 20;
/// The most objects under way. Each takes two open files.
const PARALLEL_COPIES: u64 = 256;

/// The names and sizes of some objects.
pub(super) type Listing = BTreeMap<Path, u64>;

/// How an object shows damage, and whether it can change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    /// A sealed value that may be written anew, and that a backup does without if it is damaged.
    Note,
    /// It starts with a sealed value.
    Sealed,
    /// A slot of a log, which starts with a sealed value too.
    Slot,
    /// An edition or an epoch. Nodes do without one that is damaged, so a backup is none the worse for it.
    DispensableSlot,
    /// A raise of a log's floor, which is now this. They never expire, so a damaged one is made again.
    Floor(u64),
    /// Uploaded frames, each with a checksum.
    Frames,
    /// Only what refers to it has its checksums.
    Bulk,
}

impl Content {
    /// A write may land after the copy has been restored, and has given the name to an object of its own.
    async fn write(self, copy: &Store, path: &Path, bytes: Bytes) -> Result<()> {
        match self {
            Content::Slot | Content::DispensableSlot | Content::Floor(_) => {
                copy.create_or_get(path, bytes).await.map(drop)
            }
            _ => copy.put(path, bytes).await,
        }
    }

    fn check(self, path: &Path, mut bytes: &[u8]) -> Result<()> {
        match self {
            Content::Note
            | Content::Sealed
            | Content::Slot
            | Content::DispensableSlot
            | Content::Floor(_) => stored::digest(path, bytes).map(drop),
            Content::Bulk => Ok(()),
            Content::Frames => loop {
                let frame = sealed_len(bytes).ok().and_then(|len| bytes.split_off(..len));
                if frame.is_none_or(|frame| unseal(frame).is_err()) {
                    return Err(stored::damaged(path, "has a damaged frame"));
                } else if bytes.is_empty() {
                    return Ok(());
                }
            },
        }
    }
}

/// What one folder has in the store and in the copy.
pub(super) struct Listings {
    pub folder: String,
    pub stored: Listing,
    pub copied: Listing,
}

impl Listings {
    /// The objects that only the copy has. The store has either collected or lost them.
    pub fn only_copied(&self) -> impl Iterator<Item = Path> {
        self.copied.keys().filter(|path| !self.stored.contains_key(path)).cloned()
    }
}

pub(super) async fn list(store: &Store, folder: &str) -> Result<Listing> {
    let (store, folder) = (store.clone(), Path::from(folder));
    on_any_core(async move {
        let objects = with_retries(|| store.list(&folder)).await?;
        Ok(objects.into_iter().map(|object| (object.location, object.size)).collect())
    })
    .await
}

/// The highest number that names an object, or 0.
pub(super) fn last_number(listing: &Listing) -> u64 {
    let is_numbered = |path: &&Path| path.filename().is_some_and(|name| name.len() == 16);
    listing.keys().rev().filter(is_numbered).find_map(leading_number).unwrap_or(0)
}

impl Copier<'_> {
    pub(super) async fn list_both(&self, folder: String) -> Result<Listings> {
        let (stored, copied) =
            tokio::try_join!(biased; list(self.from, &folder), list(self.to, &folder))?;
        Ok(Listings { folder, stored, copied })
    }

    /// An object as the store has it, and as the copy has it.
    pub(super) async fn get_both(&self, path: &Path) -> Result<(Option<Bytes>, Option<Bytes>)> {
        let (stored, copied) = (|| self.from.get(path), || self.to.get(path));
        tokio::try_join!(biased; with_retries(stored), with_retries(copied))
    }

    /// Copies what is new in a folder, and returns what it had before.
    pub(super) async fn folder(&self, folder: String, content: Content) -> Result<Listings> {
        let listings = self.list_both(folder).await?;
        self.copy_new(&listings, content).await.map(|_| listings)
    }

    /// Copies the listed objects that the copy lacks, and says whether they were all still there.
    pub(super) async fn copy_new(&self, listings: &Listings, content: Content) -> Result<bool> {
        let is_new = |&(path, size): &(&Path, &u64)| match listings.copied.get(path) {
            Some(copied) if copied != size && content != Content::Note => {
                tracing::warn!(%path, "the store or the backup has this object damaged: verify both");
                false
            }
            copied => copied != Some(size),
        };
        let new = listings.stored.iter().filter(is_new);
        let mut missing = Listing::from_iter(new.map(|(path, size)| (path.clone(), *size)));
        let mut is_whole = true;
        for _ in 0..ATTEMPTS {
            missing = self.objects(missing, content).await?;
            if missing.is_empty() {
                return Ok(is_whole);
            }
            // A store that is away for a moment may say that objects are missing which it has.
            let listed = list(self.from, &listings.folder).await?;
            is_whole &= missing.keys().all(|path| listed.contains_key(path));
            missing.retain(|path, _| listed.contains_key(path));
        }
        Ok(false)
    }

    /// Copies objects, and returns those that the store lacks.
    async fn objects(&self, objects: Listing, content: Content) -> Result<Listing> {
        let copy = |(path, size): (Path, u64)| async move {
            let room = size.clamp(BYTES_UNDER_WAY / PARALLEL_COPIES, BYTES_UNDER_WAY);
            let _room = self.room.acquire_many(room as u32).await;
            // The room is the only limit, since a wait in a store's queue counts towards its timeout.
            let (from, to) = (self.from.with_own_queue(), self.to.with_own_queue());
            let (source, target) = (path.clone(), path.clone());
            let get = async move { with_retries(|| from.get(&source)).await };
            let Some(mut bytes) = on_any_core(get).await? else {
                return Ok(Some((path, size)));
            };
            if let Content::Floor(floor) = content
                && let Err(damage) = content.check(&path, &bytes)
            {
                tracing::warn!("{damage}, so the copy gets a sound one");
                bytes = stored::seal(&floor).0;
            }
            if self.admits(&path, &bytes, content).await? {
                let size = bytes.len() as u64;
                self.unanswered.fetch_add(1, Relaxed);
                let claimed = self.claimed.clone();
                let write = async move {
                    let attempt = || async {
                        claimed.until_claim_is_trusted().await;
                        content.write(&to, &target, bytes.clone()).await
                    };
                    with_retries(attempt).await
                };
                on_any_core(write).await?;
                self.unanswered.fetch_sub(1, Relaxed);
                (self.progress)(size);
            }
            Ok(None)
        };
        let copies = stream::iter(objects).map(copy).buffer_unordered(PARALLEL_COPIES as usize);
        copies.try_filter_map(|missing| async move { Ok(missing) }).try_collect().await
    }

    /// The store's note at `path`, if the copy should take it.
    pub(super) async fn changed_note(&self, path: Path) -> Result<Option<(Path, Bytes)>> {
        let (stored, copied) = self.get_both(&path).await?;
        let Some(bytes) = stored.filter(|it| Some(it) != copied.as_ref()) else { return Ok(None) };
        Ok(self.admits(&path, &bytes, Content::Note).await?.then_some((path, bytes)))
    }

    pub(super) async fn put_note(&self, (path, bytes): (Path, Bytes)) -> Result<()> {
        with_retries(|| self.to.put(&path, bytes.clone())).await
    }

    /// Whether the copy should take an object. A first run takes damage along, as it may be copying
    /// the only backup for a restore. An update would trade a sound backup for a damaged one.
    async fn admits(&self, path: &Path, bytes: &[u8], content: Content) -> Result<bool> {
        let Err(damage) = content.check(path, bytes) else { return Ok(true) };
        let is_admitted = match self.run {
            Run::First => with_retries(|| self.to.get(path)).await?.is_none(),
            Run::Update(_) if content == Content::Note => false,
            // Unless a second read agrees, the damage is not the store's.
            Run::Update(_)
                if content == Content::DispensableSlot
                    && with_retries(|| self.from.get(path))
                        .await?
                        .is_some_and(|it| it == bytes) =>
            {
                true
            }
            Run::Update(_) => return Err(damage),
        };
        tracing::warn!("{damage}");
        Ok(is_admitted)
    }
}
