//! Taking from a backup what a log has lost or damaged.
//!
//! One rule serves holes and ends alike: a run of the backup's sound slots is taken if the chain of
//! digests ties it to the store's own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::checkpoint::KEPT;
use super::past_damage::unless_damaged;
use super::{Log, Piece, READ_AHEAD, State, Tip};
use crate::context::Context;
use crate::store::{leading_number, numbered};
use crate::{Error, Fault, Result};

/// What a repair has done to one log.
#[derive(Default)]
pub struct Mended {
    pub taken: Vec<Path>,
    /// The first slot that the backup has and the store still lacks, at or past the store's end. The
    /// store may have given its number to another.
    pub left_out: Option<u64>,
    /// Whether slots were taken that come before all of the store's. A lost floor looks just the same.
    pub starts_earlier: bool,
}

/// What a repair may take for one log.
#[derive(Clone, Copy)]
pub struct Mending<'a> {
    pub backup: &'a Arc<Context>,
    /// The objects that verifying has blamed. Slots among them are replaced, with their stripes.
    pub blamed: &'a BTreeSet<Path>,
    /// Whether slots past the store's end are wanted.
    pub extends: bool,
}

/// A slot's place in the chain.
#[derive(Clone, Copy)]
struct Link {
    number: u64,
    /// There is none if it was made without the slot before it.
    parent: Option<Digest>,
    digest: Digest,
}

impl Link {
    /// Whether it follows `earlier`, if that can be told.
    fn follows(&self, earlier: &Link) -> Option<bool> {
        self.parent.map(|parent| parent == earlier.digest)
    }
}

impl<S: State> Log<S> {
    /// Takes the slots, floors and checkpoints that the store lacks, and nothing that it has collected.
    /// Each slot is checked first, with the `pieces` of its entry. Nodes may run meanwhile.
    pub async fn mend(
        &self,
        Mending { backup, blamed, extends }: Mending<'_>,
        pieces: fn(&S::Entry) -> Vec<Piece>,
    ) -> Result<Mended> {
        // Views of their own have nothing in memory that could hide a loss.
        let view = |context: &Arc<Context>| Log::<S>::new(context.clone(), self.folder.clone());
        let (log, backup) = (&view(&self.context), &view(backup));
        // This comes first, or the slots that those raises have erased would pass for lost.
        log.floor.put_back_lost_raises().await?;
        let Some(floor) = unless_damaged(log.floor().await.map(Some))? else {
            return Ok(Mended::default());
        };
        let their_floor = unless_damaged(backup.floor().await.map(Some))?.unwrap_or(1);
        let own = BTreeSet::from_iter(log.slots.list().await?);
        let mut theirs = BTreeSet::from_iter(backup.slots.list().await?);
        let theirs = theirs.split_off(&floor.max(their_floor));
        let end = own.last().copied().unwrap_or(0);
        let parting = log.first_difference(backup, &own, &theirs).await?;

        let is_wanted = |number: &u64| match own.contains(number) {
            true => blamed.contains(&log.slot_path(*number)),
            false => extends || *number < end,
        };
        let wanted = theirs.iter().copied().filter(is_wanted).collect();
        let wanted = log.with_unreadable_neighbours(wanted, &own).await?;
        let reads = Vec::from_iter(wanted.iter().map(|&it| backup.sound_link(it, pieces)));
        let links: Vec<_> = stream::iter(reads).buffered(READ_AHEAD as usize).try_collect().await?;
        let links = Vec::from_iter(links.into_iter().flatten());
        let is_next = |a: &Link, b: &Link| a.number + 1 == b.number && b.follows(a) != Some(false);

        let (mut mended, mut now_own) = (Mended::default(), own.clone());
        for run in Vec::from_iter(links.chunk_by(is_next)) {
            let (first, last) = (run[0].number, run[run.len() - 1].number);
            let is_passed_over = S::IS_LAST_ENTRY && parting.is_none() && last <= end;
            if log.is_tied_to(run).await?.unwrap_or(is_passed_over || own.is_subset(&wanted)) {
                let lacking = run.iter().map(|it| it.number).filter(|it| !own.contains(it));
                let present = Vec::from_iter(own.range(first..=last).copied());
                let numbers = (present, Vec::from_iter(lacking));
                now_own.extend(log.take_slots(backup, numbers, &mut mended.taken).await?);
            }
        }
        mended.starts_earlier =
            now_own.first().is_some_and(|first| own.first().is_none_or(|own| first < own));
        let beyond = theirs.range(end + 1..).find(|number| !now_own.contains(number));
        mended.left_out = parting.or(beyond.copied());

        mended.taken.extend(log.take_checkpoints(backup).await?);
        // The collections of another history show nothing of this one's slots.
        let highest = if mended.left_out.is_some() { now_own.first() } else { now_own.last() };
        mended.taken.extend(log.floor.mend(&backup.floor, highest.copied().unwrap_or(0)).await?);
        Ok(mended)
    }

    /// The first slot at which the `backup` has another history.
    pub async fn parting_from(&self, backup: &Log<S>) -> Result<Option<u64>> {
        let own = BTreeSet::from_iter(self.slots.list().await?);
        let theirs = BTreeSet::from_iter(backup.slots.list().await?);
        self.first_difference(backup, &own, &theirs).await
    }

    /// Each digest covers all the slots before it, so the search ends at the last that both have.
    async fn first_difference(
        &self,
        backup: &Log<S>,
        own: &BTreeSet<u64>,
        theirs: &BTreeSet<u64>,
    ) -> Result<Option<u64>> {
        let mut first = None;
        for &number in theirs.iter().rev() {
            if own.contains(&number)
                && let Some((own, theirs)) =
                    self.link(number).await?.zip(backup.link(number).await?)
            {
                if own.digest == theirs.digest {
                    break;
                }
                first = Some(number);
            }
        }
        Ok(first)
    }

