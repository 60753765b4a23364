//! An id that two folders of one name write without knowing of each other is listed, whichever wins.

use cellsync_protocol::v2::{UploadHead, open};
use serde_json::Value;

use super::*;
use crate::link::carries_writes;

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
