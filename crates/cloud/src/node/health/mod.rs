//! What devices last said of themselves in their polls, and what became of their tokens.
//!
//! It is only for people to look at, so it stays out of the logs, and a poll costs the store nothing.
//! Each node gathers what it hears, and saves that now and then as `health/NODE`. A reader merges
//! those objects with what the nodes have not saved yet.

mod saved;
mod sessions;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::v1::Health;
use cellsync_protocol::v2::Download;
use cellsync_protocol::{Digest, MAX_ERROR_BYTES, Token};
use cellsync_store::context::{Context, Moment};
use cellsync_store::stored;
use futures::future::try_join_all;
use object_store::path::Path;
use parking_lot::Mutex;
use saved::Saved;
use serde::{Deserialize, Serialize};
use sessions::Sessions;

use crate::{Error, Result};

const FOLDER: &str = "health";
/// A name seldom has more than two tablets.
const WIPED_TOKENS: usize = 8;
/// Where a node gives the others [`HealthRecords::unsaved`].
pub(crate) const UNSAVED_PATH: &str = "/peer/v1/health";

/// A device's last poll of one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub at: Moment,
    pub holds: Option<u64>,
    /// Whether it had nothing to download.
    pub in_step: bool,
    pub forked: bool,
    pub health: Health,
    /// It is saved apart, as the fields above are those that 0.2.0 reads.
    #[serde(skip)]
    pub download: Option<Download>,
    /// So is this.
    #[serde(skip)]
    pub pending_files: Option<u64>,
}

/// A poll under a device's name. Of two, the later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TokenUse {
    pub at: Moment,
    /// The hash of the token's secret.
    pub secret: Digest,
}

/// The last poll of each kind under one device's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TokenUses {
    pub accepted: Option<TokenUse>,
    pub refused: Option<TokenUse>,
    /// It was answered with an order to wipe.
    pub wiped: Option<TokenUse>,
    /// It showed that two tablets have the token.
    pub shared: Option<TokenUse>,
}

/// All that one node, or the whole cloud, has heard from devices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeviceReports {
    /// By device and region.
    pub reports: BTreeMap<(String, String), Report>,
    /// By device.
    pub tokens: BTreeMap<String, TokenUses>,
    /// By device, the last few of its tokens that were answered with an order to wipe.
    pub wiped: BTreeMap<String, Vec<TokenUse>>,
}

impl TokenUses {
    fn newest(self, other: TokenUses) -> TokenUses {
        TokenUses {
            accepted: self.accepted.max(other.accepted),
            refused: self.refused.max(other.refused),
            wiped: self.wiped.max(other.wiped),
            shared: self.shared.max(other.shared),
        }
    }
}

impl DeviceReports {
    fn merge(mut self, other: DeviceReports) -> DeviceReports {
        for (key, report) in other.reports {
            if self.reports.get(&key).is_none_or(|known| known.at <= report.at) {
                self.reports.insert(key, report);
            }
        }
        for (device, uses) in other.tokens {
            let known = self.tokens.entry(device).or_default();
            *known = known.newest(uses);
        }
        for (device, orders) in other.wiped {
            orders.into_iter().for_each(|order| self.note_wiped(&device, order));
        }
        self
    }

    fn note_wiped(&mut self, device: &str, order: TokenUse) {
        let orders = self.wiped.entry(device.into()).or_default();
        if orders.iter().all(|known| known.secret != order.secret) {
            orders.push(order);
            orders.sort();
            orders.drain(..orders.len().saturating_sub(WIPED_TOKENS));
        }
    }

    /// Whether `all`, which this is part of, has something later in place of each of its items.
    fn is_superseded_in(&self, all: &DeviceReports) -> bool {
        let is_older = |own: Option<TokenUse>, newest| own.is_none() || own < newest;
        self.wiped.is_empty()
            && self.reports.iter().all(|(key, report)| report.at < all.reports[key].at)
            && self.tokens.iter().all(|(device, own)| {
                let newest = all.tokens[device];
                is_older(own.accepted, newest.accepted)
                    && is_older(own.refused, newest.refused)
                    && is_older(own.wiped, newest.wiped)
                    && is_older(own.shared, newest.shared)
            })
    }
}

/// One node's record of its devices' health.
pub(crate) struct HealthRecords {
    context: Arc<Context>,
    path: Path,
    unsaved: Mutex<DeviceReports>,
    /// By device.
    sessions: Mutex<BTreeMap<String, Sessions>>,
}

impl HealthRecords {
    pub fn new(context: Arc<Context>) -> HealthRecords {
        let path = Path::from_iter([FOLDER, &Digest::of(context.name.as_bytes()).to_string()]);
        HealthRecords { context, path, unsaved: Mutex::default(), sessions: Mutex::default() }
    }

    pub fn record(&self, device: &str, region: &str, mut report: Report) {
        for text in report.health.last_error.iter_mut().chain([&mut report.health.build]) {
            text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
            text.shrink_to_fit();
        }
        self.unsaved.lock().reports.insert((device.into(), region.into()), report);
    }

