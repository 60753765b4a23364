//! Keys that are deleted and added again while their first captures can't be read.

use std::path::{Path, PathBuf};

use cellsync_host::{Disk, Fault, MemoryDisk};
use serde_json::json;

use super::rest;
use super::unreadable::{OUTAGES, Outage, files, sorted_feed, sync_past};
use crate::site::*;

fn replace(tablet: &Tablet, number: u64) {
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", number).unwrap();
}

/// A tablet with the unsent captures 100 to 139, and the segment that has the first.
async fn with_backlog(site: &Site) -> (Tablet, PathBuf) {
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    (tablet, segment)
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_add_reaches_the_feed_though_its_key_has_been_used_again() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        for (early, restarts) in (0..3).flat_map(|early| [(early, false), (early, true)]) {
            let story = format!("{mode}, {outage:?}, {early}, {restarts}");
            let site = Site::new(mode).await;
            let (mut tablet, segment) = with_backlog(&site).await;
            (140..140 + early).for_each(|number| replace(&tablet, number));
            outage.begin(&tablet.disk, &segment);
            tablet.disk.sync_dir(segment.parent().unwrap()).unwrap();
            sync_past(&tablet).await;
            (140 + early..142).for_each(|number| replace(&tablet, number));
            if restarts {
                tablet = tablet.restart(|disk, _| disk.lose_power());
            }
            tablet.add([142]);
            sync_past(&tablet).await;
            assert!(
                site.feed("r").await.contains(&142) && tablet.found().contains(&141),
                "{story}"
            );

            outage.end(&tablet.disk, &segment);
            tablet.sync().await;
            let tablet = tablet.restart(|_, _| {});
            tablet.sync().await;
            assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..143), "{story}");
            let cursor =
                site.call("GET", "regions/r/captures?limit=1000", json!(null)).await["next"].take();
            site.call("POST", "regions/r/promote", json!({"ids": ["t/100"], "cursor": cursor}))
                .await;
            tablet.sync().await;
            assert_eq!(tablet.found(), set((0..50).chain(101..140).chain([141, 142])), "{story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_while_a_keys_adds_are_sent_late_loses_and_doubles_none() {
    for operation in 0..40 {
        let site = Site::new("share").await;
        let (tablet, segment) = with_backlog(&site).await;
        replace(&tablet, 140);
        Outage::ReadError.begin(&tablet.disk, &segment);
        sync_past(&tablet).await;
        Outage::ReadError.end(&tablet.disk, &segment);
        tablet.disk.inject(operation, Fault::PowerLoss);
        _ = tablet.try_sync(MINUTE).await;
        let tablet = tablet.restart(|_, _| {});
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..141), "{operation}");
        assert_eq!(tablet.found(), set((0..50).chain(101..141)), "{operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_was_sent_late_is_not_sent_once_more_while_later_segments_are_away() {
    let site = Site::new("share").await;
    let (tablet, segment) = with_backlog(&site).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.add(140..160);
    let earlier = files(&tablet.disk, "log").len() - 1;
    Outage::ReadError.begin(&tablet.disk, &segment);
    sync_past(&tablet).await;
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;

    let later = files(&tablet.disk, "log").into_iter();
    let first = files(&tablet.disk, "log").swap_remove(earlier).0.with_extension("");
    let later = Vec::from_iter(later.map(|(path, _)| path).filter(|it| *it >= first));
    let rename = |disk: &MemoryDisk, is_back: bool| {
        for path in &later {
            let away = path.with_added_extension("away");
            let (from, to) = if is_back { (&away, path) } else { (path, &away) };
            disk.rename(from, to).unwrap();
        }
    };
    let tablet = tablet.restart(|disk, _| rename(disk, false));
    sync_past(&tablet).await;
    tablet.restart(|disk, _| rename(disk, true)).sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..160));
}

