//! The formats of each release, frozen as the files in a folder with its name.
//!
//! That release's binary wrote them, by playing the [story] on a simulated clock. The tests give
//! them to today's code. They are never written again: a change that fails those tests strands real
//! tablets.

mod cloud;
mod files;
pub mod story;
mod wire;

use std::path::Path;
use std::sync::Arc;

use cellsync::{Engine, Options, Transport};
use cellsync_host::{Host, RealDisk};

pub use cloud::{Cloud, objects_of};
pub use files::{Files, read_files, write_files};
pub use wire::{Exchange, Recorder};

/// Opens a tablet that reaches the cloud by `link`. Each open of a folder needs its own `seed`.
pub fn open_tablet(
    dir: &Path,
    token: &str,
    link: Arc<dyn Transport>,
    seed: u64,
) -> cellsync::Result<Engine> {
    open_tablet_on(Host::simulated(Arc::new(RealDisk), seed), dir, token, link)
}

/// [`open_tablet`] on a machine of the caller's.
pub fn open_tablet_on(
    host: Host,
    dir: &Path,
    token: &str,
    link: Arc<dyn Transport>,
) -> cellsync::Result<Engine> {
    let mut options = Options::synced("https://cloud.example", token);
    // Small segments, so that a few captures close some.
    options.tuning.segment_bytes = 2 << 10;
    Engine::open(host, link, dir, &options)
}
