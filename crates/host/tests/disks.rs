//! The real and the simulated disk keep one contract, and the simulated one breaks as promised.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_host::{Advice, Disk, Fault, File, Host, MemoryDisk, RealDisk, files, is_unreadable};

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
    assert_eq!(file.write_at(68, b"!").unwrap_err().kind(), ErrorKind::ResourceBusy);
    assert_eq!(file.set_size(68).unwrap_err().kind(), ErrorKind::ResourceBusy);
    file.close_descriptor();
    file.write_at(69, b"!").unwrap();
    file.sync().unwrap();
    file.close_descriptor();
    assert_eq!(file.map(64..70).unwrap(), b"hello!"[..]);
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

    let file = disk.create(&dir.join("three")).unwrap();
    file.write_at(0, b"old").unwrap();
    drop(file.map(0..3).unwrap());
    file.write_at(0, b"new").unwrap();
    assert_eq!(file.map(0..3).unwrap(), b"new"[..]);

    disk.remove_dir_all(&dir).unwrap();
    disk.remove_dir_all(&dir).unwrap();
    assert_eq!(disk.list(&dir).unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn both_disks_keep_the_contract() {
    keeps_the_contract(&RealDisk, tempfile::tempdir().unwrap().path());
    keeps_the_contract(&*MemoryDisk::new(0), Path::new("/"));
}

/// Windows cuts no mapped file, so `windows.rs` stages this in another way.
#[test]
#[cfg(unix)]
fn a_mapped_page_that_the_kernel_cannot_read_is_zeros_and_is_reported() {
    let dir = tempfile::tempdir().unwrap();
    let [file, other] =
        ["file", "other"].map(|name| RealDisk.create(&dir.path().join(name)).unwrap());
    let [bytes, others] = [&file, &other].map(|file| {
        file.write_at(0, &[7; 1 << 18]).unwrap();
        file.map(0..1 << 18).unwrap()
    });
    // A page past the file's end raises the same signal as a bad sector.
    RealDisk.open(&dir.path().join("file")).unwrap().set_size(1 << 16).unwrap();
    assert!(!file.has_bad_sectors());
    assert_eq!(bytes, [vec![7; 1 << 16], vec![0; 3 << 16]].concat());
    assert_eq!(others, [7; 1 << 18][..]);
    assert!(file.has_bad_sectors() && !other.has_bad_sectors());
}

#[test]
fn simulated_damage_reaches_mapped_bytes_and_a_bad_sector_lasts_until_it_is_overwritten() {
    let (disk, path) = (MemoryDisk::new(0), Path::new("/file"));
    let file = disk.create(path).unwrap();
    file.write_at(0, &[1; 10_000]).unwrap();
    let bytes = file.map(4000..9000).unwrap();
    disk.flip_mapped_bit(path, 4000 * 8 + 1).unwrap();
    disk.break_sector(path, 5000).unwrap();
    let expected = [vec![3], vec![1; 95], vec![0; 4096], vec![1; 808]].concat();
    assert_eq!(bytes, expected);
    assert!(file.has_bad_sectors());

    disk.restart();
    let (file, mut buffer) = (disk.open(path).unwrap(), vec![9; 5000]);
    assert!(is_unreadable(&file.read_at(4000, &mut buffer).unwrap_err()));
    file.salvage_at(4000, &mut buffer).unwrap();
    assert_eq!(buffer, expected);
    assert!(is_unreadable(&file.write_at(5000, &[2]).unwrap_err()));
    file.write_at(4096, &[2; 4096]).unwrap();
    file.read_at(4000, &mut buffer).unwrap();
}

#[test]
fn a_file_that_is_removed_keeps_what_it_had_mapped_and_asks_to_be_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let file = RealDisk.create(&dir.path().join("file")).unwrap();
    file.write_at(0, b"mapped").unwrap();
    file.map(0..6).unwrap();
    file.write_at(6, b" and not").unwrap();
    file.close_descriptor();
    RealDisk.remove_file(&dir.path().join("file")).unwrap();

    let mut bytes = [0; 6];
    file.read_at(0, &mut bytes).unwrap();
    assert_eq!((&bytes, file.has_bad_sectors()), (b"mapped", true));
    assert_eq!(file.read_at(6, &mut bytes).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(is_unreadable(&file.write_at(14, b"more").unwrap_err()));
    file.sync().unwrap();
}

fn write_and_map(path: &Path, content: &[u8]) -> (Arc<dyn File>, Bytes) {
    let file = RealDisk.create(path).unwrap();
    file.write_at(0, content).unwrap();
    let bytes = file.map(0..content.len() as u64).unwrap();
    (file, bytes)
}

#[test]
fn a_mapped_file_can_be_replaced_or_removed_and_its_name_used_again() {
    let root = tempfile::tempdir().unwrap();
    let _lock = RealDisk.lock(root.path()).unwrap();
    let (outer, inner) = (root.path().join("outer"), root.path().join("outer/inner"));
    let (path, draft) = (inner.join("file"), inner.join("draft"));
    RealDisk.create_dir_all(&inner).unwrap();

    let replaced = write_and_map(&path, b"replaced");
    let removed = write_and_map(&draft, b"removed");
    RealDisk.rename(&draft, &path).unwrap();
    assert!(!removed.0.is_removed());
    assert_eq!(files::read(&RealDisk, &path).unwrap().unwrap(), b"removed");
    RealDisk.remove_file(&path).unwrap();
    let with_folder = write_and_map(&path, b"removed with its folder");
    assert_eq!(RealDisk.list(&inner).unwrap(), ["file"]);
    RealDisk.remove_dir_all(&inner).unwrap();
    RealDisk.remove_dir_all(&outer).unwrap();

    assert_eq!(RealDisk.list(root.path()).unwrap(), [""; 0]);
    let still_mapped = [replaced, removed, with_folder].map(|(_, bytes)| bytes);
    assert_eq!(still_mapped, ["replaced", "removed", "removed with its folder"]);
    drop(still_mapped);
    let left = std::fs::read_dir(&root).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    assert_eq!(left.sum::<u64>(), 0);
}

#[test]
fn a_file_grows_while_it_is_mapped_and_can_be_cut_afterwards() {
    let dir = tempfile::tempdir().unwrap();
    let (file, bytes) = write_and_map(&dir.path().join("file"), b"mapped");
    file.set_size(8).unwrap();
    file.allocate(10).unwrap();
    assert_eq!(file.map(0..10).unwrap(), "mapped\0\0\0\0");
    drop(bytes);
    file.set_size(3).unwrap();
    drop(file.map(0..1).unwrap());
    file.set_size(2).unwrap();
    assert_eq!(file.size().unwrap(), 2);
}

#[test]
fn errors_tell_a_missing_name_from_one_of_the_wrong_kind() {
    use ErrorKind::{AlreadyExists, IsADirectory, NotADirectory, NotFound};
    let root = tempfile::tempdir().unwrap();
    let [file, folder, missing] = ["file", "folder", "missing"].map(|name| root.path().join(name));
    RealDisk.create(&file).unwrap();
    RealDisk.create_dir_all(&folder).unwrap();
    assert_eq!(RealDisk.list(&file).unwrap_err().kind(), NotADirectory);
    assert_eq!(RealDisk.open(&file.join("inside")).unwrap_err().kind(), NotADirectory);
    assert_eq!(RealDisk.create(&file.join("inside")).unwrap_err().kind(), NotADirectory);
    assert_eq!(RealDisk.open(&folder).unwrap_err().kind(), IsADirectory);
    assert_eq!(RealDisk.rename(&file, &folder).unwrap_err().kind(), IsADirectory);
    assert_eq!(RealDisk.create(&folder).unwrap_err().kind(), AlreadyExists);
    assert_eq!(RealDisk.create_dir_all(&file).unwrap_err().kind(), AlreadyExists);
    assert_eq!(RealDisk.create(&missing.join("inside")).unwrap_err().kind(), NotFound);
    assert_eq!(RealDisk.remove_file(&missing).unwrap_err().kind(), NotFound);
    assert_eq!(RealDisk.free_bytes(&missing).unwrap_err().kind(), NotFound);
    assert_eq!(RealDisk.lock(&missing).err().unwrap().kind(), NotFound);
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

#[test]
fn a_read_that_fails_a_few_times_is_not_salvaged_as_zeros() {
    let disk = MemoryDisk::new(0);
    let (file, mut buffer) = (disk.create(Path::new("/file")).unwrap(), vec![9; 10_000]);
    file.write_at(0, &[1; 10_000]).unwrap();
    disk.fail_reads(10);
    file.salvage_at(0, &mut buffer).unwrap();
    assert!(buffer == [1; 10_000]);
}

#[test]
fn a_synced_file_outlasts_an_earlier_move_of_its_name_to_another_folder() {
    let (name, moved) = (Path::new("/from/file"), Path::new("/to/file"));
    for seed in 0..20 {
        let disk = MemoryDisk::new(seed);
        disk.create_dir_all(Path::new("/from")).unwrap();
        disk.create_dir_all(Path::new("/to")).unwrap();
        disk.create(name).unwrap();
        disk.rename(name, moved).unwrap();
        disk.create(name).unwrap();
        disk.sync_dir(Path::new("/from")).unwrap();
        disk.lose_power();
        assert!(disk.open(name).is_ok(), "{seed}");
    }
}
