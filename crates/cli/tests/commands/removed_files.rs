//! A storage cleaner takes files from under a running tablet.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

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
