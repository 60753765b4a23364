//! A capture log that can't be read for a while, or in part for good.

use std::path::{Path, PathBuf};

use cellsync::{Capture, ErrorKind};
use cellsync_host::{Disk, Fault, MemoryDisk};
use serde_json::json;

use super::{break_both_copies, journal_files, rest};
use crate::site::*;

const LOG: &str = "/tablet/captures/r";

pub fn files(disk: &MemoryDisk, extension: &str) -> Vec<(PathBuf, u64)> {
    let mut files = disk.files();
    files.retain(|(path, size)| *size > 0 && path.extension() == Some(extension.as_ref()));
    files
}

/// How a segment is out of reach.
#[derive(Clone, Copy, Debug)]
pub enum Outage {
    ReadError,
    Away,
}

pub const OUTAGES: [Outage; 2] = [Outage::ReadError, Outage::Away];

impl Outage {
    pub fn begin(self, disk: &MemoryDisk, path: &Path) {
        match self {
            Outage::ReadError => disk.break_sector(path, 0).unwrap(),
            Outage::Away => disk.rename(path, &path.with_extension("away")).unwrap(),
        }
    }

    pub fn end(self, disk: &MemoryDisk, path: &Path) {
        match self {
            Outage::ReadError => disk.mend_sectors(path).unwrap(),
            Outage::Away => {
                disk.rename(&path.with_extension("away"), path).unwrap();
                // Or a power loss could take it away again.
                disk.sync_dir(path.parent().unwrap()).unwrap();
            }
        }
    }
}

pub async fn sorted_feed(site: &Site) -> Vec<u64> {
    let mut feed = site.feed("r").await;
    feed.sort_unstable();
    feed
}

/// The first sync to miss a write says so. The next goes through.
pub async fn sync_past(tablet: &Tablet) -> cellsync::Status {
    if let Err(error) = tablet.try_sync(MINUTE).await {
        assert_eq!(error.kind(), ErrorKind::Storage, "{error}");
    }
    tablet.try_sync(MINUTE).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn writes_that_an_upload_could_not_read_stay_pending_and_follow_later() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..140);
        tablet.finish_upkeep();
        let (segment, _) = files(&tablet.disk, "log").swap_remove(1);
        outage.begin(&tablet.disk, &segment);
        assert_eq!(tablet.try_sync(MINUTE).await.unwrap_err().kind(), ErrorKind::Storage);
        let (status, arrived) = (sync_past(&tablet).await, site.feed("r").await);
        assert!(arrived.contains(&139) && status.pending > 0, "{mode}, {outage:?}");
        assert_eq!(arrived.len() as u64 + status.pending, 40);
        assert_eq!(tablet.found(), set((0..50).chain(100..140)));

        // Neither time nor trimming makes it final.
        rest(&tablet).await;
        let tablet = tablet.restart(|disk, _| outage.end(disk, &segment));
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140), "{mode}, {outage:?}");
        assert_eq!(tablet.found(), set((0..50).chain(100..140)));
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_an_open_could_not_read_come_back_as_the_cloud_has_left_them() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        for (has_closed, restarts) in [(true, true), (true, false), (false, true), (false, false)] {
            let story = format!("{mode}, {outage:?}, {has_closed}, {restarts}");
            let site = Site::new(mode).await;
            let tablet = site.tablet().await;
            tablet.add(100..103);
            tablet.sync().await;
            // The cloud gets this one, and the tablet doesn't hear of it.
            tablet.add([103]);
            tablet.copy(1).sync().await;
            tablet.add(104..107);
            if has_closed {
                tablet.engine.flush().unwrap();
            }
            let [(segment, _)] = &files(&tablet.disk, "log")[..] else { panic!("it has grown") };

            let mut tablet = tablet.restart(|disk, _| outage.begin(disk, segment));
            let status = tablet.engine.status();
            assert!(!has_closed || (status.pending == 4 && !status.complete), "{story}");
            tablet.add([107]);
            tablet.engine.delete(&["t/104"]).unwrap();
            site.delete(&["t/100"]).await;
            sync_past(&tablet).await;
            tablet.finish_upkeep();

            outage.end(&tablet.disk, segment);
            if restarts {
                tablet = tablet.restart(|_, _| {});
            }
            tablet.sync().await;
            assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..108), "{story}");
            let kept = set((0..50).chain([101, 102, 103, 105, 106, 107]));
            assert_eq!(tablet.found(), kept, "{story}");
            assert_eq!(tablet.restart(|disk, _| disk.lose_power()).found(), kept, "{story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_whose_receipt_came_while_it_was_absent_is_ended_by_a_later_delete() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add([100]);
    tokio::time::timeout(30 * SECOND, tablet.engine.upload_forever()).await.unwrap_err();
    site.insert("r", [50]).await;
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    let tablet = tablet.restart(|disk, _| Outage::Away.begin(disk, &segment));
    sync_past(&tablet).await;
    Outage::Away.end(&tablet.disk, &segment);
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set(0..51));
}

