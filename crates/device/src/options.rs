//! How a device is opened.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use cellsync_codec::Metric;
use cellsync_sync::{FRAME_WRITES, Settings, Watcher};

/// What to open. Give a `token` for a device that syncs, or a `dim` for a plain embedded index.
/// A folder that has been opened before needs neither to add and search.
#[derive(Clone)]
pub struct Options {
    /// The URLs of the cloud's nodes or proxies. The device talks to no others.
    pub cloud: Vec<String>,
    /// What `cellsync enroll` printed.
    pub token: Option<String>,
    /// Whether to sync in the background, which is the default.
    pub auto_sync: bool,
    /// Values in a vector. With a token it is only checked.
    pub dim: Option<usize>,
    /// How vectors are compared: cosine unless given. With a token it is only checked.
    pub metric: Option<Metric>,
    /// The app's embedding model. A collection that names another is refused.
    pub model: Option<String>,
    /// PEM certificates to trust instead of the system's.
    pub ca_certificate: Option<Vec<u8>>,
    /// Allows `http://` beyond loopback, which shows the token and the data to the network.
    // Off by default, as the network would see the keys and the data. It saves the handshakes and
    // certificates; that gain was not measured, though plain HTTP was the control in
    // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
    // that ends TLS.
    pub allow_http: bool,
    /// A file from `cellsync bundle`, installed unless the device is already as far.
    pub seed: Option<PathBuf>,
    /// More such files, for a device with several regions.
    pub more_seeds: Vec<PathBuf>,
    /// Is told the counts as each of those is installed, which may take a minute.
    pub seed_watcher: Option<Watcher>,
    /// The most bytes that fetched and confirmed files take. The default is 1 GiB.
    pub file_cache_bytes: u64,
    /// Sizes and times that apps rarely change.
    pub tuning: Tuning,
}

impl Options {
    /// A device that keeps in step with the cloud at `url`.
    pub fn synced(url: impl Into<String>, token: impl Into<String>) -> Options {
        Options { cloud: vec![url.into()], token: Some(token.into()), ..Options::default() }
    }

    /// A plain embedded index.
    pub fn embedded(dim: usize, metric: Metric) -> Options {
        Options { dim: Some(dim), metric: Some(metric), ..Options::default() }
    }
}

impl Default for Options {
    fn default() -> Options {
        Options {
            cloud: Vec::new(),
            token: None,
            auto_sync: true,
            dim: None,
            metric: None,
            model: None,
            ca_certificate: None,
            allow_http: false,
            seed: None,
            more_seeds: Vec::new(),
            seed_watcher: None,
            file_cache_bytes: 1 << 30,
            tuning: Tuning::default(),
        }
    }
}

impl fmt::Debug for Options {
    /// Leaves the token out, since it is a secret.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Options").field("cloud", &self.cloud).finish_non_exhaustive()
    }
}

/// Sizes and times. None affects recall.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Upkeep moves new captures into the index once this many wait. Until then each search
    /// compares them exactly.
    pub tail_records: usize,
    /// An add that would leave more than this many waiting moves them itself.
    pub max_tail_records: usize,
    /// The size at which the capture log starts another file.
    pub segment_bytes: u64,
    /// How long a confirmed write is kept, in case the cloud loses it.
    pub retention: Duration,
    /// Adds and downloads stop this far short of a full disk, plus room for compaction.
    pub reserve_bytes: u64,
    /// The mean time between polls, if the cloud holds none or the region never stops changing.
    pub poll_interval: Duration,
    /// A request that makes next to no progress for this long has failed.
    pub stall_timeout: Duration,
    /// The most writes in an upload's frame. A cut wastes half a frame on average.
    pub frame_writes: usize,
    /// The most bytes in an upload, before the frame that runs over. A slow link gets fewer.
    pub upload_bytes: usize,
    /// The pause between passes that check all stored bytes.
    pub scrub_interval: Duration,
}

impl Default for Tuning {
    fn default() -> Tuning {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        let Settings { poll_interval, stall_timeout, upload_bytes, .. } = Settings::default();
        Tuning {
            tail_records: 32,
            max_tail_records: 256,
            segment_bytes: 4 << 20,
            retention: 7 * DAY,
            reserve_bytes: 512 << 10,
            poll_interval,
            stall_timeout,
            frame_writes: FRAME_WRITES,
            upload_bytes,
            scrub_interval: DAY,
        }
    }
}
