//! A device's side of the sync protocol: which URL to use, how much to send, when to try again, and
//! what to do about each reply.
//!
//! A [`Syncer`] makes those decisions. It reaches the device's data through a [`Tablet`] and its
//! [`Region`]s, and the network through a [`Transport`]. So the same code drives a real device, a
//! simulated one, and a load test's clients that have no index and no disk.

mod backlog;
mod backoff;
mod batch;
mod budget;
mod decide;
mod download;
mod error;
mod failure;
mod files;
mod findings;
mod hold;
mod https;
mod inquiry;
mod link;
mod orders;
mod pace;
mod probe;
mod queue;
mod remote;
mod reply;
mod rounds;
mod session;
mod survey;
mod syncer;
mod tablet;
mod transport;
mod turns;
mod unsurveyed;
mod upload;
mod urls;
mod witnesses;

pub use decide::Cursor;
pub use error::{Error, LocalError};
pub use files::{
    Arrival, FileFolder, FileQueue, FileQueues, FileSyncError, FileSyncer, Outgoing, Wanted,
};
pub use findings::{Findings, RecordedDates};
pub use https::HttpTransport;
pub use session::{Progress, SyncOptions, Watcher};
pub use syncer::{Settings, Syncer, Traffic};
pub use tablet::{Contact, FRAME_WRITES, Region, Regions, Statuses, Stream, Tablet};
pub use transport::{Body, Transport, UploadPiece, UploadPieces};
