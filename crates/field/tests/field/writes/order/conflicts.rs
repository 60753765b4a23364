//! An id that two folders of one name write without knowing of each other is listed, whichever wins.

use cellsync_protocol::v2::{UploadHead, open};
use serde_json::Value;

use super::dates::correct;
use super::*;
use crate::link::{carries_writes, reply};

/// The ids that the back office is shown.
pub async fn listed(site: &Site, region: &str) -> Vec<String> {
    let page = site.call("GET", &format!("regions/{region}/conflicts"), Value::Null).await;
    assert!(page["next"].is_null());
    page["conflicts"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["id"].as_str().unwrap().into())
        .collect()
}

/// The ids that the app is shown, each with whether its write has lost.
pub fn shown(tablet: &Tablet) -> Vec<(String, bool)> {
    tablet.engine.status().conflicts.into_iter().map(|it| (it.id, it.has_lost)).collect()
}

/// `tablet` has sent the second of two writes to `t/100`, of which the later captured `later`. The conflict
/// is listed for both sides whichever has won, that capture can be read, and both show only the winner.
pub async fn assert_later_wins_or_is_listed(
    site: &Site,
    tablet: &Tablet,
    later: u64,
    is_own: bool,
) {
    let asked = json!({"ids": ["t/100"], "writes": true});
    let found = &site.call("POST", "regions/r/captures/lookup", asked).await["ids"][0];
    let writes = found["writes"].as_array().unwrap();
    assert!(writes.iter().any(|it| it["payload"] == later), "the later write can't be read");
    let winner = writes.last().unwrap()["payload"].as_u64();
    let has_lost = is_own != (winner == Some(later));
    assert_eq!(shown(tablet), [("t/100".into(), has_lost)], "the app isn't told");
    assert_eq!(listed(site, "r").await, ["t/100"], "the back office isn't told");
    assert_eq!(found["payload"].as_u64(), winner, "the cloud has another record");
    assert_eq!(&own(tablet) - &set([99]), set(winner), "the tablet has another record");
}

