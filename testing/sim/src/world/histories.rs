//! Judges the clients' calls across recoveries.
//!
//! A recovery that loses nothing is judged as if there had been none. One that gives something up begins a new line, whose
//! history is judged by itself, as is that of the nodes which were left behind. Its leap divides the revisions between the two:
//!
//! - The new line begins with whatever it shows from below the leap, but only with values that the old line may have written.
//! - Outside of the lossy ranges and the dropped intents, that must be just what the old line had at the leap.
//! - A read or a watch from below the leap is judged as one of the old line, and a range that has given its history up must refuse it.

use std::collections::{BTreeMap, BTreeSet};

use torc_checker::{
    Answer, Entry, Notice, Operation, Outcome, Page, Read, Request, Response, Revision, Span, Step, Watch,
};
use torc_protocol::era::Era;
use torc_protocol::time::Timestamp;

use super::eras::Eras;
use super::translate;

/// The calls that this module makes up have this client.
const STAND_IN: usize = 999_999;

#[derive(Default)]
struct History {
    calls: Vec<Operation>,
    watches: Vec<Watch>,
}

pub(super) struct Histories<'a> {
    eras: &'a Eras,
    lines: BTreeMap<Era, History>,
}

impl<'a> Histories<'a> {
    pub fn new(eras: &'a Eras) -> Self {
        Self { eras, lines: BTreeMap::new() }
    }

    pub fn add_call(&mut self, era: Era, call: &Operation) -> Result<(), String> {
        let mut line = self.eras.line_of(era);
        if let (Some(Step::Read(read @ Read { revision: Some(revision), .. })), Some(response)) =
            (call.request.lone_step(), call.response())
        {
            let span = &span_shown(read, &response.answers[0]);
            line = self.line_with(era, span, *revision).map_err(|flaw| format!("{flaw}: {call}"))?;
        }
        self.lines.entry(line).or_default().calls.push(call.clone());
        Ok(())
    }

    /// `eras` has the era that confirmed the watch, if it is from now, and then that of each notice.
    pub fn add_watch(&mut self, watch: &Watch, eras: &[Era]) -> Result<(), String> {
        let eras_of_notices = &eras[watch.creation.iter().len()..];
        assert_eq!(eras_of_notices.len(), watch.notices.len(), "each notice has one era");
        let mut pieces = vec![(self.eras.line_of(eras[0]), Watch { notices: Vec::new(), ..watch.clone() })];
        let mut told = watch.after;
        for (notice, &era) in watch.notices.iter().zip(eras_of_notices) {
            let told_before = told;
            loop {
                let line = self.eras.line_of(era);
                let owner = self.line_with(era, &watch.span, told + 1);
                let owner =
                    owner.map_err(|flaw| format!("{flaw}: a watch of {} goes on from {told}", watch.span))?;
                let end = self.end_of(owner, line).filter(|&end| end < notice.through);
                if pieces.last().is_none_or(|(last, _)| *last != owner) {
                    pieces.push((
                        owner,
                        Watch { after: told, creation: None, notices: Vec::new(), ..watch.clone() },
                    ));
                }
                // An event that is out of order stays in, for the checker to find.
                let is_first = told == told_before;
                let events = notice.events.iter().filter(|event| {
                    (is_first || told < event.revision) && end.is_none_or(|end| event.revision <= end)
                });
                let through = end.unwrap_or(notice.through);
                let piece = Notice { received: notice.received, through, events: events.cloned().collect() };
                pieces.last_mut().expect("there is one").1.notices.push(piece);
                told = through;
                if end.is_none() {
                    break;
                }
            }
        }
        pieces.into_iter().for_each(|(line, piece)| self.lines.entry(line).or_default().watches.push(piece));
        Ok(())
    }

    pub fn judge(mut self) -> Result<(), String> {
        // Later lines go first, since what they began with is evidence about the earlier ones.
        while let Some((line, mut history)) = self.lines.pop_last() {
            if let Some((earlier, leap)) = self.leap_into(line) {
                let puts = self.earlier_puts(earlier);
                let mut known = history.entries_from_before(leap);
                known.extend(history.absences_at_first(&puts));
                known.retain(|key, _| !self.eras.may_have_lost(line, key));
                let reads = known.into_iter().map(|(key, entry)| read_at(leap - 1, key, entry));
                self.lines.entry(earlier).or_default().calls.extend(reads);
                history.calls.extend(puts);
            }
            torc_checker::check_with_watches(&history.calls, &history.watches)
                .map_err(|violation| format!("{violation}\n(in the line that begins with {line:?})"))?;
        }
        Ok(())
    }

