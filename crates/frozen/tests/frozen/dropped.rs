//! A folder whose ledger has forgotten some adds, as when an open couldn't read them.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;

use super::RELEASE;
use crate::*;

/// The frozen folder with five adds dropped, and the writes up to `expired` past their retention.
fn folder(expired: u8) -> TempDir {
    let (dir, mut files) = (TempDir::new().unwrap(), read_files(&RELEASE.path("tablet")).unwrap());
    upgraded::drop_adds(&mut files, expired);
    write_files(dir.path(), &files).unwrap();
    dir
}

#[tokio::test(start_paused = true)]
async fn dropped_captures_that_had_arrived_are_found_again_and_not_sent_twice() {
    let (dir, cloud) = (folder(0), RELEASE.cloud("store").await);
    for _ in 0..2 {
        let tablet = RELEASE.tablet(&dir, Arc::new(Recorder::to(cloud.clone())));
        sync(&tablet).await;
        assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
        assert_holds(&tablet, &after_sync());
    }
}

#[tokio::test(start_paused = true)]
async fn verify_names_a_folder_whose_captures_may_have_been_dropped_long_ago() {
    let dir = folder(49);
    for _ in 0..2 {
        let faults = Device::verify(&dir).unwrap();
        assert!(matches!(&faults[..], [it] if it.contains("forgotten 5 captures")), "{faults:?}");
        drop(RELEASE.tablet(&dir, unused_link()));
    }
}

#[tokio::test(start_paused = true)]
async fn captures_that_were_forgotten_long_ago_and_had_arrived_are_not_sent_twice() {
    let (dir, cloud) = (folder(49), RELEASE.cloud("store").await);
    for _ in 0..2 {
        sync(&RELEASE.tablet(&dir, Arc::new(Recorder::to(cloud.clone())))).await;
        assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
    }
}
