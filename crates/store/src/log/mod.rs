//! A hash-chained log of numbered objects, which any number of nodes may read and append to.
//!
//! A slot is won by creating it. That alone would do if slots were never removed. But a writer
//! that was paused can create a slot that has been collected, and a reader can take a collected
//! slot for the end. So a collector first raises the [floor], and nobody trusts a create or
//! a read until they have seen, afterwards, that the floor is not above it.
//!
//! ```text
//! FOLDER/slots/N        an entry, then any body
//! FOLDER/stripes/N-..   the body of slot N, if it is long
//! FOLDER/checkpoints/N  the state after slot N
//! FOLDER/floors/K       the first slot that the Kth collection kept
//! ```

mod age;
mod body;
mod bridge;
mod checkpoint;
mod coalesce;
mod floor;
mod fork;
mod gap;
mod graft;
mod loss;
mod mend;
mod past_damage;
mod shared_append;
mod slot;
mod verify;
mod watch;

use std::mem::replace;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use body::{Body, Piece};
use cellsync_protocol::Digest;
use cellsync_protocol::v2::LogPosition;
pub use coalesce::Coalesced;
pub use floor::Floor;
pub use fork::Divergence;
use futures::future::try_join_all;
pub use mend::{Mended, Mending, slot_of_stripe};
use object_store::path::Path;
use parking_lot::Mutex;
pub use past_damage::is_passed_over;
use serde::{Deserialize, Serialize};
use shared_append::Readers;
use slot::{Reread, Slots};
pub use slot::{Slot, Written};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::context::{Context, Era};
use crate::limits::Budget;
use crate::store::stored;
use crate::store::stored::Layout;
use crate::{Error, Result};

/// How often a read, or a write that keeps losing its slot, starts again before it gives up.
pub const ATTEMPTS: usize = 32;
/// The most reads of a log that go on with no caller.
const ABANDONED_READS: usize = 2;
/// The most slots that are requested at once.
const READ_AHEAD: u64 = 16;

/// What a log's entries add up to. It is cloned for each commit.
pub trait State: Clone + Default + Layout + Send + Sync + 'static {
    /// What a slot holds.
    type Entry: Layout + Send + Sync + 'static;

    /// Whether each entry replaces the whole state, and can be made again or done without. Such a log
    /// is read [past damage](past_damage).
    const IS_LAST_ENTRY: bool = false;

    /// Takes in the entry of slot number `slot`.
    fn apply(&mut self, slot: u64, entry: &Self::Entry);

    /// Takes in when the entry that it has just applied was written.
    fn note_time(&mut self, _entry: &Self::Entry, _written: Written) {}

    /// Takes the place of the state of a later `slot`, which can't be read.
    fn stand_in_for(&mut self, _slot: u64) {}

    /// Whether the change from `earlier` is worth waking those who [watch](Log::watch) the log.
    fn is_news_after(&self, _earlier: &Self) -> bool {
        true
    }

    /// Lets the one log that names the store's history put that into the `era` of its newest state,
    /// and tell the other logs.
    fn name_history(&self, _era: &mut Era, _context: &Context) {}
}

/// A log as of one slot. Slots count from 1, so the default is the empty log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tip<S> {
    pub slot: u64,
    /// That slot's digest, which stands for the whole history.
    pub digest: Digest,
    pub state: S,
}

impl<S: Layout> Layout for Tip<S> {
    type Old = Tip<S::Old>;

    fn from_old(Tip { slot, digest, state }: Tip<S::Old>) -> Tip<S> {
        Tip { slot, digest, state: S::from_old(state) }
    }
}

impl<S: State> Tip<S> {
    fn advance(&mut self, slot: &Slot<S::Entry>) {
        self.state.apply(slot.number, &slot.entry);
        self.state.note_time(&slot.entry, slot.written());
        (self.slot, self.digest) = (slot.number, slot.digest);
    }
}

/// One node's view of one log.
pub struct Log<S: State>(Arc<View<S>>);

impl<S: State> Deref for Log<S> {
    type Target = View<S>;

