//! A lent tablet with its words and cursors, an updated backup, and a store that has gone back.

use cellsync::{Device, Found, SearchRequest};
use cellsync_frozen::Recorder;
use cellsync_frozen::story::lent::*;
use cellsync_frozen::story::{asset_code, id};

use super::LENT;
use crate::*;

fn tablet_of(cloud: &Cloud) -> (Engine, TempDir) {
    let dir = LENT.copy_of("tablet");
    (LENT.tablet(&dir, Arc::new(Recorder::to(cloud.clone()))), dir)
}

/// Syncs the frozen tablet, and checks that each of its writes has taken effect once.
async fn assert_syncs_whole(cloud: &Cloud, lost_upserts: &BTreeSet<u64>) {
    let (tablet, _dir) = tablet_of(cloud);
    sync(&tablet).await;
    assert_holds(&tablet, &(&after_sync() - lost_upserts));
    assert_eq!(feed(cloud).await, Vec::from_iter(HELD));
    assert_eq!(feed_of(cloud, "south").await, Vec::from_iter(SHARED.chain(BACKLOG)));
    assert_eq!(exported(cloud, "south").await, &south_after_sync() - lost_upserts);

    let held = json!({"ids": Vec::from_iter(HELD.map(id))});
    cloud.call("POST /v1/regions/north/promote", held).await.unwrap();
    let promoted = HELD.filter(|n| !DELETED.contains(n));
    assert_eq!(exported(cloud, "north").await, NORTH.chain(promoted).collect());
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
}

async fn is_closed(cloud: &Cloud) -> bool {
    let outcome = cloud.call("POST /v1/regions/north/changes", json!({"delete": ["absent"]})).await;
    outcome.is_err_and(|error| error.to_string().contains("restore_needed"))
}

#[tokio::test(start_paused = true)]
async fn a_lent_tablet_finds_each_record_by_its_words_as_it_opens_and_after_upkeep() {
    let dir = LENT.copy_of("tablet");
    assert!(read_files(dir.path()).unwrap().keys().any(|name| name.ends_with(".words")));
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let tablet = LENT.tablet(&dir, unused_link());
    assert_eq!(tablet.status().pending as usize, BACKLOG.count() + DELETED.len());
    for _ in 0..2 {
        assert_holds(&tablet, &on_tablet());
        for n in on_tablet() {
            let text = format!("munster {}", asset_code(n));
            assert_eq!(
                tablet.search(SearchRequest::default().text(&text)).unwrap().hits[0].id,
                id(n)
            );
        }
        while tablet.maintain().unwrap() {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_cursor_gives_the_next_page_unless_it_is_of_0_3() {
    let dir = LENT.copy_of("tablet");
    let tablet = LENT.tablet(&dir, unused_link());
    let first_pages: [Found; 3] = serde_json::from_str(&LENT.text("cursors.json")).unwrap();
    let ids = |found: &Found| BTreeSet::from_iter(found.hits.iter().map(|hit| hit.id.clone()));
    for (search, first) in paged_searches().into_iter().zip(&first_pages) {
        let two_pages = tablet.search(search.clone().k(2 * first.hits.len())).unwrap();
        let second = tablet.search(search.after(&first.next));
        if super::BUILD == "0.3.0" {
            assert!(second.is_err());
            continue;
        }
        let second = second.unwrap();
        assert_eq!(second.hits.len(), first.hits.len());
        assert_eq!(ids(&second), &ids(&two_pages) - &ids(first));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lent_tablet_delivers_its_writes_and_comes_back_to_its_held_captures() {
    assert_syncs_whole(&LENT.cloud("store").await, &BTreeSet::new()).await;
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_update_of_a_backup_resumes() {
    let (store, backup) = (LENT.copy_of("store"), LENT.copy_of("backup"));
    assert!(backup.path().join("unfinished-update").exists());
    store_at(&store).back_up(store_at(&backup), &|_| ()).await.unwrap();
    assert_syncs_whole(&restored_alone(&backup).await, &BTreeSet::new()).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_an_interrupted_update_is_restored_to_its_last_finished_one() {
    let backup = LENT.copy_of("backup");
    assert_eq!(store_at(&backup).verify().await.unwrap().faults, [""; 0]);
    let copy = TempDir::new().unwrap();
    store_at(&backup).back_up(store_at(&copy), &|_| ()).await.unwrap();
    let cloud = restored_alone(&copy).await;
    cloud.call("PUT /v1/devices/tablet", json!({"regions": ["north", "south"]})).await.unwrap();
    assert_syncs_whole(&cloud, &SOUTH_LATER.collect()).await;
}

/// A cloud on a `backup`, which is restored without the lost store.
async fn restored_alone(backup: &TempDir) -> Cloud {
    let restore = serde_json::from_value(json!({"accept_loss": true})).unwrap();
    store_at(backup).restore(restore).await.unwrap();
    cloud_on(backup.path()).await
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_gone_back_stays_closed_until_it_is_restored() {
    let cloud = LENT.cloud("closed").await;
    assert!(is_closed(&cloud).await);
    cloud.restore_after(read_files(&LENT.path("store")).unwrap()).await.unwrap();
    assert_syncs_whole(&cloud, &SOUTH.chain(SOUTH_LATER).collect()).await;
}

#[tokio::test(start_paused = true)]
async fn a_tablets_witnesses_close_a_store_that_has_gone_back() {
    let snapshot = LENT.copy_of("closed");
    std::fs::remove_file(snapshot.path().join("gone-back")).unwrap();
    let cloud = cloud_on(snapshot.path()).await;
    assert!(!is_closed(&cloud).await);
    let (tablet, _dir) = tablet_of(&cloud);
    tablet.sync(SyncOptions::within(Duration::from_secs(60))).await.unwrap_err();
    assert!(is_closed(&cloud).await);
}
