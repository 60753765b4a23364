//! Devices' reports as nodes store and exchange them.

use cellsync_protocol::v2::Download;
use cellsync_store::context::{Context, Moment};
use serde::{Deserialize, Serialize};

use super::{DeviceReports, TokenUses};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved {
    heard: DeviceReports,
    /// The store's time of each of its [`moments`]. Earlier releases neither write nor read these.
    store_times: Vec<Option<u64>>,
    /// One for each of its reports, unless 0.2.0 has saved it.
    downloads: Vec<Option<Download>>,
    /// The same, unless a release up to 0.5.0 has.
    #[serde(default, deserialize_with = "cellsync_protocol::appended")]
    pending_files: Vec<Option<u64>>,
}

impl Saved {
    pub fn new(mut heard: DeviceReports) -> Saved {
        let store_times = moments(&mut heard).map(|moment| moment.store_ms).collect();
        let downloads = heard.reports.values().map(|report| report.download).collect();
        let pending_files = heard.reports.values().map(|report| report.pending_files).collect();
        Saved { heard, store_times, downloads, pending_files }
    }

    pub fn open(mut self, context: &Context) -> DeviceReports {
        let mut store_times = self.store_times.into_iter();
        for moment in moments(&mut self.heard) {
            *moment = match store_times.next() {
                Some(None) => *moment,
                store_ms => context.note_time(moment.unix_ms, store_ms.flatten()),
            };
        }
        for (report, download) in self.heard.reports.values_mut().zip(self.downloads) {
            report.download = download;
        }
        for (report, count) in self.heard.reports.values_mut().zip(self.pending_files) {
            report.pending_files = count;
        }
        self.heard
    }
}

fn moments(heard: &mut DeviceReports) -> impl Iterator<Item = &mut Moment> {
    let last_uses = heard.tokens.values_mut().flat_map(|uses| {
        let TokenUses { accepted, refused, wiped, shared } = uses;
        [accepted, refused, wiped, shared].into_iter().flatten()
    });
    let uses = last_uses.chain(heard.wiped.values_mut().flatten());
    heard.reports.values_mut().map(|report| &mut report.at).chain(uses.map(|used| &mut used.at))
}
