//! A real `Device`: its bundle, its threads and its tuning.

use std::net::TcpListener;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use cellsync::{CancellationToken, Capture, Device, ErrorKind, Options, SyncOptions, Tuning};
use cellsync_host::MemoryDisk;
use tempfile::TempDir;

use crate::fixture::*;

const MOMENT: Duration = Duration::from_millis(50);

/// A device whose cloud accepts connections, and never answers.
fn unanswered(tuning: Tuning) -> (Arc<Device>, TempDir, TcpListener) {
    let (folder, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let cloud = vec![format!("http://{}", listener.local_addr().unwrap())];
    let device = Device::open(&folder, Options { cloud, ..enrolled(tuning) }).unwrap();
    (device.into(), folder, listener)
}

#[test]
fn a_missing_bundle_stops_only_the_open_of_a_folder_that_was_never_used() {
    let folder = TempDir::new().unwrap();
    let plainly = || Options { auto_sync: false, ..enrolled(tiny()) };
    let seeded = || Options { seed: Some(folder.path().join("gone.bundle")), ..plainly() };
    for _ in 0..2 {
        assert_eq!(Device::open(&folder, seeded()).unwrap_err().kind(), ErrorKind::Invalid);
    }
    let device = Device::open(&folder, plainly()).unwrap();
    device.delete(&device.add(&[Capture::new(&vector(0))]).unwrap()).unwrap();
    drop(device);

    let status = Device::open(&folder, seeded()).unwrap().status().unwrap();
    assert_eq!((status.count, status.pending), (0, 2));
    assert!(status.last_error.unwrap().contains("gone.bundle"));
}

#[test]
fn a_watcher_may_call_the_device() {
    let calls: [fn(&Device); 2] = [
        |device| assert_eq!(device.sync(MOMENT).unwrap_err().kind(), ErrorKind::Timeout),
        Device::close,
    ];
    for call in calls {
        let (device, _folder, _listener) = unanswered(tiny());
        let (watched, (sender, outcome)) = (device.clone(), mpsc::channel());
        let watcher = Arc::new(move |_| call(&watched));
        let options = SyncOptions { watcher: Some(watcher), ..SyncOptions::within(MOMENT) };
        std::thread::spawn(move || _ = sender.send(device.sync_with(options)));
        let outcome = outcome.recv_timeout(Duration::from_secs(60)).expect("the sync returns");
        assert!(outcome.is_err());
    }
}

#[test]
fn a_slow_watcher_is_spared_the_reports_that_piled_up_meanwhile() {
    let folder = TempDir::new().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let cloud = vec![format!("http://{}", listener.local_addr().unwrap())];
    let options = Options { cloud, auto_sync: false, ..enrolled(tiny()) };
    let device = Device::open(&folder, options).unwrap();
    let (cancel, calls) = (CancellationToken::new(), Arc::new(AtomicU32::new(0)));
    let (stop, count) = (cancel.clone(), calls.clone());
    let (cut, cuts) = mpsc::channel();
    let cuts = Mutex::new(cuts);
    std::thread::spawn(move || listener.incoming().map(drop).try_for_each(|()| cut.send(())));
    let watcher = Arc::new(move |_| {
        // Each request that is cut makes a report.
        if count.fetch_add(1, Relaxed) == 0 {
            cuts.lock().unwrap().iter().take(10).for_each(drop);
            stop.cancel();
        }
    });
    let options = SyncOptions { watcher: Some(watcher), cancel, ..SyncOptions::default() };
    device.sync_with(options).unwrap_err();
    // The first, the newest of those meanwhile, one that races the cancellation, and the last.
    assert!(calls.load(Relaxed) <= 4, "{calls:?}");
}

#[test]
fn a_blocking_sync_may_be_called_from_an_executor() {
    let (device, _folder, _listener) = unanswered(tiny());
    let sync = || async { device.sync(MOMENT).unwrap_err().kind() };
    assert_eq!(futures::executor::block_on(sync()), ErrorKind::Timeout);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    assert_eq!(runtime.block_on(sync()), ErrorKind::Timeout);
}

#[test]
fn endless_waits_only_make_a_sync_patient() {
    let tuning = Tuning { stall_timeout: Duration::MAX, poll_interval: Duration::MAX, ..tiny() };
    let (device, _folder, _listener) = unanswered(tuning);
    device.add(&[Capture::new(&vector(0))]).unwrap();
    assert_eq!(device.sync(10 * MOMENT).unwrap_err().kind(), ErrorKind::Timeout);
}

#[tokio::test(start_paused = true)]
async fn no_extreme_tuning_panics() {
    let extremes: [fn(&mut Tuning, bool); 9] = [
        |tuning, most| tuning.tail_records = if most { usize::MAX } else { 0 },
        |tuning, most| tuning.max_tail_records = if most { usize::MAX } else { 0 },
        |tuning, most| tuning.frame_writes = if most { usize::MAX } else { 0 },
        |tuning, most| tuning.segment_bytes = if most { u64::MAX } else { 0 },
        |tuning, most| tuning.reserve_bytes = if most { u64::MAX } else { 0 },
        |tuning, most| tuning.retention = if most { Duration::MAX } else { Duration::ZERO },
        |tuning, most| tuning.poll_interval = if most { Duration::MAX } else { Duration::ZERO },
        |tuning, most| tuning.stall_timeout = if most { Duration::MAX } else { Duration::ZERO },
        |tuning, most| tuning.scrub_interval = if most { Duration::MAX } else { Duration::ZERO },
    ];
    for (set, most) in extremes.into_iter().flat_map(|set| [(set, false), (set, true)]) {
        let (disk, mut tuning) = (MemoryDisk::new(1), tiny());
        set(&mut tuning, most);
        for life in 0..2 {
            let engine = open(&disk, &plain(tuning.clone())).unwrap();
            if let Err(error) = add(&engine, 20 * life..20 * life + 20) {
                assert_eq!(error.kind(), ErrorKind::DiskFull, "{tuning:?}");
            }
            tokio::time::timeout(20 * MOMENT, engine.maintain_forever()).await.unwrap_err();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_daily_check_keeps_its_pace_however_seldom_the_device_polls() {
    let (disk, poll_interval) = (MemoryDisk::new(1), Duration::from_secs(3600));
    let tuning = Tuning { poll_interval, scrub_interval: Duration::ZERO, ..Tuning::default() };
    let engine = open(&disk, &plain(tuning)).unwrap();
    add(&engine, 0..200).unwrap();
    while engine.maintain().unwrap() {}
    let is_log = |path: &std::path::Path| path.extension() == Some("log".as_ref());
    let (log, size) = disk.files().into_iter().find(|(path, _)| is_log(path)).unwrap();
    disk.flip_bit(&log, 8 * size / 2).unwrap();
    tokio::time::timeout(Duration::from_secs(10), engine.maintain_forever()).await.unwrap_err();
    assert!(!engine.status().damage.is_empty());
}

#[test]
#[cfg(target_os = "linux")]
fn the_thread_that_writes_to_sockets_takes_no_sigpipe() {
    use std::fs;
    const SIGPIPE: u32 = 13;
    let (device, _folder, _listener) = unanswered(tiny());
    device.sync(MOMENT).unwrap_err();
    // Other tests' threads may be starting or ending meanwhile.
    let threads = fs::read_dir("/proc/self/task").unwrap().flatten();
    let statuses = threads.filter_map(|task| fs::read_to_string(task.path().join("status")).ok());
    let mut masks = statuses.filter(|status| status.contains("cellsync-sync")).map(|status| {
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap()
    });
    assert!(masks.any(|mask| mask >> (SIGPIPE - 1) & 1 == 1));
}
