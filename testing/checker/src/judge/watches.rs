//! Judges what watchers were told: every change once, in order, with whole transactions, and none skipped.
//!
//! What an event says is what a read of the past would say: the key had this entry at this revision, and kept it until
//! its next event. So events are added to the history as such reads, and judged with the rest. That also settles the
//! outcome of many a write. What is left to check here is that no watcher lacks a write that anybody knows of.

use std::collections::{BTreeMap, BTreeSet};

use super::timeline::{Timeline, Timelines, Window};
use super::{Op, Verdict, deadline, found};
use crate::history::{
    Answer, Entry, Event, Operation, Outcome, Page, Read, Request, Response, Revision, Span, Step, Time,
    Watch,
};
use crate::violation::Anomaly;

/// The reads that stand for the events of watch `n` have the client number `FIRST_WATCHER + n`.
const FIRST_WATCHER: usize = 1_000_000;

/// The events that any watcher got for each key, by revision, each with the first watch that has it.
type Log<'w> = BTreeMap<&'w str, BTreeMap<Revision, (usize, &'w Event)>>;

/// A notice takes over where the last one ended, so a transaction that is divided between two is out of order.
pub fn check_form(watches: &[Watch]) -> Verdict {
    for (index, watch) in watches.iter().enumerate() {
        let flaw = |anomaly, flaw: String| found(anomaly, [], format!("{} {flaw}", name(index, watch)));
        let mut told = watch.after;
        for notice in &watch.notices {
            if notice.through < told {
                return flaw(
                    Anomaly::EventOutOfOrder,
                    format!("went back from {told} to {}", notice.through),
                );
            }
            let mut seen = BTreeSet::new();
            let mut lowest = told + 1;
            for event @ Event { key, revision, entry, previous } in &notice.events {
                let fits =
                    entry.as_ref().is_none_or(|entry| entry.key == *key && entry.mod_revision == *revision);
                if !fits || !watch.span.contains(key) || (previous.is_some() && !watch.with_previous) {
                    return flaw(Anomaly::MalformedResponse, format!("got {event:?}"));
                }
                if !(lowest..=notice.through).contains(revision) || !seen.insert((key, revision)) {
                    let expected = format!("{lowest}..={}", notice.through);
                    return flaw(
                        Anomaly::EventOutOfOrder,
                        format!("got {key} at {revision} among {expected}"),
                    );
                }
                lowest = *revision;
            }
            told = notice.through;
        }
    }
    Ok(())
}

/// The reads of the past that say the same as the events.
pub fn as_reads(watches: &[Watch]) -> Vec<Operation> {
    let mut reads = Vec::new();
    let mut claims: BTreeMap<(&str, Revision), Vec<Option<&Entry>>> = BTreeMap::new();
    for (index, watch) in watches.iter().enumerate() {
        let mut claim = |key, revision, entry, received| {
            let known = claims.entry((key, revision)).or_default();
            if !known.contains(&entry) {
                known.push(entry);
                reads.push(read_of_the_past(FIRST_WATCHER + index, key, revision, entry, received));
            }
        };
        let mut latest = BTreeMap::new();
        for (notice, event) in watch.events() {
            let key = event.key.as_str();
            if let Some(replaced) = latest.insert(key, event.entry.as_ref()) {
                claim(key, event.revision - 1, replaced, notice.received);
            }
            if watch.with_previous {
                claim(key, event.revision - 1, event.previous.as_ref(), notice.received);
            }
            claim(key, event.revision, event.entry.as_ref(), notice.received);
        }
        if let Some(last) = watch.notices.last() {
            latest.into_iter().for_each(|(key, entry)| claim(key, last.through, entry, last.received));
        }
    }
    reads
}

fn read_of_the_past(
    client: usize,
    key: &str,
    revision: Revision,
    entry: Option<&Entry>,
    ended: Time,
) -> Operation {
    let read = Read { revision: Some(revision), ..Read::of(Span::key(key)) };
    let entries = Vec::from_iter(entry.cloned());
    let answers = vec![Answer::Read(Page { count: entries.len(), entries, more: false })];
    let outcome = Outcome::Answered(Response { revision, succeeded: true, answers });
    Operation { client, began: 0, ended, request: Request::of([Step::Read(read)]), outcome }
}

pub fn check_against_writes(history: &[Operation], timelines: &Timelines, watches: &[Watch]) -> Verdict {
    let mut log = Log::new();
    for (index, watch) in watches.iter().enumerate() {
        for (_, event) in watch.events() {
            log.entry(&event.key).or_default().entry(event.revision).or_insert((index, event));
        }
    }
    check_deletions(timelines, watches, &log)?;
    for (index, watch) in watches.iter().enumerate() {
        let got: BTreeSet<_> =
            watch.events().map(|(_, event)| (event.key.as_str(), event.revision)).collect();
        let watched = watch.after + 1..=watch.through();
        for timeline in &timelines[timelines.within(&watch.span)] {
            check_beginning(history, timeline, index, watch)?;
            let key = timeline.key;
            for (window, witness) in changes_of(timeline, log.get(key)) {
                let is_due = watched.contains(window.start()) && watched.contains(window.end());
                if is_due
                    && !window.is_empty()
                    && got.range((key, *window.start())..=(key, *window.end())).next().is_none()
                {
                    let explanation =
                        format!("{} got no event for the change of {key} in {window:?}", name(index, watch));
                    return found(Anomaly::SkippedEvent, witness, explanation);
                }
            }
        }
    }
    Ok(())
}

/// Every window in which the key is known to have changed, with an operation that shows it.
fn changes_of(
    timeline: &Timeline,
    logged: Option<&BTreeMap<Revision, (usize, &Event)>>,
) -> Vec<(Window, Option<Op>)> {
    let mut changes = Vec::new();
    for (before, version) in timeline.versions.iter().zip(&timeline.versions[1..]) {
        if version.dropped_since.is_none() || before.value.is_some() {
            // A delete of unknown outcome may have come before a drop, and left nothing for it to do.
            let may_be_earlier = version.dropped_since.is_some() && timeline.may_vanish;
            let earliest = if may_be_earlier { before.intact_through + 1 } else { version.revision };
            changes.push((earliest..=version.revision, version.writer()));
        }
        if let Some(vanishing) = version.vanished {
            changes.push((version.intact_through + 1..=vanishing.by_revision, Some(vanishing.witness)));
        }
    }
    for put in &timeline.unseen_puts {
        changes.push((put.window.clone(), timeline.versions[put.before].writer()));
    }
    changes.extend(logged.into_iter().flat_map(BTreeMap::keys).map(|&revision| (revision..=revision, None)));
    changes
}

/// A read cannot show that a key which is absent was not deleted once more.
fn check_deletions(timelines: &Timelines, watches: &[Watch], log: &Log) -> Verdict {
    for (key, events) in log {
        let timeline = timelines.get(timelines.index_of(key)).filter(|timeline| timeline.key == *key);
        for (&revision, &(index, _)) in events.iter().filter(|(_, (_, event))| event.entry.is_none()) {
            let is_possible = timeline.is_some_and(|timeline| {
                let version = &timeline.versions[timeline.index_at(revision)];
                let may_have_existed = timeline.versions[timeline.index_at(revision - 1)].value.is_some()
                    || !timeline.possible_writes.is_empty();
                let is_known = version.revision == revision
                    && version.value.is_none()
                    && (version.dropped_since.is_none() || may_have_existed);
                is_known || timeline.possible_writes.iter().any(|write| write.value.is_none())
            });
            let was_absent = events
                .range(..revision)
                .next_back()
                .is_some_and(|(&at, &(_, earlier))| earlier.entry.is_none() && at > watches[index].after);
            if !is_possible || was_absent {
                let watch = name(index, &watches[index]);
                return found(Anomaly::InventedValue, [], format!("{watch} saw {key} deleted at {revision}"));
            }
        }
    }
    Ok(())
}

/// A watch from now has no write that had ended before it was asked for, and every write that began once it existed.
fn check_beginning(history: &[Operation], timeline: &Timeline, index: usize, watch: &Watch) -> Verdict {
    let Some(creation) = watch.creation else { return Ok(()) };
    for version in &timeline.versions {
        let Some(writer) = version.writer() else { continue };
        let is_watched = version.revision > watch.after;
        let flaw = if is_watched && deadline(&history[writer]) < creation.began {
            "had ended before"
        } else if !is_watched && history[writer].began > creation.ended {
            "began after"
        } else {
            continue;
        };
        let explanation = format!(
            "#{writer} wrote {} at {}, but it {flaw} the creation of {} in {}..{}",
            timeline.key,
            version.revision,
            name(index, watch),
            creation.began,
            creation.ended
        );
        return found(Anomaly::WrongWatchStart, [writer], explanation);
    }
    Ok(())
}

fn name(index: usize, watch: &Watch) -> String {
    format!("watch {index} (of {} after {})", watch.span, watch.after)
}
