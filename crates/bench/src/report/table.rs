//! The report, for people.

use std::fmt::{Display, Formatter, Result};

use super::{Anomalies, Counts, Report};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { articles, rate, duration_seconds, seed, .. } = self;
        writeln!(
            f,
            "Tallgrass: {rate} operations a second for {duration_seconds} s, {articles} articles, seed {seed}\n"
        )?;
        self.write_operations(f)?;
        writeln!(f)?;
        self.write_summary(f)?;
        self.write_verdict(f)
    }
}

impl Report {
    fn write_operations(&self, f: &mut Formatter<'_>) -> Result {
        let headings =
            ["offered", "on time", "late", "errors", "shed", "p50 ms", "p99 ms", "p99.9 ms", "stall ms"];
        write_row(f, "", headings)?;
        for (kind, operation) in &self.traffic.operations {
            let times =
                [operation.p50_ms, operation.p99_ms, operation.p999_ms, Some(operation.longest_stall_ms)];
            let cells =
                count_cells(operation.counts).into_iter().chain(times.map(|time| figure(time, 1, "")));
            write_row(f, &format!("{kind:?}").to_lowercase(), cells)?;
        }
        write_row(f, "all", count_cells(self.traffic.total))
    }

    fn write_summary(&self, f: &mut Formatter<'_>) -> Result {
        let Self { traffic, cpu, .. } = self;
        writeln!(f, "on time        {}", percent(traffic.on_time_share))?;
        writeln!(
            f,
            "conflicts      {}, {} of edits",
            traffic.total.conflicts,
            percent(traffic.conflict_share)
        )?;
        for (kind, errors) in &traffic.errors {
            writeln!(f, "errors         {} of kind {kind} ({})", errors.count, errors.example)?;
        }
        let [server, client] =
            [cpu.server_us_per_operation, cpu.client_us_per_operation].map(|us| figure(us, 0, " µs"));
        writeln!(f, "server CPU     {server} an operation, over {} nodes", cpu.time.nodes)?;
        writeln!(f, "generator      {client} an operation, 99% sent within {:.1} ms", traffic.send_lag_p99_ms)
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> Result {
        let Self { traffic, audit, .. } = self;
        writeln!(f, "wrong answers  {}", traffic.wrong_answers.count)?;
        write_examples(f, &traffic.wrong_answers)?;
        let verdict = match &audit.error {
            Some(error) => format!("FAILED, {error}"),
            None if audit.clean => "clean".into(),
            None => format!("FAILED, {} anomalies", audit.anomalies.count),
        };
        writeln!(
            f,
            "audit          {verdict}: {} keys read, {} articles were in doubt",
            audit.keys, audit.articles_in_doubt
        )?;
        write_examples(f, &audit.anomalies)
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
