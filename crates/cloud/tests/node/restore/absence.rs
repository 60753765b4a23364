//! An object that is missing, or can't be read, never passes for one that was never there.

use super::backups::write;
use super::*;

/// Removes `count` slots of `log` that come just before its last, and returns them.
async fn make_gap(cluster: &Cluster, log: &str, count: usize) -> Vec<(String, bytes::Bytes)> {
    let slots = cluster.stored(&format!("{log}/slots")).await;
    let removed = Vec::from_iter(slots.into_iter().rev().skip(1).take(count));
    for (name, _) in &removed {
        cluster.objects.delete(&name.as_str().into()).await.unwrap();
    }
    removed
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_the_control_log_undoes_no_later_revocation() {
    let cluster = Cluster::new(Tuning::default());
    let (node, behind) = (cluster.start_idle().await, cluster.start_idle().await);
    let stolen = Tablet::enroll(&node, "stolen", "north").await;
    stolen.poll(&behind, &Poll::default()).await.unwrap();
    Tablet::enroll(&node, "other", "north").await;
    node.ok("DELETE /v1/devices/stolen", Value::Null).await;
    make_gap(&cluster, "control", 1).await;

    assert!(stolen.poll(&behind, &Poll::default()).await.is_err());
    let refusal = cluster.start_on(cluster.link()).await.err().unwrap().to_string();
    assert!(refusal.contains("lacks slot"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn no_write_is_confirmed_into_a_gap_in_a_regions_log() {
    for (is_new, width) in [(false, 1), (true, 1), (true, 3)] {
        let cluster = Cluster::new(Tuning::default());
        let (node, behind) = (cluster.start_idle().await, cluster.start_idle().await);
        let (tablet, late) =
            (Tablet::enroll(&node, "t", "north").await, Tablet::enroll(&node, "u", "north").await);
        cluster.set_reachable(&node, false);
        cluster.set_reachable(&behind, false);
        late.capture(&behind, 1).await;
        for seq in 0..=width {
            tablet.capture(&node, 1 + seq as u64).await;
        }
        let removed = make_gap(&cluster, "regions/north", width).await;

        let asked = if is_new { cluster.start_idle().await } else { behind };
        let before = cluster.stored("regions/north/slots").await;
        assert_eq!(asked.ask(CHANGE, upserts(&["a"])).await.0, 500);
        assert_eq!(asked.ask("GET /v1/regions/north/captures", Value::Null).await.0, 500);
        assert!(cluster.stored("regions/north/slots").await == before);
        for (name, bytes) in removed {
            cluster.objects.put(&name.into(), bytes.into()).await.unwrap();
        }
        late.capture(&asked, 2).await;
        assert_eq!(asked.captured("north").await.len(), width + 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_of_the_lost_audit_hides_no_lost_revocation() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    Tablet::enroll(&node, "stolen", "north").await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    node.ok("DELETE /v1/devices/stolen", Value::Null).await;
    node.get("/v1/audit").await;
    let (last, _) = lost.stored("control/slots").await.pop_last().unwrap();
    lost.objects.delete(&last.into()).await.unwrap();

    let link = Link { false_404s: Some((1, "audit/", "NoSuchBucket")).into(), ..lost.link() };
    let outcome = restored.node.restore_after(std::sync::Arc::new(link), Restore::default()).await;
    assert!(outcome.is_err(), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn no_backup_succeeds_without_an_upload_that_its_log_names() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.hold("north").await;
    let (updated, first) = (cluster.backup_by_command(&node).await, Cluster::new(Tuning::tiny()));
    write(&node, &tablet, 1).await;
    let (upload, _) = cluster.stored("uploads").await.pop_last().unwrap();
    cluster.objects.delete(&upload.as_str().into()).await.unwrap();
    for copy in [updated, first] {
        let failure = node.node.back_up(copy.objects.clone()).await.unwrap_err().to_string();
        assert!(failure.contains(&upload), "{failure}");
    }
}
