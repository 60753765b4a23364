//! A tablet that is lost with captures on it, and wiped while the cloud's nodes fail.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};

use super::LINK;
use super::clients::Pace;
use crate::check::{Promise, Verdicts};
use crate::harness::{Client, Cloud, Confinement, Harness, TabletProcess};
use crate::history::Record;
use crate::link::Network;
use crate::traffic::capture;

const CAPTURES: u64 = 5;
/// How long the order may take to reach it once the faults are over.
const WIPE_LIMIT: Duration = Duration::from_secs(60);

/// Its calls have a history of their own. If it ever uploaded a capture, the region's checker would
/// find one in the feed that no tablet added.
pub struct LostTablet {
    process: TabletProcess,
    unconfirmed: Vec<Record>,
}

impl LostTablet {
    /// Downloads the region of `office`, goes offline, and captures the rows from `first_row` on.
    pub fn start(
        harness: &Harness,
        cloud: &Cloud,
        office: &Client,
        first_row: u64,
    ) -> Result<LostTablet> {
        let (recorder, link) = (office.recorder.another(), (LINK, first_row));
        let process =
            TabletProcess::start(harness, cloud, &recorder, "lost", Confinement::default(), link)?;
        process.tablet.sync()?;
        process.link.switch_to(Network::Offline);
        let rows = first_row..first_row + CAPTURES;
        let unconfirmed = Vec::from_iter(rows.map(|row| capture(&process.tablet.name, row)));
        process.tablet.client.add(unconfirmed.clone()).context("the lost tablet can't add")?;
        Ok(LostTablet { process, unconfirmed })
    }

    /// Orders the wipe, lets the tablet reconnect, and kills it again and again.
    pub fn wipe(&self, nodes: &Client, pace: &mut Pace) -> Result<()> {
        pace.wait(Duration::from_secs(5));
        nodes.wipe(&self.process.tablet.name).context("can't order a wipe")?;
        self.process.link.switch_to(Network::Radio);
        for _ in 0..10 {
            pace.wait_ms(150);
            self.process.crash()?;
        }
        Ok(())
    }

    /// It must come to hold its unconfirmed captures and nothing else, also after a restart.
    pub fn check(&self) -> Result<Verdicts> {
        let (client, mut verdicts) = (&self.process.tablet.client, Verdicts::default());
        let clock = client.recorder.clock;
        self.process.link.switch_to(Network::Wired);
        let deadline = clock.now() + WIPE_LIMIT;
        while client.status()?.count > CAPTURES && clock.now() < deadline {
            std::thread::sleep(Duration::from_millis(100));
        }
        self.process.crash()?;
        let (status, found) = (client.status()?, client.find(self.unconfirmed[0].row)?);
        let is_emptied =
            (status.version, status.count, status.pending) == (None, CAPTURES, CAPTURES);
        verdicts.expect(Promise::Wipe, is_emptied, || format!("the wiped tablet says {status:?}"));
        let hits = BTreeSet::from_iter(found.hits.iter().map(|hit| (&hit.id, &hit.payload)));
        let own = BTreeSet::from_iter(self.unconfirmed.iter().map(|own| (&own.id, &own.payload)));
        verdicts.expect(Promise::Wipe, hits == own, || format!("the wiped tablet finds {hits:?}"));
        Ok(verdicts)
    }
}
