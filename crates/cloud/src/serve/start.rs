//! Starting a node that serves reads for as long as its store refuses writes.

use std::convert::Infallible;
use std::time::Duration;

use cellsync_protocol::Digest;
use cellsync_store::Store;
use cellsync_store::backend::{Bucket, hidden_versions};
use object_store::path::Path;
use tokio::time::sleep;

use crate::{Error, Node, NodeParts, Result, Tuning};

const WRITE_RETRY: Duration = Duration::from_secs(1);

/// What a node is started with.
pub(super) struct Starter {
    pub parts: NodeParts,
    /// The node's store, by a handle that is not the node's.
    pub store: Store,
    pub bucket: Option<Bucket>,
}

impl Starter {
    /// Starts a node, which only reads if the store `has_cloud` and refuses writes.
    pub async fn start(&self, has_cloud: bool) -> Result<Node> {
        let start = async {
            Node::start(NodeParts { tuning: self.tuning().await?, ..self.parts.clone() }).await
        };
        match Box::pin(start).await {
            Err(error) if has_cloud && is_of_store(&error) && !self.takes_a_write().await => {
                tracing::warn!(%error, "this node only reads until the store takes its writes");
                Box::pin(Node::start_reading(self.parts.clone())).await.or(Err(error))
            }
            outcome => outcome,
        }
    }

    /// Has a `node` that only reads write as soon as it can. This ends only if the store proves unfit.
    pub async fn finish(&self, node: &Node) -> Result<Infallible> {
        let mut is_started = !node.cloud.context.store.only_reads();
        while !is_started {
            sleep(WRITE_RETRY).await;
            let begin =
                async { node.begin_writing(self.parts.store.clone(), self.tuning().await?).await };
            match Box::pin(begin).await {
                Err(error) if is_of_store(&error) => continue,
                outcome => outcome?,
            }
            tracing::info!("the store takes this node's writes");
            is_started = true;
        }
        std::future::pending().await
    }

    /// The node's tuning, once a bucket has shown that it keeps no old versions.
    async fn tuning(&self) -> Result<Tuning> {
        let NodeParts { tuning, host, .. } = &self.parts;
        let Some(bucket) = self.bucket.clone().filter(|_| !tuning.allow_versioning) else {
            return Ok(tuning.clone());
        };
        let store_lists_no_versions = hidden_versions::rule_out(&self.store, bucket, host).await?;
        Ok(Tuning { store_lists_no_versions, ..tuning.clone() })
    }

    async fn takes_a_write(&self) -> bool {
        let path = Path::from_iter(["probes", &Digest(self.parts.host.random()).to_string()]);
        let is_taken = self.store.put_value(&path, &()).await.is_ok();
        if is_taken {
            _ = self.store.delete(&path).await;
        }
        is_taken
    }
}

fn is_of_store(error: &Error) -> bool {
    matches!(error, Error::Store(_) | Error::Unavailable(_) | Error::Contended(_))
}
