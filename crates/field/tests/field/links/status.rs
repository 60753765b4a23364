//! What the status says during and after a long download.

use tokio::time::sleep;

use crate::link::Delivery;
use crate::site::*;

/// A tablet on a slow link, which has minutes of records to download.
async fn far_behind(has_synced: bool) -> (Site, Tablet) {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    if has_synced {
        tablet.sync().await;
    }
    site.insert_large(100..1100).await;
    tablet.link.throttle();
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn an_error_of_the_link_leaves_the_status_once_the_download_goes_on() {
    let (_site, tablet) = far_behind(false).await;
    tablet.try_sync(5 * SECOND).await.unwrap_err();
    tablet.link.intercept(|_| Delivery::RequestCut(0));
    tablet.run_in_background();
    sleep(2 * SECOND).await;
    assert!(tablet.engine.status().last_error.is_some());
    tablet.link.heal();
    for _ in 0..2 {
        sleep(20 * SECOND).await;
        let status = tablet.engine.status();
        assert_eq!((status.last_error, status.complete), (None, false));
        tablet.try_sync(SECOND).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_of_the_last_sync_is_before_any_write_that_the_tablet_lacks() {
    for has_synced in [false, true] {
        let (site, tablet) = far_behind(has_synced).await;
        let began_ms = site.clock.unix_ms();
        let delete = async {
            sleep(10 * SECOND).await;
            (site.clock.unix_ms(), site.delete(&["r7"]).await)
        };
        let (status, (deleted_ms, version)) = tokio::join!(tablet.sync(), delete);
        assert!(status.versions["r"] < version);
        assert!((began_ms..deleted_ms).contains(&status.last_sync_ms.unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn answers_to_uploads_stand_in_for_the_polls_beside_a_pack_and_delay_no_wipe() {
    let site = Site::with_dim("hold", 384).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.insert_large(100..1100).await;
    tablet.add(2000..5000);
    tablet.link.throttle();
    tablet.run_in_background();
    sleep(10 * SECOND).await;
    tablet.link.requests.lock().clear();
    sleep(55 * SECOND).await;
    assert!(!tablet.link.requests.lock().iter().any(|(_, url)| url.ends_with("/poll")));
    site.call("DELETE", "devices/t?wipe=true", serde_json::Value::Null).await;
    sleep(32 * SECOND).await;
    assert!(tablet.engine.status().wiped);
}
