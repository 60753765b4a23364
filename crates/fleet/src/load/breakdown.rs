//! Where a shift change's time went: its phases, what the clients waited for, and who was last.

use std::cmp::Reverse;
use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};

use super::activity::{ACTIVITIES, Course, Spent, add};
use super::results::Results;
use crate::harness::Metrics;
use crate::report::{Latencies, Table};

type Phase = fn(&Course) -> Option<Duration>;

const PHASES: [(&str, Phase); 4] = [
    ("first answer", |it| it.first_answer),
    ("caught up", |it| it.caught_up),
    ("first confirmation", |it| it.first_confirmation),
    ("drained", |it| it.drained),
];

impl Results {
    pub(super) fn write_breakdown(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A run that was stopped before then counts whole.
        let bulk = self.time_until(90, |it| it.drained);
        let bulk = bulk.map_or(usize::MAX, |at| at.as_secs() as usize + 1).min(self.seconds.len());
        writeln!(f, "{}", self.total_time())?;
        write!(f, "{}", self.phase_table())?;
        writeln!(f, "{}", self.requests())?;
        write!(f, "{}", self.activity_table(bulk))?;
        write!(f, "{}", self.stall_table())?;
        writeln!(f, "{}", self.computing(bulk))
    }

    /// When so many in a hundred had finished a phase, if they ever did.
    pub(super) fn time_until(&self, percent: usize, phase: Phase) -> Option<Duration> {
        let mut times = Vec::from_iter(self.courses.iter().filter_map(phase));
        times.sort();
        times.get((self.courses.len() * percent).div_ceil(100).checked_sub(1)?).copied()
    }

    fn total_time(&self) -> String {
        let all = self.sum(&(0..self.seconds.len()));
        let bytes = all.bytes * self.setting.captures / all.captures.max(1);
        let took = match self.time_until(100, |it| it.caught_up.zip(it.drained).map(later)) {
            Some(time) => format!("took {} s", time.as_secs() + 1),
            None => format!("were stopped at {} s", self.seconds.len()),
        };
        format!(
            "{} clients {took}. The limit is {:.0} s, for {} on each link",
            HumanCount(self.clients),
            bytes as f64 / self.setting.link.mean_bytes_per_second(),
            DecimalBytes(bytes),
        )
    }

    fn phase_table(&self) -> Table {
        let line = |(name, phase): (&str, Phase)| {
            let time = |percent| match self.time_until(percent, phase) {
                Some(time) => format!("{:.1}", time.as_secs_f64()),
                None => "-".into(),
            };
            vec![name.into(), time(50), time(90), time(100)]
        };
        let head = ["Seconds until", "50%", "90%", "last"].map(String::from).into();
        Table([head].into_iter().chain(PHASES.map(line)).collect())
    }

    fn requests(&self) -> String {
        let spread = |(name, times): (&str, &Latencies)| {
            let [typical, slow] = [0.5, 0.99].map(|share| times.micros(share) as f64 / 1e6);
            format!("{name} {typical:.2}/{slow:.1}")
        };
        let kinds = [
            ("handshake", &self.handshakes),
            ("poll", &self.polls),
            ("confirmation", &self.confirmations.on_good_links),
        ];
        format!("Requests, p50/p99 s: {}", kinds.map(spread).join(", "))
    }

    fn activity_table(&self, bulk: usize) -> Table {
        let others = ["cuts", "lost node", "busiest"];
        let head = ["Clients"].into_iter().chain(ACTIVITIES).chain(others).map(String::from);
        let spent = self.sum(&(0..bulk)).spent;
        let shares = spent.map(|seconds| percent(seconds, spent.iter().sum()));
        let shares = [format!("to {bulk} s")].into_iter().chain(shares);
        let mut rows = vec![head.collect(), shares.chain(others.map(|_| "-".into())).collect()];

        let mut order = Vec::from_iter(&self.courses);
        order.sort_by_key(|it| (it.drained.unwrap_or(Duration::MAX), Reverse(it.confirmed)));
        let [most, nearly_all] = [90, 99].map(|percent| order.len() * percent / 100);
        rows.extend([
            self.group("first 90%", &order[..most]),
            self.group("last 10%", &order[most..]),
            self.group("last 1%", &order[nearly_all..]),
        ]);
        Table(rows)
    }

