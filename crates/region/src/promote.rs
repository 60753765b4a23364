//! Making records of held captures.
//!
//! The ids are [looked up](super::live_captures) first, and the slots that came meanwhile are
//! checked as part of the commit, which holds only if it wins the very next slot. So no delete can
//! come between the check and the promotion. A record keeps its add's timestamp, so a delete that
//! arrives later still ends it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_protocol::v2::Timestamp;
use cellsync_protocol::{Digest, split_capture_id};
use cellsync_store::{Error, Result};
use futures::future::OptionFuture;
use futures::{FutureExt, TryFutureExt};

use super::history::RawRecord;
use super::id_index::is_capture_id;
use super::live_captures::{Found, Held, Reach};
use super::retention::overtaken;
use super::{Batch, Cursor, Head, Order, Replay, Ticket, Write};

/// How many ids one search looks for. It holds their vectors.
const IDS_AT_ONCE: usize = 10_000;

/// Which capture each id of a promotion means.
pub enum Choice {
    /// Those with these ids and orders.
    Named(BTreeSet<(String, Order)>),
    /// Its last before the cursor.
    Before(Cursor),
    /// Its only one. An id that [has had several](super::replaced) is skipped.
    Sole,
}

impl Choice {
    fn cursor(&self) -> Option<Cursor> {
        if let Choice::Before(cursor) = self { Some(*cursor) } else { None }
    }
}

/// What a promotion did. Each id that was asked for is in one of the lists, once.
#[derive(Debug)]
pub struct Promotion {
    pub version: u64,
    pub promoted: Vec<String>,
    pub skipped: Vec<String>,
}

/// What the publisher knows of a region's ids, and a search of its log doesn't find.
#[async_trait::async_trait]
pub trait PublishedIds: Send + Sync {
    /// Those of these ids of captures in sync format 1 that the import which made `version` wrote.
    async fn imported(self: Arc<Self>, version: u64, ids: Vec<String>) -> Result<Vec<String>>;

    /// The rows of an import's `parts` that have these ids.
    async fn imported_records(&self, parts: &[Digest], ids: &[&str]) -> Result<Vec<RawRecord>>;

    /// The ids of those of `adds` that a record or a tombstone beats, at `version` or later.
    async fn beaten(
        self: Arc<Self>,
        version: u64,
        adds: Vec<(String, Timestamp)>,
    ) -> Result<Vec<String>>;
}

/// A change whose ids depend on the slots that come before its own.
#[async_trait::async_trait]
pub trait PendingChange: Send + Sync {
    /// The change that it comes to directly after `head`.
    async fn after(&self, head: &Head) -> Result<Write>;
}

/// A promotion that waits for its commit.
struct PendingPromotion {
    replay: Replay,
    ticket: Ticket,
    ids: BTreeSet<String>,
    reach: Reach,
    /// The last slot that `found` covers.
    checked_slot: u64,
    found: Found,
}

#[async_trait::async_trait]
impl PendingChange for PendingPromotion {
    async fn after(&self, head: &Head) -> Result<Write> {
        if head.slot < self.checked_slot {
            return Err(Error::Unavailable("the store has lost the end of a log".into()));
        }
        let (mut live, unchecked) =
            (Vec::from_iter(self.found.live()), self.checked_slot + 1..=head.slot);
        if !unchecked.is_empty() && head.state.answered(self.ticket.request).is_none() {
            let newer = self.replay.find_captures(&self.ids, self.reach, unchecked).await?;
            if head.state.deleted_slot > self.checked_slot {
                return Err(Error::Conflict("the region was deleted meanwhile".into()));
            }
            if newer.last_rollback.is_some() || !newer.imports.is_empty() {
                return Err(Error::Unavailable("an import or a rollback came meanwhile".into()));
            }
            // A slot that was collected unread may have had a delete.
            if self.replay.region.log.floor().await? > self.checked_slot + 1 {
                return Err(self.replay.region.log.expired(self.checked_slot + 1));
            }
            live.retain(|(held, timestamp)| {
                !newer.highest.get(&held.record.id).is_some_and(|it| it.timestamp.beats(*timestamp))
            });
        }
        let batch = Batch::of_upserts(live.iter().map(|(held, _)| held.record.clone()));
        let timestamps = live.iter().map(|(held, timestamp)| (held.record.id.clone(), *timestamp));
        Ok(Write::Change(self.ticket, batch.keeping(timestamps)))
    }
}

