//! What searches see: one immutable view, swapped by one pointer.

mod count;
mod originals;
pub mod search;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use cellsync_codec::Key;
use cellsync_index::{FewRecords, Filter, Original, Snapshot, StoredRecord};
use parking_lot::Mutex;

pub use self::originals::LoggedOriginals;
use crate::unloaded::Unloaded;
use crate::{Error, Record, Result, Scope};

/// Past this many replaced views, a writer frees them rather than wait for upkeep.
const MAX_REPLACED_VIEWS: usize = 256;

/// A capture that isn't in the index yet.
#[derive(Debug)]
pub struct Unindexed {
    pub number: u64,
    pub original: Original,
}

/// One region at one moment. No id is in more than one of its four parts.
#[derive(Clone, Debug)]
pub struct RegionView {
    pub name: Arc<str>,
    /// The region's records, if the device has a replica.
    pub records: Option<Snapshot>,
    /// During their first download, those that are searched in a move. Otherwise all are.
    pub first_records: Option<FewRecords>,
    /// The device's own captures, apart from the newest.
    pub captures: Snapshot,
    /// Their originals.
    pub originals: LoggedOriginals,
    /// The newest.
    pub memtable: Vec<Arc<Unindexed>>,
    /// Any that are in neither.
    pub unloaded: Option<Unloaded>,
    /// The version and epoch that the device can vouch for.
    pub version: Option<(u64, u32)>,
    /// Whether it has all that a sync or upkeep can give it.
    pub complete: bool,
    /// Whether it lacks captures that the disk doesn't give for now.
    pub lacks_captures: bool,
}

/// A record, in the form that a region has it in.
enum Held<'a> {
    Indexed(&'a Snapshot, StoredRecord<'a>),
    Unindexed(Original),
}