#[tokio::test(start_paused = true)]
async fn an_add_reaches_the_feed_though_a_later_one_of_its_key_has_overtaken_it() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        for case in 0..16 {
            let [is_absent, is_deleted, rests, is_alike] = [1, 2, 4, 8].map(|bit| case & bit > 0);
            // The journal knows that the key is in use.
            if !is_deleted && !is_alike {
                continue;
            }
            let (site, story) = (Site::new(mode).await, format!("{mode}, {outage:?}, {case}"));
            let (mut tablet, segment) = with_backlog(&site).await;
            outage.begin(&tablet.disk, &segment);
            if is_absent {
                tablet = tablet.restart(|_, _| {});
            }
            if is_deleted {
                tablet.engine.delete(&["t/100"]).unwrap();
            }
            let later = if is_alike { 100 } else { 140 };
            tablet.try_add("100", later).unwrap();
            sync_past(&tablet).await;
            assert!(site.feed("r").await.contains(&later), "{story}");
            if rests {
                rest(&tablet).await;
            }

            let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
            tablet.sync().await;
            site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
            let tablet = tablet.restart(|_, _| {});
            tablet.sync().await;
            // With no delete between, the same capture again is the app's retry.
            let mut expected =
                Vec::from_iter((100..140).chain((is_deleted || !is_alike).then_some(later)));
            expected.sort_unstable();
            assert_eq!(sorted_feed(&site).await, expected, "{story}");
            assert_eq!(tablet.found(), set((0..50).chain(101..140).chain([later])), "{story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_retried_while_it_is_absent_arrives_once_if_it_returns_before_any_sync() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add([101]);
    Outage::Away.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert_eq!(sorted_feed(&site).await, [100, 101, 102]);
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_add_is_in_the_feed_once_after_a_restore() {
    for has_lost_store in [true, false] {
        let mut site = Site::new("share").await;
        let (tablet, segment) = with_backlog(&site).await;
        replace(&tablet, 140);
        Outage::ReadError.begin(&tablet.disk, &segment);
        sync_past(&tablet).await;
        let backup = site.store.fork();
        Outage::ReadError.end(&tablet.disk, &segment);
        tablet.sync().await;

        let lost = site.store.clone();
        site.go_back_to(backup).await;
        match has_lost_store {
            true => site.restore_after(lost).await,
            false => drop(site.call("POST", "restore", json!({"accept_loss": true})).await),
        }
        for _ in 0..2 {
            tablet.sync().await;
        }
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..141), "{has_lost_store}");
        assert_eq!(tablet.found(), set((0..50).chain(101..141)), "{has_lost_store}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_comes_back_undoes_no_later_one_that_is_absent_in_its_turn() {
    let swap = |disk: &MemoryDisk, from: &[PathBuf], to: &[PathBuf]| {
        to.iter().for_each(|it| disk.rename(&it.with_added_extension("away"), it).unwrap());
        from.iter().for_each(|it| disk.rename(it, &it.with_added_extension("away")).unwrap());
    };
    let log = |tablet: &Tablet| {
        tablet.engine.flush().unwrap();
        let all = files(&tablet.disk, "log").into_iter();
        Vec::from_iter(all.map(|(path, _)| path))
    };
    for (is_deleted_first, is_added) in [(false, true), (false, false), (true, true)] {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        if is_deleted_first {
            tablet.sync().await;
            tablet.engine.delete(&["t/100"]).unwrap();
        }
        let first = log(&tablet);
        let tablet = tablet.restart(|disk, _| swap(disk, &first, &[]));
        tablet.engine.delete(&["t/100"][usize::from(is_deleted_first)..]).unwrap();
        if is_added {
            tablet.try_add("100", 101).unwrap();
        }
        sync_past(&tablet).await;
        let second = log(&tablet);
        let tablet = tablet.restart(|disk, _| swap(disk, &second, &first));
        sync_past(&tablet).await;
        tablet.finish_upkeep();
        assert!(!tablet.found().contains(&100));

        let tablet = tablet.restart(|disk, _| swap(disk, &[], &second));
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(is_added.then_some(101))));
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..=100 + u64::from(is_added)));
    }
}

/// The feed after an add has been uploaded, and is retried while it is absent.
async fn feed_after_a_retry(mode: &str) -> Vec<u64> {
    let site = Site::new(mode).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add([100]);
    sync_past(&tablet).await;
    site.feed("r").await
}

#[tokio::test(start_paused = true)]
async fn a_shared_add_that_is_retried_while_it_is_absent_arrives_once() {
    assert_eq!(feed_after_a_retry("share").await, [100]);
}

