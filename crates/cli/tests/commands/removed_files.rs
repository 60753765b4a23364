//! A storage cleaner takes files from under a tablet, or something else takes their place.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use serde_json::{Value, json};

use crate::harness::{KEY, Site, eventually, npy, request, vectors};

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn a_tablet_goes_on_syncing_when_files_of_its_index_are_removed() {
    let (site, rows) = (Site::with_cloud(), vectors(2400, 1));
    site.write("rows.npy", npy(&rows[..2000]));
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.sync();
    let index = site.path("t/index");
    let remove_named = |part: &str| {
        let mut files = files_in(&index);
        files.retain(|file| file.file_name().unwrap().to_string_lossy().contains(part));
        // Upkeep may have removed one first.
        assert!(files.iter().filter(|file| fs::remove_file(file).is_ok()).count() > 0, "{part}");
    };
    let removals: [&dyn Fn(); _] =
        [&|| remove_named(".brief"), &|| remove_named("journal"), &|| remove_named(""), &|| {
            fs::rename(&index, site.path("trash")).unwrap();
            fs::remove_dir_all(site.path("trash")).unwrap();
        }];
    for (turn, remove) in removals.iter().enumerate() {
        remove();
        let new = 2000 + 100 * turn..2100 + 100 * turn;
        let record = |row: usize| json!({"id": row.to_string(), "vector": rows[row]});
        let upsert = Vec::from_iter(new.clone().map(record));
        let changes = json!({"upsert": upsert, "delete": [turn.to_string()]});
        site.cloud().call("POST /v1/regions/north/changes", changes);
        assert_eq!(tablet.sync()["count"], new.end - turn - 1, "turn {turn}");
        for row in [1000, new.start] {
            assert_eq!(tablet.nearest(&rows[row])["id"], row.to_string(), "turn {turn}");
        }
    }
}

#[test]
fn no_file_of_an_index_that_cannot_be_opened_keeps_a_tablet_from_opening() {
    let (site, rows) = (Site::with_cloud(), vectors(2100, 1));
    site.write("rows.npy", npy(&rows[..2000]));
    site.run("import --region north rows.npy");
    site.run("region north --captures hold");
    let token = site.run("enroll t --region north");
    let mut tablet = site.tablet("t", &token, "");
    let captures = Vec::from_iter(rows[2000..].iter().map(|row| json!({"vector": row})));
    tablet.call("POST /v1/add", json!({"records": captures}));
    tablet.sync();
    // A folder, and a link that leads to itself.
    let obstacles: [&dyn Fn(&Path); _] =
        [&|path| fs::create_dir_all(path.join("in")).unwrap(), &|path| {
            symlink(path, path).unwrap()
        }];
    let parts = ["journal-a", "journal-b", "journal", "reserve", ".records", "0", ""];
    for (turn, part) in parts.into_iter().enumerate() {
        tablet.terminate();
        let mut files = files_in(&site.path("t/index"));
        files.extend([site.path("t/reserve")].into_iter().filter(|file| file.is_file()));
        files.retain(|file| file.file_name().unwrap().to_string_lossy().contains(part));
        for (at, file) in files.iter().enumerate() {
            fs::remove_file(file).unwrap();
            obstacles[(turn + at) % 2](file);
        }
        tablet = site.tablet("t", &token, "");
        let found = tablet.call("POST /v1/search", json!({"vector": rows[7], "k": 1}));
        let is_whole = found["complete"] == true && found["hits"][0]["id"] == "7";
        let has_lost_nothing = ["journal-a", "journal-b", "reserve"].contains(&part);
        assert!(is_whole || (found["complete"] == false && !has_lost_nothing), "{part}: {found}");

        let record = json!({"id": format!("new{turn}"), "vector": rows[turn]});
        site.cloud().call("POST /v1/regions/north/changes", json!({"upsert": [record]}));
        let status = tablet.sync();
        assert_eq!((&status["count"], &status["complete"]), (&json!(2101 + turn), &json!(true)));
    }
}

