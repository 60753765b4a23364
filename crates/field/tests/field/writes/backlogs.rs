//! The back office writes after a short sync has sent a tablet's deletes ahead of its older adds.

use super::*;
use crate::link::{Delivery, carries_writes, has_captures, no_seat};

/// Syncs until the first upload, which has the deletes.
async fn send_deletes(tablet: &Tablet) {
    let mut uploads = 0;
    tablet.link.intercept(move |request| {
        uploads += usize::from(carries_writes(request));
        if uploads > 1 { Delivery::Ignored } else { Delivery::Passes }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet.link.heal();
}

#[tokio::test(start_paused = true)]
async fn an_admin_write_beats_the_logged_writes_of_its_id_and_loses_to_the_unsent_ones() {
    for mode in ["share", "hold"] {
        let mut site = Site::new(mode).await;
        site.insert("q", [50]).await;
        let tablet = site.tablet_of(&["q"]).await;
        site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        tablet.sync().await;
        tablet.add(100..105);
        tablet.sync().await;
        for number in 100..102 {
            tablet.engine.delete(&[format!("t/{number}")]).unwrap();
            tablet.try_add(&number.to_string(), number + 100).unwrap();
        }
        tablet.engine.delete(&["t/102", "t/103"]).unwrap();
        send_deletes(&tablet).await;
        assert_eq!(tablet.engine.status().pending, 2);

        site.restart_node().await;
        site.upsert("r", (101..104).map(|it| (format!("t/{it}"), it + 200))).await;
        site.delete(&["t/100", "t/103", "t/104"]).await;
        assert_eq!(tablet.sync().await.overruled_writes, 0);
        assert_eq!(own(&tablet), set([200, 201, 302]), "{mode}");
        assert_eq!(promote(&site, &["t/100", "t/101"]).await, if mode == "hold" { 2 } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_regions_deletion_spares_the_captures_that_come_later_but_not_a_deleted_one() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        site.insert("s", [50]).await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..103);
        tablet.engine.delete(&["t/102"]).unwrap();
        send_deletes(&tablet).await;

        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        site.call("DELETE", "regions/r", Value::Null).await;
        site.call("PUT", "regions/r", json!({"captures": mode})).await;
        site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set([100, 101]), "{mode}");
        promote(&site, &["t/100", "t/101", "t/102"]).await;
        assert_eq!(site.call("GET", "regions/r", Value::Null).await["count"], 2, "{mode}");
    }
}

/// A tablet with no seat adds in each of many `opens`, is moved, and sends a delete ahead of its adds.
async fn admin_delete_after_a_move(opens: u64) {
    let site = Site::new("share").await;
    site.insert("s", [50]).await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    tablet.link.intercept(|request| match has_captures(request.body()) {
        true => no_seat(),
        false => Delivery::Passes,
    });
    for number in 100..100 + opens {
        tablet.add([number]);
        tablet = tablet.restart(|_, _| {});
    }
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.try_sync(20 * SECOND).await.unwrap_err();
    let tablet = tablet.restart(|_, _| {});
    tablet.add([500, 501]);
    tablet.engine.delete(&["t/501"]).unwrap();
    tablet.try_sync(10 * SECOND).await.unwrap_err();
    assert_eq!(tablet.engine.status().pending, opens + 2, "the delete waits");

    site.call("POST", "regions/s/changes", json!({"delete": ["t/500"]})).await;
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(own(&tablet), set([500]), "the admin delete has ended an unsent capture");
}

#[tokio::test(start_paused = true)]
async fn an_admin_delete_loses_to_an_unsent_capture_though_ten_opens_came_before_a_move() {
    admin_delete_after_a_move(10).await;
}

#[tokio::test(start_paused = true)]
async fn an_admin_delete_loses_to_an_unsent_capture_though_130_opens_came_before_a_move() {
    admin_delete_after_a_move(130).await;
}
