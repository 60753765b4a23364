//! Reading the originals of indexed captures from the log, for a search that their codes leave in doubt.
//!
//! The table knows where each lies, but a search can't wait for its lock. So a view has a copy of that.
//! A read checks the add's number, so a place that is out of date gives nothing rather than another add.

use std::sync::Arc;

use cellsync_codec::{Key, Space};
use cellsync_index::Originals;

use crate::log::{Log, Place, Segment};
use crate::region::READ_WRITES;
use crate::table::{Home, Slot};

/// Where a region's captures lay when a view was made. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct LoggedOriginals {
    log: Arc<Log>,
    space: Space,
    segments: Arc<[Segment]>,
    /// Each is sorted by key, and is under half as long as the one before. A key's last place counts.
    runs: Vec<Arc<Vec<(Key, Place)>>>,
}

impl LoggedOriginals {
    pub fn new(log: Log, space: Space) -> LoggedOriginals {
        LoggedOriginals { log: log.into(), space, segments: Arc::default(), runs: Vec::new() }
    }

    /// Notes where all the live captures lie, and forgets the others.
    pub fn note_all(&mut self, home: &Home) {
        self.runs.clear();
        self.push(home, home.adds.all().iter());
    }

    /// Notes where some adds lie that have been indexed or moved.
    pub fn note(&mut self, home: &Home, numbers: &[u64]) {
        let noted: usize = self.runs.iter().map(|run| run.len()).sum();
        if noted > 2 * home.live_upto(home.adds.last()).count as usize {
            self.note_all(home);
        } else {
            self.push(home, numbers.iter().filter_map(|&number| home.adds.slot(number)));
        }
    }

    fn push<'a>(&mut self, home: &Home, slots: impl Iterator<Item = &'a Slot>) {
        self.segments = home.segments().keys().copied().collect();
        let live = slots.filter(|slot| slot.is_live());
        let mut run = Vec::from_iter(live.map(|slot| (slot.key, (slot.number, slot.location))));
        run.sort_unstable_by_key(|(key, _)| *key);
        while let Some(older) = self.runs.pop_if(|older| older.len() <= 2 * run.len()) {
            run.extend(older.iter());
            run.sort_by_key(|(key, _)| *key);
            run.dedup_by_key(|(key, _)| *key);
        }
        run.shrink_to_fit();
        self.runs.extend((!run.is_empty()).then(|| run.into()));
    }

    fn place_of(&self, key: Key) -> Option<(Segment, Place)> {
        let (_, place) = self.runs.iter().rev().find_map(|run| {
            run.binary_search_by_key(&key, |(key, _)| *key).ok().map(|at| run[at])
        })?;
        let begun = self.segments.partition_point(|segment| segment.first <= place.0);
        Some((*self.segments[..begun].last()?, place))
    }

    /// One capture's point, if it can be read just now.
    pub fn point_of(&self, key: Key) -> Option<Vec<f32>> {
        let mut found = None;
        self.visit(&[key], &mut |_, point| found = Some(point.to_vec()));
        found
    }
}

impl Originals for LoggedOriginals {
    fn visit(&self, keys: &[Key], visit: &mut dyn FnMut(usize, &[f32])) {
        let located =
            keys.iter().enumerate().filter_map(|(at, &key)| Some((at, self.place_of(key)?)));
        let mut wanted = Vec::from_iter(located);
        wanted.sort_unstable_by_key(|&(_, (_, (number, _)))| number);
        let mut point = vec![0.0; self.space.width()];
        let by_segment = wanted.chunk_by(|(_, (a, _)), (_, (b, _))| a == b);
        for chunk in by_segment.flat_map(|some| some.chunks(READ_WRITES)) {
            let (_, (segment, _)) = chunk[0];
            let places = Vec::from_iter(chunk.iter().map(|&(_, (_, place))| place));
            // The next search may well want the same pages, so they stay in the cache.
            let reads = self.log.read(segment, &places, false).unwrap_or_default();
            for (&(at, _), read) in chunk.iter().zip(reads) {
                if read.is_ok_and(|read| self.space.project(&read.vector, &mut point).is_ok()) {
                    visit(at, &point);
                }
            }
        }
    }
}
