//! Replays each folder's log, and holds every answer to the state at its place in the log, and to real time.

use std::collections::{BTreeMap, BTreeSet};

use super::{Change, Folder, Poll, Step};
use crate::history::{Key, Revision};
use crate::leases::{Call, Entry, Reply, Request, Violation};

/// A folder after some writes. Places in the log, which count from 1, stand for the revisions.
#[derive(Clone, Default)]
pub(super) struct State(BTreeMap<Key, Entry>);

struct Answered<'a> {
    call: &'a Call,
    revision: Revision,
    entries: &'a [Entry],
    /// The places and ids of the part of the log that it shows.
    log: Vec<(usize, &'a str)>,
    /// How long the log was.
    place: usize,
}

pub fn check(history: &[Call]) -> Result<(), Violation> {
    let mut folders: BTreeMap<&Folder, Vec<&Call>> = BTreeMap::new();
    for call in history {
        if let Request::Change(Change { folder, .. }) | Request::Poll(Poll { folder, .. }) = &call.request {
            folders.entry(folder).or_default().push(call);
        }
    }
    for (folder, calls) in folders {
        check_refusals(&calls)?;
        let answers = Vec::from_iter(calls.iter().filter_map(|call| Answered::of(folder, call)));
        let log = assemble_log(&answers)?;
        let writes = check_writes(&log, &calls, &answers)?;
        check_polls(&answers)?;
        check_entries(&writes, &answers)?;
    }
    Ok(())
}

impl<'a> Answered<'a> {
    fn of(folder: &Folder, call: &'a Call) -> Option<Self> {
        let Reply::Shown { revision, entries } = &call.reply else { return None };
        let log: Vec<(usize, &str)> = if folder.has_feed {
            let id_in = |entry: &'a Entry| match &call.request {
                Request::Change(change) => change.id.as_str(),
                _ => entry.value.as_str(),
            };
            entries.iter().filter_map(|entry| Some((folder.number_in(&entry.key)?, id_in(entry)))).collect()
        } else {
            let list = entries.iter().filter(|entry| entry.key == folder.log());
            (1..).zip(list.flat_map(|entry| entry.value.split_terminator(','))).collect()
        };
        let after = if let Request::Poll(poll) = &call.request { poll.after } else { None };
        let place = log.last().map(|last| last.0).or(after).unwrap_or(0);
        Some(Self { call, revision: *revision, entries, log, place })
    }
}

fn check_refusals(calls: &[&Call]) -> Result<(), Violation> {
    for &call in calls {
        let must_fail = matches!(&call.request, Request::Change(change) if change.must_fail());
        if call.reply == Reply::NotANumber && !must_fail {
            return Err(Violation::new("a sound write was refused for a value's form", [call]));
        }
    }
    Ok(())
}

/// By place, the id and a call that has shown it.
type Log<'a> = BTreeMap<usize, (&'a str, &'a Call)>;

fn assemble_log<'a>(answers: &[Answered<'a>]) -> Result<Log<'a>, Violation> {
    let mut log = Log::new();
    for answer in answers {
        for &(place, id) in &answer.log {
            let &mut (known, witness) = log.entry(place).or_insert((id, answer.call));
            if known != id {
                return Err(Violation::new(
                    format!("{known} and {id} both have place {place}"),
                    [witness, answer.call],
                ));
            }
        }
    }
    Ok(log)
}

/// Returns the writes in their order, up to the first place that no answer shows.
fn check_writes<'a>(
    log: &Log,
    calls: &[&'a Call],
    answers: &[Answered],
) -> Result<Vec<&'a Change>, Violation> {
    let (mut writes, mut seen) = (Vec::new(), BTreeSet::new());
    for (&place, &(id, witness)) in log {
        if !seen.insert(id) {
            return Err(Violation::new(format!("{id} counted twice"), [witness]));
        }
        let attempts = calls.iter().filter_map(|&call| match &call.request {
            Request::Change(change) if change.id == id => Some((call, change)),
            _ => None,
        });
        let effective = attempts.filter(|(call, change)| call.may_have_effect() && !change.must_fail());
        let Some((first, change)) = effective.min_by_key(|(call, _)| call.began) else {
            return Err(Violation::new(
                format!("{id} counted, but was refused, faulty or never sent"),
                [witness],
            ));
        };
        if let Some(earlier) = answers.iter().find(|it| it.call.ended < first.began && it.place >= place) {
            return Err(Violation::new(
                format!("{id} went before a call that had ended"),
                [earlier.call, first],
            ));
        }
        writes.extend((place == writes.len() + 1).then_some(change));
    }
    Ok(writes)
}

