//! What the status says of one device. It is a pure function of what the cloud has heard.

use std::collections::BTreeMap;

use cellsync_admin::{Condition, DeviceStatus};
use cellsync_protocol::v2::Download;
use cellsync_replica::Provenance;
use cellsync_store::context::Moment;
use serde::{Deserialize, Serialize};

use super::download_size;
use crate::control::{Control, Device};
use crate::node::health::{DeviceReports, Report, TokenUse, TokenUses};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// Tablets are often offline for three days.
const SILENT_AFTER_MS: u64 = 4 * DAY_MS;
/// Tablets that share a token may take turns as slowly as that.
const SHARED_FOR_MS: u64 = 2 * SILENT_AFTER_MS;
const LOW_SPACE_BYTES: u64 = 256 << 20;

/// How far a region has got, and so how far behind its tablets are.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The version of its last confirmed write.
    pub version: u64,
    /// By the version that a tablet holds, the bytes that it has to download.
    pub backlogs: BTreeMap<u64, u64>,
    /// The captures that have arrived since it was deleted, and that no tablet searches and the
    /// back office has not acknowledged.
    pub stranded_captures: u64,
    /// Whether many of its codes are from before 0.5.0. A node of 0.4.0 doesn't say.
    #[serde(default)]
    pub has_old_codes: bool,
    /// What is left, while it is getting finer codes.
    pub codes_left: Option<cellsync_publisher::CodesLeft>,
}

/// All that a device's status follows from.
pub(super) struct Evidence<'a> {
    pub control: &'a Control,
    pub heard: &'a DeviceReports,
    /// By region. One that has had no write may be absent.
    pub progress: &'a BTreeMap<String, Progress>,
    pub now: Moment,
}

/// One of a device's regions, with its last poll of that.
type Polled<'a> = (&'a String, Option<&'a Report>);

