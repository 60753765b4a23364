//! Folders that a file manager has looked into, or that are the top of a volume.

use std::path::Path;

use super::*;

fn leave_litter(top: &Path) {
    let entries = walkdir::WalkDir::new(top).into_iter().map(Result::unwrap);
    for folder in Vec::from_iter(entries.filter(|entry| entry.file_type().is_dir())) {
        for name in [".DS_Store", "._0000000000000001", "Thumbs.db", "desktop.ini"] {
            std::fs::write(folder.path().join(name), [7; 64]).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn litter_in_a_store_a_cache_a_backup_or_a_tablets_folder_changes_nothing() {
    let [site, copy] = [(); 2].map(|()| {
        let site = Site::new();
        let store = site.dir.path().join("store");
        for file in ["lost+found/#12", ".Trashes/501/old"].map(|name| store.join(name)) {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, "not the store's").unwrap();
        }
        std::fs::create_dir_all(site.dir.path().join("a/regions")).unwrap();
        leave_litter(site.dir.path());
        Site { store: store.display().to_string(), ..site }
    });
    let node = site.start("a", Tls::Auto).await;
    upsert(&node.client(), "north", fresh_name()).await;
    let token = node.client().enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);
    let tablet = site.dir.path().join("tablet");
    let capture_at = |node: &Running| {
        let options = Options { auto_sync: false, ..Options::synced(&node.url, &token) };
        let device = Device::open(&tablet, options).unwrap();
        device.add(&[Capture::new(&[3.0, 4.0])]).unwrap();
        assert_eq!(device.sync(Duration::from_secs(60)).unwrap().pending, 0);
    };
    block_in_place(|| capture_at(&node));
    node.stop().await;

    leave_litter(site.dir.path());
    assert_eq!(block_in_place(|| Device::verify(&tablet)).unwrap(), [""; 0]);
    site.at().back_up(copy.at(), &|_| ()).await.unwrap();
    for store in [site.at(), copy.at()] {
        let verified = store.verify().await.unwrap();
        assert_eq!((verified.regions, verified.faults), (1, Vec::<String>::new()));
    }
    let node = site.start("a", Tls::Auto).await;
    block_in_place(|| capture_at(&node));
}
