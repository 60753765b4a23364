//! What a node says of itself at `/metrics`.

use serde::{Deserialize, Serialize};

/// A node's counters since it started, or how much they grew in some time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Metrics {
    /// Calls of the object store that S3 bills as a GET.
    pub gets: u64,
    /// Those that it bills as a PUT, which a listing is.
    pub puts: u64,
    /// The listings among those.
    pub lists: u64,
    /// What all those calls took.
    pub store_ms: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// It is 0 if the node doesn't say.
    pub cpu_ms: u64,
    /// A gauge, so it is the latest or the highest reading.
    pub heap_bytes: u64,
}

impl Metrics {
    /// Reads a page in Prometheus's text format.
    pub fn parse(page: &str) -> Metrics {
        let value = |series: &str| -> f64 {
            let start = format!("cellsync_{series} ");
            page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).unwrap_or(0.0)
        };
        let calls = |kind| value(&format!(r#"store_call_seconds_count{{kind="{kind}"}}"#)) as u64;
        let time = |kind| value(&format!(r#"store_call_seconds_sum{{kind="{kind}"}}"#));
        Metrics {
            gets: calls("get"),
            puts: calls("put") + calls("create") + calls("list"),
            lists: calls("list"),
            store_ms: (1000.0 * ["get", "put", "create", "list"].map(time).iter().sum::<f64>())
                as u64,
            read_bytes: value("store_read_bytes_total") as u64,
            written_bytes: value("store_written_bytes_total") as u64,
            cpu_ms: (1000.0 * value("cpu_seconds_total")) as u64,
            heap_bytes: value("heap_bytes") as u64,
        }
    }

    pub fn since(self, earlier: Metrics) -> Metrics {
        Metrics { heap_bytes: self.heap_bytes, ..self.combine(earlier, u64::saturating_sub) }
    }

    /// The sum of two nodes' counters.
    pub fn plus(self, other: Metrics) -> Metrics {
        self.combine(other, u64::saturating_add)
    }

    fn combine(self, other: Metrics, counters: fn(u64, u64) -> u64) -> Metrics {
        Metrics {
            gets: counters(self.gets, other.gets),
            puts: counters(self.puts, other.puts),
            lists: counters(self.lists, other.lists),
            store_ms: counters(self.store_ms, other.store_ms),
            read_bytes: counters(self.read_bytes, other.read_bytes),
            written_bytes: counters(self.written_bytes, other.written_bytes),
            cpu_ms: counters(self.cpu_ms, other.cpu_ms),
            heap_bytes: self.heap_bytes.max(other.heap_bytes),
        }
    }
}
