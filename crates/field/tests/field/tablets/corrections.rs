//! Corrections that the app retries while their first tries are absent.

use std::path::{Path, PathBuf};

use cellsync_host::Disk;
use serde_json::json;

use super::unreadable::{files, sync_past};
use crate::site::*;

fn aside(path: &Path) -> PathBuf {
    Path::new("/").join(path.file_name().unwrap())
}

/// Restarts without the newest segment, and adds it to those that are `away`.
fn hide_newest(tablet: Tablet, away: &mut Vec<PathBuf>) -> Tablet {
    tablet.engine.flush().unwrap();
    kill_and_hide_newest(tablet, away)
}

fn kill_and_hide_newest(tablet: Tablet, away: &mut Vec<PathBuf>) -> Tablet {
    let (segment, _) = files(&tablet.disk, "log").pop().unwrap();
    away.push(segment.clone());
    tablet.restart(|disk, _| disk.rename(&segment, &aside(&segment)).unwrap())
}

fn bring_back(tablet: Tablet, away: &[PathBuf]) -> Tablet {
    tablet.restart(|disk, _| away.iter().for_each(|path| disk.rename(&aside(path), path).unwrap()))
}

/// A tablet whose capture 100 is a record of the region, and has an unsent delete.
async fn with_deleted_record(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.try_add("k", 100).unwrap();
    tablet.sync().await;
    site.call("POST", "regions/r/promote", json!({"ids": ["t/k"]})).await;
    tablet.sync().await;
    tablet.engine.delete(&["t/k"]).unwrap();
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_retried_correction_arrives_once_and_so_does_its_delete() {
    let mut wrong = Vec::new();
    for (mode, case) in ["share", "hold"].into_iter().flat_map(|m| (0..8).map(move |c| (m, c))) {
        let [delete_was_absent, was_sent, retry_goes_first] = [1, 2, 4].map(|bit| case & bit > 0);
        let (site, mut away) = (Site::new(mode).await, Vec::new());
        let mut tablet = with_deleted_record(&site).await;
        if delete_was_absent {
            tablet = hide_newest(tablet, &mut away);
        }
        tablet.try_add("k", 101).unwrap();
        if was_sent {
            sync_past(&tablet).await;
        }
        let tablet = hide_newest(tablet, &mut away);
        tablet.try_add("k", 101).unwrap();
        if retry_goes_first {
            sync_past(&tablet).await;
        }
        let tablet = bring_back(tablet, &away);
        tablet.sync().await;

        let fresh = Tablet::on(
            cellsync_host::MemoryDisk::new(2),
            tablet.link.clone(),
            tablet.options.clone(),
        );
        fresh.sync().await;
        let outcome = (site.feed("r").await, tablet.found(), fresh.found().contains(&100));
        if outcome != (vec![100, 101], set((0..50).chain([101])), false) {
            wrong.push((mode, case, outcome.0, outcome.2));
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test(start_paused = true)]
async fn the_same_capture_after_a_delete_of_the_apps_is_no_retry() {
    for mode in ["share", "hold"] {
        let (site, mut away) = (Site::new(mode).await, Vec::new());
        let tablet = with_deleted_record(&site).await;
        tablet.try_add("k", 101).unwrap();
        tablet.engine.delete(&["t/k"]).unwrap();
        let tablet = hide_newest(tablet, &mut away);
        tablet.try_add("k", 101).unwrap();
        sync_past(&tablet).await;
        bring_back(tablet, &away).sync().await;
        assert_eq!(site.feed("r").await, [100, 101, 101], "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_was_sent_and_is_retried_while_it_is_absent_arrives_once() {
    let (site, [mut first, mut second]) = (Site::new("share").await, [vec![], vec![]]);
    let tablet = hide_newest(with_deleted_record(&site).await, &mut first);
    let tablet = bring_back(tablet, &first);
    tablet.try_add("k", 101).unwrap();
    tablet.sync().await;
    let tablet = hide_newest(tablet, &mut second);
    tablet.try_add("k", 101).unwrap();
    bring_back(tablet, &second).sync().await;
    assert_eq!(site.feed("r").await, [100, 101]);
}

/// The feed after a held capture is retried and deleted in one outage, and corrected in the next.
async fn feed_after_a_corrected_retry(correction_goes_first: bool) -> Vec<u64> {
    let (site, mut away) = (Site::new("hold").await, Vec::new());
    let tablet = site.tablet().await;
    tablet.try_add("k", 100).unwrap();
    tablet.sync().await;
    let tablet = hide_newest(tablet, &mut away);
    tablet.try_add("k", 100).unwrap();
    tablet.engine.delete(&["t/k"]).unwrap();
    let tablet = hide_newest(tablet, &mut away);
    tablet.try_add("k", 101).unwrap();
    if correction_goes_first {
        sync_past(&tablet).await;
    }
    bring_back(tablet, &away).sync().await;
    site.feed("r").await
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_was_absent_in_its_turn_and_has_been_corrected_arrives_once() {
    assert_eq!(feed_after_a_corrected_retry(false).await, [100, 101]);
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_was_absent_while_its_correction_was_sent_arrives_once() {
    super::assert_arrives_once(&feed_after_a_corrected_retry(true).await, &[100, 101]);
}

#[tokio::test(start_paused = true)]
async fn a_held_retry_arrives_once_though_a_kill_follows_it() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let tablet = hide_newest(tablet, &mut Vec::new());
    tablet.add([100]);
    sync_past(&tablet.restart(|_, _| {})).await;
    super::assert_arrives_once(&site.feed("r").await, &[100]);
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_a_kill_has_followed_arrives_once_if_it_is_retried_while_absent() {
    for mode in ["share", "hold"] {
        let (site, mut away) = (Site::new(mode).await, Vec::new());
        let tablet = with_deleted_record(&site).await;
        tablet.try_add("k", 101).unwrap();
        let tablet = kill_and_hide_newest(tablet, &mut away);
        tablet.try_add("k", 101).unwrap();
        bring_back(tablet, &away).sync().await;
        assert_eq!(site.feed("r").await, [100, 101], "{mode}");
    }
}
