//! The plain values that cross into Kotlin and Swift. Payloads are JSON text.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

pub use cellsync::{Conflict, Exported, GroupCount, Metric, Refused};

/// In Swift, `Progress` is Foundation's.
pub type SyncProgress = cellsync::Progress;

/// An embedding: a `FloatArray` in Kotlin, and a `[Float]` in Swift.
pub struct Vector(pub Vec<f32>);
uniffi::custom_newtype!(Vector, Vec<f32>);

/// How vectors are compared.
#[uniffi::remote(Enum)]
pub enum Metric {
    Cosine,
    L2,
    Dot,
}

/// What to open. Give a token for a device that syncs, or a dim for a plain embedded index.
#[derive(uniffi::Record)]
pub struct Options {
    /// The URLs of the cloud's nodes or proxies. The device talks to no others.
    #[uniffi(default = [])]
    cloud: Vec<String>,
    /// What `cellsync enroll` printed.
    #[uniffi(default = None)]
    token: Option<String>,
    /// Whether to sync in the background.
    #[uniffi(default = true)]
    auto_sync: bool,
    /// Values in a vector. With a token it is only checked.
    #[uniffi(default = None)]
    dim: Option<u32>,
    /// Cosine unless given. With a token it is only checked.
    #[uniffi(default = None)]
    metric: Option<Metric>,
    /// The app's embedding model. A collection that names another is refused.
    #[uniffi(default = None)]
    model: Option<String>,
    /// The path of a file from `cellsync bundle`.
    #[uniffi(default = None)]
    seed: Option<String>,
    /// PEM certificates to trust instead of the system's.
    #[uniffi(default = None)]
    ca_pem: Option<String>,
    /// Allows plain HTTP beyond loopback, which shows the token and the data to the network.
    // Off by default, as the network would see the keys and the data. It saves the handshakes and
    // certificates; that gain was not measured, though plain HTTP was the control in
    // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
    // that ends TLS.
    #[uniffi(default = false)]
    plain_http: bool,
    /// More files like `seed`, for a device with several regions.
    #[uniffi(default = [])]
    more_seeds: Vec<String>,
    /// The most bytes that fetched and confirmed files take. The default is 1 GiB.
    #[uniffi(default = None)]
    file_cache_bytes: Option<u64>,
}

impl From<Options> for cellsync::Options {
    fn from(options: Options) -> cellsync::Options {
        let defaults = cellsync::Options::default();
        cellsync::Options {
            cloud: options.cloud,
            token: options.token,
            auto_sync: options.auto_sync,
            dim: options.dim.map(|dim| dim as usize),
            metric: options.metric,
            model: options.model,
            seed: options.seed.map(Into::into),
            more_seeds: options.more_seeds.into_iter().map(Into::into).collect(),
            ca_certificate: options.ca_pem.map(String::into_bytes),
            allow_http: options.plain_http,
            file_cache_bytes: options.file_cache_bytes.unwrap_or(defaults.file_cache_bytes),
            ..defaults
        }
    }
}

/// A vector to add.
#[derive(uniffi::Record)]
pub struct Capture {
    vector: Vector,
    /// The id becomes `DEVICE/key`. With a key, an add is safe to retry.
    #[uniffi(default = None)]
    key: Option<String>,
    #[uniffi(default = None)]
    payload: Option<String>,
}

impl Capture {
    pub fn borrowed(&self) -> cellsync::Capture<'_> {
        let (key, payload) = (self.key.as_deref(), self.payload.as_deref());
        cellsync::Capture { vector: &self.vector.0, key, payload }
    }
}

/// A part of what a device holds.
#[derive(uniffi::Enum)]
pub enum Scope {
    /// One region, with the device's captures for it.
    Region { name: String },
    /// The device's own captures.
    OwnCaptures,
}

impl Scope {
    /// A request's `region` and `own_captures`.
    pub fn fields(scope: Option<Scope>) -> (Option<Cow<'static, str>>, bool) {
        match scope {
            Some(Scope::Region { name }) => (Some(name.into()), false),
            other => (None, other.is_some()),
        }
    }

    pub fn borrowed(&self) -> cellsync::Scope<'_> {
        match self {
            Scope::Region { name } => cellsync::Scope::Region(name),
            Scope::OwnCaptures => cellsync::Scope::Captures,
        }
    }
}

/// Names the record of a search for more like it.
#[derive(uniffi::Record)]
pub struct Like {
    id: String,
    /// It is needed only if two regions have different records of that id.
    #[uniffi(default = None)]
    region: Option<String>,
}

impl From<Like> for cellsync::Like<'_> {
    fn from(Like { id, region }: Like) -> Self {
        cellsync::Like { id: id.into(), region: region.map(Cow::from) }
    }
}

/// The answer to a search.
#[derive(uniffi::Record)]
pub struct Found {
    /// Best first.
    hits: Vec<Hit>,
    /// The version searched, of each region whose first download is complete.
    versions: HashMap<String, u64>,
    /// False during a first download or a repair, when records may be missing.
    complete: bool,
    took_us: u64,
    /// What to give as `after` for the next page.
    #[uniffi(default = "")]
    next: String,
}

/// One result of a search.
#[derive(uniffi::Record)]
pub struct Hit {
    id: String,
    region: String,
    /// Cosine similarity, dot product or squared distance. In a search with text, a relevance.
    score: f32,
    payload: Option<String>,
}

