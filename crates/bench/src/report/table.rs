//! The report, for people.

use std::cmp::Reverse;
use std::fmt::{Display, Formatter, Result};

use super::{Anomalies, Audit, Counts, Report, Traffic, Watched};

/// The JSON report has them all.
const CAUSES_SHOWN: usize = 12;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { articles, rate, duration_seconds, load_seconds, seed, shares, .. } = self;
        write!(f, "Tallgrass: {articles} articles, seed {seed}")?;
        if shares != &["1/1"] {
            write!(f, ", share {}", shares.join(" and "))?;
        }
        writeln!(f, ", ready in {load_seconds:.1} s")?;
        if let Some(traffic) = &self.traffic {
            writeln!(f, "{rate} operations a second for {duration_seconds} s\n")?;
            traffic.write_operations(f)?;
            writeln!(f)?;
            traffic.write_causes(f)?;
            traffic.write_watchers(f)?;
            traffic.write_summary(f)?;
        }
        if let Some(counters) = self.counters() {
            writeln!(f, "counters       {counters}")?;
            counters.flaws().try_for_each(|flaw| writeln!(f, "                 FAILED, {flaw}"))?;
        }
        match &self.audit {
            Some(audit) => audit.fmt(f),
            None => writeln!(f, "audit          left out"),
        }
    }
}

impl Traffic {
    fn write_operations(&self, f: &mut Formatter<'_>) -> Result {
        let counts = ["offered", "on time", "late", "errors", "shed"];
        write_row(
            f,
            "",
            counts.into_iter().chain(["p50 ms", "p99 ms", "p99.9 ms", "stall ms", "key stall"]),
        )?;
        for (kind, operation) in &self.operations {
            let stalls = [operation.longest_stall_ms, operation.longest_key_stall_ms].map(Some);
            let times = [operation.p50_ms, operation.p99_ms, operation.p999_ms].into_iter().chain(stalls);
            let cells =
                count_cells(operation.counts).into_iter().chain(times.map(|time| figure(time, 1, "")));
            write_row(f, &kind.to_string(), cells)?;
        }
        write_row(f, "all", count_cells(self.total))
    }

    /// The commonest first.
    fn write_causes(&self, f: &mut Formatter<'_>) -> Result {
        let mut rows = Vec::new();
        for (kind, operation) in &self.operations {
            rows.extend(operation.misses_by_cause.iter().map(|(cause, &count)| (kind, count, cause)));
        }
        if rows.is_empty() {
            return Ok(());
        }
        rows.sort_by_key(|&(_, count, _)| Reverse(count));
        writeln!(f, "{:<6} {:>9}  cause", "", "missed")?;
        for (kind, count, cause) in rows.iter().take(CAUSES_SHOWN) {
            writeln!(f, "{:<6} {count:>9}  {cause}", kind.to_string())?;
        }
        let others: u64 = rows.iter().skip(CAUSES_SHOWN).map(|&(_, count, _)| count).sum();
        if others > 0 {
            writeln!(f, "{:<6} {others:>9}  other causes", "")?;
        }
        writeln!(f)
    }

    fn write_watchers(&self, f: &mut Formatter<'_>) -> Result {
        if self.watchers.is_empty() {
            return Ok(());
        }
        write_row(
            f,
            "watch",
            ["watchers", "on time", "within ms", "resumed", "cancelled", "p50 ms", "p99 ms", "p99.9 ms"],
        )?;
        for (watched, report) in &self.watchers {
            let counts = [
                report.watchers.to_string(),
                percent(report.on_time_share),
                watched.on_time_within().as_millis().to_string(),
                report.reconnections.to_string(),
                report.cancellations.values().sum::<u64>().to_string(),
            ];
            let times = [report.p50_ms, report.p99_ms, report.p999_ms].map(|time| figure(time, 1, ""));
            let name = if *watched == Watched::Recent { "recent" } else { "all" };
            write_row(f, name, counts.into_iter().chain(times))?;
        }
        writeln!(f)
    }

    fn write_summary(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "on time        {}", percent(self.on_time_share))?;
        if let Some(worst) = &self.worst_second {
            let apart: Counts =
                self.timeline.iter().flat_map(|second| second.set_apart.values().copied()).sum();
            write!(f, "worst second   {} in second {}", percent(Some(worst.on_time_share)), worst.second)?;
            if apart.offered > 0 {
                write!(f, ", without {} operations for the nodes set apart", apart.offered)?;
            }
            writeln!(f)?;
        }
        writeln!(f, "conflicts      {}, {} of edits", self.total.conflicts, percent(self.conflict_share))?;
        for (kind, errors) in &self.errors {
            writeln!(f, "errors         {} of kind {kind} ({})", errors.count, errors.example)?;
        }
        if let Some(job) = &self.job {
            writeln!(f, "bulk job       {} keys, {} MB", job.keys, job.bytes / 1_000_000)?;
        }
        let cpu = &self.cpu;
        let [server, client] =
            [cpu.server_us_per_operation, cpu.client_us_per_operation].map(|us| figure(us, 0, " µs"));
        writeln!(f, "server CPU     {server} an operation, over {} nodes", cpu.seconds_by_node.len())?;
        if let gateways @ 1.. = cpu.seconds_by_gateway.len() {
            let each = figure(cpu.gateway_us_per_operation, 0, " µs");
            writeln!(f, "gateway CPU    {each} an operation, over {gateways} gateways")?;
        }
        writeln!(f, "generator      {client} an operation, 99% sent within {:.1} ms", self.send_lag_p99_ms)?;
        writeln!(f, "wrong answers  {}", self.wrong_answers.count)?;
        write_examples(f, &self.wrong_answers)
    }
}

impl Display for Audit {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { keys, articles_in_doubt, anomalies, .. } = self;
        let verdict = match &self.error {
            Some(error) => format!("FAILED, {error}"),
            None if self.clean => "clean".into(),
            None => format!("FAILED, {} anomalies", anomalies.count),
        };
        writeln!(
            f,
            "audit          {verdict}: {keys} keys compared, {articles_in_doubt} articles were in doubt"
        )?;
        write_examples(f, anomalies)
    }
}

fn write_row(f: &mut Formatter<'_>, name: &str, cells: impl IntoIterator<Item = impl Display>) -> Result {
    write!(f, "{name:<6}")?;
    cells.into_iter().try_for_each(|cell| write!(f, " {cell:>9}"))?;
    writeln!(f)
}

fn write_examples(f: &mut Formatter<'_>, anomalies: &Anomalies) -> Result {
    anomalies.examples.iter().try_for_each(|example| writeln!(f, "                 {example}"))
}

fn count_cells(counts: Counts) -> [String; 5] {
    let [offered, late, errors, shed] =
        [counts.offered, counts.late, counts.errors, counts.shed].map(|count| count.to_string());
    [offered, percent(counts.on_time_share()), late, errors, shed]
}

fn percent(share: Option<f64>) -> String {
    figure(share.map(|share| 100.0 * share), 3, "%")
}

fn figure(value: Option<f64>, decimals: usize, unit: &str) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}{unit}"))
}
