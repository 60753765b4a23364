//! Whole indexes under the budget of memory.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::advance;

use super::*;
use crate::memory_budget::{BURST, Claim};

fn space() -> Space {
    Space::new(DIM, Metric::Cosine, 1).unwrap()
}

/// The planes of its outlines.
fn outlines(index: &Index) -> Option<usize> {
    let outlines = index.snapshot().records.outlines;
    (!outlines.is_empty()).then_some(outlines.planes)
}

fn has_planes(index: &Index) -> bool {
    index.snapshot().search_index.has_planes()
}

/// Stands for a gigabyte of other codes on the same machine.
fn other_codes(disk: &Arc<MemoryDisk>) -> Claim {
    let claim = Claim::new(disk.clone());
    claim.state(|needs| needs.code_bytes = 1000 * MB);
    claim.cache();
    claim
}

/// Gives each its step in turn, as a device does.
fn come_to_rest(indexes: &mut [Index]) {
    for _ in 0..200 {
        indexes.iter_mut().for_each(|index| index.maintain().unwrap());
        if !indexes.iter().any(Index::is_busy) {
            return;
        }
    }
    panic!("upkeep doesn't end");
}

#[tokio::test(start_paused = true)]
async fn regions_that_share_a_cap_get_outlines_together_and_come_to_rest_under_any_cap() {
    let (disk, points) = (MemoryDisk::new(1), points(&space(), 0.5, 150_000, 1));
    let mut regions = ["/a", "/b"].map(|dir| {
        let mut index = Index::open(disk.clone(), Path::new(dir), space()).unwrap();
        add(&mut index, &points, 0..points.len());
        settle(&mut index);
        index
    });
    disk.accept_offers();
    disk.set_memory_bytes(2000 * MB);
    let _others = other_codes(&disk);
    let (planes, none) = (true, false);
    let cases = [
        (2000, planes, None),
        (900, planes, Some(4)),
        (60, none, None),
        (185, planes, Some(2)),
        (400, planes, Some(4)),
        (1500, planes, None),
    ];
    for (megabytes, planes, outlined) in cases {
        disk.set_memory_bytes(megabytes * MB);
        come_to_rest(&mut regions);
        advance(BURST).await;
        come_to_rest(&mut regions);
        for region in &regions {
            assert_eq!((has_planes(region), outlines(region)), (planes, outlined), "{megabytes}");
            assert!(outlined.is_none() || has_whole_outlines(region));
            assert_eq!(answer(&region.snapshot(), &points[7], None)[0].0, "7");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn offered_outlines_outlast_bursts_either_way_but_not_a_lasting_change() {
    let (mut index, disk) = settled(&space(), &points(&space(), 0.5, 3000, 1));
    disk.accept_offers();
    for passing in [50 * MB, 1000 * MB] {
        disk.set_memory_bytes(200 * MB);
        index.outline(Step::Begin(4));
        settle(&mut index);
        for _ in 0..20 {
            for (bytes, seconds) in [(200 * MB, 7), (passing, 2)] {
                disk.set_memory_bytes(bytes);
                assert!(!index.is_busy());
                advance(Duration::from_secs(seconds)).await;
                assert!(!index.is_busy());
            }
        }
        advance(BURST).await;
        settle(&mut index);
        assert_eq!(outlines(&index), None);
    }
}

#[test]
fn a_change_drops_outlines_that_the_kernel_cannot_take_if_memory_is_short() {
    let points = points(&space(), 0.5, 1000, 1);
    let (mut index, disk) = settled(&space(), &points);
    for (bytes, are_kept) in [(160 * MB, true), (100 * MB, false)] {
        index.outline(Step::Begin(4));
        disk.set_memory_bytes(bytes);
        add(&mut index, &points, 0..1);
        assert_eq!(outlines(&index).is_some(), are_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn planes_go_when_the_room_shrinks_and_return_at_most_twice_a_minute() {
    let points = points(&space(), 0.5, 21_000, 1);
    let (mut index, disk) = settled(&space(), &points);
    let mut under = |megabytes: u64| {
        disk.set_memory_bytes(megabytes * MB);
        settle(&mut index);
        assert_eq!(answer(&index.snapshot(), &points[7], None)[0].0, "7");
        has_planes(&index)
    };
    assert_eq!([200, 100, 60, 100, 200].map(&mut under), [true, true, false, false, true]);
    assert_eq!([60, 200].map(&mut under), [false, false]);
    advance(BURST).await;
    assert!(under(200));
}

#[test]
fn garbage_is_freed_though_outlines_are_lost_as_fast_as_they_are_derived() {
    let points = points(&space(), 0.5, 6000, 1);
    let (mut index, disk) = settled(&space(), &points);
    disk.set_memory_bytes(200 * MB);
    index.outline(Step::Begin(4));
    add(&mut index, &points, 1000..6000);
    let (before, first) = (index.size().garbage_bytes, index.snapshot().records.end() - 1);
    for _ in 0..1000 {
        let mut change = index.begin();
        let outlines = &mut change.draft.records.outlines;
        outlines.lose_page(0);
        let copy = &mut Vec::new();
        (0..first).for_each(|row| _ = outlines.get(row).map(|outline| outline.read(0, copy)));
        assert!(outlines.lag(first + 1));
        change.commit(&[]).unwrap();
        index.maintain().unwrap();
        if index.size().garbage_bytes < before / 2 {
            return;
        }
    }
    panic!("{} of {before} bytes of garbage are left", index.size().garbage_bytes);
}

#[test]
fn leaves_are_let_go_only_when_no_snapshot_without_their_planes_is_left() {
    let (index, disk) = settled(&space(), &points(&space(), 0.5, 21_000, 1));
    drop(index);
    disk.set_memory_bytes(200 * MB);
    let mut index = Index::open(disk, Path::new("/index"), space()).unwrap();
    let (searched, _lean) = (index.snapshot(), LeanSnapshot::from(index.snapshot()));
    let are_let_go = searched.records.are_planed_leaves_on_disk.clone();
    index.outline(Step::Begin(4));
    settle(&mut index);
    assert!(has_planes(&index) && !are_let_go.load(Relaxed));
    drop(searched);
    settle(&mut index);
    assert!(are_let_go.load(Relaxed));
}

#[cfg(target_os = "linux")]
#[test]
fn an_open_asks_the_disk_for_all_the_leaves() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Index::open(Arc::new(RealDisk), folder.path(), space()).unwrap();
    add(&mut open(), &points(&space(), 0.5, 21_000, 1), 0..21_000);
    let names = RealDisk.list(folder.path()).unwrap().into_iter();
    let leaves = Vec::from_iter(names.filter(|name| name.ends_with(".leaves")).map(|name| {
        let file = RealDisk.open(&folder.path().join(name)).unwrap();
        (0..file.size().unwrap(), file)
    }));
    leaves.iter().for_each(|(all, file)| file.advise(all.clone(), cellsync_host::Advice::Cold));
    let _index = open();
    assert!(!leaves.is_empty());
    for (all, file) in leaves {
        let bytes = file.map(all).unwrap();
        assert!(!cellsync_host::Paging::default().watch_ahead(|| cellsync_host::fetch(&bytes)));
    }
}
