//! A cloud that answers polls and fails every upload, as it does while its store only reads.

use serde_json::json;

use crate::link::{Delivery, reply};
use crate::site::*;

fn fail_uploads(tablet: &Tablet) {
    tablet.link.intercept(|request| match request.uri().path().ends_with("/upload") {
        true => Delivery::Answered(reply(503, &[], "")),
        false => Delivery::Passes,
    });
}

#[tokio::test(start_paused = true)]
async fn a_tablet_with_undated_writes_gets_the_deletes_of_other_records() {
    for has_synced in [false, true] {
        let site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        if has_synced {
            tablet.add([100]);
            tablet.sync().await;
            tablet = tablet.restart(|_, _| {});
        }
        tablet.add([101]);
        let own = if has_synced { 100..102 } else { 101..102 };
        fail_uploads(&tablet);
        for first_kept in 1..3 {
            let version = site.delete(&[&format!("r{}", first_kept - 1)]).await;
            tablet.try_sync(MINUTE).await.unwrap_err();
            assert_eq!(tablet.engine.status().versions["r"], version);
            tablet = tablet.restart(|_, _| {});
            assert_eq!(tablet.found(), set((first_kept..50).chain(own.clone())));
        }

        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(site.feed("r").await, Vec::from_iter(own.clone()));
        assert_eq!(tablet.found(), set((2..50).chain(own)));
    }
}

#[tokio::test(start_paused = true)]
async fn no_receipt_is_compared_with_an_undated_write() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    let id = tablet.try_add("key", 100).unwrap().remove(0);
    let before = tablet.sync().await.versions;
    let tablet = tablet.restart(|_, _| {});
    site.delete(&[&id]).await;
    tablet.engine.delete(&[&id]).unwrap();
    tablet.try_add("key", 101).unwrap();
    fail_uploads(&tablet);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.engine.status().versions, before);

    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([101])));
}

#[tokio::test(start_paused = true)]
async fn no_version_of_a_new_history_is_installed_before_a_survey() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let before = tablet.sync().await.versions;
    let tablet = tablet.restart(|_, _| {});
    tablet.add([100]);
    site.go_back_to(site.store.fork()).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    fail_uploads(&tablet);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.engine.status().versions, before);
}

#[tokio::test(start_paused = true)]
#[should_panic = "the delete waits"]
async fn a_tablet_with_undated_writes_gets_the_delete_of_its_own_capture() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    let id = tablet.try_add("key", 100).unwrap().remove(0);
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    site.delete(&[&id]).await;
    tablet.add([101]);
    fail_uploads(&tablet);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(!tablet.found().contains(&100), "the delete waits");
}
