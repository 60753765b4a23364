//! Files that the system refuses to open or to overwrite, and files that go away while in use.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use cellsync::{ErrorKind, Tuning};
use cellsync_host::{Disk, Fault, MemoryDisk};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::hooked::*;

/// A closed device that has the captures up to 30 in its index.
fn with_indexed_captures() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    add(&engine, 0..30).unwrap();
    finish_upkeep(&engine).and_then(|()| engine.flush()).unwrap();
    disk
}

#[test]
#[cfg(target_os = "linux")]
fn no_single_file_that_cannot_be_opened_keeps_a_device_from_opening() {
    // `EIO`, and what ext4, XFS and f2fs say of a damaged inode: `EBADMSG` and `EUCLEAN`.
    const CODES: [i32; 3] = [5, 74, 117];
    let original = MemoryDisk::new(1);
    let engine = open(&original, &enrolled(tiny())).unwrap();
    (0..6).for_each(|call| drop(add(&engine, 5 * call..5 * call + 5).unwrap()));
    delete(&engine, [0]).unwrap();
    finish_upkeep(&engine).and_then(|()| engine.flush()).unwrap();
    drop(engine);
    let mut failures = Vec::new();
    let paths = original.files().into_iter().filter(|(path, _)| !path.ends_with("reserve"));
    for ((path, _), code) in paths.zip(CODES.into_iter().cycle()) {
        let (disk, name) = (original.copy(1), path.to_str().unwrap().to_owned());
        let refuse = move |call, path: &str| match call == Call::Open && path == name {
            true => Err(io::Error::from_raw_os_error(code)),
            false => Ok(()),
        };
        match open_hooked(&disk, &enrolled(tiny()), refuse) {
            Ok(engine) if add(&engine, [30]).is_ok() && !found(&engine).contains(&0) => {}
            outcome => failures.push((path.clone(), outcome.err())),
        }
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        assert!(found(&engine).is_superset(&set(1..30)), "{path:?}");
    }
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_file_of_an_index_that_cannot_even_be_removed_costs_no_capture() {
    let original = with_indexed_captures();
    let paths = [files(&original, "/index/"), files(&original, "/tablet/reserve")];
    for (path, _) in paths.concat() {
        let (disk, name) = (original.copy(1), path.to_str().unwrap().to_owned());
        let refuse = move |call, path: &str| match call != Call::Write && path == name {
            true => Err(io::ErrorKind::PermissionDenied.into()),
            false => Ok(()),
        };
        for end in [40, 50] {
            let engine = open_hooked(&disk, &enrolled(tiny()), refuse.clone()).unwrap();
            add(&engine, end - 10..end).unwrap();
            let is_done = finish_upkeep(&engine).is_ok();
            assert!(is_done || path.ends_with("reserve"), "{path:?}");
            assert_eq!(found(&engine), set(0..end), "{path:?}");
            disk.lose_power();
        }
        assert_eq!(found(&open(&disk, &enrolled(tiny())).unwrap()), set(0..50), "{path:?}");
    }
}

#[test]
fn a_bad_sector_that_costs_the_index_no_capture_is_mended_without_another_add() {
    let original = with_indexed_captures();
    let engine = open(&original, &enrolled(tiny())).unwrap();
    delete(&engine, 0..30).and_then(|()| finish_upkeep(&engine)).unwrap();
    drop(engine);
    for (path, _) in files(&original, "/own/").into_iter().filter(|(_, size)| *size > 0) {
        let disk = original.copy(1);
        disk.break_sector(&path, 0).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        while !engine.scrub(1 << 20).unwrap() {}
        finish_upkeep(&engine).unwrap();
        drop(engine);
        assert_eq!(verify(&disk), [""; 0], "{path:?}");
    }
}

#[test]
fn an_index_whose_folder_cannot_be_listed_keeps_its_files_and_takes_more() {
    let disk = with_indexed_captures();
    let kept = files(&disk, ".brief");
    assert!(!kept.is_empty());
    // What a crash in a commit may leave, under the numbers that come next.
    for number in 1..60 {
        let name = format!("/tablet/index/r/own/{number:08}.");
        if files(&disk, &name).is_empty() && number > 20 {
            disk.create((name + "filters").as_ref()).unwrap();
        }
    }
    let refuse = |call, path: &str| match call == Call::List && path.contains("/index") {
        true => Err(cellsync_host::unreadable()),
        false => Ok(()),
    };
    let engine = open_hooked(&disk, &enrolled(tiny()), refuse).unwrap();
    assert_eq!((found(&engine), files(&disk, ".brief")), (set(0..30), kept));
    for call in 3..30 {
        add(&engine, 10 * call..10 * call + 10).and_then(|_| finish_upkeep(&engine)).unwrap();
    }
    drop(engine);
    assert_eq!(verify(&disk), [""; 0]);
    assert_eq!(found(&open(&disk, &enrolled(tiny())).unwrap()), set(0..300));
}

#[test]
fn errors_that_come_and_go_make_a_device_give_up_no_folder() {
    let original = MemoryDisk::new(1);
    add(&open(&original, &enrolled(tiny())).unwrap(), 0..10).unwrap();
    let is_given_up = Arc::new(AtomicBool::new(false));
    // A real disk says the last when it fails to look at a folder that it was asked to create.
    let errors: [fn() -> io::Error; 3] = [
        cellsync_host::unreadable,
        || io::ErrorKind::PermissionDenied.into(),
        || io::ErrorKind::AlreadyExists.into(),
    ];
    for (seed, error) in (0..200).flat_map(|seed| errors.map(|error| (seed, error))) {
        let (rng, noted) = (Mutex::new(ChaCha8Rng::seed_from_u64(seed)), is_given_up.clone());
        let flaky = move |call, path: &str| {
            noted.fetch_or(path.ends_with(".discarded-0"), Relaxed);
            match call != Call::Write && path.contains("/index/") && rng.lock().random_bool(0.25) {
                true => Err(error()),
                false => Ok(()),
            }
        };
        _ = open_hooked(&original.copy(seed), &enrolled(tiny()), flaky).map(|it| add(&it, 10..20));
    }
    assert!(!is_given_up.load(Relaxed));
}

#[test]
fn a_file_of_an_index_that_fails_to_open_a_few_times_is_kept() {
    let original = with_indexed_captures();
    let kept = files(&original, "/own/0");
    assert!(!kept.is_empty());
    for error in [cellsync_host::unreadable, || io::ErrorKind::PermissionDenied.into()] {
        let (disk, tries) = (original.copy(1), AtomicUsize::new(0));
        let flaky = move |call, path: &str| {
            let is_hit = call == Call::Open && path.contains("/index/");
            if is_hit && tries.fetch_add(1, Relaxed) % 4 < 3 { Err(error()) } else { Ok(()) }
        };
        let engine = open_hooked(&disk, &enrolled(tiny()), flaky).unwrap();
        assert_eq!((&files(&disk, "/own/0"), found(&engine)), (&kept, set(0..30)));
    }
}

#[test]
fn a_journal_whose_only_file_will_not_open_is_not_replaced() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(tiny())).unwrap();
    add(&engine, 0..10).and_then(|_| engine.flush()).unwrap();
    drop(engine);
    disk.remove_file("/tablet/captures/@journal.a".as_ref()).unwrap();
    let refuse = |call, path: &str| match call == Call::Open && path.ends_with("@journal.b") {
        true => Err(cellsync_host::unreadable()),
        false => Ok(()),
    };
    let error = open_hooked(&disk, &enrolled(tiny()), refuse).expect_err("it has a new journal");
    assert!(error.to_string().contains("try again"), "{error}");
    assert_eq!(found(&open(&disk, &enrolled(tiny())).unwrap()), set(0..10));
}

