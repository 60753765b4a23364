//! Backups of a store that is being written and collected, which may be killed and run again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cellsync_cloud::ImportPart;

use super::*;

/// How many of the newest records `write` keeps.
const KEPT: u64 = 5;

/// Adds the `seq`th record and capture, and deletes an older record.
pub async fn write(node: &Member, tablet: &Tablet, seq: u64) {
    let payload = json!("long enough for an object of uploads ".repeat(20) + &seq.to_string());
    let long = add_with("capture", &payload.to_string());
    let stream = 1 + (seq / 4) as u8;
    tablet.upload(node, &[], &[Tablet::frame((stream, seq), None, &[long])]).await;
    if seq.is_multiple_of(7) {
        let mut part = ImportPart::new();
        part.push("imported", "", &vector(&seq.to_string()));
        let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
        let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
        node.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;
    }
    let mut change = upserts(&[&seq.to_string()]);
    change["delete"] = json!([seq.wrapping_sub(KEPT).to_string()]);
    node.ok(CHANGE, change).await;
}

/// Checks that `copy` is sound, and has one whole version with the write `seq` or a later one.
pub async fn check(copy: &Cluster, seq: u64) {
    let node = copy.start_idle().await;
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    let numbers = super::random::records(&node).await.into_keys();
    let mut numbers = Vec::from_iter(numbers.filter_map(|id| id.parse::<u64>().ok()));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(numbers[0]..numbers[0] + KEPT));
    assert!(numbers[0] + KEPT > seq, "{numbers:?} lacks {seq}");
    assert!(!node.captured("north").await.is_empty());
}