    /// A damaged slot ties nothing to the chain, so it has to be replaced along with its neighbour.
    async fn with_unreadable_neighbours(
        &self,
        mut wanted: BTreeSet<u64>,
        own: &BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>> {
        let mut unexamined = Vec::from_iter(wanted.iter().copied());
        while let Some(number) = unexamined.pop() {
            for next in [number - 1, number + 1] {
                if own.contains(&next)
                    && !wanted.contains(&next)
                    && self.link(next).await?.is_none()
                {
                    wanted.insert(next);
                    unexamined.push(next);
                }
            }
        }
        Ok(wanted)
    }

    /// Whether a `run` of the backup's slots belongs in this log, if any of the log's own can tell.
    async fn is_tied_to(&self, run: &[Link]) -> Result<Option<bool>> {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let before = self.link(first.number - 1).await?.and_then(|own| first.follows(&own));
        let same = self.link(last.number).await?.map(|own| own.digest == last.digest);
        let after = self.link(last.number + 1).await?.and_then(|own| own.follows(last));
        Ok([before, same, after].into_iter().flatten().min())
    }

    async fn link(&self, number: u64) -> Result<Option<Link>> {
        self.sound_link(number, |_| Vec::new()).await
    }

    /// That of a slot that can be read, with the `pieces` of its entry.
    async fn sound_link(
        &self,
        number: u64,
        pieces: fn(&S::Entry) -> Vec<Piece>,
    ) -> Result<Option<Link>> {
        let Some(slot) = unless_damaged(self.slots.get(number).await)? else { return Ok(None) };
        let body = unless_damaged(self.slots.pieces(&slot, &pieces(&slot.entry)).await)?;
        let parent = Some(slot.parent).filter(|_| !slot.follows_stand_in());
        Ok(body.map(|_| Link { number, parent, digest: slot.digest }))
    }

    /// Takes a run of slots, of which some are `present` and the rest are `lacking`. It returns those of
    /// the latter that the store has now, which stop short if a node has taken a number first.
    async fn take_slots(
        &self,
        backup: &Log<S>,
        (present, mut lacking): (Vec<u64>, Vec<u64>),
        taken: &mut Vec<Path>,
    ) -> Result<Vec<u64>> {
        let (store, mut stripes) = (&self.context.store, BTreeMap::<_, Vec<_>>::new());
        for (number, path) in backup.slots.stripes().await? {
            stripes.entry(number).or_default().push(path);
        }
        let mut objects = Vec::new();
        for number in present.iter().chain(&lacking) {
            if let Some(paths) = stripes.remove(number)
                && let Some(slot) = backup.slots.get(*number).await?
            {
                // An attachment is no part of the body that was checked.
                let (own, attachment) = (backup.slots.stripe(&slot, ""), backup.attachment(&slot));
                let is_own = |path: &Path| path.as_ref().starts_with(own.as_ref());
                objects.extend(paths.into_iter().filter(|it| is_own(it) && *it != attachment));
            }
        }
        for path in
            objects.into_iter().chain(Vec::from_iter(present.iter().map(|&it| self.slot_path(it))))
        {
            if let Some(bytes) = backup.context.store.get(&path).await?
                && store.get(&path).await?.as_ref() != Some(&bytes)
            {
                store.put(&path, bytes).await?;
                taken.push(path);
            }
        }

        // The last slot comes first, so that nodes find a gap, and don't append to half of the run. They
        // would read past a gap in the other kind of log, where each slot stands alone.
        if !S::IS_LAST_ENTRY && !lacking.is_empty() {
            lacking.rotate_right(1);
        }
        let mut created = Vec::new();
        for number in lacking {
            if !self.copy_slot(backup, number).await? {
                for stray in Vec::from_iter(created.extract_if(.., |it| *it > number)) {
                    self.slots.delete(stray).await?;
                }
                break;
            }
            created.push(number);
        }
        created.sort_unstable();
        taken.extend(created.iter().map(|&number| self.slot_path(number)));
        Ok(created)
    }

    /// Those of the `backup` that are of this log's slots, and among the newest.
    async fn take_checkpoints(&self, backup: &Log<S>) -> Result<Vec<Path>> {
        let (store, folder, mut taken) = (&self.context.store, self.checkpoints(), Vec::new());
        let own = store.list_numbers(&folder).await?;
        for number in backup.context.store.list_numbers(&folder).await? {
            let path = numbered(&folder, number);
            if !own.contains(&number)
                && own.iter().filter(|&&it| it > number).count() < KEPT
                && let Some(tip) =
                    unless_damaged(backup.context.store.get_versioned::<Tip<S>>(&path).await)?
                && self.link(number).await?.is_some_and(|own| own.digest == tip.digest)
            {
                store.copy_from(&backup.context.store, [path.clone()]).await?;
                taken.push(path);
            }
        }
        Ok(taken)
    }

    /// A fault of the slot with this `number`, or of its stripes.
    pub(super) fn blaming_slot(&self, number: u64, predicate: &str) -> Error {
        Error::Damaged(Fault::of(&self.folder, predicate).blaming(self.slot_path(number)))
    }
}

/// The slot that the stripe at `path` belongs to, if it is a stripe.
pub fn slot_of_stripe(path: &Path) -> Option<Path> {
    let (log, _) = path.as_ref().rsplit_once("/stripes/")?;
    Some(numbered(&Path::from(log).join("slots"), leading_number(path)?))
}
