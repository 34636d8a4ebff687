//! Compares the evaluation of random nested transactions with a plain one that goes through every row each time.

use std::collections::BTreeMap;

use super::evaluate::evaluate;
use crate::read::{Facts, Need, Seen};
use crate::types::{
    Condition, Detail, Direction, Effect, End, Entry, Key, KeyRange, LeaseId, Operand, Operation, Outcome,
    Read, Relation, Timestamp, Transaction, Value,
};
use crate::wire::{Observation, Row, Version};

/// With the tombstones.
type Rows = BTreeMap<Key, Row>;

const PAST: Timestamp = Timestamp(9);

fn any_key(rng: &mut fastrand::Rng) -> Key {
    (0..rng.usize(0..4)).map(|_| rng.u8(0..3)).collect()
}

fn any_value(rng: &mut fastrand::Rng) -> Value {
    vec![rng.u8(0..3)].into()
}

fn any_range(rng: &mut fastrand::Rng) -> KeyRange {
    match rng.u8(0..5) {
        0 => KeyRange::single(&any_key(rng)),
        1 => KeyRange { start: any_key(rng), end: End::Open },
        _ => KeyRange::new(any_key(rng), any_key(rng)),
    }
}

fn any_row(rng: &mut fastrand::Rng, at: u64) -> (Key, Row) {
    let (key, at) = (any_key(rng), Timestamp(at));
    let version = Version {
        at,
        created: Timestamp(1),
        generation: rng.u64(0..4),
        lease: LeaseId::NONE,
        is_packed: false,
    };
    (key.clone(), Row { key, version, value: any_value(rng) })
}

fn any_transaction(rng: &mut fastrand::Rng, depth: usize) -> Transaction {
    let condition = |rng: &mut fastrand::Rng| Condition {
        range: any_range(rng),
        relation: rng
            .choice([Relation::Equal, Relation::NotEqual, Relation::Less, Relation::Greater])
            .unwrap(),
        operand: if rng.bool() { Operand::Generation(rng.i64(0..5)) } else { Operand::Value(any_value(rng)) },
    };
    let operation = |rng: &mut fastrand::Rng| match rng.u8(0..10) {
        0 | 1 => Operation::Delete { range: any_range(rng) },
        2..5 => Operation::Put { key: any_key(rng), value: any_value(rng) },
        5 if depth > 0 => Operation::Nested(any_transaction(rng, depth - 1)),
        _ => Operation::Read(Read {
            range: any_range(rng),
            direction: if rng.bool() { Direction::Ascending } else { Direction::Descending },
            limit: rng.bool().then(|| rng.usize(1..6)),
            detail: rng.choice([Detail::Count, Detail::Keys, Detail::Values]).unwrap(),
            at: (rng.u8(0..8) == 0).then_some(PAST),
            selection: None,
        }),
    };
    Transaction {
        conditions: (0..rng.usize(0..3)).map(|_| condition(rng)).collect(),
        then: (0..rng.usize(0..10)).map(|_| operation(rng)).collect(),
        otherwise: (0..rng.usize(0..10)).map(|_| operation(rng)).collect(),
    }
}

fn live_in<'a>(rows: &'a Rows, range: &'a KeyRange) -> impl Iterator<Item = &'a Row> {
    rows.values().filter(|row| row.version.is_live() && range.contains(&row.key))
}

/// What a scan would find. It may or may not list the tombstones.
fn scan(rng: &mut fastrand::Rng, stored: &Rows, need: &Need) -> Seen {
    let is_listed = |row: &&Row| need.range.contains(&row.key) && (row.version.is_live() || rng.bool());
    let mut rows: Vec<Row> = stored.values().filter(is_listed).cloned().collect();
    rows.sort_by(|a, b| need.direction.order(&a.key, &b.key));
    let (mut covered, mut live) = (need.range.clone(), 0);
    rows.retain(|row| {
        let is_needed = live < need.limit;
        live += usize::from(is_needed && row.version.is_live());
        if is_needed && live == need.limit {
            covered = need.range.split_after(&row.key, need.direction).0;
        }
        is_needed
    });
    match need.detail {
        Detail::Count => rows.clear(),
        Detail::Keys => rows = rows.iter().map(Row::without_value).collect(),
        Detail::Values => {}
    }
    Seen { covered, rows, live, newest: PAST, bytes: 0 }
}

fn holds(stored: &Rows, Condition { range, relation, operand }: &Condition) -> bool {
    let mut orders: Vec<_> = live_in(stored, range)
        .map(|row| match operand {
            Operand::Generation(number) => (row.version.generation as i64).cmp(number),
            Operand::Value(value) => row.value.cmp(value),
            _ => unreachable!(),
        })
        .collect();
    match operand {
        Operand::Generation(number) if orders.is_empty() => orders.push(0.cmp(number)),
        _ if orders.is_empty() => return false,
        _ => {}
    }
    orders.iter().all(|order| match relation {
        Relation::Equal => order.is_eq(),
        Relation::NotEqual => order.is_ne(),
        Relation::Less => order.is_lt(),
        Relation::Greater => order.is_gt(),
    })
}

