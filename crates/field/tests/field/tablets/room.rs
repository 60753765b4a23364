//! Regions that a tablet is given while its disk has no room even for a folder.

use std::path::Path;

use cellsync_host::{Disk, MemoryDisk};
use serde_json::json;

use crate::site::*;

/// Another app takes all the room, the reserve's too.
fn fill(disk: &MemoryDisk) {
    disk.need_room_for_names();
    disk.set_capacity(Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_is_given_a_region_on_a_full_disk_opens_searches_and_uploads() {
    for has_new_token in [false, true] {
        let site = Site::new("hold").await;
        site.insert("s", 60..70).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add([100]);
        fill(&tablet.disk);
        let mut token = tablet.options.token.clone();
        if has_new_token {
            token = Some(site.token("t", &["s"]).await);
        } else {
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
            tablet.try_sync(MINUTE).await.unwrap_err();
        }

        let tablet = tablet.restart(|_, options| options.token = token);
        assert_eq!(tablet.found(), set((0..50).chain([100])));
        assert!(!tablet.engine.status().complete);
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert_eq!(site.feed("r").await, [100]);

        tablet.disk.set_capacity(None);
        tablet.add([101]);
        tablet.sync().await;
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.found(), set((60..70).chain([101])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_lost_its_indexes_opens_on_a_full_disk() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..120);
    let tablet = tablet.restart(|disk, _| {
        disk.remove_dir_all(Path::new("/tablet/index")).unwrap();
        fill(disk);
    });
    assert_eq!(tablet.found(), set(100..120));
    tablet.disk.set_capacity(None);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(100..120)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_full_disk_behind_the_first_record_of_an_empty_region() {
    for reserve_bytes in [16 << 10, cellsync::Tuning::default().reserve_bytes] {
        for story in 0..16 {
            let [names_need_room, was_tried, is_own, restarts] =
                [1, 2, 4, 8].map(|it| story & it > 0);
            let site = Site::new("hold").await;
            site.call("PUT", "regions/e", json!({"captures": "hold"})).await;
            let tablet = site.tablet_of(&["e"]).await;
            let mut tablet =
                tablet.restart(|_, options| options.tuning.reserve_bytes = reserve_bytes);
            tablet.add([100]);
            tablet.sync().await;
            if restarts {
                tablet = tablet.restart(|_, _| {});
            }
            tablet.finish_upkeep();
            tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
            if names_need_room {
                tablet.disk.need_room_for_names();
            }
            site.insert("e", [1]).await;
            if was_tried {
                _ = tablet.try_sync(MINUTE).await;
            }
            let id = if is_own { "t/100" } else { "r1" };
            site.call("POST", "regions/e/changes", json!({"delete": [id]})).await;
            tablet.sync().await;
            assert_eq!(tablet.found(), set([if is_own { 1 } else { 100 }]), "{story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_disk_with_room_for_a_regions_first_record_but_not_its_reserve() {
    for free_bytes in (16 << 10..32 << 10).step_by(2 << 10) {
        let site = Site::new("hold").await;
        site.call("PUT", "regions/e", json!({"captures": "hold"})).await;
        let tablet = site.tablet_of(&["e"]).await;
        let tablet = tablet.restart(|_, options| options.tuning.reserve_bytes = 16 << 10);
        tablet.add([100]);
        tablet.sync().await;
        tablet.finish_upkeep();
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + free_bytes));
        site.insert("e", [1]).await;
        site.call("POST", "regions/e/changes", json!({"delete": ["t/100"]})).await;
        assert!(tablet.try_sync(MINUTE).await.is_ok(), "it is refused with {free_bytes} free");
        assert_eq!(tablet.found(), set([1]));
    }
}
