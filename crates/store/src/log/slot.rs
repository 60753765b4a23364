//! One slot of a log: a sealed entry, and a body that only some readers fetch.
//!
//! A log takes one slot at a time, so a busy one would be limited to the speed of one request. A
//! long body is therefore stored first, in stripes that travel side by side. They are named by
//! their slot, and so are collected under the same floor, whether or not that slot was won.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_protocol::v2::LogPosition;
use futures::future::try_join_all;
use object_store::PutPayload;
use object_store::path::Path;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::body::{Body, Piece};
use crate::context::{Context, Moment};
use crate::store::stored::Layout;
use crate::store::{Format, Store, leading_number, numbered, stored};
use crate::{Error, Result};

/// The first read of a slot. A longer entry takes a second.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// The encoded size of the newest entries that stay in memory.
const REMEMBERED_BYTES: u64 = 128 << 10;
/// How many slots' digests stay in memory, so that checking a witness seldom needs the store.
const KNOWN_DIGESTS: usize = 512;
/// The pauses before each further try at a slot that is neither won nor lost.
const CREATE_PAUSES_MS: [u64; 3] = [50, 200, 800];

/// An entry in its place in the chain.
#[derive(Debug, Serialize, Deserialize)]
pub struct Slot<E> {
    pub number: u64,
    /// The digest of the slot before it.
    pub parent: Digest,
    /// The node that wrote it.
    pub writer: String,
    /// When, by that node's calendar. It is only for people to read.
    pub unix_ms: u64,
    /// Tells a writer its own slot from an equal one.
    nonce: u64,
    /// The length of its body's stripes. Without any, the body follows in the same object.
    stripe_bytes: Option<NonZero<u64>>,
    pub entry: E,
    /// When, by the store's time. Releases before 0.2.0 didn't say.
    store_ms: Option<u64>,
    /// The digest that it passes for, if it is a [bridge](super::bridge).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    passes_for: Option<Digest>,
    /// Covers all of the above, and the body through the entry's [`Piece`]s.
    #[serde(skip)]
    pub digest: Digest,
    #[serde(skip)]
    sealed_bytes: u64,
    #[serde(skip)]
    start_of_age_ms: u64,
    /// The store's format when it was written.
    #[serde(skip)]
    pub format: Option<Format>,
}

/// When a slot was written.
#[derive(Clone, Copy)]
pub struct Written {
    pub unix_ms: u64,
    pub store_ms: Option<u64>,
}

impl<E> Slot<E> {
    pub(super) fn written(&self) -> Written {
        Written { unix_ms: self.unix_ms, store_ms: self.store_ms }
    }

    pub fn moment(&self) -> Moment {
        Moment { store_ms: self.store_ms.or(Some(self.unix_ms)), unix_ms: self.unix_ms }
    }

    /// The store's time that its age counts from.
    pub fn steady_unix_ms(&self) -> u64 {
        self.start_of_age_ms
    }
}

impl<E: Layout> Layout for Slot<E> {
    type Old = Slot<E::Old>;

    fn from_old(old: Slot<E::Old>) -> Slot<E> {
        let Slot { number, parent, writer, unix_ms, nonce, stripe_bytes, entry, store_ms, .. } =
            old;
        let (entry, digest, sealed_bytes, format) =
            (E::from_old(entry), Digest::default(), 0, None);
        Slot {
            number,
            parent,
            writer,
            unix_ms,
            nonce,
            stripe_bytes,
            entry,
            store_ms,
            passes_for: None,
            digest,
            sealed_bytes,
            start_of_age_ms: 0,
            format,
        }
    }
}

impl<E: Layout> Slot<E> {
    /// A new slot, the object that holds it, and the stripes of its body if that is too long to fit.
    pub(super) fn seal(
        context: &Context,
        (number, parent): (u64, Digest),
        entry: E,
        body: Body,
    ) -> (Slot<E>, PutPayload, Vec<PutPayload>) {
        let stripe_bytes = context.tuning.stripe_bytes as u64;
        let store_ms = context.steady_unix_ms();
        let mut slot = Slot {
            number,
            parent,
            writer: context.name.clone(),
            unix_ms: context.host.clock.unix_ms(),
            nonce: u64::from_le_bytes(context.host.random()),
            stripe_bytes: NonZero::new(stripe_bytes).filter(|_| body.len > stripe_bytes),
            entry,
            store_ms: Some(store_ms),
            passes_for: None,
            digest: Digest::default(),
            sealed_bytes: 0,
            start_of_age_ms: store_ms,
            format: Some(Format::NEWEST),
        };
        let (sealed, digest) = stored::seal_tagged_with_digest(&slot);
        (slot.digest, slot.sealed_bytes) = (digest, sealed.len() as u64);
        match slot.stripe_bytes {
            Some(bytes) => (slot, sealed.into(), body.into_stripes(bytes.get() as usize)),
            None => (slot, [sealed].into_iter().chain(body.chunks).collect(), Vec::new()),
        }
    }

