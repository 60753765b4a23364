//! What the office and the app are told of unsent files, and how a deleted file leaves a tablet.

use std::path::Path;

use cellsync::{Engine, ErrorKind, Host};
use cellsync_host::Disk;
use tokio::time::sleep;

use super::*;

async fn fleets_line(site: &Site) -> (Value, Value) {
    let line = site.call("GET", "devices/t", Value::Null).await;
    (line["condition"].clone(), line["pending_files"].clone())
}

#[tokio::test(start_paused = true)]
async fn the_fleet_shows_a_tablet_as_behind_until_its_files_are_sent() {
    for is_automatic in [false, true] {
        let (site, _) = site_with_files("hold").await;
        let tablet = site.tablet().await;
        (0..3).for_each(|seed| drop(tablet.engine.put_file(&photo(seed, 100)).unwrap()));
        tablet.sync().await;
        assert_eq!(fleets_line(&site).await, (json!("behind"), json!(3)));
        if is_automatic {
            tablet.run_with_files();
            sleep(5 * SECOND).await;
        } else {
            tablet.sync_files().await;
        }
        assert_eq!(fleets_line(&site).await, (json!("in_step"), json!(0)), "{is_automatic}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_folder_of_unsent_files_is_reported_until_someone_gives_them_up() {
    let (site, _) = site_with_files("hold").await;
    let (tablet, files) = (site.tablet().await, Path::new("/tablet/files"));
    tablet.engine.put_file(b"sent").unwrap();
    tablet.sync_files().await;
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all(files).unwrap());
    assert_eq!(tablet.sync_files().await.last_error, None);

    tablet.engine.put_file(b"lost").unwrap();
    let mut tablet = tablet.restart(|disk, _| {
        disk.lose_power();
        disk.remove_dir_all(files).unwrap();
        let host = Host::simulated(Arc::new(disk.clone()), 0);
        assert_eq!(Engine::verify(&host, Path::new("/tablet")).unwrap().len(), 1);
    });
    for later in [b"one", b"two"] {
        assert!(tablet.engine.status().damage[0].contains("missing"));
        let name = tablet.engine.put_file(later).unwrap();
        assert_eq!(tablet.try_sync_files(MINUTE).await.unwrap_err().kind(), ErrorKind::Storage);
        assert!(site.file("r", &name).await.is_some());
        assert_eq!(fleets_line(&site).await.0, "failing");
        tablet = tablet.restart(|disk, _| disk.lose_power());
    }
    tablet.disk.remove_file(&files.join("out/lost")).unwrap();
    assert_eq!(tablet.sync_files().await.last_error, None);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_held_if_its_region_has_held_since_it_was_saved_though_no_capture_was_made() {
    let (site, _) = site_with_files("hold").await;
    let (mut tablet, other) = (site.tablet().await, site.other_tablet("u", &["r"]).await);
    tablet.add([100]);
    let mut names = Vec::new();
    for mode in ["hold", "share", "hold", "share"] {
        site.call("PUT", "regions/r", json!({"captures": mode})).await;
        tablet.sync().await;
        names.push(tablet.engine.put_file(&photo(names.len() as u64, 100)).unwrap());
        tablet = tablet.restart(|_, _| {});
    }
    tablet.sync_files().await;
    for (at, name) in names.iter().enumerate() {
        assert_eq!(other.fetch(name).await.is_some(), at == 3, "{at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_empties_the_cache_only_with_drop_first() {
    for drop_first in [false, true] {
        let (site, _) = site_with_files("hold").await;
        site.insert("s", 50..60).await;
        let (tablet, name) = (site.tablet().await, site.put_file("r", b"a manual").await);
        tablet.fetch(&name).await.unwrap();
        let unsent = tablet.engine.put_file(b"a fault").unwrap();
        site.call("PUT", "devices/t", json!({"regions": ["s"], "drop_first": drop_first})).await;
        tablet.sync().await;
        let tablet = tablet.restart(|disk, _| disk.lose_power());
        assert_eq!(tablet.engine.file(&name).unwrap().is_none(), drop_first);
        assert!(tablet.engine.file(&unsent).unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_file_that_is_wanted_again_leaves_only_if_the_office_has_deleted_it() {
    let (site, _) = site_with_files("hold").await;
    let tablet = site.tablet().await;
    let own = [b"own 1", b"own 2"].map(|bytes| tablet.engine.put_file(bytes).unwrap());
    let shared = [site.put_file("r", b"shared 1").await, site.put_file("r", b"shared 2").await];
    let names = [own, shared].concat();
    tablet.engine.want_files(&names).unwrap();
    tablet.sync_files().await;
    let deleted = json!({"names": [names[0], names[2]]}).to_string();
    site.ask_json("POST /v1/regions/r/files/delete", deleted).await;

    tablet.engine.want_files(&names).unwrap();
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.engine.status().wanted_files, 0);
    tablet.sync_files().await;
    let kept = names.iter().map(|name| tablet.engine.file(name).unwrap().is_some());
    assert_eq!(Vec::from_iter(kept), [false, true, false, true]);

    tablet.engine.put_file(b"own 1").unwrap();
    assert!(tablet.sync_files().await.last_error.unwrap().contains("deleted"));
    assert_eq!(tablet.engine.file(&names[0]).unwrap(), None);
}
