//! A storage cleaner takes files from under a tablet, or something else takes their place.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::{Site, npy, vectors};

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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the folder doesn't open")]
    fn a_file_in_the_place_of_an_indexs_folder_lets_a_tablet_open() {
        let site = Site::with_cloud();
        site.write("rows.npy", npy(&vectors(10, 1)));
        site.run("import --region north rows.npy");
        let token = site.run("enroll t --region north");
        let tablet = site.tablet("t", &token, "");
        tablet.sync();
        tablet.terminate();
        fs::remove_dir_all(site.path("t/index/north/replica")).unwrap();
        site.write("t/index/north/replica", "stray");
        let options = cellsync::Options::synced(&site.cloud().url, token);
        cellsync::Device::open(site.path("t"), options).expect("the folder doesn't open");
    }
}
