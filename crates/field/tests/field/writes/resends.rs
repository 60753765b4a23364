//! A write that a restore has lost counts, when it is sent again, as it did at first.

use cellsync_protocol::{sealed_len, v2};
use object_store::ObjectStore;
use object_store::memory::InMemory;

use super::*;
use crate::link::Delivery;

async fn accept_loss(site: &Site) {
    site.call("POST", "restore", json!({"accept_loss": true})).await;
}

async fn patch(site: &Site, id: &str, payload: u64) -> u64 {
    let patch = json!({"patch": [{"id": id, "payload": payload}]});
    site.call("POST", "regions/r/changes", patch).await["version"].as_u64().unwrap()
}

fn correct(tablet: &Tablet, key: u64, number: u64) {
    tablet.engine.delete(&[format!("t/{key}")]).unwrap();
    tablet.try_add(&key.to_string(), number).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_resent_correction_gets_the_patches_that_have_been_made_since_the_restore() {
    for later_slots in [0, 70] {
        let mut site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.sync().await;
        patch(&site, "t/102", 302).await;
        let backup = site.store.fork();
        (100..103).for_each(|key| correct(&tablet, key, key + 100));
        tablet.sync().await;
        tokio::time::advance(MINUTE).await;
        site.go_back_to(backup).await;
        accept_loss(&site).await;
        let version = patch(&site, "t/100", 300).await;
        patch(&site, "t/101", 301).await;
        site.call("POST", "regions/r/rollback", json!({"version": version})).await;
        for number in 0..later_slots {
            site.insert("r", [number]).await;
        }

        assert_eq!((tablet.sync().await.overruled_writes, own(&tablet)), (0, set([300, 201, 202])));
        let record = site.call("GET", "regions/r/records/t%2F100", Value::Null).await;
        assert_eq!(
            serde_json::from_value::<Vec<f32>>(record["vector"].clone()).unwrap(),
            vector(200, 8)
        );
        correct(&tablet, 100, 400);
        tablet.sync().await;
        assert_eq!(own(&tablet), set([400, 201, 202]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_can_be_repeated_in_a_region_that_began_after_the_backup() {
    let mut site = Site::new("share").await;
    let token = Some(site.token("u", &["later"]).await);
    let Tablet { link, options, .. } = site.tablet().await;
    let tablet = Tablet::on(MemoryDisk::new(7), link, cellsync::Options { token, ..options });
    let backup = site.store.fork();
    tablet.add([100, 101]);
    tablet.sync().await;
    tokio::time::advance(MINUTE).await;
    site.go_back_to(backup).await;
    accept_loss(&site).await;
    site.call("POST", "regions/later/changes", json!({"delete": ["u/100"]})).await;
    tablet.sync().await;
    assert_eq!((own(&tablet), site.feed("later").await), (set([101]), vec![100, 101]));
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_held_is_held_again_though_the_backups_region_shares() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    for (mode, number) in [("share", 100), ("hold", 101), ("share", 102), ("hold", 103)] {
        site.call("PUT", "regions/r", json!({"captures": mode})).await;
        tablet.add([number]);
        tablet.sync().await;
    }
    tablet.add([104]);
    let tablet = tablet.restart(|_, _| {});
    tokio::time::advance(MINUTE).await;
    site.go_back_to(backup).await;
    accept_loss(&site).await;

    let other = new_image(&tablet);
    tablet.sync().await;
    other.sync().await;
    assert_eq!((own(&tablet), own(&other)), (set(100..105), set([100, 102, 104])));
    assert_eq!(promote(&site, &["t/101", "t/103"]).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_resend_undoes_a_snapshots_writes_only_if_it_had_come_after_them() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([102]);
    tablet.sync().await;
    correct(&tablet, 102, 202);
    tokio::time::advance(MINUTE).await;
    site.delete(&["t/102"]).await;
    let snapshot = site.store.fork();
    tablet.add([100, 101]);
    tablet.sync().await;
    tablet.add([103]);
    let tablet = tablet.restart(|_, _| {});

    site.go_back_to(snapshot).await;
    tokio::time::advance(5 * MINUTE).await;
    site.delete(&["t/100", "t/103"]).await;
    site.upsert("r", [("t/101".into(), 201)]).await;
    accept_loss(&site).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([201, 202, 103]));
}

fn has_add(upload: &[u8]) -> bool {
    let frames = &upload[sealed_len(upload).unwrap()..];
    let first = sealed_len(frames).and_then(|len| v2::open::<v2::Frame>(&frames[..len]));
    first.is_ok_and(|frame| frame.writes[0].payload.is_some())
}

/// Treats the uploads as `delivery` says from the first that has an add, `count` times.
fn spoil_uploads_of_adds(tablet: &Tablet, delivery: fn() -> Delivery, mut count: u32) {
    let mut has_begun = false;
    tablet.link.intercept(move |request| {
        let is_upload = request.uri().path().ends_with("/upload");
        has_begun |= is_upload && has_add(request.body());
        if !is_upload || !has_begun || count == 0 {
            return Delivery::Passes;
        }
        count -= 1;
        delivery()
    });
}

async fn lose_store(site: &mut Site, backup: InMemory) {
    tokio::time::advance(MINUTE).await;
    site.go_back_to(backup).await;
    accept_loss(site).await;
}

#[tokio::test(start_paused = true)]
async fn a_patch_since_the_restore_leaves_a_correction_that_was_never_sent() {
    for (restarts, has_lost_writes) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        tablet.add([100, 101]);
        tablet.sync().await;
        let backup = site.store.fork();
        if has_lost_writes {
            correct(&tablet, 101, 201);
            tablet.sync().await;
        }
        correct(&tablet, 100, 200);
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        lose_store(&mut site, backup).await;
        patch(&site, "t/100", 300).await;
        patch(&site, "t/101", 301).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set([200, 301]), "{restarts}, {has_lost_writes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_patch_leaves_an_unsent_correction_whose_delete_had_gone_ahead() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100, 101]);
    tablet.sync().await;
    let backup = site.store.fork();
    tablet.add(1000..3000);
    (100..102).for_each(|key| correct(&tablet, key, key + 100));
    spoil_uploads_of_adds(&tablet, || Delivery::RequestCut(0), u32::MAX);
    tablet.try_sync(MINUTE).await.unwrap_err();
    lose_store(&mut site, backup).await;
    patch(&site, "t/100", 300).await;
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(site.call("GET", "regions/r/records/t%2F100", Value::Null).await["payload"], 200);
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_was_sent_with_no_reply_gets_the_patch_since_the_restore() {
    for restarts in [false, true] {
        let mut site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let backup = site.store.fork();
        correct(&tablet, 100, 200);
        spoil_uploads_of_adds(&tablet, || Delivery::ReplyCut(0), u32::MAX);
        tablet.try_sync(MINUTE).await.unwrap_err();
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        lose_store(&mut site, backup).await;
        patch(&site, "t/100", 300).await;
        tablet.link.heal();
        tablet.sync().await;
        assert_eq!(own(&tablet), set([300]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_was_sent_with_no_reply_undoes_no_write_of_a_snapshot() {
    for snapshot_deletes in [true, false] {
        leave_a_correction_unanswered(snapshot_deletes, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_an_earlier_open_sent_with_no_reply_undoes_no_write_of_a_snapshot() {
    leave_a_correction_unanswered(true, true).await;
}

async fn leave_a_correction_unanswered(snapshot_deletes: bool, restarts: bool) {
    let mut site = Site::new("share").await;
    let mut tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let snapshot = site.store.fork();
    correct(&tablet, 100, 200);
    spoil_uploads_of_adds(&tablet, || Delivery::ReplyCut(0), u32::MAX);
    tablet.try_sync(MINUTE).await.unwrap_err();
    if restarts {
        tablet = tablet.restart(|_, _| {});
    }

    site.go_back_to(snapshot).await;
    tokio::time::advance(5 * MINUTE).await;
    site.delete(&["t/100", "t/103"]).await;
    if !snapshot_deletes {
        site.upsert("r", [("t/100".into(), 300)]).await;
    }
    // This one is unanswered too, but follows the snapshot's delete.
    tablet.add([103]);
    tablet.link.intercept(|_| Delivery::RequestCut(0));
    tablet.try_sync(MINUTE).await.unwrap_err();
    accept_loss(&site).await;
    tablet.link.heal();
    tablet.sync().await;
    let right = set((!snapshot_deletes).then_some(300).into_iter().chain([103]));
    assert_eq!(own(&tablet), right, "the snapshot's writes are undone");
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_is_held_again_though_the_reply_to_its_upload_was_lost() {
    hold_and_lose_replies(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_is_held_again_though_the_store_was_lost_before_any_reply() {
    hold_and_lose_replies(u32::MAX).await;
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_capture_stays_held_though_its_tablet_has_heard_of_sharing_since() {
    for (is_confirmed, restarts) in [(false, false), (false, true), (true, false)] {
        let mut site = Site::new("share").await;
        let mut tablet = site.tablet().await;
        let backup = site.store.fork();
        site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        tablet.add([100]);
        let mut has_sent = false;
        tablet.link.intercept(move |request| {
            has_sent |= crate::link::carries_writes(request);
            let is_unheard = has_sent && request.uri().path().ends_with("/upload");
            if is_unheard { Delivery::ReplyCut(0) } else { Delivery::Passes }
        });
        tablet.try_sync(MINUTE).await.unwrap_err();
        site.call("PUT", "regions/r", json!({"captures": "share"})).await;
        if is_confirmed {
            tablet.link.heal();
        }
        assert_eq!(tablet.try_sync(MINUTE).await.is_ok(), is_confirmed);
        if restarts {
            tablet = tablet.restart(|_, _| {});
        }
        lose_store(&mut site, backup).await;
        tablet.link.heal();
        tablet.add([101]);
        tablet.sync().await;
        assert_eq!(promote(&site, &["t/101"]).await, 0, "a new capture is held");
        assert_eq!(promote(&site, &["t/100"]).await, 1, "{is_confirmed}, {restarts}");
    }
}

async fn hold_and_lose_replies(lost_replies: u32) {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    tablet.add([100]);
    spoil_uploads_of_adds(&tablet, || Delivery::ReplyCut(0), lost_replies);
    assert_eq!(tablet.try_sync(MINUTE).await.is_ok(), lost_replies == 1);
    lose_store(&mut site, backup).await;
    tablet.link.heal();
    tablet.sync().await;
    assert_eq!(promote(&site, &["t/100"]).await, 1, "it has the backup's mode");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_two_restores_lose_gets_only_the_patches_that_followed_its_first_upload() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100, 101]);
    tablet.sync().await;
    let first = site.store.fork();
    correct(&tablet, 100, 200);
    tablet.sync().await;
    correct(&tablet, 101, 201);
    lose_store(&mut site, first).await;
    patch(&site, "t/100", 300).await;
    patch(&site, "t/101", 301).await;
    let second = site.store.fork();
    tokio::time::advance(MINUTE).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([300, 201]));

    let tablet = tablet.restart(|_, _| {});
    lose_store(&mut site, second).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([300, 201]));
}

#[tokio::test(start_paused = true)]
async fn an_unsent_correction_beats_a_delete_from_between_two_lossy_restores() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    correct(&tablet, 100, 200);
    let first = site.store.fork();
    lose_store(&mut site, first).await;
    site.delete(&["t/100"]).await;
    let second = site.store.fork();
    lose_store(&mut site, second).await;
    assert_eq!((tablet.sync().await.overruled_writes, own(&tablet)), (0, set([200])));
}

#[tokio::test(start_paused = true)]
async fn a_second_loss_repeats_a_snapshots_write_over_no_later_write() {
    for snapshot_deletes in [true, false] {
        let mut site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let snapshot = site.store.fork();
        correct(&tablet, 100, 200);
        tablet.sync().await;
        site.go_back_to(snapshot).await;
        tokio::time::advance(5 * MINUTE).await;
        if snapshot_deletes {
            site.delete(&["t/100"]).await;
        } else {
            site.upsert("r", [("t/100".into(), 300)]).await;
        }
        accept_loss(&site).await;
        let backup = site.store.fork();
        tokio::time::advance(MINUTE).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set((!snapshot_deletes).then_some(300)));
        tablet.engine.delete(&["t/100"]).unwrap();
        if snapshot_deletes {
            tablet.try_add("100", 400).unwrap();
        }
        tablet.sync().await;

        lose_store(&mut site, backup).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set(snapshot_deletes.then_some(400)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resend_brings_back_no_capture_of_a_region_that_a_snapshot_has_deleted() {
    for mode in ["share", "hold"] {
        let mut site = Site::new(mode).await;
        site.insert("s", [0]).await;
        let tablet = site.tablet().await;
        let snapshot = site.store.fork();
        tablet.add([100, 101]);
        tablet.sync().await;
        correct(&tablet, 101, 201);
        tablet.sync().await;
        tablet.add([102]);

        site.go_back_to(snapshot).await;
        tokio::time::advance(5 * MINUTE).await;
        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        site.call("DELETE", "regions/r", Value::Null).await;
        accept_loss(&site).await;
        site.call("PUT", "regions/r", json!({"captures": mode})).await;
        site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
        tablet.sync().await;
        assert_eq!(own(&tablet), set([102]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_capture_that_is_resent_to_a_region_that_holds_is_held_until_it_is_promoted() {
    for (mode, days) in [("share", 0), ("hold", 0), ("share", 31)] {
        let mut site = Site::new(mode).await;
        let tablet = site.tablet().await;
        let backup = site.store.fork();
        for (mode, number) in [("share", 100), ("hold", 101), ("share", 102)] {
            site.call("PUT", "regions/r", json!({"captures": mode})).await;
            tablet.add([number]);
            tablet.sync().await;
        }
        tablet.add([103]);
        lose_store(&mut site, backup).await;
        site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        tokio::time::advance((1 + days * 24 * 60) * MINUTE).await;
        tablet.add([104]);

        let other = new_image(&tablet);
        tablet.sync().await;
        other.sync().await;
        assert_eq!((own(&tablet), own(&other)), (set(100..105), set([])), "{mode}, {days}");
        assert_eq!(site.feed("r").await, Vec::from_iter(100..105));
        assert_eq!(promote(&site, &["t/100", "t/102"]).await, 2);
        other.sync().await;
        assert_eq!(own(&other), set([100, 102]));
    }
}

#[tokio::test(start_paused = true)]
async fn no_token_shares_in_a_region_that_held_at_the_last_lossy_restore() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let (backup, lost) = (site.store.fork(), site.store.clone());
    site.go_back_to(backup).await;
    site.restore_after(lost).await;
    let version = patch(&site, "t/100", 300).await;
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    let backup = site.store.fork();
    lose_store(&mut site, backup).await;
    assert!(is_held_though_said_to_be_shared(&site, &tablet, Some(version)).await);
}

#[tokio::test(start_paused = true)]
async fn no_token_shares_in_a_region_that_was_set_to_hold_after_a_lossy_restore() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    lose_store(&mut site, backup).await;
    site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    let is_held = is_held_though_said_to_be_shared(&site, &tablet, None).await;
    assert!(is_held, "it is shared unreviewed");
}

/// Uploads a new capture as one that was shared before `version`.
async fn is_held_though_said_to_be_shared(
    site: &Site,
    tablet: &Tablet,
    version: Option<u64>,
) -> bool {
    let claim = v2::Resent { time: u64::MAX, version, were_shared: true, ..Default::default() };
    tell_of_resends(tablet, claim);
    tablet.add([101]);
    tablet.sync().await;
    promote(site, &["t/101"]).await == 1
}

fn tell_of_resends(tablet: &Tablet, resent: v2::Resent) {
    tablet.link.intercept(move |request| {
        if request.uri().path().ends_with("/upload") {
            let (head, frames) = request.body().split_at(sealed_len(request.body()).unwrap());
            let head = v2::UploadHead { resent: Some(resent.clone()), ..v2::open(head).unwrap() };
            *request.body_mut() = [&v2::seal(&head), frames].concat().into();
        }
        Delivery::Passes
    });
}

#[tokio::test(start_paused = true)]
async fn a_whole_restore_carries_a_resend_over_with_the_backups_patch_that_followed_it() {
    for is_written in [false, true] {
        let mut site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        let first = site.store.fork();
        correct(&tablet, 100, 200);
        tablet.sync().await;
        lose_store(&mut site, first).await;
        patch(&site, "t/100", 300).await;
        let (second, lost) = (site.store.fork(), site.store.clone());
        tablet.sync().await;

        site.go_back_to(second).await;
        if is_written {
            site.insert("r", [60]).await;
        }
        for _ in 0..2 {
            site.restore_after(lost.clone()).await;
            tablet.sync().await;
            assert_eq!(own(&tablet), set([300]), "the patch is undone: {is_written}");
        }
    }
}

/// How many slots the log of `r` has had.
async fn slots(site: &Site) -> u64 {
    let kept = site.store.list_with_delimiter(Some(&"regions/r/slots".into())).await.unwrap();
    kept.objects.iter().map(|it| it.location.filename().unwrap().parse().unwrap()).max().unwrap()
}

/// A slot waits for the store, so one for each open would take minutes.
#[tokio::test(start_paused = true)]
async fn the_writes_of_hundreds_of_opens_share_slots_at_first_and_after_a_lossy_restore() {
    for captures in ["hold", "share"] {
        let mut site = Site::new(captures).await;
        let mut tablet = site.tablet().await;
        tablet.add([99]);
        tablet.sync().await;
        let backup = site.store.fork();
        for number in 100..360 {
            tablet = tablet.restart(|_, _| {});
            tablet.add([number]);
            if number % 5 > 0 {
                tablet.engine.delete(&[format!("t/{number}")]).unwrap();
            }
        }
        let kept = set((100..360).step_by(5).chain([99]));
        for backup in [None, Some(backup)] {
            if let Some(backup) = backup {
                site.go_back_to(backup).await;
                accept_loss(&site).await;
            }
            let before = slots(&site).await;
            assert_eq!(tablet.sync().await.pending, 0);
            let taken = slots(&site).await - before;
            assert!((1..=26).contains(&taken), "{captures}: {taken} slots");
            assert!(set(site.feed("r").await).is_superset(&kept));
            assert_eq!(&tablet.found() & &set(99..360), kept);
        }
    }
}
