//! The real and the simulated disk keep one contract, and the simulated one breaks as promised.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use cellsync_host::{Advice, Disk, Fault, Host, MemoryDisk, RealDisk};

fn read(disk: &dyn Disk, path: &str) -> Option<Vec<u8>> {
    let file = disk.open(Path::new(path)).ok()?;
    Some(file.map(0..file.size().unwrap()).unwrap().to_vec())
}

fn keeps_the_contract(disk: &dyn Disk, root: &Path) {
    let dir = root.join("a/b");
    disk.create_dir_all(&dir).unwrap();
    let lock = disk.lock(&dir).unwrap();
    assert_eq!(disk.lock(&dir).err().unwrap().kind(), ErrorKind::WouldBlock);
    drop(lock);
    disk.lock(&dir).unwrap();

    let file = disk.create(&dir.join("one")).unwrap();
    assert_eq!(disk.create(&dir.join("one")).unwrap_err().kind(), ErrorKind::AlreadyExists);
    file.write_at(64, b"hello").unwrap();
    file.sync().unwrap();
    let mapped = file.map(64..69).unwrap();
    assert_eq!(mapped.as_ptr().addr() % 64, 0);
    assert_eq!(file.map(64..70).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(file.read_at(68, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    for advice in [Advice::Warm, Advice::Hot, Advice::Passed, Advice::Cold] {
        file.advise(0..69, advice);
    }

    disk.rename(&dir.join("one"), &dir.join("two")).unwrap();
    assert_eq!(disk.list(&dir).unwrap(), ["two"]);
    assert_eq!(disk.list(&root.join("a")).unwrap(), ["b"]);
    assert!(disk.free_bytes(&dir).unwrap() > 0);
    disk.remove_file(&dir.join("two")).unwrap();
    disk.sync_dir(&dir).unwrap();
    assert_eq!(disk.open(&dir.join("two")).unwrap_err().kind(), ErrorKind::NotFound);
    drop(file);
    assert_eq!(mapped, b"hello"[..]);

    disk.remove_dir_all(&dir).unwrap();
    disk.remove_dir_all(&dir).unwrap();
    assert_eq!(disk.list(&dir).unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn both_disks_keep_the_contract() {
    keeps_the_contract(&RealDisk, tempfile::tempdir().unwrap().path());
    keeps_the_contract(&*MemoryDisk::new(0), Path::new("/"));
}

#[test]
fn a_mapping_follows_a_growing_file() {
    let dir = tempfile::tempdir().unwrap();
    let file = RealDisk.create(&dir.path().join("sparse")).unwrap();
    let far = 100 << 20;
    file.write_at(0, b"near").unwrap();
    let near = file.map(0..4).unwrap();
    file.write_at(far, b"far").unwrap();
    assert_eq!(file.map(far..far + 3).unwrap(), b"far"[..]);
    assert_eq!(near, b"near"[..]);

    let read_only = RealDisk::open_read_only(&dir.path().join("sparse")).unwrap();
    assert_eq!(read_only.map(0..4).unwrap(), near);
    assert!(read_only.write_at(0, b"none").is_err());
}

#[test]
fn a_power_loss_keeps_synced_data_and_tears_the_rest_at_sectors() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        let file = disk.create(Path::new("/kept")).unwrap();
        file.write_at(0, &[1; 1024]).unwrap();
        file.sync().unwrap();
        disk.sync_dir(Path::new("/")).unwrap();
        file.write_at(0, &[2; 1024]).unwrap();
        disk.create(Path::new("/unsynced")).unwrap();
        disk.lose_power();

        assert!(file.size().is_err());
        let bytes = read(&*disk, "/kept").unwrap();
        assert!(bytes.chunks(512).all(|sector| sector == [1; 512] || sector == [2; 512]));
        outcomes.insert((bytes[0], bytes[512], read(&*disk, "/unsynced").is_some()));
    }
    assert_eq!(outcomes.len(), 8);
}

#[test]
fn a_later_sync_does_not_make_up_for_a_failed_one() {
    let is_lost = |seed| {
        let disk = MemoryDisk::new(seed);
        let file = disk.create(Path::new("/file")).unwrap();
        disk.sync_dir(Path::new("/")).unwrap();
        disk.inject(0, Fault::SyncError);
        file.write_at(0, b"data").unwrap();
        assert!(file.sync().is_err());
        file.sync().unwrap();
        assert_eq!(read(&*disk, "/file").unwrap(), b"data");
        disk.lose_power();
        read(&*disk, "/file").unwrap() != b"data"
    };
    assert!((0..20).any(is_lost));
}

#[test]
fn a_kill_halts_the_disk_and_keeps_the_page_cache() {
    let disk = MemoryDisk::new(0);
    let _lock = disk.lock(Path::new("/")).unwrap();
    disk.inject(2, Fault::Kill);
    let file = disk.create(Path::new("/file")).unwrap();
    file.write_at(0, b"data").unwrap();
    assert!(file.sync().is_err());
    assert!(disk.is_halted() && disk.list(Path::new("/")).is_err());
    disk.restart();
    disk.lock(Path::new("/")).unwrap();
    assert_eq!(read(&*disk, "/file").unwrap(), b"data");
}

#[test]
fn a_full_disk_allows_overwrites_and_a_backup_is_separate() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(4));
    let file = disk.create(Path::new("/file")).unwrap();
    assert_eq!(file.write_at(0, b"12345").unwrap_err().kind(), ErrorKind::StorageFull);
    file.write_at(0, b"abcd").unwrap();
    let backup = disk.copy(1);
    disk.flip_bit(Path::new("/file"), 9).unwrap();
    backup.lose_power();
    assert_eq!(read(&*disk, "/file").unwrap(), b"a`cd");
    assert_eq!(read(&*backup, "/file").unwrap(), b"abcd");
}

#[test]
fn a_simulated_host_repeats_from_its_seed() {
    let random = |seed| Host::simulated(MemoryDisk::new(0), seed).random::<16>();
    assert_eq!(random(1), random(1));
    assert_ne!(random(1), random(2));
}
