//! One lost object, or one slip of the operator, neither blocks a restore nor costs data in silence.

use cellsync_cloud::StoreAt;

use super::carrying::promoted;
use super::*;

async fn remove_last(store: &Cluster, folder: &str) {
    let (name, _) = store.stored(folder).await.pop_last().unwrap();
    store.objects.delete(&name.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_backup_has_every_region_whichever_slot_of_the_control_log_is_damaged() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    for region in ["north", "south"] {
        node.upsert(region, &["a"]).await;
    }
    for name in lost.stored("control/slots").await.into_keys() {
        let backup = lost.backup_by_command(&node).await;
        let reader = backup.start_idle().await;
        let sound = backup.stored("control").await[&name].clone();
        backup.objects.put(&name.as_str().into(), "damaged".into()).await.unwrap();
        let copy = backup.backup_by_command(&reader).await;
        copy.objects.put(&name.into(), sound.into()).await.unwrap();
        let restored = copy.start_idle().await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!((restored.region("north").await.1, restored.region("south").await.1), (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_or_a_floor_that_the_backup_has_lost_is_taken_from_the_lost_store() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start().await;
    node.upsert("north", &["a"]).await;
    wait(900).await;
    let backup = lost.backup_by_command(&node).await;
    lost.kill(&node);
    for folder in ["regions/north/checkpoints", "regions/north/floors"] {
        let copy = backup.backup();
        for name in copy.stored(folder).await.into_keys() {
            copy.objects.delete(&name.into()).await.unwrap();
        }
        let restored = copy.start_idle().await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(restored.get("/v1/verify").await["faults"], json!([]));
        assert_eq!(present(&restored, "a").await, "a");
    }
}

#[tokio::test(start_paused = true)]
async fn accepting_the_loss_of_a_published_slot_opens_the_cloud() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    node.region("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    node.region("north").await;
    node.upsert("north", &["lost"]).await;
    node.region("north").await;
    node.get("/v1/audit").await;
    for _ in 0..2 {
        remove_last(&cluster, "regions/north/slots").await;
    }
    assert_eq!(tablet.poll(&node, &Poll::default()).await, Err(503));

    let restored = node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert!(restored["faults"].to_string().contains("north has lost"), "{restored}");
    assert_eq!(present(&node, "a lost t%2F1").await, "a");
    node.upsert("north", &["b"]).await;
    tablet.capture(&node, 1).await;
    assert_eq!(present(&node, "a b lost t%2F1").await, "a b t%2F1");
    assert_eq!(node.get("/v1/audit").await.to_string().matches("change").count(), 3);
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_from_before_the_backups_own_restore_passes_for_no_whole_one() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.upsert("north", &["a"]).await;
    let second = first.backup_by_command(&node).await;
    let node = second.start_idle().await;
    restore(&node, &first, false).await.unwrap();
    let (backup, snapshot) = (second.backup_by_command(&node).await, second.backup());
    restore_accepting(&backup.start_idle().await, &first, "an earlier restore").await;

    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    second.put_back(&snapshot).await;
    node.region("north").await;
    restore_accepting(&node, &first, "an earlier restore").await;
}

#[tokio::test(start_paused = true)]
async fn a_drills_copy_is_not_restored_for_real() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    Tablet::enroll(&node, "t", "north").await;
    let copy = live.backup_by_command(&node).await.start_idle().await;
    copy.ok("POST /v1/restore", json!({"drill": true})).await;
    let refusal = restore(&copy, &live, true).await.unwrap_err().to_string();
    assert!(refusal.contains("a new copy"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_drill_refuses_a_live_store_whose_nodes_are_stopped() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    node.upsert("north", &["a"]).await;
    let snapshot = super::interrupted::in_folder(&live).await;
    Tablet::enroll(&node, "t", "north").await;
    node.node.leave().await.unwrap();
    let live = super::interrupted::in_folder(&live).await;
    let [live, snapshot] = [&live, &snapshot]
        .map(|it| StoreAt { location: it.path().to_str().unwrap(), instance_credentials: false });
    let drill = Restore { drill: true, accept_loss: true, ..Restore::default() };
    assert!(matches!(live.restore(drill).await, Err(Error::Conflict(_))));
    assert!(live.restore_after(snapshot, drill).await.unwrap_err().to_string().contains("swapped"));
}

#[tokio::test(start_paused = true)]
async fn captures_that_are_carried_into_an_old_backup_get_their_whole_retention() {
    let lost = Cluster::new(Tuning { retention: seconds(3600), ..Tuning::tiny() });
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let (tablet, backup) = (Tablet::enroll(&node, "t", "north").await, lost.backup());
    wait(5 * 3600).await;
    tablet.capture(&node, 1).await;
    Tablet::enroll(&node, "u", "north").await;

    let restored = backup.start().await;
    restored.upsert("north", &["b"]).await;
    restore(&restored, &lost, false).await.unwrap();
    wait(900).await;
    assert_eq!(restored.captured("north").await, ["t/1"]);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_past_a_capture_whose_promotion_is_undone_is_refused() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.hold("north").await;
    let (tablet, mut reads) = (Tablet::enroll(&node, "t", "north").await, Vec::new());
    let read_on = async |node: &Member| {
        let page = node.get("/v1/regions/north/captures").await;
        format!("GET /v1/regions/north/captures?after={}", page["next"].as_str().unwrap())
    };
    for seq in 1..=3 {
        tablet.capture(&node, seq).await;
        reads.push(read_on(&node).await);
    }
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    assert!(promoted(&node, "t/2").await);

    restore(&restored, &lost, false).await.unwrap();
    reads.push(read_on(&restored).await);
    for (read, status) in reads.iter().zip([200, 410, 410, 200]) {
        assert_eq!(restored.ask(read, Value::Null).await.0, status, "{read}");
    }
    assert!(promoted(&restored, "t/2").await);
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_lacks_an_upload_says_how_to_read_on() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    super::backups::write(&node, &tablet, 1).await;
    remove_last(&cluster, "uploads").await;
    tablet.capture(&node, 2).await;
    let node = cluster.start_idle().await;
    let (status, answer) = node.ask("GET /v1/regions/north/captures", Value::Null).await;
    assert!(status == 500 && answer.to_string().contains("skip=1"), "{answer}");
    assert_eq!(ids(&node.get("/v1/regions/north/captures?skip=1").await["captures"]), ["t/2"]);
}

#[tokio::test(start_paused = true)]
async fn no_update_succeeds_with_a_damaged_blob_of_a_superseded_version() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    node.upsert("north", &["a"]).await;
    let last = live.backup_by_command(&node).await;
    for round in 0..12 {
        node.upsert("north", &[&round.to_string()]).await;
        node.region("north").await;
    }
    for (name, sound) in live.stored("published/north/blobs").await {
        let (path, copy) = (name.as_str().into(), last.backup());
        live.objects.put(&path, vec![0; sound.len()].into()).await.unwrap();
        _ = node.node.back_up(copy.objects.clone()).await;
        assert_eq!(copy.start_idle().await.get("/v1/verify").await["faults"], json!([]), "{name}");
        live.objects.put(&path, sound.into()).await.unwrap();
    }
}