    /// The object that holds it, if it has no body and `passes_for` another.
    pub(super) fn sealed_as_bridge(self, passes_for: Option<Digest>) -> Bytes {
        stored::seal_tagged(&Slot { passes_for, ..self })
    }
}

/// How much of a long entry is read to see that the store still has it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reread {
    /// It finds damage too, behind which nobody could read a later slot.
    Whole,
    /// Its digest, which shows whether the slot is lost, cut short or replaced.
    End,
}

/// The slots of one log. Nothing here checks the floor.
pub(super) struct Slots<E> {
    context: Arc<Context>,
    store: Store,
    folder: Path,
    stripes: Path,
    newest: Mutex<BTreeMap<u64, Arc<Slot<E>>>>,
    /// The digests of slots that the store is known to have had.
    known: Mutex<BTreeMap<u64, Digest>>,
    /// The slot that was last known to end the log, with the length of its sealed entry.
    last: Mutex<Option<(LogPosition, u64)>>,
    /// When a caller last asked for a read that looks for a [gap](super::gap) among them.
    pub gap_check_asked: Mutex<Option<Instant>>,
}

impl<E: Layout> Slots<E> {
    pub fn new(context: Arc<Context>, log: &Path) -> Slots<E> {
        let (folder, stripes) = (log.clone().join("slots"), log.clone().join("stripes"));
        let (newest, known, last, gap_check_asked) = Default::default();
        Slots {
            store: context.store.clone(),
            context,
            folder,
            stripes,
            newest,
            known,
            last,
            gap_check_asked,
        }
    }

    /// Whether `slot` got its number.
    pub async fn create(
        &self,
        slot: &Slot<E>,
        bytes: PutPayload,
        stripes: Vec<PutPayload>,
    ) -> Result<bool> {
        let count = stripes.len() as u64;
        let put =
            |(at, stripe)| async move { self.store.put(&self.stripe(slot, at), stripe).await };
        try_join_all((0..).zip(stripes).map(put)).await?;
        let path = numbered(&self.folder, slot.number);
        let mut failure = Error::Unavailable(format!("{path} can be neither created nor read"));
        let mut pauses = CREATE_PAUSES_MS.map(Duration::from_millis).into_iter();
        loop {
            match self.store.create(&path, bytes.clone()).await {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(error) => failure = error,
            }
            // Whatever the store said, the slot may be this very write.
            if let Some(stored) = self.get(slot.number).await? {
                let won = stored.digest == slot.digest;
                if !won {
                    // Any that stay are collected with the slot.
                    let stripes = (0..count).map(|at| self.stripe(slot, at));
                    _ = self.store.delete_all(stripes.collect()).await;
                }
                return Ok(won);
            }
            let Some(pause) = pauses.next() else { return Err(failure) };
            tokio::time::sleep(pause).await;
        }
    }

    pub async fn get(&self, number: u64) -> Result<Option<Arc<Slot<E>>>> {
        Ok(self.get_with_start(number).await?.map(|(slot, _)| Arc::new(slot)))
    }

    /// A slot, and as much of its body as came with it.
    pub async fn get_with_start(&self, number: u64) -> Result<Option<(Slot<E>, Bytes)>> {
        let path = numbered(&self.folder, number);
        let Some(mut bytes) = self.store.get_range(&path, 0..FIRST_READ_BYTES).await? else {
            return Ok(None);
        };
        let (format, sealed_bytes) = stored::header(&path, &bytes)?;
        let sealed_bytes = sealed_bytes as u64;
        if sealed_bytes > bytes.len() as u64 {
            let Some(whole) = self.store.get_range(&path, 0..sealed_bytes).await? else {
                return Ok(None);
            };
            bytes = whole;
        }
        let (slot, digest): (Slot<E>, _) = stored::open_as(&path, &bytes)?;
        if slot.number != number {
            return Err(stored::damaged(&path, "belongs under another name"));
        }
        let digest = slot.passes_for.unwrap_or(digest);
        self.context.note_time(slot.unix_ms, slot.store_ms);
        let start_of_age_ms = self.context.clock.start_of_age(slot.written());
        Ok(Some((
            Slot { digest, sealed_bytes, start_of_age_ms, format: Some(format), ..slot },
            bytes.split_off(sealed_bytes as usize),
        )))
    }

    /// Whether the store has this very slot.
    pub async fn has(&self, number: u64, digest: Digest) -> Result<bool> {
        Ok(self.get(number).await?.is_some_and(|slot| slot.digest == digest))
    }

    /// Whether [`Reread::End`] leaves out some of the last slot's entry.
    pub fn is_last_long(&self) -> bool {
        self.last.lock().is_some_and(|(_, end)| end > FIRST_READ_BYTES)
    }

