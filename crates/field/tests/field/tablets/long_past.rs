//! Tablets with many opens or regions behind them, whose requests must still fit.

use cellsync::{Error, Status, SyncOptions};
use cellsync_protocol::v2::{self, Poll, Witness};
use serde_json::json;

use crate::link::Delivery;
use crate::site::{MINUTE, Site, Tablet};

fn long_name(number: usize) -> String {
    format!("r{number:063}")
}

async fn small_sync(tablet: &Tablet) -> cellsync::Result<Status> {
    tablet.engine.sync(SyncOptions { max_bytes: Some(10_000), ..SyncOptions::within(MINUTE) }).await
}

async fn needs_few_small_syncs(tablet: &Tablet, most: usize) -> bool {
    for _ in 0..most {
        if small_sync(tablet).await.is_ok() {
            return true;
        }
    }
    false
}

/// A tablet that has added one capture in each of 300 opens.
async fn often_opened_tablet(site: &Site, has_synced_since: bool) -> Tablet {
    site.insert(&long_name(0), 0..5).await;
    let mut tablet = site.tablet_of(&[&long_name(0)]).await;
    tablet.sync().await;
    for number in 100..400 {
        if number == 399 && has_synced_since {
            tablet.sync().await;
        }
        tablet.add([number]);
        tablet = tablet.restart(|_, _| {});
    }
    tablet
}

#[tokio::test(start_paused = true)]
async fn small_syncs_get_through_after_many_opens() {
    for (has_synced_since, most_syncs) in [(true, 10), (false, 100)] {
        let site = Site::new("hold").await;
        let tablet = often_opened_tablet(&site, has_synced_since).await;
        assert!(needs_few_small_syncs(&tablet, most_syncs).await, "{has_synced_since}");
        assert_eq!(site.feed(&long_name(0)).await.len(), 300);
    }
}

#[tokio::test(start_paused = true)]
async fn a_survey_shrinks_until_it_fits_between_cuts() {
    let site = Site::new("hold").await;
    let tablet = often_opened_tablet(&site, true).await;
    tablet.link.intercept(|request| match request.body().len() {
        ..4000 => Delivery::Passes,
        _ => Delivery::RequestCut(4000),
    });
    assert_eq!(tablet.try_sync(MINUTE).await.unwrap().pending, 0);
}

async fn assign_many(site: &Site, numbers: std::ops::Range<usize>) {
    let regions = Vec::from_iter(["r".into()].into_iter().chain(numbers.map(long_name)));
    for region in &regions[1..] {
        site.insert(region, [1000]).await;
    }
    site.call("PUT", "devices/t", json!({"regions": regions})).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_sync_gets_through_after_many_regions() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    for numbers in [0..40, 40..80, 0..0] {
        assign_many(&site, numbers).await;
        tablet.sync().await;
    }
    site.delete(&["r7"]).await;
    tablet.add([100]);
    assert!(needs_few_small_syncs(&tablet, 2).await && !tablet.found().contains(&7));
}

#[tokio::test(start_paused = true)]
async fn a_budget_that_cannot_poll_every_region_is_refused() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    assign_many(&site, 0..24).await;
    tablet.sync().await;
    let Err(Error::Invalid(advice)) = small_sync(&tablet).await else { panic!("it was allowed") };
    let max_bytes = advice.rsplit(' ').next().unwrap().parse().ok();
    assert!(max_bytes.is_some(), "{advice}");
    tablet.engine.sync(SyncOptions { max_bytes, ..SyncOptions::within(MINUTE) }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_a_tablet_that_sends_all_its_witnesses_as_release_0_3_0_does() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.link.intercept(|request| {
        if let Ok(mut poll) = v2::open::<Poll>(request.body()) {
            let mut longest = poll.witnesses[0].clone();
            (longest.history.version, longest.history.random) = (u64::MAX, u64::MAX);
            (longest.control.slot, longest.position.slot) = (u64::MAX, u64::MAX);
            let witness = |number| Witness { region: long_name(number), ..longest.clone() };
            poll.witnesses = (0..256).map(witness).collect();
            *request.body_mut() = v2::seal(&poll).into();
        }
        Delivery::Passes
    });
    site.call("DELETE", "devices/t?wipe=true", json!({})).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.found().is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_small_sync_in_each_open_gets_through_after_many_opens() {
    for (has_synced_since, moves, opens) in
        [(true, false, 1), (true, true, 20), (false, false, 100)]
    {
        let site = Site::new("hold").await;
        let mut tablet = often_opened_tablet(&site, has_synced_since).await;
        if moves {
            site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        }
        for _ in 0..opens {
            _ = small_sync(&tablet).await;
            tablet = tablet.restart(|_, _| {});
        }
        assert_eq!(tablet.engine.status().pending, 0, "{has_synced_since}, {moves}");
        assert_eq!(site.feed(&long_name(0)).await.len(), 300);
    }
}
