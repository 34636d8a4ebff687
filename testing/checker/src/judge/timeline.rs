//! The known writes of each key in revision order, and what has been learnt about the gaps between them.

use std::ops::{Deref, DerefMut, Range, RangeInclusive};

use super::effects::Effects;
use super::{Op, Verdict, found};
use crate::history::{Answer, Operation, Revision, Span, Step};
use crate::violation::Anomaly;

/// The revisions at which something may have happened.
pub type Window = RangeInclusive<Revision>;

pub fn overlap(a: &Window, b: &Window) -> Window {
    *a.start().max(b.start())..=*a.end().min(b.end())
}

/// A state of a key that a known write produced.
pub struct Version<'h> {
    /// The operation and its step; nothing for the absence that every key starts with.
    pub written_by: Option<(Op, usize)>,
    pub revision: Revision,
    /// Nothing if the key is absent.
    pub value: Option<&'h str>,
    /// Set for a drop. The key may have been absent before it too, but was not written after this.
    pub dropped_since: Option<Revision>,
    pub counters: Option<Counters>,
    /// The operation that saw this version at the highest revision.
    pub last_seen_by: Option<Op>,
    /// No unseen write changed the key between this version and here.
    pub intact_through: Revision,
    pub vanished: Option<Vanishing>,
}

#[derive(Clone, Copy)]
pub struct Counters {
    pub version: i64,
    pub create_revision: Revision,
}

/// Evidence that a version was removed by none of the known writes.
#[derive(Clone, Copy)]
pub struct Vanishing {
    pub by_revision: Revision,
    pub witness: Op,
    /// Of the operations that may have removed it, the one that began first.
    pub culprit: Option<Culprit>,
}

#[derive(Clone, Copy)]
pub struct Culprit {
    pub op: Op,
    pub is_certain: bool,
}

/// Evidence, from its counters, that a put which nobody saw came before a version.
pub struct UnseenPut {
    pub window: Window,
    pub before: usize,
}

/// A write that may or may not be part of a timeline.
#[derive(Clone, Copy)]
pub struct PossibleWrite<'h> {
    pub suspect: usize,
    /// Nothing for a delete.
    pub value: Option<&'h str>,
}

pub struct Timeline<'h> {
    pub key: &'h str,
    /// Strictly rising, from the absence at revision 0.
    pub versions: Vec<Version<'h>>,
    pub possible_writes: Vec<PossibleWrite<'h>>,
    pub may_vanish: bool,
    pub unseen_puts: Vec<UnseenPut>,
}

impl<'h> Version<'h> {
    fn new(written_by: Option<(Op, usize)>, revision: Revision, value: Option<&'h str>) -> Self {
        Self {
            written_by,
            revision,
            value,
            dropped_since: None,
            counters: None,
            last_seen_by: None,
            intact_through: revision,
            vanished: None,
        }
    }

    pub fn writer(&self) -> Option<Op> {
        self.written_by.map(|(op, _)| op)
    }

    pub fn note_vanished(&mut self, by_revision: Revision, witness: Op) {
        if self.vanished.is_none_or(|earlier| by_revision < earlier.by_revision) {
            self.vanished = Some(Vanishing { by_revision, witness, culprit: None });
        }
    }
}

impl Timeline<'_> {
    /// The index of the last version at or below `revision`.
    pub fn index_at(&self, revision: Revision) -> usize {
        self.versions.partition_point(|version| version.revision <= revision).saturating_sub(1)
    }

    /// Where an unseen write could lie between version `index` and the next.
    pub fn gap_after(&self, index: usize) -> Window {
        let end = self.versions.get(index + 1).map_or(Revision::MAX, |next| next.revision - 1);
        self.versions[index].intact_through.saturating_add(1)..=end
    }
}

/// A timeline for each key that any request puts, in key order.
pub struct Timelines<'h>(Vec<Timeline<'h>>);

impl<'h> Timelines<'h> {
    pub fn build(history: &'h [Operation], effects: &Effects<'h>) -> Verdict<Self> {
        let mut timelines = Self::all_absent(history);
        for (op, operation) in history.iter().enumerate() {
            let Some(effect) = effects.of(op) else { continue };
            for (position, step) in operation.request.branch(effect.succeeded).iter().enumerate() {
                let version = |value| Version::new(Some((op, position)), effect.revision, value);
                if let Step::Put { key, value, .. } = step {
                    let mut version = version(Some(value));
                    if let Some((reader, entry)) = effects.sighting(value) {
                        version.last_seen_by = Some(reader);
                        version.counters =
                            Some(Counters { version: entry.version, create_revision: entry.create_revision });
                    }
                    timelines.push(key, version);
                } else if let Step::Drop { span, since } = step {
                    for index in timelines.within(span) {
                        timelines[index]
                            .versions
                            .push(Version { dropped_since: Some(*since), ..version(None) });
                    }
                } else if let Some(Answer::Delete { previous, .. }) =
                    operation.response().map(|r| &r.answers[position])
                {
                    previous.iter().for_each(|entry| timelines.push(&entry.key, version(None)));
                }
            }
        }
        for Timeline { key, versions, .. } in timelines.iter_mut() {
            versions.sort_by_key(|version| version.revision);
            if let Some(pair) = versions.windows(2).find(|pair| pair[0].revision == pair[1].revision) {
                let explanation = format!("{key} was written twice at revision {}", pair[0].revision);
                return found(Anomaly::WrongRevision, pair.iter().filter_map(Version::writer), explanation);
            }
            if let Some(pair) =
                versions.windows(2).find(|it| it[1].dropped_since.is_some_and(|since| since < it[0].revision))
            {
                let explanation =
                    format!("{key} was dropped although it had been written at {}", pair[0].revision);
                return found(Anomaly::MissedWrite, pair.iter().filter_map(Version::writer), explanation);
            }
        }
        Ok(timelines)
    }

    /// The index of the timeline of `key`, which some request must put.
    pub fn index_of(&self, key: &str) -> usize {
        self.partition_point(|timeline| timeline.key < key)
    }

    /// The indices of the timelines in `span`.
    pub fn within(&self, span: &Span) -> Range<usize> {
        let start = self.index_of(&span.start);
        start..self.index_of(&span.end).max(start)
    }

    fn all_absent(history: &'h [Operation]) -> Self {
        let steps = history
            .iter()
            .flat_map(|operation| operation.request.success.iter().chain(&operation.request.failure));
        let mut keys: Vec<&str> = steps
            .filter_map(|step| if let Step::Put { key, .. } = step { Some(key.as_str()) } else { None })
            .collect();
        keys.sort_unstable();
        keys.dedup();
        let absent = |key| Timeline {
            key,
            versions: vec![Version::new(None, 0, None)],
            possible_writes: Vec::new(),
            may_vanish: false,
            unseen_puts: Vec::new(),
        };
        Self(keys.into_iter().map(absent).collect())
    }

    fn push(&mut self, key: &str, version: Version<'h>) {
        let index = self.index_of(key);
        self[index].versions.push(version);
    }
}

impl<'h> Deref for Timelines<'h> {
    type Target = [Timeline<'h>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Timelines<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
