//! Holds a drill's record against each promise, and says which were kept.

use std::fmt::{self, Display, Formatter};

use torc_checker::leases;
use torc_checker::{Anomaly, Operation, Outcome, Step, Violation};

use crate::args::Args;
use crate::coordinator::PROMISED;
use crate::course::Record;
use crate::fault::Fault;

/// Each with the evidence for it.
enum Verdict {
    Kept(String),
    Broken(String),
    Untested(&'static str),
}

pub struct Report<'a> {
    record: &'a Record,
    violation: Option<Violation>,
    verdicts: Vec<(String, Verdict)>,
}

impl<'a> Report<'a> {
    pub fn judge(args: &Args, record: &'a Record) -> Self {
        let violation = torc_checker::check_with_watches(&record.load.history, &record.load.watches).err();
        let mut report = Self { record, violation, verdicts: Vec::new() };
        let verdicts = report
            .promises()
            .into_iter()
            .chain(report.progress(args))
            .chain([report.watches(), report.leases()]);
        report.verdicts = verdicts.map(|(name, verdict)| (name.to_owned(), verdict)).collect();
        for (event, required) in args.requirements() {
            let count = record.events.get(event).copied().unwrap_or(0);
            let verdict =
                if count >= required { Verdict::Kept } else { Verdict::Broken }(format!("counted {count}"));
            report.verdicts.push((format!("At least {required} of {event}"), verdict));
        }
        report
    }

    pub fn passed(&self) -> bool {
        !self.verdicts.iter().any(|(_, verdict)| matches!(verdict, Verdict::Broken(_)))
    }

