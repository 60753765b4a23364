//! Who may read a file, and what the office can do with it.

use cellsync_cloud::api::{FilePage, MAX_FILE_BYTES};
use cellsync_protocol::files::PieceHead;
use object_store::ObjectStoreExt;

use super::*;

#[tokio::test(start_paused = true)]
async fn an_upload_is_for_the_office_alone_until_it_is_shared_unless_its_region_shares() {
    for mode in ["hold", "share"] {
        let (site, store) = site_with_files(mode).await;
        site.insert("s", 50..60).await;
        let (tablet, other) = (site.tablet().await, site.other_tablet("u", &["s", "r"]).await);
        let name = tablet.engine.put_file(b"a fault").unwrap();
        let unknown = name_of(b"never sent");
        assert_eq!(site.share("r", &[&name]).await, json!({"shared": [], "missing": [name]}));
        tablet.sync_files().await;
        assert_eq!(site.file("r", &name).await.unwrap(), b"a fault");
        assert_eq!(other.fetch(&name).await.is_some(), mode == "share");
        for _ in 0..2 {
            let answer = site.share("r", &[&name, &unknown, &name]).await;
            assert_eq!(answer, json!({"shared": [name], "missing": [unknown]}));
        }
        assert_eq!(other.fetch(&name).await.unwrap(), b"a fault");
        assert!(store.head(&format!("inbox/r/{name}").into()).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_comes_before_its_regions_first_record_is_held_if_that_will_be() {
    for mode in ["hold", "share"] {
        let (site, _) = site_with_files("share").await;
        site.call("PUT", "collection", json!({"captures": mode})).await;
        let (first, second) = (site.other_tablet("u", &["new"]), site.other_tablet("v", &["new"]));
        let (first, second) = (first.await, second.await);
        let name = first.engine.put_file(b"a fault").unwrap();
        first.sync_files().await;
        assert_eq!(second.fetch(&name).await.is_some(), mode == "share");
        assert!(second.fetch(&site.put_file("new", b"a manual").await).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_reaches_no_other_regions_files_and_a_revoked_one_reaches_none() {
    let (site, _) = site_with_files("share").await;
    site.insert("s", 50..60).await;
    let name = site.put_file("r", b"a secret").await;
    let (own, foreign) = (site.token("t", &["r"]).await, site.token("u", &["s"]).await);
    let reader = site.token("v", &["s", "r"]).await;
    let read = async |token: &str, region: &str| {
        let line = format!("GET /sync/v1/regions/{region}/files/{name}?offset=0&limit=99");
        site.ask_as(token, &line, "").await
    };
    let write = async |token: &str| {
        let line = format!("POST /sync/v1/regions/r/files/{}", name_of(b"forged"));
        site.ask_as(token, &line, "forged").await.0
    };
    assert!(read(&own, "r").await.1.ends_with(b"a secret"));
    assert_eq!(read(&foreign, "r").await.0, 403);
    assert_eq!(read(&foreign, "s").await, (200, PieceHead { file_bytes: None }.seal(b"").into()));
    assert_eq!(read(&foreign, "s%2F..%2Fr").await.0, 400);
    assert_eq!([write(&foreign).await, write(&reader).await], [403; 2]);
    assert_eq!(site.ask_as(&own, &format!("GET /v1/regions/r/files/{name}"), "").await.0, 401);
    assert_eq!(site.ask_as(&own, "GET /v1/regions/r/files", "").await.0, 401);

    let under_its_name = format!("POST /sync/v1/regions/r/files/{name}");
    assert_eq!(site.ask_as(&own, &under_its_name, "forged").await.0, 408);
    assert_eq!(site.ask_as(&own, &under_its_name, vec![0; (256 << 10) + 1]).await.0, 413);
    site.call("DELETE", "devices/t", Value::Null).await;
    assert_eq!([read(&own, "r").await.0, write(&own).await], [401; 2]);
    assert_eq!(site.file("r", &name_of(b"forged")).await, None);
    assert_eq!(site.file("r", &name).await.unwrap(), b"a secret");
}

#[tokio::test(start_paused = true)]
async fn the_office_puts_up_to_32_mib_into_a_region_that_exists() {
    let (site, _) = site_with_files("hold").await;
    let mut manual = vec![7; MAX_FILE_BYTES];
    let name = site.put_file("r", &manual).await;
    assert!(site.file("r", &name).await.as_ref() == Some(&manual));
    manual.push(7);
    assert_eq!(site.ask_as(ADMIN_KEY, "POST /v1/regions/r/files", manual).await.0, 413);
    assert_eq!(site.ask_as(ADMIN_KEY, "POST /v1/regions/typo/files", "x").await.0, 404);
    assert_eq!(site.ask_as(ADMIN_KEY, "GET /v1/regions/r/files/photo.jpg", "").await.0, 400);
}

#[tokio::test(start_paused = true)]
async fn every_call_is_refused_clearly_without_a_store_of_files() {
    let (site, name) = (Site::new("hold").await, name_of(b""));
    let names = json!({"names": [name]}).to_string();
    for (line, body) in [
        ("POST /v1/regions/r/files", "x"),
        ("GET /v1/regions/r/files", ""),
        (&format!("GET /v1/regions/r/files/{name}"), ""),
        ("POST /v1/regions/r/files/share", &names),
        ("POST /v1/regions/r/files/delete", &names),
    ] {
        let (status, answer) = site.ask_as(ADMIN_KEY, line, body.to_owned()).await;
        assert!(status == 409 && str::from_utf8(&answer).unwrap().contains("--files"), "{line}");
    }
}

async fn listed(site: &Site, limit: usize) -> Vec<cellsync_cloud::api::FileInfo> {
    let (mut files, mut after) = (Vec::new(), String::new());
    loop {
        let page =
            site.ask_json(&format!("GET /v1/regions/r/files?limit={limit}{after}"), "").await;
        let page: FilePage = serde_json::from_value(page).unwrap();
        assert!(page.files.len() == limit || page.next.is_none());
        files.extend(page.files);
        let Some(next) = page.next else { return files };
        after = format!("&after={next}");
    }
}

#[tokio::test(start_paused = true)]
async fn pages_name_each_file_once_and_deletes_go_by_name_or_by_age() {
    for lists_in_order in [true, false] {
        let (site, store) = (Site::new("hold").await, Arc::new(InMemory::new()));
        site.keep_files_in(store.clone(), lists_in_order);
        site.insert("r2", 50..51).await;
        let tablet = site.tablet().await;
        let photos = Vec::from_iter((0..20).map(|seed| photo(seed, 10 + seed as usize)));
        photos[..12].iter().for_each(|photo| _ = tablet.engine.put_file(photo).unwrap());
        tablet.sync_files().await;
        for photo in &photos[8..] {
            site.put_file("r", photo).await;
        }
        site.put_file("r2", &photos[0]).await;
        store.put(&"shared/r/notes.txt".into(), "an operator's".into()).await.unwrap();

        let describe = |(n, it): (usize, &Vec<u8>)| (FileName::of(it), it.len() as u64, n >= 8);
        let mut expected = Vec::from_iter(photos.iter().enumerate().map(describe));
        expected.sort();
        for limit in [1, 3, 20, 21] {
            let files = listed(&site, limit).await;
            assert_eq!(
                Vec::from_iter(files.iter().map(|it| (it.name, it.bytes, it.shared))),
                expected
            );
        }

        let delete = async |asked: Value| {
            site.ask_json("POST /v1/regions/r/files/delete", asked.to_string()).await["deleted"]
                .clone()
        };
        let names = [0, 9, 9, 19].map(|n| name_of(&photos[n]));
        assert_eq!(delete(json!({"names": names})).await, 3);
        assert_eq!(delete(json!({"names": names})).await, 0);
        assert!(
            site.file("r", &names[1]).await.is_none() && site.file("r2", &names[0]).await.is_some()
        );

        // A new upload makes a file young again, wherever its other copy is.
        let end = listed(&site, 99).await.iter().map(|it| it.time).max().unwrap();
        let before = end + Duration::from_micros(1);
        tablet.engine.put_file(&photos[15]).unwrap();
        tablet.sync_files().await;
        assert_eq!(delete(json!({"before": before, "dry_run": true})).await, 16);
        assert_eq!(delete(json!({"before": before, "keep_shared": true})).await, 7);
        assert_eq!(delete(json!({"before": before})).await, 9);
        let left = listed(&site, 99).await;
        assert!(left.len() == 1 && left[0].name == FileName::of(&photos[15]) && left[0].shared);
        for asked in [json!({}), json!({"names": []}), json!({"names": names, "before": before})] {
            let line = "POST /v1/regions/r/files/delete";
            assert_eq!(site.ask_as(ADMIN_KEY, line, asked.to_string()).await.0, 400);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_photo_of_a_held_capture_stays_held_through_a_lossy_restore() {
    for knew_the_mode in [true, false] {
        let (mut site, store) = site_with_files("share").await;
        let (tablet, other) = (site.tablet().await, site.other_tablet("u", &["r"]).await);
        tablet.sync().await;
        let backup = site.store.fork();
        site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        if knew_the_mode {
            tablet.sync().await;
        }
        let held = tablet.engine.put_file(b"a fault").unwrap();
        tablet.add([100]);
        tablet.sync().await;
        site.go_back_to(backup).await;
        site.keep_files_in(store, true);
        site.call("POST", "restore", json!({"accept_loss": true})).await;
        tablet.sync().await;
        let tablet = tablet.restart(|_, _| {});
        let shared = tablet.engine.put_file(b"saved since").unwrap();
        tablet.sync_files().await;
        assert!(site.file("r", &held).await.is_some());
        assert_eq!(other.fetch(&held).await, None);
        assert!(other.fetch(&shared).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_photo_of_a_deleted_region_is_held() {
    let (site, store) = site_with_files("hold").await;
    site.call("PUT", "collection", json!({"captures": "share"})).await;
    site.insert("s", 50..60).await;
    let tablet = site.tablet().await;
    let name = tablet.engine.put_file(b"a fault").unwrap();
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    site.call("DELETE", "regions/r", Value::Null).await;
    tablet.sync_files().await;
    assert!(store.head(&format!("inbox/r/{name}").into()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_node_with_another_store_of_files_confirms_none() {
    for is_unmounted in [false, true] {
        let (site, store) = site_with_files("share").await;
        let manual = site.put_file("r", b"a manual").await;
        let contents = Arc::new(store.fork());
        match is_unmounted {
            true => store.delete(&"identity".into()).await.unwrap(),
            false => site.keep_files_in(Arc::new(InMemory::new()), true),
        }
        let tablet = site.tablet().await;
        let name = tablet.engine.put_file(b"a fault").unwrap();
        let error = tablet.try_sync_files(MINUTE).await.unwrap_err();
        assert!(error.to_string().contains("--files"), "{error}");
        assert_eq!(site.ask_as(ADMIN_KEY, "POST /v1/regions/r/files", "x").await.0, 409);
        let read = format!("GET /v1/regions/r/files/{manual}");
        assert_eq!(site.ask_as(ADMIN_KEY, &read, "").await.0, 409);

        site.keep_files_in(contents, true);
        tablet.sync_files().await;
        assert!(site.file("r", &name).await.is_some());
    }
}