/// Carries the transaction out on `rows`, and says whether it has this outcome. Reads of the past see `past`.
fn has_outcome(
    past: &Rows,
    stored: &Rows,
    rows: &mut Rows,
    transaction: &Transaction,
    outcome: &Outcome,
) -> bool {
    let conditions_held = transaction.conditions.iter().all(|condition| holds(stored, condition));
    let branch = if conditions_held { &transaction.then } else { &transaction.otherwise };
    let has_effect = |(operation, effect): (&Operation, &Effect)| match (operation, effect) {
        (Operation::Nested(nested), Effect::Nested(outcome)) => {
            has_outcome(past, stored, rows, nested, outcome)
        }
        (Operation::Put { key, value }, Effect::Written) => {
            let old = rows.get(key).map(|row| row.version).filter(|version| version.is_live());
            let (created, generation) = old.map_or((Timestamp::MAX, 1), |old| {
                (old.created, old.generation + u64::from(old.at != Timestamp::MAX))
            });
            let version =
                Version { at: Timestamp::MAX, created, generation, lease: LeaseId::NONE, is_packed: false };
            rows.insert(key.clone(), Row { key: key.clone(), version, value: value.clone() });
            true
        }
        (Operation::Delete { range }, Effect::Deleted { count }) => {
            let expected = live_in(rows, range).count() as u64;
            rows.retain(|key, _| !range.contains(key));
            *count == expected
        }
        (Operation::Read(read), Effect::Read(page)) => {
            let entry =
                |row: &Row| if read.detail == Detail::Values { row.clone() } else { row.without_value() };
            let rows = live_in(if read.at.is_some() { past } else { rows }, &read.range);
            let mut entries: Vec<Entry> = rows.map(|row| entry(row).into_entry()).collect();
            entries.sort_by(|a, b| read.direction.order(&a.key, &b.key));
            let count = entries.len() as u64;
            entries.truncate(if read.detail == Detail::Count { 0 } else { read.limit.unwrap_or(usize::MAX) });
            let more = read.detail != Detail::Count && (entries.len() as u64) < count;
            page.entries == entries
                && page.more == more
                && (page.count == count || more && page.count < count)
        }
        _ => false,
    };
    outcome.conditions_held == conditions_held
        && outcome.effects.len() == branch.len()
        && branch.iter().zip(&outcome.effects).all(has_effect)
}

fn values_of(rows: &Rows) -> BTreeMap<Key, Value> {
    live_in(rows, &KeyRange::ALL).map(|row| (row.key.clone(), row.value.clone())).collect()
}

/// Another writer may come between the reads, or after them. If the commit's checks pass, that must have made no difference.
#[test]
fn whatever_passes_its_checks_does_what_the_plain_evaluation_does() {
    let mut passed_after_a_write = 0;
    for seed in 0..10_000 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let earlier: Rows = (0..rng.usize(0..60)).map(|_| any_row(rng, 1)).collect();
        let mut stored = earlier.clone();
        let is_disturbed = rng.bool();
        stored.extend(is_disturbed.then(|| any_row(rng, 10)));
        let (transaction, mut facts) = (any_transaction(rng, 2), Facts::new());
        while let missing = evaluate(&transaction, &facts).missing
            && !missing.is_empty()
        {
            for need in missing {
                let is_late = need.at.is_none() && (!transaction.may_write() || rng.bool());
                let seen = scan(rng, if is_late { &stored } else { &earlier }, &need);
                facts.insert(need, seen);
            }
        }
        let evaluation = evaluate(&transaction, &facts);
        let present = evaluation.used.iter().filter(|(need, _)| need.at.is_none());
        let reads = Observation::unite(present.map(|(_, seen)| seen.observation()).collect());
        let still_holds = |read: &Observation| {
            assert!(read.rows.is_sorted_by(|a, b| a.key < b.key), "seed {seed}");
            let seen = read.rows.iter().filter(|row| row.version.is_live());
            seen.map(|row| (&row.key, row.version))
                .eq(live_in(&stored, &read.range).map(|row| (&row.key, row.version)))
        };
        if transaction.may_write() && !reads.iter().all(still_holds) {
            assert!(is_disturbed, "seed {seed} has a conflict without a writer");
            continue;
        }
        passed_after_a_write += usize::from(is_disturbed && !evaluation.writes.is_empty());
        let mut expected = stored.clone();
        let outcome = evaluation.result.unwrap();
        assert!(has_outcome(&earlier, &stored, &mut expected, &transaction, &outcome), "seed {seed}");
        assert!(evaluation.writes.is_sorted_by(|a, b| a.key < b.key), "seed {seed}");
        let mut values = values_of(&stored);
        for write in evaluation.writes {
            match write.value {
                Some(value) => values.insert(write.key, value),
                None => values.remove(&write.key),
            };
        }
        assert_eq!(values, values_of(&expected), "seed {seed}");
    }
    assert!(passed_after_a_write > 500);
}
