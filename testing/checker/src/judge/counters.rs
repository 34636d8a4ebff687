//! Checks `version` and `create_revision`, which count even the writes that nobody saw.
//!
//! Counters that match the known writes prove that there were no others in between. Counters that run ahead, or
//! start again, are evidence of unseen puts and deletes, which the suspects must then account for.

use super::timeline::{Counters, Timeline, Timelines, UnseenPut};
use super::{Verdict, found};
use crate::violation::Anomaly;

pub fn check(timelines: &mut Timelines) -> Verdict {
    for timeline in timelines.iter_mut() {
        // The last version whose counters are beyond doubt.
        let mut anchor = 0;
        for index in 1..timeline.versions.len() {
            let version = &timeline.versions[index];
            match (version.value, version.counters) {
                (None, _) => {}
                (Some(_), Some(counters)) => reconcile(timeline, anchor, index, counters)?,
                (Some(_), None) => continue,
            }
            anchor = index;
        }
        // Nobody saw the last puts, but a compare may have.
        if let Some(next) = timeline.versions.get(anchor + 1).filter(|_| timeline.possible_writes.is_empty())
        {
            let fresh = Counters { version: 0, create_revision: next.revision };
            count_on(
                timeline,
                timeline.versions[anchor].counters.unwrap_or(fresh),
                anchor + 1,
                timeline.versions.len() - 1,
            );
        }
    }
    Ok(())
}

/// Explains the counters of version `index` by the puts since `anchor`.
fn reconcile(timeline: &mut Timeline, anchor: usize, index: usize, counters: Counters) -> Verdict {
    let Counters { version: count, create_revision: created } = counters;
    let (revision, witness) = (timeline.versions[index].revision, timeline.versions[index].last_seen_by);
    let mut settled_through = timeline.versions[anchor].intact_through;

    // `base` are the counters before `first`, the first known put that has yet to be counted.
    let (base, first) = match timeline.versions[anchor].counters {
        Some(base) if base.create_revision == created => (base, anchor + 1),
        _ if created <= settled_through || created > revision => {
            return mismatch(timeline, anchor, index, counters);
        }
        _ => {
            let earlier = timeline.index_at(created - 1);
            if let (Some(_), Some(witness)) = (timeline.versions[earlier].value, witness) {
                timeline.versions[earlier].note_vanished(created - 1, witness);
            }
            let is_creation_unseen = timeline.versions[earlier + 1].revision != created;
            if is_creation_unseen {
                timeline.unseen_puts.push(UnseenPut { window: created..=created, before: index });
            }
            settled_through = created;
            (Counters { version: is_creation_unseen.into(), create_revision: created }, earlier + 1)
        }
    };

    let surplus = count.saturating_sub(base.version).saturating_sub((index + 1 - first) as i64);
    let Some(surplus) =
        usize::try_from(surplus).ok().filter(|surplus| *surplus <= timeline.possible_writes.len())
    else {
        return mismatch(timeline, anchor, index, counters);
    };
    let unseen = |_| UnseenPut { window: settled_through + 1..=revision - 1, before: index };
    timeline.unseen_puts.extend((0..surplus).map(unseen));
    if surplus == 0 {
        count_on(timeline, base, first, index);
    }
    // The key has lived since it was created, so this leaves no room for a version that is said to have vanished.
    for earlier in (timeline.index_at(created - 1) + 1).max(anchor)..index {
        if surplus == 0 || timeline.versions[earlier].vanished.is_some() {
            timeline.versions[earlier].intact_through = timeline.versions[earlier + 1].revision - 1;
        }
    }
    Ok(())
}

/// Numbers the puts from `first` to `last`, which follow `base` with none unseen.
fn count_on(timeline: &mut Timeline, base: Counters, first: usize, last: usize) {
    for (version, puts) in timeline.versions[first..=last].iter_mut().zip(1..) {
        version.counters = Some(Counters { version: base.version + puts, ..base });
    }
}

fn mismatch(timeline: &Timeline, anchor: usize, index: usize, counters: Counters) -> Verdict {
    let run = &timeline.versions[anchor..=index];
    let explanation = format!(
        "{} cannot have been at version {} since {} at revision {}",
        timeline.key, counters.version, counters.create_revision, timeline.versions[index].revision
    );
    let operations = run.iter().flat_map(|version| [version.writer(), version.last_seen_by]);
    found(Anomaly::WrongCounter, operations.flatten(), explanation)
}
