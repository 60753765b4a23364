//! A report's figures as tables, which the terminal and the page both show.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};

use super::{Latencies, Report, Searches, TabletReport};
use crate::check::Verdicts;
use crate::link::Usage;

/// Rows of text under a header. The first column names each row.
pub struct Table(pub Vec<Vec<String>>);

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = |column: usize| self.0.iter().map(|row| row[column].len()).max().unwrap_or(0);
        for (number, row) in self.0.iter().enumerate() {
            let (indent, slack) = if number == 0 { ("", 2) } else { ("  ", 0) };
            write!(f, "{indent}{:<1$}", row[0], width(0) + slack)?;
            (1..row.len())
                .try_for_each(|column| write!(f, "  {:>1$}", row[column], width(column)))?;
            writeln!(f)?;
        }
        Ok(())
    }
}

pub fn row<const N: usize>(cells: [&dyn fmt::Display; N]) -> Vec<String> {
    cells.map(ToString::to_string).into()
}

pub fn verdict_table(verdicts: &Verdicts) -> Table {
    let rows = verdicts.0.iter().map(|(promise, verdict)| {
        let outcome = match verdict.broken {
            0 => "held".to_owned(),
            broken => format!("BROKEN {} times", HumanCount(broken)),
        };
        row([&promise.statement(), &HumanCount(verdict.checked), &outcome])
    });
    Table([row([&"Promise", &"checks", &"verdict"])].into_iter().chain(rows).collect())
}

pub fn wait_table<const N: usize>(waits: [(&str, &Latencies); N]) -> Table {
    let rows = waits.into_iter().filter(|(_, times)| times.count() > 0).map(|(name, times)| {
        let [p50, p99, worst] =
            [0.5, 0.99, 1.0].map(|share| HumanCount(times.micros(share) / 1000));
        row([&name, &HumanCount(times.count()), &p50, &p99, &worst])
    });
    let head = row([&"Milliseconds", &"count", &"p50", &"p99", &"worst"]);
    Table([head].into_iter().chain(rows).collect())
}

impl Report {
    /// What was run, in a few sentences.
    pub fn description(&self) -> Vec<String> {
        let (setting, link) = (&self.setting, &self.setting.link);
        let regions = |shares| {
            let chosen = self.tablets.iter().filter(|tablet| tablet.shares == shares);
            chosen.map(|tablet| &tablet.region).collect::<BTreeSet<_>>().len()
        };
        let sum =
            |figure: fn(&TabletReport) -> u64| HumanCount(self.tablets.iter().map(figure).sum());
        let kinds = BTreeSet::from_iter(self.tablets.iter().map(|t| (t.vectors, t.memory_cap_mb)));
        let tablets = kinds.into_iter().rev().map(|kind| {
            let count =
                self.tablets.iter().filter(|t| (t.vectors, t.memory_cap_mb) == kind).count();
            let cap = kind.1.map_or("no memory cap".to_owned(), |mb| format!("a cap of {mb} MB"));
            let vectors =
                format!("{} {} vectors of {}", HumanCount(kind.0), setting.data, setting.dim);
            format!("Tablets: {count} with {vectors} dimensions and {cap}")
        });
        let rest = [
            format!(
                "Cloud: nodes {}, regions that hold {}, that share {}",
                setting.nodes,
                regions(false),
                regions(true)
            ),
            format!(
                "Offline: {} captures a tablet; a retrain, {1} inserts and {1} deletes a region",
                HumanCount(setting.captures.into()),
                HumanCount(setting.changes.into()),
            ),
            format!(
                "Links: {} kbps and {:?} each way; the captures' raw time is {}",
                link.kbps,
                link.delay,
                seconds(setting.raw_time),
            ),
            format!(
                "Faults: cuts {}, lost replies {}, crashes {}",
                sum(|tablet| tablet.usage.cuts),
                sum(|tablet| tablet.usage.lost_replies),
                sum(|tablet| tablet.reopened_in.is_some().into()),
            ),
        ];
        tablets.chain(rest).collect()
    }

    pub fn tables(&self) -> [Table; 3] {
        [self.tablet_table(), self.latency_table(), verdict_table(&self.verdicts)]
    }

