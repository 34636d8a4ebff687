//! Which keys a client may read and write. Every call that names keys is judged here before it runs.

use torc_protocol::api::{Operation, Transaction};
use torc_protocol::atomic::{Atomic, numbered_keys};
use torc_protocol::keys::{End, KeyRange};
use torc_protocol::reserved::escape_range;

/// Each list is in key order, and no two of its ranges touch. The keys are escaped, as the ring stores them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rights {
    readable: Vec<KeyRange>,
    writable: Vec<KeyRange>,
}

impl Rights {
    /// Whatever may be written may be read too, since a write can ask for the value that it replaces.
    /// The ranges are given as a client would name them.
    pub fn new(readable: Vec<KeyRange>, writable: Vec<KeyRange>) -> Self {
        let readable = readable.iter().chain(&writable).map(escape_range).collect();
        let writable = writable.iter().map(escape_range).collect();
        Self { readable: join(readable), writable: join(writable) }
    }

    pub fn everything() -> Self {
        Self::new(Vec::new(), vec![KeyRange::ALL])
    }

    /// Whether all of the range may be read, whichever keys exist in it.
    pub fn may_read(&self, range: &KeyRange) -> bool {
        self.readable.iter().any(|allowed| allowed.covers(range))
    }

    pub fn may_write(&self, range: &KeyRange) -> bool {
        self.writable.iter().any(|allowed| allowed.covers(range))
    }

    pub fn readable(&self) -> &[KeyRange] {
        &self.readable
    }

    pub fn writable(&self) -> &[KeyRange] {
        &self.writable
    }

    /// Judges both branches, so that the verdict tells nothing about the data. A compare counts as a read.
    pub fn allow(&self, transaction: &Transaction) -> bool {
        let is_writable = |key: &[u8]| self.writable.iter().any(|allowed| allowed.contains(key));
        let is_allowed = |operation: &Operation| match operation {
            Operation::Read(read) => self.may_read(&read.range),
            Operation::Atomic { key, atomic: Atomic::PutNext(_) } => {
                is_writable(key) && self.may_write(&numbered_keys(key))
            }
            Operation::Put { key, .. } | Operation::Update { key, .. } | Operation::Atomic { key, .. } => {
                is_writable(key)
            }
            Operation::Delete { range } | Operation::DropRange { range, .. } => self.may_write(range),
            Operation::Load(file) => self.may_write(&file.range()),
            Operation::UnchangedSince(_) => true,
            Operation::Nested(nested) => self.allow(nested),
            Operation::ReadAndPinFirst(..) | Operation::Record { .. } => false,
        };
        transaction.conditions.iter().all(|condition| self.may_read(&condition.range))
            && transaction.then.iter().chain(&transaction.otherwise).all(is_allowed)
    }
}

/// Makes one range of any that overlap or touch.
fn join(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.sort();
    let mut joined: Vec<KeyRange> = Vec::new();
    for range in ranges {
        match joined.last_mut() {
            Some(last) if last.end >= End::Before(range.start.clone()) => *last = last.hull(&range),
            _ => joined.push(range),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use torc_protocol::keys::prefix_range;

    use super::*;

    /// Neighbours at both ends of the bytes, so that prefixes touch and carry.
    const LETTERS: [u8; 4] = [0, 1, 254, 255];

    fn word(lengths: std::ops::Range<usize>) -> impl Strategy<Value = Vec<u8>> {
        vec(proptest::sample::select(&LETTERS[..]), lengths)
    }

    /// Every key of up to three bytes, with one more letter to stand for the gap in the middle.
    fn all_keys() -> Vec<Vec<u8>> {
        let mut keys = vec![Vec::new()];
        for index in 0..1 + 5 + 25 {
            for letter in [0, 1, 100, 254, 255] {
                keys.push([&keys[index][..], &[letter]].concat());
            }
        }
        keys
    }

    #[test]
    fn a_numbered_key_needs_the_right_to_write_its_counter_and_its_folder() {
        let verdicts = |writable| {
            let rights = Rights::new(vec![KeyRange::ALL], vec![writable]);
            [Atomic::Add(1), Atomic::PutNext("x".into())]
                .map(|atomic| rights.allow(&Operation::Atomic { key: "n".into(), atomic }.into()))
        };
        assert_eq!(verdicts(prefix_range(b"n")), [true, true]);
        assert_eq!(verdicts(KeyRange::single(b"n")), [true, false]);
        assert_eq!(verdicts(prefix_range(b"n/")), [false, false]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, cases: 1024, ..ProptestConfig::default() })]

        #[test]
        fn a_range_is_allowed_if_and_only_if_each_of_its_keys_has_a_prefix(
            prefixes in vec(word(1..3), 0..6), start in word(1..3), end in proptest::option::of(word(1..3)),
        ) {
            let end = end.map_or(End::Open, |end| End::Before(end.into()));
            let range = KeyRange { start: start.into(), end };
            prop_assume!(!range.is_empty());
            let rights = Rights::new(prefixes.iter().map(|prefix| prefix_range(prefix)).collect(), Vec::new());
            let has_prefix = |key: &Vec<u8>| prefixes.iter().any(|prefix| key.starts_with(prefix));
            let expected = all_keys().iter().filter(|key| range.contains(key)).all(has_prefix);
            prop_assert_eq!(rights.may_read(&escape_range(&range)), expected);
            prop_assert!(!rights.may_write(&escape_range(&range)));
        }
    }
}
