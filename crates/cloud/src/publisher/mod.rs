//! Turns each region's log into versions that devices can download.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_host::Host;
use cellsync_protocol::{Collection, Digest, Manifest, Next, Poll, Resource, StreamId};
use cellsync_replica::View;
use object_store::ObjectStore;

use crate::Result;
use crate::history::{Given, History};

/// The publisher's sizes and retentions.
#[derive(Clone, Debug)]
pub struct PublishTuning {
    /// The memory that all regions' cached blocks share.
    pub cache_bytes: usize,
    /// How long packs are kept.
    pub pack_retention: Duration,
}

impl Default for PublishTuning {
    fn default() -> Self {
        PublishTuning { cache_bytes: 512 << 20, pack_retention: Duration::from_secs(30 * 86_400) }
    }
}

impl PublishTuning {
    /// Thresholds so low that a region of a hundred records crosses them all, for simulations.
    pub fn tiny() -> Self {
        Self::default()
    }
}

/// Builds one part of an import, as the body of a request.
#[derive(Debug)]
pub struct ImportPart {}

impl ImportPart {
    /// The longest body that a node takes.
    pub const MAX_BYTES: usize = 16 << 20;

    /// An empty part.
    pub fn new() -> ImportPart {
        todo!()
    }

    /// Adds a record. The payload is JSON text, or empty for none.
    pub fn push(&mut self, id: &str, payload: &str, vector: &[f32]) {
        todo!()
    }

    /// Whether it should be sent before another record is added.
    pub fn is_full(&self) -> bool {
        todo!()
    }

    /// The request's body.
    pub fn finish(self) -> Vec<u8> {
        todo!()
    }

    /// The length of a body's first vector.
    pub(crate) fn dim(body: &[u8]) -> Result<usize> {
        todo!()
    }
}

/// What a region has published.
#[derive(Clone, Debug)]
pub(crate) struct Published {
    pub manifest: Manifest,
    /// The last log slot that it took in. The publisher never reads this or an earlier one again.
    pub slot: u64,
    /// Its cells have grown so far past their size that it needs a new epoch.
    pub outgrown: bool,
}

/// A set of centroids.
#[derive(Clone, Debug)]
pub(crate) struct Epoch {
    pub number: u32,
    pub trained_unix_ms: u64,
    /// The region that takes it first.
    pub canary: String,
}

/// How a retrain ended.
#[derive(Clone, Debug)]
pub(crate) enum Training {
    Trained(Epoch),
    TooFew {
        records: u64,
        needed: u64,
    },
    /// The new centroids fit the canary worse, by this factor, and were dropped.
    Worse {
        canary: String,
        factor: f32,
    },
}

/// One for each node.
pub(crate) struct Publisher {}

impl Publisher {
    pub fn new(
        host: Host,
        store: Arc<dyn ObjectStore>,
        cache_dir: PathBuf,
        node: String,
        collection: &Collection,
        tuning: PublishTuning,
    ) -> Result<Publisher> {
        todo!()
    }

    /// Any region's publication. One that has published nothing is at version 0.
    pub fn region(&self, name: &str) -> Arc<Publication> {
        todo!()
    }

    pub async fn newest_epoch(&self) -> Result<Option<Epoch>> {
        todo!()
    }

    /// Trains and stores the next epoch from a sample of what `regions` have published.
    pub async fn train(&self, regions: &[String]) -> Result<Training> {
        todo!()
    }

    /// The epoch that `region` should be on before it imports `parts`, trained now if need be.
    pub async fn epoch_for_import(
        &self,
        regions: &[String],
        region: &str,
        parts: &[Digest],
    ) -> Result<u32> {
        todo!()
    }

    /// Deletes old epochs.
    pub async fn collect_epochs(&self) -> Result<()> {
        todo!()
    }
}

/// One region's published versions.
pub(crate) struct Publication {}

impl Publication {
    /// What is published, from memory if that covers `version`, and else from the store.
    pub async fn published(&self, version: u64) -> Result<Published> {
        todo!()
    }

    /// Publishes until `version` is covered or the log ends.
    pub async fn publish(&self, history: &dyn History, version: u64) -> Result<Published> {
        todo!()
    }

    /// What a device should do, when the log is at version `head`.
    pub async fn next(&self, device: &str, poll: &Poll, head: u64) -> Result<Next> {
        todo!()
    }

    /// A resource's envelope.
    pub async fn resource(&self, device: &str, resource: &Resource) -> Result<Bytes> {
        todo!()
    }

    /// A record as it was given, in what is published.
    pub async fn record(&self, id: &str) -> Result<Option<Given>> {
        todo!()
    }

    /// A searchable copy of what is published.
    pub async fn view(&self) -> Result<View> {
        todo!()
    }

    /// Each stream's mark as of the slot returned, or 0.
    pub async fn marks(&self, device: &str, streams: &[StreamId]) -> Result<(u64, Vec<u64>)> {
        todo!()
    }

    /// Checks and stores one [`ImportPart`].
    pub async fn stage(&self, body: Bytes) -> Result<Digest> {
        todo!()
    }

    /// Checks that `parts` can be imported, and counts their records.
    pub async fn check_import(&self, parts: &[Digest], overwrite: bool) -> Result<u64> {
        todo!()
    }

    /// Every published record as it was given, a few megabytes at a time.
    pub fn export(self: Arc<Self>) -> futures::stream::BoxStream<'static, Result<Vec<Given>>> {
        todo!()
    }

    /// Compacts, erases and deletes what is due.
    pub async fn collect(&self) -> Result<()> {
        todo!()
    }

    /// Reads all that is published, and lists what is wrong with it.
    pub async fn verify(&self) -> Result<Vec<String>> {
        todo!()
    }
}