    fn deref(&self) -> &View<S> {
        &self.0
    }
}

/// What a [`Log`] shares with the reads that have outlasted their callers.
pub struct View<S: State> {
    context: Arc<Context>,
    folder: Path,
    slots: Slots<S::Entry>,
    floor: Floor,
    /// With the era in which the store last had it. It is absent until the first read.
    tip: Mutex<Option<(Arc<Tip<S>>, Era)>>,
    /// How often an append has found the slot before its own damaged.
    damage_seen: AtomicU64,
    /// When the last read began that found no gap at the end.
    gap_checked: Mutex<Option<Instant>>,
    refreshes: Coalesced<Result<Arc<Tip<S>>>>,
    readers: Mutex<Readers<S>>,
    /// Keeps a node's own updates from racing each other. Their kinds take turns.
    updating: Arc<Budget>,
    /// Wakes those who [watch](Log::watch) the log.
    news: Notify,
    /// Wakes those who wait for any slot.
    advanced: Notify,
    /// When the store is next asked on their behalf. The one who will do that holds the lock.
    next_look: tokio::sync::Mutex<Instant>,
}

impl<S: State> Log<S> {
    /// Reads nothing yet.
    pub fn new(context: Arc<Context>, folder: Path) -> Log<S> {
        Log(Arc::new(View {
            slots: Slots::new(context.clone(), &folder),
            floor: Floor::new(context.store.clone(), &folder),
            context,
            folder,
            tip: Mutex::default(),
            damage_seen: AtomicU64::new(0),
            gap_checked: Mutex::default(),
            refreshes: Coalesced::default(),
            readers: Mutex::default(),
            updating: Budget::without_shares(1),
            news: Notify::new(),
            advanced: Notify::new(),
            next_look: Instant::now().into(),
        }))
    }

    /// The newest tip that this node has seen. It may be stale, but there is none if any log has gone
    /// back since it was read.
    pub fn seen(&self) -> Option<Arc<Tip<S>>> {
        let (tip, era) = self.tip.lock().clone()?;
        (era.rewinds == self.context.sightings.era().rewinds).then_some(tip)
    }

    /// A tip that covers every append that returned before this call, on any node.
    pub async fn refresh(&self) -> Result<Arc<Tip<S>>> {
        self.refreshes.run(|| self.catch_up()).await
    }

    /// Reads to the end even if its caller gives up, or else a node that is further behind than any
    /// caller will wait for would never get there.
    async fn catch_up(&self) -> Result<Arc<Tip<S>>> {
        if Arc::strong_count(&self.0) > ABANDONED_READS {
            return self.read_to_end().await;
        }
        let log = Log(self.0.clone());
        self.context.detach(async move { log.read_to_end().await }).await?
    }

    /// Appends `entry` directly after `tip`. There is no new tip if another writer took that slot:
    /// refresh, and decide again. After an error the outcome is unknown.
    pub async fn append(
        &self,
        tip: &Tip<S>,
        entry: S::Entry,
        body: Body,
    ) -> Result<Option<Arc<Tip<S>>>> {
        let (era, mut readers) =
            (self.context.sightings.era(), std::mem::take(&mut *self.readers.lock()));
        let (slot, bytes, stripes) =
            Slot::seal(&self.context, (tip.slot + 1, tip.digest), entry, body);
        let won = self.slots.create(&slot, bytes, stripes).await?;
        let created = LogPosition { slot: slot.number, digest: slot.digest };
        let in_gap = async { Ok(won && Box::pin(self.check_after(created, &mut readers)).await?) };
        let rooted = async {
            let rooted = self.is_stored(tip, Reread::Whole).await;
            if matches!(rooted, Err(Error::Damaged(_))) {
                // A read from this tip would go on to the new slot, and never meet the damage.
                self.tip.lock().take();
                self.damage_seen.fetch_add(1, Ordering::SeqCst);
            }
            rooted
        };
        let (floor, rooted, in_gap) = tokio::try_join!(biased; self.floor.read(), rooted, in_gap)?;
        if slot.number < floor {
            self.tip.lock().take();
            return Err(Error::Unavailable("the log moved on while this node was paused".into()));
        }
        if !rooted && self.is_lost(tip).await? {
            // The store was put back under this node, so the slot follows nothing.
            self.forget_if_lost().await?;
            if won {
                self.slots.delete(slot.number).await?;
            }
            return Err(Error::Unavailable("the store has lost the end of a log".into()));
        }
        if in_gap {
            self.gap_checked.lock().take();
            // The name stays free for the lost slot.
            self.slots.delete(slot.number).await?;
            return Err(self.gap_at(slot.number));
        }
        if !won {
            self.context.metrics.lost_races.inc();
            return Ok(None);
        }
        let mut next = tip.clone();
        next.advance(&slot);
        self.slots.remember(Arc::new(slot));
        let next = self.install(Arc::new(next), era);
        readers.into_iter().for_each(|reader| _ = reader.send(next.clone()));
        if next.slot.is_multiple_of(self.context.tuning.checkpoint_slots) || tip.is_stand_in() {
            self.checkpoint_soon(next.clone());
        }
        Ok(Some(next))
    }