    /// The mean seconds and cuts of some clients, and how many had a lost node or the busiest region.
    fn group(&self, name: &str, courses: &[&Course]) -> Vec<String> {
        let count = courses.len() as u64;
        let mean = |total: u64| total as f64 / count.max(1) as f64;
        let share = |test: &dyn Fn(&Course) -> bool| {
            percent(courses.iter().filter(|it| test(it)).count() as u64, count)
        };
        let met_lost_node = |course: &Course| {
            let mut visits = self.nodes.iter().zip(&course.last_second_at);
            visits.any(|(node, &last)| node.lost_at().is_some_and(|at| last > at.as_secs()))
        };
        // Behind a balancer, a client can't tell which node it has.
        let knows_nodes = self.setting.urls == self.setting.nodes;
        let spent = courses.iter().fold(Spent::default(), |sum, it| add(sum, &it.spent));
        let mut cells = vec![name.into()];
        cells.extend(spent.map(|seconds| format!("{:.0} s", mean(seconds))));
        cells.extend([
            format!("{:.1}", mean(courses.iter().map(|it| it.cuts).sum())),
            if knows_nodes { share(&met_lost_node) } else { "-".into() },
            share(&|it| it.region == 0),
        ]);
        cells
    }

    /// What the longest stalls were made of.
    fn stall_table(&self) -> Table {
        let head = ["Stalls", "mean", "the last ended"].into_iter().chain(ACTIVITIES);
        let line = |count: usize| {
            let stalls = self.longest_stalls.get(..count)?;
            let mean = |total: f64| format!("{:.1} s", total / count as f64);
            let spent = stalls.iter().fold(Spent::default(), |sum, it| add(sum, &it.spent));
            let mut cells = vec![
                format!("the {count} longest"),
                mean(stalls.iter().map(|it| it.length.as_secs_f64()).sum()),
                format!("{} s", stalls.iter().map(|it| it.end).max()?.as_secs()),
            ];
            cells.extend(spent.map(|seconds| mean(seconds as f64)));
            Some(cells)
        };
        let lines = [1, 10, 100].into_iter().filter_map(line);
        Table([head.map(String::from).collect()].into_iter().chain(lines).collect())
    }

    fn computing(&self, bulk: usize) -> String {
        let (sum, length) = (self.sum(&(0..bulk)), bulk.max(1) as f64);
        let growth = Vec::from_iter(self.nodes.iter().filter_map(|node| node.growth(&(0..bulk))));
        let nodes = growth.iter().fold(Metrics::default(), |sum, (grew, _)| sum.plus(*grew));
        let cores = growth.iter().map(|(grew, time)| grew.cpu_ms as f64 / time.as_millis() as f64);
        format!(
            "Cores computing to {bulk} s: nodes {:.1} (the busiest {:.1}), store {:.1}, driver {:.1}\n\
             A call of the store took {} ms. The driver's timers were {} ms late at p99",
            nodes.cpu_ms as f64 / 1000.0 / length,
            cores.fold(0.0, f64::max),
            sum.stand_in_cpu.as_secs_f64() / length,
            sum.driver_cpu.as_secs_f64() / length,
            nodes.store_ms / (nodes.gets + nodes.puts).max(1),
            self.driver_lateness.micros(0.99) / 1000,
        )
    }
}

fn later((one, other): (Duration, Duration)) -> Duration {
    one.max(other)
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.0}%", 100.0 * part as f64 / whole.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::activity::Activity;

    #[test]
    fn the_last_clients_are_those_that_drained_last_or_have_confirmed_least() {
        let mut results = Results::default();
        results.courses.extend((0..100).map(|client| {
            let drained = (client > 1).then(|| Duration::from_secs(100 - client));
            let mut course = Course { drained, confirmed: client, region: 1, ..Course::default() };
            if client == 0 {
                (course.spent[Activity::Seat as usize], course.region) = (70, 0);
            }
            course
        }));
        let until = |percent| results.time_until(percent, |it| it.drained).map(|it| it.as_secs());
        assert_eq!([50, 90, 100].map(until), [Some(50), Some(90), None]);
        let Table(rows) = results.activity_table(0);
        let column = |name| {
            let place = rows[0].iter().position(|head| head == name).unwrap();
            Vec::from_iter(rows[2..].iter().map(|row| row[place].as_str()))
        };
        assert_eq!(column("seat"), ["0 s", "7 s", "70 s"]);
        assert_eq!(column("busiest"), ["0%", "10%", "100%"]);
    }
}
