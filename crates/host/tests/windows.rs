//! What the real disk does about the ways of Windows.

#![cfg(windows)]
#![allow(unsafe_code)]
#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use cellsync_host::{Disk, Paging, RealDisk, fetch, is_unreadable, unreadable_pages};
use windows_sys::Win32::Foundation::{
    EXCEPTION_ACCESS_VIOLATION, EXCEPTION_IN_PAGE_ERROR, STATUS_CRC_ERROR,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertSecurityDescriptorToStringSecurityDescriptorA as describe, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{DACL_SECURITY_INFORMATION as ACCESS_LIST, GetFileSecurityW};
use windows_sys::Win32::System::Diagnostics::Debug::{
    RaiseException, SEM_NOGPFAULTERRORBOX, SetErrorMode,
};
use windows_sys::Win32::System::Memory::{
    MEM_RESERVE, MEMORY_BASIC_INFORMATION, PAGE_NOACCESS, VirtualAlloc, VirtualQuery,
};

const FOLDER: &str = "FOLDER_OF_CHILD";

/// This program, to run the current test again on `dir`.
fn child(dir: &Path) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg(thread::current().name().unwrap()).env(FOLDER, dir);
    command.args(["--exact", "--nocapture", "--include-ignored"]);
    command
}

fn folder_of_child() -> Option<PathBuf> {
    std::env::var_os(FOLDER).map(PathBuf::from)
}

/// Runs `test` in a process of its own, which must end with `code`.
fn alone(code: i32, test: impl FnOnce(&Path)) {
    if let Some(dir) = folder_of_child() {
        // SAFETY: it only keeps a crash from opening a window.
        unsafe { SetErrorMode(SEM_NOGPFAULTERRORBOX) };
        return test(&dir);
    }
    let dir = tempfile::tempdir().unwrap();
    let ended = child(dir.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&ended.stdout).contains("running 1 test"));
    assert_eq!(ended.status.code(), Some(code), "{}", String::from_utf8_lossy(&ended.stderr));
}

/// Bytes that differ from page to page, and end in the middle of one.
fn numbered_pages() -> Vec<u8> {
    Vec::from_iter((0..1_000_000).map(|at| (1 + at / 4096) as u8))
}

#[test]
#[ignore = "only under Wine can Unix's `truncate` cut a mapped file"]
fn mapped_pages_that_cannot_be_read_are_zeros_and_are_reported() {
    alone(0, |dir| {
        let (file, mut content) = (RealDisk.create(&dir.join("file")).unwrap(), numbered_pages());
        file.write_at(0, &content).unwrap();
        let bytes = file.map(0..content.len() as u64).unwrap();
        let kept = 21 * 4096;
        // Wine gives no handle to wait on for a Unix program.
        let mut truncate = Command::new(r"Z:\usr\bin\truncate");
        truncate.args(["-s", &kept.to_string(), "file"]);
        drop(truncate.current_dir(dir).spawn());
        for _ in (0..6000).take_while(|_| file.size().unwrap() != kept as u64) {
            thread::sleep(Duration::from_millis(10));
        }

        assert!(!file.has_bad_sectors());
        assert_eq!(bytes[500_000], 0);
        content[kept..].fill(0);
        assert!(bytes == content && file.has_bad_sectors());
        assert_eq!(unreadable_pages(), (content.len() - kept).div_ceil(4096));
    });
}

fn raise_refused_read(byte: *const u8) {
    let details = [0, byte.addr(), STATUS_CRC_ERROR as usize];
    // SAFETY: these are the details that Windows gives of a read that the disk refused.
    unsafe { RaiseException(EXCEPTION_IN_PAGE_ERROR as u32, 0, 3, details.as_ptr()) };
}