pub fn slow_link(cluster: &Cluster, delay_ms: u64) -> Arc<Link> {
    let write_delay = Duration::from_millis(delay_ms).into();
    Arc::new(Link { objects: cluster.objects.clone(), write_delay, ..Link::default() })
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_races_collections_is_whole_however_often_it_is_killed() {
    let cluster = Cluster::new(Tuning::tiny());
    let (node, written) = (cluster.start().await, AtomicU64::new(0));
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let keep_writing = async {
        for seq in 1.. {
            write(&node, &tablet, seq).await;
            written.store(seq, Relaxed);
            wait(8).await;
        }
    };
    let back_up = async {
        wait(200).await;
        for (delay_ms, life_s) in [(100, 1), (300, 7), (500, 600), (700, 45), (900, 600)] {
            let (copy, seq) = (Cluster::new(Tuning::tiny()), written.load(Relaxed));
            let link = slow_link(&copy, delay_ms);
            let mut lives = [life_s, life_s, life_s, 600].map(seconds).into_iter();
            loop {
                let backup = node.node.back_up(link.clone());
                match tokio::time::timeout(lives.next().unwrap(), backup).await {
                    Ok(ended) => break ended.unwrap(),
                    Err(_) => wait(40).await,
                }
            }
            check(&copy, seq).await;
        }
    };
    tokio::select! {
        biased;
        () = back_up => {}
        () = keep_writing => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_killed_after_any_write_is_no_store_until_it_is_finished() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=8 {
        write(&node, &tablet, seq).await;
    }
    for writes in 1.. {
        let (from, copy) = (cluster.backup().start_idle().await, Cluster::new(Tuning::tiny()));
        let life = Duration::from_millis(100 * writes + 50);
        if tokio::time::timeout(life, from.node.back_up(slow_link(&copy, 100))).await.is_ok() {
            break;
        }
        let link = Link { objects: copy.backup().objects, ..Link::default() };
        // The writes of its claim also come before the first object, and after the last.
        let stored = copy.stored("").await;
        let has_begun = stored.keys().any(|name| !name.starts_with("claim/"));
        if stored.contains_key("unrestored-backup") && !stored.contains_key("unfinished-backup") {
            check(&copy.backup(), 8).await;
        } else if has_begun {
            assert!(copy.start_on(link).await.is_err());
        }
        write(&from, &tablet, 9).await;
        from.node.back_up(slow_link(&copy, 0)).await.unwrap();
        check(&copy, 9).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_a_checkpoint_though_each_that_it_listed_was_replaced_meanwhile() {
    let cluster = Cluster::new(Tuning { checkpoint_slots: 4, ..Tuning::tiny() });
    let (node, copy) = (cluster.start().await, Cluster::new(Tuning::tiny()));
    node.upsert("north", &["a"]).await;
    wait(600).await;
    assert!(!cluster.stored("regions/north/floors").await.is_empty());
    cluster.kill(&node);
    let (node, other) = (cluster.start_idle().await, cluster.start_idle().await);
    *node.link.slow_listing.lock() = Some(("regions/north/checkpoints", seconds(1)));
    let write = async {
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(40)).await;
            other.upsert("north", &["b"]).await;
        }
    };
    tokio::join!(node.node.back_up(slow_link(&copy, 0)), write).0.unwrap();
    assert_eq!(copy.start_idle().await.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_any_moment_in_a_regions_first_write_is_sound_and_is_restored() {
    for is_import in [false, true] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        Tablet::enroll(&node, "t", "north").await;
        let mut part = ImportPart::new();
        part.push("a", "", &vector("a"));
        let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
        let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
        *node.link.write_delay.lock() = Duration::from_millis(100);
        let write = match is_import {
            true => node.ok("POST /v1/regions/north/import", json!({"parts": [part]})),
            false => node.ok(CHANGE, upserts(&["a"])),
        };
        let (mut write, mut snapshots) = (std::pin::pin!(write), Vec::new());
        while tokio::time::timeout(Duration::from_millis(70), &mut write).await.is_err() {
            snapshots.push(cluster.backup());
        }
        for snapshot in snapshots {
            let copy = snapshot.backup().start_idle().await;
            assert_eq!(copy.get("/v1/verify").await["faults"], json!([]));
            restore(&copy, &cluster, false).await.unwrap();
            // The same moment, as the one at which a store was lost.
            restore(&snapshot.backup().start_idle().await, &snapshot, false).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_no_object_for_collected_while_its_store_is_away() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=8 {
        write(&node, &tablet, seq).await;
    }
    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    let no_bucket = "<Error><Code>NoSuchBucket</Code></Error>";
    for (folder, body) in [("blobs", "a proxy's page"), ("marks", ""), ("acknowledged", no_bucket)]
    {
        let copy = Cluster::new(Tuning::tiny());
        *node.link.false_404s.lock() = Some((2, folder, body));
        node.node.back_up(slow_link(&copy, 0)).await.unwrap();
        let names = async |store: &Cluster| {
            Vec::from_iter(store.stored("").await.into_keys().filter(|name| name.contains(folder)))
        };
        assert_eq!(names(&copy).await, names(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_stripes_of_slots_that_a_backup_lacks_are_erased() {
    for later_slots in [0, 1, 30] {
        let cluster = Cluster::new(Tuning::tiny());
        let node = cluster.start_idle().await;
        let long = |text: &str| json!({"upsert": [{"id": text, "vector": vector(text), "payload": text.repeat(580)}]});
        node.ok(CHANGE, long("kept")).await;
        let copy = cluster.backup();
        for _ in 0..later_slots {
            node.upsert("north", &["a"]).await;
        }
        node.ok(CHANGE, long("secrets")).await;
        for (name, stripe) in cluster.stored("regions/north/stripes").await {
            copy.objects.put(&name.into(), stripe.into()).await.unwrap();
        }
        assert!(copy.has_stored("secrets").await);
        let node = copy.start().await;
        for _ in 0..40 {
            wait(30).await;
            assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
        }
        assert!(!copy.has_stored("secrets").await, "{later_slots}");
        assert_eq!(present(&node, "kept").await, "kept");
    }
}
