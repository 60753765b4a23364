//! A store whose logs have been collected.

use cellsync_frozen::story::asset_code;
use cellsync_frozen::story::collected::*;

use super::COLLECTED;
use crate::*;

#[tokio::test(start_paused = true)]
async fn a_collected_store_has_its_records() {
    let cloud = COLLECTED.cloud("store").await;
    assert_eq!(exported(&cloud, "north").await, KEPT.collect());
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_repair_takes_lost_floors_from_their_copies_and_brings_back_nothing_erased() {
    let (store, backup) = (COLLECTED.copy_of("store"), COLLECTED.copy_of("backup"));
    let floors = store.path().join("regions/north/floors");
    let before = read_files(&floors).unwrap();
    std::fs::remove_dir_all(&floors).unwrap();
    let report = store_at(&store).repair_from(store_at(&backup)).await.unwrap();
    assert_eq!(report, ["found: the stored object regions/north lacks slot 1"]);
    assert_eq!(read_files(&floors).unwrap(), before);
    assert!(has_text(backup.path(), &asset_code(ERASED)));
    assert!(!has_text(store.path(), &asset_code(ERASED)));
}
