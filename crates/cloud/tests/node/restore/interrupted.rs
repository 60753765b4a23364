//! A restore that is killed at each of its writes in turn, beside a node that goes on running.

use cellsync_cloud::StoreAt;

use super::random::restore_until_killed;
use super::*;

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_beside_a_node_on_a_snapshot_is_finished_by_the_next() {
    assert_next_restore_finishes(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_beside_a_node_on_a_copy_is_finished_by_the_next() {
    assert_next_restore_finishes(false).await;
}

#[tokio::test(start_paused = true)]
async fn the_command_finishes_a_restore_whose_first_control_slot_a_running_node_has_taken() {
    let lost = Cluster::new(Tuning::default());
    let old = lost.start_idle().await;
    old.upsert("north", &["a"]).await;
    Tablet::enroll(&old, "t", "north").await;
    let snapshot = lost.backup();
    Tablet::enroll(&old, "newer", "north").await;
    let slots = snapshot.stored("control/slots").await.len();
    for writes in 0.. {
        let cluster = snapshot.backup();
        let node = cluster.start_idle().await;
        assert!(!restore_until_killed(&cluster, &lost, writes).await);
        if cluster.stored("control/slots").await.len() > slots {
            is_taken(&node, "DELETE /v1/devices/t", Value::Null).await;
            let folders = [in_folder(&cluster).await, in_folder(&lost).await];
            let [store, lost] = folders.each_ref().map(|folder| StoreAt {
                location: folder.path().to_str().unwrap(),
                instance_credentials: false,
            });
            tokio::time::resume();
            store.restore_after(lost, Restore::default()).await.unwrap();
            return assert_eq!(store.verify().await.unwrap().faults, [""; 0]);
        }
    }
}

pub async fn in_folder(cluster: &Cluster) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in cluster.stored("").await {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }
    folder
}

/// Whether a request succeeds. It may only be refused, in words that name the way out.
pub async fn is_taken(node: &Member, line: &str, body: Value) -> bool {
    let (status, answer) = node.ask(line, body).await;
    let names_restore = status >= 500 && answer.to_string().contains("cellsync restore");
    assert!(status < 300 || names_restore, "{line}: {status} {answer}");
    status < 300
}

async fn assert_next_restore_finishes(is_snapshot: bool) {
    let lost = Cluster::new(Tuning::default());
    let old = lost.start_idle().await;
    old.upsert("north", &["a", "b"]).await;
    let tablet = Tablet::enroll(&old, "t", "north").await;
    let stolen = Tablet::enroll(&old, "stolen", "north").await;
    let retired = Tablet::enroll(&old, "retired", "north").await;
    let backup = if is_snapshot { lost.backup() } else { lost.backup_by_command(&old).await };
    tablet.capture(&old, 1).await;
    old.ok(CHANGE, json!({"delete": ["a"]})).await;
    tablet.capture(&old, 2).await;
    old.ok("DELETE /v1/devices/stolen", Value::Null).await;
    let newer = Tablet::enroll(&old, "newer", "north").await;

    for writes in 0.. {
        let cluster = backup.backup();
        let node = cluster.start().await;
        assert_eq!(present(&node, "a b").await, "a b");
        let has_ended = restore_until_killed(&cluster, &lost, writes).await;
        let mut expected = vec!["b", "t%2F1", "t%2F2"];
        for id in ["c", "d", "e"] {
            expected.extend(is_taken(&node, CHANGE, upserts(&[id])).await.then_some(id));
            is_taken(&node, "GET /v1/regions/north", Value::Null).await;
        }
        let is_retired = is_taken(&node, "DELETE /v1/devices/retired", Value::Null).await;
        wait(70).await;
        is_taken(&node, "GET /v1/devices/t", Value::Null).await;

        restore(&node, &lost, false).await.unwrap();
        let other = cluster.start_idle().await;
        for node in [&node, &other] {
            let found = present(node, "a b t%2F1 t%2F2 c d e").await;
            assert_eq!(found, expected.join(" "), "{writes} writes");
            assert_eq!(node.captured("north").await, ["t/1", "t/2"]);
            let works = async |it: &Tablet| it.poll(node, &Poll::default()).await.is_ok();
            assert!(works(&newer).await && !works(&stolen).await, "{writes} writes");
            assert!(!(is_retired && works(&retired).await), "{writes} writes");
        }
        tablet.capture(&node, 3).await;
        assert_eq!(node.get("/v1/verify").await["faults"], json!([]), "{writes}");
        cluster.kill(&node);
        if has_ended {
            break;
        }
    }
}