#[tokio::test(start_paused = true)]
async fn writes_that_were_absent_in_the_middle_of_a_stream_are_sent_with_no_call() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    let (segment, _) = files(&tablet.disk, "log").swap_remove(1);
    let tablet = tablet.restart(|disk, _| Outage::ReadError.begin(disk, &segment));
    sync_past(&tablet).await;
    assert!(site.feed("r").await.len() < 40);

    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.run_in_background();
    tokio::time::timeout(5 * MINUTE, tablet.engine.maintain_forever()).await.unwrap_err();
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140));
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_unreadable_while_its_index_was_built_is_searched_again() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.sync().await;
    tablet.finish_upkeep();
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    let tablet = tablet.restart(|disk, _| {
        disk.remove_dir_all(Path::new("/tablet/index/r/own")).unwrap();
        Outage::ReadError.begin(disk, &segment);
    });
    assert!(!tablet.found().contains(&100) && !tablet.engine.status().complete);
    assert_eq!(tablet.try_add("100", 999).unwrap_err().kind(), ErrorKind::Storage);
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(100..140)));
    assert_eq!(site.feed("r").await, Vec::from_iter(100..140));
}

#[tokio::test(start_paused = true)]
async fn a_wipe_keeps_the_unsent_captures_of_a_segment_that_it_cannot_read() {
    let site = Site::with_dim("hold", 256).await;
    let tablet = site.tablet().await;
    tablet.add(100..110);
    tablet.sync().await;
    tablet.add(110..120);
    let (segment, size) = files(&tablet.disk, "log").swap_remove(0);
    tablet.disk.break_sector(&segment, size - 1).unwrap();
    site.call("DELETE", "devices/t?wipe=true", json!(null)).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.engine.status().wiped);
    tablet.disk.mend_sectors(&segment).unwrap();
    let erased = vector(105, 256).iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>();
    for (path, size) in files(&tablet.disk, "log") {
        let bytes = tablet.disk.open(&path).unwrap().map(0..size).unwrap();
        assert!(!bytes.windows(erased.len()).any(|window| window == erased));
    }

    let token = site.token("t", &["r"]).await;
    tablet.restart(|_, options| options.token = Some(token)).sync().await;
    assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..120));
}

