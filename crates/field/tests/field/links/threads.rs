//! Two syncs of one tablet, on real threads that are held at chosen points.

#![allow(clippy::disallowed_methods, reason = "the race needs a second thread")]

use std::path::Path;
use std::sync::{Arc, mpsc};

use cellsync::{Progress, SyncOptions};
use cellsync_host::{Clock, Disk, MemoryDisk};
use parking_lot::Mutex;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::link::Link;
use crate::site::*;

/// A calendar that holds up the opening of region `u`, and lets another thread go on meanwhile.
#[derive(Debug)]
struct HoldingClock {
    clock: Arc<dyn Clock>,
    disk: Arc<MemoryDisk>,
    /// The first is dropped to let that thread go, and the second's sender when it is done.
    other: Mutex<Option<(mpsc::Sender<()>, mpsc::Receiver<()>)>>,
}

impl Clock for HoldingClock {
    fn unix_ms(&self) -> u64 {
        let is_opening = self.disk.list(Path::new("/tablet/captures/u")).is_ok();
        let other = self.other.lock().take_if(|_| is_opening);
        if let Some((release, done)) = other {
            drop(release);
            // A sync that waits for the reassignment, as it should, isn't done by then.
            _ = done.recv_timeout(SECOND / 2);
        }
        self.clock.unix_ms()
    }
}

#[tokio::test]
async fn a_sync_that_ends_in_the_middle_of_a_reassignment_goes_on_to_the_new_regions() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    site.insert("u", 600..620).await;
    let ((release, released), (finish, done)) = (mpsc::channel(), mpsc::channel::<()>());
    let (Tablet { link, options, .. }, disk) = (site.tablet().await, MemoryDisk::new(1));
    let other = Mutex::new(Some((release, done)));
    let clock = HoldingClock { clock: site.clock.clone(), disk: disk.clone(), other };
    let tablet = Tablet::on(disk, Link::new(link.node.clone(), Arc::new(clock)), options);

    let (arrive, arrived) = oneshot::channel::<()>();
    let stop = Mutex::new(Some((arrive, released)));
    let watcher = move |progress: Progress| {
        if let Some((arrive, released)) = stop.lock().take_if(|_| progress.count == 50) {
            drop(arrive);
            _ = released.recv();
        }
    };
    let options = SyncOptions { watcher: Some(Arc::new(watcher)), ..SyncOptions::default() };
    let (engine, runtime) = (tablet.engine.clone(), Handle::current());
    let first = tokio::task::spawn_blocking(move || {
        let _finish = finish;
        runtime.block_on(engine.sync(options)).unwrap()
    });
    _ = arrived.await;
    site.call("PUT", "devices/t", json!({"regions": ["r", "s", "u"]})).await;
    tablet.sync().await;
    let status = first.await.unwrap();
    assert!(status.complete, "{status:?}");
}
