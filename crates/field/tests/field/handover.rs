//! Deletes of a tablet that is given another first region.

use std::path::Path;

use axum::http::Request;
use bytes::Bytes;
use cellsync::{Capture, ErrorKind, Options};
use cellsync_host::{Disk, Fault, MemoryDisk};
use serde_json::{Value, json};

use crate::link::{Delivery, carries_writes};
use crate::site::*;

/// A tablet of `r` with the capture 100, which the back office has copied to `s`.
async fn split(captures: &str) -> (Site, Tablet) {
    let site = Site::new(captures).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.upsert("s", [("t/100".into(), 100), ("s0".into(), 60)]).await;
    (site, tablet)
}

async fn assign(site: &Site, regions: &[&str]) {
    site.call("PUT", "devices/t", json!({"regions": regions})).await;
}

async fn count(site: &Site, region: &str) -> Value {
    site.call("GET", &format!("regions/{region}"), Value::Null).await["count"].take()
}

/// Lets through all but the uploads that carry writes.
pub fn only_polls(request: &mut Request<Bytes>) -> Delivery {
    if carries_writes(request) { Delivery::Ignored } else { Delivery::Passes }
}

fn imaged_again(tablet: &Tablet) -> Tablet {
    Tablet::on(MemoryDisk::new(2), tablet.link.clone(), tablet.options.clone())
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_the_region_that_an_offline_tablet_was_moved_to() {
    for (captures, regions) in [("share", &["s"][..]), ("hold", &["s"]), ("share", &["s", "r"])] {
        let (site, tablet) = split(captures).await;
        assign(&site, regions).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.sync().await.pending, 0);
        assert!(!tablet.found().contains(&100), "{captures}, {regions:?}");
        assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_move_though_its_key_is_added_again_and_a_new_token_brings_the_news() {
    let (site, tablet) = split("share").await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    let token = site.token("t", &["s"]).await;
    let tablet = tablet.restart(|_, options| {
        *options =
            Options { tuning: options.tuning.clone(), ..Options::synced("https://node", token) }
    });
    tablet.sync().await;
    assert_eq!((count(&site, "s").await, site.feed("r").await), (json!(1), vec![100, 101]));
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_a_sync_has_seen_through_follows_a_later_move() {
    for captures in ["share", "hold"] {
        let (site, tablet) = split(captures).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        tablet.engine.flush().unwrap();
        let tablet = tablet.restart(|_, _| {});
        assign(&site, &["s"]).await;
        tablet.sync().await;
        assert_eq!(tablet.found(), set([60]), "{captures}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_tablet_only_once() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    site.upsert("s", [("t/100".into(), 102)]).await;
    for regions in [["r"], ["s"]] {
        assign(&site, &regions).await;
        tablet.sync().await;
    }
    assert_eq!(tablet.found(), set([60, 102]));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_was_imaged_with_an_old_token_deletes_before_its_first_sync() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    let tablet = imaged_again(&tablet);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!((tablet.found(), count(&site, "s").await), (set([60]), json!(1)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_region_where_the_folder_has_only_seen_the_record() {
    let (site, tablet) = split("share").await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(1)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_first_region_that_the_folder_only_knows_as_its_second() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s", "r"]).await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(1)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_region_that_the_folder_has_never_seen() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_region_that_not_even_the_token_names() {
    let (site, tablet) = split("share").await;
    let options = Options { token: Some(site.token("t", &["s"]).await), ..tablet.options.clone() };
    let tablet = Tablet::on(MemoryDisk::new(2), tablet.link.clone(), options);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_copy_in_a_region_that_is_only_read_does_not_stop_a_captures_delete() {
    let (site, tablet) = split("share").await;
    assign(&site, &["r", "s"]).await;
    tablet.sync().await;
    for _ in 0..2 {
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
    }
    assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(2)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_was_handed_over_does_not_come_back_to_end_a_later_capture() {
    let site = Site::new("share").await;
    site.insert("s", [60]).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.engine.delete(&["t/k"]).unwrap();
    tablet.try_add("k", 101).unwrap();
    assign(&site, &["s", "r"]).await;
    // The new region neither takes the delete nor answers a poll, while the add expires in the old.
    tablet.link.intercept(|request| match request.uri().path().contains("/regions/s/") {
        true => Delivery::Ignored,
        false => Delivery::Passes,
    });
    for _ in 0..3 {
        tablet.try_sync(10 * MINUTE).await.unwrap_err();
        tablet.finish_upkeep();
        tokio::time::advance(10 * DAY).await;
    }
    tablet.finish_upkeep();

    assign(&site, &["r"]).await;
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([101])));
}

#[tokio::test(start_paused = true)]
async fn a_folder_from_a_backup_repeats_no_delete_that_the_cloud_has_had() {
    for (captures, has_new_token) in [("share", false), ("hold", false), ("share", true)] {
        let (site, tablet) = split(captures).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let backup = tablet.disk.copy(3);
        tablet.sync().await;
        assign(&site, &["s"]).await;
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 101).unwrap();
        tablet.sync().await;

        let mut options = tablet.options.clone();
        if has_new_token {
            options.token = Some(site.token("t", &["s"]).await);
        }
        let restored = Tablet::on(backup, tablet.link.clone(), options);
        restored.sync().await;
        assert_eq!(restored.found(), set([60, 101]), "{captures}, {has_new_token}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_first_region_that_was_left_in_two_steps() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s", "r"]).await;
    tablet.sync().await;
    site.upsert("r", [("t/200".into(), 200)]).await;
    tablet.sync().await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.engine.delete(&["t/200"]).unwrap();
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 51);
}

#[tokio::test(start_paused = true)]
async fn a_copy_in_a_region_that_is_only_read_is_not_taken_for_a_capture_whose_key_is_added_again()
{
    for number in [100, 101] {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        site.upsert("s", [("t/100".into(), 100)]).await;
        assign(&site, &["r", "s"]).await;
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", number).unwrap();
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [100, number]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_failed_before_a_move_and_is_retried_after_it_arrives_once() {
    // The failed add is cut off at once, but a power loss may undo that.
    for seed in 0..30 {
        let (site, tablet) = split("share").await;
        let tablet = tablet.copy(seed);
        tablet.add([102]);
        assign(&site, &["s"]).await;
        tablet.disk.inject(0, Fault::SyncError);
        tablet.try_add("k", 101).unwrap_err();
        tablet.sync().await;
        tablet.try_add("k", 101).unwrap();
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.sync().await;
        let feeds = (site.feed("r").await, site.feed("s").await);
        assert_eq!(feeds, (vec![100, 102], vec![101]), "{seed}");
    }
}

#[tokio::test(start_paused = true)]
#[expect(clippy::disallowed_methods, reason = "only another thread can retry an add under way")]
async fn a_large_add_that_is_retried_across_a_move_is_searched_and_arrives_once() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s", "r"]).await;
    let (engine, pending) = (tablet.engine.clone(), || tablet.engine.status().pending);
    let adding = std::thread::spawn(move || {
        let owned = Vec::from_iter((1000..9000).map(|n| (n.to_string(), vector(n, 8))));
        let captures = owned.iter().map(|(key, vector)| Capture::new(vector).key(key).payload(key));
        engine.add(&Vec::from_iter(captures)).unwrap();
    });
    while pending() == 0 {
        std::thread::yield_now();
    }
    // A download would give the add time to end.
    tablet.link.intercept(|request| match request.uri().path().ends_with("poll") {
        true => Delivery::Passes,
        false => Delivery::Ignored,
    });
    tablet.try_sync(SECOND).await.unwrap_err();
    assert_eq!(tablet.engine.status().regions, ["s", "r"]);
    tablet.add([8999]);
    assert!(tablet.engine.get("t/8999").unwrap().is_some());
    adding.join().unwrap();
    assert_eq!(pending(), 8000);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_was_imaged_with_an_old_token_knows_a_retry_in_its_second_region() {
    let site = Site::new("share").await;
    site.call("PUT", "regions/s", json!({"captures": "share"})).await;
    site.call("PUT", "regions/u", json!({"captures": "share"})).await;
    let tablet = site.tablet().await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.add([100]);
    tablet.sync().await;
    assign(&site, &["u", "s"]).await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    tablet.add([100]);
    assert_eq!(tablet.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_tablet_that_restarts_between_its_upload_and_the_news() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
    let tablet = tablet.restart(|_, _| {});
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60]), "the copy is returned");
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_move_wherever_the_power_fails_during_its_upload() {
    for operation in 0..60 {
        let (site, tablet) = split("share").await;
        assign(&site, &["s"]).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.disk.inject(operation, Fault::PowerLoss);
        upload(&tablet).await;
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.sync().await;
        assert_eq!(
            (tablet.found(), count(&site, "r").await),
            (set([60]), json!(50)),
            "{operation}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_cannot_follow_for_want_of_room_is_uploaded_all_the_same() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.add([101]);
    tablet.disk.set_capacity(Some(0));
    upload(&tablet).await;
    assert_eq!((count(&site, "r").await, site.feed("r").await), (json!(51), vec![100, 101]));
    tablet.disk.set_capacity(None);
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60]), "it follows once there is room");
}

/// Uploads with no poll.
async fn upload(tablet: &Tablet) {
    tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_was_logged_before_a_move_ends_no_copy_of_its_correction() {
    for (captures, is_reply_lost) in [("hold", false), ("share", false), ("hold", true)] {
        let (site, tablet) = split(captures).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 101).unwrap();
        if is_reply_lost {
            tablet.link.intercept(|request| match carries_writes(request) {
                true => Delivery::ReplyCut(0),
                false => Delivery::Passes,
            });
        }
        upload(&tablet).await;
        assert_eq!(site.feed("r").await, [100, 101]);
        site.upsert("s", [("t/100".into(), 101)]).await;
        assign(&site, &["s"]).await;

        tablet.link.intercept(only_polls);
        _ = tablet.try_sync(MINUTE).await;
        // Only the delete is owed to the new region.
        assert_eq!(tablet.engine.status().pending, 1, "{captures}, {is_reply_lost}");
        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(tablet.found(), set([60, 101]), "{captures}, {is_reply_lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unsent_delete_follows_a_second_move_unless_its_key_was_added_again() {
    for is_added_again in [false, true] {
        let (site, tablet) = split("share").await;
        assign(&site, &["s"]).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        if is_added_again {
            tablet.try_add("100", 101).unwrap();
        }
        // Any region's URL takes a delete to all, so only a correction leaves something to copy then.
        tablet.link.intercept(move |request| match is_added_again {
            false => only_polls(request),
            true if request.uri().path().contains("/regions/s/upload") => Delivery::Ignored,
            true => Delivery::Passes,
        });
        _ = tablet.try_sync(10 * MINUTE).await;
        site.upsert("u", [("t/100".into(), 100 + u64::from(is_added_again))]).await;
        assign(&site, &["u"]).await;
        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(tablet.found(), set(is_added_again.then_some(101)));
    }
}

/// How many records `r` has once a tablet that was imaged for `s` has deleted its capture, and then synced.
async fn count_after_a_delete_before_the_first_sync(restarts: bool) -> Value {
    let (site, tablet) = split("share").await;
    let options = Options { token: Some(site.token("t", &["s"]).await), ..tablet.options.clone() };
    let mut tablet = Tablet::on(MemoryDisk::new(2), tablet.link.clone(), options);
    tablet.engine.delete(&["t/100"]).unwrap();
    if restarts {
        tablet = tablet.restart(|_, _| {});
    }
    tablet.sync().await;
    count(&site, "r").await
}

#[tokio::test(start_paused = true)]
async fn a_delete_before_the_first_sync_reaches_a_region_that_only_the_cloud_knows_of() {
    assert_eq!(count_after_a_delete_before_the_first_sync(false).await, 50);
}

#[tokio::test(start_paused = true)]
async fn a_delete_of_an_earlier_open_reaches_a_region_that_only_the_cloud_knows_of() {
    let count = count_after_a_delete_before_the_first_sync(true).await;
    assert_eq!(count, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_hides_the_copy_after_a_restart_though_no_upload_gets_through() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = tablet.restart(|_, _| {});
    tablet.link.intercept(only_polls);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.found(), set([60]), "the copy is returned");
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_move_though_the_log_cannot_be_read() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let mut paths = Vec::from_iter(tablet.disk.files().into_iter().map(|(path, _)| path));
    paths.retain(|path| path.extension().is_some_and(|it| it == "log"));
    paths.iter().for_each(|path| tablet.disk.break_sector(path, 0).unwrap());
    _ = tablet.try_sync(MINUTE).await;
    paths.iter().for_each(|path| tablet.disk.mend_sectors(path).unwrap());
    tablet.sync().await;
    assert_eq!((tablet.found(), count(&site, "r").await), (set([60]), json!(50)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_tablet_to_a_region_where_it_has_deleted_that_key_before() {
    let (site, tablet) = split("share").await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    site.upsert("r", [("t/100".into(), 100)]).await;
    assign(&site, &["r"]).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_tablet_that_restarts_before_its_upload() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = tablet.restart(|_, _| {});
    upload(&tablet).await;
    tablet.sync().await;
    assert_eq!((tablet.found(), count(&site, "r").await), (set([60]), json!(50)));
}

/// Opens a tablet with a token for another region, which it hears of before any reply.
async fn open_for(site: &Site, tablet: Tablet, region: &str) -> Tablet {
    let token = site.token("t", &[region]).await;
    tablet.restart(|_, options| options.token = Some(token))
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_is_made_between_two_moves_follows_the_second() {
    let (site, tablet) = split("share").await;
    tablet.engine.delete(&["t/other"]).unwrap();
    let tablet = open_for(&site, tablet, "s").await;
    tablet.engine.delete(&["t/200"]).unwrap();
    site.upsert("u", [("t/200".into(), 200)]).await;
    assign(&site, &["u"]).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set([]));
}

#[tokio::test(start_paused = true)]
async fn a_corrections_delete_follows_though_its_add_is_held_in_the_new_region_first() {
    let (site, tablet) = split("share").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = open_for(&site, tablet, "s").await;
    tablet.try_add("100", 101).unwrap();
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 1, "the copy stays");
}

#[tokio::test(start_paused = true)]
async fn a_corrections_delete_follows_a_second_move_while_both_are_unsent() {
    let (site, tablet) = split("share").await;
    tablet.link.intercept(only_polls);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    assign(&site, &["s"]).await;
    // Polls alone bring the news of both moves.
    let poll = || tokio::time::timeout(MINUTE, tablet.engine.download_forever());
    poll().await.unwrap_err();
    site.upsert("u", [("t/100".into(), 100)]).await;
    assign(&site, &["u"]).await;
    poll().await.unwrap_err();
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(count(&site, "u").await, 0, "the copy stays");
}

#[tokio::test(start_paused = true)]
async fn a_backups_delete_reaches_a_capture_that_was_made_and_left_since() {
    let (site, tablet) = split("share").await;
    let backup = tablet.disk.copy(3);
    tablet.add([101]);
    tablet.sync().await;
    assign(&site, &["s"]).await;
    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    tablet.engine.delete(&["t/101"]).unwrap();
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 51, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_had_no_room_to_follow_does_so_after_a_restart() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.disk.set_capacity(Some(0));
    upload(&tablet).await;
    let tablet = tablet.restart(|disk, _| disk.set_capacity(None));
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60]), "the copy is returned");
}

#[tokio::test(start_paused = true)]
async fn a_reimaged_tablets_delete_follows_though_it_hears_of_former_regions_first() {
    let (site, tablet) = split("share").await;
    let options = Options { token: Some(site.token("t", &["s"]).await), ..tablet.options.clone() };
    let tablet = Tablet::on(MemoryDisk::new(2), tablet.link.clone(), options);
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = tablet.restart(|_, _| {});
    site.upsert("u", [("t/100".into(), 100)]).await;
    assign(&site, &["u"]).await;
    tokio::time::timeout(MINUTE, tablet.engine.download_forever()).await.unwrap_err();
    tablet.sync().await;
    assert_eq!((count(&site, "u").await, count(&site, "r").await), (json!(0), json!(50)));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_was_imaged_again_and_then_moved_deletes_an_earlier_held_capture() {
    let (site, tablet) = split("hold").await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
    assert_eq!(count(&site, "r").await, 50, "it can still be promoted");
}

#[tokio::test(start_paused = true)]
async fn a_correction_before_the_first_sync_after_an_imaging_reaches_a_former_region() {
    let (site, tablet) = split("share").await;
    site.insert("u", [70]).await;
    let options = Options { token: Some(site.token("t", &["u"]).await), ..tablet.options.clone() };
    let tablet = Tablet::on(MemoryDisk::new(2), tablet.link.clone(), options);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    assign(&site, &["s"]).await;
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_region_that_the_tablet_was_moved_through_between_syncs() {
    let (site, tablet) = split("share").await;
    site.insert("u", [70]).await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    assign(&site, &["u"]).await;
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 1, "it stays in the skipped region");
}

fn move_folder(disk: &MemoryDisk, from: &str, to: &str) {
    let (from, to) = (Path::new(from), Path::new(to));
    disk.create_dir_all(to).unwrap();
    for name in disk.list(from).unwrap() {
        disk.rename(&from.join(&name), &to.join(&name)).unwrap();
    }
    disk.remove_dir_all(from).unwrap();
}

/// A tablet that has left its capture 100 in `r`, and is opened while that region's log is elsewhere.
async fn with_former_log_away() -> (Site, Tablet) {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.sync().await;
    (site, tablet.restart(|disk, _| move_folder(disk, "/tablet/captures/r", "/away")))
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_region_whose_log_is_missing() {
    let (site, tablet) = with_former_log_away().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert!(tablet.disk.list("/tablet/captures/r".as_ref()).is_err(), "it can't be put back");
    assert_eq!(count(&site, "r").await, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_made_while_a_former_log_is_missing_ends_no_capture_that_is_made_after_a_move_back()
 {
    for failures in 0..6 {
        let (site, tablet) = with_former_log_away().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let tablet = open_for(&site, tablet, "r").await;
        tablet.try_add("100", 101).unwrap();
        let mut requests = 0..;
        tablet.link.intercept(move |request| {
            let is_cut = request.uri().path().ends_with("/r/upload")
                && requests.next().is_some_and(|number| number < failures);
            if is_cut { Delivery::RequestCut(0) } else { Delivery::Passes }
        });
        tablet.sync().await;
        let record = site.call("GET", "regions/r/records/t%2F100", Value::Null).await;
        assert_eq!(record["payload"], 101, "{failures}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unsent_capture_stays_deleted_though_its_former_regions_log_was_missing() {
    let (site, tablet) = split("share").await;
    tablet.add([101]);
    let tablet = open_for(&site, tablet, "s").await;
    let tablet = tablet.restart(|disk, _| move_folder(disk, "/tablet/captures/r", "/away"));
    tablet.engine.delete(&["t/101"]).unwrap();
    // The feed is still owed the capture.
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Storage);
    let tablet = tablet.restart(|disk, _| move_folder(disk, "/away", "/tablet/captures/r"));
    tablet.sync().await;
    assert!(count(&site, "r").await.as_u64() >= Some(51), "a record is lost");
    assert_eq!(count(&site, "r").await, 51, "it is live again");
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_former_region_whose_log_is_back_before_it_is_sent() {
    let (site, tablet) = with_former_log_away().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let tablet = tablet.restart(|disk, _| move_folder(disk, "/away", "/tablet/captures/r"));
    tablet.sync().await;
    assert_eq!(count(&site, "r").await, 50, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_a_store_has_lost_ends_no_later_capture_in_another_region() {
    let (mut site, tablet) = split("share").await;
    for region in ["s", "r"] {
        assign(&site, &[region]).await;
    }
    let backup = site.store.fork();
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    tablet.engine.flush().unwrap();
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.try_add("100", 101).unwrap();
    assign(&site, &["r"]).await;
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    let tablet = tablet.restart(|_, _| {});
    _ = tablet.try_sync(MINUTE).await;
    let record = site.call("GET", "regions/s/records/t%2F100", Value::Null).await;
    assert_eq!(record["payload"], 101);
}

#[tokio::test(start_paused = true)]
async fn a_delete_makes_no_region_that_the_tablet_was_only_assigned_to() {
    let (site, tablet) = split("share").await;
    let regions = || site.call("GET", "status", Value::Null);
    site.token("new", &["never"]).await;
    let options = Options { token: Some(site.token("new", &["s"]).await), ..tablet.options };
    let tablet = Tablet::on(MemoryDisk::new(2), tablet.link, options);
    let names = |list: Value| {
        Vec::from_iter(list["regions"].as_array().unwrap().iter().map(|it| it["name"].to_string()))
    };
    let before = names(regions().await);
    tablet.engine.delete(&["new/100"]).unwrap();
    tablet.sync().await;
    assert_eq!(names(regions().await), before);
}

#[tokio::test(start_paused = true)]
async fn a_corrections_delete_ends_no_copy_of_its_add_wherever_the_link_is_lost() {
    for requests in 0..12 {
        let (site, tablet) = split("share").await;
        for region in ["s", "r"] {
            assign(&site, &[region]).await;
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.try_add("100", 101).unwrap();
        let mut passing = 0..requests;
        tablet
            .link
            .intercept(move |_| passing.next().map_or(Delivery::Ignored, |_| Delivery::Passes));
        _ = tablet.try_sync(MINUTE).await;
        let has_arrived = site.feed("r").await.contains(&101);
        site.upsert("s", has_arrived.then(|| ("t/100".into(), 101))).await;
        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(count(&site, "s").await, 1 + u64::from(has_arrived), "{requests}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_delete_neither_hides_nor_ends_a_later_record() {
    let (site, tablet) = split("share").await;
    tablet.engine.delete(&["t/100"]).unwrap();
    let backup = tablet.disk.copy(3);
    tablet.sync().await;
    site.upsert("s", [("t/100".into(), 101)]).await;
    assign(&site, &["s"]).await;
    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.link.intercept(only_polls);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.found(), set([60, 101]));
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60, 101]));
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_delete_that_had_no_room_to_follow_ends_no_later_capture() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.disk.set_capacity(Some(0));
    upload(&tablet).await;
    tablet.disk.set_capacity(None);
    let backup = tablet.disk.copy(3);
    tablet.sync().await;
    tablet.try_add("100", 101).unwrap();
    tablet.sync().await;
    let tablet = Tablet::on(backup, tablet.link, tablet.options);
    tablet.sync().await;
    assert_eq!(tablet.found(), set([60, 101]));
}

/// A tablet that has uploaded a delete from a nearly full disk. `s` was once its first region.
async fn with_delete_from_a_full_disk() -> (Site, Tablet) {
    let (site, tablet) = split("share").await;
    for region in ["s", "r"] {
        assign(&site, &[region]).await;
    }
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.finish_upkeep();
    let used: u64 = tablet.disk.files().iter().map(|(_, bytes)| bytes).sum();
    tablet.disk.set_capacity(Some(used + (48 << 10)));
    upload(&tablet).await;
    tablet.finish_upkeep();
    assert_eq!(count(&site, "r").await, 50);
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_delete_from_a_nearly_full_disk_reaches_a_former_region() {
    let (site, tablet) = with_delete_from_a_full_disk().await;
    tablet.disk.set_capacity(None);
    tablet.finish_upkeep();
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 1, "it stays in the former region");
}

#[tokio::test(start_paused = true)]
async fn a_delete_from_a_nearly_full_disk_ends_no_later_write() {
    let (site, tablet) = with_delete_from_a_full_disk().await;
    site.upsert("s", [("t/100".into(), 102)]).await;
    tablet.disk.set_capacity(None);
    tablet.finish_upkeep();
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_key_is_free_once_its_capture_has_left_with_its_region_and_not_before() {
    for has_left in [false, true] {
        let (site, tablet) = split("hold").await;
        tablet.add([101]);
        let tablet = open_for(&site, tablet, "s").await;
        if has_left {
            tablet.sync().await;
        }
        tablet.add([101]);
        tablet.sync().await;
        assert_eq!(site.feed("s").await, Vec::from_iter(has_left.then_some(101)));
    }
}

/// A tablet whose delete has reached `s`, and whose store has gone back to before it was there.
async fn with_forgotten_region() -> (Site, Tablet) {
    let (mut site, tablet) = split("share").await;
    let backup = site.store.fork();
    for region in ["s", "r"] {
        assign(&site, &[region]).await;
    }
    tablet.engine.delete(&["t/100"]).unwrap();
    upload(&tablet).await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    let tablet = tablet.restart(|_, _| {});
    upload(&tablet).await;
    tablet.sync().await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_delete_fails_no_sync_once_the_store_has_forgotten_its_region() {
    let (site, _tablet) = with_forgotten_region().await;
    assert_eq!(count(&site, "r").await, 50);
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_no_later_record_in_a_region_that_the_store_had_forgotten() {
    let (site, tablet) = with_forgotten_region().await;
    site.upsert("s", [("t/100".into(), 102)]).await;
    assert_eq!(count(&site, "s").await, 2);
    assign(&site, &["s"]).await;
    tablet.sync().await;
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 2, "the later record is ended");
}

#[tokio::test(start_paused = true)]
async fn a_move_that_was_undone_hides_and_ends_no_later_record() {
    let (site, tablet) = split("share").await;
    assign(&site, &["r", "s"]).await;
    tablet.sync().await;
    site.insert("u", [70]).await;
    assign(&site, &["u"]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.disk.set_capacity(Some(0));
    upload(&tablet).await;
    assign(&site, &["r", "s"]).await;
    tablet.disk.set_capacity(None);
    for region in ["r", "u"] {
        site.upsert(region, [("t/100".into(), 102)]).await;
        assign(&site, &[region, "s"]).await;
        tablet.sync().await;
        assert!(tablet.found().contains(&102), "{region}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrections_delete_that_fails_in_a_former_region_ends_no_copy_of_its_add() {
    let (site, tablet) = split("share").await;
    for region in ["s", "r"] {
        assign(&site, &[region]).await;
    }
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 101).unwrap();
    sync_without(&tablet, "s").await;
    site.upsert("s", [("t/100".into(), 101)]).await;
    tablet.sync().await;
    assert_eq!(count(&site, "s").await, 2, "the copy is ended");
}

#[tokio::test(start_paused = true)]
async fn a_delete_leaves_nothing_to_copy_in_a_former_region_that_the_tablet_cannot_reach() {
    let (site, tablet) = split("share").await;
    for region in ["s", "r"] {
        assign(&site, &[region]).await;
    }
    tablet.engine.delete(&["t/100"]).unwrap();
    sync_without(&tablet, "s").await;
    assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(1)));
}

/// Syncs for a while, in which each request for one region is cut.
async fn sync_without(tablet: &Tablet, region: &str) {
    let path = format!("/regions/{region}/");
    tablet.link.intercept(move |request| match request.uri().path().contains(&path) {
        true => Delivery::RequestCut(0),
        false => Delivery::Passes,
    });
    _ = tablet.try_sync(MINUTE).await;
    tablet.link.heal();
}
