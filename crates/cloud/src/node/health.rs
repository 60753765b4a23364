//! What devices last said of themselves in their polls.
//!
//! It is only for people to look at, so it stays out of the logs. Each node gathers what it hears
//! and saves that now and then as `health/NODE`. A reader takes the newest report of each device.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_protocol::{Digest, Health, MAX_ERROR_BYTES};
use futures::future::try_join_all;
use object_store::path::Path;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::{Error, Result};

const FOLDER: &str = "health";

/// A device's last poll of one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub unix_ms: u64,
    pub holds: Option<u64>,
    /// Whether it had nothing to download.
    pub in_step: bool,
    pub forked: bool,
    pub health: Health,
}

/// By device and region.
pub(crate) type Reports = BTreeMap<(String, String), Report>;

pub(crate) struct HealthBoard {
    context: Arc<Context>,
    path: Path,
    unsaved: Mutex<Reports>,
}

impl HealthBoard {
    pub fn new(context: Arc<Context>) -> HealthBoard {
        let path = Path::from_iter([FOLDER, &Digest::of(context.name.as_bytes()).to_string()]);
        HealthBoard { context, path, unsaved: Mutex::default() }
    }

    pub fn record(&self, device: &str, region: &str, mut report: Report) {
        for text in report.health.last_error.iter_mut().chain([&mut report.health.build]) {
            text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
            text.shrink_to_fit();
        }
        self.unsaved.lock().insert((device.into(), region.into()), report);
    }

    /// Adds what this node has heard since it last saved to its object.
    pub async fn save(&self) -> Result<()> {
        let unsaved = self.unsaved.lock().clone();
        if unsaved.is_empty() {
            return Ok(());
        }
        let mut reports = self.load(&self.path).await?;
        reports.extend(unsaved.clone());
        self.context.store.put_value(&self.path, &reports).await?;
        let saved = |key: &_, report: &Report| {
            unsaved.get(key).is_some_and(|saved: &Report| saved.unix_ms == report.unix_ms)
        };
        self.unsaved.lock().retain(|key, report| !saved(key, report));
        Ok(())
    }

    /// The newest report that any node has of each device.
    pub async fn gather(&self) -> Result<Reports> {
        let unsaved = self.unsaved.lock().clone();
        let boards = self.boards().await?.into_iter().map(|(_, reports)| reports);
        Ok(newest(boards.chain([unsaved])))
    }

    /// Removes the objects of nodes that have nothing newer to say than the others.
    pub async fn collect(&self) -> Result<()> {
        let boards = self.boards().await?;
        let newest = newest(boards.iter().map(|(_, reports)| reports.clone()));
        for (path, reports) in boards {
            if reports.iter().all(|(key, report)| report.unix_ms < newest[key].unix_ms) {
                self.context.store.delete(&path).await?;
            }
        }
        Ok(())
    }

    async fn boards(&self) -> Result<Vec<(Path, Reports)>> {
        let load = |path| async move { self.load(&path).await.map(|reports| (path, reports)) };
        let listed = self.context.store.list(&Path::from(FOLDER)).await?;
        try_join_all(listed.into_iter().map(|object| load(object.location))).await
    }

    async fn load(&self, path: &Path) -> Result<Reports> {
        match self.context.store.get_value(path).await {
            // The next polls replace it.
            Err(Error::Damaged(_)) => Ok(Reports::new()),
            outcome => outcome.map(Option::unwrap_or_default),
        }
    }
}

fn newest(boards: impl Iterator<Item = Reports>) -> Reports {
    let mut newest = Reports::new();
    for (key, report) in boards.flatten() {
        if newest.get(&key).is_none_or(|known| known.unix_ms <= report.unix_ms) {
            newest.insert(key, report);
        }
    }
    newest
}