#[test]
fn a_full_disk_that_cannot_even_overwrite_lets_a_killed_device_open() {
    let (disk, is_full) = (MemoryDisk::new(1), Arc::new(AtomicBool::new(true)));
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    add(&engine, 0..3).and_then(|_| add(&engine, 3..6)).unwrap();
    drop(engine);
    let hooks_flag = is_full.clone();
    let refuse = move |call, _: &str| match call == Call::Write && hooks_flag.load(Relaxed) {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    };
    let engine = open_hooked(&disk, &enrolled(Tuning::default()), refuse).unwrap();
    assert_eq!(found(&engine), set(0..6));
    // That call's sync may have failed, so nothing shows yet that it is saved.
    add(&engine, 3..6).unwrap_err();
    is_full.store(false, Relaxed);
    add(&engine, 3..7).unwrap();
    disk.lose_power();
    drop(engine);
    assert_eq!(found(&open(&disk, &enrolled(Tuning::default())).unwrap()), set(0..7));
}

#[test]
fn an_add_is_not_saved_to_a_segment_that_has_been_removed() {
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &enrolled(Tuning::default())).unwrap();
    add(&engine, 0..3).unwrap();
    disk.remove_file(&files(&disk, ".log")[0].0).unwrap();
    add(&engine, 3..6).unwrap();
    finish_upkeep(&engine).unwrap();
    drop(engine);
    assert_eq!(found(&open(&disk, &enrolled(Tuning::default())).unwrap()), set(3..6));
}