    /// [`Slots::has`] for the log's last slot, in one request and with no decoding.
    pub async fn still_has(&self, position: LogPosition, reread: Reread) -> Result<bool> {
        let last = self.last.lock().filter(|(last, _)| *last == position);
        if let Some((_, end)) = last {
            let path = numbered(&self.folder, position.slot);
            let is_whole = reread == Reread::Whole || end <= FIRST_READ_BYTES;
            let start = if is_whole { 0 } else { end - size_of::<Digest>() as u64 };
            let Some(bytes) = self.store.get_range(&path, start..end).await? else {
                return Ok(false);
            };
            if bytes.ends_with(&position.digest.0)
                && (!is_whole
                    || stored::digest(&path, &bytes).is_ok_and(|it| it == position.digest))
            {
                return Ok(true);
            }
        }
        let slot = self.get(position.slot).await?.filter(|slot| slot.digest == position.digest);
        Ok(slot.map(|slot| *self.last.lock() = Some((position, slot.sealed_bytes))).is_some())
    }

    /// Whether a slot has this number, damaged or not.
    pub async fn exists(&self, number: u64) -> Result<bool> {
        Ok(self.store.get_range(&numbered(&self.folder, number), 0..1).await?.is_some())
    }

    /// The number of some slot that is stored after `number`.
    pub async fn any_after(&self, number: u64) -> Result<Option<u64>> {
        self.store.any_number_after(&self.folder, number).await
    }

    pub async fn pieces(&self, slot: &Slot<E>, pieces: &[Piece]) -> Result<Option<Vec<Bytes>>> {
        let (Some(first), Some(last)) = (pieces.first(), pieces.last()) else {
            return Ok(Some(Vec::new()));
        };
        let path = numbered(&self.folder, slot.number);
        let span = first.offset..last.offset + last.len;
        let Some(bytes) = self.body(slot, span).await? else { return Ok(None) };
        let damaged = || stored::damaged(&path, "has a damaged body");
        let cut = |piece: &Piece| piece.cut(&bytes, first.offset).ok_or_else(damaged);
        pieces.iter().map(cut).collect::<Result<_>>().map(Some)
    }

    async fn body(&self, slot: &Slot<E>, span: Range<u64>) -> Result<Option<Bytes>> {
        let Some(size) = slot.stripe_bytes.map(NonZero::get) else {
            let span = slot.sealed_bytes + span.start..slot.sealed_bytes + span.end;
            return self.store.get_range(&numbered(&self.folder, slot.number), span).await;
        };
        let read = |at: u64| {
            let within = span.start.saturating_sub(at * size)..size.min(span.end - at * size);
            async move { self.store.get_range(&self.stripe(slot, at), within).await }
        };
        let parts = try_join_all((span.start / size..span.end.div_ceil(size)).map(read)).await?;
        Ok(parts.into_iter().collect::<Option<Vec<_>>>().map(|parts| parts.concat().into()))
    }

    pub fn stripe(&self, slot: &Slot<E>, at: impl Display) -> Path {
        self.stripes.clone().join(format!("{:016}-{:016x}-{at}", slot.number, slot.nonce))
    }

    /// Those that are stored, each with the number of its slot.
    pub async fn stripes(&self) -> Result<Vec<(u64, Path)>> {
        let stored = self.store.list(&self.stripes).await?.into_iter();
        Ok(stored.filter_map(|it| Some((leading_number(&it.location)?, it.location))).collect())
    }

    /// The numbers of those that are stored, rising.
    pub async fn list(&self) -> Result<Vec<u64>> {
        self.store.list_numbers(&self.folder).await
    }

    pub async fn delete(&self, number: u64) -> Result<()> {
        self.store.delete(&numbered(&self.folder, number)).await
    }

    pub async fn delete_before(&self, floor: u64) -> Result<()> {
        self.newest.lock().retain(|&number, _| number >= floor);
        self.store.delete_numbered_before(&self.folder, floor).await?;
        self.store.delete_numbered_before(&self.stripes, floor).await
    }

    /// Keeps a slot that is known to be committed, for whoever follows the log closely.
    pub fn remember(&self, slot: Arc<Slot<E>>) {
        let position = LogPosition { slot: slot.number, digest: slot.digest };
        self.note_known(position);
        *self.last.lock() = Some((position, slot.sealed_bytes));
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
        self.known.lock().clear();
    }

    pub fn note_known(&self, position: LogPosition) {
        let mut known = self.known.lock();
        known.insert(position.slot, position.digest);
        if known.len() > KNOWN_DIGESTS {
            known.pop_first();
        }
    }

    pub fn is_known(&self, position: LogPosition) -> bool {
        self.known.lock().get(&position.slot) == Some(&position.digest)
    }

    pub fn forget_known_after(&self, last: u64) {
        self.known.lock().split_off(&(last + 1));
    }
}
