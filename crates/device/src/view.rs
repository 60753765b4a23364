//! What searches see: one immutable view, swapped by one pointer.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use cellsync_codec::Space;
use cellsync_index::{Original, Query, Snapshot};
use parking_lot::Mutex;

use crate::{Error, Found, Hit, MAX_K, Record, Result, Scope, Search};

/// Past this many replaced views, a writer frees them rather than wait for upkeep.
const MAX_REPLACED_VIEWS: usize = 256;

/// A capture that isn't in the index yet.
#[derive(Debug)]
pub struct Unindexed {
    pub number: u64,
    pub original: Original,
}

/// One region at one moment. No id is in more than one of its three parts.
#[derive(Debug)]
pub struct RegionView {
    pub name: Arc<str>,
    /// The region's records, if the device has a replica.
    pub records: Option<Snapshot>,
    /// The device's own captures, apart from the newest.
    pub captures: Snapshot,
    /// The newest.
    pub memtable: Vec<Arc<Unindexed>>,
    /// The version and epoch that the device can vouch for.
    pub version: Option<(u64, u32)>,
    pub complete: bool,
}

impl RegionView {
    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.records.iter().chain([&self.captures])
    }

    pub fn count(&self) -> u64 {
        (self.snapshots().map(Snapshot::count).sum::<usize>() + self.memtable.len()) as u64
    }

    pub fn is_complete(&self) -> bool {
        self.complete && !self.snapshots().any(Snapshot::is_damaged)
    }

    pub fn get(&self, id: &str) -> Option<Record> {
        let fresh = self.memtable.iter().map(|fresh| &fresh.original).find(|fresh| fresh.id == id);
        let payload = match fresh {
            Some(fresh) => &fresh.payload,
            None => &self.snapshots().find_map(|snapshot| snapshot.get(id))?.payload,
        };
        Some(Record {
            id: id.into(),
            region: self.name.clone(),
            payload: owned(payload),
            vector: None,
        })
    }
}

fn owned(payload: &str) -> Option<String> {
    (!payload.is_empty()).then(|| payload.to_owned())
}

/// The whole device at one moment.
#[derive(Debug, Default)]
pub struct View {
    /// By name.
    pub regions: Vec<Arc<RegionView>>,
    pub versions: Arc<BTreeMap<String, u64>>,
}

/// A hit that borrows from a view.
struct Candidate<'a> {
    distance: f32,
    region: &'a Arc<str>,
    id: &'a str,
    payload: &'a str,
}

impl View {
    pub fn count(&self) -> u64 {
        self.regions.iter().map(|region| region.count()).sum()
    }

    pub fn is_complete(&self) -> bool {
        self.regions.iter().all(|region| region.is_complete())
    }

    pub fn region(&self, name: &str) -> Option<&RegionView> {
        self.regions.iter().map(|region| &**region).find(|region| &*region.name == name)
    }

    /// The lowest estimate, leaving out indexes too small to matter.
    pub fn estimated_recall(&self) -> Option<f32> {
        let snapshots = self.regions.iter().flat_map(|region| region.snapshots());
        let large = snapshots.filter(|snapshot| snapshot.count() as u64 * 100 > self.count());
        large.filter_map(Snapshot::estimated_recall).min_by(f32::total_cmp)
    }

    pub fn search(&self, space: &Space, device: &str, search: Search<'_>) -> Result<Found> {
        let Search { vector, k, filter, scope } = search;
        if !(1..=MAX_K).contains(&k) {
            return Err(Error::Invalid(format!("k is {k}, but must be from 1 to {MAX_K}")));
        }
        let regions = match scope {
            Scope::Region(name) => {
                let position = self.regions.iter().position(|region| &*region.name == name);
                let unknown = || Error::Invalid(format!("the device has no region {name:?}"));
                std::slice::from_ref(&self.regions[position.ok_or_else(unknown)?])
            }
            _ => &self.regions[..],
        };
        let mut point = vec![0.0; space.width()];
        space.project(vector, &mut point)?;

        let (mut parts, mut names) = (Vec::new(), Vec::new());
        for region in regions {
            for snapshot in region.snapshots().filter(|part| part.count() > 0) {
                parts.push(snapshot);
                names.push(&region.name);
            }
        }
        let own = (scope == Scope::Captures)
            .then(|| filter.cloned().unwrap_or_default().owned_by(device));
        let query = Query { point: &point, k, filter: own.as_ref().or(filter) };
        let indexed = cellsync_index::search(&parts, query).hits;
        let mut best = Vec::with_capacity(k + 1);
        best.extend(indexed.iter().map(|hit| Candidate {
            distance: hit.distance,
            region: names[hit.part],
            id: &hit.record.id,
            payload: &hit.record.payload,
        }));
        for region in regions {
            for Original { id, payload, point: fresh } in
                region.memtable.iter().map(|fresh| &fresh.original)
            {
                let distance = space.distance(&point, fresh);
                let is_near = best.get(k - 1).is_none_or(|worst| distance < worst.distance);
                if is_near && filter.is_none_or(|filter| filter.matches(payload)) {
                    let rank = best.partition_point(|other| other.distance <= distance);
                    best.insert(rank, Candidate { distance, region: &region.name, id, payload });
                    best.truncate(k);
                }
            }
        }
        let hits = best.iter().map(|hit| Hit {
            id: hit.id.to_owned(),
            region: hit.region.clone(),
            score: space.score(hit.distance),
            payload: owned(hit.payload),
        });
        let complete = regions.iter().all(|region| region.is_complete());
        Ok(Found { hits: hits.collect(), versions: self.versions.clone(), complete, took_us: 0 })
    }
}

/// Holds the current view, and the replaced ones until no search reads them. So the cost of
/// unmapping their files never falls on a search.
#[derive(Debug, Default)]
pub struct ViewHandle {
    current: ArcSwap<View>,
    replaced: Mutex<Vec<Arc<View>>>,
}

impl ViewHandle {
    /// It takes no lock.
    pub fn load(&self) -> Guard<Arc<View>> {
        self.current.load()
    }

    /// Replaces one region's part of the view.
    pub fn publish(&self, region: RegionView) {
        self.change(|regions| {
            match regions.binary_search_by(|other| other.name.cmp(&region.name)) {
                Ok(position) => regions[position] = region.into(),
                Err(position) => regions.insert(position, region.into()),
            }
        });
    }

    /// Stops showing all other regions.
    pub fn retain(&self, is_kept: impl Fn(&str) -> bool) {
        self.change(|regions| regions.retain(|region| is_kept(&region.name)));
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Arc<RegionView>>)) {
        let mut replaced = self.replaced.lock();
        let old = self.current.load_full();
        let mut regions = old.regions.clone();
        change(&mut regions);
        let versions = regions.iter().filter_map(|r| Some((r.name.to_string(), r.version?.0)));
        self.current.store(Arc::new(View { versions: Arc::new(versions.collect()), regions }));
        replaced.push(old);
        if replaced.len() > MAX_REPLACED_VIEWS {
            drop(replaced);
            self.free_replaced();
        }
    }

    /// Frees the replaced views that no search is reading.
    pub fn free_replaced(&self) {
        let is_unread = |view: &mut Arc<View>| Arc::strong_count(view) == 1;
        let unread: Vec<_> = self.replaced.lock().extract_if(.., is_unread).collect();
        drop(unread);
    }
}
