//! Two adds *clash* if they are of one id and two streams, differ in content, and have no delete between them.
//!
//! A folder that knows an id refuses other content for it, so the later add was blind. That needs no
//! word from any tablet, and no work while uploads are logged: whoever asks searches the index of ids.
//!
//! An add that is sent again after a lossy restore also clashes with a write of the back office's that
//! has beaten it. That may repeat one which came before the add, and only the lost log knew.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::v2::{self, Compared, Comparison, Overruled, Timestamp};
use cellsync_protocol::{Digest, StreamId, split_capture_id};
use cellsync_store::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Conflict;
use crate::id_index::Fingerprint;
use crate::id_writes::{Histories, KeptWrite, Unpack};
use crate::retention::overtaken;
use crate::{Head, PublishedIds, Replay, Stream};

/// One step of a search reads the repeated ids of this many slots, and stops early at this many ids.
const SLOTS_IN_STEP: usize = 256;
const IDS_IN_STEP: usize = 10_000;
/// A reply to a tablet ends with the slot that brings it to this many clashes.
const CLASHES_IN_REPLY: usize = 256;
/// Searching fewer slots again costs less than noting that they were searched.
const SLOTS_WORTH_NOTING: u64 = 32;

/// An add that clashes with some that were logged before it.
pub(super) struct Clash {
    pub conflict: Conflict,
    /// Whether no write has settled it.
    pub is_open: bool,
    /// Those of the earlier adds that it beats, and itself if any beats it.
    losers: Vec<Overruled>,
}

/// The slot of a clash's second add, and two hashes of its id, which may outlive the id's erasure.
pub(super) type Noted = (u64, Fingerprint, Digest);

/// How far lists have searched the log. It is only a cache.
#[derive(Default, Serialize, Deserialize)]
struct Searched {
    slot: u64,
    /// That slot's, so that the note of another history is never used.
    digest: Digest,
    clashes: Vec<Noted>,
}

/// Those among the `writes` to one id, which are in the log's order.
pub(super) fn clashes(id: &str, writes: &[KeptWrite]) -> Vec<Clash> {
    let mut ranked = Vec::from_iter(0..writes.len());
    ranked.sort_by_key(|&at| writes[at].rank());
    let mut all = Vec::new();
    // A delete that is rolled back has freed the id for a while too.
    for life in ranked.split_inclusive(|&at| writes[at].is_delete()) {
        let end = life.last().map(|&at| &writes[at]).filter(|it| it.is_delete());
        // A write of time 0 only joins the feed.
        let is_add =
            |at: &usize| writes[*at].capture.is_some() && writes[*at].timestamp >= Timestamp::NONE;
        let adds = Vec::from_iter(life.iter().copied().filter(is_add));
        for (rank, &at) in adds.iter().enumerate() {
            let second = &writes[at];
            let is_rival = |other: &&usize| **other < at && differ(&writes[**other], second);
            let beaten =
                Vec::from_iter(adds[..rank].iter().filter(is_rival).map(|&it| &writes[it]));
            let is_beaten = adds[rank..].iter().any(|it| is_rival(&it));
            let is_overtaken = writes[..at].iter().any(|it| it.has_overtaken(second));
            let has_clash = is_beaten || is_overtaken || !beaten.is_empty();
            let Some(write) = second.name.filter(|_| has_clash) else { continue };
            let in_force = writes[..=at].iter().filter(|it| !it.is_undone);
            let highest = in_force.map(|it| it.timestamp).fold(second.timestamp, Timestamp::max);
            let settles = |later: &KeptWrite| later.can_settle() && later.timestamp.beats(highest);
            // A folder sends its deletes first, so its own later one may be earlier in the log.
            let is_withdrawn = !is_beaten && end.is_some_and(|it| it.name.is_some());
            let losers = beaten.into_iter().chain(is_beaten.then_some(second));
            let overruled = |it: &KeptWrite| {
                Some(Overruled { write: it.name?, is_held: it.capture.as_ref()?.is_held })
            };
            let KeptWrite { logged_unix_ms, slot, .. } = *second;
            let has_lost = highest > second.timestamp;
            all.push(Clash {
                conflict: Conflict {
                    id: id.into(),
                    write,
                    logged_unix_ms,
                    has_lost,
                    slot,
                    highest,
                },
                is_open: !is_withdrawn && !writes[at + 1..].iter().any(settles),
                losers: losers.filter_map(overruled).collect(),
            });
        }
    }
    all
}

