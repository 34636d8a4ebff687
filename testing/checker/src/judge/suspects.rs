//! Accounts for the writes that nobody saw, by the operations whose outcome nobody heard.
//!
//! When a key vanished or its counters ran ahead, some such *suspect* must have done it: one that began in time,
//! whose other writes fit unseen into their own timelines, and that is not needed for another write of that key.
//! These conditions are necessary but not sufficient, since an exact answer takes an exponential search. They
//! are the only leniency of the checker.

use super::effects::Effects;
use super::matching::Matching;
use super::timeline::{Culprit, PossibleWrite, Timeline, Timelines, Window, overlap};
use super::{Op, Verdict, deadline, found};
use crate::history::{Compare, Operand, Operation, Outcome, Relation, Revision, Step, Time};
use crate::violation::Anomaly;

/// One branch of an operation of unknown outcome.
struct Suspect {
    op: Op,
    window: Window,
    /// The timelines that it writes, and whether with a put.
    writes: Vec<(usize, bool)>,
}

/// A write that has to be explained.
struct Demand {
    is_put: bool,
    /// For a delete the version that vanished, for a put the one that counted it.
    version: usize,
    window: Window,
    deadline: Time,
}

pub struct Suspects<'h> {
    history: &'h [Operation],
    suspects: Vec<Suspect>,
    rooms: Vec<Room>,
}

/// Where, in order, a timeline can hold a write that nobody saw.
struct Room {
    for_put: Vec<Window>,
    for_delete: Vec<Window>,
}

impl Room {
    fn of(timeline: &Timeline) -> Self {
        let mut room = Self { for_put: Vec::new(), for_delete: Vec::new() };
        for (index, version) in timeline.versions.iter().enumerate() {
            let gap = timeline.gap_after(index);
            // Deleting an absent key changes nothing, so it can share a revision with the writes on either side.
            let through_next = gap.end().saturating_add(1);
            if version.value.is_none() {
                room.for_delete.push(version.revision..=through_next);
            } else if !gap.is_empty() {
                room.for_delete.push(*gap.start()..=through_next);
            }
            room.for_put.extend((!gap.is_empty()).then_some(gap));
        }
        room
    }

    fn fits(&self, is_put: bool, window: &Window) -> bool {
        let gaps = if is_put { &self.for_put } else { &self.for_delete };
        gaps.get(gaps.partition_point(|gap| gap.end() < window.start()))
            .is_some_and(|gap| gap.start() <= window.end())
    }
}

impl<'h> Suspects<'h> {
    /// Also tells each timeline who may have written to it.
    pub fn gather(history: &'h [Operation], effects: &Effects, timelines: &mut Timelines<'h>) -> Self {
        let mut suspects = Vec::new();
        for (op, operation) in
            history.iter().enumerate().filter(|(_, operation)| operation.outcome == Outcome::Unknown)
        {
            let request = &operation.request;
            let effect = effects.of(op);
            // One whose puts were seen stays a suspect for its deletes: only an answer would list what they removed.
            let branches = match effect {
                Some(effect) => vec![(effect.succeeded, effect.revision..=effect.revision)],
                None if request.compares.is_empty() => vec![(true, 1..=Revision::MAX)],
                None => {
                    vec![(true, window_of_success(&request.compares, timelines)), (false, 1..=Revision::MAX)]
                }
            };
            for (succeeded, window) in branches {
                let suspect = suspects.len();
                let mut writes = Vec::new();
                for step in request.branch(succeeded) {
                    match step {
                        Step::Put { key, value, .. } if effect.is_none() => {
                            let index = timelines.index_of(key);
                            timelines[index]
                                .possible_writes
                                .push(PossibleWrite { suspect, value: Some(value) });
                            writes.push((index, true));
                        }
                        Step::Delete(span) | Step::Drop { span, .. } => {
                            for index in timelines.within(span) {
                                timelines[index].possible_writes.push(PossibleWrite { suspect, value: None });
                                timelines[index].may_vanish = true;
                                writes.push((index, false));
                            }
                        }
                        Step::Put { .. } | Step::Read(_) => {}
                    }
                }
                suspects.push(Suspect { op, window, writes });
            }
        }
        Self { history, suspects, rooms: Vec::new() }
    }

    /// Finds a suspect for each unseen write, and names a culprit for each vanishing.
    pub fn account_for(&mut self, timelines: &mut Timelines) -> Verdict {
        self.rooms = timelines.iter().map(Room::of).collect();
        for timeline in timelines.iter_mut() {
            timeline
                .possible_writes
                .retain(|write| self.could_commit(write.suspect, &(1..=Revision::MAX), Time::MAX));
        }
        // Pinning down a suspect on one key limits what it can explain on the others.
        loop {
            let mut narrowed = false;
            for timeline in timelines.iter_mut() {
                narrowed |= self.account_for_key(timeline)?;
            }
            if !narrowed {
                return Ok(());
            }
        }
    }