    /// Appends the entry, if any, that `decide` makes of the newest state, and returns the tip
    /// that results. It asks again whenever another writer gets in first.
    pub async fn update(
        &self,
        decide: impl FnMut(&S) -> Result<Option<S::Entry>>,
    ) -> Result<Arc<Tip<S>>> {
        self.update_after((), || std::future::ready(Ok(())), decide).await
    }

    /// The same, but each time it has chosen a slot it awaits `prepare`, and only then decides. It waits in
    /// line only with updates of its `kind`.
    pub async fn update_after<F: Future<Output = Result<()>>>(
        &self,
        kind: impl std::hash::Hash,
        prepare: impl Fn() -> F,
        mut decide: impl FnMut(&S) -> Result<Option<S::Entry>>,
    ) -> Result<Arc<Tip<S>>> {
        let _alone = self.updating.turn(kind).await;
        for _ in 0..ATTEMPTS {
            let tip = self.refresh().await?;
            prepare().await?;
            let Some(entry) = decide(&tip.state)? else { return Ok(tip) };
            if self.slots.is_last_long() {
                // The read saw only its end, and other nodes would follow a slot behind any damage.
                Box::pin(self.is_stored(&tip, Reread::Whole)).await?;
            }
            if let Some(tip) = Box::pin(self.append(&tip, entry, Body::default())).await? {
                return Ok(tip);
            }
        }
        Err(self.contended())
    }

    /// Committed slots: those numbered `first` to `last`, where `last` is at most a tip's.
    /// They are [`Error::Gone`] once collected.
    pub async fn read(&self, first: u64, last: u64) -> Result<Vec<Arc<Slot<S::Entry>>>> {
        let remembered = (first..=last).map(|number| self.slots.recall(number));
        if let Some(slots) = remembered.collect() {
            return Ok(slots);
        }
        let slots = try_join_all((first..=last).map(|number| self.slots.get(number))).await?;
        match slots.into_iter().collect() {
            Some(slots) if first >= self.floor().await? => Ok(slots),
            _ => Err(self.absent(first).await),
        }
    }

    /// The digest of a committed slot. It reads no floor, so for a collected slot it may be of another.
    pub async fn digest_of(&self, number: u64) -> Result<Digest> {
        if let Some(slot) = self.slots.recall(number) {
            return Ok(slot.digest);
        }
        match self.slots.get(number).await? {
            Some(slot) => Ok(slot.digest),
            None => Err(self.absent(number).await),
        }
    }

    /// Whether this node has lately seen that very slot in the log as it now stands.
    pub fn knows(&self, position: LogPosition) -> bool {
        self.slots.is_known(position)
    }

    /// Pieces of a slot's body, given in order, each checked against its digest.
    pub async fn pieces(
        &self,
        slot: &Slot<S::Entry>,
        pieces: &[Piece],
    ) -> Result<Vec<bytes::Bytes>> {
        match self.slots.pieces(slot, pieces).await? {
            Some(pieces) => Ok(pieces),
            None => Err(self.absent(slot.number).await),
        }
    }

