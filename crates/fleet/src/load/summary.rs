//! A load's results as text.

use std::fmt;
use std::ops::Range;

use indicatif::{DecimalBytes, HumanCount};

use super::DAY;
use super::results::{Results, Setting};
use crate::harness::Metrics;
use crate::report::{Latencies, Table, row, verdict_table, wait_table};

/// Seconds in a row of the timeline.
const ROW_SECONDS: usize = 10;
/// S3 Standard's list prices, in dollars a million.
const GET_PRICE: f64 = 0.4;
const PUT_PRICE: f64 = 5.0;

impl Results {
    fn description(&self) -> String {
        let Setting { regions, nodes, urls, tls, captures, link, .. } = self.setting;
        let mut lines = vec![
            format!(
                "Clients {}, regions {regions}, nodes {nodes}, URLs {urls}, TLS {tls}",
                self.clients
            ),
            format!(
                "Each uploads {} captures at {} kbps, and downloaded {} to catch up",
                HumanCount(captures),
                link.kbps,
                DecimalBytes(self.catch_up_bytes / self.clients.max(1)),
            ),
            format!(
                "Faults: cuts {}, lost replies {}",
                HumanCount(self.cuts),
                HumanCount(self.lost_replies)
            ),
            format!(
                "The drivers used {:.1} cores, and their timers were {} ms late at p99",
                self.driver_cores,
                self.driver_lateness.micros(0.99) / 1000,
            ),
        ];
        if self.skipped_comparisons > 0 {
            let skipped = self.skipped_comparisons;
            lines.push(format!(
                "The load is too light: {skipped} steps had no pack, and were skipped"
            ));
        }
        if self.reordered > 0 {
            lines.push(format!("{} uploads overtook an earlier one", HumanCount(self.reordered)));
        }
        lines.join("\n")
    }

    /// The main figures of the shift change, as one line of progress.
    pub(super) fn headline(&self) -> String {
        let peak = &self.seconds[self.peak()];
        let offered = (self.clients * peak.len().max(1) as u64) as f64
            * self.setting.link.mean_bytes_per_second();
        let p99 = |times: &Latencies| times.micros(0.99) as f64 / 1e6;
        format!(
            "the peak used {:.0}% of the links; at p99 a confirmation took {:.1} s, and catching up {:.0} s",
            100.0 * peak.iter().map(|tally| tally.bytes).sum::<u64>() as f64 / offered,
            p99(&self.confirmations.on_good_links),
            p99(&self.caught_up),
        )
    }

    /// The peak, and if a node was lost in it, the times before and after that.
    pub(super) fn phases(&self) -> Vec<(String, Range<usize>)> {
        let peak = self.peak();
        let lost =
            self.loss().map(|at| at.as_secs() as usize + 1).filter(|second| peak.contains(second));
        let mut phases = vec![("the peak", peak.clone())];
        phases.extend(lost.into_iter().flat_map(|lost| {
            [("before the loss", peak.start..lost), ("after the loss", lost..peak.end)]
        }));
        let named = |(name, span): (_, Range<_>)| {
            (format!("{name}, {} to {} s", span.start, span.end), span)
        };
        phases.into_iter().filter(|phase| !phase.1.is_empty()).map(named).collect()
    }

    fn timeline(&self) -> Table {
        let offered = self.clients as f64 * self.setting.link.mean_bytes_per_second();
        let line = |(name, span): (String, Range<usize>)| {
            let sum = self.sum(&span);
            let rate = |total| total / span.len() as u64;
            row([
                &name,
                &HumanCount(rate(sum.captures)),
                &DecimalBytes(rate(sum.bytes)),
                &format!("{:.0}%", 100.0 * rate(sum.bytes) as f64 / offered),
                &HumanCount(rate(sum.connections)),
                &HumanCount(sum.refused),
                &HumanCount(sum.refused_polls),
                &HumanCount(sum.failed),
                &format!("{:.1} s", sum.longest_stall.as_secs_f64()),
            ])
        };
        let head = row([
            &"Confirmed",
            &"captures/s",
            &"bytes/s",
            &"of the links",
            &"connections/s",
            &"refused",
            &"of them polls",
            &"failed",
            &"a client's longest stall",
        ]);
        let starts = (0..self.seconds.len()).step_by(ROW_SECONDS);
        let spans = starts.map(|start| {
            (format!("from {start} s"), start..self.seconds.len().min(start + ROW_SECONDS))
        });
        Table([head].into_iter().chain(spans.chain(self.phases()).map(line)).collect())
    }

