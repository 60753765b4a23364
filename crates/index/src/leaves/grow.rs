//! Adding rows to a tree: one by one to the leaves that it has, or in bulk as new leaves.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::Metric;
use cellsync_kernels::signs::LANES;
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::branch::Leaf;
use super::centre::Encoder;
use super::homes::{self, Homes};
use super::points::{Points, divide, piece_len};
use super::route::Place;
use super::sheet::{self, Entry, Sheet};
use super::sprout::{Batch, LEAF_ROWS, Sprout, parts_for};
use super::tree::Tree;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::records::{Records, Row};

/// The fewest rows that are tried as new leaves.
const BULK_ROWS: usize = 4096;

/// The most codes in a tail. A longer one costs more to rewrite, and a shorter one makes its base
/// be rewritten more often.
const TAIL_CODES: usize = 2 * LANES;

/// How many of a new leaf's members are asked whether they would rather join the old leaves.
const ASKED: usize = 6;

/// How many leaves' new blobs are made side by side before they are stored. Bases take about 20 KB.
const MERGED_AT_ONCE: usize = 128;
const SPLIT_AT_ONCE: usize = 64;
/// The fewest tails that are worth another thread.
const THREAD_LEAVES: usize = 4;

/// A leaf, and the entries that it is to get.
type Arrivals = (Place, Vec<Entry>);

