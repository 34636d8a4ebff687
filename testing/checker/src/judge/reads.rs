//! Holds every entry that an answer lists, and every key that it leaves out, against the timelines.

use std::ops::{Range, RangeInclusive};

use super::timeline::{Timeline, Timelines};
use super::view::{Dependency, View, Views};
use super::{Verdict, found};
use crate::history::{Answer, Entry, Step};
use crate::violation::Anomaly;

pub fn check(views: &Views, timelines: &mut Timelines) -> Verdict<Vec<Dependency>> {
    let mut dependencies = Vec::new();
    for (view, step, answer) in views.of_steps() {
        let entries = answer.map_or(&[][..], Answer::entries);
        for index in revealed(timelines, step, answer) {
            let timeline = &mut timelines[index];
            let entry = listed(entries, timeline.key);
            let versions = match entry {
                Some(entry) => saw_entry(timeline, &view, entry).map(|seen| seen..=seen)?,
                None => saw_absence(timeline, &view),
            };
            dependencies.push(view.dependency(index, versions, Some(entry.is_some())));
        }
    }
    Ok(dependencies)
}

/// The timelines of which a step tells exactly what it found.
fn revealed(timelines: &Timelines, step: &Step, answer: Option<&Answer>) -> Range<usize> {
    match (step, answer) {
        (Step::Read(read), Some(Answer::Read(page))) if !read.count_only => {
            let whole = timelines.within(&read.span);
            match page.entries.last().filter(|_| page.more).map(|last| timelines.index_of(&last.key)) {
                Some(last) if read.descending => last..whole.end,
                Some(last) => whole.start..last + 1,
                None => whole,
            }
        }
        (Step::Put { key, previous: true, .. }, Some(_)) => {
            let index = timelines.index_of(key);
            index..index + 1
        }
        // Without an answer this counts as having found nothing: whatever is still there afterwards has to
        // vanish, and the delete itself is among the suspects.
        (Step::Delete(span), _) => timelines.within(span),
        _ => 0..0,
    }
}

/// Finds `key` among entries that are sorted in either direction.
fn listed<'e>(entries: &'e [Entry], key: &str) -> Option<&'e Entry> {
    let descending = entries.first()?.key > entries.last()?.key;
    let position = entries.binary_search_by(|entry| {
        let ordering = entry.key.as_str().cmp(key);
        if descending { ordering.reverse() } else { ordering }
    });
    position.ok().map(|position| &entries[position])
}

fn saw_entry(timeline: &mut Timeline, view: &View, entry: &Entry) -> Verdict<usize> {
    let seen = timeline.index_at(entry.mod_revision);
    let candidates = view.candidates(timeline);
    if !candidates.contains(&seen) {
        let expected = &timeline.versions[*candidates.start()];
        let (anomaly, flaw) = match expected.writer() {
            Some(writer) if seen < *candidates.start() => {
                (Anomaly::MissedWrite, format!("#{writer} replaced at {}", expected.revision))
            }
            _ => (Anomaly::WrongRevision, "was not yet written".to_owned()),
        };
        let operations = [Some(view.op), timeline.versions[seen].writer(), expected.writer()];
        let explanation = format!("at revision {}, #{} saw {entry}, which {flaw}", view.revision, view.op);
        return found(anomaly, operations.into_iter().flatten(), explanation);
    }
    let version = &mut timeline.versions[seen];
    if version.intact_through < view.lower_bound() {
        version.intact_through = view.lower_bound();
        version.last_seen_by = Some(view.op);
    }
    Ok(seen)
}

fn saw_absence(timeline: &mut Timeline, view: &View) -> RangeInclusive<usize> {
    let mut candidates = view.candidates(timeline);
    let absent = candidates.clone().find(|index| timeline.versions[*index].value.is_none());
    let seen = absent.unwrap_or(*candidates.start());
    let last = candidates.rfind(|index| timeline.versions[*index].value.is_none()).unwrap_or(seen);
    let version = &mut timeline.versions[seen];
    if absent.is_none() {
        version.note_vanished(view.revision, view.op);
    } else if !timeline.may_vanish && last == seen {
        // An unseen put would still be there, since no drop that shares the view's revision can have removed it.
        version.intact_through = version.intact_through.max(view.lower_bound());
    }
    // A drop that shares the view's revision may have found the key absent, and then either side of it fits.
    let may_be_before = timeline.may_vanish && timeline.versions[seen].dropped_since.is_some();
    let first = if may_be_before { *candidates.start() } else { seen };
    first..=last
}
