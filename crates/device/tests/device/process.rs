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