    /// The line before this one, and the lowest revision that is not that line's.
    fn leap_into(&self, line: Era) -> Option<(Era, Revision)> {
        let plan = self.eras.plan_of(line)?;
        Some((self.eras.line_of(plan.base), plan.leap?.0.cast_signed()))
    }

    /// The line that owns a revision of `span` which `era` has served.
    fn line_with(&self, era: Era, span: &Span, revision: Revision) -> Result<Era, &'static str> {
        let mut given_up = self.eras.plan_of(era).into_iter().flat_map(|plan| &plan.given_up);
        if given_up.any(|(range, gap)| {
            gap.contains(&Timestamp(revision.cast_unsigned())) && range.overlaps(&translate::range(span))
        }) {
            return Err("a range has served the history that it gave up");
        }
        let mut line = self.eras.line_of(era);
        while let Some((earlier, _)) = self.leap_into(line).filter(|&(_, leap)| revision < leap) {
            line = earlier;
        }
        Ok(line)
    }

    /// The last revision of `owner`, as `line` or one before it has taken over.
    fn end_of(&self, owner: Era, line: Era) -> Option<Revision> {
        let mut leaps = std::iter::successors(self.leap_into(line), |&(earlier, _)| self.leap_into(earlier));
        leaps.find(|&(earlier, _)| earlier == owner).map(|(_, leap)| leap - 1)
    }

    /// Each put that may have run in `line` or before it, as a call of its own with an unknown outcome.
    fn earlier_puts(&self, line: Era) -> Vec<Operation> {
        let lines = std::iter::successors(Some(line), |&line| Some(self.leap_into(line)?.0));
        let calls = lines.filter_map(|line| self.lines.get(&line)).flat_map(|history| &history.calls);
        let steps = calls.flat_map(|call| match &call.outcome {
            Outcome::Answered(response) => [call.request.branch(response.succeeded), &[]],
            Outcome::Unknown => [true, false].map(|succeeded| call.request.branch(succeeded)),
            Outcome::Refused => [&[][..]; 2],
        });
        let put = |step: &Step| {
            let Step::Put { key, value, .. } = step else { return None };
            let request =
                Request::of([Step::Put { key: key.clone(), value: value.clone(), previous: false }]);
            Some(Operation { client: STAND_IN, began: 0, ended: 0, request, outcome: Outcome::Unknown })
        };
        steps.flatten().filter_map(put).collect()
    }
}

impl History {
    fn entries_from_before(&self, leap: Revision) -> BTreeMap<&str, Option<&Entry>> {
        let answers =
            self.calls.iter().filter_map(Operation::response).flat_map(|response| &response.answers);
        let entries = answers.flat_map(Answer::entries).filter(|entry| entry.mod_revision < leap);
        entries.map(|entry| (entry.key.as_str(), Some(entry))).collect()
    }

    /// Those keys of the `puts` that a read has found absent before anything could have deleted them.
    fn absences_at_first<'p>(&self, puts: &'p [Operation]) -> Vec<(&'p str, Option<&Entry>)> {
        let key_of = |put: &'p Operation| match put.request.lone_step()? {
            Step::Put { key, .. } => Some(key.as_str()),
            _ => None,
        };
        let was_absent = |key: &&str| {
            let may_delete = |call: &&Operation| {
                let mut steps = call.request.success.iter().chain(&call.request.failure);
                call.outcome != Outcome::Refused
                    && steps.any(
                        |it| matches!(it, Step::Delete(span) | Step::Drop { span, .. } if span.contains(key)),
                    )
            };
            let first_delete = self.calls.iter().filter(may_delete).map(|call| call.began).min();
            let mut early =
                self.calls.iter().filter(|call| first_delete.is_none_or(|began| call.ended < began));
            early.any(|call| shows_absence(call, key))
        };
        let keys = BTreeSet::from_iter(puts.iter().filter_map(key_of));
        keys.into_iter().filter(was_absent).map(|key| (key, None)).collect()
    }
}

