//! What only releases before 0.2.0 left: codes with no fingerprint, and nodes that are too old
//! to run beside.

use cellsync::Capture;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;

use crate::*;

#[tokio::test(start_paused = true)]
async fn a_multiple_of_a_record_that_an_earlier_release_coded_is_a_conflict() {
    add_a_multiple(Release("c35b7ec")).await;
}

#[tokio::test(start_paused = true)]
async fn a_multiple_of_a_record_that_the_first_release_coded_is_a_conflict() {
    add_a_multiple(Release("0.1.0")).await;
}

async fn add_a_multiple(release: Release) {
    let (dir, cloud) = (tempfile::tempdir().unwrap(), release.cloud("store").await);
    let reimaged = release.tablet(&dir, Arc::new(Recorder::to(cloud)));
    sync(&reimaged).await;
    let (id, payload) = (id(PROMOTED), payload(PROMOTED).to_string());
    let double = Vec::from_iter(vector(PROMOTED, DIM).iter().map(|value| 2.0 * value));
    let capture = Capture::new(&double).key(id.split_once('/').unwrap().1).payload(&payload);
    let is_dropped = reimaged.add(&[capture]).is_ok() && reimaged.status().pending == 0;
    assert!(!is_dropped, "it is taken for a retry");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_beats_only_every_two_minutes_stops_a_restore() {
    let release = Release("c35b7ec/recovery");
    let (backup, lost) = (release.copy_of("backup"), release.copy_of("lost"));
    let heartbeat = backup.path().join("nodes").read_dir().unwrap().next().unwrap().unwrap().path();
    // However slow this machine is, it has only just been written.
    let later =
        heartbeat.metadata().unwrap().modified().unwrap() + std::time::Duration::from_hours(1);
    std::fs::File::open(&heartbeat).unwrap().set_modified(later).unwrap();
    let [backup, lost] = [&backup, &lost].map(store_at);
    let beat = async {
        tokio::time::sleep(std::time::Duration::from_secs(120)).await;
        let new = heartbeat.with_file_name("../beat");
        std::fs::copy(&heartbeat, &new).and_then(|_| std::fs::rename(&new, &heartbeat)).unwrap();
    };
    let (outcome, ()) = tokio::join!(biased; backup.restore_after(lost, Default::default()), beat);
    assert!(outcome.unwrap_err().to_string().contains("https://cloud.example"));
}
