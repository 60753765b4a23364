//! Each open is dated once, by measuring its clocks against the cloud's.

use std::time::Duration;

use super::*;

/// A machine whose system counts the time since its boot, with a calendar that is so far ahead.
#[derive(Debug)]
struct NeverRebooted(Shifted);

impl Clock for NeverRebooted {
    fn unix_ms(&self) -> u64 {
        self.0.unix_ms()
    }

    fn uptime(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.0.0.unix_ms()))
    }

    fn boot(&self) -> Option<(String, Duration)> {
        Some(("first".into(), self.uptime()?))
    }
}

/// Kills the process, and starts another whose calendar is so many `seconds` ahead.
pub fn reopen(
    Tablet { disk, link, options, engine }: Tablet,
    seconds: i64,
    reboots: bool,
) -> Tablet {
    disk.restart();
    drop(engine);
    let shifted = Shifted(link.clock.clone(), seconds * 1000);
    let clock: Arc<dyn Clock> =
        if reboots { Arc::new(shifted) } else { Arc::new(NeverRebooted(shifted)) };
    let seed = 1000 + link.opens.fetch_add(1, Relaxed);
    let host = Host { clock, ..Host::simulated(disk.clone(), seed) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    Tablet { disk, link, options, engine }
}

fn correct(tablet: &Tablet, key: &str, number: u64) {
    tablet.engine.delete(&[format!("t/{key}")]).unwrap();
    tablet.try_add(key, number).unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_old_disks_correction_wins_though_its_calendar_jumps_before_it_and_before_the_sync() {
    // The seconds by which the calendar is ahead at the correction and at the sync.
    let measured = [[-20, 0], [-900, 0], [-900, 5000], [5000, 90_000]].map(|it| (it, false));
    let rebooted = [[-20, -20], [-900, -900], [-9000, 5000], [5000, 0]].map(|it| (it, true));
    for (seconds, reboots) in measured.into_iter().chain(rebooted) {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.sync().await;
        let old_disk = tablet.copy(1);
        advance(60 * MINUTE).await;
        tablet.add([100]);
        tablet.sync().await;
        advance(SECOND).await;

        let tablet = reopen(old_disk, seconds[0], reboots);
        correct(&tablet, "100", 200);
        let tablet = reopen(tablet, seconds[1], reboots);
        assert_eq!(tablet.sync().await.overruled_writes, 0, "{seconds:?}, {reboots}");
        assert_eq!(own(&tablet), set([200]), "{seconds:?}, {reboots}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_tablet_that_never_synced_does_not_beat_its_replacement() {
    for hours in [0, 5, -5] {
        let site = Site::new("share").await;
        let lost = with_calendar(site.tablet().await, hours);
        lost.add([100, 101]);
        advance(MINUTE).await;
        let spare = new_image(&lost);
        spare.try_add("100", 200).unwrap();
        spare.sync().await;
        advance(MINUTE).await;

        let found = with_calendar(lost, hours);
        assert_eq!(found.sync().await.overruled_writes, 1, "{hours}");
        assert_eq!(own(&found), set([200, 101]), "{hours}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_synced_folder_does_not_lose_to_another_folders_fast_calendar() {
    for restarts in [false, true] {
        let site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        tablet.sync().await;
        let fast = with_calendar(new_image(&tablet), 2);
        fast.add([100]);
        fast.sync().await;
        advance(MINUTE).await;
        correct(&tablet, "100", 200);
        advance(180 * MINUTE).await;
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        assert_eq!(tablet.sync().await.overruled_writes, 0);
        assert_eq!(own(&tablet), set([200]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_tablet_that_has_lost_its_journal_still_hears_of_the_back_offices_deletes() {
    let site = Site::new("hold").await;
    let tablet = with_calendar(site.tablet().await, 5);
    for number in [100, 101] {
        tablet.add([number, number + 10]);
        tablet.sync().await;
    }
    site.delete(&["t/100", "t/101"]).await;
    let tablet = tablet.restart(|disk, _| {
        for name in ["@journal.a", "@journal.b"] {
            cellsync_host::Disk::remove_file(disk, &Path::new("/tablet/captures").join(name))
                .unwrap();
        }
    });
    tablet.sync().await;
    assert_eq!(own(&tablet), set([110, 111]));
}

#[tokio::test(start_paused = true)]
async fn the_cloud_keeps_a_date_only_for_writes_under_a_wrong_calendar() {
    for (hours, writes_first, dates) in [(0, true, 0), (5, false, 0), (5, true, 1), (-5, true, 1)] {
        let site = Site::new("share").await;
        let tablet = with_calendar(site.tablet().await, hours);
        tablet.add(writes_first.then_some(100));
        tablet.sync().await;
        tablet.add([101]);
        with_calendar(tablet, hours).sync().await;
        let stored = site.store.list_with_delimiter(Some(&"dates/t".into())).await.unwrap();
        assert_eq!(stored.objects.len(), dates, "{hours}, {writes_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn unsent_corrections_and_deletes_beat_the_back_offices_writes_after_a_lossy_restore() {
    for restarts in [false, true] {
        let mut site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        tablet.add([100, 101]);
        tablet.sync().await;
        let backup = site.store.fork();
        tablet.add([102]);
        tablet.sync().await;
        correct(&tablet, "100", 200);
        tablet.engine.delete(&["t/101"]).unwrap();
        advance(MINUTE).await;
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }

        site.go_back_to(backup).await;
        site.call("POST", "restore", json!({"accept_loss": true})).await;
        site.delete(&["t/100", "t/102"]).await;
        site.upsert("r", [("t/101".into(), 201)]).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set([200]), "{restarts}");
    }
}
