//! Deletes behind versions that a tablet has no room for.

use super::*;

impl Tablet {
    /// Makes a sync that finds no room, and gives what that cost.
    async fn sync_without_room(&self) -> u64 {
        let before = self.received();
        let error = self.try_sync(10 * MINUTE).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::DiskFull, "{error}");
        self.received() - before
    }

    /// Which of these records it lacks, while it names a whole version.
    fn lacking(&self, numbers: Range<u64>) -> Vec<u64> {
        let status = self.engine.status();
        assert!(status.complete && status.versions.contains_key("r"), "{status:?}");
        numbers.filter(|&number| !self.has(number)).collect()
    }
}

/// A tablet with so many records and so much of that free, whose region has grown by half.
async fn outgrown(records: u64, free: fn(u64) -> u64) -> (Site, Tablet) {
    let (site, tablet, used) = in_step(records).await;
    tablet.leave_free(free(used));
    site.write(records..records * 3 / 2, 0, |n| n.to_string()).await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn deletes_reach_a_tablet_without_room_for_inserts_and_leave_it_what_was_only_overwritten() {
    for free in [|used| used / 4, |_| 0] {
        let (site, mut tablet) = outgrown(3000, free).await;
        let version = tablet.engine.status().versions["r"];
        site.write(0..10, 1, |_| "new".into()).await;
        site.delete_all([7, 20, 3001].into_iter()).await;
        tablet.sync_without_room().await;
        assert_eq!(tablet.lacking(0..3000), [7, 20]);
        let query = vector(20, DIM);
        let hits = tablet.engine.search(cellsync::Search::new(&query, 10)).unwrap().hits;
        assert!(hits.len() == 10 && hits.iter().all(|hit| hit.id != "r20"));

        tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.lacking(0..3000), [7, 20]);
        site.delete_all(30..31).await;
        tablet.sync_without_room().await;
        tablet.finish_upkeep();
        assert_eq!(tablet.lacking(0..3000), [7, 20, 30]);
        assert_eq!(tablet.engine.status().versions["r"], version);

        site.write(20..21, 1, |_| "again".into()).await;
        tablet.disk.set_capacity(None);
        tablet.sync().await;
        assert_eq!(tablet.lacking(0..4500), [7, 30, 3001]);
        assert_eq!(tablet.restart(|_, _| {}).lacking(0..4500), [7, 30, 3001]);
    }
}

#[tokio::test(start_paused = true)]
async fn each_delete_costs_a_tablet_without_room_next_to_nothing() {
    let (site, tablet) = outgrown(3000, |used| used / 4).await;
    tablet.sync_without_room().await;
    for number in 0..3 {
        site.write(5000 + 500 * number..5500 + 500 * number, 0, |n| n.to_string()).await;
        site.delete_all(number..number + 1).await;
        let bytes = tablet.sync_without_room().await;
        assert!(bytes < 10_000 && !tablet.has(number), "{bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn pages_of_deletes_reach_a_tablet_without_room_whether_or_not_its_version_is_still_kept() {
    for days in [0, 12] {
        let (mut site, tablet) = outgrown(10_000, |used| used / 4).await;
        site.write(15_000..24_000, 0, |n| n.to_string()).await;
        site.delete_all((0..10_000).step_by(2)).await;
        site.keep_up_for(days * 24 * 60 * MINUTE).await;
        site.restart_node().await;
        tablet.sync_without_room().await;
        let tablet = tablet.restart(|_, _| {});
        assert_eq!(tablet.lacking(0..10_000), Vec::from_iter((0..10_000).step_by(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_gone_back_deletes_nothing_on_a_tablet_without_room() {
    let (mut site, tablet, used) = in_step(1000).await;
    let backup = site.store.fork();
    site.write(1000..3000, 0, |n| n.to_string()).await;
    tablet.sync().await;
    tablet.leave_free(used / 4);
    site.write(3000..6000, 0, |n| n.to_string()).await;
    tablet.sync_without_room().await;
    site.go_back_to(backup).await;
    for number in 0..8 {
        site.write(number..number + 1, 1, |n| n.to_string()).await;
    }
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.lacking(0..3000), [0; 0]);
}

/// Only a receipt could say so, and that comes with its version.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it finds its deleted capture")]
async fn the_office_deletes_a_capture_that_a_tablet_has_made_since_it_ran_out_of_room() {
    let (site, tablet) = outgrown(3000, |used| used / 4).await;
    tablet.add([1]);
    tablet.sync_without_room().await;
    assert_eq!(tablet.engine.status().pending, 0);
    site.delete(&["t/1"]).await;
    tablet.sync_without_room().await;
    assert!(tablet.engine.get("t/1").unwrap().is_none(), "it finds its deleted capture");
}