#[tokio::test(start_paused = true)]
async fn a_delete_outlives_damage_to_its_entry() {
    for (path, case) in journal_files().iter().flat_map(|path| (0..4).map(move |it| (path, it))) {
        let [has_closed, is_sector] = [1, 2].map(|bit| case & bit > 0);
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        let bytes = cellsync_host::files::read(&*tablet.disk, path).unwrap().unwrap();
        let in_entry =
            bytes[..bytes.len() / 2].iter().rposition(|&byte| byte != 0).unwrap() as u64 - 20;
        if has_closed {
            tablet.engine.flush().unwrap();
        }
        let tablet = tablet.restart(|disk, _| match is_sector {
            true => disk.break_sector(path, in_entry).unwrap(),
            false => disk.flip_bit(path, 8 * in_entry).unwrap(),
        });
        assert_eq!(tablet.found(), set(0..50), "{path:?}, {case}");
        tablet.sync().await;
        assert_eq!(site.call("GET", "regions/r", json!(null)).await["count"], 50, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_deleted_while_it_cannot_be_read_still_reaches_the_feed() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add(100..140);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.finish_upkeep();
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        Outage::ReadError.begin(&tablet.disk, &segment);
        sync_past(&tablet).await;
        assert_eq!(tablet.engine.get("t/102").unwrap_err().kind(), ErrorKind::Storage);
        tablet.engine.delete(&["t/101"]).and_then(|()| tablet.engine.delete(&["t/101"])).unwrap();
        sync_past(&tablet).await;

        Outage::ReadError.end(&tablet.disk, &segment);
        assert_eq!(tablet.sync().await.damage, [""; 0]);
        // One that has been logged again isn't owed once more for being deleted.
        tablet.engine.delete(&["t/102"]).unwrap();
        tablet.sync().await;
        let tablet = tablet.restart(|_, _| {});
        tablet.sync().await;
        assert_eq!(sorted_feed(&site).await, Vec::from_iter(100..140));
        assert_eq!(tablet.found(), set((0..50).chain(103..140)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_takes_effect_though_a_segment_from_before_it_is_unreadable() {
    for is_added_first in [true, false] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
        tablet.sync().await;
        tablet.engine.delete(&["t/100"]).unwrap();
        // They fill the segment, so the next add goes to another.
        tablet.add(200..220);
        if is_added_first {
            tablet.try_add("100", 101).unwrap();
        }
        Outage::ReadError.begin(&tablet.disk, &files(&tablet.disk, "log")[0].0);
        sync_past(&tablet).await;
        tablet.try_add("100", 101).unwrap();
        sync_past(&tablet).await;

        assert_eq!(site.call("GET", "regions/r", json!(null)).await["count"], 50);
        assert_eq!(site.feed("r").await.iter().filter(|&&number| number == 101).count(), 1);
        assert!(tablet.found().contains(&101) && !tablet.found().contains(&100));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sector_that_stays_bad_fails_one_sync_of_each_open_and_is_pending_until_it_is_deleted() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    Outage::ReadError.begin(&tablet.disk, &files(&tablet.disk, "log")[0].0);
    tablet.try_sync(MINUTE).await.unwrap_err();
    for number in 140..143 {
        tablet = tablet.restart(|_, _| {});
        tablet.add([number]);
        tablet.try_sync(MINUTE).await.unwrap_err();
        let status = tablet.try_sync(MINUTE).await.unwrap();
        assert!(status.pending > 0 && !status.damage.is_empty());
        assert_eq!(site.feed("r").await.last(), Some(&number));
    }
    rest(&tablet).await;
    let arrived = site.feed("r").await;
    let stuck = (100..140).filter(|number| !arrived.contains(number));
    let stuck = Vec::from_iter(stuck.map(|number| format!("t/{number}")));
    let status = tablet.try_sync(MINUTE).await.unwrap();
    assert!(status.complete && !status.damage.is_empty());
    assert_eq!(status.pending, stuck.len() as u64);
    tablet.engine.delete(&stuck).unwrap();
    tablet.sync().await;
}

#[tokio::test(start_paused = true)]
async fn a_journal_that_the_disk_refuses_is_not_replaced() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    let link = tablet.link.clone();
    let tablet = tablet.restart(|disk, options| {
        journal_files().iter().for_each(|path| break_both_copies(disk, path));
        let host = cellsync_host::Host::simulated(std::sync::Arc::new(disk.clone()), 7);
        let opened = cellsync::Engine::open(host, link, Path::new("/tablet"), options);
        assert_eq!(opened.unwrap_err().kind(), ErrorKind::Storage);
        journal_files().iter().for_each(|path| disk.mend_sectors(path).unwrap());
    });
    assert_eq!(tablet.found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_was_cut_short_before_an_outage_comes_back_durable_and_whole_or_not_at_all() {
    let site = Site::with_dim("hold", 64).await;
    let original = site.tablet().await.restart(|_, options| options.tuning = Default::default());
    original.add([100]);
    original.engine.flush().unwrap();
    let records = Vec::from_iter((101..107).map(|n| (n.to_string(), vector(n, 64))));
    let captures = records.iter().map(|(n, vector)| Capture::new(vector).key(n).payload(n));
    let captures = Vec::from_iter(captures);
    for seed in 0..96 {
        let (outage, restarts) = (OUTAGES[seed as usize % 2], seed / 2 % 2 == 0);
        let tablet = original.copy(seed);
        tablet.disk.inject(seed / 4 % 2, [Fault::Kill, Fault::PowerLoss][seed as usize / 8 % 2]);
        tablet.engine.add(&captures).unwrap_err();
        let (segment, _) = files(&tablet.disk, "log").remove(0);
        let mut tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        outage.end(&tablet.disk, &segment);
        tablet.disk.sync_dir(Path::new(LOG)).unwrap();
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        tablet.finish_upkeep();
        let found = tablet.found();
        assert!(found == set([100]) || found == set(100..107), "{seed}: {found:?}");

        // The app tries again, and is told that all is saved.
        tablet.engine.add(&captures).unwrap();
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        let pending = tablet.engine.list(cellsync::List { pending: true, ..Default::default() });
        assert_eq!((tablet.found(), pending.unwrap().records.len()), (set(100..107), 7), "{seed}");
    }
}

/// A tablet with the held captures 100 to 139, which only its log has.
async fn with_unindexed_captures(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..140);
    tablet.engine.flush().unwrap();
    // Searches read the captures that the index has lost from the log, until upkeep has run.
    let index = tablet.disk.files().into_iter();
    for (path, size) in index.filter(|(path, _)| path.starts_with("/tablet/index/r/own")) {
        (0..size).step_by(16).for_each(|at| tablet.disk.flip_mapped_bit(&path, 8 * at).unwrap());
    }
    while !tablet.engine.scrub(1 << 20).unwrap() {}
    assert_eq!(tablet.found(), set((0..50).chain(100..140)));
    tablet
}

#[tokio::test(start_paused = true)]
async fn the_status_is_incomplete_once_a_search_has_missed_a_capture_that_no_index_has() {
    for outage in OUTAGES {
        let site = Site::new("hold").await;
        let tablet = with_unindexed_captures(&site).await;
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        outage.begin(&tablet.disk, &segment);
        assert!(!tablet.found_in(cellsync::Scope::All).contains(&100));
        assert!(!tablet.engine.status().complete, "the status says that answers are complete");
        tablet.engine.delete(&["t/139"]).unwrap();
        assert!(!tablet.engine.status().complete, "a write made the status forget");

        outage.end(&tablet.disk, &segment);
        assert_eq!(tablet.found_in(cellsync::Scope::All), set((0..50).chain(100..139)));
        assert!(tablet.engine.status().complete);
    }
}

#[tokio::test(start_paused = true)]
async fn the_status_is_incomplete_while_a_list_fails_for_a_capture_that_no_index_has() {
    for pending in [false, true] {
        let site = Site::new("hold").await;
        let tablet = with_unindexed_captures(&site).await;
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        Outage::ReadError.begin(&tablet.disk, &segment);
        let list = cellsync::List { pending, limit: 100, ..Default::default() };
        assert_eq!(tablet.engine.list(list).unwrap_err().kind(), ErrorKind::Storage);
        assert!(!tablet.engine.status().complete);

        Outage::ReadError.end(&tablet.disk, &segment);
        assert_eq!(tablet.engine.list(list).unwrap().records.len(), if pending { 40 } else { 90 });
        assert!(tablet.sync().await.complete);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_has_passed_over_an_unreadable_capture_does_not_end_as_if_whole() {
    let site = Site::new("hold").await;
    let tablet = with_unindexed_captures(&site).await;
    let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
    Outage::ReadError.begin(&tablet.disk, &segment);
    tablet.finish_upkeep();
    let list = cellsync::List { limit: 100, ..Default::default() };
    let mut page = tablet.engine.list(list).unwrap();
    Outage::ReadError.end(&tablet.disk, &segment);
    tablet.sync().await;

    let refusal = loop {
        match tablet.engine.list(cellsync::List { after: Some(&page.next), ..list }) {
            Ok(next) => page = next,
            Err(refusal) => break refusal,
        }
        assert!(!page.records.is_empty(), "the list ended without some captures");
    };
    assert_eq!(refusal.kind(), ErrorKind::Storage);

    let whole = tablet.engine.list(list).unwrap();
    assert_eq!(whole.records.len(), 90);
    let end = tablet.engine.list(cellsync::List { after: Some(&whole.next), ..list }).unwrap();
    assert!(end.records.is_empty());
}