impl Tree {
    /// Adds live rows, and says how many went into new leaves, with no second copy.
    pub fn insert(
        &mut self,
        rows: &[Row],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<usize> {
        let mut left = Vec::new();
        if rows.len() >= BULK_ROWS || (self.branches.is_empty() && !rows.is_empty()) {
            let rivals = self.clone();
            self.plant(rows, &rivals, &mut left, records, store)?;
        } else {
            left.extend(rows);
        }
        self.house(&left, records, store)?;
        Ok(rows.len() - left.len())
    }

    /// Adds live rows to the leaves that there are.
    pub fn house(&mut self, rows: &[Row], records: &Records, store: &mut BlobStore) -> Result<()> {
        for piece in rows.chunks(piece_len(self.width())) {
            let homes = homes::of_rows(&self.branches, piece, records);
            self.scatter(piece, &homes, records, store)?;
        }
        Ok(())
    }

    /// Clusters `rows` into new leaves. Those that fit the leaves of `rivals` better are `left`.
    fn plant(
        &mut self,
        rows: &[Row],
        rivals: &Tree,
        left: &mut Vec<Row>,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let piece = piece_len(self.width());
        if rows.len() > piece {
            let parts = (3 * rows.len()).div_ceil(2 * piece).min(piece / 32);
            let groups = divide(rows, parts, self.width(), |rows| Points::of_rows(records, rows));
            return groups
                .iter()
                .try_for_each(|rows| self.plant(rows, rivals, left, records, store));
        }
        let entries: Vec<Entry> = rows.iter().map(|&row| Entry { row, first: true }).collect();
        let batch = Batch::decode(&entries, records);
        let clusters = batch.points.cluster(rows.len().div_ceil(LEAF_ROWS));
        let judge = |cluster: &Vec<usize>| {
            let sprout = batch.sprout(&self.space, cluster);
            rivals.yields_to(&sprout, cluster, &batch.points).then_some(sprout)
        };
        let sprouts: Vec<_> = clusters.par_iter().map(judge).collect();
        let mut leaves = Vec::new();
        for (sprout, cluster) in sprouts.into_iter().zip(clusters) {
            match sprout {
                Some(sprout) => leaves.push(sprout.store(self, store)?),
                None => left.extend(cluster.into_iter().map(|at| rows[at])),
            }
        }
        self.add(&leaves, store)
    }

    /// Whether a new leaf suits its members about as well as this tree's leaves do. A few rows on
    /// every topic make wide leaves, which a search for one of those rows would rank too low.
    fn yields_to(&self, sprout: &Sprout, cluster: &[usize], points: &Points) -> bool {
        if self.branches.is_empty() {
            return true;
        }
        let asked = cluster.iter().step_by(cluster.len().div_ceil(ASKED));
        let asked: Vec<&[f32]> = asked.map(|&at| points.get(at)).collect();
        let mut centre = vec![0.0; self.width()];
        sprout.centre.decode(&mut centre);
        let own: f32 = asked.iter().map(|p| dense::squared_distance(Isa::best(), p, &centre)).sum();
        let rival: f32 =
            homes::find(&self.branches, &asked, false).iter().map(|h| h.distance).sum();
        // A centre has been pulled towards each of its own members.
        let unpulled = 1.0 - 1.0 / cluster.len() as f32;
        own < 1.05 * rival * unpulled * unpulled
    }

    /// Adds each of `rows` to its homes. Leaves that they outgrow are made anew.
    pub fn scatter(
        &mut self,
        rows: &[Row],
        homes: &[Homes],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let mut arrivals: BTreeMap<Place, Vec<Entry>> = BTreeMap::new();
        let mut outgrown = BTreeSet::new();
        for (&row, homes) in rows.iter().zip(homes) {
            // Under dot a leaf is ranked by its radius, so a member far beyond that would be missed.
            let spread = self.leaf(homes.first).centre.shape.spread;
            if self.space.metric() == Metric::Dot && homes.distance > 1.5 * spread {
                outgrown.insert(homes.first);
            }
            for (place, first) in homes.places().zip([true, false]) {
                arrivals.entry(place).or_default().push(Entry { row, first });
            }
        }
        let arrivals = Vec::from_iter(arrivals);
        self.merge(&arrivals, records, store)?;
        for &(place, _) in &arrivals {
            let sheets = self.leaf(place).sheets(self.width());
            let firsts = sheets.iter().map(Sheet::firsts).sum();
            if parts_for(firsts, sheets.iter().map(|sheet| sheet.rows.len()).sum()) > 1 {
                outgrown.insert(place);
            }
        }
        self.split(&Vec::from_iter(outgrown), records, store)
    }

    /// Puts fresh entries in their leaves' tails, or with those in the bases. A leaf that gets none
    /// becomes one base. Whatever is written again loses its dead entries.
    pub fn merge(
        &mut self,
        arrivals: &[Arrivals],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        arrivals.chunks(MERGED_AT_ONCE).try_for_each(|some| self.merge_some(some, records, store))
    }

    fn merge_some(
        &mut self,
        arrivals: &[Arrivals],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let mut olds = Vec::with_capacity(arrivals.len());
        for (place, fresh) in arrivals {
            let tail = self.checked(*place, Leaf::TAIL, store)?;
            let fits = Sheet::new(&tail, self.width()).rows.len() + fresh.len() <= TAIL_CODES;
            olds.push(match fits && !fresh.is_empty() {
                true => (Leaf::TAIL, [Bytes::new(), tail]),
                false => (Leaf::BASE, [self.checked(*place, Leaf::BASE, store)?, tail]),
            });
        }
        let pairs = arrivals.par_iter().zip(&olds).with_min_len(THREAD_LEAVES);
        let blobs: Vec<_> = pairs
            .map(|((place, fresh), (_, old))| self.merged(*place, old, fresh, records))
            .collect();
        for (((place, _), (which, _)), blob) in arrivals.iter().zip(olds).zip(blobs) {
            self.put(*place, which, &blob, store)?;
            if which == Leaf::BASE {
                self.put(*place, Leaf::TAIL, &[], store)?;
            }
        }
        Ok(())
    }

    fn merged(
        &self,
        place: Place,
        old: &[Bytes; 2],
        fresh: &[Entry],
        records: &Records,
    ) -> Vec<u8> {
        let mut encoder = Encoder::new(&self.leaf(place).centre, self.width(), self.space.metric());
        let old = old.each_ref().map(|blob| Sheet::new(blob, self.width()));
        let live = |row| records.is_live(row);
        let points = Batch::decode(fresh, records).points;
        sheet::write(
            self.width(),
            &old,
            live,
            &mut encoder,
            fresh.iter().copied().zip(points.iter()),
        )
    }

    /// The live entries of a leaf.
    pub fn entries(
        &mut self,
        place: Place,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for which in [Leaf::BASE, Leaf::TAIL] {
            let blob = self.checked(place, which, store)?;
            let all = Sheet::new(&blob, self.width()).entries();
            entries.extend(all.filter(|entry| records.is_live(entry.row)));
        }
        Ok(entries)
    }

    /// Replaces leaves, whose `places` rise, by as many as their entries need.
    fn split(&mut self, places: &[Place], records: &Records, store: &mut BlobStore) -> Result<()> {
        let mut fresh: BTreeMap<u32, Vec<Leaf>> = BTreeMap::new();
        let mut evicted = Vec::new();
        for some in places.chunks(SPLIT_AT_ONCE) {
            let entries =
                some.iter().map(|&place| Ok((place, self.entries(place, records, store)?)));
            let entries = entries.collect::<Result<Vec<_>>>()?;
            let pieces = entries.par_iter().flat_map_iter(|(place, entries)| {
                entries.chunks(piece_len(self.width())).map(|entries| {
                    let (batch, old) = (Batch::decode(entries, records), &self.leaf(*place).centre);
                    (place.branch, batch.heirs(&self.space, old, &self.branches))
                })
            });
            for (branch, sprouts) in pieces.collect::<Vec<_>>() {
                for sprout in sprouts {
                    evicted.extend(&sprout.evicted);
                    fresh.entry(branch).or_default().push(sprout.store(self, store)?);
                }
            }
        }
        places.chunk_by(|a, b| a.branch == b.branch).rev().try_for_each(|gone| {
            let branch = gone[0].branch;
            self.replace(branch, gone, fresh.remove(&branch).unwrap_or_default(), store)
        })?;
        self.house(&evicted, records, store)
    }
}
