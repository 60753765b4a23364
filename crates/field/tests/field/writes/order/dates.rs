//! Each open is dated once, by measuring its clocks against the cloud's.

use std::time::Duration;

use super::conflicts::{assert_later_wins_or_is_listed, listed, shown};
use super::*;
use crate::link::{carries_writes, has_captures, no_seat};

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

pub(super) fn correct(tablet: &Tablet, key: &str, number: u64) {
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

/// A tablet adds a capture through a node, with their calendars so many seconds ahead. It comes
/// back with a disk from before that add, and deletes the id. Returns it before its next sync.
async fn delete_on_an_old_disk(node_seconds: i64, seconds: i64) -> (Site, Tablet) {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let old_disk = tablet.copy(1);
    site.restart_node_under(Arc::new(Shifted(site.clock.clone(), node_seconds * 1000))).await;
    let tablet = reopen(tablet, seconds, true);
    tablet.add([100]);
    tablet.sync().await;
    drop(tablet);
    site.restart_node().await;
    advance(4 * SECOND).await;

    let tablet = reopen(old_disk, seconds, true);
    tablet.engine.delete(&["t/100"]).unwrap();
    advance(MINUTE).await;
    (site, tablet)
}

/// A slow calendar follows the later of the cloud's two clocks, as the store's time may lag.
#[tokio::test(start_paused = true)]
async fn an_old_disks_delete_wins_or_is_listed_after_a_slow_calendar_has_followed_a_fast_node() {
    for (node_seconds, seconds) in [(10, 0), (0, -1500), (10, -1500)] {
        let (site, tablet) = delete_on_an_old_disk(node_seconds, seconds).await;
        let overruled = tablet.sync().await.overruled_writes;
        let has_lost = own(&tablet) == set([100]);
        assert!(!has_lost || (node_seconds != 0 && seconds != 0), "{node_seconds}, {seconds}");
        assert_eq!(overruled, u64::from(has_lost));
        if has_lost {
            assert_eq!(shown(&tablet), [("t/100".into(), true)], "the app isn't told");
            assert_eq!(listed(&site, "r").await, ["t/100"], "the back office isn't told");
        }
    }
}

/// See journal/bugs/open-two-wrong-clocks-make-a-delete-lose.md.
#[tokio::test(start_paused = true)]
#[should_panic = "the deleted capture is back"]
async fn an_old_disks_delete_wins_though_its_calendar_was_slow_and_a_nodes_was_fast() {
    let (_site, tablet) = delete_on_an_old_disk(10, -1500).await;
    tablet.sync().await;
    assert!(own(&tablet).is_empty(), "the deleted capture is back");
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
async fn the_cloud_keeps_a_date_only_for_an_open_that_writes_before_its_survey() {
    let cases = [(0, false, 0), (0, true, 1), (5, false, 0), (5, true, 1), (-5, true, 1)];
    for (hours, writes_first, dates) in cases {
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
    correct_offline_across_a_lossy_restore(false).await;
}

/// An open bug: the folder can't tell that it is no backup, whose original had sent those writes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the unsent writes have lost")]
async fn an_earlier_opens_unsent_corrections_beat_the_back_offices_writes_after_a_lossy_restore() {
    correct_offline_across_a_lossy_restore(true).await;
}

/// The resend of 102 loses to a repeated delete, which is no conflict.
#[tokio::test(start_paused = true)]
async fn an_earlier_opens_unsent_corrections_are_listed_if_they_lose_after_a_lossy_restore() {
    let (site, tablet) = write_on_both_sides_of_a_lossy_restore(true).await;
    let ids = ["t/100", "t/101"].map(String::from);
    assert_eq!(BTreeSet::from_iter(listed(&site, "r").await), ids.clone().into());
    assert_eq!(BTreeSet::from_iter(shown(&tablet)), ids.map(|id| (id, true)).into());
}

async fn correct_offline_across_a_lossy_restore(restarts: bool) {
    let (_site, tablet) = write_on_both_sides_of_a_lossy_restore(restarts).await;
    assert_eq!(own(&tablet), set([200]), "the unsent writes have lost");
}

async fn write_on_both_sides_of_a_lossy_restore(restarts: bool) -> (Site, Tablet) {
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
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_folder_adopts_the_date_that_its_copy_has_recorded_since_its_own_survey() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    let copy = tablet.copy(1);
    let mut requests = 0..;
    tablet.link.intercept(move |request| {
        let is_survey = request.uri().path().ends_with("/upload") && requests.next() == Some(0);
        if is_survey { Delivery::Passes } else { Delivery::RequestCut(0) }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet.engine.delete(&["t/100"]).unwrap();
    advance(20 * MINUTE).await;
    tablet.link.heal();
    reopen(copy, -600, true).sync().await;

    assert_eq!(tablet.sync().await.overruled_writes, 0);
    assert!(own(&tablet).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_found_tablets_losers_are_counted_in_a_region_that_holds_or_that_it_has_left() {
    for (mode, moves) in [("hold", false), ("hold", true), ("share", true)] {
        for restarts in [false, true] {
            let site = Site::new(mode).await;
            site.insert("s", [500]).await;
            let mut lost = site.tablet().await;
            lost.add([100]);
            lost.sync().await;
            lost.engine.delete(&["t/100"]).unwrap();
            lost.add([101, 102]);
            correct(&lost, "102", 103);
            advance(MINUTE).await;
            let spare = new_image(&lost);
            spare.try_add("100", 200).and_then(|_| spare.try_add("101", 201)).unwrap();
            spare.sync().await;
            if moves {
                site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
                assert_eq!(spare.sync().await.overruled_writes, 0);
            }
            if restarts {
                lost = lost.restart(|_, _| {});
            }
            assert_eq!(lost.sync().await.overruled_writes, 2, "{mode}, {moves}, {restarts}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_loser_to_a_held_add_is_counted_though_its_reply_is_lost() {
    for restarts in [false, true] {
        let site = Site::new("hold").await;
        let mut lost = site.tablet().await;
        lost.add([100]);
        advance(MINUTE).await;
        let spare = new_image(&lost);
        spare.try_add("100", 200).unwrap();
        spare.sync().await;
        crate::histories::upload_unheard(&lost).await;
        lost.link.heal();
        if restarts {
            lost = lost.restart(|_, _| {});
        }
        assert_eq!(lost.sync().await.overruled_writes, 1, "the loser isn't counted");
        assert_eq!(lost.restart(|_, _| {}).sync().await.overruled_writes, 1);
        assert_eq!(site.feed("r").await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_though_its_slow_calendar_is_set_right_across_a_reboot() {
    let (_site, tablet) = correct_under_a_slow_calendar(Duration::ZERO).await;
    assert_eq!(own(&tablet), set([200]), "the correction has lost");
}

/// Disk, clocks and cloud are just as for a tablet that was lost before the add.
#[tokio::test(start_paused = true)]
async fn a_correction_wins_or_is_listed_if_its_slow_calendar_showed_a_time_at_which_it_could_have_run()
 {
    let (site, tablet) = correct_under_a_slow_calendar(Duration::from_hours(72)).await;
    assert_later_wins_or_is_listed(&site, &tablet, 200, true).await;
}

async fn correct_under_a_slow_calendar(since_enrolment: Duration) -> (Site, Tablet) {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    advance(since_enrolment).await;
    first.add([100]);
    first.sync().await;
    advance(MINUTE).await;
    let tablet = with_calendar(new_image(&first), -48);
    correct(&tablet, "100", 200);
    let tablet = with_calendar(tablet, 0);
    let overruled = tablet.sync().await.overruled_writes;
    assert_eq!(overruled > 0, own(&tablet) != set([200]));
    (site, tablet)
}

/// A cloud whose store's time is a day ahead and whose node has been set right, and its tablet.
async fn begun_ahead() -> (Site, Tablet) {
    let calendar = |right| Arc::new(Shifted(right, 86_400_000)) as _;
    let mut site = Site::begun_under(calendar, "share", json!({"dim": 8})).await;
    let first = site.tablet().await;
    first.add([99]);
    first.sync().await;
    site.restart_node().await;
    first.sync().await;
    advance(MINUTE).await;
    (site, with_calendar(first, 0))
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_though_a_store_that_is_ahead_has_missed_an_outage_since() {
    for (has_synced, hours) in [(false, 0), (true, 0), (true, -5), (false, 100)] {
        let (mut site, first) = begun_ahead().await;
        let spare = with_calendar(new_image(&first), hours);
        if has_synced {
            spare.sync().await;
        }
        first.add([100]);
        first.sync().await;
        advance(MINUTE).await;
        let spare = with_calendar(spare, hours);
        correct(&spare, "100", 200);
        advance(MINUTE).await;
        site.insert("r", [50]).await;
        advance(10 * MINUTE).await;
        site.restart_node().await;
        advance(MINUTE).await;
        assert_eq!(spare.sync().await.overruled_writes, 0, "{has_synced}, {hours}");
        assert_eq!(own(&spare), set([99, 200]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_though_a_slow_node_bears_out_a_store_that_lags() {
    let mut site = Site::new("share").await;
    advance(10 * MINUTE).await;
    site.restart_node().await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    site.restart_node_under(Arc::new(Shifted(site.clock.clone(), -86_400_000))).await;
    advance(MINUTE).await;
    let spare = new_image(&first);
    correct(&spare, "100", 200);
    advance(20 * MINUTE).await;
    assert_eq!(spare.sync().await.overruled_writes, 0);
    assert_eq!(own(&spare), set([200]));
}

#[tokio::test(start_paused = true)]
async fn a_slow_tablets_correction_wins_in_a_store_that_began_behind() {
    let calendar = |right| Arc::new(Shifted(right, -3_600_000)) as _;
    let mut site = Site::begun_under(calendar, "share", json!({"dim": 8})).await;
    let tablet = reopen(site.tablet().await, -3900, false);
    tablet.add([99]);
    tablet.sync().await;
    site.restart_node().await;
    let other = with_calendar(new_image(&tablet), 0);
    other.add([100]);
    other.sync().await;
    advance(MINUTE).await;
    let tablet = reopen(tablet, -3900, false);
    correct(&tablet, "100", 200);
    advance(120 * MINUTE).await;
    assert_eq!(tablet.sync().await.overruled_writes, 0);
    assert_eq!(own(&tablet), set([99, 200]));
}

#[tokio::test(start_paused = true)]
async fn a_lost_tablet_that_is_seconds_off_does_not_beat_its_replacement_at_a_slow_node() {
    for seconds in [5, -5, 50] {
        let (_site, lost) = lose_a_tablet_at_a_slow_node(seconds).await;
        assert_eq!(own(&lost), set([200]), "the lost tablet has won: {seconds}");
    }
}

/// Its calendar may be right, and show an outage that the store's time has missed.
#[tokio::test(start_paused = true)]
async fn a_lost_tablet_that_is_an_hour_fast_loses_or_is_listed_at_a_slow_node() {
    let (site, lost) = lose_a_tablet_at_a_slow_node(3600).await;
    assert_later_wins_or_is_listed(&site, &lost, 200, false).await;
}

async fn lose_a_tablet_at_a_slow_node(seconds_fast: i64) -> (Site, Tablet) {
    let mut site = Site::new("share").await;
    let slow = Arc::new(Shifted(site.clock.clone(), -300_000));
    site.restart_node_under(slow.clone()).await;
    let Tablet { disk, link, options, engine } = site.tablet().await;
    drop(engine);
    disk.restart();
    let clock = Arc::new(Shifted(site.clock.clone(), seconds_fast * 1000));
    let host = Host { clock, ..Host::simulated(disk.clone(), 999) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    let lost = Tablet { disk, link, options, engine };
    lost.add([100]);
    advance(2 * MINUTE).await;
    let spare = new_image(&lost);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    // At once, so that the store's time misses nothing.
    site.restart_node_under(slow).await;
    lost.sync().await;
    (site, lost)
}

#[tokio::test(start_paused = true)]
async fn a_lost_tablet_does_not_beat_its_replacement_in_a_store_that_is_ahead() {
    let (_site, lost) = lose_a_tablet_in_a_store_that_is_ahead(false).await;
    assert_eq!(own(&lost), set([99, 200]), "the lost tablet has won");
}

/// The node can't tell that the store's time has missed no outage before its start.
#[tokio::test(start_paused = true)]
async fn a_lost_tablet_loses_or_is_listed_in_a_store_that_is_ahead_across_a_restart() {
    let (site, lost) = lose_a_tablet_in_a_store_that_is_ahead(true).await;
    assert!(own(&lost).contains(&99));
    assert_later_wins_or_is_listed(&site, &lost, 200, false).await;
}

async fn lose_a_tablet_in_a_store_that_is_ahead(node_restarts: bool) -> (Site, Tablet) {
    let (mut site, lost) = begun_ahead().await;
    lost.add([100]);
    advance(MINUTE).await;
    let spare = new_image(&lost);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    if node_restarts {
        site.restart_node().await;
    }
    advance(MINUTE).await;
    lost.sync().await;
    (site, lost)
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_under_a_clock_that_starts_each_boot_at_the_same_date() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    advance(60 * MINUTE).await;
    let tablet = reopen(new_image(&first), -9_000_000 + 600, true);
    correct(&tablet, "100", 200);
    let tablet = reopen(tablet, -9_000_000, true);
    tablet.sync().await;
    assert_eq!(own(&tablet), set([200]));
}

#[tokio::test(start_paused = true)]
async fn an_open_with_no_recorded_date_stays_before_a_later_one_that_has_one() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.engine.delete(&["t/100"]).unwrap();
    advance(SECOND).await;
    let tablet = with_calendar(tablet, -500_000);
    tablet.add([100]);
    let mut requests = 0..;
    tablet.link.intercept(move |request| {
        let is_survey = request.uri().path().ends_with("/upload") && requests.next() < Some(2);
        if is_survey { Delivery::Passes } else { Delivery::RequestCut(0) }
    });
    let before_the_reply = tablet.copy(1);
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet.link.heal();
    let tablet = reopen(before_the_reply, -12, true);
    tablet.sync().await;
    assert_eq!(own(&tablet), set([100]));
}

#[tokio::test(start_paused = true)]
async fn a_date_that_a_restore_has_lost_is_recorded_before_its_writes_are_sent_again() {
    let mut site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let (tablet, backup) = (with_calendar(tablet, 1), site.store.fork());
    tablet.add([100]);
    let old_disk = tablet.copy(1);
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    old_disk.sync().await;
    assert!(own(&old_disk).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_lost_tablet_whose_calendar_is_steadily_fast_does_not_beat_its_replacement() {
    for seconds in [10, 3600] {
        let site = Site::new("share").await;
        let lost = reopen(site.tablet().await, seconds, true);
        lost.add([100]);
        lost.sync().await;
        let lost = reopen(lost, seconds, true);
        lost.engine.delete(&["t/100"]).unwrap();
        advance(3 * SECOND).await;
        let spare = new_image(&lost);
        correct(&spare, "100", 200);
        spare.sync().await;
        advance(120 * MINUTE).await;

        let found = reopen(lost, seconds, true);
        assert_eq!(found.sync().await.overruled_writes, 1, "{seconds}");
        assert_eq!(own(&found), set([200]), "{seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_syncs_in_short_opens_add_up_to_the_dates_of_hundreds_of_opens() {
    let site = Site::new("share").await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    for number in 100..1000 {
        tablet = reopen(tablet, 5, false);
        tablet.add([number]);
        advance(SECOND).await;
    }
    for _ in 0..60 {
        tablet = reopen(tablet, 5, false);
        let options = cellsync::SyncOptions::within(MINUTE);
        _ = tablet.engine.sync(cellsync::SyncOptions { max_bytes: Some(10_000), ..options }).await;
    }
    assert_eq!(tablet.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_seeded_tablets_deletes_beat_what_it_saw_and_lose_to_its_replacement() {
    for (hours, is_replaced) in [(0, true), (-24, false)] {
        let site = Site::new("share").await;
        let first = site.tablet().await;
        advance(Duration::from_hours(48)).await;
        first.add([100, 101]);
        first.sync().await;
        let lost = with_calendar(new_image(&first), hours);
        lost.engine.seed(&bundle(&site, "r").await).await.unwrap();
        lost.engine.delete(&["t/100", "t/101"]).unwrap();
        advance(MINUTE).await;
        if is_replaced {
            let spare = new_image(&first);
            correct(&spare, "100", 200);
            spare.sync().await;
        }

        let found = with_calendar(lost, 0);
        assert_eq!(found.sync().await.overruled_writes, u64::from(is_replaced), "{hours}");
        assert_eq!(own(&found), set(is_replaced.then_some(200)), "{hours}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_does_not_raise_the_writes_that_came_before_it() {
    let site = Site::new("share").await;
    let lost = site.tablet().await;
    lost.engine.delete(&["t/100"]).unwrap();
    advance(MINUTE).await;
    let spare = new_image(&lost);
    spare.add([100, 101]);
    spare.sync().await;
    lost.engine.seed(&bundle(&site, "r").await).await.unwrap();
    lost.engine.delete(&["t/101"]).unwrap();

    let found = with_calendar(lost, 0);
    found.sync().await;
    assert_eq!(own(&found), set([100]));
}

/// Disk, clocks and cloud are just as for a new image whose calendar has since jumped ahead.
#[tokio::test(start_paused = true)]
async fn a_steadily_fast_tablet_that_never_synced_loses_or_is_listed() {
    let site = Site::new("share").await;
    let lost = reopen(site.tablet().await, 10, true);
    lost.engine.delete(&["t/100"]).unwrap();
    advance(3 * SECOND).await;
    let spare = new_image(&lost);
    spare.add([100]);
    spare.sync().await;
    advance(MINUTE).await;
    let found = reopen(lost, 10, true);
    found.sync().await;
    assert_later_wins_or_is_listed(&site, &found, 100, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_does_not_date_an_add_above_the_originals_final_delete() {
    for (mode, corrects) in [("share", false), ("share", true), ("hold", false), ("hold", true)] {
        for (surveys_first, restarts) in [(true, false), (false, false), (false, true)] {
            let site = Site::new(mode).await;
            let (mut tablet, copy) = copied_with_an_add_that_cannot_be_sent(&site).await;
            if surveys_first {
                tablet.try_sync(MINUTE).await.unwrap_err();
            }
            if restarts {
                tablet = with_calendar(tablet, 0);
            }
            tablet.engine.delete(&["t/100"]).unwrap();
            if corrects {
                tablet.try_add("100", 200).unwrap();
            }
            tablet.try_sync(MINUTE).await.unwrap_err();
            advance(20 * MINUTE).await;
            tablet.link.heal();
            reopen(copy, -600, true).sync().await;

            let case = format!("{mode}, {corrects}, {surveys_first}, {restarts}");
            tablet.sync().await;
            assert_eq!(own(&tablet), set(corrects.then_some(200)), "{case}");
            assert_eq!(site.feed("r").await.len(), 1 + usize::from(corrects), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_a_copy_has_dated_later_stays_deleted_until_the_original_can_upload() {
    let site = Site::new("share").await;
    let (tablet, copy) = copied_with_an_add_that_cannot_be_sent(&site).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_sync(MINUTE).await.unwrap_err();
    advance(20 * MINUTE).await;
    tablet.link.heal();
    reopen(copy, -600, true).sync().await;

    cut_writes(&tablet);
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(own(&tablet).is_empty(), "the deleted capture is back");
}

async fn copied_with_an_add_that_cannot_be_sent(site: &Site) -> (Tablet, Tablet) {
    let tablet = site.tablet().await;
    tablet.add([100]);
    let copy = tablet.copy(1);
    cut_writes(&tablet);
    (tablet, copy)
}

fn cut_writes(tablet: &Tablet) {
    tablet.link.intercept(|request| match carries_writes(request) {
        true => Delivery::RequestCut(0),
        false => Delivery::Passes,
    });
}

#[tokio::test(start_paused = true)]
async fn a_loser_is_counted_though_its_folder_sends_a_later_write_first() {
    for (mode, moves, deletes) in
        [("hold", false, false), ("hold", true, true), ("share", true, true)]
    {
        let site = Site::new(mode).await;
        site.insert("s", [500]).await;
        let tablet = site.tablet().await;
        tablet.add([99]);
        tablet.sync().await;
        tablet.add([100]);
        advance(MINUTE).await;
        let spare = new_image(&tablet);
        match deletes {
            true => spare.engine.delete(&["t/100"]).unwrap(),
            false => _ = spare.try_add("100", 200).unwrap(),
        }
        spare.sync().await;
        advance(MINUTE).await;
        tablet.engine.delete(&["t/99"]).unwrap();
        if moves {
            let mut uploads = 0..;
            tablet.link.intercept(move |request| {
                let is_cut = carries_writes(request) && uploads.next() > Some(0);
                if is_cut { Delivery::RequestCut(0) } else { Delivery::Passes }
            });
            tablet.try_sync(MINUTE).await.unwrap_err();
            tablet.link.heal();
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        }
        assert_eq!(tablet.sync().await.overruled_writes, 1, "{mode}, {moves}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_loser_is_counted_though_a_later_write_goes_with_it_and_the_reply_is_lost() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    tablet.add([100]);
    advance(MINUTE).await;
    let spare = new_image(&tablet);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    advance(MINUTE).await;
    tablet.add([101]);
    crate::histories::upload_unheard(&tablet).await;
    tablet.link.heal();
    assert_eq!(tablet.sync().await.overruled_writes, 1, "the loser isn't counted");
}

#[tokio::test(start_paused = true)]
async fn a_loser_is_counted_though_its_reply_is_lost_and_only_the_next_open_hears_of_the_winner() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    tablet.sync().await;
    tablet.add([100]);
    advance(MINUTE).await;
    let spare = new_image(&tablet);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    crate::histories::upload_unheard(&tablet).await;
    tablet.link.heal();
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.sync().await.overruled_writes, 1, "the loser isn't counted");
}

#[tokio::test(start_paused = true)]
async fn a_lost_tablet_that_syncs_just_after_its_replacement_does_not_beat_it() {
    for pause in [3 * SECOND, Duration::ZERO] {
        let mut site = Site::new("share").await;
        let lost = site.tablet().await;
        site.restart_node_under(Arc::new(Shifted(site.clock.clone(), -300_000))).await;
        let lost = reopen(lost, 5, true);
        lost.sync().await;
        let lost = reopen(lost, 5, false);
        lost.add([100]);
        advance(15 * SECOND).await;
        // A second ahead of the store's time, which counts as right.
        let spare = reopen(new_image(&lost), 1, true);
        spare.sync().await;
        spare.try_add("100", 200).unwrap();
        spare.sync().await;
        advance(pause).await;
        lost.sync().await;
        assert_eq!(own(&lost), set([200]), "the lost tablet has won after {pause:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_goes_ahead_of_unannounced_adds_changes_the_order_of_no_write() {
    let site = Site::new("share").await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    for number in 100..300 {
        tablet = tablet.restart(|_, _| {});
        tablet.add([number]);
        advance(SECOND).await;
    }
    let backup = tablet.copy(1);
    tablet.engine.delete(&["t/299"]).unwrap();
    tablet.link.intercept(|request| match has_captures(request.body()) {
        true => no_seat(),
        false => Delivery::Passes,
    });
    tablet.try_sync(10 * SECOND).await.unwrap_err();
    assert_eq!(tablet.engine.status().pending, 200, "the delete waits");

    site.delete(&["t/298"]).await;
    tablet.link.heal();
    advance(120 * MINUTE).await;
    // Corrected by this calendar's error, the captures would follow the delete.
    let backup = reopen(backup, -3600, true);
    backup.sync().await;
    assert_eq!(own(&backup), set(100..299));
}
