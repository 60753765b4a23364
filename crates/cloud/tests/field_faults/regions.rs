//! Tablets whose regions or tokens change.

use cellsync::{Error, ErrorKind, Scope};
use serde_json::{Value, json};

use crate::link::Fate;
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_tablet_searches_all_its_regions_and_writes_to_the_first() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let (tablet, token) = (site.tablet().await, site.token("t", &["s", "r", "empty"]).await);
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.add(100..103);
    assert_eq!(tablet.sync().await.versions.len(), 3);
    assert_eq!(tablet.found(), set((0..50).chain(100..103).chain(500..520)));
    assert_eq!(tablet.found_in(Scope::Region("r")), set(0..50));
    assert_eq!(tablet.found_in(Scope::Captures), set(100..103));
    assert_eq!((site.feed("r").await, site.feed("s").await), (vec![], vec![100, 101, 102]));
    assert_eq!(&*tablet.engine.get("r7").unwrap().unwrap().region, "r");
}

#[tokio::test(start_paused = true)]
async fn a_reassigned_tablet_searches_the_old_region_until_the_new_is_complete() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..103);
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.link.meddle(|request| {
        if request.uri().path().ends_with("/poll") { Fate::Passes } else { Fate::Ignored }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();

    let tablet = tablet.restart(|disk, _| disk.lose_power());
    let status = tablet.engine.status();
    assert!(!status.complete && status.versions.keys().eq(["r"]) && status.regions == ["s"]);
    tablet.add(102..105);
    assert_eq!(tablet.try_add("101", 201).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.engine.delete(&["t/100"]).unwrap();
    assert_eq!(tablet.found(), set((0..50).chain(101..105)));

    tablet.link.heal();
    assert!(tablet.sync().await.versions.keys().eq(["s"]));
    assert_eq!((site.feed("r").await, site.feed("s").await), (vec![100, 101, 102], vec![103, 104]));
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.found(), set((103..105).chain(500..520)));
    assert!(
        tablet.disk.files().iter().all(|(path, _)| !path.starts_with("/tablet/index/r/replica"))
    );

    site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_tablet_keeps_searching_and_a_new_token_sends_its_captures() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.call("DELETE", "devices/t", Value::Null).await;
    tablet.add(100..103);
    assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Unauthorized(_))));
    assert_eq!((tablet.engine.status().pending, tablet.found()), (3, set((0..50).chain(100..103))));

    let token = site.token("t", &["r"]).await;
    tablet.restart(|_, options| options.token = Some(token)).sync().await;
    assert_eq!(site.feed("r").await, [100, 101, 102]);
}
