//! What the index lists for a slot, and which ids it lists more than once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_store::Result;
use cellsync_store::log::Slot;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Fingerprint, MAX_SEGMENT_IDS, PARALLEL_READS, Span, is_capture_id, spans};
use crate::entry::{Entry, Op};
use crate::id_writes::listed_ids;
use crate::{Act, Replay};

/// The segments that a pass over the index holds at once.
const SEGMENTS_AHEAD: usize = 16;

/// Some fingerprints for each of some slots.
pub type IdsBySlot = BTreeMap<u64, BTreeSet<Fingerprint>>;

/// A span's last slot, and its segment's ids.
type Listed = (u64, Arc<[(Fingerprint, u16)]>);

impl Replay {
    /// One for each write of a slot to a capture's id, or else for the whole region, in rising order.
    pub(super) async fn fingerprints(&self, slot: Arc<Slot<Entry>>) -> Result<Vec<Fingerprint>> {
        let mut all = Vec::from_iter(slot.entry.ops.iter().filter_map(listed_ids).flatten());
        let unlisted = self.region.acts_by_op(&slot, |_, op| listed_ids(op).is_none()).await?;
        let of_capture = |id: &str| is_capture_id(id).then(|| Fingerprint::of(id));
        for act in unlisted.into_iter().flatten() {
            match act {
                Act::Upload(run) => all.extend(run.writes.iter().map(|w| Fingerprint::of(&w.id))),
                Act::Upsert(record) => all.extend(of_capture(&record.id)),
                Act::Patch { id, .. } => all.extend(of_capture(&id)),
                Act::Remove(removal) => all.extend(of_capture(&removal.id)),
                Act::Import(_) | Act::Rollback { .. } | Act::DeleteRegion => {
                    all.push(Fingerprint::WHOLE_REGION)
                }
                _ => {}
            }
        }
        all.sort_unstable();
        Ok(all)
    }

    /// The writes in the `kept` slots after `after` whose fingerprints an earlier one has too. It may
    /// stop short of the last slot, and says up to which it has looked.
    pub(crate) async fn repeated_ids(
        &self,
        kept: RangeInclusive<u64>,
        after: u64,
    ) -> Result<(IdsBySlot, u64)> {
        let (first, mut all) = (*kept.start(), Vec::from_iter(spans(kept.clone())));
        all.reverse();
        let (mut new, mut through) = (Vec::new(), *kept.end());
        let mut segments = self.listed_in(all.iter().copied().filter(|it| it.last > after), first);
        while let Some((last, ids)) = segments.try_next().await? {
            new.extend(ids.iter().filter(|it| last - u64::from(it.1) > after).map(|it| it.0));
            if new.len() >= MAX_SEGMENT_IDS {
                through = last;
                break;
            }
        }
        drop(segments);
        let host = &self.region.context.host;
        let sort = move || {
            new.sort_unstable();
            new.dedup();
            (vec![false; new.len()], new, IdsBySlot::new())
        };
        let mut state = host.offload(sort).await;
        let mut segments = self.listed_in(all.into_iter(), first);
        while !state.1.is_empty()
            && let Some((last, ids)) = segments.try_next().await?.filter(|it| it.0 <= through)
        {
            let (mut is_seen, new, mut repeated) = state;
            let search = move || {
                // A segment has its newest slot first.
                for &(id, back) in ids.iter().rev() {
                    let slot = last - u64::from(back);
                    if let Ok(at) = new.binary_search(&id)
                        && slot >= first
                        && std::mem::replace(&mut is_seen[at], true)
                        && slot > after
                    {
                        repeated.entry(slot).or_default().insert(id);
                    }
                }
                (is_seen, new, repeated)
            };
            state = host.offload(search).await;
        }
        Ok((state.2, through))
    }

    /// The segments of some spans, in their order, with the parts of any that is split.
    fn listed_in(
        &self,
        spans: impl Iterator<Item = Span>,
        floor: u64,
    ) -> BoxStream<'_, Result<Listed>> {
        let load = move |span: Span| async move {
            Result::Ok(match self.cached_ids(span, floor).await? {
                Some(ids) => stream::iter([Ok((span.last, ids))]).boxed(),
                None => self.listed_in(Vec::from_iter(span.parts(floor)).into_iter().rev(), floor),
            })
        };
        stream::iter(Vec::from_iter(spans)).map(load).buffered(SEGMENTS_AHEAD).try_flatten().boxed()
    }

    /// The ids with these fingerprints that these slots add, for one `device` or for all.
    pub(crate) async fn added_ids(
        &self,
        slots: IdsBySlot,
        device: Option<&str>,
    ) -> Result<BTreeSet<String>> {
        let read = |(number, wanted): (u64, BTreeSet<Fingerprint>)| async move {
            let may_add = |op: &Op| {
                let upload = op.upload().filter(|it| device.is_none_or(|name| it.device == name));
                upload.is_some_and(|it| it.adds() > 0)
                    && listed_ids(op).is_none_or(|mut ids| ids.any(|id| wanted.contains(&id)))
            };
            let slot = self.slot(number).await?;
            let _room = self.room_for(&slot, may_add).await;
            let mut ids = BTreeSet::new();
            for act in
                self.region.acts_by_op(&slot, |_, op| may_add(op)).await?.into_iter().flatten()
            {
                let Act::Upload(run) = act else { continue };
                let adds = run.writes.into_iter().filter(|it| it.is_add).map(|it| it.id);
                ids.extend(adds.filter(|id| wanted.contains(&Fingerprint::of(id))));
            }
            Result::Ok(ids)
        };
        let reads = Vec::from_iter(slots.into_iter().map(read));
        stream::iter(reads).buffered(PARALLEL_READS).try_concat().await
    }
}
