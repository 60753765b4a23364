//! What a fleet costs on an ordinary day, and how soon deletes and captures get through.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::clients::{Clients, LOOK_EVERY};
use super::meter::Meter;
use crate::check::Promise;
use crate::harness::Metrics;
use crate::history::{Call, Time};
use crate::report::Latencies;
use crate::shift::Shift;

/// Time for the clients to recover from their last cuts, and to take the last changes.
const SETTLE: Duration = Duration::from_secs(15);
/// How long the clients may take to have their last captures confirmed.
const CONFIRMATION_LIMIT: Duration = Duration::from_secs(60);

/// A time in which every client stayed online.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub length: Duration,
    /// Of all the clients, both ways, with HTTP and TLS but without TCP's headers.
    pub bytes: u64,
    /// Of all the nodes.
    pub store: Metrics,
    /// From a delete's confirmation until a client had taken it.
    pub deletes: Latencies,
    /// From a capture until its confirmation.
    pub captures: Latencies,
}

impl Period {
    /// Adds another part's clients.
    pub fn merge(&mut self, other: &Period) {
        self.bytes += other.bytes;
        self.deletes.merge(&other.deletes);
        self.captures.merge(&other.captures);
    }
}

/// A period in which no region changes, one in which all do as usual, and if the plan says so one
/// in which the clients capture too.
pub fn measure(plan: &Plan, shift: &Shift, clients: &Clients) -> Result<Vec<Period>> {
    let (harness, length) = (shift.harness, Duration::from_secs(plan.online_s.into()));
    let read_nodes = || {
        let answers = shift.cloud.endpoints.iter().map(|node| shift.cloud.metrics_of(node).ok());
        Vec::from_iter(answers)
    };
    let bytes = || {
        let usages = clients.meters().map(|meter| meter.radio.usage());
        usages.map(|usage| usage.bytes_up + usage.bytes_down).sum::<u64>()
    };
    let period = || {
        let (nodes_before, bytes_before) = (read_nodes(), bytes());
        std::thread::sleep(length);
        let bytes = bytes() - bytes_before;
        // A node that was lost makes no requests.
        let growth = read_nodes()
            .into_iter()
            .zip(nodes_before)
            .filter_map(|(now, then)| Some(now?.since(then?)));
        let store = growth.fold(Metrics::default(), Metrics::plus);
        Period { length, bytes, store, ..Period::default() }
    };

    harness.log(format_args!("online for {length:?}, with no change"));
    clients.meters().for_each(|meter| meter.radio.stop_faults());
    std::thread::sleep(SETTLE);
    let quiet = period();
    shift.cloud.barrier("quiet", plan.shift.part)?;

    let period_with_changes = || {
        let began = harness.clock.now();
        let changing = shift.while_changing(period);
        std::thread::sleep(SETTLE);
        Period { deletes: delete_delays(shift, clients, began), ..changing }
    };
    harness.log(format_args!("online for {length:?}, with changes"));
    let changing = period_with_changes();
    if plan.captures_per_day == 0 {
        return Ok(vec![quiet, changing]);
    }
    shift.cloud.barrier("changing", plan.shift.part)?;

    harness.log(format_args!("online for {length:?}, with changes and captures"));
    clients.start_capturing();
    let mut capturing = period_with_changes();
    let limit = harness.clock.now() + CONFIRMATION_LIMIT;
    while !clients.are_all_confirmed() && harness.clock.now() < limit {
        std::thread::sleep(LOOK_EVERY);
    }
    clients
        .meters()
        .flat_map(Meter::capture_delays)
        .for_each(|delay| capturing.captures.add(delay));
    Ok(vec![quiet, changing, capturing])
}

/// Only the clients of this part's own regions are timed, since it knows when their deletes were made.
fn delete_delays(shift: &Shift, clients: &Clients, since: Time) -> Latencies {
    let (shared, mut delays) = (&clients.shared, Latencies::default());
    for office in shift.offices() {
        let history = office.recorder.history.lock();
        let deletes = history.events.iter().filter_map(|event| match event.call {
            Call::Change { answer: Ok(version), .. } if event.sent >= since => {
                Some((version, event.ended))
            }
            _ => None,
        });
        let is_here = |region: usize| shared.layout.regions[region] == history.region;
        for (version, confirmed) in deletes {
            for meter in clients.meters().filter(|meter| is_here(meter.region)) {
                let delay = meter.delay_of(version, confirmed);
                shared.results.lock().verdicts.expect(
                    Promise::Convergence,
                    delay.is_some(),
                    || {
                        format!(
                            "version {version} of {} didn't reach an online client",
                            history.region
                        )
                    },
                );
                delay.into_iter().for_each(|delay| delays.add(delay));
            }
        }
    }
    delays
}