#[tokio::test(start_paused = true)]
async fn a_held_add_that_is_retried_while_it_is_absent_arrives_once() {
    assert_eq!(feed_after_a_retry("hold").await, [100], "it arrives twice");
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_an_absent_add_is_searched_until_its_id_is_deleted() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add([103, 101]);
    tablet.engine.delete(&["t/102"]).unwrap();
    tablet.add([102, 104]);
    sync_past(&tablet).await;
    assert_eq!(site.feed("r").await, [100, 101, 102, 103, 102, 104]);
    assert_eq!(tablet.found(), set((0..50).chain(101..105)));

    let tablet = tablet.restart(|disk, _| Outage::Away.end(disk, &segment));
    site.delete(&["t/101"]).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([100, 102, 103, 104])));
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_retried_in_another_region_while_it_is_absent_arrives_once() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    site.insert("s", [60]).await;
    super::reassign(&site, &tablet, "s").await;
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    tablet.add([100]);
    sync_past(&tablet).await;
    super::assert_arrives_once(&[site.feed("r").await, site.feed("s").await].concat(), &[100]);
}

#[tokio::test(start_paused = true)]
async fn an_absent_add_that_was_unsent_at_a_move_and_is_retried_after_it_arrives_once() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    site.insert("s", [60]).await;
    let token = site.token("t", &["s"]).await;
    let (segment, _) = files(&tablet.disk, "log").remove(0);
    let tablet = tablet.restart(|disk, options| {
        options.token = Some(token);
        Outage::Away.begin(disk, &segment);
    });
    tablet.add([100]);
    tablet.restart(|disk, _| Outage::Away.end(disk, &segment)).sync().await;
    super::assert_arrives_once(&[site.feed("r").await, site.feed("s").await].concat(), &[100]);
}

#[tokio::test(start_paused = true)]
async fn an_add_that_comes_back_undoes_no_delete_that_a_kill_has_followed_and_that_is_absent() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let (mut tablet, first) = with_backlog(&site).await;
        Outage::Away.begin(&tablet.disk, &first);
        tablet = tablet.restart(|_, _| {});
        tablet.add([140]);
        sync_past(&tablet).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let last = [files(&tablet.disk, "log").pop().unwrap().0];
        let tablet = tablet.restart(|disk, _| {
            Outage::Away.end(disk, &first);
            last.iter().for_each(|path| Outage::ReadError.begin(disk, path));
        });
        sync_past(&tablet).await;
        let tablet =
            tablet.restart(|disk, _| last.iter().for_each(|it| Outage::ReadError.end(disk, it)));
        tablet.sync().await;
        assert_eq!(tablet.found(), set((0..50).chain(101..141)), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_an_absent_add_arrives_again_only_if_the_store_has_lost_the_first() {
    for is_region_deleted in [true, false] {
        let mut site = Site::new("hold").await;
        site.insert("s", [60]).await;
        let tablet = site.tablet().await;
        let backup = site.store.fork();
        tablet.add([100]);
        tablet.sync().await;
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
        tablet.add([100]);
        if is_region_deleted {
            let cursor = site.call("GET", "regions/r/captures", json!(null)).await["next"].take();
            site.call("POST", "regions/r/captures/ack", json!({"cursor": cursor})).await;
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
            site.call("DELETE", "regions/r", json!(null)).await;
            site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        } else {
            sync_past(&tablet).await;
            site.go_back_to(backup).await;
            site.call("POST", "restore", json!({"accept_loss": true})).await;
        }
        sync_past(&tablet).await;
        // The back office had read the capture from the feed that went with the region.
        let expected = Vec::from_iter((!is_region_deleted).then_some(100));
        assert_eq!(site.feed("r").await, expected, "{is_region_deleted}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_whose_delete_was_absent_arrives_once_if_it_is_retried_in_a_later_outage() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.try_add("k", 100).unwrap();
    tablet.sync().await;
    tablet.engine.delete(&["t/k"]).unwrap();
    for _ in 0..2 {
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").pop().unwrap();
        let away = [segment];
        let aside = |path: &Path| Path::new("/").join(path.file_name().unwrap());
        tablet = tablet.restart(|disk, _| {
            away.iter().for_each(|path| disk.rename(path, &aside(path)).unwrap());
        });
        tablet.try_add("k", 101).unwrap();
        sync_past(&tablet).await;
        tablet.engine.flush().unwrap();
        tablet = tablet.restart(|disk, _| {
            away.iter().for_each(|path| disk.rename(&aside(path), path).unwrap());
        });
        tablet.sync().await;
    }
    assert_eq!(site.feed("r").await, [100, 101], "it arrives twice");
}
