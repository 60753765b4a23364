//! A report as one page of HTML, with no script and nothing to fetch.

use super::chart::{Chart, Line};
use super::summary::Table;
use super::{Report, Slice, TabletReport};
use crate::link::Usage;

const STYLE: &str = include_str!("page.css");

impl Report {
    pub fn page(&self) -> String {
        let facts =
            self.description().into_iter().map(|fact| format!("<li>{}</li>", escape(&fact)));
        let [tablets, latency, verdicts] = self.tables().map(|table| html_table(&table));
        let examples = self.verdicts.0.values().flat_map(|verdict| &verdict.examples);
        let breaches =
            String::from_iter(examples.map(|text| format!("<pre>{}</pre>", escape(text))));
        let (class, outcome) = match self.verdicts.broken().len() {
            0 => ("held", "Every promise held"),
            _ => ("broken", "Promises were broken"),
        };
        format!(
            "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">\
             <meta name=\"viewport\" content=\"width=device-width\">\
             <title>cellsync shift change</title><style>{STYLE}</style>\n\
             <h1>Shift change <span class=\"{class}\">{outcome}</span></h1><ul>{}</ul>\n\
             <h2>Convergence</h2>{}{}{tablets}\n<h2>Search</h2>{}{latency}\n\
             <h2>Promises</h2>{verdicts}{breaches}</html>\n",
            String::from_iter(facts),
            self.convergence(),
            self.backlog(),
            self.latency(),
        )
    }

    /// The share of tablets that had caught up and drained, by link-up time.
    fn convergence(&self) -> Chart {
        let steps = |name, milestone: fn(&TabletReport) -> Option<Usage>| {
            let mut times =
                Vec::from_iter(self.tablets.iter().filter_map(milestone).map(|u| u.up_time));
            times.sort_unstable();
            let share = |count| 100.0 * count as f64 / self.tablets.len() as f64;
            let rises = times.iter().enumerate().flat_map(|(before, time)| {
                [before, before + 1].map(|count| (time.as_secs_f64(), share(count)))
            });
            Line { name, points: [(0.0, 0.0)].into_iter().chain(rises).collect() }
        };
        let raw_time = self.setting.raw_time.as_secs_f64();
        Chart {
            x_label: "seconds of link-up time",
            y_label: "% of tablets",
            lines: vec![
                steps("caught up", |tablet| tablet.caught_up),
                steps("drained", |tablet| tablet.drained),
                Line { name: "raw time", points: vec![(raw_time, 0.0), (raw_time, 100.0)] },
            ],
        }
    }

    fn backlog(&self) -> Chart {
        let lines = vec![self.over_time("not yet confirmed", |slice| Some(slice.pending))];
        Chart { x_label: "seconds since the reconnection", y_label: "captures", lines }
    }

    fn latency(&self) -> Chart {
        let line = |name, share| {
            self.over_time(name, |slice| Some(slice.searches.micros(share)).filter(|&us| us > 0))
        };
        Chart {
            x_label: "seconds since the reconnection",
            y_label: "microseconds in the tablet",
            lines: vec![line("p50", 0.5), line("p99", 0.99)],
        }
    }

    fn over_time(&self, name: &'static str, figure: impl Fn(&Slice) -> Option<u64>) -> Line {
        let points = self.timeline.iter().enumerate().filter_map(|(index, slice)| {
            Some((index as f64 * self.slice.as_secs_f64(), figure(slice)? as f64))
        });
        Line { name, points: points.collect() }
    }
}

fn html_table(table: &Table) -> String {
    let rows = table.0.iter().enumerate().map(|(number, cells)| {
        let tag = if number == 0 { "th" } else { "td" };
        let cells = cells.iter().map(|cell| format!("<{tag}>{}</{tag}>", escape(cell)));
        format!("<tr>{}</tr>", String::from_iter(cells))
    });
    format!("<table>{}</table>", String::from_iter(rows))
}

/// Makes text safe between tags. None goes into an attribute.
fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
