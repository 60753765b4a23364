//! Reading the bulk of a slot's writes, wherever it lies.
//!
//! It is in the slot's own body, or in [objects of uploads](crate::uploads). Those hold other
//! regions' records too, and so must go on time. A slot that outlasts them gets an *attachment*
//! first: a copy of all that it refers to there, in order.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_store::log::{Piece, Slot};
use cellsync_store::{Error, Result, stored};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutPayload;
use parking_lot::Mutex;

use super::entry::Entry;
use super::retention::may_hold_unacknowledged;
use super::{Region, Write};
use crate::uploads::ObjectName;

const PARALLEL_READS: usize = 16;

/// Where the bulk of a change or of a run is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Source {
    /// Without one, the piece is of the slot's body.
    pub object: Option<ObjectName>,
    pub piece: Piece,
}

impl Region {
    /// The bytes of some of a slot's `sources`, given in order, each checked against its digest.
    pub(super) async fn bodies(
        &self,
        slot: &Slot<Entry>,
        sources: &[Source],
    ) -> Result<Vec<Bytes>> {
        let own = sources.iter().filter(|source| source.object.is_none());
        let own: Vec<Piece> = own.map(|source| source.piece).collect();
        let shared = in_objects(sources).map(|(object, piece)| self.uploaded(slot, object, piece));
        let shared = stream::iter(Vec::from_iter(shared)).buffered(PARALLEL_READS).try_collect();
        let (own, shared): (_, Vec<Bytes>) =
            tokio::try_join!(biased; self.log.pieces(slot, &own), shared)?;
        let (mut own, mut shared) = (own.into_iter(), shared.into_iter());
        let next =
            |source: &Source| if source.object.is_some() { shared.next() } else { own.next() };
        Ok(sources.iter().filter_map(next).collect())
    }

    /// Checks all that a slot refers to in objects of uploads, and keeps none of it in memory.
    pub(super) async fn verify_uploads(&self, slot: &Slot<Entry>) -> Result<()> {
        for (object, piece) in in_objects(&slot.entry.sources(true)) {
            self.uploaded(slot, object, piece).await?;
        }
        Ok(())
    }

    /// Checks that a slot's uploads are stored. It asks for no object that has been `found` before.
    pub(super) async fn find_uploads(
        &self,
        slot: &Slot<Entry>,
        found: &Mutex<BTreeSet<ObjectName>>,
    ) -> Result<()> {
        for (object, piece) in in_objects(&slot.entry.sources(true)) {
            if found.lock().contains(&object) {
                continue;
            }
            match self.context.store.get_range(&object.path(), 0..1).await? {
                Some(_) => _ = found.lock().insert(object),
                None => _ = self.uploaded(slot, object, piece).await?,
            }
        }
        Ok(())
    }

    /// Makes the log independent of the objects of these rising `periods`, now and for good. It returns
    /// those that must stay, as a damaged slot may have held captures in them.
    pub async fn release_uploads(self: &Arc<Self>, periods: &[u64]) -> Result<BTreeSet<u64>> {
        let mut needed = BTreeSet::new();
        let Some(&last) = periods.last() else { return Ok(needed) };
        let floor = self.log.floor().await?;
        let head = self.submit(Write::Fence { period: last, floor }).await?.head;
        for period in periods {
            let Some(slots) = head.state.upload_periods.get(period) else { continue };
            for number in floor.max(*slots.start())..=*slots.end() {
                let mut attached = self.attach_uploads(number, last).await;
                if matches!(attached, Err(Error::Damaged(_))) {
                    // The store may only have been away for a moment.
                    self.context.store.check_identity().await?;
                    attached = self.attach_uploads(number, last).await;
                }
                match attached {
                    // It has been collected meanwhile.
                    Err(Error::Gone(_)) => {}
                    Err(error @ Error::Damaged(_)) => {
                        tracing::error!(%error, "a slot's uploads can't be copied out");
                        if may_hold_unacknowledged(&head, self.acknowledged().await?, number) {
                            needed.insert(*period);
                        }
                    }
                    attached => attached?,
                }
            }
        }
        Ok(needed)
    }

    /// Gives a slot its attachment, if it refers to `period` or an earlier one.
    async fn attach_uploads(&self, number: u64, period: u64) -> Result<()> {
        let slot = &*self.log.read(number, number).await?.remove(0);
        let (store, path) = (&self.context.store, self.log.attachment(slot));
        let pieces: Vec<_> = in_objects(&slot.entry.sources(true)).collect();
        if pieces.iter().all(|(object, _)| object.period > period) {
            return Ok(());
        }
        // It is about to be the only copy, so being there isn't enough.
        let is_attached = match store.get(&path).await? {
            Some(copied) => pieces
                .iter()
                .try_fold(&copied[..], |rest, (_, piece)| {
                    let (bytes, rest) = rest.split_at_checked(piece.len as usize)?;
                    piece.is(bytes).then_some(rest)
                })
                .is_some(),
            None => {
                store.create(&path, PutPayload::from_iter(self.attachment_for(slot).await?)).await?
            }
        };
        // A rival may have made it, and then deleted the objects, while this node read them.
        if is_attached { Ok(()) } else { self.renew_attachments(number..=number).await }
    }

