//! The real disk in a process that forks, or has a crash reporter. Each test runs in a child.

#![cfg(unix)]
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use cellsync_host::{Disk, RealDisk};

const FOLDER: &str = "FOLDER_OF_CHILD";

/// This program, to run one test again on `dir`.
fn child(test: &str, dir: &Path) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([test, "--exact", "--nocapture"]).env(FOLDER, dir).current_dir(dir);
    command
}

fn folder_of_child() -> Option<PathBuf> {
    std::env::var_os(FOLDER).map(PathBuf::from)
}

#[test]
fn a_forked_worker_neither_frees_nor_keeps_its_parents_lock() {
    if let Some(dir) = folder_of_child() {
        let [kept, dropped] = ["kept", "dropped"].map(|name| RealDisk.lock(&dir.join(name)));
        let _kept = kept.unwrap();
        // SAFETY: the only other thread is the test harness's, which is waiting for this one.
        if unsafe { libc::fork() } == 0 {
            drop(dropped);
            eprintln!("forked");
        }
        // Both live until they are killed, or the test closes this pipe.
        _ = std::io::stdin().read(&mut [0]);
        // SAFETY: it ends the process.
        unsafe { libc::_exit(0) }
    }
    let dir = tempfile::tempdir().unwrap();
    let folders = ["kept", "dropped"].map(|name| dir.path().join(name));
    folders.iter().for_each(|folder| std::fs::create_dir(folder).unwrap());
    let mut app = child("a_forked_worker_neither_frees_nor_keeps_its_parents_lock", dir.path());
    let app = app.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut app = app.spawn().unwrap();
    let _keeps_the_worker = app.stdin.take();
    let mut said = BufReader::new(app.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap() == "forked"));
    let refusals = || folders.each_ref().map(|dir| RealDisk.lock(dir).err().map(|e| e.kind()));
    let while_alive = refusals();
    app.kill().unwrap();
    app.wait().unwrap();
    assert_eq!((while_alive, refusals()), ([Some(ErrorKind::WouldBlock); 2], [None; 2]));
}

/// Installs a handler that passes `SIGBUS` on as Python's `faulthandler` does.
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
fn install_crash_reporter() {
    static PREVIOUS: OnceLock<libc::sigaction> = OnceLock::new();
    extern "C" fn report(signal: c_int) {
        // SAFETY: it puts back an action that was in force before.
        unsafe {
            libc::sigaction(signal, PREVIOUS.get().unwrap(), std::ptr::null_mut());
            libc::raise(signal);
        }
    }
    // SAFETY: all zeros are a valid `sigaction`, and `report` has a plain handler's signature.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (report as *const () as usize, libc::SA_NODEFER);
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        PREVIOUS.get_or_init(|| previous);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_crash_reporter_makes_only_the_faults_of_others_fatal() {
    let Some(dir) = folder_of_child() else {
        let ends = ["ours", "theirs"].map(|whose| {
            let dir = tempfile::tempdir().unwrap();
            let mut app =
                child("a_crash_reporter_makes_only_the_faults_of_others_fatal", dir.path());
            let status = app.env("WHOSE", whose).output().unwrap().status;
            (status.code(), status.signal())
        });
        return assert_eq!(ends, [(Some(0), None), (None, Some(libc::SIGBUS))]);
    };
    let path = dir.join("file");
    let file = RealDisk.create(&path).unwrap();
    file.write_at(0, &[7; 1 << 18]).unwrap();
    let ours = file.map(0..1 << 18).unwrap();
    // SAFETY: reading it after the file is cut is what the test is for.
    let theirs = unsafe { memmap2::Mmap::map(&std::fs::File::open(&path).unwrap()).unwrap() };
    install_crash_reporter();
    // A page past the file's end raises the same signal as a bad sector.
    RealDisk.open(&path).unwrap().set_size(0).unwrap();
    let bytes = if std::env::var("WHOSE").unwrap() == "ours" { &ours[..] } else { &theirs[..] };
    assert!(bytes.iter().all(|&byte| byte == 0) && file.has_bad_sectors());
}

#[test]
fn a_fault_in_another_mapping_of_the_process_still_ends_it() {
    const NAME: &str = "a_fault_in_another_mapping_of_the_process_still_ends_it";
    let Some(dir) = std::env::var_os(NAME) else {
        let (dir, program) = (tempfile::tempdir().unwrap(), std::env::current_exe().unwrap());
        let ended =
            Command::new(program).arg(NAME).env(NAME, dir.path()).current_dir(&dir).output();
        return assert_eq!(ended.unwrap().status.signal(), Some(libc::SIGBUS));
    };
    let path = Path::new(&dir).join("file");
    let file = RealDisk.create(&path).unwrap();
    file.write_at(0, b"short").unwrap();
    let _ours = file.map(0..5).unwrap();
    let file = std::fs::File::open(path).unwrap();
    // SAFETY: nothing writes to the file. Reading past its end is what the test is for.
    let theirs = unsafe { memmap2::MmapOptions::new().len(1 << 20).map(&file).unwrap() };
    std::hint::black_box(theirs[1 << 19]);
}

#[test]
fn what_an_app_prints_after_closing_its_streams_reaches_no_file() {
    let Some(dir) = folder_of_child() else {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("old"), "saved").unwrap();
        let mut app =
            child("what_an_app_prints_after_closing_its_streams_reaches_no_file", dir.path());
        assert!(app.output().unwrap().status.success());
        let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
        return assert_eq!(["old", "new"].map(read), ["saved", ""]);
    };
    for is_new in [false, true] {
        // SAFETY: nothing else in this process uses the streams, and it ends below.
        (0..3).for_each(|stream| _ = unsafe { libc::close(stream) });
        let _file = match is_new {
            true => RealDisk.create(&dir.join("new")).unwrap(),
            false => RealDisk.open(&dir.join("old")).unwrap(),
        };
        // SAFETY: the bytes are as long as it says.
        (0..3).for_each(|stream| _ = unsafe { libc::write(stream, c"log".as_ptr().cast(), 3) });
    }
    // SAFETY: it ends the process.
    unsafe { libc::_exit(0) }
}

#[test]
fn more_scattered_bad_pages_than_a_process_may_have_mappings_do_not_end_it() {
    let Some(dir) = folder_of_child() else {
        let (test, dir) = (std::thread::current(), tempfile::tempdir().unwrap());
        let ended = child(test.name().unwrap(), dir.path()).output().unwrap().status;
        return assert!(ended.success(), "{ended}");
    };
    // Linux allows 65,530 by default, and each page that is replaced alone makes two more.
    let (pages, stride) = (40_000, 2 * rustix::param::page_size());
    let (path, len) = (dir.join("file"), (pages * stride) as u64);
    let file = RealDisk.create(&path).unwrap();
    file.set_size(len).unwrap();
    let bytes = file.map(0..len).unwrap();
    RealDisk.open(&path).unwrap().set_size(0).unwrap();
    assert!(bytes.iter().step_by(stride).all(|&byte| byte == 0) && file.has_bad_sectors());
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    assert!(mappings.lines().count() < 30_000);
}
