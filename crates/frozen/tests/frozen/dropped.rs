//! A folder whose ledger has forgotten some adds, as when an open couldn't read them.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::RELEASE;
use crate::*;

/// The ledger's runs of states: one add is deleted, one has ended, and 47 writes are live.
const STATES: [u8; 10] = [3, 1, 1, 4, 1, 1, 3, 47, 1, 0];
/// The same with the first five of those forgotten. The back office has deleted one, and the tablet another.
const WITH_DROPPED: [u8; 12] = [4, 1, 1, 4, 1, 1, 3, 5, 0, 42, 1, 0];

/// The frozen folder with those adds dropped, and the writes up to `expired` past their retention.
fn folder(expired: u8) -> TempDir {
    let dir = RELEASE.copy_of("tablet");
    for name in ["ledger.a", "ledger.b"] {
        let path = dir.path().join("captures/north").join(name);
        let bytes = std::fs::read(&path).unwrap();
        let old = &bytes[8..bytes.len() / 2 - 8];
        let at = old.windows(STATES.len()).position(|it| it == STATES).unwrap();
        let mut body = [&old[..at], &WITH_DROPPED, &old[at + STATES.len()..]].concat();
        *body.last_mut().unwrap() = expired;
        body.resize(body.len().next_multiple_of(8), 0);
        let (len, sum) = (body.len() as u32 + 16, xxh3_64_with_seed(&body, 1 << 56) | 3 << 62);
        let sealed = [&bytes[..4], &len.to_le_bytes(), &body, &sum.to_le_bytes()].concat();
        std::fs::write(path, sealed.repeat(2)).unwrap();
    }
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