    /// The name for an object that is made after `slot`, and is collected with it.
    pub fn attachment(&self, slot: &Slot<S::Entry>) -> Path {
        self.slots.stripe(slot, "attachment")
    }

    /// The first slot that has not been collected.
    pub async fn floor(&self) -> Result<u64> {
        self.floor.read().await
    }

    /// The number of the first kept slot `among` these that is `wanted`.
    pub async fn find(
        &self,
        among: RangeInclusive<u64>,
        wanted: impl Fn(&Slot<S::Entry>) -> bool,
    ) -> Result<Option<u64>> {
        let (first, last) = among.into_inner();
        for start in (first.max(self.floor().await?)..=last).step_by(READ_AHEAD as usize) {
            let slots = self.read(start, last.min(start + READ_AHEAD - 1)).await?;
            if let Some(slot) = slots.iter().find(|slot| wanted(slot)) {
                return Ok(Some(slot.number));
            }
        }
        Ok(None)
    }

    /// Removes the slots before `keep_from`, but never the newest.
    pub async fn collect(&self, keep_from: u64) -> Result<()> {
        let tip = self.refresh().await?;
        let keep_from = keep_from.min(tip.slot);
        if keep_from > self.floor().await? && !tip.is_stand_in() {
            checkpoint::save(&self.context.store, &self.checkpoints(), &tip).await?;
            self.floor.raise(keep_from).await?;
        }
        let floor = self.floor().await?;
        self.slots.delete_before(floor).await?;
        if floor > 1 {
            // Release 0.4.0 made none, and a repair would take what it has collected for lost.
            self.floor.copy_raises().await?;
        }
        self.delete_stray_stripes().await
    }

    /// Removes the stripes that the floor may never pass, and that are of no slot: those of a write
    /// that lost the last slot, and those that a backup has of slots that it lacks.
    async fn delete_stray_stripes(&self) -> Result<()> {
        // Listed first, so that no writer of one was further on than the tip.
        let mut stripes = self.slots.stripes().await?;
        // A graft stores its stripes after its note, and before its slots.
        if !stripes.is_empty() && self.has_graft_note().await? {
            return Ok(());
        }
        let tip = self.refresh().await?;
        stripes.retain(|&(number, _)| number == tip.slot || number > tip.slot + 1);
        if stripes.is_empty() || tip.slot == 0 || tip.is_stand_in() {
            return Ok(());
        }
        // A log that lacks a slot only seems to end there.
        self.check_end().await?;
        let last = self.read(tip.slot, tip.slot).await?.remove(0);
        let own = self.slots.stripe(&last, "");
        let paths = stripes.into_iter().map(|(_, path)| path);
        let strays = paths.filter(|path| !path.as_ref().starts_with(own.as_ref()));
        self.context.store.delete_all(strays.collect()).await
    }

    /// The error of a writer that has used up its [`ATTEMPTS`].
    pub fn contended(&self) -> Error {
        Error::Contended(format!("other nodes keep changing the log {}", self.folder))
    }

    /// The error of a reader that needs a slot that has been collected.
    pub fn expired(&self, number: u64) -> Error {
        Error::gone(format!("slot {number} of {} has passed its retention", self.folder))
    }

    async fn read_to_end(&self) -> Result<Arc<Tip<S>>> {
        match self.read_chain().await {
            Err(error @ Error::Damaged(_)) if S::IS_LAST_ENTRY => {
                tracing::error!(%error, "reading a log past damage");
                Box::pin(self.read_past_damage()).await?.ok_or(error)
            }
            read => read,
        }
    }