    fn tablet_table(&self) -> Table {
        type Figure = fn(&TabletReport) -> Option<u64>;
        let time = |micros| seconds(Duration::from_micros(micros));
        let bytes = |bytes| DecimalBytes(bytes).to_string();
        let line = |name: &str, figure: Figure, show: &dyn Fn(u64) -> String| {
            let mut values = Vec::from_iter(self.tablets.iter().filter_map(figure));
            values.sort_unstable();
            let [median, most, worst] = [0.5, 0.99, 1.0].map(|share: f64| {
                let rank = (values.len() as f64 * share).ceil() as usize;
                values
                    .get(rank.wrapping_sub(1))
                    .map(|&v| if v == NEVER { "never".into() } else { show(v) })
            });
            Some(row([&name, &median?, &most?, &worst?]))
        };
        let rows = [
            Some(row([&"Tablets", &"median", &"99%", &"worst"])),
            line("caught up, in link-up time", |t| Some(up_micros(t.caught_up)), &time),
            line("drained, in link-up time", |t| Some(up_micros(t.drained)), &time),
            line("downloaded to catch up", |t| Some(t.caught_up?.bytes_down), &bytes),
            line("downloaded in all", |t| Some(t.usage.bytes_down), &bytes),
            line("uploaded", |t| Some(t.usage.bytes_up), &bytes),
            line("heap at its peak", |t| Some(t.footprint?.heap_bytes), &bytes),
            line("read from disk", |t| Some(t.footprint?.read_bytes), &bytes),
            line("most pages read by a search", |t| t.most_pages, &|pages| pages.to_string()),
            line("written to disk", |t| Some(t.footprint?.written_bytes), &bytes),
            line("disk in use", |t| Some(t.disk_bytes), &bytes),
            line("first answer after a crash", |t| Some(t.reopened_in?.as_micros() as u64), &time),
        ];
        Table(rows.into_iter().flatten().collect())
    }

    fn latency_table(&self) -> Table {
        let line = |name: &str, times: &Latencies, recall: &str| {
            let [p50, p99, p999, worst] =
                [0.5, 0.99, 0.999, 1.0].map(|share| HumanCount(times.micros(share)));
            row([&name, &HumanCount(times.count()), &p50, &p99, &p999, &worst, &recall])
        };
        let phase = |name: &str, searches: &Searches| {
            [
                line(
                    &format!("search, {name}"),
                    &searches.took,
                    &format!("{:.4}", searches.recall()),
                ),
                line("  over HTTP, from when due", &searches.wait, ""),
            ]
        };
        let mut rows = vec![row([
            &"Microseconds",
            &"count",
            &"p50",
            &"p99",
            &"p99.9",
            &"worst",
            &"recall@10",
        ])];
        rows.extend(phase("idle", &self.idle));
        rows.extend(phase("until caught up", &self.catching_up));
        rows.extend(phase("whole shift change", &self.shift));
        // A lone kind would only repeat the line above.
        for (name, kind) in self.kinds.iter().filter(|_| self.kinds.len() > 1) {
            rows.push(line(&format!("  {name}"), &kind.took, &format!("{:.4}", kind.recall())));
        }
        rows.push(line("add, over HTTP", &self.adds, ""));
        rows.retain(|row| row[1] != "0");
        Table(rows)
    }
}

const NEVER: u64 = u64::MAX;

fn up_micros(usage: Option<Usage>) -> u64 {
    usage.map_or(NEVER, |usage| usage.up_time.as_micros() as u64)
}

fn seconds(time: Duration) -> String {
    match time.as_secs() {
        0 => format!("{} ms", time.as_millis()),
        _ => format!("{:.1} s", time.as_secs_f64()),
    }
}

/// The last line is a contract: benchmarks of one version against another read it.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}", self.description().join("\n"))?;
        self.tables().iter().try_for_each(|table| write!(f, "\n{table}"))?;
        let [wait, took] = [&self.shift.wait, &self.shift.took].map(|times| times.micros(0.99));
        writeln!(f, "\nsearch p99: {wait} us from when due, {took} us in the tablet")
    }
}
