//! A node, apart from its sockets.

mod access;
mod audit;
pub(crate) mod authority;
mod backup;
mod cache;
mod changes;
mod clock;
mod closure;
mod cloud;
mod contents;
mod control_edits;
mod device_writes;
mod fleet_metrics;
pub(crate) mod health;
mod history;
mod import;
mod jobs;
mod move_notes;
mod old_nodes;
mod once;
mod overdue;
mod reachability;
mod recoding;
mod region_deletion;
mod restore;
mod revocation;
mod rollback;
mod rollout;
mod served;
mod side_by_side;
mod start;
pub(crate) mod status;
mod upkeep;
mod vectors;
mod verify;

use std::path::PathBuf;
use std::sync::Arc;

pub(crate) use access::LEASE;
pub(crate) use backup::{Reading, back_up, check_expects_no_writes, check_first_run_finished};
pub(crate) use cache::work_dir;
use cellsync_admin::CaptureMode;
use cellsync_admin::{Restore, Restored};
use cellsync_host::{Host, Lock};
use cellsync_server::Key;
use cellsync_store::context::Context;
pub(crate) use closure::Revokee;
pub(crate) use cloud::{Cloud, misspelt};
pub(crate) use device_writes::RegionReport;
use futures::FutureExt;
pub(crate) use jobs::Command;
pub(crate) use move_notes::{MoveNote, Sign};
use object_store::ObjectStore;
pub(crate) use served::Served;
pub(crate) use upkeep::CLOUD_WIDE;
pub(crate) use vectors::Vectors;

use crate::{Peers, Result, Tuning};

/// What a [`Node`] is made of.
#[derive(Clone)]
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
    /// What the collection does with captures until it is told otherwise, if this node finds the cloud blank.
    pub first_captures: CaptureMode,
}

/// One node of a cloud. It is cheap to clone.
#[derive(Clone)]
pub struct Node {
    pub(crate) cloud: Arc<Cloud>,
    _cache_lock: Arc<Lock>,
}

impl Node {
    /// Heartbeats, publishing, retraining and collection, until it is dropped or the node is killed.
    /// Requests get right answers without it.
    pub fn background(&self) -> impl Future<Output = ()> + Send + use<> {
        self.cloud.context.until_killed(self.cloud.clone().upkeep()).map(drop)
    }

    /// Watches for a shortage of processor time, which a virtual clock never shows.
    pub async fn watch_load(self) {
        self.cloud.seats.watch_lateness().await;
    }

    /// Hands this node's regions to the others. Drop [`Node::background`] first.
    pub async fn leave(&self) -> Result<()> {
        self.cloud.cluster.leave().await?;
        if self.cloud.cluster.nodes_up() > 1 {
            tokio::time::sleep(3 * self.cloud.context.tuning.heartbeat_interval).await;
        }
        if let Err(error) = self.cloud.save_sightings().await {
            tracing::warn!(%error, "couldn't note the logs' ends in the cache");
        }
        self.cloud.save_clock().await?;
        self.cloud.health.save().await
    }

    /// Does to this node's store what [`StoreAt::restore_after`](crate::StoreAt::restore_after) does.
    pub async fn restore_after(
        &self,
        lost: Arc<dyn ObjectStore>,
        restore: Restore,
    ) -> Result<Restored> {
        self.cloud.restore_without_key(restore, Some(&self.view_of(lost).await?)).await
    }

    /// Does to any `store` what [`StoreAt::repair_from`](crate::StoreAt::repair_from) does.
    pub async fn repair(
        &self,
        store: Arc<dyn ObjectStore>,
        backup: Arc<dyn ObjectStore>,
    ) -> Result<()> {
        self.view_of(store).await?.repair_from(&self.view_of(backup).await?).await.map(drop)
    }

    async fn view_of(&self, other: Arc<dyn ObjectStore>) -> Result<Cloud> {
        let Context { host, tuning, .. } = &*self.cloud.context;
        let context = Context::new("lost", host.clone(), other, tuning.clone());
        let view = Cloud::alone(context, self.cloud.cache.with_file_name("lost"));
        view.read_clock().await.map(|()| view)
    }

    /// Stops every task and request of the node where it stands, as a crash would.
    pub fn kill(&self) {
        self.cloud.context.kill();
    }
}
