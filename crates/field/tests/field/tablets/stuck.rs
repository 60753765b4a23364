//! Syncs that get nowhere must end, and the next must know why.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use cellsync::{Engine, Error, Host, SyncOptions};
use serde_json::json;

use crate::site::{MINUTE, SECOND, Site, Tablet, vector};

/// A tablet that is sent to some regions of 600 KB each, and is to get a twentieth of each first.
async fn tablet_with_first_records(site: &Site, regions: &[&str]) -> Tablet {
    for region in regions {
        let record = |n: u64| {
            let payload = json!({"place": n % 20, "x": "x".repeat(2000)});
            json!({"id": n.to_string(), "vector": vector(n, site.dim), "payload": payload})
        };
        let changes = json!({"upsert": Vec::from_iter((0..300).map(record))});
        site.call("POST", &format!("regions/{region}/changes"), changes).await;
    }
    let tablet = site.tablet_of(regions).await;
    site.call("PUT", "devices/t", json!({"regions": regions, "first": {"place": 0}})).await;
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_budget_that_ends_between_two_regions_first_records_ends_the_sync() {
    let site = Site::new("hold").await;
    let new = tablet_with_first_records(&site, &["a", "b"]).await;
    for max_bytes in (10_000..100_000).step_by(10_000) {
        let options = SyncOptions { max_bytes: Some(max_bytes), ..SyncOptions::within(MINUTE) };
        let outcome = new.copy(0).engine.sync(options).await;
        assert!(matches!(outcome, Err(Error::Budget)), "{max_bytes}: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_room_for_only_the_first_records_ends_the_sync() {
    let site = Site::new("hold").await;
    let new = tablet_with_first_records(&site, &["a"]).await;
    let options = SyncOptions { max_bytes: Some(50_000), ..SyncOptions::within(MINUTE) };
    new.engine.sync(options).await.unwrap_err();
    assert_eq!(new.engine.status().count, 15);
    for room in (0..1_500_000).step_by(25_000) {
        let tablet = new.copy(0);
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + room));
        let outcome = tablet.try_sync(10 * SECOND).await;
        assert!(!matches!(outcome, Err(Error::Timeout { .. })), "{room}: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn short_syncs_leave_a_frozen_node() {
    for (frozen, captures) in [("a", 1), ("b", 1), ("a", 300), ("b", 300)] {
        let site = Site::new("hold").await;
        let urls = ["https://a", "https://b"].map(String::from);
        let tablet = site.tablet().await.restart(|_, options| options.cloud = urls.into());
        tablet.add([99]);
        tablet.sync().await;
        *tablet.link.silent.lock() = Some(frozen.into());
        site.delete(&["r7"]).await;
        tablet.add(100..100 + captures);
        for _ in 0..20 {
            _ = tablet.try_sync(SECOND / 2).await;
        }
        let (pending, is_stale) = (tablet.engine.status().pending, tablet.found().contains(&7));
        assert_eq!((pending, is_stale), (0, false), "{frozen}, {captures}");
    }
}

#[test]
fn syncs_that_each_end_during_their_first_change_of_the_disk_bring_a_delete() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).max_blocking_threads(1).build().unwrap();
    runtime.block_on(end_each_sync_at_a_change_of_the_disk());
}

#[expect(clippy::disallowed_methods, reason = "it occupies the thread that a host offloads to")]
async fn end_each_sync_at_a_change_of_the_disk() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let Tablet { disk, link, options, engine } = tablet;
    drop(engine);
    let host =
        Host { clock: link.clock.clone(), threads: true, ..Host::simulated(disk.clone(), 7) };
    let engine = Engine::open(host, link.clone(), "/tablet".as_ref(), &options).unwrap();
    let tablet = Tablet { disk, link, options, engine };
    site.delete(&["r7"]).await;
    for _ in 0..10 {
        let (changes, mut sync) = (tablet.disk.counters().changes, pin!(tablet.try_sync(MINUTE)));
        poll_fn(|context| {
            if tablet.disk.counters().changes > changes {
                return Poll::Ready(());
            }
            // The only blocking thread is busy meanwhile, so no work on the disk is done at once.
            let (_until_polled, polled) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || polled.recv());
            sync.as_mut().poll(context).map(drop)
        })
        .await;
    }
    assert!(!tablet.found().contains(&7));
}
