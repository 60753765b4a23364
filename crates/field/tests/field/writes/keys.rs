//! A key is free only where the tablet knows that it is.

use cellsync::ErrorKind;
use cellsync_host::Disk;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_key_stays_taken_once_the_back_office_has_written_its_record() {
    for mode in ["share", "hold"] {
        let site = Site::new(mode).await;
        let tablet = site.tablet().await;
        tablet.add([100, 101]);
        tablet.sync().await;
        site.upsert("r", [("t/100".into(), 100), ("t/101".into(), 201)]).await;
        tablet.sync().await;

        tablet.add([100]);
        assert_eq!(tablet.try_add("101", 101).unwrap_err().kind(), ErrorKind::Conflict);
        tablet.try_add("101", 201).unwrap();
        tablet.sync().await;
        assert_eq!((site.feed("r").await, own(&tablet)), (vec![100, 101], set([100, 201])));
    }
}

#[tokio::test(start_paused = true)]
async fn the_back_offices_record_keeps_its_key_on_a_tablet_that_has_lost_its_index() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.upsert("r", [100, 101, 102].map(|key| (format!("t/{key}"), key + 100))).await;
    tablet.sync().await;
    site.delete(&["t/102"]).await;
    tablet.sync().await;
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap());

    // The first is a retry, which would be fed twice and would undo the correction.
    for key in [100, 101] {
        assert_eq!(tablet.try_add(&key.to_string(), key).unwrap_err().kind(), ErrorKind::Conflict);
    }
    tablet.add([102]);
    tablet.sync().await;
    assert_eq!((site.feed("r").await, own(&tablet)), (vec![100, 102], set([102, 200, 201])));
}

#[tokio::test(start_paused = true)]
async fn a_restored_folder_knows_a_later_correction_for_a_retry() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let backup = tablet.copy(1);
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.try_add("100", 200).unwrap();
    tablet.sync().await;

    backup.sync().await;
    backup.try_add("100", 200).unwrap();
    assert_eq!(backup.try_add("100", 100).unwrap_err().kind(), ErrorKind::Conflict);
    backup.sync().await;
    assert_eq!(site.feed("r").await, [100, 200]);
}

#[tokio::test(start_paused = true)]
async fn a_patched_capture_may_be_added_again_as_it_was_or_as_it_is() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let patch = json!({"patch": [{"id": "t/100", "payload": 200}]});
    site.call("POST", "regions/r/changes", patch).await;
    tablet.sync().await;
    for payload in ["100", "200"] {
        let vector = vector(100, site.dim);
        tablet.engine.add(&[cellsync::Capture::new(&vector).key("100").payload(payload)]).unwrap();
    }
    assert_eq!((tablet.engine.status().pending, own(&tablet)), (0, set([200])));
}

#[tokio::test(start_paused = true)]
async fn a_key_whose_downloaded_record_is_lost_waits_for_a_sync_or_a_delete() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100, 101]);
    first.sync().await;
    let tablet = new_image(&first);
    tablet.sync().await;
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap());

    assert!(tablet.try_add("100", 100).unwrap_err().to_string().contains("only a sync can tell"));
    tablet.engine.delete(&["t/101"]).unwrap();
    tablet.try_add("101", 201).unwrap();
    tablet.add([102]);
    tablet.sync().await;
    tablet.add([100]);
    tablet.sync().await;
    assert_eq!(site.feed("r").await, [100, 101, 201, 102]);
}

#[tokio::test(start_paused = true)]
async fn a_seeded_image_does_not_guess_whether_it_writes_to_its_second_region() {
    let site = Site::new("share").await;
    site.insert("s", [50]).await;
    let first = site.tablet().await;
    first.add([100, 101]);
    first.sync().await;
    let token = site.token("t", &["s", "r"]).await;
    let options = cellsync::Options { token: Some(token), ..first.options };
    let tablet = Tablet::on(MemoryDisk::new(7), first.link, options);
    for region in ["s", "r"] {
        tablet.engine.seed(&bundle(&site, region).await).await.unwrap();
    }

    for refusal in [tablet.try_add("100", 100).map(drop), tablet.engine.delete(&["t/101"])] {
        assert!(refusal.unwrap_err().to_string().contains("only a sync can tell"));
    }
    tablet.add([102]);
    tablet.sync().await;
    tablet.add([100]);
    tablet.engine.delete(&["t/101"]).unwrap();
    tablet.sync().await;
    assert_eq!((site.feed("s").await, own(&tablet)), (vec![102], set([100, 102])));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_two_regions_have_takes_a_retry_of_either_capture_and_nothing_else() {
    let site = Site::new("share").await;
    site.call("PUT", "regions/s", json!({"captures": "share"})).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    site.call("PUT", "devices/t", json!({"regions": ["r", "s"]})).await;
    tablet.sync().await;

    tablet.try_add("100", 100).and_then(|_| tablet.try_add("100", 200)).unwrap();
    assert_eq!(tablet.try_add("100", 300).unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(tablet.engine.status().pending, 0);
}
