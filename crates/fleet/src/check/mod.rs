//! Checks a history against each promise, from the documented API alone.
//!
//! Clients can't see the order of concurrent writes, nor whether one that timed out took effect. So
//! the [model] says of each write whether an answer *must* hold it, *may* hold it or must not, and
//! the checks complain only of what no ordering can explain.

mod back_office;
mod counts;
pub mod exact;
mod model;
mod searches;
mod storage;
mod versions;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::data::Vectors;
use crate::history::{Event, History, Party};
use model::Model;

/// How many breaches of a promise are described. The rest are only counted.
const EXAMPLES: usize = 5;

/// Something that cellsync guarantees. `docs/promises.md` states each exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Promise {
    SavedAdds,
    ExactlyOnce,
    WholeVersions,
    LastingDeletes,
    Recall,
    AlwaysSearches,
    RightHits,
    ForwardVersions,
    DurableWrites,
    Convergence,
    Wipe,
    Drained,
}

impl Promise {
    /// The promise in a line.
    pub fn statement(self) -> &'static str {
        match self {
            Promise::SavedAdds => "1. An add is in local search at once, and after a crash",
            Promise::ExactlyOnce => "1. A capture reaches the cloud once, bit for bit",
            Promise::WholeVersions => "2. An answer comes from the one whole version it names",
            Promise::LastingDeletes => "3. A delete that was synced past is never returned",
            Promise::Recall => "4. Recall@10 is at least 0.95",
            Promise::AlwaysSearches => "5. A running tablet answers every search",
            Promise::RightHits => "Hits are distinct, best first and rightly scored",
            Promise::ForwardVersions => "Versions never go back, and none is stale or made up",
            Promise::DurableWrites => "A confirmed write is kept, all of it or none",
            Promise::Convergence => "A sync ends in step with the cloud",
            Promise::Wipe => "A wiped tablet keeps only its unconfirmed captures",
            Promise::Drained => "All of a client's captures have arrived by the end",
        }
    }
}

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// How many times it was put to the test.
    pub checked: u64,
    /// How many times it failed.
    pub broken: u64,
    /// The first few failures.
    pub examples: Vec<String>,
}

/// The verdict on each promise that the history put to the test.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdicts(pub BTreeMap<Promise, Verdict>);

impl Verdicts {
    /// The promises that didn't hold.
    pub fn broken(&self) -> Vec<Promise> {
        self.0.iter().filter(|(_, verdict)| verdict.broken > 0).map(|(&name, _)| name).collect()
    }

    /// Counts one test of a promise.
    pub fn expect(&mut self, promise: Promise, held: bool, describe: impl FnOnce() -> String) {
        let verdict = self.0.entry(promise).or_default();
        verdict.checked += 1;
        verdict.broken += u64::from(!held);
        if !held && verdict.examples.len() < EXAMPLES {
            verdict.examples.push(describe());
        }
    }

    /// Adds the tests of another history.
    pub fn merge(&mut self, other: Verdicts) {
        for (promise, theirs) in other.0 {
            let ours = self.0.entry(promise).or_default();
            ours.checked += theirs.checked;
            ours.broken += theirs.broken;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES);
        }
    }
}

/// What the checker made of a history.
#[derive(Debug)]
pub struct Findings {
    /// Each promise's verdict.
    pub verdicts: Verdicts,
    /// For each event that is a complete answer to a query that no record has, its recall.
    pub recalls: Vec<Option<f64>>,
}

/// Checks a history of a cosine collection whose vectors were rows of `vectors`.
pub fn check(history: &History, vectors: &dyn Vectors) -> Findings {
    let model = Model::new(history);
    let mut findings = searches::check(&model, vectors);
    versions::check(&model, &mut findings.verdicts);
    counts::check(&model, &mut findings.verdicts);
    storage::check(&model, vectors, &mut findings.verdicts);
    back_office::check(&model, &mut findings.verdicts);
    findings
}

/// Says where in a history something went wrong.
fn locate(history: &History, event: &Event, what: impl std::fmt::Display) -> String {
    let party = match event.party {
        Party::Cloud => "the cloud",
        Party::Tablet(index) => &history.tablets[index],
    };
    format!("{}, {party}, {:.3?} to {:.3?}: {what}", history.region, event.sent, event.ended)
}
