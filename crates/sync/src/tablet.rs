//! What a sync needs of the device that it serves.
//!
//! A call that may touch the disk is made through [`cellsync_host::Host::offload`], and runs to its
//! end even if the sync is cancelled. The others are marked as quick.

use std::sync::Arc;

use cellsync_protocol::{Gap, Health, Step, UploadReply};
use cellsync_replica::Source;
use tokio::sync::Notify;

use crate::{Backlog, Batch, BatchPlan, Cursor, LocalError, Progress};

/// A device, apart from its regions' data.
pub trait Tablet: Send + Sync + 'static {
    /// One of its regions.
    type Region: Region;

    /// Its regions now. The same `Arc` comes back until they change. Quick.
    fn regions(&self) -> Arc<Regions<Self::Region>>;

    /// Gets a `notify_one` whenever a region has new writes to upload. Quick.
    fn upload_is_due(&self) -> &Notify;

    /// What each poll reports.
    fn health(&self) -> Result<Health, LocalError>;

    /// Takes the cloud's word on which regions are the device's. It keeps the others as former ones.
    fn assign(&self, names: &[String]) -> Result<(), LocalError>;

    /// Whether the unsent deletes of `region` are yet to follow the device, should it have been moved. Quick.
    fn hands_on_deletes(&self, _region: &str) -> bool {
        false
    }

    /// Has them follow, if it has been moved and the marks have shown which they are.
    fn hand_on_deletes(&self, _region: &Self::Region) -> Result<(), LocalError> {
        Ok(())
    }

    /// Learns which regions have been the device's first, and so take its deletes. Quick.
    fn take_write_regions(&self, _names: &[String]) {}

    /// Logs the unsent deletes of `region` in the other write regions that its uploads have heard of.
    /// Returns the [tag](cellsync_protocol::Briefing::tag) of those, also if a disk has refused.
    fn repeat_deletes(&self, _region: &Self::Region) -> Option<String> {
        None
    }

    /// Lets go of former regions' records, if the assigned ones are complete.
    fn leave_former_regions(&self) -> Result<(), LocalError> {
        Ok(())
    }

    /// Mends whatever keeps a region that is in step from being complete.
    fn repair(&self) {}

    /// Erases all but the unconfirmed writes. It may be called again and again.
    fn wipe(&self) -> Result<(), LocalError> {
        Ok(())
    }

    /// Learns what a poll has shown. Quick.
    fn note(&self, _contact: Contact<'_>) {}

    /// The counts for a sync's watcher. The sync fills in the bytes. Quick.
    fn progress(&self) -> Progress {
        Progress::default()
    }
}

/// What a poll has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contact<'a> {
    /// The cloud accepts the token.
    Accepted,
    /// The cloud has said that it doesn't.
    Refused,
    /// This region has reached the cloud's newest version.
    InStep(&'a str),
}

/// A device's regions.
#[derive(Debug)]
pub struct Regions<R> {
    /// The assigned ones come first, and the device writes to the very first.
    pub all: Vec<Arc<R>>,
    assigned: usize,
}

impl<R> Regions<R> {
    /// The first `assigned` of `all` are the device's now.
    pub fn new(all: Vec<Arc<R>>, assigned: usize) -> Regions<R> {
        Regions { all, assigned }
    }

    /// Those that it keeps in step.
    pub fn assigned(&self) -> &[Arc<R>] {
        &self.all[..self.assigned]
    }

    /// Those that it once had, and may still have writes for.
    pub fn former(&self) -> &[Arc<R>] {
        &self.all[self.assigned..]
    }
}

/// What a device has of one region: its own writes, and a version of the cloud's records.
#[async_trait::async_trait]
pub trait Region: Send + Sync + 'static {
    /// A step that is being downloaded.
    type Download: Send + 'static;
    /// As much of a step as is installed at once.
    type Part: Send + 'static;

    /// Its name. Quick.
    fn name(&self) -> &Arc<str>;

    /// Whether its log keeps no add. Quick.
    fn has_only_deletes(&self) -> bool {
        false
    }

    /// How far its writes have got. Quick.
    fn backlog(&self) -> Backlog;

    /// The number of its last delete that is still to be uploaded. Quick.
    fn last_unsent_delete(&self) -> Option<u64> {
        None
    }

    /// The same among those whose keys have an unsent add in `other`. Quick.
    fn last_delete_before(&self, _other: &Self) -> Option<u64> {
        None
    }

    /// Makes the next upload.
    fn next_batch(&self, plan: BatchPlan) -> Result<Batch, LocalError>;

    /// Takes the cloud's reply to a batch. Returns false if the marks don't show how far the cloud
    /// has got, so that other streams must be asked about first.
    fn apply_ack(&self, batch: &Batch, reply: UploadReply) -> Result<bool, LocalError>;

    /// Learns which writes uploads have stepped over, before any receipt passes them. Quick.
    fn take_gaps(&self, _gaps: &[Gap]) {}

    /// Where its downloads stand.
    fn cursor(&self) -> Result<Cursor, LocalError>;

    /// The version that searches cover, if they cover all of it. Quick.
    fn version(&self) -> Option<u64>;

    /// Learns the cloud's newest version, before a step towards it. Quick.
    fn note_head(&self, _head: u64) {}

    /// Starts a step, or takes it up again after a restart.
    fn begin(&self, step: Step) -> cellsync_replica::Result<Self::Download>;

    /// Reads from `source` until there is something to install. After
    /// [`cellsync_replica::Error::Source`] it is called again with the same download.
    async fn download(
        &self,
        download: &mut Self::Download,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Self::Part>;

    /// Refuses a download's next `bytes` if there is no room for them. Quick.
    fn admit(&self, _bytes: u64) -> Result<(), LocalError> {
        Ok(())
    }

    /// Installs a part of `step`, and says whether that was the last.
    fn install(
        &self,
        step: &Step,
        part: Self::Part,
    ) -> Result<cellsync_replica::Result<bool>, LocalError>;

    /// Forgets a step that can't be finished.
    fn abandon(&self) {}

    /// Learns that it is at `head` with all its receipts. So the cloud holds those of its writes up
    /// to `confirmed` that are still live, of which it should search `keep_captures`. Quick.
    fn settle(&self, head: u64, confirmed: u64, keep_captures: u64);

    /// Whether it has so many captures to let go that it shouldn't wait for a held poll's end. Quick.
    fn needs_settling(&self) -> bool {
        false
    }
}