impl From<cellsync::Found> for Found {
    fn from(found: cellsync::Found) -> Found {
        let hit = |cellsync::Hit { id, region, score, payload }| Hit {
            id,
            region: region.to_string(),
            score,
            payload,
        };
        Found {
            hits: found.hits.into_iter().map(hit).collect(),
            versions: BTreeMap::clone(&found.versions).into_iter().collect(),
            complete: found.complete,
            took_us: found.took_us,
            next: found.next,
        }
    }
}

/// A record, found by its id.
#[derive(uniffi::Record)]
pub struct Record {
    id: String,
    region: String,
    payload: Option<String>,
    /// As given, for this device's own captures. Of other records it holds only codes.
    vector: Option<Vector>,
}

impl From<cellsync::Record> for Record {
    fn from(cellsync::Record { id, region, payload, vector }: cellsync::Record) -> Record {
        Record { id, region: region.to_string(), payload, vector: vector.map(Vector) }
    }
}

/// One page of a list.
#[derive(uniffi::Record)]
pub struct Page {
    /// Without their vectors. It is empty at the end.
    records: Vec<Record>,
    /// What to give as `after` for the next page.
    next: String,
}

impl From<cellsync::Page> for Page {
    fn from(cellsync::Page { records, next }: cellsync::Page) -> Page {
        Page { records: records.into_iter().map(Record::from).collect(), next }
    }
}

/// The answer to a count.
#[derive(uniffi::Record)]
pub struct Counted {
    count: u64,
    /// How many records have each value of the field `by`, largest first.
    groups: Vec<GroupCount>,
    versions: HashMap<String, u64>,
    /// False during a first download or a repair, when records may be missing.
    complete: bool,
}

/// How many records have one value of a field.
#[uniffi::remote(Record)]
pub struct GroupCount {
    /// JSON text, so a string has its quotes.
    pub value: String,
    pub count: u64,
}

impl From<cellsync::Counted> for Counted {
    fn from(cellsync::Counted { count, groups, versions, complete }: cellsync::Counted) -> Counted {
        let versions = BTreeMap::clone(&versions).into_iter().collect();
        Counted { count, groups, versions, complete }
    }
}

/// What an export has written.
#[uniffi::remote(Record)]
pub struct Exported {
    pub captures: u64,
    /// Describes whatever couldn't be read, and so is left out.
    pub damage: Vec<String>,
}

/// How a device stands.
#[derive(uniffi::Record)]
pub struct Status {
    versions: HashMap<String, u64>,
    epochs: HashMap<String, u32>,
    /// How many records a search covers, local captures included.
    count: u64,
    /// Local writes that the cloud has yet to confirm.
    pending: u64,
    /// Files that the cloud has yet to confirm.
    pending_files: u64,
    /// Files that were asked for, and have yet to arrive.
    wanted_files: u64,
    complete: bool,
    /// Whether upkeep has work left. Searches are right meanwhile.
    busy: bool,
    last_error: Option<String>,
    device: String,
    /// It writes to the first.
    regions: Vec<String>,
    refused: Vec<Refused>,
    /// Damage that was found lately in the capture log.
    damage: Vec<String>,
    /// Its writes that have met one which it didn't know of, until it writes their ids again.
    conflicts: Vec<Conflict>,
    /// How many of the device's writes have lost to a write that it didn't know of.
    overruled_writes: u64,
    /// How far the clock that orders its writes is ahead of its calendar, in milliseconds.
    clock_ahead_ms: u64,
    estimated_recall: Option<f32>,
    /// When every region was last seen to be in step, in milliseconds since 1970.
    last_sync_ms: Option<u64>,
    revoked: bool,
    wiped: bool,
    /// False if the disk is mounted so that a power loss may undo saved adds.
    can_flush: bool,
    sent_bytes: u64,
    received_bytes: u64,
}

impl From<cellsync::Status> for Status {
    fn from(status: cellsync::Status) -> Status {
        Status {
            versions: status.versions.into_iter().collect(),
            epochs: status.epochs.into_iter().collect(),
            count: status.count,
            pending: status.pending,
            pending_files: status.pending_files,
            wanted_files: status.wanted_files,
            complete: status.complete,
            busy: status.busy,
            last_error: status.last_error,
            device: status.device,
            regions: status.regions,
            refused: status.refused,
            damage: status.damage,
            conflicts: status.conflicts,
            overruled_writes: status.overruled_writes,
            clock_ahead_ms: status.clock_ahead_ms,
            estimated_recall: status.estimated_recall,
            last_sync_ms: status.last_sync_ms,
            revoked: status.revoked,
            wiped: status.wiped,
            can_flush: status.can_flush,
            sent_bytes: status.sent_bytes,
            received_bytes: status.received_bytes,
        }
    }
}

/// A write that has met another to its id, mostly from another folder with the device's name.
#[uniffi::remote(Record)]
pub struct Conflict {
    pub id: String,
    pub region: String,
    /// Whether the other has won.
    pub has_lost: bool,
}

/// A write that the cloud will never take. It stays until its id is deleted.
#[uniffi::remote(Record)]
pub struct Refused {
    pub id: String,
    pub reason: String,
}

/// How far a sync has got.
#[uniffi::remote(Record)]
pub struct SyncProgress {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub pending: u64,
    pub count: u64,
    /// How many records there will be after the downloads under way.
    pub target_count: u64,
}
