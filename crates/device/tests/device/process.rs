//! What the rest of an app's process may do around a device.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use cellsync::{Capture, Device, Options, Tuning};
use rayon::prelude::*;

use crate::fixture::*;

/// Runs a test again in a process of its own, unless this is that process. It says whether it is.
fn is_alone(test: &str) -> bool {
    const ALONE: &str = "CELLSYNC_TEST_IS_ALONE";
    let is_alone = env::var_os(ALONE).is_some();
    if !is_alone {
        let mut command = Command::new(env::current_exe().unwrap());
        let output = command.args(["--exact", test]).env(ALONE, "1").output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        assert!(printed.contains("1 passed"), "{printed}");
    }
    is_alone
}

fn both_kinds() -> [Options; 2] {
    [plain(Tuning::default()), Options { cloud: Vec::new(), ..enrolled(Tuning::default()) }]
}

fn add_many(device: &Device, count: u64) {
    let vectors = Vec::from_iter((0..count).map(vector));
    device.add(&Vec::from_iter(vectors.iter().map(|values| Capture::new(values)))).unwrap();
}

#[test]
fn a_device_keeps_its_folder_when_the_working_directory_changes() {
    if is_alone("process::a_device_keeps_its_folder_when_the_working_directory_changes") {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        env::set_current_dir(&first).unwrap();
        let device = Device::open("tablet", plain(Tuning::default())).unwrap();
        let id = device.add(&[Capture::new(&vector(1))]).unwrap().remove(0);
        env::set_current_dir(&second).unwrap();
        assert_eq!(device.get(&id).unwrap().unwrap().vector, Some(vector(1)));
    }
}

/// A forked child inherits that pool without its threads.
#[test]
fn adds_and_opens_leave_the_global_pool_alone() {
    if is_alone("process::adds_and_opens_leave_the_global_pool_alone") {
        for options in both_kinds() {
            let folder = tempfile::tempdir().unwrap();
            add_many(&Device::open(&folder, options.clone()).unwrap(), 1000);
            std::fs::remove_dir_all(folder.path().join("index")).unwrap();
            assert_eq!(Device::open(&folder, options).unwrap().status().unwrap().count, 1000);
        }
        rayon::ThreadPoolBuilder::new().build_global().expect("nothing has started it");
    }
}

#[test]
fn adds_from_the_apps_own_pool_end() {
    for options in both_kinds() {
        let (done, count) = mpsc::channel();
        thread::spawn(move || {
            let folder = tempfile::tempdir().unwrap();
            let device = Device::open(&folder, options).unwrap();
            let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
            pool.install(|| (0..16).into_par_iter().for_each(|_| add_many(&device, 300)));
            done.send(device.status().unwrap().count).unwrap();
        });
        assert_eq!(count.recv_timeout(Duration::from_secs(60)), Ok(4800), "they are stuck");
    }
}

#[test]
fn every_kind_of_call_from_a_pool_of_one_thread_ends() {
    let (done, count) = mpsc::channel();
    thread::spawn(move || {
        let folder = tempfile::tempdir().unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let open = || Device::open(&folder, plain(Tuning::default())).unwrap();
        let device = pool.install(open);
        let work = |number| {
            add_many(&device, 300);
            let ids = device.add(&[Capture::new(&vector(number))]).unwrap();
            device.search(&vector(number), 10).unwrap();
            device.delete(&ids).unwrap();
        };
        pool.install(|| (0..8).into_par_iter().for_each(work));
        drop(device);
        std::fs::remove_dir_all(folder.path().join("index")).unwrap();
        done.send(pool.install(open).status().unwrap().count).unwrap();
    });
    assert_eq!(count.recv_timeout(Duration::from_secs(120)), Ok(2400), "they are stuck");
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
mod c {
    pub const RLIMIT_NPROC: i32 = 6;
    pub const NOBODY: u32 = 65_534;

    // SAFETY: these are glibc's signatures.
    unsafe extern "C" {
        pub safe fn feenableexcept(traps: i32) -> i32;
        pub safe fn fedisableexcept(traps: i32) -> i32;
        pub safe fn fegetexcept() -> i32;
        pub safe fn setuid(user: u32) -> i32;
        pub safe fn setrlimit64(resource: i32, limits: &[u64; 2]) -> i32;
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn the_apps_floating_point_traps_strike_neither_calls_nor_upkeep() {
    if is_alone("process::the_apps_floating_point_traps_strike_neither_calls_nor_upkeep") {
        let (folder, vectors) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..900).map(vector)));
        c::feenableexcept(-1);
        let traps = c::fegetexcept();
        let device = Device::open(&folder, plain(Tuning::default())).unwrap();
        for some in vectors.chunks(100) {
            device.add(&Vec::from_iter(some.iter().map(|values| Capture::new(values)))).unwrap();
            assert_eq!(device.search(&some[0], 10).unwrap().hits.len(), 10);
            while device.status().unwrap().busy {
                thread::yield_now();
            }
        }
        drop(device);
        assert!(Device::verify(&folder).unwrap().is_empty());
        assert_eq!(c::fedisableexcept(-1), traps, "the app has lost its traps");
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn every_call_ends_well_when_the_system_has_no_thread_to_give() {
    if is_alone("process::every_call_ends_well_when_the_system_has_no_thread_to_give") {
        // The limit doesn't bind root.
        c::setuid(c::NOBODY);
        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let device = Device::open(&folder, plain(Tuning::default())).unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert_eq!(c::setrlimit64(c::RLIMIT_NPROC, &[1, 1]), 0);
        assert_eq!(runtime.block_on(cellsync::Host::real().offload(|| 7)), 7);
        add_many(&device, 1000);
        pool.install(|| add_many(&device, 1000));
        assert_eq!(device.search(&vector(1), 10).unwrap().hits.len(), 10);
        assert_eq!(device.status().unwrap().count, 2000);
    }
}