    /// Notes a poll whose token works. `session` is the value of its session header.
    pub fn token_accepted(&self, token: &Token, session: Option<&str>) {
        let now = self.use_of(token);
        let is_shared = session.is_some_and(|session| {
            self.sessions.lock().entry(token.device.clone()).or_default().note(now.secret, session)
        });
        let shared = is_shared.then_some(now);
        self.note(token, TokenUses { accepted: Some(now), shared, ..TokenUses::default() });
    }

    /// Notes a poll whose token doesn't work, and whether it was ordered to wipe.
    pub fn token_refused(&self, token: &Token, wiped: bool) {
        let now = self.use_of(token);
        if wiped {
            self.unsaved.lock().note_wiped(&token.device, now);
        }
        let wiped = wiped.then_some(now);
        self.note(token, TokenUses { refused: Some(now), wiped, ..TokenUses::default() });
    }

    /// Adds what this node has heard since it last saved to its object.
    pub async fn save(&self) -> Result<()> {
        let saved = self.unsaved.lock().clone();
        if saved.reports.is_empty() && saved.tokens.is_empty() && saved.wiped.is_empty() {
            return Ok(());
        }
        let all = self.load(&self.path).await?.merge(saved.clone());
        self.context.store.put_value(&self.path, &Saved::new(all)).await?;
        let DeviceReports { reports, tokens, wiped } = &mut *self.unsaved.lock();
        reports.retain(|key, now| saved.reports.get(key).is_none_or(|r| r.at != now.at));
        tokens.retain(|device, now| saved.tokens.get(device) != Some(now));
        wiped.retain(|device, now| saved.wiped.get(device) != Some(now));
        Ok(())
    }

    /// What this node has not saved yet, for another to pass to [`HealthRecords::gather`].
    pub fn unsaved(&self) -> Bytes {
        stored::seal(&Saved::new(self.unsaved.lock().clone())).0
    }

    /// The newest that any node has heard of each device. `others` is what they had not saved.
    pub async fn gather(&self, others: Vec<Bytes>) -> Result<DeviceReports> {
        let unsaved = self.unsaved.lock().clone();
        let (path, context, host) = (self.path.clone(), self.context.clone(), &self.context.host);
        // A large fleet's reports take long enough to hold up other requests.
        let open_others = host.offload(move || {
            let others = others.iter().filter_map(|bytes| stored::open(&path, bytes).ok());
            Vec::from_iter(others.map(|(saved, _): (Saved, _)| saved.open(&context)))
        });
        let (others, saved) = tokio::join!(biased; open_others, self.saved());
        let all = saved?.into_iter().map(|(_, heard)| heard).chain(others).chain([unsaved]);
        Ok(host.offload(|| all.reduce(DeviceReports::merge).unwrap_or_default()).await)
    }

    /// Takes in what the nodes of a `lost` store have saved, where nodes of their names have saved here too.
    pub async fn merge_from(&self, lost: &HealthRecords) -> Result<()> {
        for (path, heard) in lost.saved().await? {
            let all = heard.merge(self.load(&path).await?);
            self.context.store.put_value(&path, &Saved::new(all)).await?;
        }
        Ok(())
    }

    /// Removes the objects of nodes that have nothing newer to say than the others.
    pub async fn collect(&self) -> Result<()> {
        let saved = self.saved().await?;
        let all = saved
            .iter()
            .map(|(_, heard)| heard.clone())
            .fold(DeviceReports::default(), DeviceReports::merge);
        for (path, heard) in saved {
            if heard.is_superseded_in(&all) {
                self.context.store.delete(&path).await?;
            }
        }
        Ok(())
    }

    fn use_of(&self, token: &Token) -> TokenUse {
        TokenUse { at: self.context.now(), secret: Digest::of(&token.secret) }
    }

    fn note(&self, token: &Token, uses: TokenUses) {
        let mut unsaved = self.unsaved.lock();
        let known = unsaved.tokens.entry(token.device.clone()).or_default();
        *known = TokenUses {
            accepted: uses.accepted.or(known.accepted),
            refused: uses.refused.or(known.refused),
            ..known.newest(uses)
        };
    }

    async fn saved(&self) -> Result<Vec<(Path, DeviceReports)>> {
        let load = |path| async move { self.load(&path).await.map(|heard| (path, heard)) };
        let listed = self.context.store.list_digests(&Path::from(FOLDER)).await?;
        try_join_all(listed.into_iter().map(load)).await
    }

    async fn load(&self, path: &Path) -> Result<DeviceReports> {
        match self.context.store.get_value::<Saved>(path).await {
            // The next polls replace it.
            Err(Error::Damaged(_)) => Ok(DeviceReports::default()),
            outcome => Ok(outcome?.unwrap_or_default().open(&self.context)),
        }
    }
}
