//! Files, conflicts, a reviewer's key and the note that confirms a rollback.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::id;
use cellsync_frozen::story::reviewed::*;
use cellsync_protocol::Kind;
use cellsync_protocol::v2::{self, UploadReply};
use cellsync_replica::Bundle;

use super::sync_2::replay;
use super::{RELEASE, REVIEWED};
use crate::*;

async fn cloud() -> Cloud {
    let [store, files] = ["store", "files"].map(|name| read_files(&REVIEWED.path(name)).unwrap());
    Cloud::start(store, tuning(), 8).await.unwrap().with_files(files).await.unwrap()
}

/// Whether each of a region's files is shared, by number. Each must be as it was saved.
async fn files_of(cloud: &Cloud, region: &str) -> Vec<(u64, bool)> {
    let route = format!("GET /v1/regions/{region}/files");
    let mut files = Vec::new();
    for listed in cloud.call(&route, json!({})).await.unwrap()["files"].as_array().unwrap() {
        let number =
            (SENT_PHOTO..=WANTED_MANUAL).find(|&n| listed["name"] == file_name(n)).unwrap();
        let bytes = cloud.fetch(&format!("{route}/{}", file_name(number)), "").await.unwrap();
        assert_eq!(bytes, file(number));
        files.push((number, listed["shared"] == true));
    }
    files.sort_unstable();
    files
}

async fn conflicts(cloud: &Cloud) -> Vec<Value> {
    let page = cloud.call("GET /v1/regions/north/conflicts", json!({})).await.unwrap();
    page["conflicts"].as_array().unwrap().iter().map(|it| it["id"].clone()).collect()
}

async fn assert_has_all_that_the_tablet_owed(cloud: &Cloud) {
    let photos = [SENT_PHOTO, PHOTO_TO_HOLD].map(|n| (n, false));
    let manuals = [CACHED_MANUAL, CUT_MANUAL, WANTED_MANUAL].map(|n| (n, true));
    assert_eq!(files_of(cloud, "north").await, [&photos[..], &manuals].concat());
    assert_eq!(files_of(cloud, "south").await, [(PHOTO_TO_SHARE, true)]);
    assert_eq!(conflicts(cloud).await, [LISTED, UNSENT].map(id));
    assert_eq!(feed(cloud).await, [LISTED, LISTED, UNSENT, UNSENT]);
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
}

fn conflicts_on(tablet: &Engine) -> Vec<(String, bool)> {
    tablet.status().conflicts.into_iter().map(|it| (it.id, it.has_lost)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_folder_opens_with_its_files_and_its_conflict() {
    let dir = REVIEWED.copy_of("tablet");
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let tablet = REVIEWED.tablet(&dir, unused_link());
    for n in SENT_PHOTO..=WANTED_MANUAL {
        let is_whole = ![CUT_MANUAL, WANTED_MANUAL].contains(&n);
        assert_eq!(tablet.file(&file_name(n)).unwrap(), is_whole.then(|| file(n)), "{n}");
    }
    let status = tablet.status();
    assert_eq!((status.pending, status.pending_files, status.wanted_files), (1, 2, 2));
    assert_eq!(conflicts_on(&tablet), [(id(LISTED), true)]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_sends_its_files_where_they_belong_resumes_a_download_and_finds_its_next_conflict()
{
    let (dir, cloud) = (REVIEWED.copy_of("tablet"), cloud().await);
    assert_eq!(conflicts(&cloud).await, [id(LISTED)]);
    let link = Arc::new(Recorder::to(cloud.clone()));
    let tablet = REVIEWED.tablet(&dir, link.clone());
    tablet.sync_files(SyncOptions::within(Duration::from_secs(600))).await.unwrap();
    assert_has_all_that_the_tablet_owed(&cloud).await;
    assert_eq!(conflicts_on(&tablet), [(id(LISTED), true), (id(UNSENT), false)]);
    for n in SENT_PHOTO..=WANTED_MANUAL {
        assert_eq!(tablet.file(&file_name(n)).unwrap(), Some(file(n)), "{n}");
    }
    let from_start = format!("{}?offset=0", file_name(CUT_MANUAL));
    assert!(!link.exchanges().iter().any(|it| it.path.contains(&from_start)), "it began again");
}

#[tokio::test(start_paused = true)]
async fn an_old_tablet_moves_its_files_and_asks_todays_cloud_for_its_conflicts() {
    let recording = REVIEWED.recording();
    let replies = recording.iter().flat_map(|exchange| messages(&exchange.reply_body));
    let mut replies = replies.filter(|message| Kind::UploadReplyV2.is_kind_of(message));
    assert!(replies.any(|it| v2::open::<UploadReply>(it).unwrap().conflicts.is_some()));
    let cloud = cloud().await;
    replay(REVIEWED, &cloud).await;
    assert_has_all_that_the_tablet_owed(&cloud).await;
}

#[tokio::test(start_paused = true)]
async fn a_capture_and_a_record_whose_keys_have_the_same_hash_are_both_found() {
    let dir = REVIEWED.copy_of("twinned");
    let tablet = open_tablet(dir.path(), &REVIEWED.token("twinned"), unused_link(), 7).unwrap();
    let hits = tablet.search(Search::new(&story::vector(0, DIM), 10)).unwrap().hits;
    assert_eq!(Vec::from_iter(hits.iter().map(|hit| &*hit.id)), TWINS);
}

#[tokio::test(start_paused = true)]
async fn the_store_knows_another_store_of_files_from_its_own() {
    let cloud = REVIEWED.cloud("store").await;
    let error = cloud.fetch("GET /v1/regions/north/files", "").await.unwrap_err();
    assert!(error.to_string().contains("other_file_store"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_reviewers_key_promotes_and_shares_and_deletes_nothing() {
    let (cloud, key) = (cloud().await, REVIEWED.text("reviewer.key"));
    for (route, body, status) in [
        ("promote", json!({"ids": [id(UNSENT)]}), 200),
        ("files/share", json!({"names": [file_name(SENT_PHOTO)]}), 200),
        ("changes", json!({"delete": [id(NORTH.start)]}), 403),
    ] {
        let request = http::Request::post(format!("/v1/regions/north/{route}"));
        let request = request.header("authorization", format!("Bearer {key}"));
        let reply = cloud.send(request.body(body.to_string().into()).unwrap()).await.unwrap();
        assert_eq!(reply.status(), status, "{route}: {reply:?}");
    }
    assert_eq!(exported(&cloud, "north").await, NORTH.chain([UNSENT]).collect());
}

#[tokio::test(start_paused = true)]
async fn a_rollback_and_the_note_that_confirms_it_are_published_again_from_the_log() {
    let store = REVIEWED.copy_of("store");
    for text in ["awaits_note", "ImportPublished"] {
        assert!(has_text(&store.path().join("regions/north/slots"), text), "{text}");
    }
    std::fs::remove_dir_all(store.path().join("published/north")).unwrap();
    assert_eq!(exported(&cloud_on(store.path()).await, "north").await, NORTH.collect());
}

#[test]
fn the_folders_have_the_optional_fields_that_0_5_0_added() {
    for field in
        ["latest_slot_ms", "dated_after_ms", "keeps_repeats", "tried_with", "enrolled_at_floor"]
    {
        assert!(has_text(&RELEASE.path(""), field), "{field}");
    }
    let bundle = std::fs::read(RELEASE.path("north.bundle")).unwrap();
    assert!(Bundle::open(bundle.into()).unwrap().origin().is_some());
}