#[test]
fn other_threads_read_the_right_bytes_while_a_failed_page_is_replaced() {
    alone(0, |dir| {
        let (file, content) = (RealDisk.create(&dir.join("file")).unwrap(), numbered_pages());
        file.write_at(0, &content).unwrap();
        let bytes = file.map(0..content.len() as u64).unwrap();
        let (started, is_done) = (Barrier::new(4), AtomicBool::new(false));
        let is_right = |(found, written): (&u8, &u8)| found == written;
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    started.wait();
                    while !is_done.load(SeqCst) {
                        assert!(bytes.iter().zip(&content).step_by(512).all(is_right));
                    }
                });
            }
            started.wait();
            for offset in [500_000, 0, 999_999, 500_001, 70_000] {
                raise_refused_read(&bytes[offset]);
            }
            is_done.store(true, SeqCst);
        });
        assert!(bytes == content && file.has_bad_sectors());
        drop(bytes);
        file.set_size(0).expect("every part of the mapping is gone");
    });
}

#[test]
fn no_other_thread_is_given_a_mappings_addresses_while_a_failed_page_is_replaced() {
    alone(0, |dir| {
        let (file, content) = (RealDisk.create(&dir.join("file")).unwrap(), numbered_pages());
        file.write_at(0, &content).unwrap();
        let bytes = file.map(0..content.len() as u64).unwrap();
        let (started, is_done) = (Barrier::new(3), AtomicBool::new(false));
        let ask_for_them = || {
            started.wait();
            while !is_done.load(SeqCst) {
                // SAFETY: the call fails if anything lies at the addresses.
                unsafe { VirtualAlloc(bytes.as_ptr().cast(), 1, MEM_RESERVE, PAGE_NOACCESS) };
            }
        };
        thread::scope(|scope| {
            let _askers = [(); 2].map(|()| scope.spawn(ask_for_them));
            started.wait();
            bytes.iter().step_by(64 << 10).rev().for_each(|byte| raise_refused_read(byte));
            is_done.store(true, SeqCst);
        });
        assert!(bytes == content);
    });
}

#[test]
fn a_piece_that_is_lent_as_it_is_appended_maps_only_the_end_of_its_file() {
    alone(0, |dir| {
        let (file, content) = (RealDisk.create(&dir.join("file")).unwrap(), numbered_pages());
        for (offset, piece) in (0..).step_by(100_000).zip(content.chunks(100_000)) {
            file.write_at(offset, piece).unwrap();
            let bytes = file.map(offset..offset + piece.len() as u64).unwrap();
            let mut view = MEMORY_BASIC_INFORMATION::default();
            // SAFETY: the call writes no more than the length given.
            unsafe { VirtualQuery(bytes.as_ptr().cast(), &mut view, size_of_val(&view)) };
            assert!(bytes.as_ptr().addr() - view.AllocationBase.addr() < 64 << 10);
            raise_refused_read(&bytes[70_000]);
            assert!(bytes == piece && file.has_bad_sectors());
        }
    });
}

#[test]
fn a_fault_outside_every_mapping_still_ends_the_process() {
    alone(EXCEPTION_ACCESS_VIOLATION, |dir| {
        let [kept, dropped] = ["kept", "dropped"].map(|name| {
            let file = RealDisk.create(&dir.join(name)).unwrap();
            file.write_at(0, b"mapped").unwrap();
            file.map(0..6).unwrap()
        });
        let address = dropped.as_ptr();
        drop(dropped);
        // SAFETY: the fault is what the test is for.
        assert_eq!(unsafe { address.read_volatile() }, kept[0]);
    });
}

#[test]
fn a_lock_keeps_other_processes_out_until_its_own_is_killed() {
    if let Some(dir) = folder_of_child() {
        let _lock = RealDisk.lock(&dir).unwrap();
        eprintln!("locked");
        return drop(std::io::stdin().read(&mut [0]));
    }
    let dir = tempfile::tempdir().unwrap();
    let mut app = child(dir.path());
    let mut app =
        app.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(app.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap() == "locked"));
    let refusal = || RealDisk.lock(dir.path()).err().map(|error| error.kind());
    let while_alive = refusal();
    app.kill().unwrap();
    app.wait().unwrap();
    assert_eq!((while_alive, refusal()), (Some(ErrorKind::WouldBlock), None));
}

