//! A tablet searches just those held captures that the cloud would promote.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::tablets::pass;

async fn roll_back(site: &Site, version: u64) {
    site.call("POST", "regions/r/rollback", json!({"version": version})).await;
}

async fn version(site: &Site) -> u64 {
    site.call("GET", "regions/r", Value::Null).await["version"].as_u64().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_is_live_whenever_rollbacks_have_undone_all_that_ended_it() {
    for seed in 0..60 {
        let (site, mut random) = (Site::new("hold").await, ChaCha8Rng::seed_from_u64(seed));
        let mut tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        // Each version, with what the tablet finds there and whether that is the held capture.
        let mut history = vec![(version(&site).await, (Some(100), true))];
        for _ in 0..random.random_range(2..8) {
            let (_, before) = history[history.len() - 1];
            let after = match random.random_range(0..5) {
                0 => (site.delete(&["t/100"]).await, (None, false)).1,
                1 => (site.upsert("r", [("t/100".into(), 200)]).await, (Some(200), false)).1,
                2 => {
                    assert_eq!(promote(&site, &["t/100"]).await == 1, before.1, "seed {seed}");
                    (before.0, false)
                }
                _ => {
                    let (version, then) = history[random.random_range(0..history.len())];
                    roll_back(&site, version).await;
                    then
                }
            };
            history.push((version(&site).await, after));
            if random.random_bool(0.5) {
                tablet.sync().await;
                tablet = tablet.restart(|_, _| {});
                assert_eq!(own(&tablet), set(after.0), "seed {seed}: {history:?}");
            }
        }
        roll_back(&site, history[0].0).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set([100]), "seed {seed}: {history:?}");
        assert_eq!(promote(&site, &["t/100"]).await, 1, "seed {seed}: {history:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_promotion_of_a_lost_tablets_late_capture_does_not_share_its_replacements() {
    let site = Site::new("hold").await;
    let lost = site.tablet().await;
    lost.add([100]);
    tokio::time::advance(MINUTE).await;
    let spare = new_image(&lost);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    let page = site.call("GET", "regions/r/captures", Value::Null).await;
    assert_eq!(lost.sync().await.overruled_writes, 1);
    assert_eq!(promote(&site, &["t/100"]).await, 0);

    let asked = json!({"ids": ["t/100"], "cursor": page["next"]});
    assert_eq!(site.call("POST", "regions/r/promote", asked).await["promoted"], json!(["t/100"]));
}

#[tokio::test(start_paused = true)]
async fn no_rollback_brings_back_a_held_capture_that_its_tablet_has_deleted_too() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let good = tablet.sync().await.versions["r"];
    let backup = tablet.copy(1);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    roll_back(&site, good).await;
    for tablet in [tablet, backup] {
        tablet.sync().await;
        assert!(own(&tablet).is_empty());
    }
    assert_eq!(promote(&site, &["t/100"]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_old_held_capture_outlasts_its_promotion_for_as_long_as_that_can_be_rolled_back() {
    for (days_offline, retention) in [(0, 7 * DAY), (20, 7 * DAY), (0, DAY)] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await.restart(|_, it| it.tuning.retention = retention);
        tablet.add([100]);
        let good = tablet.sync().await.versions["r"];
        pass(&tablet, 10 * DAY).await;
        assert_eq!(promote(&site, &["t/100"]).await, 1);
        tablet.sync().await;
        pass(&tablet, 3 * DAY).await;
        roll_back(&site, good).await;

        // An upload tells it the cloud's time before it hears of the rollback.
        tokio::time::advance(days_offline * DAY).await;
        tablet.add([101]);
        _ = tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await;
        tablet.finish_upkeep();
        tablet.sync().await;
        assert_eq!(own(&tablet), set([100, 101]), "after {days_offline} days");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lent_tablet_gets_back_a_capture_whose_promotion_was_rolled_back_meanwhile() {
    let site = Site::new("hold").await;
    site.insert("s", [50]).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let good = tablet.sync().await.versions["r"];
    promote(&site, &["t/100"]).await;
    tablet.sync().await;
    move_to(&site, &tablet, "s").await;
    roll_back(&site, good).await;
    pass(&tablet, 20 * DAY).await;
    move_to(&site, &tablet, "r").await;
    assert_eq!(own(&tablet), set([100]));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_drops_no_held_capture_of_a_region_that_was_left() {
    let site = Site::new("hold").await;
    site.insert("s", [50]).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    move_to(&site, &tablet, "s").await;
    pass(&tablet, 10 * DAY).await;

    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    // Deletes use up the journal's room, and then the reserve.
    (1000..3000).for_each(|number| _ = tablet.engine.delete(&[format!("t/{number}")]));
    (0..5).for_each(|_| _ = tablet.engine.maintain());
    tablet.disk.set_capacity(None);
    move_to(&site, &tablet, "r").await;
    assert_eq!(own(&tablet), set([100]));
}

async fn hear_late_of_a_rollback_on_a_full_disk(is_news_too_large: bool) {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let good = tablet.sync().await.versions["r"];
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    roll_back(&site, good).await;

    tokio::time::advance(10 * DAY).await;
    tablet.add([101]);
    _ = tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    (1000..3000).for_each(|number| _ = tablet.engine.delete(&[format!("t/{number}")]));
    if is_news_too_large {
        site.insert_large(200..300).await;
        assert_eq!(
            tablet.try_sync(MINUTE).await.unwrap_err().kind(),
            cellsync::ErrorKind::DiskFull
        );
    }
    (0..5).for_each(|_| _ = tablet.engine.maintain());
    tablet.disk.set_capacity(None);
    tablet.sync().await;
    assert_eq!(own(&tablet), set([100, 101]), "the capture is not back");
}

#[tokio::test(start_paused = true)]
async fn a_full_tablet_gets_back_a_held_capture_whose_rollback_it_hears_of_late() {
    hear_late_of_a_rollback_on_a_full_disk(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_tablet_with_no_room_for_the_news_of_a_rollback_gets_back_its_held_capture() {
    hear_late_of_a_rollback_on_a_full_disk(true).await;
}

async fn move_to(site: &Site, tablet: &Tablet, region: &str) {
    site.call("PUT", "devices/t", json!({"regions": [region]})).await;
    tablet.sync().await;
}