    /// The pieces that a slot's attachment should have, as far as they can be read.
    async fn attachment_for(&self, slot: &Slot<Entry>) -> Result<Vec<Bytes>> {
        let (store, pieces) =
            (&self.context.store, Vec::from_iter(in_objects(&slot.entry.sources(true))));
        let read = |(object, piece): (ObjectName, Piece)| async move {
            let mut bytes = self.uploaded(slot, object, piece).await;
            if matches!(bytes, Err(Error::Damaged(_))) {
                // Giving it up is for good, and the store may only have been away for a moment.
                store.check_identity().await?;
                bytes = self.uploaded(slot, object, piece).await;
            }
            match bytes {
                // Waiting wouldn't mend it, and would stop every region's erasure.
                Err(error @ Error::Damaged(_)) => {
                    tracing::error!(%error, "an upload is lost");
                    Ok(Bytes::from(vec![0; piece.len as usize]))
                }
                bytes => bytes,
            }
        };
        let copy: Vec<Bytes> =
            stream::iter(pieces).map(read).buffered(PARALLEL_READS).try_collect().await?;
        Ok(copy)
    }

    /// Mends the attachments of `slots` from the objects of uploads, before those are removed. The ones
    /// that a backup has copied may have been made from damaged objects.
    pub async fn renew_attachments(&self, slots: RangeInclusive<u64>) -> Result<()> {
        for number in self.log.floor().await?.max(*slots.start())..=*slots.end() {
            let slot = &*self.log.read(number, number).await?.remove(0);
            let (store, path) = (&self.context.store, self.log.attachment(slot));
            let (copied, mut bytes) = (store.get(&path).await?.unwrap_or_default(), Vec::new());
            let pieces = Vec::from_iter(in_objects(&slot.entry.sources(true)));
            for ((_, piece), own) in pieces.into_iter().zip(self.attachment_for(slot).await?) {
                // The backup's own object may be the damaged one.
                let theirs = copied.get(bytes.len()..bytes.len() + own.len());
                bytes.extend_from_slice(theirs.filter(|it| piece.is(it)).unwrap_or(&own));
            }
            if copied != bytes {
                store.put(&path, bytes).await?;
            }
        }
        Ok(())
    }

    /// Makes the attachment of the slot with this `number` from what a `backup` has of its uploads, and
    /// says whether that had them all.
    pub async fn mend_attachment(&self, number: u64, backup: &Region) -> Result<bool> {
        let slot = &*self.log.read(number, number).await?.remove(0);
        let mut pieces = Vec::new();
        for (object, piece) in Vec::from_iter(in_objects(&slot.entry.sources(true))) {
            match backup.uploaded(slot, object, piece).await {
                Err(Error::Damaged(_) | Error::Gone(_)) => return Ok(false),
                bytes => pieces.push(bytes?),
            }
        }
        self.context.store.put(&self.log.attachment(slot), PutPayload::from_iter(pieces)).await?;
        Ok(true)
    }

    /// A piece of an object of uploads, from there or else from the slot's attachment.
    async fn uploaded(
        &self,
        slot: &Slot<Entry>,
        object: ObjectName,
        piece: Piece,
    ) -> Result<Bytes> {
        let (store, mut path) = (&self.context.store, object.path());
        let mut bytes = store.get_range(&path, piece.range()).await?;
        if bytes.is_none() {
            let sources = slot.entry.sources(true);
            let before = in_objects(&sources).take_while(|&other| other != (object, piece));
            let offset: u64 = before.map(|(_, piece)| piece.len).sum();
            path = self.log.attachment(slot);
            bytes = store.get_range(&path, offset..offset + piece.len).await?;
        }
        match bytes {
            Some(bytes) if piece.is(&bytes) => Ok(bytes),
            Some(_) => Err(stored::damaged(&path, "fails its checksum")),
            None if slot.number < self.log.floor().await? => Err(self.log.expired(slot.number)),
            None => {
                // Once the log is closed to its period, the object may rightly have been erased.
                let fence = self.log.refresh().await.map(|head| head.state.uploads_fence);
                if fence.is_ok_and(|fence| fence < object.period) {
                    path = object.path();
                }
                let (number, log) = (slot.number, &self.folder);
                Err(stored::damaged(&path, &format!("is missing for slot {number} of {log}")))
            }
        }
    }
}

fn in_objects(sources: &[Source]) -> impl Iterator<Item = (ObjectName, Piece)> {
    sources.iter().filter_map(|source| Some((source.object?, source.piece)))
}