#[test]
fn locking_a_folder_settles_the_replacements_and_removals_that_a_crash_left() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("captures/north");
    fs::create_dir_all(&dir).unwrap();
    let left = [("a~replaced", "old"), ("b~replaced", "old"), ("b", "new"), ("1~removed", "gone")];
    left.iter().for_each(|(name, content)| fs::write(dir.join(name), content).unwrap());

    let _lock = RealDisk.lock(root.path()).unwrap();
    assert_eq!(["a", "b"].map(|name| fs::read_to_string(dir.join(name)).unwrap()), ["old", "new"]);
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);
}

/// A file's access list, in the security descriptor definition language.
fn access_list(path: &Path) -> String {
    let path = Vec::from_iter(path.as_os_str().encode_wide().chain([0]));
    let (mut buffer, mut text) = ([0u64; 512], std::ptr::null_mut());
    let (len, descriptor) = (size_of_val(&buffer) as u32, buffer.as_mut_ptr().cast());
    // SAFETY: the buffer has the length given, and the path and the text end with zeros.
    unsafe {
        assert_ne!(GetFileSecurityW(path.as_ptr(), ACCESS_LIST, descriptor, len, &mut 0), 0);
        assert_ne!(describe(descriptor, SDDL_REVISION_1, ACCESS_LIST, &mut text, &mut 0), 0);
        std::ffi::CStr::from_ptr(text.cast()).to_string_lossy().into_owned()
    }
}

#[test]
fn a_new_file_is_closed_to_other_users() {
    let dir = tempfile::tempdir().unwrap();
    RealDisk.create(&dir.path().join("file")).unwrap();
    let list = access_list(&dir.path().join("file"));
    // Everyone, the built-in users, and all who have signed in.
    assert!([";WD)", ";BU)", ";AU)"].iter().all(|group| !list.contains(group)), "{list}");
    assert!(list.contains("(A;;FA;"), "{list}");
}

#[test]
fn opening_waits_for_a_scanner_that_has_the_file_to_itself() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("file");
    RealDisk.create(&path).unwrap();
    let scanner = fs::File::options().read(true).share_mode(0).open(&path).unwrap();
    thread::spawn(|| {
        thread::sleep(Duration::from_millis(30));
        drop(scanner);
    });
    RealDisk.open(&path).unwrap();
}

/// "Access denied" has the number that `EIO` has on Unix.
#[test]
fn a_denied_write_is_not_taken_for_a_bad_sector() {
    let dir = tempfile::tempdir().unwrap();
    RealDisk.create(&dir.path().join("file")).unwrap();
    let file = RealDisk.open_to_read(&dir.path().join("file")).unwrap();
    let error = file.write_at(0, b"denied").unwrap_err();
    assert!(error.kind() == ErrorKind::PermissionDenied && !is_unreadable(&error));
}

#[test]
fn a_reader_of_pages_that_are_not_in_memory_is_told_to_fetch_them() {
    let dir = tempfile::tempdir().unwrap();
    let (file, content) = (RealDisk.create(&dir.path().join("file")).unwrap(), numbered_pages());
    file.write_at(0, &content).unwrap();
    let (bytes, mut paging) = (file.map(0..content.len() as u64).unwrap(), Paging::default());
    paging.watch(100, |_| assert!(bytes[..500_000] == content[..500_000]));
    paging.watch(100, |should_fetch| {
        assert!(should_fetch);
        fetch(&bytes[500_000..]);
        assert!(bytes == content);
    });
}

#[test]
fn another_process_has_the_same_name_for_the_boot() {
    if let Some(dir) = folder_of_child() {
        let (name, _) = cellsync_host::Host::real().clock.boot().expect("the boot has no name");
        return std::fs::write(dir.join("boot"), name).unwrap();
    }
    let [first, second] = [(); 2].map(|()| {
        let dir = tempfile::tempdir().unwrap();
        assert!(child(dir.path()).status().unwrap().success());
        std::fs::read_to_string(dir.path().join("boot")).unwrap()
    });
    assert_eq!(first, second);
    // Wine lets a program read Linux's name, which Windows doesn't have.
    assert_ne!(Some(first), std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());
}