impl RegionView {
    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.records.iter().chain([&self.captures])
    }

    pub fn count(&self) -> u64 {
        let unindexed = self.memtable.len() + self.unloaded.as_ref().map_or(0, Unloaded::count);
        (self.snapshots().map(Snapshot::count).sum::<usize>() + unindexed) as u64
    }

    pub fn is_complete(&self) -> bool {
        self.complete && !self.snapshots().any(Snapshot::is_damaged)
    }

    /// Whether searches get a version or any record from the replica.
    pub fn shows_records(&self) -> bool {
        self.version.is_some() || self.records.as_ref().is_some_and(|held| held.count() > 0)
    }

    /// What is searched of it in a move, if that is not all.
    fn narrowed(&self) -> Option<RegionView> {
        let records = self.records.as_ref()?.only(self.first_records.as_ref()?);
        Some(RegionView { records: Some(records), ..self.clone() })
    }

    /// Whether a search covers all that it should.
    fn covers_all(&self) -> bool {
        self.is_complete()
            && !self.lacks_captures
            && !self.unloaded.as_ref().is_some_and(Unloaded::has_failed_read)
    }

    /// Lets the status become complete again with no search, once the disk has recovered.
    pub fn retry_failed_reads(&self) {
        if let Some(unloaded) = self.unloaded.as_ref().filter(|it| it.has_failed_read()) {
            unloaded.visit(|_| true, |_| {});
        }
    }

    /// The record with this id, as far as it can be read.
    pub fn get(&self, id: &str) -> Option<Record> {
        self.try_get(id).ok().flatten()
    }

    pub fn try_get(&self, id: &str) -> Result<Option<Record>> {
        let payload = self.find(id)?.map(|held| match held {
            Held::Indexed(_, record) => record.payload,
            Held::Unindexed(capture) => capture.payload,
        });
        Ok(payload.map(|payload| record(&self.name, id.into(), payload)))
    }

    fn find(&self, id: &str) -> Result<Option<Held<'_>>> {
        let in_memtable = self.unindexed().find(|capture| capture.id == id).cloned();
        let in_index = |index| Some(Held::Indexed(index, index.get(id)?));
        let mut found =
            in_memtable.map(Held::Unindexed).or_else(|| self.snapshots().find_map(in_index));
        if let (None, Some(unloaded)) = (&found, &self.unloaded) {
            let key = Key::of(id);
            let take = |capture: &Original| {
                if capture.id == id {
                    found = Some(Held::Unindexed(capture.clone()));
                }
            };
            unloaded.visit_all(|other| other == key, take)?;
        }
        let may_have_it = |index: &Snapshot| {
            index.hides_unread_records() || (index.is_damaged() && index.contains(Key::of(id)))
        };
        if found.is_none() && self.snapshots().any(may_have_it) {
            return Err(Error::Damaged(format!(
                "the disk doesn't give some records for now, and {id:?} may be one of them"
            )));
        }
        Ok(found)
    }

    /// Whether the device has records that it can't read for now. Ask it after reading.
    pub fn hides_records(&self) -> bool {
        self.lacks_captures || self.snapshots().any(Snapshot::is_damaged)
    }

    /// Visits each capture that no index has, and says whether all could be read.
    fn visit_unindexed(&self, mut visit: impl FnMut(&Original)) -> bool {
        self.unindexed().for_each(&mut visit);
        self.unloaded.as_ref().is_none_or(|unloaded| unloaded.visit(|_| true, visit))
    }

    fn unindexed(&self) -> impl Iterator<Item = &Original> {
        self.memtable.iter().map(|capture| &capture.original)
    }

    /// The first `limit` matches after the id `after`, in the order of [`Snapshot::list`].
    pub fn list(&self, filter: &Filter, after: Option<&str>, limit: usize) -> Result<Vec<Record>> {
        self.list_with(self.records.as_ref(), filter, after, limit)
    }

    /// The same among its captures, and these `records`.
    pub fn list_with(
        &self,
        records: Option<&Snapshot>,
        filter: &Filter,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>> {
        let indexes = records.into_iter().chain([&self.captures]);
        // A short page would pass for the last.
        let pages: Option<Vec<_>> = indexes.map(|it| it.list_whole(filter, after, limit)).collect();
        let unreadable = || Error::Damaged("the disk doesn't give some records for now".into());
        let indexed = pages.ok_or_else(unreadable)?.into_iter().flatten();
        let after = after.map(|id| (Key::of(id), id));
        let unindexed = self.unindexed().filter(|Original { id, payload, .. }| {
            Some((Key::of(id), id.as_str())) > after && filter.matches(payload)
        });
        let mut found: Vec<_> = (indexed.map(|found| (found.key(), found.id, found.payload)))
            .chain(
                unindexed
                    .map(|found| (Key::of(&found.id), found.id.clone(), found.payload.clone())),
            )
            .collect();
        if let Some(unloaded) = &self.unloaded {
            let is_later = |key| after.is_none_or(|(after, _)| key > after);
            unloaded.visit_all(is_later, |Original { id, payload, .. }| {
                found.extend(
                    filter.matches(payload).then(|| (Key::of(id), id.clone(), payload.clone())),
                );
                if found.len() > 2 * limit {
                    found.sort_unstable();
                    found.truncate(limit);
                }
            })?;
        }
        found.sort_unstable();
        let first = found.into_iter().take(limit);
        Ok(first.map(|(_, id, payload)| record(&self.name, id, payload)).collect())
    }
}

/// A record without its vector. An empty payload is none.
pub fn record(region: &Arc<str>, id: String, payload: String) -> Record {
    let payload = Some(payload).filter(|payload| !payload.is_empty());
    Record { id, region: region.clone(), payload, vector: None }
}

impl Scope<'_> {
    /// `filter`, and for [`Scope::Captures`] also the test of whose id a record has.
    pub(crate) fn narrow<'a>(
        self,
        filter: Option<&'a Filter>,
        device: &str,
    ) -> Option<Cow<'a, Filter>> {
        match self {
            Scope::Captures => {
                Some(Cow::Owned(filter.cloned().unwrap_or_default().owned_by(device)))
            }
            Scope::All | Scope::Region(_) => filter.map(Cow::Borrowed),
        }
    }
}

