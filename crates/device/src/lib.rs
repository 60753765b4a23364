//! Offline vector search that keeps its index in step with a central copy.

mod answers;
mod book;
mod context;
mod device;
mod engine;
mod error;
mod identity;
mod log;
mod options;
mod region;
mod requests;
mod room;
mod sealed;
mod sync;
mod twins;
mod view;

pub use answers::{Found, Hit, Progress, Record, Refused, Status};
pub use cellsync_codec::Metric;
pub use cellsync_index::{Filter, MAX_K};
pub use cellsync_protocol::Collection;
pub use device::Device;
pub use engine::Engine;
pub use error::{Error, ErrorKind, Result};
pub use options::{Options, Tuning};
pub use requests::{Capture, Scope, Search, SyncOptions, Watcher};
pub use sync::transport::{Body, HttpTransport, Transport};
pub use tokio_util::sync::CancellationToken;
