//! Giving records that tablets already hold finer codes, without holding up their deletes.
//!
//! A small region gets them at once, and so does one whose recall is too low without them. Any other gets
//! them in *slices*, each in an empty version that the region's writer logs once the last slice is paid for.
//! Slices follow the catalog, whose order no epoch, patch or rollback changes.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_codec::{Budget, Key};
use cellsync_store::{Error, Result};

use super::Draft;
use super::route::Arrivals;
use crate::recoding::{Pace, Recoding, Slice};
use crate::snapshot::{CatalogEntry, IdHash, Original};
use crate::storage::{Entry, decode};

/// A slice is made in about so many turns, and ends after the one that fills it.
const TURNS: u64 = 8;
/// The operator asks for new codes where the old ones lack about so many bits.
const LACKING_BITS: u8 = 2;

impl Draft<'_> {
    /// What fresh codes get, once so many records have arrived.
    pub(super) fn budget(&self, arriving: u64) -> Budget {
        let (codes, records) = (&self.snapshot.codes, self.metadata.count() + arriving);
        let budget = Budget::of_region(self.shared.space.dim(), records, codes.wanted_bits());
        Budget { awaited_bits: codes.wanted_bits() - codes.extra_bits, ..budget }
    }

    /// What the codes got that have yet to be replaced.
    pub(super) fn settled_budget(&self) -> Budget {
        let (codes, records) = (&self.snapshot.codes, self.metadata.count());
        Budget::of_region(self.shared.space.dim(), records, codes.extra_bits)
    }

    /// Gives fresh codes so many `extra_bits` from now on, if that is more. The records below the serial
    /// number `coded` have their codes already, and are to get new ones.
    pub(super) fn raise_bits(&mut self, extra_bits: u8, coded: u64) {
        let codes = &mut self.snapshot.codes;
        if extra_bits > codes.wanted_bits() {
            tracing::info!(region = self.region.name, extra_bits, "a region needs finer codes");
            let earlier = codes.recoding.unwrap_or_default();
            codes.recoding = Some(Recoding { next: 0, extra_bits, ..earlier });
            self.coarse_before = Some(coded);
        }
    }

    /// Replaces the codes that need no pacing: all of a small region's, and otherwise those that no tablet
    /// has yet, from the serial number `first_new` on.
    pub(super) async fn recode_at_once(&mut self, first_new: u64) -> Result<()> {
        let Some(Recoding { next: 0, extra_bits, is_asked, .. }) = self.snapshot.codes.recoding
        else {
            return Ok(());
        };
        let (count, end) = (self.metadata.count(), self.snapshot.next_serial);
        let more_bits = extra_bits - self.snapshot.codes.extra_bits;
        let more_bits = more_bits + if is_asked { LACKING_BITS } else { 0 };
        let each = self.mean_bytes() + u64::from(more_bits) * self.shared.space.width() as u64 / 8;
        let held = count.saturating_sub(end - first_new);
        let coarse_before = self.coarse_before.take();
        if held * each <= Pace::of(&self.shared.tuning).at_once_bytes {
            self.recode_rest(coarse_before.unwrap_or(end)).await
        } else {
            let unheld = first_new..coarse_before.unwrap_or(first_new);
            self.recode_serials(unheld, self.no_arrivals()).await
        }
    }

    /// Ends a recoding in this version. The records from the serial number `end` on have their finer codes.
    pub(super) async fn recode_rest(&mut self, end: u64) -> Result<()> {
        self.snapshot.codes.end_recoding(self.version);
        self.recode_serials(0..end, self.no_arrivals()).await
    }

    /// In the first version of a recoding that an operator has asked for, replaces the codes of the hard
    /// records below the serial number `end`. No trial shows what a rare kind loses while it waits.
    pub(super) async fn recode_hard_records(&mut self, end: u64) -> Result<()> {
        let codes = &self.snapshot.codes;
        if codes.recoding.is_none() || codes.asked_at != Some(self.snapshot.manifest.version) {
            return Ok(());
        }
        self.recode_serials(0..end, Arrivals { are_doubted: true, ..self.no_arrivals() }).await
    }

    /// Encodes the records with these rising `serials` again.
    pub(super) async fn recode_each(&mut self, serials: &[u128]) -> Result<()> {
        self.flush().await?;
        let (originals, mut arrivals) = (&self.snapshot.trees.originals, self.no_arrivals());
        for serials in originals.batches(&self.blobs, serials).await? {
            let originals = originals.get_many(&self.blobs, serials).await?;
            arrivals = self.add_in_place(arrivals, originals).await?;
        }
        self.encode(arrivals).await
    }

    /// Replaces the next slice of codes, if one is due.
    pub(super) async fn recode_slice(&mut self) -> Result<()> {
        let context = &self.shared.context;
        let now = self.first_made.as_ref().map_or(context.steady_unix_ms(), |it| it.unix_ms);
        let pace = Pace::of(&self.shared.tuning);
        if !self.snapshot.codes.is_slice_due(now, context) {
            return Ok(());
        }
        let mut bytes = pace.slice_bytes;
        // While originals are lost, each slice passes with no codes.
        if !self.losses.originals {
            let (before, records) =
                (self.recoded_bytes, pace.slice_bytes / self.mean_bytes().max(1));
            for _ in 0..TURNS {
                self.recode_next(records.div_ceil(TURNS).max(1) as usize).await?;
                bytes = self.recoded_bytes - before;
                if bytes >= pace.slice_bytes {
                    break;
                }
            }
        }
        let paid_unix_ms = now + pace.ms_for(bytes);
        self.snapshot.codes.last_slice = Some(Slice { version: self.version, paid_unix_ms });
        Ok(())
    }

    fn mean_bytes(&self) -> u64 {
        self.snapshot.record_bytes / self.metadata.count().max(1)
    }

    /// Encodes the next `count` records of the catalog again.
    async fn recode_next(&mut self, count: usize) -> Result<()> {
        let Some(recoding) = self.snapshot.codes.recoding else { return Ok(()) };
        self.flush().await?;
        let (trees, start) = (&self.snapshot.trees, *IdHash::with_key(Key(recoding.next)).start());
        let mut scan = trees.catalog.scan(start, self.shared.tuning.block_bytes);
        // The records that share a key stay together, so that each turn gets further.
        let (mut serials, mut last, mut next) = (Vec::new(), None, None);
        while next.is_none()
            && let Some(entries) = scan.next(&self.blobs).await?
        {
            for (id, entry) in entries {
                let key = IdHash(id).key();
                if last.replace(key) != Some(key) && serials.len() >= count {
                    next = Some(key.0);
                    break;
                }
                serials.push(u128::from(decode::<CatalogEntry>(&entry)?.serial));
            }
        }
        serials.sort_unstable();
        self.recode_each(&serials).await?;
        match next {
            Some(next) => self.snapshot.codes.recoding = Some(Recoding { next, ..recoding }),
            None => self.snapshot.codes.end_recoding(self.version),
        }
        Ok(())
    }

    /// Encodes the records with these serial numbers again, as empty `arrivals` say.
    async fn recode_serials(&mut self, serials: Range<u64>, mut arrivals: Arrivals) -> Result<()> {
        if serials.is_empty() {
            return Ok(());
        }
        self.flush().await?;
        let (originals, bytes) =
            (&self.snapshot.trees.originals, self.shared.tuning.batch_bytes / 2);
        let mut scan = originals.scan(serials.start.into(), bytes).before(serials.end.into());
        while let Some(originals) = scan.next(&self.blobs).await? {
            arrivals = self.add_in_place(arrivals, originals).await?;
        }
        self.encode(arrivals).await
    }

    /// Adds `originals` to `arrivals` in the cells that have their codes, where the encoder will meet those.
    async fn add_in_place(&self, arrivals: Arrivals, originals: Vec<Entry>) -> Result<Arrivals> {
        let with_id = |entry: Entry| Ok((IdHash::of(decode::<Original>(&entry.1)?.id).0, entry));
        let by_id: BTreeMap<u128, Entry> =
            originals.into_iter().map(with_id).collect::<Result<_>>()?;
        let ids = Vec::from_iter(by_id.keys().copied());
        let places = self.snapshot.trees.catalog.get_many(&self.blobs, &ids).await?;
        if places.len() != ids.len() {
            return Err(Error::Damaged("an original has no published record".into()));
        }
        let place = |(entry, (id, place)): (Entry, Entry)| {
            Ok((entry, decode::<CatalogEntry>(&place)?.cell, IdHash(id)))
        };
        let placed = by_id.into_values().zip(places).map(place).collect::<Result<_>>()?;
        // They don't make the region any larger.
        Ok(Arrivals { count: 0, ..arrivals.add(self.shared, placed).await? })
    }
}