/// The whole device at one moment.
#[derive(Debug, Default)]
pub struct View {
    /// By name.
    pub regions: Vec<Arc<RegionView>>,
    /// The same as searches, counts and lists have them.
    searched: Vec<Arc<RegionView>>,
    pub versions: Arc<BTreeMap<String, u64>>,
    /// Those that are no longer the device's.
    former: BTreeSet<Arc<str>>,
    /// Whether it still searches the records of any such region. It then leaves out a region that is
    /// half downloaded, which would double a search's work and crowd the memory for hours.
    pub is_moving: bool,
}

impl View {
    fn new(regions: Vec<Arc<RegionView>>, former: BTreeSet<Arc<str>>) -> View {
        let versions = regions.iter().filter_map(|r| Some((r.name.to_string(), r.version?.0)));
        let has_records = |it: &RegionView| it.records.as_ref().is_some_and(|it| it.count() > 0);
        let is_moving = regions
            .iter()
            .any(|it| former.contains(&it.name) && it.version.is_some() && has_records(it));
        let searched = Vec::from_iter(regions.iter().map(|region| {
            is_moving.then(|| region.narrowed()).flatten().map_or_else(|| region.clone(), Arc::new)
        }));
        View { versions: Arc::new(versions.collect()), searched, regions, former, is_moving }
    }

    /// How many records a search covers.
    pub fn count(&self) -> u64 {
        self.searched.iter().map(|region| region.count()).sum()
    }

    /// The same, with those that it leaves out in a move.
    pub fn held_count(&self) -> u64 {
        self.regions.iter().map(|region| region.count()).sum()
    }

    pub fn is_complete(&self) -> bool {
        self.regions.iter().all(|region| region.covers_all())
    }

    pub fn region(&self, name: &str) -> Option<&RegionView> {
        self.regions.iter().map(|region| &**region).find(|region| &*region.name == name)
    }

    /// The lowest estimate, leaving out indexes too small to matter. There is none while another
    /// lacks one.
    pub fn estimated_recall(&self) -> Option<f32> {
        let snapshots = self.searched.iter().flat_map(|region| region.snapshots());
        let large = snapshots.filter(|snapshot| snapshot.count() as u64 * 100 > self.count());
        large.map(Snapshot::estimated_recall).reduce(|a, b| Some(a?.min(b?)))?
    }

    /// As searches have them.
    pub fn regions_in(&self, scope: Scope<'_>) -> Result<&[Arc<RegionView>]> {
        let Scope::Region(name) = scope else { return Ok(&self.searched) };
        let region = self.searched.iter().find(|region| &*region.name == name);
        let unknown = || Error::Invalid(format!("the device has no region {name:?}"));
        region.map(std::slice::from_ref).ok_or_else(unknown)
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

    /// For work that takes longer than a search.
    pub fn load_full(&self) -> Arc<View> {
        self.current.load_full()
    }

    /// Replaces one region's part of the view.
    pub fn publish(&self, region: RegionView) {
        self.change(|regions, _| {
            match regions.binary_search_by(|other| other.name.cmp(&region.name)) {
                Ok(position) => regions[position] = region.into(),
                Err(position) => regions.insert(position, region.into()),
            }
        });
    }

    /// Stops showing all other regions.
    pub fn retain(&self, is_kept: impl Fn(&str) -> bool) {
        self.change(|regions, _| regions.retain(|region| is_kept(&region.name)));
    }

    /// Says which regions are no longer the device's.
    pub fn set_former(&self, names: impl Iterator<Item = Arc<str>>) {
        self.change(|_, former| *former = names.collect());
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Arc<RegionView>>, &mut BTreeSet<Arc<str>>)) {
        let mut replaced = self.replaced.lock();
        let old = self.current.load_full();
        let (mut regions, mut former) = (old.regions.clone(), old.former.clone());
        change(&mut regions, &mut former);
        self.current.store(Arc::new(View::new(regions, former)));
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
