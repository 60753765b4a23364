//! What the cloud has confirmed isn't pending again, and isn't sent again.

use cellsync::List;
use cellsync_host::Disk;

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_capture_that_has_stopped_being_pending_stays_so_after_a_power_loss() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..105);
    tokio::time::timeout(30 * SECOND, tablet.engine.upload_forever()).await.unwrap_err();
    assert_eq!(tablet.engine.status().pending, 0);
    let tablet = tablet.restart(|disk, _| disk.lose_power());
    assert_eq!(tablet.engine.status().pending, 0);
    assert!(
        tablet.engine.list(List { pending: true, ..List::default() }).unwrap().records.is_empty()
    );
}

#[tokio::test(start_paused = true)]
async fn confirmed_writes_that_cannot_be_read_for_a_while_are_not_sent_again() {
    for is_away_at_open in [false, true] {
        let site = Site::new("hold").await;
        let mut tablet = site.tablet().await;
        // A segment of one stream, and one of the next.
        tablet.options.tuning.segment_bytes = 1;
        for number in [100, 101] {
            tablet = tablet.restart(|_, _| {});
            tablet.add([number]);
            tablet.sync().await;
        }
        let paths = tablet.disk.files().into_iter().map(|(path, _)| path);
        let segment = paths.filter(|path| path.extension() == Some("log".as_ref())).max().unwrap();
        let away = segment.with_extension("away");
        if is_away_at_open {
            tablet = tablet.restart(|disk, _| disk.rename(&segment, &away).unwrap());
        } else {
            tablet = tablet.restart(|_, _| {});
            tablet.disk.rename(&segment, &away).unwrap();
            while !tablet.engine.scrub(1 << 20).unwrap() {}
        }

        tablet.add([102]);
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap().pending, 0);
        tablet.disk.rename(&away, &segment).unwrap();
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [100, 101, 102]);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmed_writes_that_the_cloud_loses_while_they_cannot_be_read_are_sent_later() {
    for (is_away_at_open, has_earlier) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut site = Site::new("hold").await;
        let mut tablet = site.tablet().await;
        tablet.options.tuning.segment_bytes = 1;
        tablet = tablet.restart(|_, _| {});
        tablet.add(has_earlier.then_some(100));
        tablet.sync().await;
        let backup = site.store.fork();
        tablet = tablet.restart(|_, _| {});
        tablet.add([101]);
        tablet.sync().await;
        let paths = tablet.disk.files().into_iter().map(|(path, _)| path);
        let segment = paths.filter(|path| path.extension() == Some("log".as_ref())).max().unwrap();
        let away = segment.with_extension("away");
        if is_away_at_open {
            tablet = tablet.restart(|disk, _| disk.rename(&segment, &away).unwrap());
        } else {
            tablet = tablet.restart(|_, _| {});
            tablet.disk.rename(&segment, &away).unwrap();
            while !tablet.engine.scrub(1 << 20).unwrap() {}
        }
        site.go_back_to(backup).await;
        site.call("POST", "restore", serde_json::json!({"accept_loss": true})).await;

        tablet.add([102]);
        _ = tokio::time::timeout(30 * SECOND, tablet.engine.upload_forever()).await;
        tablet.disk.rename(&away, &segment).unwrap();
        _ = tablet.try_sync(MINUTE).await;
        _ = tokio::time::timeout(SECOND, tablet.engine.maintain_forever()).await;
        _ = tokio::time::timeout(30 * SECOND, tablet.engine.upload_forever()).await;
        let feed = site.feed("r").await;
        assert_eq!(feed[usize::from(has_earlier)..], [102, 101], "{is_away_at_open}");
    }
}
