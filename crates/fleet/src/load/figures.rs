//! The figures that a load is judged by, in a few lines.

use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};

use super::results::{Results, STARVED_AFTER, Tally};
use crate::harness::Metrics;
use crate::report::Latencies;

impl Results {
    pub(super) fn figures(&self) -> Vec<(&'static str, String)> {
        [self.outcomes(), self.costs(), vec![("the checker", self.verdict())]].concat()
    }

    fn outcomes(&self) -> Vec<(&'static str, String)> {
        let (peak, all) = (self.peak(), self.sum(&(0..self.seconds.len())));
        let rate = self.sum(&peak).bytes / peak.len().max(1) as u64;
        let offered = self.clients as f64 * self.setting.link.mean_bytes_per_second();
        let share = format!("{:.1}%, or {}/s", 100.0 * rate as f64 / offered, DecimalBytes(rate));
        let mut rows = vec![
            ("of the links, confirmed at the peak", share),
            ("a confirmation, p99", seconds(&self.confirmations.on_good_links, 0.99)),
        ];
        if let Some(lost) = self.loss().map(|at| (at.as_secs() as usize).min(self.seconds.len())) {
            // A stall counts when it ends, which may be after the peak.
            let [before, after] = [peak.start.min(lost)..lost, lost..self.seconds.len()]
                .map(|span| self.sum(&span).longest_stall.as_secs_f64());
            let stalls = format!("{after:.1} s, and {before:.1} s before");
            rows.push(("a client's longest stall after the loss", stalls));
        }
        let caught_up = match self.time_until(99, |it| it.caught_up) {
            Some(at) => {
                let up = seconds(&self.caught_up, 0.99);
                format!("{} s, or {up} of link-up time", at.as_secs() + 1)
            }
            None => {
                let count = self.courses.iter().filter(|it| it.caught_up.is_some()).count();
                format!("never: only {} did", HumanCount(count as u64))
            }
        };
        let (limit, longest) = (STARVED_AFTER.as_secs(), seconds(&self.longest_waits, 1.0));
        let starved = format!("{} waited over {limit} s; the longest {longest}", self.starved);
        let polls = format!("{} of {}", HumanCount(all.refused_polls), HumanCount(all.polls));
        rows.extend([
            ("99% caught up", caught_up),
            ("polls refused", polls),
            ("clients starved", starved),
        ]);
        rows
    }

    /// All are of the peak.
    fn costs(&self) -> Vec<(&'static str, String)> {
        let peak = self.peak();
        let (sum, length) = (self.sum(&peak), peak.len() as u64);
        if sum.bytes == 0 {
            return Vec::new();
        }
        let growth = Vec::from_iter(self.nodes.iter().filter_map(|node| node.growth(&peak)));
        // A lost node counts only for the time that it was up.
        let sampled = growth.iter().map(|(_, time)| time.as_secs_f64()).fold(1.0, f64::max);
        let nodes = growth.iter().fold(Metrics::default(), |sum, (grew, _)| sum.plus(*grew));
        let node_cpu = Duration::from_millis(nodes.cpu_ms).mul_f64(length as f64 / sampled);
        let cpu = |time: Duration| {
            let time = time.as_secs_f64();
            format!("{:.1}, or {:.1} cores", time / (sum.bytes as f64 / 1e9), time / length as f64)
        };
        // After a loss, the other nodes have the lost ones' clients.
        let (_, last_phase) = self.phases().pop().expect("the peak is one");
        let node_heap = self.nodes.iter().filter_map(|node| {
            Some(node.growth(&last_phase)?.0.heap_bytes.saturating_sub(node.first_heap_bytes()))
        });
        let most = |gauge: fn(&Tally) -> u64| {
            self.seconds[peak.clone()].iter().map(gauge).max().unwrap_or(0)
        };
        let for_a_client = |bytes: u64| DecimalBytes(bytes / self.clients).to_string();
        let rate = |calls: u64| HumanCount((calls as f64 / sampled) as u64);
        let cost = |time, heap| format!("{}; {} a client", cpu(time), for_a_client(heap));
        let sockets = sum.sockets as f64 / (length * self.clients) as f64;
        let mut rows = vec![
            ("the nodes' seconds a GB", cost(node_cpu, node_heap.sum())),
            ("the driver's", cost(sum.driver_cpu, most(|it| it.driver_heap_bytes))),
        ];
        if self.are_logs_checked {
            let heap = self.seconds.iter().map(|it| it.stand_in_heap_bytes).max().unwrap_or(0);
            let cost = format!("{}; {} in all", cpu(sum.stand_in_cpu), DecimalBytes(heap));
            rows.push(("the stand-in's", cost));
        }
        rows.extend([
            ("a client's sockets", format!("{sockets:.2}")),
            ("GETs and LISTs a second", format!("{} and {}", rate(nodes.gets), rate(nodes.lists))),
        ]);
        rows
    }

    fn verdict(&self) -> String {
        let verdict = if self.verdicts.broken().is_empty() { "passed" } else { "FAILED" };
        let logs = if self.are_logs_checked { "every log and " } else { "" };
        let (read, regions) = (self.feeds_read, self.setting.regions);
        let part = match self.setting.all_clients {
            all if all > self.clients => {
                format!(", but only for {} of {all} clients", self.clients)
            }
            _ => String::new(),
        };
        format!("{verdict}, on {logs}{read} of {regions} feeds{part}")
    }
}

fn seconds(times: &Latencies, share: f64) -> String {
    format!("{:.1} s", times.micros(share) as f64 / 1e6)
}
