//! What a move searches, and moves that are overtaken by another order.

use cellsync::{Error, MAX_K, Search, SyncOptions};
use serde_json::json;

use crate::site::{MINUTE, Site, Tablet, set, vector};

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

#[tokio::test(start_paused = true)]
async fn a_move_adds_only_the_first_records_to_searches_until_the_old_region_goes() {
    let site = Site::new("hold").await;
    // A download commits every 12 MB.
    for numbers in Vec::from_iter(1000..5000).chunks(500) {
        let record = |&n: &u64| {
            let payload = json!({"place": n % 400, "x": "x".repeat(4000)});
            json!({"id": n.to_string(), "vector": vector(n, site.dim), "payload": payload})
        };
        let changes = json!({"upsert": Vec::from_iter(numbers.iter().map(record))});
        site.call("POST", "regions/b/changes", changes).await;
    }
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    let first = json!({"place": 0});
    site.call("PUT", "devices/t", json!({"regions": ["b"], "first": first})).await;
    let sync_a_little = async |tablet: &Tablet, max_bytes| {
        let options = SyncOptions { max_bytes: Some(max_bytes), ..SyncOptions::within(MINUTE) };
        assert!(matches!(tablet.engine.sync(options).await, Err(Error::Budget)));
    };
    let held = |tablet: &Tablet| {
        (1000..5000).filter(|n| tablet.engine.get(&n.to_string()).unwrap().is_some()).count()
    };
    while held(&tablet) <= 10 {
        sync_a_little(&tablet, 1 << 20).await;
    }
    tablet.add([100]);
    let searched = |tablet: &Tablet| {
        let found = tablet.engine.search(Search::new(&vector(0, site.dim), MAX_K)).unwrap();
        let counted = tablet.engine.count(Default::default()).unwrap();
        assert!(!found.complete && !counted.complete && !found.versions.contains_key("b"));
        assert_eq!([counted.count, tablet.engine.status().count], [found.hits.len() as u64; 2]);
        let of_b = found.hits.iter().filter_map(|hit| hit.id.parse::<u64>().ok());
        (found.hits.len(), set(of_b))
    };
    assert_eq!(searched(&tablet), (61, set((1200..5000).step_by(400))));
    tablet = tablet.restart(|disk, _| disk.lose_power());
    assert_eq!(searched(&tablet), (61, set((1200..5000).step_by(400))));

    site.call("PUT", "devices/t", json!({"regions": ["b"], "drop_first": true})).await;
    sync_a_little(&tablet, 50_000).await;
    assert_eq!(tablet.engine.status().count as usize, held(&tablet) + 1);
}
