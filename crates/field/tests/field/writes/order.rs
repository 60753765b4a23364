//! One name's writes take effect in the order in which they were made, whatever its folders' calendars say.

mod conflicts;
mod dates;

use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::advance;

use super::*;
use crate::link::Delivery;

#[tokio::test(start_paused = true)]
async fn a_found_tablets_old_writes_lose_to_those_of_its_replacement() {
    let site = Site::new("share").await;
    let lost = site.tablet().await;
    lost.add([100]);
    lost.sync().await;
    let lost = lost.restart(|_, _| {});
    lost.engine.delete(&["t/100"]).unwrap();
    lost.add([101, 102]);
    advance(SECOND).await;

    let spare = new_image(&lost);
    spare.try_add("100", 200).and_then(|_| spare.try_add("101", 201)).unwrap();
    spare.engine.delete(&["t/101"]).unwrap();
    spare.sync().await;
    let found = lost.restart(|_, _| {});
    assert_eq!(found.sync().await.overruled_writes, 2);
    assert_eq!(own(&found), set([200, 102]));
}

#[tokio::test(start_paused = true)]
async fn a_delete_beats_an_earlier_folders_add_whichever_calendar_was_wrong() {
    const FLAT: i64 = -500_000;
    // The hours by which the calendar is ahead at the add, at the delete and at the sync.
    let calendars = [[0, -1, -1], [5, 0, 0], [0, FLAT, FLAT], [0, FLAT, 0], [0, -48, 0]];
    let rebooted = calendars.into_iter().flat_map(|it| [(false, it, true), (true, it, true)]);
    for (is_backup, hours, reboots) in rebooted.chain([(false, [0, -48, 0], false)]) {
        let site = Site::new("share").await;
        let first = site.tablet().await;
        first.add([99]);
        first.sync().await;
        let second = if is_backup { first.copy(1) } else { new_image(&first) };
        advance(MINUTE).await;
        let first = with_calendar(first, hours[0]);
        first.add([100]);
        first.sync().await;
        advance(MINUTE).await;

        let second = dates::reopen(second, hours[1] * 3600, reboots);
        second.engine.delete(&["t/100"]).unwrap();
        let second = dates::reopen(second, hours[2] * 3600, reboots);
        assert_eq!(second.sync().await.overruled_writes, 0, "{is_backup}, {hours:?}");
        assert_eq!(own(&second), set([99]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_the_cloud_that_loses_nothing_stops_no_lift() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let backup = with_calendar(tablet.copy(1), -9000);
    advance(MINUTE).await;
    tablet.add([100]);
    tablet.sync().await;
    let lost = site.store.clone();
    site.go_back_to(lost.fork()).await;
    site.restore_after(lost).await;

    backup.engine.delete(&["t/100"]).unwrap();
    let backup = with_calendar(backup, -9000);
    backup.sync().await;
    assert!(own(&backup).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_poll_of_one_write_region_does_not_stand_in_for_a_survey_of_two() {
    let site = Site::new("share").await;
    site.insert("s", [50]).await;
    let first = with_calendar(site.tablet().await, 5);
    first.add([100]);
    first.sync().await;
    let token = site.token("t", &["s", "r"]).await;
    let options = cellsync::Options { token: Some(token), ..first.options };
    let tablet = Tablet::on(MemoryDisk::new(7), first.link, options);

    // The delete is made during the first download, and waits until both regions are there.
    let mut engine = Some(tablet.engine.clone());
    tablet.link.intercept(move |request| {
        let path = request.uri().path();
        if path.ends_with("/upload") {
            return if engine.is_some() { Delivery::Passes } else { Delivery::Ignored };
        }
        engine.take_if(|_| !path.ends_with("/poll")).inspect(|it| it.delete(&["t/100"]).unwrap());
        Delivery::Passes
    });
    _ = tokio::time::timeout(MINUTE, tablet.engine.download_forever()).await;
    tablet.link.heal();
    tablet.sync().await;
    assert!(own(&tablet).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_survey_that_lacks_a_damaged_log_takes_back_no_confirmation() {
    let mut site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100, 101]);
    tablet.sync().await;
    let slots = site.store.list_with_delimiter(Some(&"regions/r/slots".into())).await.unwrap();
    let last = slots.objects.into_iter().map(|it| it.location).max().unwrap();
    let mut damaged = site.store.get(&last).await.unwrap().bytes().await.unwrap().to_vec();
    damaged[30] ^= 1;
    site.store.put(&last, damaged.into()).await.unwrap();
    site.restart_node().await;

    advance(61 * MINUTE).await;
    _ = tablet.try_sync(MINUTE).await;
    assert_eq!(tablet.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_survey_that_lacks_a_damaged_log_still_lifts_a_flat_batterys_delete() {
    let mut site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    advance(MINUTE).await;
    let slots = site.store.list_with_delimiter(Some(&"regions/r/slots".into())).await.unwrap();
    let last = slots.objects.into_iter().map(|it| it.location).max().unwrap();
    let sound = site.store.get(&last).await.unwrap().bytes().await.unwrap();
    let mut damaged = sound.to_vec();
    damaged[sound.len() / 8] ^= 1;
    site.store.put(&last, damaged.into()).await.unwrap();
    site.restart_node().await;

    let tablet = with_calendar(new_image(&first), -9000);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_sync(MINUTE).await.unwrap_err();
    site.store.put(&last, sound.into()).await.unwrap();
    site.restart_node().await;
    tablet.sync().await;
    assert!(own(&tablet).is_empty());
}
