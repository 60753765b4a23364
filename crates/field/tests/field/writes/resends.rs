//! A write that a restore has lost counts, when it is sent again, as it did at first.

use super::*;

async fn accept_loss(site: &Site) {
    site.call("POST", "restore", json!({"accept_loss": true})).await;
}

async fn patch(site: &Site, id: &str, payload: u64) -> u64 {
    let patch = json!({"patch": [{"id": id, "payload": payload}]});
    site.call("POST", "regions/r/changes", patch).await["version"].as_u64().unwrap()
}

fn correct(tablet: &Tablet, key: u64, number: u64) {
    tablet.engine.delete(&[format!("t/{key}")]).unwrap();
    tablet.try_add(&key.to_string(), number).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_resent_correction_gets_the_patches_that_have_been_made_since_the_restore() {
    for later_slots in [0, 70] {
        let mut site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.sync().await;
        patch(&site, "t/102", 302).await;
        let backup = site.store.fork();
        (100..103).for_each(|key| correct(&tablet, key, key + 100));
        tablet.sync().await;
        tokio::time::advance(MINUTE).await;
        site.go_back_to(backup).await;
        accept_loss(&site).await;
        let version = patch(&site, "t/100", 300).await;
        patch(&site, "t/101", 301).await;
        site.call("POST", "regions/r/rollback", json!({"version": version})).await;
        for number in 0..later_slots {
            site.insert("r", [number]).await;
        }

        assert_eq!((tablet.sync().await.overruled_writes, own(&tablet)), (0, set([300, 201, 202])));
        let record = site.call("GET", "regions/r/records/t%2F100", Value::Null).await;
        assert_eq!(
            serde_json::from_value::<Vec<f32>>(record["vector"].clone()).unwrap(),
            vector(200, 8)
        );
        correct(&tablet, 100, 400);
        tablet.sync().await;
        assert_eq!(own(&tablet), set([400, 201, 202]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_can_be_repeated_in_a_region_that_began_after_the_backup() {
    let mut site = Site::new("share").await;
    let token = Some(site.token("u", &["later"]).await);
    let Tablet { link, options, .. } = site.tablet().await;
    let tablet = Tablet::on(MemoryDisk::new(7), link, cellsync::Options { token, ..options });
    let backup = site.store.fork();
    tablet.add([100, 101]);
    tablet.sync().await;
    tokio::time::advance(MINUTE).await;
    site.go_back_to(backup).await;
    accept_loss(&site).await;
    site.call("POST", "regions/later/changes", json!({"delete": ["u/100"]})).await;
    tablet.sync().await;
    assert_eq!((own(&tablet), site.feed("later").await), (set([101]), vec![100, 101]));
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_held_is_held_again_though_the_backups_region_shares() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let backup = site.store.fork();
    for (mode, number) in [("share", 100), ("hold", 101), ("share", 102), ("hold", 103)] {
        site.call("PUT", "regions/r", json!({"captures": mode})).await;
        tablet.add([number]);
        tablet.sync().await;
    }
    tablet.add([104]);
    let tablet = tablet.restart(|_, _| {});
    tokio::time::advance(MINUTE).await;
    site.go_back_to(backup).await;
    accept_loss(&site).await;

    let other = new_image(&tablet);
    tablet.sync().await;
    other.sync().await;
    assert_eq!((own(&tablet), own(&other)), (set(100..105), set([100, 102, 104])));
    assert_eq!(promote(&site, &["t/101", "t/103"]).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_resend_undoes_a_snapshots_writes_only_if_it_had_come_after_them() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([102]);
    tablet.sync().await;
    correct(&tablet, 102, 202);
    tokio::time::advance(MINUTE).await;
    site.delete(&["t/102"]).await;
    let snapshot = site.store.fork();
    tablet.add([100, 101]);
    tablet.sync().await;
    tablet.add([103]);
    let tablet = tablet.restart(|_, _| {});

    site.go_back_to(snapshot).await;
    tokio::time::advance(5 * MINUTE).await;
    site.delete(&["t/100", "t/103"]).await;
    site.upsert("r", [("t/101".into(), 201)]).await;
    accept_loss(&site).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([201, 202, 103]));
}
