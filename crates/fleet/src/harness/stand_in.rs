//! A run's [stand-in for S3](crate::bucket), and the calls that S3 lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ureq::http::Response;

use super::endpoint::{agent, trusting};
use super::{Endpoint, for_each};
use crate::bucket::{Logged, Usage};
use crate::flags::Part;
use crate::load::Captures;

/// The one bucket that the nodes use.
pub const BUCKET: &str = "fleet";
/// The one in which the parts of a run leave their marks.
const MEETING: &str = "meeting";
const TIMEOUT: Duration = Duration::from_secs(1800);
const USAGE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct StandIn {
    /// Those that keep the objects. There is at least one.
    pub keepers: Vec<Endpoint>,
    pub gateways: Vec<Endpoint>,
}

impl StandIn {
    pub fn at(keepers: &[String], gateways: &[String]) -> Result<StandIn> {
        let resolve = |urls: &[String]| {
            urls.iter().map(|url| Endpoint::resolve(url)).collect::<Result<Vec<_>>>()
        };
        Ok(StandIn { keepers: resolve(keepers)?, gateways: resolve(gateways)? })
    }

    pub fn first(&self) -> &Endpoint {
        &self.keepers[0]
    }

    pub fn all(&self) -> impl Iterator<Item = &Endpoint> {
        self.keepers.iter().chain(&self.gateways)
    }

    /// From now on it drops the bytes of these captures. The keepers must learn them before any gateway.
    pub fn teach(&self, captures: &Captures) -> Result<()> {
        let (dim, pool) = captures.pool();
        self.all().try_for_each(|Endpoint { url, .. }| {
            let request = agent(TIMEOUT, trusting(None)).put(format!("{url}/-/captures/{dim}"));
            text_of(url, request.send(bytemuck::cast_slice::<_, u8>(pool))).map(drop)
        })
    }

    /// What each region's log has of them. Only the first call walks, so nothing may be confirmed later.
    pub fn walk_logs(&self) -> Result<BTreeMap<String, Logged>> {
        let walk = |_, keeper: &Endpoint| {
            let json = get(keeper, &format!("-/logs/{BUCKET}"), TIMEOUT)?;
            let logs = serde_json::from_str::<BTreeMap<String, Logged>>(&json);
            logs.context("the stand-in for S3 can't walk the logs")
        };
        let mut all = BTreeMap::new();
        for (region, log) in for_each(&self.keepers, usize::MAX, walk)?.into_iter().flatten() {
            ensure!(!all.contains_key(&region), "two stand-ins have a log of {region}");
            all.insert(region, log);
        }
        Ok(all)
    }

    pub fn usage_of(endpoint: &Endpoint) -> Result<Usage> {
        Ok(serde_json::from_str(&get(endpoint, "-/usage", USAGE_TIMEOUT)?)?)
    }

    pub fn leave_mark(&self, stage: &str, part: Part) -> Result<()> {
        let url = format!("{}/{MEETING}/{stage}/{}", self.first().url, part.number());
        text_of(&url, agent(TIMEOUT, trusting(None)).put(&url).send_empty()).map(drop)
    }

    /// How many parts have left a mark for `stage`.
    pub fn marks(&self, stage: &str) -> Result<u64> {
        let listing = get(self.first(), &format!("{MEETING}?prefix={stage}/"), TIMEOUT)?;
        Ok(listing.matches("<Key>").count() as u64)
    }
}

fn get(Endpoint { url, .. }: &Endpoint, path: &str, timeout: Duration) -> Result<String> {
    text_of(url, agent(timeout, trusting(None)).get(format!("{url}/{path}")).call())
}

fn text_of(url: &str, reply: Result<Response<ureq::Body>, ureq::Error>) -> Result<String> {
    let mut reply = reply.with_context(|| format!("can't reach the stand-in for S3 at {url}"))?;
    let text = std::io::read_to_string(reply.body_mut().as_reader())?;
    ensure!(
        reply.status().is_success(),
        "the stand-in at {url} answers {}: {text}",
        reply.status()
    );
    Ok(text)
}