#[test]
fn a_replicas_records_are_back_once_their_file_opens_again() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(2000, 1)));
    site.run("import --region north rows.npy");
    let token = site.run("enroll t --region north");
    let start = || {
        let tablet = site.tablet("t", &token, "");
        eventually(|| tablet.get("/v1/status")["busy"] == false);
        tablet
    };
    let tablet = start();
    tablet.sync();
    tablet.terminate();
    let mut files = files_in(&site.path("t/index/north/replica"));
    files.retain(|file| file.file_name().unwrap().to_string_lossy().starts_with('0'));
    for file in &files {
        fs::rename(file, site.path("t").join(file.file_name().unwrap())).unwrap();
        symlink(file, file).unwrap();
    }
    for _ in 0..2 {
        let tablet = start();
        assert_eq!(tablet.get("/v1/status")["complete"], false);
        tablet.terminate();
    }
    for file in &files {
        fs::rename(site.path("t").join(file.file_name().unwrap()), file).unwrap();
    }
    let status = start().get("/v1/status");
    assert_eq!((&status["count"], &status["complete"]), (&json!(2000), &json!(true)));
}

#[test]
fn a_stray_file_among_the_indexes_stops_neither_a_sync_nor_a_wipe() {
    let (site, rows) = (Site::with_cloud(), vectors(101, 1));
    site.write("rows.npy", npy(&rows[..100]));
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.sync();
    for name in ["t/index/Thumbs.db", "t/index/north/replica/staging/Thumbs.db"] {
        site.write(name, "stray");
    }
    let record = json!({"id": "new", "vector": rows[100]});
    site.cloud().call("POST /v1/regions/north/changes", json!({"upsert": [record]}));
    assert_eq!(tablet.sync()["count"], 101);

    site.cloud().call("DELETE /v1/devices/t?wipe=true", Value::Null);
    tablet.refuses("POST /v1/sync", "{}", 502, &["wiped"]);
    assert_eq!(tablet.get("/v1/status")["wiped"], true);
}

/// Otherwise the programs that root's thread starts may read and write any folder.
fn obey_permissions() {
    use CapabilitySet as Set;
    for capability in [Set::DAC_OVERRIDE, Set::DAC_READ_SEARCH, Set::FOWNER] {
        _ = remove_capability_from_bounding_set(capability);
    }
}

type Obstacle<'a> = dyn Fn(&Path) -> io::Result<()> + 'a;

