//! A list and a sync as JSON, which the local HTTP API and the C interface both take.

use std::time::Duration;

use serde::Deserialize;

use crate::{Error, Filter, List, Result, Scope, SyncOptions};

const DEFAULT_SYNC_TIMEOUT_S: f64 = 60.0;
const MAX_SYNC_TIMEOUT_S: f64 = 7.0 * 86_400.0;

/// A [`List`], read from JSON.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListRequest {
    filter: Option<Filter>,
    limit: Option<usize>,
    after: Option<String>,
    region: Option<String>,
    // Off by default, as the whole region is usually wanted. It keeps to this device's own ids; no
    // gain was measured. Turn it on to show a technician their own captures. It has no journal
    // entry.
    #[serde(default)]
    own_captures: bool,
    // Off by default, as a list usually covers what a search does. It keeps to the captures that
    // the cloud lacks, which is no gain to measure. Turn it on to show what is yet to be uploaded.
    // See journal/bugs/pending-list-left-out-unreadable.md.
    #[serde(default)]
    pending: bool,
}

impl ListRequest {
    /// The list that is asked for.
    pub fn as_list(&self) -> Result<List<'_>> {
        Ok(List {
            filter: self.filter.as_ref(),
            scope: Scope::of(self.region.as_deref(), self.own_captures)?,
            pending: self.pending,
            after: self.after.as_deref(),
            limit: self.limit.unwrap_or(List::default().limit),
        })
    }
}

/// The limits of a sync, read from JSON.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    timeout_s: Option<f64>,
    max_bytes: Option<u64>,
    /// Whether it is a [`crate::Device::sync_files`].
    // Off by default, as files may take hours, which no caller that waits for a version should. It
    // has no gain to measure. Turn it on with `auto_sync` off, or before a tablet is handed in. See
    // journal/files.md.
    #[serde(default)]
    pub files: bool,
}

impl SyncRequest {
    /// The options of a sync with these limits.
    pub fn options(&self) -> Result<SyncOptions> {
        let seconds = self.timeout_s.unwrap_or(DEFAULT_SYNC_TIMEOUT_S);
        if !(0.0..=MAX_SYNC_TIMEOUT_S).contains(&seconds) {
            return Err(Error::Invalid(format!(
                "timeout_s is {seconds:?}, but must be from 0 to {MAX_SYNC_TIMEOUT_S}"
            )));
        }
        let timeout = Duration::from_secs_f64(seconds);
        Ok(SyncOptions { max_bytes: self.max_bytes, ..SyncOptions::within(timeout) })
    }
}