fn check_polls(answers: &[Answered]) -> Result<(), Violation> {
    for poll in answers.iter().filter(|it| matches!(it.call.request, Request::Poll(_))) {
        if let Some(earlier) =
            answers.iter().find(|it| it.call.ended < poll.call.began && it.place > poll.place)
        {
            return Err(Violation::new("a poll missed a write", [earlier.call, poll.call]));
        }
    }
    Ok(())
}

fn check_entries(writes: &[&Change], answers: &[Answered]) -> Result<(), Violation> {
    let mut states = vec![State::default()];
    for (before, change) in writes.iter().enumerate() {
        states.push(states[before].after(change, before + 1));
    }
    let mut revisions: BTreeMap<(Revision, Revision), &Call> = BTreeMap::new();
    for &Answered { call, revision, entries, place, .. } in answers {
        let expected = match (&call.request, states.get(place)) {
            (Request::Change(change), Some(state)) => state.answer_to(change, place),
            (Request::Poll(poll), Some(state)) => state.read(poll),
            // No poll has shown what came before it.
            (Request::Change(_), None) => continue,
            _ => return Err(Violation::new("a poll skipped a number", [call])),
        };
        let content = |it: &Entry| (it.key.clone(), it.value.clone(), it.version, it.lease);
        if !expected.iter().map(content).eq(entries.iter().map(content)) {
            return Err(Violation::new(format!("the writes in the log make {expected:?}"), [call]));
        }
        for (expected, shown) in expected.iter().zip(entries) {
            revisions.insert((expected.create_revision, shown.create_revision), call);
            revisions.insert((expected.mod_revision, shown.mod_revision), call);
        }
        if let Request::Change(change) = &call.request {
            if writes[..place].last().is_none_or(|last| last.id != change.id) {
                return Err(Violation::new("a write's answer does not show that write", [call]));
            }
            revisions.insert((place as Revision, revision), call);
        }
    }
    let mut neighbours = revisions.iter().zip(revisions.iter().skip(1));
    match neighbours.find(|((a, _), (b, _))| a.0 == b.0 || a.1 >= b.1) {
        Some(((_, &a), (_, &b))) => Err(Violation::new("the revisions do not follow the log", [a, b])),
        None => Ok(()),
    }
}

impl State {
    pub fn after(&self, change: &Change, place: usize) -> Self {
        let mut state = self.clone();
        for (key, step) in &change.steps {
            let text = state.0.get(key).map(|entry| entry.value.clone());
            let number =
                |absent: i64| text.as_ref().map_or(absent, |text| text.parse().expect("the step is sound"));
            let value = match step {
                Step::Add(amount) => (number(0) + amount).to_string(),
                Step::Min(bound) => number(*bound).min(*bound).to_string(),
                Step::Max(bound) => number(*bound).max(*bound).to_string(),
                Step::Append(tail) => text.unwrap_or_default() + tail,
                Step::PutNext(value) => {
                    state.put(change.folder.numbered(place), value.clone(), place);
                    place.to_string()
                }
            };
            state.put(key.clone(), value, place);
        }
        state
    }

    pub fn answer_to(&self, change: &Change, place: usize) -> Vec<Entry> {
        let shown = |(key, step): &(Key, Step)| match step {
            Step::PutNext(_) => {
                Some(Entry { value: String::new(), ..self.0.get(&change.folder.numbered(place))?.clone() })
            }
            _ => self.0.get(key).cloned(),
        };
        change.steps.iter().filter_map(shown).collect()
    }

    pub fn read(&self, poll: &Poll) -> Vec<Entry> {
        let span = poll.span();
        self.0.values().filter(|entry| span.contains(&entry.key)).cloned().collect()
    }

    fn put(&mut self, key: Key, value: String, place: usize) {
        let mod_revision = place as Revision;
        let (version, create_revision) =
            self.0.get(&key).map_or((1, mod_revision), |old| (old.version + 1, old.create_revision));
        self.0.insert(key.clone(), Entry { key, value, lease: 0, version, create_revision, mod_revision });
    }
}
