//! Finding out from the store alone whether nodes run on it.

use std::collections::BTreeMap;
use std::time::Duration;

use cellsync_store::date_ms;
use tokio::time::{Instant, sleep};

use super::{Cluster, FOLDER, Heartbeat, NodeInfo};
use crate::{Error, Result};

impl Cluster {
    /// Any running node that `is_wanted`. A node at rest looks like a dead one, so it waits until each
    /// such heartbeat has outlasted any rest.
    pub async fn find_running_node(
        &self,
        is_wanted: impl Fn(&NodeInfo) -> bool,
    ) -> Result<Option<NodeInfo>> {
        let (folder, mut first_seen) = (FOLDER.into(), BTreeMap::new());
        for object in self.store.list(&folder).await? {
            match self.store.get_value::<Heartbeat>(&object.location).await {
                Ok(Some(beat)) if is_wanted(&beat.info) => {
                    first_seen.insert(object.location.clone(), (object, beat.info));
                }
                Ok(_) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let Some(newest_ms) = first_seen.values().map(|(object, _)| date_ms(object)).max() else {
            return Ok(None);
        };
        let now = self.store.new_object(self.context.host.random()).await?;
        let age = Duration::from_millis(now.as_ref().map_or(0, date_ms).saturating_sub(newest_ms));
        let rest = self.longest_rest().saturating_sub(age);
        if !rest.is_zero() {
            tracing::warn!("waiting up to {} s to see whether a node is running", rest.as_secs());
        }
        let deadline = Instant::now() + rest;
        while Instant::now() < deadline {
            sleep(self.beats(2)).await;
            for object in self.store.list(&folder).await? {
                if let Some((_, node)) =
                    first_seen.get(&object.location).filter(|it| it.0 != object)
                {
                    return Ok(Some(node.clone()));
                }
            }
        }
        Ok(None)
    }
}