impl KeptWrite {
    /// Whether it is the back office's, and beats an `add` which a restore may have lost.
    fn has_overtaken(&self, add: &KeptWrite) -> bool {
        (1..=self.floor).contains(&add.timestamp.time)
            && self.timestamp > add.timestamp
            && self.can_settle()
    }
}

fn differ(a: &KeptWrite, b: &KeptWrite) -> bool {
    let stream = |add: &KeptWrite| add.name.map(|name| name.stream);
    let content = |add: &KeptWrite| add.capture.as_ref().map(|it| it.content_hash);
    stream(a) != stream(b) && content(a) != content(b)
}

impl Replay {
    /// Compares a device's adds with those of its name's other folders, from where it last `asked` on.
    /// The folder has `own` streams, each up to a number.
    pub async fn compare_adds(
        &self,
        (device, region): (&str, &str),
        own: &BTreeMap<StreamId, u64>,
        asked: Compared,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Comparison> {
        let state = head.state.devices.get(device);
        let recent = state.map_or(&[][..], |it| &it.recent);
        let is_own =
            |(id, stream): &&(StreamId, Stream)| own.get(id).copied() >= stream.logged.last();
        let oldest_own = recent.iter().find(|(id, _)| own.contains_key(id));
        let (after, known_twin) = match asked.through {
            Some(through) => (through, asked.twin_slot),
            None if asked.twin_slot > 0 => (0, head.slot),
            // The streams that a lone folder has let go of are older than those that it has.
            None => (oldest_own.map_or(head.slot, |(_, it)| it.last_slot.saturating_sub(1)), 0),
        };
        let others = recent.iter().filter(|it| !is_own(it)).map(|(_, it)| it.last_slot);
        let mut twin_slot = others.filter(|&slot| slot > after).fold(known_twin, u64::max);
        if twin_slot > 0 && twin_slot < *self.kept_slots(head).await?.start() {
            twin_slot = 0;
        }
        let mut comparison = Comparison {
            region: region.into(),
            compared: Compared { through: Some(head.slot), twin_slot },
            ..Comparison::default()
        };
        let has_written = oldest_own.is_some() || state.is_some_and(|it| it.archive_slot > 0);
        if twin_slot == 0 || !has_written || head.state.last_write_slot(device) <= Some(after) {
            return Ok(comparison);
        }
        let found = self.clashes_after(after, Some(device), head, published).await;
        let (mut found, mut through) = found.map_err(overtaken)?;
        through = found.get(CLASHES_IN_REPLY).map_or(through, |it| it.conflict.slot);
        found.retain(|it| it.conflict.slot <= through);
        (comparison.compared.through, comparison.has_more) = (Some(through), through < head.slot);
        for Clash { conflict: Conflict { id, write, has_lost, .. }, is_open, losers } in found {
            comparison.overruled.extend(losers);
            if let Some((_, key)) = split_capture_id(&id).filter(|_| is_open) {
                let (key, region) = (key.into(), region.into());
                comparison.conflicts.push(v2::Conflict { write, key, region, has_lost });
            }
        }
        Ok(comparison)
    }

    /// Every clash in the kept slots, settled or not. Each slot is searched once, whichever node is asked.
    pub(super) async fn all_clashes(
        &self,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<Noted>> {
        let (log, store) = (&self.region.log, &self.region.context.store);
        let (path, kept) =
            (self.region.folder.clone().join("ids").join("clashes"), self.kept_slots(head).await?);
        let mut searched = match store.get_value::<Searched>(&path).await {
            Ok(Some(it)) if it.slot >= *kept.start() && self.is_in_log(&it).await? => it,
            Ok(_) | Err(Error::Damaged(_)) => Searched::default(),
            Err(error) => return Err(error),
        };
        searched.clashes.retain(|(slot, ..)| slot >= kept.start());
        let mut noted_slot = searched.slot;
        while searched.slot < head.slot {
            let (found, through) = self.clashes_after(searched.slot, None, head, published).await?;
            searched.clashes.extend(found.into_iter().map(|Clash { conflict: it, .. }| {
                (it.slot, Fingerprint::of(&it.id), Digest::of(it.id.as_bytes()))
            }));
            searched.slot = through;
            if through >= noted_slot + SLOTS_WORTH_NOTING {
                (searched.digest, noted_slot) = (log.digest_of(through).await?, through);
                if let Err(error) = store.put_value(&path, &searched).await {
                    tracing::warn!(%error, "the next list of conflicts has to search these slots again");
                    noted_slot = head.slot;
                }
            }
        }
        searched.clashes.retain(|(slot, ..)| *slot <= head.slot);
        Ok(searched.clashes)
    }

    async fn is_in_log(&self, searched: &Searched) -> Result<bool> {
        let is_logged = searched.slot <= self.region.seen().await?.slot;
        Ok(is_logged && self.region.log.digest_of(searched.slot).await? == searched.digest)
    }

    /// The first clashes whose second adds follow the slot `after`, in the log's order. Then the last
    /// slot that was searched.
    async fn clashes_after(
        &self,
        after: u64,
        device: Option<&str>,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<(Vec<Clash>, u64)> {
        let (mut repeated, mut through) =
            self.repeated_ids(self.kept_slots(head).await?, after).await?;
        let mut ids = 0;
        let is_full = |(count, (_, more)): &(usize, (&u64, &BTreeSet<_>))| {
            let is_full = *count == SLOTS_IN_STEP || ids >= IDS_IN_STEP;
            ids += more.len();
            is_full
        };
        if let Some((_, (&next, _))) = repeated.iter().enumerate().find(is_full) {
            repeated.split_off(&next);
            through = next - 1;
        }
        let ids = self.added_ids(repeated, device).await?;
        let mut histories = self.comparable(&ids, head, published).await?;
        histories.by_id.retain(|id, writes| !clashes(id, writes).is_empty());
        histories.add_imports(published).await?;
        let all = histories.by_id.iter().flat_map(|(id, writes)| clashes(id, writes));
        let mut all =
            Vec::from_iter(all.filter(|it| (after + 1..=through).contains(&it.conflict.slot)));
        all.sort_by_key(|it| it.conflict.slot);
        Ok((all, through))
    }

    /// The kept writes to `ids`, with their contents' hashes.
    ///
    /// A held add may outlast the delete that went ahead of it. It is left out then, or it would seem
    /// to clash with its correction.
    pub(super) async fn comparable(
        &self,
        ids: &BTreeSet<String>,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Histories> {
        let kept = self.kept_slots(head).await?;
        let mut all = self.histories(ids, kept.clone(), Unpack::Hashes, usize::MAX).await?;
        if *kept.start() <= head.state.deleted_slot.max(1) {
            // If an id has had nothing else, the back office can only have meant that very add.
            for writes in all.by_id.values_mut() {
                if writes.iter().filter(|it| it.floor == 0).count() == 1 {
                    writes.iter_mut().for_each(|it| it.floor = 0);
                }
            }
        }
        let mut doubted = Vec::from_iter(all.by_id.keys().filter(|_| *kept.start() > 1).cloned());
        while !doubted.is_empty() {
            let lowest = |id: String| {
                let writes = &all.by_id[&id];
                let is_held = |it: &KeptWrite| it.capture.as_ref().is_some_and(|it| it.is_held);
                let is_doubted = writes.iter().all(is_held) && !clashes(&id, writes).is_empty();
                Some((id, writes.iter().map(|it| it.timestamp).min().filter(|_| is_doubted)?))
            };
            let lowest = BTreeMap::from_iter(doubted.into_iter().filter_map(lowest));
            if lowest.is_empty() {
                break;
            }
            // Whatever has left the log was published before.
            doubted = published.clone().beaten(0, lowest.clone().into_iter().collect()).await?;
            for id in &doubted {
                let writes = all.by_id.entry(id.clone()).or_default();
                writes.retain(|it| it.timestamp > lowest[id]);
            }
        }
        Ok(all)
    }
}
