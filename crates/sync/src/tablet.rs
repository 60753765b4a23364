//! What a sync needs of the device that it serves.
//!
//! A call that may touch the disk is made through [`cellsync_host::Host::offload`], and runs to its
//! end even if the sync is cancelled. The others are marked as quick.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cellsync_protocol::v2::{
    Comparison, Conflict, ConflictCheck, Date, Doubt, Download, Frame, Health, Refusal, Resent,
    SeqSet, Standing, StreamStatus, Witness, WriteId,
};
use cellsync_protocol::{Step, StreamId};
use cellsync_replica::{FirstRecords, Source};
use tokio::sync::Notify;

use crate::{Cursor, Findings, LocalError, Progress};

/// The most writes that a frame should have. A cut wastes half a frame on average.
pub const FRAME_WRITES: usize = 8;

/// A device and its own writes.
pub trait Tablet: Send + Sync + 'static {
    /// One of its regions.
    type Region: Region;

    /// Its regions now. The same `Arc` comes back until they change. Quick.
    fn regions(&self) -> Arc<Regions<Self::Region>>;

    /// Gets a `notify_one` whenever there are new writes to upload. Quick.
    fn upload_is_due(&self) -> &Notify;

    /// Each stream that has an unconfirmed write, or one that could be sent again if the cloud had
    /// lost it. The oldest comes first. Quick.
    fn streams(&self) -> Vec<Stream>;

    /// Makes the times of all writes so far final, durably. It is called only after a survey.
    fn finalize(&self) -> Result<(), LocalError>;

    /// Reads the first of `seqs`, which are final, and as many after it as fit in about `bytes`.
    /// If the first can't be read, it gives nothing and takes that one out of [`Stream::unsent`].
    fn read_frame(
        &self,
        stream: StreamId,
        seqs: Range<u64>,
        bytes: usize,
    ) -> Result<Option<Frame>, LocalError>;

    /// What it knows of a frame's writes, if they are from before a restore that has lost some.
    fn resent(&self, _frame: &Frame) -> Option<Resent> {
        None
    }

    /// Notes whether the frames that were read since the last call may have been logged. Quick.
    fn settle_frames(&self, _may_be_logged: bool) {}

    /// Learns whether another folder may have written beside the writes that a reply is about to
    /// confirm. It has the reply's `others_slots`. Quick.
    fn note_others(&self, _standing: &Standing, _slots: Option<&[u64]>, _statuses: &Statuses) {}

    /// Takes up the checks and doubts that were put off. Quick.
    fn ask_again(&self) {}

    /// Whether some confirmed writes should now be checked for conflicts. Quick.
    fn is_check_due(&self) -> bool {
        false
    }

    /// The first of those writes, and a check of them that takes about `bytes`.
    fn next_check(&self, _bytes: usize) -> Result<(Vec<WriteId>, ConflictCheck), LocalError> {
        Ok(Default::default())
    }

    /// Takes the answer to a check of some `writes`. With no conflicts at all, the check is put off.
    fn take_conflicts(
        &self,
        _writes: &[WriteId],
        _conflicts: Option<Vec<Conflict>>,
        _comparisons: Vec<Comparison>,
    ) {
    }

    /// The time by a clock that nobody can set, and that goes on while the machine sleeps. Quick.
    fn steady_ms(&self) -> u64 {
        0
    }

    /// The dates that a survey has yet to look up or to record, after its `findings` so far. Quick.
    fn dates_to_ask(&self, _findings: Option<&Findings>) -> Vec<Date> {
        Vec::new()
    }

    /// The streams that some survey has asked about since their last writes. With a `standing`, only a
    /// survey in its history and its write regions counts. Quick.
    fn surveyed_streams(&self, _standing: Option<&Standing>) -> BTreeSet<StreamId> {
        BTreeSet::new()
    }

    /// Takes the statuses of a survey that a later open may have to finish.
    fn take_part_of_survey(&self, _findings: &Findings) -> Result<(), LocalError> {
        Ok(())
    }

    /// Takes a whole survey: its statuses replace what the device believed, and each open gets its
    /// date. Only a survey brings another history or other write regions. No upload is made or
    /// answered while one is under way.
    fn take_survey(&self, findings: &Findings) -> Result<(), LocalError>;

    /// Takes the reply to an upload, whose statuses add to what the device knew. A refused write
    /// is never sent again.
    fn take_confirmations(
        &self,
        statuses: &Statuses,
        refused: Option<Refusal>,
    ) -> Result<(), LocalError>;

    /// Takes the witnesses, the highest time and the store's time from a reply whose history and
    /// write regions are those of the last survey. Replies may come out of order. Quick.
    fn take_standing(&self, standing: &Standing);

    /// The newest witness of each region. Quick.
    fn witnesses(&self) -> Vec<Witness>;

    /// What each poll reports. The sync fills in the download.
    fn health(&self) -> Result<Health, LocalError>;

    /// Whether that would count any files. Quick.
    fn has_unsent_files(&self) -> bool {
        false
    }

    /// Takes the cloud's word on which regions are the device's. It keeps the others as former ones,
    /// and with `drop_first` lets go of their records at once.
    fn assign(&self, names: &[String], drop_first: bool) -> Result<(), LocalError>;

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

