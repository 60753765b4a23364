//! A local copy of one region, kept in step by downloads that survive cuts and restarts.
//!
//! To take a [`Step`]: [`Replica::begin`] it, then pass each [`Download::next`] part to
//! [`Replica::install`] until the last. A download doesn't borrow the replica, so upkeep goes on
//! while it waits for the network.
#![allow(unused_variables, dead_code, missing_docs)]

use std::path::Path;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_host::Disk;
use cellsync_index::Snapshot;
use cellsync_protocol::{Manifest, Receipt, Resource, Step, WireError};

pub type Result<T> = std::result::Result<T, Error>;

/// Why a step didn't finish. The replica still holds what it held.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The source failed. What arrived is kept: call [`Download::next`] again.
    #[error(transparent)]
    Source(Box<dyn std::error::Error + Send + Sync>),
    /// The source no longer has the step's data: [`Replica::abandon`] it.
    #[error("the cloud no longer keeps this download")]
    Gone,
    /// The source sent something else, which was thrown away: [`Replica::abandon`] the step.
    #[error("a download is unusable: {0}")]
    Wire(#[from] WireError),
    /// The result wasn't the target: begin [`Replica::pending`] if there is one, or else poll.
    #[error("the downloaded changes don't lead to the cloud's manifest")]
    Mismatch,
    /// The index or its disk failed.
    #[error(transparent)]
    Index(#[from] cellsync_index::Error),
}

/// Takes a download's bytes as they arrive.
pub type Sink<'a> = dyn FnMut(&[u8]) -> Result<()> + Send + 'a;

/// Where one region's resources come from.
#[async_trait::async_trait]
pub trait Source: Send + Sync {
    /// Passes a resource's bytes from `offset` on to `sink`.
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()>;
}

/// What a search of the region sees.
#[derive(Clone, Debug)]
pub struct View {
    pub snapshot: Snapshot,
    /// None until the first download is complete.
    pub manifest: Option<Manifest>,
    /// Whether the snapshot is exactly that manifest. With a manifest, false means damage.
    pub complete: bool,
}

#[derive(Debug)]
pub struct Replica {}

impl Replica {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Replica> {
        todo!()
    }
    pub fn view(&self) -> View {
        todo!()
    }
    /// A step that was begun and not finished, even before a restart. Finish it before polling.
    pub fn pending(&self) -> Option<&Step> {
        todo!()
    }
    pub fn begin(&mut self, step: Step) -> Result<Download> {
        todo!()
    }
    /// Commits a part. Only the last changes the manifest.
    pub fn install(&mut self, part: Part) -> Result<()> {
        todo!()
    }
    /// Forgets the pending step.
    pub fn abandon(&mut self) {
        todo!()
    }
    pub fn is_busy(&self) -> bool {
        todo!()
    }
    pub fn maintain(&mut self) -> Result<()> {
        todo!()
    }
    pub fn scrub(&mut self, bytes: u64) -> Result<bool> {
        todo!()
    }
    pub fn verify(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Vec<String>> {
        todo!()
    }
}

#[derive(Debug)]
pub struct Download {}

impl Download {
    /// Downloads until there is something to install. It can be cancelled and called again.
    pub async fn next(&mut self, source: &dyn Source) -> Result<Part> {
        todo!()
    }
}

#[derive(Debug)]
pub struct Part {}

impl Part {
    /// Whether installing it finishes the step.
    pub fn is_last(&self) -> bool {
        todo!()
    }
    /// The step's receipts, in the last part.
    pub fn receipts(&self) -> &[Receipt] {
        todo!()
    }
}

/// A region at one version in one file. It holds no secret.
#[derive(Debug)]
pub struct Bundle {}

impl Bundle {
    /// Writes `manifest`'s records from `source`.
    pub async fn write(
        out: &mut (dyn std::io::Write + Send),
        collection: &cellsync_protocol::Collection,
        region: &str,
        manifest: &Manifest,
        source: &dyn Source,
    ) -> Result<()> {
        todo!()
    }
    /// Reads a bundle's head, from a file that `Disk::open` or another read-only mapping gave.
    pub fn open(bytes: bytes::Bytes) -> Result<Bundle> {
        todo!()
    }
    pub fn collection(&self) -> &cellsync_protocol::Collection {
        todo!()
    }
    pub fn region(&self) -> &str {
        todo!()
    }
    /// The step that brings a replica to the bundle's version, with the bundle as its [`Source`].
    pub fn step(&self) -> Step {
        todo!()
    }
}

#[async_trait::async_trait]
impl Source for Bundle {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        todo!()
    }
}