impl Evidence<'_> {
    pub fn device_status(&self, name: &str, device: &Device) -> DeviceStatus {
        let report = |region: &String| self.heard.reports.get(&(name.into(), region.clone()));
        let polls: Vec<Polled> = device.regions.iter().map(|r| (r, report(r))).collect();
        let last = polls.iter().filter_map(|poll| poll.1).max_by_key(|report| report.at);
        let backlog = |&(region, report): &Polled| {
            let whole = *self.progress.get(region)?.backlogs.get(&report?.holds.unwrap_or(0))?;
            Some(report?.download.map_or(whole, |download| bytes_left(whole, download)))
        };
        let backlog_bytes = polls.iter().filter_map(backlog).sum();
        let uses = self.heard.tokens.get(name).copied().unwrap_or_default();
        let (condition, reason) = self
            .token_fault(name, device, uses, last)
            .or_else(|| Some(self.fault(&polls, last?, backlog_bytes)))
            .unwrap_or_else(|| match uses.accepted {
                Some(_) => (Condition::Behind, "has not started on its new regions".into()),
                None => (Condition::NeverSeen, String::new()),
            });
        let held = |&(region, report): &Polled| Some((region.clone(), report?.holds?));
        let download = |&(region, report): &Polled| Some((region.clone(), report?.download?));
        DeviceStatus {
            name: name.into(),
            regions: device.regions.clone(),
            condition,
            reason,
            shared_token: uses.shared.is_some_and(|shared| {
                Some(shared.secret) == device.secret && shared.at.age_ms(self.now) < SHARED_FOR_MS
            }),
            versions: polls.iter().filter_map(held).collect(),
            last_seen_unix_ms: last
                .map(|report| report.at)
                .max(uses.accepted.map(|accepted| accepted.at))
                .map(|seen| seen.unix_ms),
            pending: last.map(|report| report.health.pending),
            pending_files: last.map(|report| report.pending_files.unwrap_or(0)),
            backlog_bytes: last.map(|_| backlog_bytes),
            downloads: polls.iter().filter_map(download).collect(),
            free_bytes: last.map(|report| report.health.free_bytes),
            build: last.map(|report| report.health.build.clone()),
        }
    }

    /// The condition of a device that can't sync for want of a working token.
    fn token_fault(
        &self,
        name: &str,
        device: &Device,
        uses: TokenUses,
        last: Option<&Report>,
    ) -> Option<(Condition, String)> {
        let is_retired = |secret| self.control.has_retired(name, secret);
        if device.is_revoked() {
            let is_wipe = self.control.is_to_be_wiped(name);
            let reason = if is_wipe { self.progress_of_wipe(name, uses) } else { "" };
            return Some((Condition::Revoked, reason.into()));
        }
        let accepted = uses.accepted.filter(|accepted| Some(accepted.secret) == device.secret);
        let worked = accepted.map(|used| used.at).max(last.map(|report| report.at));
        let refused = uses.refused.filter(|refused| Some(refused.at) >= worked);
        let reason = match (refused, accepted) {
            (Some(refused), _) if !is_retired(refused.secret) => {
                "polls with a token that the cloud doesn't know"
            }
            // Once the new token is in use, the old one is on a tablet that was taken out of service.
            (Some(_), None) => "polls with the token that was replaced",
            (None, None) if uses.accepted.is_some_and(|old| is_retired(old.secret)) => {
                "its token was replaced, and it has not used the new one"
            }
            _ => return None,
        };
        Some((Condition::Refused, reason.into()))
    }

    /// It speaks of the tablet with the name's last token. Others may have had earlier ones.
    fn progress_of_wipe(&self, name: &str, uses: TokenUses) -> &'static str {
        let last = self.control.last_secret(name);
        let is_last = |used: &TokenUse| last.is_none_or(|last| last == used.secret);
        // A node of an older release notes only the latest order.
        let mut orders = self.heard.wiped.get(name).into_iter().flatten().chain(&uses.wiped);
        if orders.any(is_last) {
            "was sent the order to wipe"
        } else if uses.refused.filter(is_last) > uses.accepted {
            "is to be wiped, but was only refused: its release may be too old for that"
        } else if uses.wiped.is_some() {
            "will be wiped at its next contact; only an earlier token has had the order"
        } else {
            "will be wiped at its next contact"
        }
    }

    /// The condition of a device whose token works, by its polls.
    fn fault(&self, polls: &[Polled], last: &Report, backlog_bytes: u64) -> (Condition, String) {
        let (health, silent_ms) = (&last.health, last.at.age_ms(self.now));
        let forked = polls.iter().find(|(_, report)| report.is_some_and(|report| report.forked));
        if let Some((region, _)) = forked {
            (Condition::Failing, format!("holds a version of {region} that the cloud has lost"))
        } else if let Some(error) = &health.last_error {
            (Condition::Failing, error.clone())
        } else if health.free_bytes < LOW_SPACE_BYTES {
            (Condition::ShortOfSpace, format!("{} MB free", health.free_bytes >> 20))
        } else if silent_ms > SILENT_AFTER_MS {
            (Condition::Silent, format!("no poll for {} days", silent_ms / DAY_MS))
        } else if let Some(lag) = polls.iter().find_map(|&poll| self.lag(poll)) {
            (Condition::Behind, format!("{lag}: {} to download", download_size(backlog_bytes)))
        } else if health.pending > 0 {
            (Condition::Behind, format!("{} writes to upload", health.pending))
        } else if let Some(files @ 1..) = last.pending_files {
            (Condition::Behind, format!("{files} files to upload"))
        } else {
            (Condition::InStep, String::new())
        }
    }

    /// What a device lacks of a region as that is now, and not as it was at the last poll.
    fn lag(&self, (region, report): Polled) -> Option<String> {
        let newest = self.progress.get(region).map_or(0, |progress| progress.version);
        match report.and_then(|report| Some((report.holds?, report.in_step))) {
            None => Some(match report.and_then(|report| report.download) {
                Some(Download { records, of_records }) => {
                    format!("has {records} of the {of_records} records of {region}")
                }
                None => format!("has not got {region} yet"),
            }),
            Some((held, _)) if Provenance::is_jump(held, newest) => {
                Some(format!("holds a version of {region} from before a restore"))
            }
            Some((held, _)) if held + 1 == newest => Some(format!("1 version behind in {region}")),
            Some((held, _)) if held < newest => {
                Some(format!("{} versions behind in {region}", newest - held))
            }
            Some((_, false)) => Some(format!("is updating {region}")),
            Some((_, true)) => None,
        }
    }
}

/// What is left of a first download of `whole` bytes.
fn bytes_left(whole: u64, Download { records, of_records }: Download) -> u64 {
    let left = u128::from(whole) * u128::from(of_records.saturating_sub(records));
    left.checked_div(of_records.into()).map_or(whole, |left| left as u64)
}