    pub fn op(&self, suspect: usize) -> Op {
        self.suspects[suspect].op
    }

    /// Whether `suspect` can have committed, unseen, within `window` and by `deadline`.
    pub fn could_commit(&self, suspect: usize, window: &Window, deadline: Time) -> bool {
        let suspect = &self.suspects[suspect];
        let window = overlap(window, &suspect.window);
        let has_room = |&(timeline, is_put): &(usize, bool)| self.rooms[timeline].fits(is_put, &window);
        !window.is_empty()
            && self.history[suspect.op].began <= deadline
            && suspect.writes.iter().all(has_room)
    }

    /// Returns whether a suspect's window has narrowed.
    fn account_for_key(&mut self, timeline: &mut Timeline) -> Verdict<bool> {
        let mut narrowed = false;
        let mut matching = Matching::default();
        for demand in self.demands(timeline) {
            let writes =
                timeline.possible_writes.iter().filter(|write| write.value.is_some() == demand.is_put);
            let candidates: Vec<_> = writes
                .map(|write| write.suspect)
                .filter(|suspect| self.could_commit(*suspect, &demand.window, demand.deadline))
                .collect();
            let ops: Vec<_> = candidates.iter().map(|suspect| self.op(*suspect)).collect();
            if let (false, Some(vanishing)) = (demand.is_put, &mut timeline.versions[demand.version].vanished)
            {
                let first = ops.iter().min_by_key(|op| self.history[**op].began);
                vanishing.culprit =
                    first.map(|&op| Culprit { op, is_certain: ops.iter().all(|other| *other == op) });
            }
            if !matching.add(ops) {
                return unexplained(timeline, &demand);
            }
            if let [only] = candidates[..] {
                let window = &mut self.suspects[only].window;
                let narrower = overlap(window, &demand.window);
                narrowed |= narrower != *window;
                *window = narrower;
            }
        }
        Ok(narrowed)
    }

    fn demands(&self, timeline: &Timeline) -> Vec<Demand> {
        let earliest = |ops: [Option<Op>; 2]| {
            ops.into_iter().flatten().map(|op| deadline(&self.history[op])).min().unwrap_or(Time::MAX)
        };
        let deletes = timeline.versions.iter().enumerate().filter_map(|(index, version)| {
            let vanishing = version.vanished?;
            let next_writer = timeline.versions.get(index + 1).and_then(|next| next.writer());
            let window = overlap(&timeline.gap_after(index), &(1..=vanishing.by_revision));
            Some(Demand {
                is_put: false,
                version: index,
                window,
                deadline: earliest([Some(vanishing.witness), next_writer]),
            })
        });
        let puts = timeline.unseen_puts.iter().map(|put| {
            let version = &timeline.versions[put.before];
            let deadline = earliest([version.writer(), version.last_seen_by]);
            Demand { is_put: true, version: put.before, window: put.window.clone(), deadline }
        });
        deletes.chain(puts).collect()
    }
}

/// A compare that names a key's revision holds only until that key's next write.
fn window_of_success(compares: &[Compare], timelines: &Timelines) -> Window {
    let window_of = |compare: &Compare| {
        let (Relation::Equal, &Operand::ModRevision(revision @ 1..)) = (compare.relation, &compare.operand)
        else {
            return None;
        };
        let [timeline] = &timelines[timelines.within(&compare.span)] else { return None };
        Some(
            revision
                ..=timeline
                    .versions
                    .get(timeline.index_at(revision) + 1)
                    .map_or(Revision::MAX, |next| next.revision),
        )
    };
    compares.iter().filter_map(window_of).fold(1..=Revision::MAX, |a, b| overlap(&a, &b))
}

fn unexplained<T>(timeline: &Timeline, demand: &Demand) -> Verdict<T> {
    let (key, version) = (timeline.key, &timeline.versions[demand.version]);
    let (revision, operations) =
        (version.revision, [version.writer(), version.last_seen_by].into_iter().flatten());
    let Some(vanishing) = version.vanished.filter(|_| !demand.is_put) else {
        let explanation =
            format!("the counters of {key} at revision {revision} include a put that nobody can have made");
        return found(Anomaly::WrongCounter, operations, explanation);
    };
    let (anomaly, flaw) = if version.intact_through > vanishing.by_revision {
        (Anomaly::Resurrection, format!("it was still there at {}", version.intact_through))
    } else {
        (Anomaly::MissedWrite, "nobody can have deleted it".to_owned())
    };
    let (witness, gone) = (vanishing.witness, vanishing.by_revision);
    let explanation =
        format!("#{witness} shows that {key}, put at revision {revision}, was gone by {gone}, but {flaw}");
    found(anomaly, operations.chain([witness]), explanation)
}
