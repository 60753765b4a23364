//! Downloads onto a disk that is short of room, or that refuses reads for a while.

use std::path::Path;

use cellsync::{Error, ErrorKind};
use cellsync_host::{Disk, MemoryDisk};
use serde_json::json;

use crate::site::*;

fn free_bytes(disk: &MemoryDisk) -> u64 {
    disk.free_bytes(Path::new("/tablet")).unwrap()
}

/// A tablet of region `r`, which has 1,000 records, and region `s`, which has as many.
async fn two_regions() -> (Site, Tablet) {
    let site = Site::with_dim("hold", 256).await;
    site.insert("r", 50..1000).await;
    site.insert("s", 1000..2000).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.finish_upkeep();
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_region_that_does_not_fit_leaves_half_of_the_free_space_for_captures() {
    for room in [200 << 10, 500 << 10] {
        let (site, tablet) = two_regions().await;
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + room));
        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        for _ in 0..3 {
            let error = tablet.try_sync(MINUTE).await.unwrap_err();
            assert!(matches!(&error, Error::RegionTooLarge(name) if name == "s"), "{error}");
            assert_eq!(error.kind(), ErrorKind::DiskFull);
        }
        assert!(free_bytes(&tablet.disk) > room * 2 / 5);
        assert!(tablet.engine.status().last_error.unwrap().contains("doesn't fit"));
        tablet.add(5000..5020);

        // The old region is still searched, so its deletes still arrive.
        site.delete(&["r7"]).await;
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert_eq!(tablet.engine.get_in("r", "r7").unwrap(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn drop_first_makes_room_for_a_region_that_does_not_fit_beside_the_old_one() {
    let (site, tablet) = two_regions().await;
    site.insert("small", 2000..2300).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + (60 << 10)));
    site.call("PUT", "devices/t", json!({"regions": ["small"]})).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    site.call("PUT", "devices/t", json!({"regions": ["small"], "drop_first": true})).await;
    assert_eq!(tablet.sync().await.count, 300);
}

#[tokio::test(start_paused = true)]
async fn deletes_keep_arriving_while_another_app_takes_all_that_is_freed_during_downloads() {
    let (site, tablet) = two_regions().await;
    let (disk, before) = (tablet.disk.clone(), tablet.engine.status().received_bytes);
    let other_app = tokio::spawn(async move {
        loop {
            disk.set_capacity(Some(disk.used_bytes()));
            tokio::time::sleep(MINUTE / 6000).await;
        }
    });
    let mut ids = (0..).map(|number: u64| format!("r{number}"));
    while tablet.engine.status().received_bytes < before + 20_000 {
        let id = ids.next().unwrap();
        site.delete(&[&id]).await;
        tablet.sync().await;
        assert_eq!(tablet.engine.get(&id).unwrap(), None);
    }
    other_app.abort();
}

#[tokio::test(start_paused = true)]
async fn records_that_the_disk_refused_at_an_open_come_back_without_a_download() {
    for part in ["journal", ".records", "/"] {
        let (_site, tablet) = two_regions().await;
        let mut refused = tablet.disk.files();
        refused.retain(|(path, _)| {
            path.to_string_lossy()
                .split_once("replica")
                .is_some_and(|(_, rest)| rest.contains(part))
        });
        let tablet = tablet.restart(|disk, _| {
            for (path, size) in &refused {
                (0..*size).step_by(4096).for_each(|at| disk.break_sector(path, at).unwrap());
            }
        });
        tablet.engine.search(cellsync::Search::new(&vector(0, 256), 10)).unwrap();
        refused.iter().for_each(|(path, _)| tablet.disk.mend_sectors(path).unwrap());
        tablet.finish_upkeep();
        let status = tablet.engine.status();
        assert_eq!((status.count, status.complete), (1000, true), "{part}");
        assert!(tablet.sync().await.received_bytes < 5000, "{part}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_with_different_records_in_two_regions_needs_its_region() {
    let site = Site::new("hold").await;
    site.insert("s", [1, 60]).await;
    site.upsert("s", [("r2".to_owned(), 61)]).await;
    let tablet = site.tablet_of(&["r", "s"]).await;
    tablet.sync().await;
    let region_of = |found: cellsync::Result<Option<cellsync::Record>>| {
        found.unwrap().map(|record| record.region.to_string())
    };

    assert_eq!(tablet.engine.get("r2").unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(region_of(tablet.engine.get_in("s", "r2")).as_deref(), Some("s"));
    assert_eq!(region_of(tablet.engine.get_in("r", "r2")).as_deref(), Some("r"));
    assert_eq!(region_of(tablet.engine.get("r1")).as_deref(), Some("r"), "both have the same");
    assert_eq!(region_of(tablet.engine.get("r60")).as_deref(), Some("s"));
    assert_eq!(region_of(tablet.engine.get_in("r", "r60")), None);
    assert_eq!(tablet.engine.get_in("elsewhere", "r1").unwrap_err().kind(), ErrorKind::Invalid);
}
