//! Tablets whose disks are read-only, or have no blocks or inodes left.

use cellsync::{ErrorKind, List, MAX_K, Search};
use cellsync_host::Fault;
use serde_json::json;

use crate::site::*;

fn fill(tablet: &Tablet) {
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
}

/// Upkeep never ends on such a disk.
fn try_upkeep(tablet: &Tablet) {
    (0..10).for_each(|_| _ = tablet.engine.maintain());
}

/// A tablet in step on a full disk, whose cloud has then been restored.
async fn full_after_a_restore() -> (Site, Tablet) {
    let mut site = Site::new("hold").await;
    let tablet = site.tablet().await.restart(|_, it| it.tuning.reserve_bytes = 64 << 10);
    tablet.sync().await;
    tablet.finish_upkeep();
    fill(&tablet);
    let lost = site.store.clone();
    site.go_back_to(lost.fork()).await;
    site.restore_after(lost).await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_full_disk_by_a_comparison() {
    for inserts in [0, 5] {
        let (site, tablet) = full_after_a_restore().await;
        site.insert("r", 49..50 + inserts).await;
        site.delete(&["r0"]).await;
        tablet.sync().await;
        assert_eq!(tablet.found(), set(1..50 + inserts));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_disk_with_room_to_begin_a_comparison_but_not_to_end_it() {
    let (site, tablet) = full_after_a_restore().await;
    site.delete(&["r0"]).await;
    for free_bytes in ((64 << 10)..(66 << 10)).step_by(100) {
        let tablet = tablet.copy(free_bytes);
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + free_bytes));
        tablet.sync().await;
        assert_eq!(tablet.found(), set(1..50));
    }
}

#[tokio::test(start_paused = true)]
async fn a_comparison_that_is_too_large_for_the_reserve_is_not_downloaded() {
    let (site, tablet) = full_after_a_restore().await;
    site.insert_large(0..50).await;
    let before = tablet.engine.status().received_bytes;
    for _ in 0..5 {
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::DiskFull);
    }
    assert!(tablet.engine.status().received_bytes - before < 20_000);
    tablet.disk.set_capacity(None);
    tablet.sync().await;
}

#[tokio::test(start_paused = true)]
async fn deletes_of_85_kb_arrive_while_another_app_takes_each_free_inode() {
    let site = Site::with_dim("hold", 64).await;
    site.insert("r", 50..900).await;
    let tablet = site.tablet().await.restart(|_, it| it.tuning = Default::default());
    tablet.add(1000..1100);
    let before = tablet.sync().await.received_bytes;
    tablet.finish_upkeep();
    for number in 0..900 {
        tablet.disk.use_up_inodes();
        if number % 10 == 9 {
            site.insert("r", [2000 + number]).await;
            tablet.engine.delete(&[format!("t/{}", 1000 + number / 10)]).unwrap();
        }
        site.delete(&[&format!("r{number}")]).await;
        let received = tablet.sync().await.received_bytes - before;
        assert!(tablet.engine.get(&format!("r{number}")).unwrap().is_none());
        if received > 85_000 {
            return;
        }
        for _ in 0..3 {
            tablet.disk.use_up_inodes();
            _ = tablet.engine.maintain();
        }
    }
    panic!("the deletes were too few");
}

#[tokio::test(start_paused = true)]
async fn a_read_only_disk_opens_searches_and_uploads_whatever_a_kill_has_left() {
    for changes in (0..).step_by(3) {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        site.delete(&["r0"]).await;
        tablet.disk.inject(changes, Fault::Kill);
        let add = |&n: &u64| tablet.try_add(&n.to_string(), n).is_ok();
        let added = set((100..112).filter(add));
        _ = tablet.engine.delete(&["t/100"]);
        _ = tablet.try_sync(MINUTE).await;
        try_upkeep(&tablet);
        let was_killed = tablet.disk.is_halted();

        let expected = tablet.copy(1).found();
        let tablet = tablet.restart(|disk, _| disk.set_read_only(true));
        try_upkeep(&tablet);
        assert_eq!(tablet.found(), expected, "after {changes} changes");
        assert_eq!(tablet.try_add("200", 200).unwrap_err().kind(), ErrorKind::Storage);
        assert_eq!(tablet.engine.delete(&["t/999"]).unwrap_err().kind(), ErrorKind::Storage);
        _ = tablet.try_sync(MINUTE).await;
        assert!(set(site.feed("r").await).is_superset(&added), "after {changes} changes");

        tablet.disk.set_read_only(false);
        tablet.add([200]);
        tablet.sync().await;
        let found = tablet.restart(|disk, _| disk.lose_power()).found();
        assert_eq!(found, &(&expected | &set([200])) - &set([0]), "after {changes} changes");
        if !was_killed {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn captures_are_searched_though_the_repair_of_their_index_cannot_be_written() {
    for story in 0..4 {
        let [is_full, is_bad_sector] = [1, 2].map(|it| story & it > 0);
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..200);
        tablet.finish_upkeep();
        let disk = &tablet.disk;
        for (path, size) in disk.files().iter().filter(|it| it.0.starts_with("/tablet/index/r/own"))
        {
            for offset in (64..*size).step_by(500).filter(|_| path.extension().is_some()) {
                match is_bad_sector {
                    true => disk.break_sector(path, offset).unwrap(),
                    false => disk.flip_mapped_bit(path, 8 * offset).unwrap(),
                }
            }
        }
        disk.set_capacity(is_full.then_some(0));
        disk.set_read_only(!is_full);
        assert!(!tablet.engine.search(Search::new(&vector(0, 8), MAX_K)).unwrap().complete);
        try_upkeep(&tablet);
        let all = set((0..50).chain(100..200));
        assert_eq!(tablet.found(), all, "{story}");
        let page = tablet.engine.list(List { limit: 1000, ..List::default() }).unwrap();
        assert!(page.records.len() == all.len() && tablet.engine.status().complete);

        disk.set_capacity(None);
        disk.set_read_only(false);
        tablet.finish_upkeep();
        assert_eq!(tablet.restart(|disk, _| disk.lose_power()).found(), all);
    }
}

#[tokio::test(start_paused = true)]
async fn destroyed_captures_that_would_be_searched_again_leave_a_full_tablet_complete() {
    let site = Site::new("hold").await;
    let keep = async |count| site.call("PUT", "regions/r", json!({"keep_captures": count})).await;
    keep(1).await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.sync().await;
    tablet.finish_upkeep();
    let files = tablet.disk.files();
    let (path, size) = files.iter().find(|it| it.0.extension() == Some("log".as_ref())).unwrap();
    tablet.disk.flip_bit(path, 4 * size).unwrap();
    while !tablet.engine.scrub(1 << 20).unwrap() {}
    fill(&tablet);
    keep(100).await;
    tablet.sync().await;
    assert!(tablet.engine.search(Search::new(&vector(0, 8), MAX_K)).unwrap().complete);
    assert_eq!(tablet.found().len(), 50 + 39);
    tablet.engine.list(List::default()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_comparison_that_ran_out_of_room_is_downloaded_once_when_there_is_some() {
    let (site, original) = full_after_a_restore().await;
    site.insert_large(100..150).await;
    // One of these syncs has time for just one try.
    for millis in (0..12).map(|doublings| 1 << doublings) {
        let tablet = original.copy(1);
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + (100 << 10)));
        tablet.try_sync(SECOND * millis / 1000).await.unwrap_err();
        tablet.disk.set_capacity(None);
        let before = tablet.engine.status().received_bytes;
        assert!(tablet.sync().await.received_bytes - before < 250_000, "after {millis} ms");
    }
}
