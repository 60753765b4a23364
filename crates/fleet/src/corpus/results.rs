//! What a corpus cost, at each of its sizes.

use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};
use serde::{Deserialize, Serialize};

use crate::check::Verdicts;
use crate::report::{Latencies, Table, row, verdict_table, wait_table};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Results {
    pub(super) nodes: usize,
    pub(super) sizes: Vec<Size>,
    pub verdicts: Verdicts,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Size {
    pub vectors: u64,
    pub works: Vec<Work>,
    /// From a region's first generated vector until tablets can sync it.
    pub imports: Latencies,
    /// From when a change was due until it was durable, and until tablets could sync it.
    pub confirmed: Latencies,
    pub published: Latencies,
    /// Of a region that is taking upserts as fast as it can.
    pub reads: Latencies,
}

/// What all the nodes spent on one piece of work.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Work {
    pub name: String,
    pub took: Duration,
    /// The most that any one node had.
    pub heap_bytes: u64,
    pub gets: u64,
    /// With listings, which S3 charges for alike.
    pub puts: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Work {
    pub fn row(&self) -> Vec<String> {
        let [heap, read, written] =
            [self.heap_bytes, self.read_bytes, self.written_bytes].map(DecimalBytes);
        let took = format!("{:.1} s", self.took.as_secs_f64());
        let [gets, puts] = [self.gets, self.puts].map(HumanCount);
        row([&self.name, &took, &heap, &gets, &puts, &read, &written])
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for size in &self.sizes {
            let title = format!("At {} vectors, nodes {}", HumanCount(size.vectors), self.nodes);
            let head =
                row([&title, &"took", &"a node's heap", &"GETs", &"PUTs", &"read", &"written"]);
            let works = Table([head].into_iter().chain(size.works.iter().map(Work::row)).collect());
            let waits = wait_table([
                ("a region's import", &size.imports),
                ("a change, until confirmed", &size.confirmed),
                ("a change, until published", &size.published),
                ("a read, during the upserts", &size.reads),
            ]);
            write!(f, "\n{works}\n{waits}")?;
        }
        write!(f, "\n{}", verdict_table(&self.verdicts))
    }
}
