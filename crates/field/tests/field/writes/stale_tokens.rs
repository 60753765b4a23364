//! A folder that is made after a move, with the token from before it.

use cellsync_host::Fault;

use super::*;

/// A tablet that has finished its move from `r`, which shares, to `regions`, of which `s` holds.
async fn moved_to(regions: &[&str]) -> (Site, Tablet) {
    let site = Site::new("share").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.call("PUT", "devices/t", json!({"regions": regions})).await;
    tablet.sync().await;
    (site, tablet)
}

/// Works offline in two opens, with a delete and a correction. The feed should get 100 to 106.
fn work_offline(tablet: Tablet) -> Tablet {
    tablet.add(100..104);
    tablet.engine.delete(&["t/101", "t/102"]).unwrap();
    let tablet = tablet.restart(|_, _| {});
    tablet.try_add("102", 104).unwrap();
    tablet.add(105..107);
    tablet
}

async fn assert_all_went_to_s(site: &Site, tablet: &Tablet, story: &str) {
    tablet.sync().await;
    let mut feed = site.feed("s").await;
    feed.sort_unstable();
    assert_eq!((feed, site.feed("r").await), (Vec::from_iter(100..107), vec![]), "{story}");
    assert_eq!(own(tablet), set([100, 103, 104, 105, 106]), "{story}");
}

#[tokio::test(start_paused = true)]
async fn an_erased_folders_captures_reach_its_present_region_once_through_any_crash() {
    for fault in [Fault::Kill, Fault::PowerLoss, Fault::Error, Fault::SyncError] {
        for after in 0.. {
            let (site, moved) = moved_to(&["s"]).await;
            let tablet = work_offline(new_image(&moved));
            tablet.disk.inject(after, fault);
            _ = tablet.try_sync(MINUTE).await;
            let (has_struck, story) =
                (tablet.disk.counters().faults > 0, format!("{fault:?} after {after}"));
            if !has_struck {
                assert!(after > 0 && site.feed("s").await.len() == 7, "{story}");
                break;
            }
            let tablet = tablet.restart(|disk, _| disk.lose_power());
            assert_eq!(own(&tablet), set([100, 103, 104, 105, 106]), "{story}");
            assert_all_went_to_s(&site, &tablet, &story).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_an_erased_folder_sends_no_capture_twice() {
    let (site, moved) = moved_to(&["s", "r"]).await;
    let tablet = work_offline(new_image(&moved));
    let backup = tablet.copy(2);
    assert_all_went_to_s(&site, &tablet, "the original").await;
    assert_all_went_to_s(&site, &backup, "the backup").await;
}

#[tokio::test(start_paused = true)]
async fn captures_from_before_a_move_stay_in_their_region() {
    let site = Site::new("share").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let backup = tablet.copy(2);
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    for folder in [tablet, backup] {
        folder.sync().await;
        assert_eq!((site.feed("r").await, site.feed("s").await), (vec![100], vec![]));
    }
}