/// A tablet with an unsent capture, and a spare that has since sent another of that key.
async fn lost_and_spare(site: &Site) -> (Tablet, Tablet) {
    let lost = site.tablet().await;
    lost.add([99]);
    lost.sync().await;
    lost.add([100, 101]);
    advance(MINUTE).await;
    let spare = new_image(&lost);
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    advance(MINUTE).await;
    (lost, spare)
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_listed_across_restarts_until_the_tablet_writes_its_id_again() {
    for mode in ["share", "hold"] {
        let mut site = Site::new(mode).await;
        let (lost, _spare) = lost_and_spare(&site).await;
        assert!(listed(&site, "r").await.is_empty());
        lost.sync().await;
        site.restart_node().await;
        let lost = lost.restart(|_, _| {});
        lost.add([102]);
        assert_eq!(lost.sync().await.overruled_writes, 1);
        assert_eq!(shown(&lost), [("t/100".into(), true)], "{mode}");
        assert_eq!(listed(&site, "r").await, ["t/100"], "{mode}");

        lost.engine.delete(&["t/100"]).unwrap();
        lost.try_add("100", 300).unwrap();
        lost.sync().await;
        assert_eq!((shown(&lost), listed(&site, "r").await), (vec![], vec![]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_back_office_settles_a_conflict_by_writing_its_id() {
    let site = Site::new("hold").await;
    let (lost, _spare) = lost_and_spare(&site).await;
    lost.sync().await;
    assert_eq!(listed(&site, "r").await, ["t/100"]);
    site.upsert("r", [("t/100".into(), 100)]).await;
    assert!(listed(&site, "r").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_winner_is_listed_though_its_folder_is_a_copy_from_the_middle_of_the_losers_open() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    let copy = tablet.copy(1);
    copy.sync().await;
    tablet.add([100]);
    tablet.sync().await;
    advance(MINUTE).await;
    copy.try_add("100", 200).unwrap();
    assert_eq!(copy.sync().await.overruled_writes, 0);
    assert_eq!(shown(&copy), [("t/100".into(), false)]);
    assert_eq!(listed(&site, "r").await, ["t/100"]);
}

#[tokio::test(start_paused = true)]
async fn a_correction_of_what_the_folder_had_heard_of_is_no_conflict() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let first = site.tablet().await;
        first.add([100]);
        first.sync().await;
        let spare = new_image(&first);
        spare.sync().await;
        spare.engine.delete(&["t/100"]).unwrap();
        spare.try_add("100", 200).unwrap();
        // This makes the spare check its writes.
        first.add([101]);
        first.sync().await;
        spare.sync().await;
        assert_eq!((shown(&spare), listed(&site, "r").await), (vec![], vec![]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_listed_though_its_tablet_is_cut_off_and_restarted_before_it_can_ask() {
    let site = Site::new("hold").await;
    let (lost, _spare) = lost_and_spare(&site).await;
    let mut has_sent = false;
    lost.link.intercept(move |request| {
        let is_cut = has_sent;
        has_sent |= carries_writes(request);
        if is_cut { Delivery::RequestCut(0) } else { Delivery::Passes }
    });
    lost.try_sync(MINUTE).await.unwrap_err();
    assert_eq!((lost.engine.status().pending, shown(&lost)), (0, vec![]));
    lost.link.heal();
    let lost = lost.restart(|_, _| {});
    lost.sync().await;
    assert_eq!(shown(&lost), [("t/100".into(), true)]);
    assert_eq!(listed(&site, "r").await, ["t/100"]);
}

#[tokio::test(start_paused = true)]
async fn more_conflicts_than_one_check_or_one_page_takes_are_all_listed() {
    let site = Site::new("hold").await;
    let lost = site.tablet().await;
    lost.add(100..1300);
    advance(MINUTE).await;
    let spare = new_image(&lost);
    spare.add(100..1300);
    spare.sync().await;
    assert_eq!(lost.sync().await.conflicts.len(), 1200);
    let first = site.call("GET", "regions/r/conflicts", Value::Null).await;
    let path = format!("regions/r/conflicts?after={}", first["next"].as_str().unwrap());
    let second = site.call("GET", &path, Value::Null).await;
    assert_eq!([&first, &second].map(|it| it["conflicts"].as_array().unwrap().len()), [1000, 200]);
    assert!(second["next"].is_null());
}

#[tokio::test(start_paused = true)]
async fn a_lone_folder_asks_for_no_check() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    for number in 100..140 {
        tablet.link.intercept(|request| {
            let head = open::<UploadHead>(request.body());
            assert!(!head.is_ok_and(|head| head.check.is_some()));
            Delivery::Passes
        });
        tablet.engine.delete(&[format!("t/{}", number - 1)]).unwrap();
        tablet.add([number]);
        if number % 3 > 0 {
            tablet.sync().await;
        }
        tablet = tablet.restart(|_, _| {});
    }
}

/// A tablet that has sent `t/100`, and a spare that has synced since without getting that capture.
async fn first_and_synced_spare(site: &Site) -> (Tablet, Tablet) {
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    advance(MINUTE).await;
    let spare = new_image(&first);
    spare.sync().await;
    (first, spare)
}

/// Syncs a tablet whose link ends for good with its first upload.
async fn sync_until_its_writes_arrive(tablet: &Tablet) {
    let mut has_sent = false;
    tablet.link.intercept(move |request| {
        let is_cut = has_sent;
        has_sent |= carries_writes(request);
        if is_cut { Delivery::RequestCut(0) } else { Delivery::Passes }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_has_synced_is_told_of_its_conflict_and_the_first_folder_of_its_loss() {
    let mut site = Site::new("hold").await;
    let (first, spare) = first_and_synced_spare(&site).await;
    // It goes on comparing, however many of its adds have met nothing.
    spare.add([101]);
    spare.sync().await;
    let spare = spare.restart(|_, _| {});
    spare.try_add("100", 200).unwrap();
    assert_eq!(spare.sync().await.overruled_writes, 0);
    assert_eq!(shown(&spare), [("t/100".into(), false)]);
    assert_eq!(listed(&site, "r").await, ["t/100"]);

    assert_eq!((first.sync().await.overruled_writes, own(&first)), (1, set([])));
    let lost = site.store.clone();
    site.go_back_to(lost.fork()).await;
    site.restore_after(lost).await;
    let first = first.restart(|_, _| {});
    assert_eq!((first.sync().await.overruled_writes, own(&first)), (1, set([])));
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_that_arrives_second_and_loses_leaves_its_tablet() {
    let site = Site::new("hold").await;
    let (lost, spare) = lost_and_spare(&site).await;
    lost.sync().await;
    spare.sync().await;
    assert_eq!((own(&lost), own(&spare)), (set([99, 101]), set([200])));
}

#[tokio::test(start_paused = true)]
async fn an_overwritten_capture_leaves_a_tablet_that_only_syncs_in_the_background() {
    let site = Site::new("hold").await;
    let (first, spare) = first_and_synced_spare(&site).await;
    first.run_in_background();
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    tokio::time::sleep(30 * MINUTE).await;
    assert_eq!((first.engine.status().overruled_writes, own(&first)), (1, set([])));
}

#[tokio::test(start_paused = true)]
async fn two_adds_are_listed_though_neither_folder_ever_asks() {
    for (mode, is_winner) in [("share", false), ("share", true), ("hold", false), ("hold", true)] {
        let mut site = Site::new(mode).await;
        let second = site.tablet().await;
        second.add((!is_winner).then_some(100));
        advance(MINUTE).await;
        let first = new_image(&second);
        first.try_add("100", 200).unwrap();
        first.sync().await;
        // The two lie in different segments of the index, and a list has passed the first.
        for number in 1000..1040 {
            site.insert("r", [number]).await;
        }
        assert!(listed(&site, "r").await.is_empty());
        advance(MINUTE).await;
        second.add(is_winner.then_some(100));
        sync_until_its_writes_arrive(&second).await;
        for number in 1040..1080 {
            site.insert("r", [number]).await;
        }
        assert_eq!(listed(&site, "r").await, ["t/100"], "{mode}, {is_winner}");
        site.restart_node().await;
        assert_eq!(listed(&site, "r").await, ["t/100"], "{mode}, {is_winner}");
        site.delete(&["t/100"]).await;
        assert!(listed(&site, "r").await.is_empty(), "{mode}, {is_winner}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_promotion_settles_no_conflict_and_a_rollback_opens_one_again() {
    let site = Site::new("hold").await;
    let (_first, spare) = first_and_synced_spare(&site).await;
    spare.try_add("100", 200).unwrap();
    spare.sync().await;
    let found = site.call("POST", "regions/r/captures/lookup", json!({"ids": ["t/100"]})).await;
    let named = json!({"captures": [{"id": "t/100", "order": found["ids"][0]["order"]}]});
    let promoted = site.call("POST", "regions/r/promote", named).await;
    assert_eq!(promoted["promoted"], json!(["t/100"]));
    assert_eq!(listed(&site, "r").await, ["t/100"]);
    site.delete(&["t/100"]).await;
    assert!(listed(&site, "r").await.is_empty());
    site.call("POST", "regions/r/rollback", json!({"version": promoted["version"]})).await;
    assert_eq!(listed(&site, "r").await, ["t/100"]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_folders_corrections_in_several_opens_are_no_conflict() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let mut tablet = site.tablet().await;
        tablet.add([100]);
        for number in 200..210 {
            if number % 3 == 0 {
                tablet.sync().await;
            }
            tablet = tablet.restart(|_, _| {});
            correct(&tablet, "100", number);
        }
        tablet.sync().await;
        assert_eq!((shown(&tablet), listed(&site, "r").await), (vec![], vec![]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_that_keeps_failing_fails_the_sync_and_holds_up_no_new_write() {
    const FAILED: &str =
        r#"{"error": {"code": "unavailable", "message": "the search has failed"}}"#;
    let site = Site::new("hold").await;
    let (lost, _spare) = lost_and_spare(&site).await;
    lost.link.intercept(|request| {
        match open::<UploadHead>(request.body()).is_ok_and(|head| head.check.is_some()) {
            true => Delivery::Answered(reply(503, &[("retry-after", "1")], FAILED)),
            false => Delivery::Passes,
        }
    });
    lost.try_sync(MINUTE).await.unwrap_err();
    lost.run_in_background();
    tokio::time::sleep(120 * MINUTE).await;
    lost.engine.delete(&["t/101"]).unwrap();
    tokio::time::sleep(15 * SECOND).await;
    assert_eq!(lost.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_from_before_a_lossy_restore_is_listed_though_it_beats_the_back_offices() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100, 101]);
    tablet.sync().await;
    let backup = site.store.fork();
    correct(&tablet, "100", 200);
    advance(MINUTE).await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;
    site.delete(&["t/100", "t/101"]).await;
    tablet.sync().await;
    // What it writes once it has heard of the restore is no resend.
    tablet.try_add("101", 201).unwrap();
    tablet.sync().await;
    assert_eq!(own(&tablet), set([200, 201]));
    assert_eq!(shown(&tablet), [("t/100".into(), false)]);
    assert_eq!(listed(&site, "r").await, ["t/100"]);
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_capture_that_loses_to_a_repeated_delete_after_a_lossy_restore_is_listed() {
    for mode in ["share", "hold"] {
        let mut site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100, 101]);
        tablet.sync().await;
        let backup = site.store.fork();
        site.delete(&["t/100", "t/101"]).await;
        tablet.sync().await;
        tablet.try_add("100", 200).unwrap();
        tablet.add([102]);
        tablet.sync().await;
        advance(MINUTE).await;
        site.go_back_to(backup).await;
        site.call("POST", "restore", json!({"accept_loss": true})).await;
        site.delete(&["t/100", "t/101"]).await;
        tablet.sync().await;
        assert_eq!(listed(&site, "r").await, ["t/100"], "{mode}");

        let asked = json!({"ids": ["t/100"], "writes": true});
        let found = site.call("POST", "regions/r/captures/lookup", asked).await;
        assert_eq!(found["ids"][0]["writes"][1]["payload"], 200, "{mode}");
        site.delete(&["t/100"]).await;
        assert_eq!(listed(&site, "r").await, [""; 0], "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_collection_removes_the_conflicts_that_an_earlier_one_has_left() {
    let site = Site::new("share").await;
    let (lost, _spare) = lost_and_spare(&site).await;
    lost.sync().await;
    let stored = async || {
        let folder = "regions/r/conflicts".into();
        site.store.list_with_delimiter(Some(&folder)).await.unwrap().objects
    };
    let path = stored().await.remove(0).location;
    let bytes = site.store.get(&path).await.unwrap().bytes().await.unwrap();
    site.keep_up_for(100 * DAY).await;
    assert!(stored().await.is_empty());
    site.store.put(&path, bytes.into()).await.unwrap();
    site.keep_up_for(2 * DAY).await;
    assert!(stored().await.is_empty());
}
