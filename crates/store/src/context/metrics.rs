//! What a node counts, in Prometheus's format.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

type Labels<const N: usize> = [(&'static str, String); N];
type Timings = Family<Labels<1>, Histogram, fn() -> Histogram>;

fn timings() -> Timings {
    Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16)))
}

macro_rules! metrics {
    ($($name:ident: $kind:ty = $new:expr, $help:literal;)*) => {
        /// A node's metrics. No label names a device, so their number stays small.
        #[derive(Debug)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: $kind,)*
            registry: Registry,
        }

        impl Default for Metrics {
            fn default() -> Metrics {
                let mut registry = Registry::with_prefix("cellsync");
                $(
                    let $name: $kind = $new;
                    registry.register(stringify!($name), $help, $name.clone());
                )*
                Metrics { $($name,)* registry }
            }
        }
    };
}

metrics! {
    requests: Family<Labels<2>, Counter> = Family::default(), "Requests, by route and status";
    request_seconds: Timings = timings(), "Time until a request's answer began, by route";
    store_call_seconds: Timings = timings(), "Calls of the object store, by kind";
    store_failures: Counter = Counter::default(), "Calls of the object store that failed";
    store_repeats: Counter = Counter::default(), "Calls of the object store that hung or fell behind, and were sent again";
    store_written_bytes: Counter = Counter::default(), "Bytes sent to the object store";
    store_read_bytes: Counter = Counter::default(), "Bytes read from the object store";
    commits: Counter = Counter::default(), "Slots of region logs that this node wrote";
    captures: Counter = Counter::default(), "Adds that this node logged";
    lost_races: Counter = Counter::default(), "Slots that another node wrote first";
    forwards: Counter = Counter::default(), "Requests that a region's writer answered for this node";
    failovers: Counter = Counter::default(), "Times that this node gave up on another";
    upkeep_failures: Counter = Counter::default(), "Background duties that failed";
    publishes: Family<Labels<1>, Gauge> = Family::default(), "Publishes under way, by stage";
    publish_stage_seconds: Family<Labels<1>, Gauge<f64, AtomicU64>> = Family::default(), "The longest that a publish under way has been in its stage, by stage";
    publish_restarts: Counter = Counter::default(), "Publishes that were stuck, and were started again";
    repaired_blobs: Counter = Counter::default(), "Damaged or missing blobs that this node made again";
    lost_blobs: Gauge = Gauge::default(), "Damaged or missing blobs that this node couldn't make again";
    write_buffer_bytes: Gauge = Gauge::default(), "Memory held by writes under way";
    seated_devices: Gauge = Gauge::default(), "Devices that may upload captures to this node now";
    waiting_devices: Gauge = Gauge::default(), "Devices that wait for a seat at this node";
    download_buffer_bytes: Gauge = Gauge::default(), "Memory held by devices' downloads under way";
    heap_bytes: Gauge = Gauge::default(), "The process's anonymous resident memory, on Linux";
    cpu_seconds_total: Gauge<f64, AtomicU64> = Gauge::default(), "Processor time that the process has used";
    nodes_up: Gauge = Gauge::default(), "Nodes whose heartbeat this one sees, itself included";
    tablets: Family<Labels<1>, Gauge> = Family::default(), "The fleet's tablets, by condition";
    longest_download_bytes: Family<Labels<1>, Gauge> = Family::default(), "The most that an online tablet has left to download, by its first region";
    most_pending_writes: Family<Labels<1>, Gauge> = Family::default(), "The most writes that an online tablet has left to upload, by its first region";
    most_pending_files: Family<Labels<1>, Gauge> = Family::default(), "The most files that an online tablet has left to upload, by its first region";
    unacknowledged_captures: Family<Labels<1>, Gauge> = Family::default(), "Captures past the acknowledged cursor, in each region where any of them is held";
    unacknowledged_seconds: Family<Labels<1>, Gauge> = Family::default(), "The age of the oldest of a region's unacknowledged captures";
}

impl Metrics {
    /// Removes the metrics of the whole fleet, which only one node reports.
    pub fn clear_fleet(&self) {
        self.tablets.clear();
        self.longest_download_bytes.clear();
        self.most_pending_writes.clear();
        self.most_pending_files.clear();
        self.unacknowledged_captures.clear();
        self.unacknowledged_seconds.clear();
    }

    /// The page that Prometheus reads.
    pub fn text(&self) -> String {
        let used = clock_gettime(ClockId::ProcessCPUTime);
        self.cpu_seconds_total.set(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9);
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to memory can't fail");
        text
    }
}