impl Replay {
    /// Makes records of those of `ids` that are live held captures and fit the `choice`, as one version.
    ///
    /// The region's head must have been read since the request arrived.
    pub async fn promote(
        &self,
        ticket: Ticket,
        ids: Vec<String>,
        choice: Choice,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Promotion> {
        let (wanted, cursor) = (capture_ids(&ids), choice.cursor());
        let head = self.region.seen().await?;
        // That refuses a cursor of another history.
        let check_cursor = OptionFuture::from(cursor.map(|_| self.resume(&head, cursor)));
        let look_up = async {
            match self.look_up(head.clone(), &wanted, &choice).await {
                // A collection overtook the search.
                Err(Error::Gone(_)) => {
                    self.look_up(self.region.head().await?, &wanted, &choice).await
                }
                found => found,
            }
        };
        let (check_cursor, look_up) =
            (check_cursor.map(Option::transpose), look_up.map_err(overtaken));
        let (_, looked_up) = tokio::try_join!(biased; check_cursor, Box::pin(look_up))?;
        self.commit_promotion(ticket, ids, cursor, looked_up, published).await.map_err(overtaken)
    }

    async fn commit_promotion(
        &self,
        ticket: Ticket,
        ids: Vec<String>,
        cursor: Option<Cursor>,
        (head, mut found): (Head, Found),
        published: &Arc<impl PublishedIds>,
    ) -> Result<Promotion> {
        drop_beaten(&head, &mut found, published).await?;
        let (replay, checked_slot) = (self.clone(), head.slot);
        let reach = Reach::of(&head, cursor);
        let pending =
            PendingPromotion { replay, ticket, ids: capture_ids(&ids), reach, checked_slot, found };
        let head = self.region.submit(Write::Pending(Box::new(pending))).await?.head;

        // From the log, because an earlier copy of the request may be what took effect.
        let answered = head.state.answered(ticket.request).ok_or_else(forgotten)?;
        self.promotion_in(answered.slot, answered.version, ids).await
    }

    /// The answer to a promotion or a [conditional change](super::conditional) of `ids` that was logged in `slot`, and made `version`.
    pub async fn promotion_in(
        &self,
        slot: u64,
        version: u64,
        mut ids: Vec<String>,
    ) -> Result<Promotion> {
        let slot = self.slot(slot).await?;
        let bodies = self.region.bodies(&slot, &slot.entry.sources(false)).await?;
        let mut upserted = BTreeSet::new();
        for change in Batch::decode(bodies.first().ok_or_else(forgotten)?)? {
            upserted.extend(change.id().map(String::from));
        }
        let mut seen = BTreeSet::new();
        ids.retain(|id| seen.insert(id.clone()));
        let (promoted, skipped) = ids.into_iter().partition(|id| upserted.contains(id));
        Ok(Promotion { version, promoted, skipped })
    }

    /// Those of `ids` that are live held captures at `head`, and were logged after the slot `after`.
    pub async fn live_among(
        &self,
        ids: &[String],
        after: u64,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<String>> {
        let (first, mut live) = (head.state.deleted_slot.max(after + 1), Vec::new());
        if !head.state.may_hold_captures_from(first) {
            return Ok(live);
        }
        for ids in ids.chunks(IDS_AT_ONCE) {
            let (ids, reach) = (capture_ids(ids), Reach::of(head, None));
            let mut found =
                self.find_captures(&ids, reach, first..=head.slot).await.map_err(overtaken)?;
            drop_beaten(head, &mut found, published).await?;
            live.extend(found.live().map(|(held, _)| held.record.id.clone()));
        }
        Ok(live)
    }

    async fn look_up(
        &self,
        head: Head,
        ids: &BTreeSet<String>,
        choice: &Choice,
    ) -> Result<(Head, Found)> {
        let (reach, slots) =
            (Reach::of(&head, choice.cursor()), head.state.deleted_slot..=head.slot);
        let mut found = self.find_captures(ids, reach, slots).await?;
        match choice {
            Choice::Named(named) => found.highest.retain(|id, write| {
                write.held.as_ref().is_some_and(|held| named.contains(&(id.clone(), held.order)))
            }),
            Choice::Before(_) => found.drop_followed(),
            Choice::Sole => self.drop_replacements(&head, &mut found).await?,
        }
        Ok((head, found))
    }
}

/// Takes those captures out of `found` that an import has overwritten, or that lose to a write which
/// was logged before them.
pub(super) async fn drop_beaten(
    head: &Head,
    found: &mut Found,
    published: &Arc<impl PublishedIds>,
) -> Result<()> {
    for version in found.imports.clone() {
        let earlier = found.live().filter(|(held, it)| held.version < version && it.is_of_cloud());
        let earlier = earlier.map(|(held, _)| held.record.id.clone()).collect();
        for id in published.clone().imported(version, earlier).await? {
            found.highest.remove(&id);
        }
    }
    // While a device's highest time is 0, its writes keep the log's order.
    let is_stamped = |(held, timestamp): &(&Held, Timestamp)| {
        let device = split_capture_id(&held.record.id).map(|(device, _)| device);
        *timestamp != Timestamp::NONE || device.is_some_and(|it| head.state.highest_time(it) > 0)
    };
    let stamped = Vec::from_iter(found.live().filter(is_stamped));
    let Some(logged) = stamped.iter().map(|(held, _)| held.version).max() else { return Ok(()) };
    let later = found.imports.first().copied().max(found.last_rollback).unwrap_or(0);
    let adds = stamped.iter().map(|(held, timestamp)| (held.record.id.clone(), *timestamp));
    for id in published.clone().beaten(logged.max(later), adds.collect()).await? {
        found.highest.remove(&id);
    }
    Ok(())
}

pub(super) fn capture_ids(ids: &[String]) -> BTreeSet<String> {
    ids.iter().filter(|id| is_capture_id(id)).cloned().collect()
}

fn forgotten() -> Error {
    Error::Unavailable("the write's outcome is no longer known".into())
}
