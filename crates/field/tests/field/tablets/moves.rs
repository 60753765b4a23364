//! Moves that are overtaken by another order.

use cellsync::{Error, SyncOptions};
use serde_json::json;

use crate::site::{MINUTE, Site, Tablet};

/// A tablet of `r`. The regions `b` and `c` each take many small syncs.
async fn tablet_about_to_move() -> (Site, Tablet) {
    let site = Site::with_dim("hold", 384).await;
    site.insert("b", 1000..2000).await;
    site.insert("c", 2000..3000).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    (site, tablet)
}

async fn sync_a_little(tablet: &Tablet) {
    let options = SyncOptions { max_bytes: Some(10_000), ..SyncOptions::within(MINUTE) };
    assert!(matches!(tablet.engine.sync(options).await, Err(Error::Budget)));
}

#[tokio::test(start_paused = true)]
async fn no_later_order_cancels_drop_first() {
    for order in ["move", "new token", "revocation and new token"] {
        let (site, mut tablet) = tablet_about_to_move().await;
        site.call("PUT", "devices/t", json!({"regions": ["b"], "drop_first": true})).await;
        if order.contains("revocation") {
            site.call("DELETE", "devices/t", json!({})).await;
        }
        if order == "move" {
            site.call("PUT", "devices/t", json!({"regions": ["b", "c"]})).await;
        } else {
            let token = site.token("t", &[]).await;
            tablet = tablet.restart(|_, options| options.token = Some(token));
        }
        sync_a_little(&tablet).await;
        assert!(!tablet.found().contains(&7), "{order}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_in_two_steps_keeps_the_old_regions_deletes_coming() {
    let (site, tablet) = tablet_about_to_move().await;
    for regions in [json!(["r", "b"]), json!(["b"])] {
        site.call("PUT", "devices/t", json!({"regions": regions})).await;
    }
    site.delete(&["r7"]).await;
    for _ in 0..8 {
        sync_a_little(&tablet).await;
    }
    assert!(!tablet.found().contains(&7) && tablet.found().contains(&8));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_with_a_new_token_returns_no_record_that_its_old_region_has_deleted() {
    for is_moving in [false, true] {
        let (site, tablet) = tablet_about_to_move().await;
        if is_moving {
            site.call("PUT", "devices/t", json!({"regions": ["b"]})).await;
            sync_a_little(&tablet).await;
        }
        let token = site.token("t", &["b"]).await;
        let tablet = tablet.restart(|_, options| options.token = Some(token));
        site.delete(&["r7"]).await;
        for _ in 0..8 {
            sync_a_little(&tablet).await;
        }
        assert!(!tablet.found().contains(&7) && tablet.found().contains(&8));
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_taken_back_unheard_leaves_the_next_move_as_it_would_be() {
    for drop_first in [false, true] {
        let (site, tablet) = tablet_about_to_move().await;
        site.call("PUT", "devices/t", json!({"regions": ["b"], "drop_first": drop_first})).await;
        for region in ["r", "c"] {
            site.call("PUT", "devices/t", json!({"regions": [region]})).await;
        }
        site.delete(&["r7"]).await;
        for _ in 0..8 {
            sync_a_little(&tablet).await;
        }
        assert!(!tablet.found().contains(&7) && tablet.found().contains(&8));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_regions_deletes_keep_coming_though_its_move_has_ended_unheard() {
    let (site, tablet) = tablet_about_to_move().await;
    site.insert("a", [500]).await;
    site.call("PUT", "devices/t", json!({"regions": ["a", "b"]})).await;
    for _ in 0..4 {
        sync_a_little(&tablet).await;
    }
    for region in ["a", "c"] {
        site.call("PUT", "devices/t", json!({"regions": [region]})).await;
    }
    site.delete(&["r7"]).await;
    for _ in 0..8 {
        sync_a_little(&tablet).await;
    }
    let found = tablet.found();
    assert!(!found.contains(&7) && found.contains(&8) && found.contains(&500));
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_was_carried_out_leaves_the_next_move_as_it_would_be() {
    let (site, tablet) = tablet_about_to_move().await;
    site.call("PUT", "devices/t", json!({"regions": ["b"], "drop_first": true})).await;
    sync_a_little(&tablet).await;
    let bundle = site.fetch("GET", "regions/b/bundle", json!(null)).await;
    tablet.engine.seed(&cellsync_replica::Bundle::open(bundle).unwrap()).await.unwrap();
    site.call("PUT", "devices/t", json!({"regions": ["c"]})).await;
    sync_a_little(&tablet).await;
    assert!(
        tablet.engine.get("r7").unwrap().is_none() && tablet.engine.get("r1000").unwrap().is_some()
    );
}