#[test]
fn a_new_segment_that_is_away_at_an_open_keeps_its_name_and_its_numbers() {
    for earlier in [0, 20] {
        let disk = MemoryDisk::new(1);
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        add(&engine, 0..earlier).unwrap();
        finish_upkeep(&engine).and_then(|()| engine.flush()).unwrap();
        add(&engine, 20..22).unwrap();
        drop(engine);
        let (segment, _) = files(&disk, ".log").pop().unwrap();
        disk.rename(&segment, &segment.with_extension("away")).unwrap();
        add(&open(&disk, &enrolled(tiny())).unwrap(), 22..25).unwrap();
        disk.rename(&segment.with_extension("away"), &segment).unwrap();
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        assert_eq!(found(&engine), set((0..earlier).chain(20..25)));
    }
}

#[test]
fn segments_that_one_open_after_another_misses_all_come_back() {
    for is_away in [false, true] {
        let (disk, options) = (MemoryDisk::new(1), enrolled(Tuning::default()));
        let mut missed = Vec::new();
        for number in 0..4 {
            let engine = open(&disk, &options).unwrap();
            add(&engine, [number]).unwrap();
            drop(engine);
            let (segment, _) = files(&disk, ".log").pop().unwrap();
            match is_away {
                true => disk.rename(&segment, &segment.with_extension("away")).unwrap(),
                false => disk.break_sector(&segment, 0).unwrap(),
            }
            missed.push(segment);
        }
        add(&open(&disk, &options).unwrap(), [4]).unwrap();
        for segment in missed {
            match is_away {
                true => disk.rename(&segment.with_extension("away"), &segment).unwrap(),
                false => disk.mend_sectors(&segment).unwrap(),
            }
        }
        assert_eq!(found(&open(&disk, &options).unwrap()), set(0..5));
    }
}

#[test]
fn answers_are_incomplete_while_adds_that_the_journal_never_saw_cannot_be_read() {
    let (disk, options) = (MemoryDisk::new(1), plain(Tuning::default()));
    let engine = open(&disk, &options).unwrap();
    add(&engine, 0..60).and_then(|_| engine.flush()).unwrap();
    let (segment, size) = files(&disk, ".log").pop().unwrap();
    let is_past_the_page = |_: &u64| files(&disk, ".log")[0].1 > size.next_multiple_of(4096) + 200;
    let last = (60..).find(|number| add(&engine, [*number]).is_ok() && is_past_the_page(number));
    drop(engine);
    disk.break_sector(&segment, size.next_multiple_of(4096)).unwrap();
    assert!(!open(&disk, &options).unwrap().status().complete);
    disk.mend_sectors(&segment).unwrap();
    let engine = open(&disk, &options).unwrap();
    assert!(engine.status().complete && found(&engine) == set(0..=last.unwrap()));
}

