//! A watch must have exactly the changes of the stretch that its headers claim.

use std::collections::BTreeSet;

use super::Verdict;
use super::runs::Run;
use super::timeline::Timeline;
use crate::record::{Filter, Record, Span, Watch};

pub fn check(record: &Record, runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    for watch in &record.watches {
        let asked = watch.asked as f64 / 1e6;
        let label = format!(
            "the watch of {:?} from {} at {}, asked at {asked:.6} s,",
            watch.span, watch.start, watch.node
        );
        check_form(watch, &label, verdict);
        check_changes(watch, &label, timeline, verdict);
        check_beginning(watch, &label, runs, timeline, verdict);
        check_previous(watch, &label, timeline, verdict);
        if let Some((compacted, reason)) = &watch.cancelled {
            verdict.check(&[42], watch.asked, *compacted > 0, || format!("{label} was cancelled: {reason}"));
        }
    }
}

fn check_form(watch: &Watch, label: &str, verdict: &mut Verdict) {
    let (mut claimed, mut last, mut is_divisible) =
        (watch.claim().map_or(0, |(after, _)| after), None, false);
    for delivery in &watch.deliveries {
        if let Some(first) = delivery.events.first().map(|event| event.row.modified) {
            verdict.check(&[40], delivery.at, first > claimed, || {
                format!("{label} had a change at {first} after it had got to {claimed}")
            });
            let is_whole = is_divisible || last.is_none_or(|(revision, _)| revision != first);
            verdict.check(&[39], delivery.at, is_whole, || {
                format!("{label} had revision {first} in two responses")
            });
        }
        for event in &delivery.events {
            let place = Some((event.row.modified, &event.row.key));
            verdict.check(&[38], delivery.at, place > last && watch.span.contains(&event.row.key), || {
                format!("{label} had {place:?} after {last:?}")
            });
            last = place;
        }
        claimed = claimed.max(delivery.revision);
        is_divisible = watch.fragments && delivery.is_fragment;
    }
}

fn check_changes(watch: &Watch, label: &str, timeline: &Timeline, verdict: &mut Verdict) {
    let Some((after, until)) = watch.claim() else { return };
    let delivered: BTreeSet<_> = watch.events().map(|event| (&event.row.key, event.row.modified)).collect();
    for (key, changes) in timeline.within(&watch.span) {
        let mut earlier = changes.range(..=after).next_back().map_or(after, |(revision, _)| *revision);
        for (&revision, change) in changes.range(after + 1..=until) {
            let left_out_by = if change.row.is_some() { Filter::NoPuts } else { Filter::NoDeletes };
            let (is_due, is_there) =
                (watch.filter != Some(left_out_by), delivered.contains(&(key, revision)));
            // A range's deletion finds nothing to delete if the key has gone unseen before.
            let is_doubtful = || change.row.is_none() && !timeline.is_watched(key, earlier, revision);
            let promises: &[_] = if watch.filter.is_some() { &[38, 43] } else { &[38] };
            verdict.check(promises, watch.asked, is_due == is_there || is_due && is_doubtful(), || {
                let flaw = if is_due { "lacks" } else { "has not filtered" };
                format!(
                    "{label} got to {until}, and {flaw} the change of {key} at {revision} to {:?}",
                    change.row
                )
            });
            earlier = revision;
        }
    }
}

fn check_beginning(watch: &Watch, label: &str, runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    let Some((created, revision)) = watch.created.filter(|_| watch.start == 0) else { return };
    let early = timeline.known_above(&watch.span, revision, watch.asked);
    let late = timeline
        .last_writers(&watch.span, revision)
        .map(|writer| &runs[writer])
        .find(|run| run.began > created);
    verdict.check(&[41], created, early.is_none(), || {
        format!("{label} began at {revision}, before the change {early:?}, which was known by then")
    });
    if let Some(run) = late {
        verdict.check(&[41], created, false, || format!("{label} began at {revision}, after {}", run.call));
    }
}

fn check_previous(watch: &Watch, label: &str, timeline: &Timeline, verdict: &mut Verdict) {
    for event in watch.events().filter(|_| watch.previous) {
        let (key, before) = (&event.row.key, event.row.modified - 1);
        let due = timeline.row_at(key, before);
        let is_right = due == event.previous.as_ref();
        if is_right || timeline.is_complete(&Span::key(key), before) {
            verdict.check(&[43], watch.asked, is_right, || format!("{label} has {event:?} after {due:?}"));
        }
    }
}
