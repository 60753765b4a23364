//! One object of a log: a sealed entry, then a body that only some readers fetch.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;
use object_store::path::Path;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::store::{Store, numbered};
use crate::{Error, Result, stored};

/// The first read of a slot. A longer entry takes a second.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// The encoded size of the newest entries that stay in memory.
const REMEMBERED_BYTES: u64 = 128 << 10;
const CREATE_ATTEMPTS: usize = 3;
const PARALLEL_DELETES: usize = 16;

/// An entry in its place in the chain.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Slot<E> {
    pub number: u64,
    /// The digest of the slot before it.
    pub parent: Digest,
    /// The node that wrote it.
    pub writer: String,
    /// When, by that node's clock.
    pub unix_ms: u64,
    /// Tells a writer its own slot from an equal one.
    nonce: [u8; 8],
    pub entry: E,
    /// Covers all of the above, and the body through the entry's [`Piece`]s.
    #[serde(skip)]
    pub digest: Digest,
    #[serde(skip)]
    sealed_bytes: u64,
}

/// Bulky bytes that are stored with an entry.
#[derive(Default)]
pub(crate) struct Body {
    chunks: Vec<Bytes>,
    len: u64,
}

/// Names a range of a [`Body`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    offset: u64,
    pub len: u64,
    digest: Digest,
}

impl Body {
    /// Adds `chunks`, end to end, as one piece.
    pub fn push(&mut self, chunks: impl IntoIterator<Item = Bytes>) -> Piece {
        let (offset, mut hasher) = (self.len, blake3::Hasher::new());
        for chunk in chunks {
            hasher.update(&chunk);
            self.len += chunk.len() as u64;
            self.chunks.push(chunk);
        }
        let mut digest = Digest::default();
        hasher.finalize_xof().fill(&mut digest.0);
        Piece { offset, len: self.len - offset, digest }
    }
}

impl<E: Serialize> Slot<E> {
    /// A new slot, and the object that holds it.
    pub(super) fn seal(
        context: &Context,
        number: u64,
        parent: Digest,
        entry: E,
        body: Body,
    ) -> (Slot<E>, PutPayload) {
        let mut slot = Slot {
            number,
            parent,
            writer: context.name.clone(),
            unix_ms: context.host.clock.unix_ms(),
            nonce: context.host.random(),
            entry,
            digest: Digest::default(),
            sealed_bytes: 0,
        };
        let (sealed, digest) = stored::seal(&slot);
        (slot.digest, slot.sealed_bytes) = (digest, sealed.len() as u64);
        (slot, [sealed].into_iter().chain(body.chunks).collect())
    }
}

/// The slots of one log. Nothing here checks the floor.
pub(super) struct Slots<E> {
    store: Store,
    folder: Path,
    newest: Mutex<BTreeMap<u64, Arc<Slot<E>>>>,
}

impl<E: DeserializeOwned> Slots<E> {
    pub fn new(store: Store, folder: Path) -> Slots<E> {
        Slots { store, folder, newest: Mutex::default() }
    }

    /// Whether `slot` got its number.
    pub async fn create(&self, slot: &Slot<E>, bytes: PutPayload) -> Result<bool> {
        let path = numbered(&self.folder, slot.number);
        let mut failure = Error::Unavailable(format!("{path} can be neither created nor read"));
        for _ in 0..CREATE_ATTEMPTS {
            match self.store.create(&path, bytes.clone()).await {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(error) => failure = error,
            }
            // Whatever the store said, the slot may be this very write.
            if let Some(stored) = self.get(slot.number).await? {
                return Ok(stored.digest == slot.digest);
            }
        }
        Err(failure)
    }

    pub async fn get(&self, number: u64) -> Result<Option<Arc<Slot<E>>>> {
        let path = numbered(&self.folder, number);
        let Some(mut bytes) = self.store.get_range(&path, 0..FIRST_READ_BYTES).await? else {
            return Ok(None);
        };
        let sealed_bytes = stored::sealed_len(&path, &bytes)? as u64;
        if sealed_bytes > bytes.len() as u64 {
            let Some(whole) = self.store.get_range(&path, 0..sealed_bytes).await? else {
                return Ok(None);
            };
            bytes = whole;
        }
        let (slot, digest): (Slot<E>, _) = stored::open(&path, &bytes)?;
        if slot.number != number {
            return Err(stored::damaged(&path, "belongs under another name"));
        }
        Ok(Some(Arc::new(Slot { digest, sealed_bytes, ..slot })))
    }

    /// Whether the store has this very slot.
    pub async fn has(&self, number: u64, digest: Digest) -> Result<bool> {
        Ok(self.get(number).await?.is_some_and(|slot| slot.digest == digest))
    }

    pub async fn pieces(&self, slot: &Slot<E>, pieces: &[Piece]) -> Result<Option<Vec<Bytes>>> {
        let (Some(first), Some(last)) = (pieces.first(), pieces.last()) else {
            return Ok(Some(Vec::new()));
        };
        let path = numbered(&self.folder, slot.number);
        let span = slot.sealed_bytes + first.offset..slot.sealed_bytes + last.offset + last.len;
        let Some(bytes) = self.store.get_range(&path, span).await? else { return Ok(None) };
        let cut = |piece: &Piece| {
            let start = (piece.offset - first.offset) as usize;
            match bytes.get(start..start + piece.len as usize) {
                Some(part) if Digest::of(part) == piece.digest => Ok(bytes.slice_ref(part)),
                _ => Err(stored::damaged(&path, "has a damaged body")),
            }
        };
        pieces.iter().map(cut).collect::<Result<_>>().map(Some)
    }

    /// The numbers of those that are stored, rising.
    pub async fn list(&self) -> Result<Vec<u64>> {
        self.store.list_numbers(&self.folder).await
    }

    pub async fn delete(&self, number: u64) -> Result<()> {
        self.store.delete(&numbered(&self.folder, number)).await
    }

    pub async fn delete_before(&self, floor: u64) -> Result<()> {
        let mut numbers = self.list().await?;
        numbers.retain(|&number| number < floor);
        self.newest.lock().retain(|&number, _| number >= floor);
        let deletes = stream::iter(numbers).map(|number| self.delete(number));
        deletes.buffered(PARALLEL_DELETES).try_collect().await
    }

    /// Keeps a slot that is known to be committed, for whoever follows the log closely.
    pub fn remember(&self, slot: Arc<Slot<E>>) {
        let mut newest = self.newest.lock();
        newest.insert(slot.number, slot);
        let mut bytes: u64 = newest.values().map(|slot| slot.sealed_bytes).sum();
        while (bytes > REMEMBERED_BYTES || newest.len() > super::READ_AHEAD as usize)
            && let Some((_, oldest)) = newest.pop_first()
        {
            bytes -= oldest.sealed_bytes;
        }
    }

    pub fn recall(&self, number: u64) -> Option<Arc<Slot<E>>> {
        self.newest.lock().get(&number).cloned()
    }

    pub fn forget(&self) {
        self.newest.lock().clear();
    }
}
