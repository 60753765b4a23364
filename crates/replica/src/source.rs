//! Where a replica's data comes from: the cloud, a bundle, or a node's own publisher.

use bytes::Bytes;
use cellsync_protocol::{Digest, Resource};

use crate::{Provenance, Result};

/// Takes a download's bytes as they arrive. It may be given none, to say that a reply has begun
/// or has stalled.
pub type Sink<'a> = dyn FnMut(&[u8]) -> Result<()> + Send + 'a;

/// Serves one region's resources.
#[async_trait::async_trait]
pub trait Source: Send + Sync {
    /// Passes a resource's bytes from `offset` on to `sink`.
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()>;

    /// The same for what other tablets are likely to want too: a pack by its digest, or records by their
    /// [`records_name`](cellsync_protocol::records_name). A cache on the way may serve them.
    async fn read_cacheable(
        &self,
        _name: Digest,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        self.read(resource, offset, sink).await
    }

    /// The same for receipts, which are gone unless their last version has the manifest `target`.
    /// Nothing in them shows which history they are of.
    async fn read_receipts(
        &self,
        _target: Digest,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        self.read(resource, offset, sink).await
    }

    /// Whether it serves sketches. They take more work than lists of members, and save only bytes.
    fn has_sketches(&self) -> bool {
        false
    }

    /// Whether a second request beside one that is under way saves a round trip.
    fn overlaps_requests(&self) -> bool {
        false
    }

    /// Checked envelopes that together hold just the records asked for, if it has them on the disk
    /// already. They then needn't be staged.
    fn envelopes(&self, _resource: &Resource) -> Option<Vec<Bytes>> {
        None
    }

    /// The past of a version, for its bundle, if it knows that.
    async fn provenance(&self, _version: u64) -> Result<Option<Provenance>> {
        Ok(None)
    }
}