#[test]
fn what_a_failed_call_has_left_stays_cut_off_while_the_next_segment_is_away() {
    let (disk, options) = (MemoryDisk::new(1), enrolled(Tuning::default()));
    let engine = open(&disk, &options).unwrap();
    add(&engine, [0]).unwrap();
    let (first, _) = files(&disk, ".log").pop().unwrap();
    // The same call, as a disk keeps it that fails to cut it off.
    let other = disk.copy(1);
    add(&open(&other, &options).unwrap(), 1..3).unwrap();
    disk.inject(0, Fault::SyncError);
    add(&engine, 1..3).unwrap_err();
    add(&engine, 3..5).and_then(|_| engine.flush()).unwrap();
    drop(engine);
    let left = other.open(&first).unwrap();
    disk.open(&first).unwrap().write_at(0, &left.map(0..left.size().unwrap()).unwrap()).unwrap();

    let (second, _) = files(&disk, ".log").pop().unwrap();
    disk.rename(&second, &second.with_extension("away")).unwrap();
    for _ in 0..2 {
        assert_eq!(found(&open(&disk, &options).unwrap()), set([0]));
    }
    disk.rename(&second.with_extension("away"), &second).unwrap();
    assert_eq!(found(&open(&disk, &options).unwrap()), set([0, 3, 4]));
}

#[test]
fn an_identity_that_the_disk_refuses_is_not_replaced() {
    let disk = MemoryDisk::new(1);
    add(&open(&disk, &enrolled(tiny())).unwrap(), 0..3).unwrap();
    for (path, _) in files(&disk, "identity") {
        [0, 4096].into_iter().for_each(|offset| disk.break_sector(&path, offset).unwrap());
    }
    assert_eq!(open(&disk, &plain(tiny())).unwrap_err().kind(), ErrorKind::Storage);
    files(&disk, "identity").iter().for_each(|(path, _)| disk.mend_sectors(path).unwrap());
    assert_eq!(found(&open(&disk, &enrolled(tiny())).unwrap()), set(0..3));
}

/// The index of captures stands in for a replica, which has the same blob store.
#[test]
fn records_outlast_an_open_at_which_their_file_is_refused() {
    let disk = with_indexed_captures();
    let kept = files(&disk, ".brief");
    let refuse = |call, path: &str| match call == Call::Open && path.ends_with(".brief") {
        true => Err(cellsync_host::unreadable()),
        false => Ok(()),
    };
    drop(open_hooked(&disk, &enrolled(tiny()), refuse).unwrap());
    assert!(kept.iter().all(|file| files(&disk, ".brief").contains(file)), "they were removed");
}

#[test]
fn a_new_folder_takes_no_add_until_its_own_name_is_synced_unless_a_sandbox_forbids_that() {
    let (disk, options) = (MemoryDisk::new(1), plain(tiny()));
    let open_with = |error: fn() -> std::io::Error| {
        open_hooked(&disk, &options, move |call, path| match call {
            Call::SyncFolder if path.ends_with("..") || path == "/" => Err(error()),
            _ => Ok(()),
        })
    };
    (0..2).for_each(|_| drop(open_with(cellsync_host::unreadable).unwrap_err()));
    add(&open_with(|| std::io::ErrorKind::PermissionDenied.into()).unwrap(), [1]).unwrap();
}

#[test]
fn a_read_only_disk_opens_with_a_new_token_or_half_an_identity() {
    for has_new_token in [false, true] {
        let (disk, mut options) = (MemoryDisk::new(1), enrolled(tiny()));
        add(&open(&disk, &options).unwrap(), 0..9).unwrap();
        match has_new_token {
            true => {
                options.token =
                    Some(cellsync_protocol::Token { secret: [8; 32], ..token() }.expose())
            }
            false => disk.remove_file(&files(&disk, "identity")[0].0).unwrap(),
        }
        disk.set_read_only(true);
        assert_eq!(found(&open(&disk, &options).unwrap()), set(0..9));
    }
}
