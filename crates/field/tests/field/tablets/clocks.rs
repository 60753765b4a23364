//! Calendars that are stepped, that were once far ahead, or that start afresh at each boot.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync::Engine;
use cellsync_host::Host;

use super::Calendar;
use crate::site::*;

const TODAY: u64 = 30_000;

/// Kills the process, and starts another on this day.
fn start_on(tablet: Tablet, day: u64) -> (Tablet, Arc<Calendar>) {
    let Tablet { disk, link, options, engine } = tablet;
    disk.restart();
    drop(engine);
    let calendar = Arc::new(Calendar(day.into()));
    let seed = 1000 + link.opens.fetch_add(1, Relaxed);
    let host = Host { clock: calendar.clone(), ..Host::simulated(disk.clone(), seed) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    let tablet = Tablet { disk, link, options, engine };
    tablet.finish_upkeep();
    (tablet, calendar)
}

/// Shares many captures, and returns the size of their log.
async fn share(tablet: &Tablet) -> u64 {
    tablet.add(100..300);
    tablet.sync().await;
    tablet.finish_upkeep();
    tablet.log_bytes()
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_is_stepped_or_swings_expires_no_original() {
    let site = Site::new("share").await;
    let (mut tablet, calendar) = start_on(site.tablet().await, TODAY);
    let whole = share(&tablet).await;
    for step in 1..=20 {
        calendar.0.store(TODAY + 2 * step, Relaxed);
        tablet.finish_upkeep();
    }
    for day in [0, TODAY].repeat(20) {
        tablet = start_on(tablet, day).0;
    }
    assert_eq!(tablet.log_bytes(), whole);
}

#[tokio::test(start_paused = true)]
async fn originals_expire_on_a_tablet_that_is_open_for_a_moment_each_day() {
    for first_day in [TODAY, TODAY + 3650] {
        let site = Site::new("share").await;
        let (tablet, _) = start_on(site.tablet().await, first_day);
        tablet.add([99]);
        tablet.engine.flush().unwrap();
        let (mut tablet, _) = start_on(tablet, TODAY);
        let whole = share(&tablet).await;
        for day in 1..=10 {
            tablet = start_on(tablet, TODAY + day).0;
            assert!(day > 7 || tablet.log_bytes() == whole, "on day {day}");
        }
        assert!(tablet.log_bytes() < whole / 10, "first opened on day {first_day}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_daily_check_comes_on_a_tablet_whose_calendar_starts_afresh_at_each_boot() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.options.tuning.poll_interval = 5 * MINUTE;
    tablet.add(100..140);
    tablet.finish_upkeep();
    let logs = tablet.disk.files().into_iter().map(|(path, _)| path);
    let first = logs.filter(|path| path.extension() == Some("log".as_ref())).min().unwrap();
    tablet.disk.flip_bit(&first, 300).unwrap();
    for shift in 1..=4 {
        // Each life's calendar starts at the same moment.
        tablet = tablet.restart(|_, _| {});
        tokio::time::timeout(DAY / 3, tablet.engine.maintain_forever()).await.unwrap_err();
        assert_eq!(tablet.engine.status().damage.is_empty(), shift < 4, "in shift {shift}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_is_stepped_before_each_open_expires_no_original() {
    let site = Site::new("share").await;
    let (mut tablet, _) = start_on(site.tablet().await, TODAY);
    let whole = share(&tablet).await;
    for step in 1..=10 {
        tablet = start_on(tablet, TODAY + step).0;
        tablet.sync().await;
    }
    assert_eq!(tablet.log_bytes(), whole, "they have expired");
}
