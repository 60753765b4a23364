//! Keys that are used again, when the tablet no longer has their first captures.

use cellsync::{Capture, ErrorKind};
use cellsync_host::MemoryDisk;
use serde_json::{Value, json};

use super::unreadable::{OUTAGES, files, sync_past};
use super::{reassign, rest};
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_vector_that_is_only_near_the_shared_record_is_a_conflict() {
    let site = Site::with_dim("share", 64).await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    reimaged.add([100]);
    for change in [1e-2, 1e-4, 1e-6] {
        let mut near = vector(100, 64);
        near[0] += change;
        let added = reimaged.engine.add(&[Capture::new(&near).key("100").payload("100")]);
        assert_eq!(added.unwrap_err().kind(), ErrorKind::Conflict, "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_is_free_again_in_a_region_that_was_deleted_and_made_anew() {
    for number in [100, 101] {
        let site = Site::new("share").await;
        site.insert("s", [60]).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        site.call("DELETE", "regions/r", Value::Null).await;
        site.insert("r", [70]).await;
        reassign(&site, &tablet, "r").await;

        tablet.try_add("100", number).unwrap();
        assert_eq!(tablet.found(), set([70, number]));
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [number]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_each_region_that_may_have_the_id() {
    for has_lost_list in [false, true] {
        let site = Site::new("share").await;
        site.call("PUT", "regions/s", json!({})).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        rest(&tablet).await;
        let tablet = tablet.restart(|disk, _| {
            if has_lost_list {
                disk.flip_bit("/tablet/captures/r/forgotten".as_ref(), 80).unwrap();
            }
        });

        tablet.add([100]);
        tablet.engine.delete(&["t/100"]).unwrap();
        reassign(&site, &tablet, "r").await;
        assert_eq!(tablet.found(), set(0..50));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is taken for a retry")]
async fn a_multiple_of_the_shared_record_is_a_conflict_under_cosine() {
    let site = Site::with_dim("share", 64).await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    let double = Vec::from_iter(vector(100, 64).iter().map(|value| 2.0 * value));
    let added = reimaged.engine.add(&[Capture::new(&double).key("100").payload("100")]);
    assert!(added.is_err(), "it is taken for a retry");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is taken for a retry")]
async fn a_near_vector_with_the_fingerprint_of_the_shared_record_is_a_conflict() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    let original = vector(100, 8);
    for step in 1..1 << 20 {
        let mut near = original.clone();
        near[0] += (step >> 10) as f32 * 1e-6;
        near[1] += (step & 1023) as f32 * 1e-6;
        let added = reimaged.engine.add(&[Capture::new(&near).key("100").payload("100")]);
        assert!(added.is_err(), "it is taken for a retry");
    }
}

#[tokio::test(start_paused = true)]
async fn a_promoted_or_expired_capture_leaves_its_key_free_in_a_region_that_was_made_anew() {
    for (mode, rests) in [("hold", false), ("hold", true), ("share", true)] {
        let site = Site::new(mode).await;
        site.insert("s", [60]).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        let cursor = site.call("GET", "regions/r/captures", Value::Null).await["next"].take();
        site.call("POST", "regions/r/captures/ack", json!({"cursor": cursor})).await;
        site.call("DELETE", "regions/r", Value::Null).await;
        if rests {
            rest(&tablet).await;
        }
        site.insert("r", [70]).await;
        reassign(&site, &tablet, "r").await;

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.add([100]);
        tablet.sync().await;
        assert_eq!((tablet.found(), site.feed("r").await), (set([70, 100]), vec![100]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_every_former_region_also_while_its_log_is_out_of_reach() {
    for (outage, rests) in OUTAGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        for next in ["s", "u"] {
            site.call("PUT", &format!("regions/{next}"), json!({"captures": "share"})).await;
            tablet.add([100]);
            reassign(&site, &tablet, next).await;
        }
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        if rests {
            rest(&tablet).await;
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        sync_past(&tablet).await;
        for (region, count) in [("r", 50), ("s", 0)] {
            let described = site.call("GET", &format!("regions/{region}"), Value::Null).await;
            assert_eq!(described["count"], count, "{region}, {outage:?}, {rests}");
        }
    }
}
