//! Offline vector search that keeps its index in step with a central copy.
//!
//! ```
//! use cellsync::{Capture, Device, Metric, Options};
//!
//! # let folder = tempfile::tempdir()?;
//! // For a device that syncs, use `Options::synced(url, token)`.
//! let device = Device::open(&folder, Options::embedded(3, Metric::Cosine))?;
//! let ids = device.add(&[Capture::new(&[0.1, 0.9, 0.2]).payload(r#"{"pole": 17}"#)])?;
//! let found = device.search(&[0.0, 1.0, 0.2], 10)?;
//! assert_eq!(found.hits[0].id, ids[0]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Start with [`Device`]. It is a thin driver around an [`Engine`], which has no threads and can be
//! run by a simulator. Inside, each region has a *log* of the device's adds and two indexes. One *table*
//! says what has become of each add and delete, and the *journal* saves that table. Searches read one
//! immutable *view* of the indexes.

mod answers;
mod context;
mod device;
mod disk;
mod double_write;
mod engine;
mod error;
mod file_folder;
mod files;
mod identity;
mod journal;
mod json_requests;
mod log;
mod options;
mod payload;
mod pools;
mod region;
mod region_folders;
mod requests;
mod saved_state;
mod sealed;
mod stopwatch;
mod table;
mod unloaded;
mod upgrade;
mod view;

pub use answers::{
    Conflict, Counted, Exported, Found, GroupCount, Hit, Page, Record, Refused, Status,
};
pub use cellsync_codec::Metric;
pub use cellsync_host::Host;
#[doc(hidden)]
pub use cellsync_host::with_default_floats;
pub use cellsync_index::{
    CountRequest, Filter, Like, MAX_COUNT_GROUPS, MAX_K, MAX_PAGED_HITS, SearchRequest,
};
pub use cellsync_protocol::Collection;
pub use cellsync_protocol::files::{FileName, MAX_TABLET_FILE_BYTES};
pub use cellsync_replica::Bundle;
pub use cellsync_sync::{
    Body, HttpTransport, Progress, SyncOptions, Transport, UploadPiece, UploadPieces, Watcher,
};
pub use device::Device;
pub use engine::Engine;
pub use error::{Error, ErrorKind, Result};
pub use file_folder::MAX_WANTED_FILES;
pub use json_requests::{ListRequest, SyncRequest};
pub use options::{Options, Tuning};
pub use requests::{Capture, List, MAX_LIST, Scope, Search};
pub use tokio_util::sync::CancellationToken;

/// Compiles the guide's examples.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/app-guide.md")]
struct AppGuide;
