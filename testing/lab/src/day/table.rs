//! The row, for people.

use std::cmp::Reverse;
use std::fmt::{Display, Formatter, Result};

use super::SITE_NAMES;
use super::meter::{MEASURES, event};
use super::row::{BenchCheck, Row, percent};

/// The JSON has them all.
const CAUSES_SHOWN: usize = 8;
const EVENTS_SHOWN: [&str; 7] = [
    "suspected",
    "evicted_alive",
    "seat_repaired",
    "seat_moved",
    "segment_split",
    "fell_sick",
    "sequencer_replaced",
];

impl Display for Row {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.write_conditions(f)?;
        self.write_operations(f)?;
        self.write_causes(f)?;
        self.write_nodes(f)?;
        self.write_course(f)?;
        self.bench.fmt(f)?;
        if self.failures.is_empty() {
            writeln!(f, "No answer was wrong, and the audit is clean.")?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "FAILED: {failure}"))?;
        writeln!(f, "\n{}", self.headline())
    }
}

impl Row {
    pub fn headline(&self) -> String {
        let answers = &self.answers;
        let verdict = match () {
            () if !self.failures.is_empty() => "the run FAILED",
            () if answers.meets_target => "met",
            () => "MISSED",
        };
        let mut line = format!(
            "{}: {}% on time, floor {}%, worst 10 s {:.2}% from second {}, target {} {verdict}",
            self.day,
            cell(answers.on_time_percent, 3),
            cell(self.floor.on_time_percent, 3),
            answers.worst_10_s_percent,
            answers.worst_10_s_from,
            answers.target
        );
        line.extend(self.not_imposed.keys().map(|limit| format!("; NO {limit} limit")));
        line.extend((!self.bench.kept_up).then_some("; THE BENCH FELL BEHIND"));
        line
    }

    fn write_conditions(&self, f: &mut Formatter<'_>) -> Result {
        let Self { day, torc, seconds, rate, ring, limits, .. } = self;
        let cap =
            |limit: u64, unit: &str| if limit == 0 { "no cap".to_owned() } else { format!("{limit}{unit}") };
        let [ab, ac, bc] = limits.round_trips_ms;
        writeln!(f, "{day} on {torc}: {rate} operations a second for {seconds} s")?;
        let tls = if ring.tls { "TLS" } else { "plain text" };
        writeln!(
            f,
            "{} nodes, {} gateways, {} articles of {} revisions, seed {}, {tls}, round trips of {ab}, {ac} and {bc} ms",
            ring.nodes, self.gateways, ring.articles, ring.revisions, ring.seed
        )?;
        let [link, shared] =
            [limits.link_mbit, limits.site_link_mbit].map(|mbit| cap(mbit.into(), " Mbit/s"));
        writeln!(
            f,
            "link: {link}; between sites: {shared}; queue: {} ms; TCP: {}; stalls and jitter: {} times as measured",
            limits.queue_ms,
            limits.tcp.name(),
            limits.noise
        )?;
        let disk = cap(limits.disk_operations.into(), " operations a second");
        let cold = if self.cold { ", small caches and no files cached" } else { "" };
        writeln!(
            f,
            "disk: {disk}; cores: {}; memory: {}{cold}",
            cap(limits.cores.into(), ""),
            cap(limits.memory_mib, " MiB")
        )?;
        if let Some(data) = self.nodes.get("data_mb").filter(|_| limits.memory_mib > 0) {
            writeln!(
                f,
                "A node's data is {:.2} times its memory.",
                data.spread.mean * 1e6 / (limits.memory_mib << 20) as f64
            )?;
        }
        self.not_imposed
            .iter()
            .try_for_each(|(limit, why)| writeln!(f, "NOT IMPOSED: the {limit} limit: {why}"))
    }