    fn promises(&self) -> [(&'static str, Verdict); 6] {
        use Anomaly::{
            AbortedRead, Cycle, MissedWrite, Resurrection, WrongBranch, WrongCounter, WrongPage,
            WrongRevision,
        };
        let history = &self.record.load.history;
        let answered =
            |test: fn(&Step) -> bool| history.iter().filter(|operation| ran(operation, test)).count();
        let unanswered = history.iter().filter(|operation| operation.response().is_none()).count();
        let faults = self.record.struck.values().map(Vec::len).sum();
        let shows_range = |violation: &Violation| {
            violation.evidence.values().any(|operation| ran(operation, is_range_read))
        };
        [
            (
                "1. An acknowledged commit is saved, and every later read sees it",
                self.by_history(answered(Step::is_write), "acknowledged commits", |violation| {
                    matches!(violation.anomaly, MissedWrite | Resurrection | WrongCounter | Cycle)
                }),
            ),
            (
                "2. Transactions are strictly serializable and all-or-nothing",
                self.by_history(history.len() - unanswered, "answers in one order", |violation| {
                    matches!(
                        violation.anomaly,
                        Cycle | MissedWrite | WrongBranch | AbortedRead | WrongRevision
                    )
                }),
            ),
            ("3. A crashed coordinator's transactions resolve within 10 s", self.by_trials()),
            (
                "4. A range read has every key, in order, once, as of one instant",
                self.by_history(answered(is_range_read), "range reads", |violation| {
                    matches!(violation.anomaly, WrongPage | MissedWrite | Cycle) && shows_range(violation)
                }),
            ),
            (
                "5. An operation may be delayed or refused, never answered wrongly",
                self.by_history(history.len(), &format!("calls, {unanswered} of them unanswered"), |_| true),
            ),
            ("6. A fault may cost time, never a right answer", self.by_history(faults, "faults", |_| true)),
        ]
    }

    fn progress(&self, args: &Args) -> [(&'static str, Verdict); 2] {
        let verdict = |result: Result<String, &anyhow::Error>| {
            result.map_or_else(|error| Verdict::Broken(format!("{error:#}")), Verdict::Kept)
        };
        let ending = &self.record.ending;
        let (recovery, when) = if args.owns_ring() {
            ("Between faults the ring is whole and every kind of operation succeeds", "every time")
        } else {
            ("Every kind of operation succeeds", "at the start and at the end")
        };
        [
            (recovery, verdict(ending.recovery.as_ref().map(|()| when.to_owned()))),
            (
                "At the end every key can be read",
                verdict(ending.final_read.as_ref().map(|keys| format!("{keys} keys"))),
            ),
        ]
    }

    fn watches(&self) -> (&'static str, Verdict) {
        let load = &self.record.load;
        let verdict = match (&self.record.ending.watched, load.early_cancellations.first()) {
            (Err(error), _) => Verdict::Broken(format!("{error:#}")),
            (_, Some(reason)) => Verdict::Broken(format!("a watch that kept up was cancelled: {reason}")),
            // Events are judged as reads too, so any anomaly may be theirs.
            (Ok(events), None) => {
                self.by_history(*events, &format!("events in {} watches", load.watches.len()), |_| true)
            }
        };
        ("A watch gets every change once, in order and with whole transactions", verdict)
    }

    fn leases(&self) -> (&'static str, Verdict) {
        let name = "A lease ends in the end but never early, and a named request runs once";
        let mut replies = Vec::new();
        for round in &self.record.load.lease_rounds {
            let calls = &round.lock().calls;
            if let Err(violation) = leases::check(calls, leases::Allowance::default()) {
                return (name, Verdict::Broken(violation.to_string()));
            }
            replies.extend(calls.iter().map(|call| <&str>::from(&call.reply)));
        }
        let count = |kind| replies.iter().filter(|&&reply| reply == kind).count();
        let verdict = match &self.record.ending.leases_ended {
            Err(error) => Verdict::Broken(format!("{error:#}")),
            Ok(()) if count("done") == 0 => Verdict::Untested("no lease was granted"),
            Ok(()) => Verdict::Kept(format!(
                "{} calls, of which {} found a lease gone, {} got a named request's outcome and {} got no answer",
                replies.len(),
                count("no_lease"),
                count("ran"),
                count("unknown")
            )),
        };
        (name, verdict)
    }

    fn by_history(&self, cases: usize, what: &str, is_broken_by: impl Fn(&Violation) -> bool) -> Verdict {
        match &self.violation {
            _ if cases == 0 && self.violation.is_none() => Verdict::Untested("nothing put it to the test"),
            Some(violation) if is_broken_by(violation) => {
                Verdict::Broken(format!("{:?}, shown above", violation.anomaly))
            }
            Some(_) => Verdict::Untested("the check stops at the first violation"),
            None => Verdict::Kept(format!("{cases} {what}")),
        }
    }

    fn by_trials(&self) -> Verdict {
        let trials = &self.record.trials;
        let in_flight: usize = trials.iter().map(|trial| trial.in_flight).sum();
        let Some(recoveries) = trials.iter().map(|trial| trial.recovery).collect::<Option<Vec<_>>>() else {
            return Verdict::Broken("some keys stayed stuck".to_owned());
        };
        match recoveries.into_iter().max() {
            Some(slowest) if slowest > PROMISED => {
                Verdict::Broken(format!("some keys were stuck for {slowest:.1?}"))
            }
            Some(slowest) if in_flight > 0 => Verdict::Kept(format!(
                "{} kills with {in_flight} commits in flight, the slowest {slowest:.1?}",
                trials.len()
            )),
            _ => Verdict::Untested("no coordinator was killed in mid-commit"),
        }
    }
}

fn ran(operation: &Operation, test: fn(&Step) -> bool) -> bool {
    operation.response().is_some_and(|response| operation.request.branch(response.succeeded).iter().any(test))
}

fn is_range_read(step: &Step) -> bool {
    matches!(step, Step::Read(read) if read.span.single_key().is_none())
}

fn table(
    f: &mut Formatter<'_>,
    title: &str,
    rows: impl IntoIterator<Item = (impl Display, impl Display)>,
) -> fmt::Result {
    writeln!(f, "{title}")?;
    rows.into_iter().try_for_each(|(name, count)| writeln!(f, "{count:>10}  {name}"))?;
    writeln!(f)
}

impl Display for Report<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Record { load, struck, events, .. } = self.record;
        let fault = |(fault, victims): (&Fault, &Vec<usize>)| {
            (format!("{fault}, of {} in all", victims.iter().sum::<usize>()), victims.len())
        };
        let lost =
            |operation: &&Operation| operation.outcome == Outcome::Unknown && operation.request.may_write();
        table(f, "Faults, and the nodes that they struck", struck.iter().map(fault))?;
        table(
            f,
            "Successes",
            load.successes.iter().map(|(kind, successes)| (format!("{kind:?}"), successes.count)),
        )?;
        let unknown = load.history.iter().filter(lost).count();
        table(f, &format!("Errors, which left {unknown} writes of unknown outcome"), &load.errors)?;
        table(f, "Events that the nodes counted", events)?;
        if let Some(violation) = &self.violation {
            writeln!(f, "{violation}\n")?;
        }
        for (name, verdict) in &self.verdicts {
            match verdict {
                Verdict::Kept(evidence) => writeln!(f, "kept      {name}: {evidence}")?,
                Verdict::Broken(evidence) => writeln!(f, "BROKEN    {name}: {evidence}")?,
                Verdict::Untested(reason) => writeln!(f, "untested  {name}: {reason}")?,
            }
        }
        writeln!(f, "\n{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}
