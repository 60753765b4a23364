//! A folder's check: which of its writes have met one that it didn't know of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_store::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Conflict, PARALLEL_OBJECTS};
use crate::id_writes::{KeptWrite, Unpack};
use crate::retention::overtaken;
use crate::{Head, PublishedIds, Replay};

/// What is known of the folder that asks.
pub struct Folder<'a> {
    /// Its writes beat all of its name's up to this slot.
    pub accounted_slot: u64,
    /// It had downloaded this version before it made them. Unlike a slot, that outlasts a restore.
    pub known_version: u64,
    /// The last of its writes in each of its streams.
    pub own: &'a BTreeMap<StreamId, u64>,
    /// The back office's writes up to this time stand for what a restore has lost.
    pub time_floor: u64,
    /// Its writes from before it heard of that restore, which the back office may never have known of.
    pub unheard: &'a [WriteId],
    /// The back office knew of its deletes up to this time, as other regions had them.
    pub deletes_elsewhere: u64,
    /// Whether it gets no receipts from the region.
    pub has_left: bool,
}

/// A folder's highest write to an id, and what that has met.
struct Meeting<'a> {
    own: &'a KeptWrite,
    /// The highest of the others.
    met: Option<&'a KeptWrite>,
    /// If the log has no other write to the id, the back office's beat its own by right up to this time.
    alone_up_to: Option<u64>,
}

impl Folder<'_> {
    fn has_made(&self, write: &KeptWrite) -> bool {
        write.name.is_some_and(|name| self.own.get(&name.stream) >= Some(&name.seq))
    }

    fn has_downloaded(&self, write: &KeptWrite) -> bool {
        // A held add makes no version, so it may have followed the one that it has.
        let is_held = write.capture.as_ref().is_some_and(|it| it.is_held);
        write.version + u64::from(is_held) <= self.known_version
    }

    /// The `writes` to an id are in the log's order.
    fn meeting<'a>(&self, writes: &'a [KeptWrite]) -> Option<Meeting<'a>> {
        let own = writes.iter().filter(|it| self.has_made(it)).max_by_key(|it| it.timestamp)?;
        let is_unheard = own.name.is_some_and(|name| self.unheard.contains(&name));
        let (earlier, later) = writes.split_at(writes.iter().rposition(|it| self.has_made(it))?);
        // A repeat stands for a write that came before the resend.
        let others = earlier.iter().chain(later.iter().filter(|it| it.is_repeat && is_unheard));
        let others = others.filter(|it| !it.is_undone && !self.has_made(it));
        let is_unknown = |it: &KeptWrite| it.timestamp > own.timestamp || !self.has_downloaded(it);
        let rivals = others.clone().filter(|it| it.name.is_some() && is_unknown(it));

        let may_follow_move = own.is_delete() && rivals.clone().next().is_none();
        let by_right = [(!is_unheard, self.time_floor), (may_follow_move, self.deletes_elsewhere)];
        let by_right = by_right.into_iter().filter(|it| it.0).map(|it| it.1).fold(0, u64::max);
        let office = others.filter(|it| match it.timestamp > own.timestamp {
            _ if it.name.is_some() => false,
            true => it.timestamp.time > by_right,
            // A folder's write is meant to beat the back office's, unless it may be a resend.
            false => is_unheard && !it.is_promotion && is_unknown(it),
        });
        let met = rivals.chain(office).max_by_key(|it| it.timestamp);
        let is_alone = writes.iter().all(|it| it.is_undone || self.has_made(it));
        Some(Meeting {
            own,
            // Two deletes agree.
            met: met.filter(|met| !met.is_delete() || !own.is_delete()),
            alone_up_to: is_alone.then_some(by_right),
        })
    }
}

impl Replay {
    /// The conflicts of a `folder`'s writes to `ids`, once they are stored.
    pub async fn find_conflicts(
        &self,
        ids: &BTreeSet<String>,
        folder: &Folder<'_>,
        head: &Head,
        published: &Arc<impl PublishedIds>,
    ) -> Result<Vec<Conflict>> {
        if ids.is_empty() || folder.accounted_slot >= head.slot {
            return Ok(Vec::new());
        }
        let (first, kept) = (folder.accounted_slot + 1, self.kept_slots(head).await?);
        let histories =
            self.histories(ids, first.max(*kept.start())..=head.slot, Unpack::Nothing, usize::MAX);
        let mut histories = histories.await.map_err(overtaken)?;
        histories.add_imports(published).await?;
        let meetings =
            histories.by_id.iter().filter_map(|(id, it)| Some((id, folder.meeting(it)?)));
        let meetings = Vec::from_iter(meetings);

        // The publisher also knows the winners that the log has forgotten.
        let just_above = meetings.iter().filter_map(|(id, Meeting { own, alone_up_to, .. })| {
            Some(((*id).clone(), Timestamp::of_cloud(own.timestamp.time.max((*alone_up_to)?))))
        });
        let (just_above, mut beaten) = (Vec::from_iter(just_above), BTreeSet::new());
        if (folder.has_left || first < *kept.start()) && !just_above.is_empty() {
            beaten.extend(published.clone().beaten(head.state.version, just_above).await?);
        }
        let conflict = |(id, Meeting { own, met, .. }): (&String, Meeting<'_>)| {
            let (KeptWrite { timestamp, logged_unix_ms, slot, .. }, write) = (own, own.name?);
            let (timestamp, is_beaten) = (*timestamp, beaten.contains(id));
            let highest = met.map(|it| it.timestamp).or(is_beaten.then_some(timestamp))?;
            Some(Conflict {
                id: id.clone(),
                write,
                logged_unix_ms: *logged_unix_ms,
                has_lost: is_beaten || highest > timestamp,
                slot: *slot,
                highest: highest.max(timestamp),
            })
        };
        let conflicts = Vec::from_iter(meetings.into_iter().filter_map(conflict));
        let puts = Vec::from_iter(conflicts.iter().map(|it| self.region.store_conflict(it)));
        stream::iter(puts).buffer_unordered(PARALLEL_OBJECTS).try_collect::<()>().await?;
        Ok(conflicts)
    }
}