/// Puts each kind of obstacle in the place of each folder of the indexes.
fn obstruct_each_folder(is_running: bool) {
    obey_permissions();
    let (site, rows) = (Site::with_cloud(), vectors(400, 1));
    site.write("rows.npy", npy(&rows[..100]));
    site.run("import --region north rows.npy");
    site.run("region north --captures hold");
    let token = site.run("enroll t --region north");
    let mut tablet = site.tablet("t", &token, "");
    let captures = Vec::from_iter(rows[100..].iter().map(|row| json!({"vector": row})));
    let added = tablet.call("POST /v1/add", json!({"records": captures}));
    let mut count = tablet.sync()["count"].as_u64().unwrap();
    let move_away = |path: &Path| {
        let trash = tempfile::tempdir_in(site.path(""))?.keep();
        fs::rename(path, trash)
    };
    let set_mode = |path: &Path, mode| fs::set_permissions(path, Permissions::from_mode(mode));
    let obstacles: [&Obstacle<'_>; _] = [
        &|path| move_away(path).and_then(|()| fs::write(path, "stray")),
        &|path| move_away(path).and_then(|()| symlink(path, path)),
        &|path| set_mode(path, 0o000),
        &|path| set_mode(path, 0o500),
        &|path| set_mode(path, 0o300),
    ];
    let below = ["", "/north", "/north/own", "/north/replica", "/north/replica/index"];
    for below in below.into_iter().chain(["/north/replica/staging"]) {
        for (kind, obstacle) in obstacles.iter().enumerate() {
            let folder = site.path(format!("t/index{below}"));
            fs::create_dir_all(&folder).unwrap();
            if is_running {
                // Upkeep may make the folder again first.
                _ = obstacle(&folder);
            } else {
                tablet.terminate();
                obstacle(&folder).unwrap();
                tablet = site.tablet("t", &token, "");
            }
            assert_eq!(tablet.nearest(&rows[399])["id"], added["ids"][299], "{below}, {kind}");
            let record = json!({"id": format!("new{count}"), "vector": rows[0]});
            site.cloud().call("POST /v1/regions/north/changes", json!({"upsert": [record]}));
            count += 1;
            // A commit fails if its folder is replaced under it, and the next sync makes it again.
            eventually(|| {
                request(&tablet.url, "POST /v1/sync", KEY, "{}".into()).unwrap().0 == 200
            });
            if is_running {
                assert_eq!(tablet.get("/v1/status")["count"], count, "{below}, {kind}");
                tablet.terminate();
                tablet = site.tablet("t", &token, "");
            }
            let status = tablet.sync();
            let shown = (&status["count"], &status["complete"]);
            assert_eq!(shown, (&json!(count), &json!(true)), "{below}, {kind}");
        }
    }
}

#[test]
fn no_folder_of_an_index_that_cannot_be_used_keeps_a_tablet_from_opening() {
    obstruct_each_folder(false);
}

#[test]
fn no_unusable_folder_of_an_index_keeps_a_running_tablet_from_syncing() {
    obstruct_each_folder(true);
}

#[test]
fn a_wipe_erases_a_folder_that_was_given_up() {
    obey_permissions();
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(10, 1)));
    site.run("import --region north rows.npy");
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.sync();
    let left = ["t/.discarded-0", "t/index/north/.discarded-3"].map(|name| site.path(name));
    for folder in &left {
        fs::create_dir_all(folder.join("index/in")).unwrap();
        fs::set_permissions(folder.join("index"), Permissions::from_mode(0o000)).unwrap();
    }
    site.cloud().call("DELETE /v1/devices/t?wipe=true", Value::Null);
    tablet.refuses("POST /v1/sync", "{}", 502, &["wiped"]);
    assert!(!left.iter().any(|folder| folder.exists()));

    // Only root can make a folder that the tablet can't remove.
    tablet.terminate();
    let tablet = site.tablet("t", &site.run("enroll t --region north --replace"), "");
    fs::create_dir_all(left[0].join("index")).unwrap();
    let is_foreign = chown(&left[0], Some(65_534), None).is_ok();
    site.cloud().call("DELETE /v1/devices/t?wipe=true", Value::Null);
    tablet.refuses("POST /v1/sync", "{}", 502, &["wiped"]);
    assert_eq!(tablet.get("/v1/status")["wiped"], !is_foreign);
    tablet.terminate();
    let tablet = site.tablet("t", &site.run("enroll t --region north --replace"), "");
    assert_eq!(tablet.sync()["count"], 10);
}

#[test]
fn a_stray_file_among_the_logs_lets_a_tablet_open() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(10, 1)));
    site.run("import --region north rows.npy");
    let token = site.run("enroll t --region north");
    site.tablet("t", &token, "").terminate();
    site.write("t/captures/Thumbs.db", "stray");
    site.write("t/captures/south", "stray");
    for (link, target) in [("dangling", "nothing"), ("loop", "loop")] {
        symlink(target, site.path("t/captures").join(link)).unwrap();
    }
    let tablet = site.tablet("t", &token, "");
    assert_eq!(tablet.sync()["count"], 10);
    site.run("region south --captures hold");
    site.run("reassign t --region south");
    assert_eq!(tablet.sync()["count"], 0);
    assert_eq!(fs::read(site.path("t/captures/south (stray)")).unwrap(), b"stray");

    site.run("region dangling --captures hold");
    site.run("reassign t --region dangling");
    assert_ne!(request(&tablet.url, "POST /v1/sync", KEY, "{}".into()).unwrap().0, 200);
    tablet.terminate();
    let tablet = site.tablet("t", &token, "");
    fs::remove_file(site.path("t/captures/dangling")).unwrap();
    eventually(|| request(&tablet.url, "POST /v1/sync", KEY, "{}".into()).unwrap().0 == 200);
    assert_eq!(tablet.get("/v1/status")["regions"], json!(["dangling"]));
}

