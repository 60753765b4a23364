//! The regions' unfinished downloads, which give their room up before a capture is refused.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use cellsync_host::Disk;
use cellsync_replica::{Download, give_up_staged, staged_bytes};
use parking_lot::Mutex;

/// A download as a sync keeps it between two turns. It maps what it has staged, so only dropping
/// it frees that. It is locked while bytes arrive, and empty once it has been given up.
pub type KeptDownload = tokio::sync::Mutex<Option<Download>>;

#[derive(Debug)]
pub struct Downloads {
    disk: Arc<dyn Disk>,
    /// By the folder of their replica.
    all: Mutex<BTreeMap<PathBuf, Weak<KeptDownload>>>,
}

impl Downloads {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Downloads {
        Downloads { disk, all: Mutex::default() }
    }

    /// Learns of a replica's folder, and of the download that is staged there now.
    pub fn note(&self, replica: PathBuf, download: Weak<KeptDownload>) {
        self.all.lock().insert(replica, download);
    }

    /// Drops all but those whose bytes are arriving, which a full disk ends by itself.
    pub(super) fn give_up(&self) {
        for (replica, download) in self.all.lock().iter() {
            let download = download.upgrade();
            let Ok(idle) = download.as_ref().map(|it| it.try_lock()).transpose() else { continue };
            if staged_bytes(&*self.disk, replica) > 0 {
                idle.into_iter().for_each(|mut download| *download = None);
                give_up_staged(&*self.disk, replica);
            }
        }
    }
}
