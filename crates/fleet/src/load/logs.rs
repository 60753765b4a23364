//! Holding what the regions' logs have against what the clients made, and were told.

use std::collections::BTreeMap;

use cellsync_protocol::v2::SeqSet;

use super::Layout;
use crate::bucket::Logged;
use crate::check::{Promise, Verdicts};

/// By their clients' numbers, the captures that the cloud has confirmed.
pub type Confirmed = BTreeMap<usize, SeqSet>;

/// Checks that the logs have nothing twice, and only what the clients of all parts have made.
pub fn judge_logs(layout: &Layout, logs: &BTreeMap<String, Logged>) -> Verdicts {
    let mut verdicts = Verdicts::default();
    let home = |client| &layout.regions[layout.region_of(client)];
    for (region, Logged { captures, faults }) in logs {
        faults.iter().for_each(|it| verdicts.expect(Promise::ExactlyOnce, false, || it.clone()));
        for (&client, seqs) in captures {
            let was_made = client < layout.clients
                && home(client) == region
                && seqs.last() <= Some(layout.captures_of(client));
            verdicts.expect(Promise::ExactlyOnce, was_made, || {
                format!("{region} has {seqs:?} of client {client}, which didn't make them there")
            });
        }
    }
    verdicts
}

/// Checks that the logs lack nothing of one part's clients.
pub fn judge_clients(
    layout: &Layout,
    confirmed: &Confirmed,
    logs: &BTreeMap<String, Logged>,
) -> Verdicts {
    let (mut verdicts, none) = (Verdicts::default(), SeqSet::default());
    for (&client, confirmed) in confirmed {
        let log = logs.get(&layout.regions[layout.region_of(client)]);
        let logged = log.and_then(|log| log.captures.get(&client)).unwrap_or(&none);
        verdicts.expect(
            Promise::DurableWrites,
            logged.intersection(confirmed) == *confirmed,
            || {
                format!(
                    "the log has {logged:?} of client {client}, though {confirmed:?} were confirmed"
                )
            },
        );
        if layout.runs_to_the_end {
            let missing = logged.missing(1..layout.captures_of(client) + 1);
            verdicts.expect(Promise::Drained, missing.is_empty(), || {
                format!("the log lacks {missing:?} of client {client}")
            });
        }
    }
    verdicts
}