#[test]
fn a_former_regions_log_that_is_away_is_not_taken_for_an_empty_one() {
    let (site, rows) = (Site::with_cloud(), vectors(10, 1));
    site.write("rows.npy", npy(&rows));
    site.run("import --region north rows.npy");
    site.run("region south --captures hold");
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.call("POST /v1/add", json!({"records": [{"vector": rows[0]}]}));
    site.run("reassign t --region south");
    tablet.sync();
    tablet.terminate();
    fs::rename(site.path("t/captures/north"), site.path("away")).unwrap();
    symlink(site.path("card"), site.path("t/captures/north")).unwrap();
    site.write("good", "earlier");
    fs::rename(site.path("t/captures"), site.path("all")).unwrap();
    site.refuses("export --device t good", &["is missing"]);
    fs::rename(site.path("all"), site.path("t/captures")).unwrap();
    fs::rename(site.path("t/captures/north"), site.path("link")).unwrap();
    site.refuses("export --device t good", &["captures/north is missing"]);
    fs::rename(site.path("link"), site.path("t/captures/north")).unwrap();
    for _ in 0..2 {
        for command in ["export --device t good", "verify t"] {
            site.refuses(command, &[]);
        }
        assert_eq!(fs::read(site.path("good")).unwrap(), b"earlier");
        _ = fs::remove_dir_all(site.path("t/index"));
    }
}

#[test]
fn a_log_whose_mount_point_is_empty_is_not_taken_for_an_empty_one() {
    for in_its_place in [Some(""), Some("lost+found"), None] {
        let (site, rows) = (Site::with_cloud(), vectors(10, 1));
        site.write("rows.npy", npy(&rows));
        site.run("import --region north rows.npy");
        let token = site.run("enroll t --region north");
        let tablet = site.tablet("t", &token, "");
        tablet.call("POST /v1/add", json!({"records": [{"vector": rows[0]}]}));
        tablet.terminate();
        let card = if in_its_place == Some("") { "card" } else { "t/captures/north.old" };
        let (log, card) = (site.path("t/captures/north"), site.path(card));
        fs::rename(&log, &card).unwrap();
        if let Some(within) = in_its_place {
            fs::create_dir_all(log.join(within)).unwrap();
        }
        _ = fs::remove_dir_all(site.path("t/index/north/own"));
        site.refuses("export --device t out", &["captures/north is missing or empty"]);
        site.refuses("verify t", &["captures/north is missing or empty"]);

        let tablet = site.tablet("t", &token, "");
        assert_eq!(request(&tablet.url, "POST /v1/sync", KEY, "{}".into()).unwrap().0, 500);
        let status = tablet.sync();
        assert!(status["damage"].to_string().contains("north has lost 1 writes"), "{status}");
        assert_eq!(status["pending"], 1);
        tablet.terminate();
        site.refuses("export --device t out", &["captures/north is missing or empty"]);
        assert!(!site.command("verify t").output().unwrap().status.success());

        fs::remove_dir_all(&log).and_then(|()| fs::rename(&card, &log)).unwrap();
        site.run("export --device t out");
        assert_eq!(fs::read_to_string(site.path("out")).unwrap().lines().count(), 1);
    }
}
