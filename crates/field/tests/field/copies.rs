//! Copies of a tablet, or of a part of its folder.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync_host::{Disk, Fault, MemoryDisk, files};
use cellsync_protocol::{Resource, open};
use serde_json::{Value, json};

use crate::histories::upload_unheard;
use crate::link::Delivery;
use crate::site::*;

fn copy_log(disk: &MemoryDisk, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| Path::new("/tablet/captures").join(name));
    disk.create_dir_all(&to).unwrap();
    for name in disk.list(&from).unwrap() {
        let bytes = files::read(disk, &from.join(&name)).unwrap().unwrap();
        disk.create(&to.join(name)).unwrap().write_at(0, &bytes).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_log_is_not_taken_for_a_former_region() {
    for captures in [100..100, 100..103] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add(captures.clone());
        let tablet = tablet.restart(|disk, _| copy_log(disk, "r", "r.bak"));
        tablet.add([103]);
        tablet.engine.delete(&["t/101"]).unwrap();
        tablet.sync().await;
        site.delete(&["t/100"]).await;
        assert_eq!(tablet.sync().await.pending, 0);
        assert_eq!(tablet.found(), set((0..50).chain(captures.skip(2)).chain([103])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_regions_log_that_began_as_a_copy_keeps_its_captures() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let tablet = tablet.restart(|disk, _| copy_log(disk, "r", "s"));
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    tablet.add([101]);
    site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/upload") { Delivery::Ignored } else { Delivery::Passes }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.engine.status().regions, ["r"]);

    // Earlier releases don't note which regions were the first.
    let tablet = tablet.restart(|disk, _| {
        for name in ["state.a", "state.b"] {
            disk.remove_file(&Path::new("/tablet").join(name)).unwrap();
        }
    });
    tablet.link.heal();
    tablet.sync().await;
    assert!(site.feed("s").await.contains(&101));
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_gives_way_to_one_that_another_copy_shares() {
    for (has_receipt, compares) in [(true, false), (false, false), (true, true)] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add([103]);
        tablet.sync().await;
        let copy = tablet.copy(1);
        // This record is older than the capture with its id, which goes on hiding it.
        site.upsert("r", [("t/kept".into(), 200)]).await;
        tablet.try_add("k", 100).and_then(|_| tablet.try_add("kept", 101)).unwrap();
        if has_receipt {
            tablet.sync().await;
        } else {
            upload_unheard(&tablet).await;
            tablet.link.heal();
        }
        site.call("PUT", "regions/r", json!({"captures": "share"})).await;
        copy.try_add("k", 102).unwrap();
        copy.sync().await;
        if compares {
            site.keep_up_for(50 * DAY).await;
        }
        let (expected, mut ends) = (set((0..50).chain(101..104)), 0..);
        let has_compared = Arc::new(AtomicBool::new(false));
        // It is killed at each change of its disk in turn, until a sync gets through.
        while {
            let tablet = tablet.copy(2);
            let has_compared = has_compared.clone();
            tablet.link.intercept(move |request| {
                let is_table = matches!(open(request.body()), Ok(Resource::Table { .. }));
                has_compared.fetch_or(is_table, Relaxed);
                Delivery::Passes
            });
            tablet.disk.inject(ends.next().unwrap(), Fault::Kill);
            _ = tablet.try_sync(MINUTE).await;
            let was_killed = tablet.disk.is_halted();
            let tablet = tablet.restart(|_, _| {});
            tablet.sync().await;
            assert_eq!(tablet.found(), expected, "{has_receipt} {compares} {ends:?}");
            was_killed
        } {}
        assert_eq!(has_compared.load(Relaxed), compares);
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_outlasts_a_revived_record_when_another_copy_shares() {
    for overwrites in [false, true] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        let copy = tablet.copy(1);
        site.upsert("r", [("t/100".into(), 200), ("t/101".into(), 201)]).await;
        let version = site.call("GET", "regions/r", Value::Null).await["version"].clone();
        site.delete(&["t/100", "t/101"]).await;
        tablet.add([100, 101]);
        tablet.sync().await;
        site.call("PUT", "regions/r", json!({"captures": "share"})).await;
        copy.try_add(if overwrites { "101" } else { "102" }, 102).unwrap();
        copy.sync().await;
        site.call("POST", "regions/r/rollback", json!({"version": version})).await;
        tablet.sync().await;
        let expected = (0..50).chain([100, 102]).chain((!overwrites).then_some(101));
        assert_eq!(tablet.found(), set(expected), "{overwrites}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_devices_first_capture_outlasts_an_older_record_when_another_copy_shares() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let copy = tablet.copy(1);
    site.upsert("r", [("t/100".into(), 200)]).await;
    tablet.add([100]);
    upload_unheard(&tablet).await;
    tablet.link.heal();
    site.call("PUT", "regions/r", json!({"captures": "share"})).await;
    copy.add([101]);
    copy.sync().await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([100, 101])), "the older record is shown");
}

#[tokio::test(start_paused = true)]
async fn a_survey_that_began_before_an_add_does_not_lift_it_over_another_copys_delete() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.engine.delete(&["t/99"]).unwrap();
        tablet.link.intercept(|_| Delivery::RequestCut(0));
        tablet.try_sync(MINUTE).await.unwrap_err();
        tablet.add([100]);
        tablet.link.heal();

        let copy = tablet.copy(1);
        copy.engine.delete(&["t/100"]).unwrap();
        copy.sync().await;
        tablet.sync().await;
        assert_eq!(tablet.found(), set(0..50), "in a region that is set to {mode}");
    }
}
