//! A tablet as its technician sees it, and the process and link that play one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync_host::Host;
use cellsync_server::Key;

use super::cloud::in_order_for;
use super::confinement::disk_bytes;
use super::endpoint::urls;
use super::{Client, Cloud, Confinement, Endpoint, Harness, Recorder, Server};
use crate::data::FIRST_QUERY;
use crate::history::Call;
use crate::link::{Link, Quality};

/// The longest that a sync, or the maintenance after it, may take on a perfect link.
const SYNC_LIMIT: Duration = Duration::from_secs(900);
/// A machine that loses power closes no connection, so a call to it must time out soon.
const REMOTE_SYNC_LIMIT: Duration = Duration::from_secs(10);

pub struct Tablet {
    pub name: String,
    pub client: Client,
    sync_limit: Duration,
}

impl Tablet {
    /// A tablet that something else runs. It is taken to be down whenever it doesn't answer.
    pub fn remote(name: &str, region: &Arc<Recorder>, endpoint: Endpoint, key: &str) -> Tablet {
        let mut tablet = Tablet::new(name, region, endpoint, key, REMOTE_SYNC_LIMIT);
        tablet.client.silence_is_outage = true;
        tablet
    }

    fn new(
        name: &str,
        region: &Arc<Recorder>,
        endpoint: Endpoint,
        key: &str,
        sync_limit: Duration,
    ) -> Tablet {
        let (party, timeout) = (region.enter_tablet(name), sync_limit + Duration::from_secs(2));
        let client = Client::new(party, region.clone(), (&[endpoint], None), key, timeout);
        Tablet { name: name.into(), client, sync_limit }
    }

    pub fn sync(&self) -> Result<()> {
        let attempt = || self.client.sync(self.sync_limit);
        let synced = if self.client.silence_is_outage {
            self.client.with_retries(attempt)
        } else {
            attempt()
        };
        synced.map(drop).with_context(|| format!("{} can't sync", self.name))
    }

    /// Waits until its background maintenance has nothing left to do.
    pub fn settle(&self) -> Result<()> {
        let clock = self.client.recorder.clock;
        let deadline = clock.now() + SYNC_LIMIT;
        while self.client.status().with_context(|| format!("{} has no status", self.name))?.busy {
            ensure!(clock.now() < deadline, "{} is still busy after {SYNC_LIMIT:?}", self.name);
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}

/// A `cellsync device` process behind a link of its own.
pub struct TabletProcess {
    pub tablet: Tablet,
    pub server: Arc<Server>,
    pub link: Link,
    folder: PathBuf,
}

impl TabletProcess {
    /// Enrols a tablet in a region and starts it, on a wired network.
    pub fn start(
        harness: &Harness,
        cloud: &Cloud,
        region: &Arc<Recorder>,
        name: &str,
        confinement: Confinement,
        (quality, seed): (Quality, u64),
    ) -> Result<TabletProcess> {
        let name = format!("{}{name}", harness.deployment.prefix);
        let token = cloud.enroll(&[(name.clone(), region.region.clone())])?.concat();
        let nodes = in_order_for(&name, &cloud.for_tablets);
        let addresses = Vec::from_iter(nodes.iter().map(|node| node.address));
        let link = Link::open(harness.runtime.handle(), &addresses, quality, seed)?;
        let ports = link.addresses().iter().zip(&nodes);
        let ports = Vec::from_iter(ports.map(|(&port, node)| Endpoint::new(port, node.has_tls())));
        let (folder, key) = (harness.folder().join(&name), Key::generate(&Host::real()));
        let server = harness.server(&name, "device", confinement, |command| {
            command.arg("--dir").arg(&folder).args(["--cloud", &urls(&ports)]);
            command.envs(cloud.ca_file.iter().map(|file| ("CELLSYNC_CA", file)));
            command.env("CELLSYNC_TOKEN", token).env("CELLSYNC_LOCAL_KEY", key.expose());
        })?;
        server.start()?;
        let tablet = Tablet::new(&name, region, server.endpoint.clone(), key.expose(), SYNC_LIMIT);
        Ok(TabletProcess { tablet, server, link, folder })
    }

    /// Kills the process and starts it again. Gives the time from its start to its first answer.
    pub fn crash(&self) -> Result<Duration> {
        let Client { recorder, party, .. } = &self.tablet.client;
        let killed = recorder.clock.now();
        self.server.kill();
        let started = recorder.clock.now();
        self.server.start()?;
        let ready = recorder.clock.now();
        recorder.record(*party, killed, ready, Call::Outage);
        self.tablet.client.search(FIRST_QUERY, ready);
        Ok(recorder.clock.now() - started)
    }

    pub fn disk_bytes(&self) -> u64 {
        disk_bytes(&self.folder)
    }
}