/// The writes that one open of a device made to one of its logs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream {
    /// Its name.
    pub id: StreamId,
    /// The region where its writes belong. A stream of deletes has none, and goes to every write region.
    pub home: Option<Arc<str>>,
    /// The number of its last write.
    pub last: u64,
    /// The number of its last write whose time is final, or 0.
    pub last_final: u64,
    /// Its writes that are neither confirmed nor refused, less those that can't be read for now.
    pub unsent: SeqSet,
    /// Whether any of its writes is neither confirmed nor refused, readable or not.
    pub has_unconfirmed: bool,
}

impl Stream {
    /// A stream has one home, so its adds get another name if a first survey moves them to `region`.
    /// Each copy of a folder gives them the same, so the cloud logs them once.
    pub fn id_once_moved(id: StreamId, region: &str) -> StreamId {
        let hash = cellsync_protocol::Digest::of_value(&(id, region));
        StreamId(std::array::from_fn(|at| hash.0[at]))
    }
}

/// What the cloud has of some streams.
pub type Statuses = [(StreamId, StreamStatus)];

/// What a poll has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contact<'a> {
    /// The cloud accepts the token.
    Accepted,
    /// The cloud has said that it doesn't.
    Refused,
    /// This region has reached the version that was the cloud's newest at this time of the calendar.
    InStep(&'a str, u64),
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

/// A device's version of one region's records.
#[async_trait::async_trait]
pub trait Region: Send + Sync + 'static {
    /// A step that is being downloaded.
    type Download: Send + 'static;
    /// As much of a step as is installed at once.
    type Part: Send + 'static;

    /// Its name. Quick.
    fn name(&self) -> &Arc<str>;

    /// Whether searches still cover its records. A former region is kept in step until they don't. Quick.
    fn is_searched(&self) -> bool;

    /// How far a first download has got, while one is under way. Quick.
    fn first_download(&self) -> Option<Download> {
        None
    }

    /// Where its downloads stand.
    fn cursor(&self) -> Result<Cursor, LocalError>;

    /// The version that searches cover, if they cover all of it. Quick.
    fn version(&self) -> Option<u64>;

    /// Learns the cloud's newest version, before a step towards it. Quick.
    fn note_head(&self, _head: u64) {}

    /// Gives up its version, so that it gets `count` records by a first download, and says whether it could.
    fn forget_version(&self, _count: u64) -> bool {
        false
    }

    /// Learns from a poll whether the region holds its captures. Quick.
    fn note_mode(&self, _holds_captures: bool) {}

    /// Whether its disk is too tight for this step's pack, so that it should compare instead.
    fn should_compare(&self, _step: &Step) -> bool {
        false
    }

    /// Starts a step, or takes it up again after a restart.
    fn begin(&self, step: Step) -> cellsync_replica::Result<Self::Download>;

    /// Whether the step that is between two turns should rather begin again. Quick.
    fn should_begin_again(&self, _download: &Self::Download) -> bool {
        false
    }

    /// Reads from `source` until there is something to install. After
    /// [`cellsync_replica::Error::Source`] it is called again with the same download.
    async fn download(
        &self,
        download: &mut Self::Download,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Self::Part>;

    /// How a download stands with the records that its step wants first. Quick.
    fn first_records(_download: &Self::Download) -> FirstRecords {
        FirstRecords::Unasked
    }

    /// Has a download bring its first records up to a `later` step's version.
    fn renew_first_records(&self, _download: &mut Self::Download, _later: &Step) {}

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

    /// Learns that it is at `head` with all its receipts. So of the adds that [`Cursor::confirmed`]
    /// stood for, the cloud holds those that are still live. It should search `keep_captures`. Quick.
    fn settle(&self, head: u64, confirmed: u64, keep_captures: u64);

    /// Whether it has any [`Region::doubts`]. Quick.
    fn has_doubts(&self, _doubt: Doubt) -> bool {
        false
    }

    /// The write ids and the keys of up to `most` adds of which an earlier release may have been wrong.
    fn doubts(&self, _doubt: Doubt, _most: usize) -> Result<Vec<(WriteId, String)>, LocalError> {
        Ok(Vec::new())
    }

    /// Takes the cloud's word on some of those.
    fn settle_doubts(&self, _doubt: Doubt, _answers: &[(WriteId, bool)]) {}

    /// Keeps all doubts but [`Doubt::IsLogged`] out of sight until [`Tablet::ask_again`]. Quick.
    fn put_off_doubts(&self) {}

    /// Whether it has so many captures to let go that it shouldn't wait for a held poll's end. Quick.
    fn needs_settling(&self) -> bool {
        false
    }
}