    fn write_operations(&self, f: &mut Formatter<'_>) -> Result {
        let answers = &self.answers;
        writeln!(f)?;
        let heads =
            ["% on time", "at a", "at b", "at c", "p50 ms", "p99 ms", "p99.9 ms", "stall ms", "key stall"];
        write_line(f, "", 6, heads)?;
        for (kind, it) in &answers.operations {
            let shares = [it.on_time_percent].into_iter().chain(SITE_NAMES.map(|site| it.by_site[site]));
            let times =
                [it.p50_ms, it.p99_ms, it.p999_ms, Some(it.longest_stall_ms), Some(it.longest_key_stall_ms)];
            write_line(
                f,
                &kind.to_string(),
                6,
                shares.map(|share| cell(share, 3)).chain(times.map(|time| cell(time, 1))),
            )?;
        }
        let shares = [answers.on_time_percent].into_iter().chain(answers.by_site.values().copied());
        write_line(f, "all", 6, shares.map(|share| cell(share, 3)))?;
        let shares = [self.floor.on_time_percent].into_iter().chain(self.floor.by_site.values().copied());
        write_line(f, "floor", 6, shares.map(|share| cell(share, 3)))?;
        write!(
            f,
            "{} operations count, and {} failed. {}% of the edits lost to another.",
            answers.counted.judged(),
            answers.counted.errors + answers.counted.shed,
            cell(answers.conflict_percent, 2)
        )?;
        if let Some(share) = percent(answers.counted_apart) {
            write!(f, " Counted apart: {}, {share:.3}% on time.", answers.counted_apart.judged())?;
        }
        writeln!(f)
    }

    fn write_causes(&self, f: &mut Formatter<'_>) -> Result {
        let mut causes = Vec::new();
        for (kind, operation) in &self.answers.operations {
            causes
                .extend(operation.misses_by_cause.iter().map(|(cause, count)| (Reverse(count), kind, cause)));
        }
        causes.sort();
        if !causes.is_empty() {
            writeln!(f, "\n{:6} {:>9}  cause", "", "missed")?;
        }
        causes
            .iter()
            .take(CAUSES_SHOWN)
            .try_for_each(|(Reverse(count), kind, cause)| writeln!(f, "{kind:6} {count:>9}  {cause}"))
    }

    fn write_nodes(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f)?;
        write_line(f, "a node's", 21, ["mean", "busiest", "which", "peak"])?;
        for measure in &MEASURES {
            let Some(figure) = self.nodes.get(measure.name) else { continue };
            let decimals =
                if figure.spread.busiest < 10.0 { 2 } else { usize::from(figure.spread.busiest < 1000.0) };
            let [mean, busiest, peak] =
                [figure.spread.mean, figure.spread.busiest, figure.peak].map(|it| cell(Some(it), decimals));
            write_line(f, measure.label, 21, [mean, busiest, figure.busiest_node.clone(), peak])?;
        }
        writeln!(f, "Server CPU: {} µs an operation.", cell(self.server_us_per_operation, 0))?;
        if let Some(us) = self.gateway_us_per_operation {
            writeln!(f, "Gateway CPU: {us:.0} µs an operation.")?;
        }
        writeln!(
            f,
            "The fullest node began with {:.2} times its share of a twelfth of the data.",
            self.worst_twelfth
        )?;
        let events =
            EVENTS_SHOWN.map(|name| format!("{name} {}", self.counters.get(&event(name)).unwrap_or(&0)));
        writeln!(f, "Events: {}.\n", events.join(", "))
    }

    fn write_course(&self, f: &mut Formatter<'_>) -> Result {
        for incident in &self.incidents {
            write!(f, "{:6.1} s  {}", incident.second, incident.what)?;
            match incident.repair_seconds {
                Some(seconds) => writeln!(f, "; whole {seconds:.0} s later")?,
                None if incident.needs_repair => writeln!(f, "; not yet whole at the end")?,
                None => writeln!(f)?,
            }
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))
    }
}

impl Display for BenchCheck {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self {
            kept_up,
            delays,
            send_lag_p99_ms,
            nodes_waiting_percent,
            cores_busy_percent,
            cores_stolen_percent,
        } = self;
        writeln!(
            f,
            "The bench {}: 99% of its delays were within {:.1} ms, it dropped {} packets, and it sent 99% within {send_lag_p99_ms:.1} ms.",
            if *kept_up { "kept up" } else { "FELL BEHIND" },
            delays.error_p99_ms,
            delays.dropped
        )?;
        writeln!(
            f,
            "Its cores were {cores_busy_percent:.0}% busy, {cores_stolen_percent:.0}% with other virtual machines, and the mean node \
             waited for one {nodes_waiting_percent:.0}% of the time."
        )
    }
}

fn write_line(
    f: &mut Formatter<'_>,
    name: &str,
    width: usize,
    cells: impl IntoIterator<Item = impl Display>,
) -> Result {
    write!(f, "{name:width$}")?;
    cells.into_iter().try_for_each(|cell| write!(f, " {cell:>9}"))?;
    writeln!(f)
}

fn cell(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}
