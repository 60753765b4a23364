//! One region's log, which orders and confirms every write to it.
//!
//! ```text
//! regions/REGION/{slots,stripes,checkpoints,floors}/  the log
//! regions/REGION/marks/DEVICE/N                       an archive of a device's older streams
//! regions/REGION/acknowledged                         how far the back office has the feed
//! regions/REGION/ids/                                 an index of captures' ids, for promotions
//! regions/REGION/conflicts/N-ID-WRITE                 a conflict whose second write is in slot N
//! ```

#![allow(missing_docs, reason = "only a node's own crates call this one")]

mod acts;
mod authors;
mod batch;
mod bodies;
mod bridges;
pub mod caller;
pub mod carried;
mod commit;
mod conditional;
mod conflicts;
mod entry;
mod exactly_once;
mod expired_promotions;
mod feed;
mod fences;
mod frames;
pub mod history;
mod id_index;
mod id_writes;
mod kept_commits;
mod key_id;
mod live_captures;
mod lookup;
mod lost_time;
mod old_layout;
mod order;
mod own_slots;
mod promote;
mod replaced;
mod replay;
mod resends;
mod retention;
mod salvaged;
mod state;
mod streams;
mod timestamps;
mod undone;
mod upload;
pub mod uploads;
pub mod verdicts;
mod versions;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

pub use acts::{Act, LoggedAct, SentRun, SentWrite, SlotActs};
pub use batch::{Batch, fault};
use cellsync_store::Result;
use cellsync_store::context::Context;
use cellsync_store::log::{ATTEMPTS, Coalesced, Log, Mended, Mending, Piece, Tip};
pub use conflicts::{Conflict, Folder};
pub use entry::{LoggedDelete, Op};
pub use exactly_once::{DeviceWrite, MAX_STREAM_RANGES};
pub use feed::{Cursor, FeedEntry};
pub use frames::open_frame;
pub use id_index::{Fingerprint, spans};
pub use id_writes::{Capture, KeptWrite};
pub use kept_commits::KeptCommits;
pub use key_id::{Author, KeyId};
pub use lookup::Standing;
use object_store::path::Path;
pub use order::Order;
use parking_lot::Mutex;
pub use promote::{Choice, Promotion, PublishedIds};
pub use replay::Replay;
pub use resends::{Loss, Resend};
pub use retention::Unacknowledged;
pub use salvaged::Salvaged;
pub use state::{Headline, RegionState};
pub use streams::{Stream, Streams};
pub use timestamps::{DeviceTimes, KnownTime, KnownTimes, Timestamps};
use tokio::sync::Notify;
use tokio::time::Instant;
pub use undone::Undone;
pub use upload::{Frames, Limits, Part, Upload};
pub use verdicts::Ticket;
pub use write::Write;

/// A region's log as of one slot.
pub type Head = Arc<Tip<RegionState>>;

/// One node's handle on a region. A region that was never written is an empty log.
pub struct Region {
    context: Arc<Context>,
    folder: Path,
    log: Log<RegionState>,
    queue: Mutex<commit::Queue>,
    /// Tells a commit that waits for its turn that more has arrived.
    arrived: Notify,
    /// Whether this node has made a commit that tablets should hear of, since that was last asked.
    has_news: AtomicBool,
    polls: Coalesced<Result<Head>>,
    /// When each device whose streams are paced may next have some [archived](streams).
    next_archives: Mutex<BTreeMap<String, Instant>>,
    /// The versions of the rollbacks that the publisher has skipped. They are no [`Act`].
    skipped_rollbacks: Mutex<Vec<u64>>,
    /// How far this node has kept up the [index of ids](id_index).
    indexed_slot: AtomicU64,
    kept_commits: Mutex<Weak<KeptCommits>>,
    own_slots: Mutex<own_slots::OwnSlots>,
}

impl Region {
    /// Reads nothing yet. The name must have passed `check_name`.
    pub fn new(context: Arc<Context>, name: &str) -> Region {
        let folder = Path::from_iter(["regions", name]);
        let log = Log::new(context.clone(), folder.clone());
        let (queue, arrived, has_news, polls, next_archives, skipped_rollbacks) =
            Default::default();
        Region {
            context,
            folder,
            log,
            queue,
            arrived,
            has_news,
            polls,
            next_archives,
            skipped_rollbacks,
            indexed_slot: AtomicU64::new(0),
            kept_commits: Mutex::default(),
            own_slots: Mutex::default(),
        }
    }

    pub fn log(&self) -> &Log<RegionState> {
        &self.log
    }

    pub fn set_skipped_rollbacks(&self, versions: Vec<u64>) {
        *self.skipped_rollbacks.lock() = versions;
    }

    /// Whether this node has changed the region's version or settings since the last call.
    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, Relaxed)
    }

    /// A head that covers every write confirmed before this call. The node's own upkeep gives no answer,
    /// and so looks for a lost slot only now and then.
    pub async fn head(&self) -> Result<Head> {
        match caller::Caller::current() {
            Some(_) => self.log.refresh_checking_for_gap().await,
            None => self.log.refresh().await,
        }
    }

    /// The same for a device, which on a busy node waits to share the read with others, or with a commit.
    pub async fn head_in_turn(&self) -> Result<Head> {
        if let Some(head) = self.head_of_paced_commit().await {
            return Ok(head);
        }
        self.polls.run_after(self.context.poll_rate.turn(), || self.log.refresh()).await
    }

    /// Gives the log a first slot that changes nothing, unless it has one.
    pub async fn begin_log(&self) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let head = self.head().await?;
            let (entry, body, _) = self.plan(&head, &[]).await;
            if head.slot > 0 || self.log.append(&head, entry, body).await?.is_some() {
                return Ok(());
            }
        }
        Err(self.log.contended())
    }

    /// Reads the whole log and its archives from the store, and counts its slots.
    pub async fn verify(&self) -> Result<u64> {
        let uploads = |slot: Arc<_>| async move { self.verify_uploads(&slot).await };
        let (head, slots) = self.log.verify_with(own_pieces, uploads).await?;
        for device in head.state.devices.keys() {
            self.read_archive(head.clone(), device).await?;
        }
        Ok(slots)
    }

    /// Reads the slots from `first` on, and the archives that they made. It only looks for their
    /// objects of uploads, which regions share, and notes those that it has `found`.
    pub async fn verify_from(
        &self,
        first: u64,
        found: &Mutex<BTreeSet<uploads::ObjectName>>,
    ) -> Result<()> {
        let uploads = |slot: Arc<_>| async move { self.find_uploads(&slot, found).await };
        let (head, _) = self.log.verify_slots(first, own_pieces, uploads).await?;
        for (name, device) in &head.state.devices {
            // An archive is named after the slot before the one that logs it.
            if device.archive_slot + 1 >= first {
                self.read_archive(head.clone(), name).await?;
            }
        }
        Ok(())
    }

    /// Takes from a backup what the log has lost or damaged.
    pub async fn mend_log(&self, mending: Mending<'_>) -> Result<Mended> {
        self.log.mend(mending, own_pieces).await
    }

    /// The newest head that this node has seen, which may be stale.
    pub async fn seen(&self) -> Result<Head> {
        match self.log.seen() {
            Some(head) => Ok(head),
            None => self.head().await,
        }
    }
}

/// The pieces of a slot's own body.
fn own_pieces(entry: &entry::Entry) -> Vec<Piece> {
    let sources = entry.sources(true).into_iter();
    sources.filter(|source| source.object.is_none()).map(|source| source.piece).collect()
}
