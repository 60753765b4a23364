//! When the planes get their [`Magnitudes`]: once memory is known to lack room for the full codes.

use cellsync_host::Disk;
use rayon::prelude::*;

use super::SearchIndex;
use super::planes::has_room_for;
use crate::planes::Magnitudes;
use crate::records::Records;

/// How many branches get theirs in one step.
const STEP_BRANCHES: usize = 4;

impl SearchIndex {
    /// Whether [`SearchIndex::derive_magnitudes`] is worth its memory, and has anything to do.
    pub fn lacks_magnitudes(&self, records: &Records, disk: &dyn Disk) -> bool {
        let covers =
            self.without_magnitudes().filter_map(|at| self.tree.branches[at].cover.as_ref());
        let slots = covers.map(|cover| cover.planes.rows.len()).sum();
        let bytes = Magnitudes::heap_bytes(self.tree.width(), slots) as u64;
        bytes > 0 && !records.are_codes_in_memory() && has_room_for(bytes, disk)
    }

    /// Derives those of a few branches.
    pub fn derive_magnitudes(&mut self, records: &Records) {
        let due = Vec::from_iter(self.without_magnitudes().take(STEP_BRANCHES));
        let refined = |&at: &usize| {
            let branch = &self.tree.branches[at];
            Some(branch.cover.clone()?.refined(&branch.leaves, records, None))
        };
        let covers: Vec<_> = due.par_iter().map(refined).collect();
        for (at, cover) in due.into_iter().zip(covers) {
            self.tree.cover(at, cover);
            if self.tree.branches[at].cover.as_ref().is_none_or(|it| it.magnitudes.is_none()) {
                records.note_damage();
            }
        }
    }

    /// The positions of the branches that have only planes.
    fn without_magnitudes(&self) -> impl Iterator<Item = usize> {
        let covers = self.tree.branches.iter().map(|branch| branch.cover.as_ref()).enumerate();
        covers.filter(|(_, cover)| cover.is_some_and(|it| it.magnitudes.is_none())).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellsync_codec::{Metric, Space};
    use cellsync_host::MemoryDisk;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::StandardNormal;

    use crate::planes::Cover;
    use crate::{Index, Original, Query, Snapshot, search};

    const DIM: usize = 128;

    /// Points in twenty clusters, with a common offset and lengths that vary.
    fn points(space: &Space, count: usize, seed: u64) -> Vec<Vec<f32>> {
        let normal = |random: &mut ChaCha8Rng| [(); DIM].map(|()| random.sample(StandardNormal));
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let centres: [[f32; DIM]; 20] = std::array::from_fn(|_| normal(&mut random));
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Vec::from_iter(centres.iter().cycle().take(count).map(|centre| {
            let (noise, length) = (normal(&mut random), random.random_range(0.9..1.1));
            let vector = Vec::from_iter((0..DIM).map(|i| length * (0.5 + centre[i] + noise[i])));
            let mut point = vec![0.0; DIM];
            space.project(&vector, &mut point).unwrap();
            point
        }))
    }

    fn settled(space: &Space) -> Snapshot {
        settled_with(space, points(space, 21_000, 1))
    }

    fn settled_with(space: &Space, points: Vec<Vec<f32>>) -> Snapshot {
        let mut index =
            Index::open(MemoryDisk::new(1), Path::new("/index"), space.clone()).unwrap();
        let original = |(point, number): (Vec<f32>, u32)| {
            let (payload, terms) = Default::default();
            Original { id: number.to_string(), payload, point, terms }
        };
        let originals = Vec::from_iter(points.into_iter().zip(0..).map(original));
        let mut change = index.begin();
        change.upsert_originals(&originals, &|_| None).unwrap();
        change.commit(&[]).unwrap();
        while index.is_busy() {
            index.maintain().unwrap();
        }
        index.snapshot()
    }

    fn refined(snapshot: &Snapshot) -> Snapshot {
        let mut refined = snapshot.clone();
        while refined.search_index.without_magnitudes().next().is_some() {
            refined.search_index.derive_magnitudes(&snapshot.records);
        }
        refined
    }

    /// How many hits are among the ten best by their full codes, and how many codes were scored.
    fn hits_and_reranks(snapshot: &Snapshot, queries: &[Vec<f32>]) -> (usize, u32) {
        let (mut right, mut reranks) = (0, 0);
        for point in queries {
            let [found, deep] =
                [10, 200].map(|k| search(&[snapshot], Query { point, k, filter: None }));
            right += found.hits.iter().filter(|hit| hit.distance <= deep.hits[9].distance).count();
            reranks += found.work.rescored;
        }
        (right, reranks)
    }

    #[test]
    fn magnitudes_spare_a_third_of_the_reranks_and_lose_no_recall_under_any_metric() {
        for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
            let space = Space::new(DIM, metric, 1).unwrap();
            let (plain, queries) = (settled(&space), points(&space, 100, 2));
            assert!(!plain.search_index.lacks_magnitudes(&plain.records, &*MemoryDisk::new(1)));
            let (_, before) = hits_and_reranks(&plain, &queries);
            let (right, after) = hits_and_reranks(&refined(&plain), &queries);
            assert!(right >= 985 && 3 * after < 2 * before, "{metric}: {right}, {before}, {after}");
        }
    }

    #[test]
    fn magnitudes_lose_no_recall_far_from_the_origin() {
        let space = Space::new(DIM, Metric::L2, 1).unwrap();
        let far = |count, seed| {
            let mut points = points(&space, count, seed);
            points.iter_mut().flatten().for_each(|value| *value += 2000.0);
            points
        };
        let (plain, queries) = (settled_with(&space, far(21_000, 1)), far(100, 2));
        let (_, before) = hits_and_reranks(&plain, &queries);
        let (right, after) = hits_and_reranks(&refined(&plain), &queries);
        assert!(right >= 985 && 3 * after < 2 * before, "{right}, {before}, {after}");
    }

    #[test]
    fn codes_that_are_not_the_leaves_own_change_no_estimate_and_kept_magnitudes_need_no_codes() {
        let space = Space::new(DIM, Metric::L2, 1).unwrap();
        let (plain, queries) = (settled(&space), points(&space, 20, 2));
        let no_codes =
            Index::open(MemoryDisk::new(2), Path::new("/index"), space).unwrap().snapshot();
        let without_codes = |snapshot: &Snapshot| {
            let mut changed = snapshot.clone();
            for (at, branch) in snapshot.search_index.tree.branches.iter().enumerate() {
                let again =
                    |it: &Cover| it.clone().refined(&branch.leaves, &no_codes.records, Some(it));
                changed.search_index.tree.cover(at, branch.cover.as_ref().map(again));
            }
            hits_and_reranks(&changed, &queries)
        };
        for snapshot in [refined(&plain), plain] {
            assert_eq!(without_codes(&snapshot), hits_and_reranks(&snapshot, &queries));
        }
    }
}