    fn cloud_table(&self) -> Table {
        let line = |(name, span): (String, Range<usize>)| {
            let growth = Vec::from_iter(self.nodes.iter().filter_map(|node| node.growth(&span)));
            let rates = |counter: fn(&Metrics) -> u64| {
                growth.iter().map(move |(grew, time)| counter(grew) as f64 / time.as_secs_f64())
            };
            // A lost node counts in the totals only for the time that it was up.
            let longest = growth.iter().map(|(_, time)| time.as_secs_f64()).fold(1.0, f64::max);
            let total = |counter: fn(&Metrics) -> u64| {
                growth.iter().map(|(grew, _)| counter(grew) as f64).sum::<f64>() / longest
            };
            let busiest = |counter| match rates(counter).sum::<f64>() / growth.len() as f64 {
                mean if mean > 0.0 => format!("{:.2}", rates(counter).fold(0.0, f64::max) / mean),
                _ => "-".to_owned(),
            };
            row([
                &name,
                &format!("{:.1} s", self.longest_region_stall(&span).as_secs_f64()),
                &HumanCount(total(|node| node.gets) as u64),
                &HumanCount(total(|node| node.puts) as u64),
                &DecimalBytes(total(|node| node.written_bytes) as u64),
                &busiest(|node| node.written_bytes),
                &format!("{:.1}", total(|node| node.cpu_ms) / 1000.0),
                &busiest(|node| node.cpu_ms),
                &DecimalBytes(growth.iter().map(|(grew, _)| grew.heap_bytes).max().unwrap_or(0)),
            ])
        };
        let head = row([
            &"The cloud",
            &"a region's longest stall",
            &"GETs/s",
            &"PUTs/s",
            &"stored/s",
            &"busiest/mean",
            &"cores",
            &"busiest/mean",
            &"largest heap",
        ]);
        Table([head].into_iter().chain(self.phases().into_iter().map(line)).collect())
    }

    fn wait_table(&self) -> Table {
        wait_table([
            ("last byte to confirmation", &self.confirmations.on_good_links),
            ("  after a link's fault", &self.confirmations.after_link_faults),
            ("a client's stall", &self.stalls.on_good_links),
            ("  after a link's fault", &self.stalls.after_link_faults),
            ("caught up, in link-up time", &self.caught_up),
            ("drained, in link-up time", &self.drained),
            ("the whole cloud's status", &self.statuses),
        ])
    }

    fn online_table(&self) -> Table {
        let head = row([
            &"Online",
            &"a client's day",
            &"the nodes' cores",
            &"GETs/s",
            &"PUTs/s",
            &"their cost a month",
            &"a delete's way, p50 / p99 / worst",
            &"a capture's",
        ]);
        let spread = |delays: &Latencies| {
            let seconds = |share| format!("{:.1}", delays.micros(share) as f64 / 1e6);
            if delays.count() > 0 {
                [0.5, 0.99, 1.0].map(seconds).join(" / ") + " s"
            } else {
                "-".into()
            }
        };
        let names = ["with no change", "with changes", "with captures too"];
        let lines = names.iter().zip(&self.online).map(|(name, period)| {
            let (days, seconds) =
                (period.length.div_duration_f64(DAY), period.length.as_secs_f64());
            let [gets, puts] = [period.store.gets, period.store.puts].map(|calls| calls as f64);
            row([
                name,
                &DecimalBytes((period.bytes as f64 / self.clients as f64 / days) as u64),
                &format!("{:.1}", period.store.cpu_ms as f64 / 1000.0 / seconds),
                &format!("{:.1}", gets / seconds),
                &format!("{:.1}", puts / seconds),
                &format!("${:.0}", 30.0 * (gets * GET_PRICE + puts * PUT_PRICE) / 1e6 / days),
                &spread(&period.deletes),
                &spread(&period.captures),
            ])
        });
        Table([head].into_iter().chain(lines).collect())
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}", self.description())?;
        let mut tables =
            vec![self.timeline(), self.cloud_table(), self.wait_table(), self.online_table()];
        tables.extend(self.tablets.iter().flat_map(|tablets| tablets.tables()));
        tables.push(verdict_table(&self.verdicts));
        // A table with only its header is of something that wasn't run.
        tables
            .iter()
            .filter(|table| table.0.len() > 1)
            .try_for_each(|table| write!(f, "\n{table}"))?;
        writeln!(f, "\nWhere the time went")?;
        self.write_breakdown(f)?;
        writeln!(f, "\nIn short")?;
        self.figures().iter().try_for_each(|(name, value)| writeln!(f, "  {name}: {value}"))
    }
}
