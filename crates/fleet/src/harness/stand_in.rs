//! The [stand-in for S3](crate::bucket) that a run has started, and the calls that S3 lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::Server;
use super::endpoint::{agent, trusting};
use crate::bucket::Logged;
use crate::load::Captures;

/// The one bucket that the nodes use.
pub const BUCKET: &str = "fleet";
const TIMEOUT: Duration = Duration::from_secs(1800);

pub struct StandIn {
    pub server: Arc<Server>,
}

impl StandIn {
    /// From now on it drops the bytes of these captures.
    pub fn teach(&self, captures: &Captures) -> Result<()> {
        let (dim, pool) = captures.pool();
        let url = format!("{}/-/captures/{dim}", self.server.endpoint.url);
        let reply =
            agent(TIMEOUT, trusting(None)).put(url).send(bytemuck::cast_slice::<_, u8>(pool))?;
        ensure!(reply.status().is_success(), "the stand-in for S3 answers {}", reply.status());
        Ok(())
    }

    /// What each region's log has of them.
    pub fn walk_logs(&self) -> Result<BTreeMap<String, Logged>> {
        let url = format!("{}/-/logs/{BUCKET}", self.server.endpoint.url);
        let mut reply = agent(TIMEOUT, trusting(None)).get(url).call()?;
        let json = std::io::read_to_string(reply.body_mut().as_reader())?;
        serde_json::from_str(&json).context("the stand-in for S3 can't walk the logs")
    }
}
