//! A node, apart from its sockets.

use std::path::PathBuf;
use std::sync::Arc;

use axum::http::{Request, Response};
use bytes::Bytes;
use cellsync_host::Host;
use cellsync_server::Key;
use object_store::ObjectStore;

use crate::{Result, Tuning};

/// Carries requests to the other nodes of a cluster.
#[async_trait::async_trait]
pub trait Peers: Send + Sync {
    /// Sends `request`, whose URI is a path, to the node at `url`. It need have no deadline.
    async fn send(&self, url: &str, request: Request<Bytes>) -> std::io::Result<Response<Bytes>>;
}

/// What a [`Node`] is made of.
pub struct NodeParts {
    /// The truth. Nodes on one store form a cluster.
    pub store: Arc<dyn ObjectStore>,
    /// The machine.
    pub host: Host,
    /// A folder on the host's disk, for this node alone.
    pub cache: PathBuf,
    /// Where the other nodes reach it. This is also its name.
    pub url: String,
    /// The same on every node of a cluster.
    pub admin_key: Key,
    /// Its way to the other nodes.
    pub peers: Arc<dyn Peers>,
    /// Intervals, retentions and sizes.
    pub tuning: Tuning,
}

/// One node of a cloud. It is cheap to clone.
#[derive(Clone)]
pub struct Node {}

impl Node {
    /// Claims the cache, and checks that the store keeps its promises.
    pub async fn start(parts: NodeParts) -> Result<Node> {
        todo!()
    }

    /// The admin API, the sync protocol and the fleet page.
    pub fn router(&self) -> axum::Router {
        todo!()
    }

    /// Heartbeats, publishing, retraining and collection, until it is dropped or the node is killed.
    /// Requests get right answers without it.
    pub fn background(&self) -> impl Future<Output = ()> + Send + use<> {
        async { todo!() }
    }

    /// Stops every task and request of the node where it stands, as a crash would.
    pub fn kill(&self) {
        todo!()
    }
}