/// A page that is cut short tells nothing of the keys beyond it.
fn span_shown(Read { span, descending, .. }: &Read, answer: &Answer) -> Span {
    match (answer, answer.entries().last()) {
        (Answer::Read(Page { more: true, .. }), Some(last)) if *descending => Span::new(&last.key, &span.end),
        (Answer::Read(Page { more: true, .. }), Some(last)) => {
            Span::new(&span.start, Span::key(&last.key).end)
        }
        _ => span.clone(),
    }
}

fn shows_absence(call: &Operation, key: &str) -> bool {
    let Some(response) = call.response() else { return false };
    call.request.branch(response.succeeded).iter().zip(&response.answers).any(|shown| match shown {
        (Step::Read(read), Answer::Read(page)) if !read.count_only && !page.more => {
            read.span.contains(key) && page.entries.iter().all(|entry| entry.key != key)
        }
        _ => false,
    })
}

/// A read that ends after every other call.
fn read_at(revision: Revision, key: &str, entry: Option<&Entry>) -> Operation {
    let request = Request::of([Step::Read(Read { revision: Some(revision), ..Read::of(Span::key(key)) })]);
    let entries = Vec::from_iter(entry.cloned());
    let answers = vec![Answer::Read(Page { count: entries.len(), entries, more: false })];
    let outcome = Outcome::Answered(Response { revision, succeeded: true, answers });
    Operation { client: STAND_IN, began: 0, ended: u64::MAX, request, outcome }
}

#[cfg(test)]
mod tests {
    use torc_protocol::era::IssuedPlan;
    use torc_protocol::keys::KeyRange;

    use super::*;
    use crate::script::{get, put};

    const LEAP: Revision = 1000;
    const NEXT: Era = Era { number: 1, nonce: 0 };

    fn call(step: Step, revision: Revision, answer: Answer) -> Operation {
        let outcome = Outcome::Answered(Response { revision, succeeded: true, answers: vec![answer] });
        Operation {
            client: 0,
            began: revision as u64,
            ended: revision as u64,
            request: Request::of([step]),
            outcome,
        }
    }

    /// The key is written at the revisions 1 and 2. A recovery gives up the keys from `a` to `m`, and a read then finds `version`.
    fn judge(key: &str, at: Option<Revision>, version: Option<i64>, is_dropped: bool) -> Result<(), String> {
        let (mut eras, lossy, leap) = (Eras::default(), KeyRange::new("a", "m"), Timestamp(LEAP as u64));
        let given_up = vec![(lossy.clone(), Timestamp::ZERO..leap)];
        eras.add(&IssuedPlan {
            era: NEXT,
            base: Era::FIRST,
            leap: Some(leap),
            lossy: vec![(lossy, Timestamp::ZERO)],
            given_up,
            ..IssuedPlan::default()
        });
        eras.note_dropped(NEXT, is_dropped.then(|| key.to_owned().into()));
        let mut histories = Histories::new(&eras);
        for revision in [1, 2] {
            let write = call(put(key, revision.to_string()), revision, Answer::Put { previous: None });
            histories.add_call(Era::FIRST, &write)?;
        }
        let entry = |version: i64| Entry {
            key: key.into(),
            value: version.to_string(),
            version,
            create_revision: 1,
            mod_revision: version,
        };
        let entries = Vec::from_iter(version.map(entry));
        let step = at.map_or(get(key), |_| Step::Read(Read { revision: at, ..Read::of(Span::key(key)) }));
        histories.add_call(
            NEXT,
            &call(step, LEAP + 1, Answer::Read(Page { count: entries.len(), entries, more: false })),
        )?;
        histories.judge()
    }

    #[test]
    fn a_lossy_range_may_begin_with_anything_that_was_written() {
        assert_eq!(
            [None, Some(1), Some(2)].map(|version| judge("b", None, version, false).is_ok()),
            [true; 3]
        );
        assert!(judge("b", None, Some(3), false).is_err());
    }

    #[test]
    fn a_healthy_range_may_lose_a_write_only_if_it_says_so() {
        let verdicts =
            |is_dropped| [None, Some(1), Some(2)].map(|it| judge("x", None, it, is_dropped).is_ok());
        assert_eq!(verdicts(false), [false, false, true]);
        assert_eq!(verdicts(true), [true; 3]);
    }

    #[test]
    fn the_past_must_be_refused_or_stay_as_it_was() {
        assert!(judge("b", Some(2), Some(2), false).is_err());
        assert_eq!([1, 2].map(|version| judge("x", Some(2), Some(version), true).is_ok()), [false, true]);
    }
}
