//! Deletes of a tablet that is given another first region.

use cellsync::Options;
use cellsync_host::MemoryDisk;
use serde_json::{Value, json};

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
async fn it_does_though_its_key_is_added_again_or_a_new_token_brings_the_news() {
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
async fn a_delete_that_a_sync_has_seen_through_stays_behind() {
    for captures in ["share", "hold"] {
        let (site, tablet) = split(captures).await;
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        tablet.engine.flush().unwrap();
        let tablet = tablet.restart(|_, _| {});
        assign(&site, &["s"]).await;
        tablet.sync().await;
        assert_eq!(tablet.found(), set([60, 100]), "{captures}");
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
async fn it_does_where_that_region_is_still_searched_and_was_never_downloaded_as_the_first() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s", "r"]).await;
    let tablet = imaged_again(&tablet);
    tablet.sync().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    assert_eq!((count(&site, "r").await, count(&site, "s").await), (json!(50), json!(1)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays in the former region")]
async fn it_does_where_the_folder_has_never_seen_that_region() {
    let (site, tablet) = split("share").await;
    assign(&site, &["s"]).await;
    let tablet = imaged_again(&tablet);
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
