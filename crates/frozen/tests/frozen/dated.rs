//! A folder that has corrected its calendar, a store that has taken resends, and a closed cloud's wipe.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::dated::*;
use cellsync_frozen::story::id;

use super::DATED;
use crate::*;

fn link_to(cloud: &Cloud) -> Arc<dyn Transport> {
    Arc::new(Recorder::to(cloud.clone()))
}

#[tokio::test(start_paused = true)]
async fn a_folder_in_format_4_opens_whole_and_delivers_each_write_once() {
    let (dir, cloud) = (DATED.copy_of("tablet"), DATED.cloud("store").await);
    let has_format_4 = |bytes: &[u8]| bytes.windows(4).any(|tag| tag == b"CSD\x04");
    assert!(read_files(dir.path()).unwrap().values().any(|bytes| has_format_4(bytes)));
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let tablet = DATED.tablet(&dir, link_to(&cloud));
    assert_holds(&tablet, &on_tablet());
    sync(&tablet).await;
    assert_holds(&tablet, &on_tablet());
    assert_eq!(feed(&cloud).await, Vec::from_iter(KEPT.chain(RESENT).chain(BACKLOG)));

    let captures = json!({"ids": Vec::from_iter(feed(&cloud).await.into_iter().map(id))});
    cloud.call("POST /v1/regions/north/promote", captures).await.unwrap();
    assert_eq!(exported(&cloud, "north").await, on_tablet());
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_dated_add_loses_to_a_delete_from_before_the_time_that_its_calendar_showed() {
    let (dir, new_dir) = (DATED.copy_of("tablet"), tempfile::tempdir().unwrap());
    let cloud = DATED.cloud("store").await;
    assert!(DATED.path("store/dates/tablet").exists());
    let new_image =
        open_tablet(new_dir.path(), &DATED.token("tablet"), link_to(&cloud), 11).unwrap();
    let old_image = DATED.tablet(&dir, link_to(&cloud));
    tokio::time::sleep(Duration::from_hours(1)).await;
    let unsent = BACKLOG.end - 1;
    sync(&new_image).await;
    new_image.delete(&[id(unsent)]).unwrap();
    sync(&new_image).await;

    sync(&old_image).await;
    assert_eq!(old_image.status().overruled_writes, 1);
    assert_holds(&old_image, &(&on_tablet() - &BTreeSet::from([unsent])));
}

#[tokio::test(start_paused = true)]
async fn a_closed_clouds_wipe_outlasts_its_restore() {
    assert!(DATED.path("closed/revocations").exists());
    let cloud = DATED.cloud("closed").await;
    cloud.call("POST /v1/restore", json!({"accept_loss": true})).await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    let spare = open_tablet(dir.path(), &DATED.token("spare"), link_to(&cloud), 12).unwrap();
    spare.sync(SyncOptions::within(Duration::from_secs(60))).await.unwrap_err();
    assert!(spare.status().wiped);
}