    async fn read_chain(&self) -> Result<Arc<Tip<S>>> {
        let mut damage_seen = self.damage_seen.load(Ordering::SeqCst);
        let mut known = self.tip.lock().as_ref().map(|(tip, _)| tip.clone());
        for _ in 0..ATTEMPTS {
            let resumed = known.is_some();
            if !resumed {
                Box::pin(self.forget_if_lost()).await?;
            }
            let era = self.context.sightings.era();
            let (start, last_listed) = match known.take() {
                Some(tip) => (tip, None),
                None => self.load_checkpoint().await?,
            };
            // A node that is far behind gets there sooner from a checkpoint.
            let limit = if resumed { 2 * self.context.tuning.checkpoint_slots } else { u64::MAX };
            let Some((tip, slots)) = self.follow(start.clone(), limit).await? else { continue };
            let rooted =
                async { Ok(tip.slot > start.slot || self.is_stored(&start, Reread::End).await?) };
            let at_gap = Box::pin(self.ends_at_gap(tip.slot, !resumed, last_listed));
            let (floor, rooted, at_gap) =
                tokio::try_join!(biased; self.floor.read(), rooted, at_gap)?;
            let earlier = replace(&mut damage_seen, self.damage_seen.load(Ordering::SeqCst));
            // An append may have found damage meanwhile, in a slot that this read has passed.
            if rooted && floor <= start.slot.max(1) && earlier == damage_seen {
                if at_gap {
                    return Err(self.gap_at(tip.slot + 1));
                }
                if !resumed {
                    self.context.store.check_identity().await?;
                    self.tip.lock().take();
                }
                slots.into_iter().for_each(|slot| self.slots.remember(slot));
                self.slots.forget_known_after(tip.slot);
                return Ok(self.install(tip, era));
            }
        }
        self.check_no_unfinished_graft().await?;
        Err(stored::damaged(&self.folder, "has no usable checkpoint, or its chain is broken"))
    }

    /// Applies the slots after `tip` up to the first that is missing, and returns the last few.
    /// It gives up if they are not `tip`'s descendants, or number more than `limit`.
    async fn follow(&self, mut tip: Arc<Tip<S>>, limit: u64) -> Result<Option<Followed<S>>> {
        let (start, mut window) = (tip.slot, 1);
        let mut last = Vec::new();
        while tip.slot - start <= limit {
            let numbers = (1..=window).map(|ahead| self.slots.get(tip.slot + ahead));
            for slot in try_join_all(numbers).await? {
                let Some(slot) = slot else { return Ok(Some((tip, last))) };
                if slot.parent != tip.digest && !(S::IS_LAST_ENTRY && slot.follows_stand_in()) {
                    return Ok(None);
                }
                Arc::make_mut(&mut tip).advance(&slot);
                last.push(slot);
            }
            last.drain(..last.len().saturating_sub(READ_AHEAD as usize));
            window = (tip.slot - start).min(READ_AHEAD);
        }
        Ok(None)
    }

    /// Whether the store still has the slot that `tip` ends with.
    async fn is_stored(&self, tip: &Tip<S>, reread: Reread) -> Result<bool> {
        match tip.slot {
            0 => self.context.store.check_identity().await.map(|()| true),
            slot if tip.is_stand_in() => Box::pin(self.is_unreadable(slot)).await,
            _ => self.slots.still_has(tip.position(), reread).await,
        }
    }

    fn install(&self, tip: Arc<Tip<S>>, mut era: Era) -> Arc<Tip<S>> {
        let mut seen = self.tip.lock();
        if seen.as_ref().is_none_or(|(seen, _)| seen.slot <= tip.slot) {
            tip.state.name_history(&mut era, &self.context);
            let earlier = seen.replace((tip.clone(), era)).map(|(earlier, _)| earlier);
            if earlier.as_ref().is_none_or(|earlier| earlier.slot < tip.slot) {
                if earlier.is_none_or(|earlier| tip.state.is_news_after(&earlier.state)) {
                    self.news.notify_waiters();
                }
                self.advanced.notify_waiters();
            }
        }
        tip
    }

    /// Why a slot that a tip covers can't be read.
    async fn absent(&self, number: u64) -> Error {
        match self.floor().await {
            Ok(floor) if number < floor => self.expired(number),
            Ok(_) => self.blaming_slot(number, &format!("lacks slot {number}, or a later one")),
            Err(error) => error,
        }
    }
}

type Followed<S> = (Arc<Tip<S>>, Vec<Arc<Slot<<S as State>::Entry>>>);
