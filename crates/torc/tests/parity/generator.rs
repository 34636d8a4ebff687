//! Seeded random requests over a few keys, so that they keep running into each other.

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use torc_etcd_api::pb;
use torc_etcd_api::pb::compare::{CompareTarget, TargetUnion};
use torc_etcd_api::pb::range_request::SortTarget;

use super::revisions::Revisions;
use crate::support::client::{Request, ZERO, branch, put, txn};

/// At most twelve: etcd's sort keeps ties in key order only on lists that short.
const KEYS: [&[u8]; 10] = [b"\0", b"a", b"a\0", b"ab", b"b", b"m/1", b"m/2", b"z", b"\xff", b"\xff\xff"];
const VALUES: [&[u8]; 5] = [b"", b"\0", b"one", b"one more", b"\xfe\xff"];
const FAR_FUTURE: i64 = i64::MAX / 2;
const MAX_NESTING: u32 = 3;

pub struct Generator {
    random: StdRng,
    /// etcd does not notice when a delete without an end overlaps a put, and crashes if that put needs
    /// the deleted key. So each request may have such deletes or such puts, never both.
    puts_may_need_key: bool,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), puts_may_need_key: false }
    }

    pub fn request(&mut self, revisions: &Revisions) -> Request {
        self.puts_may_need_key = self.random.random();
        match self.random.random_range(0..20) {
            0 => self.invalid(),
            1..10 => Request::RequestTxn(self.txn(revisions, 1)),
            _ => self.step(revisions, 0),
        }
    }

    fn step(&mut self, revisions: &Revisions, depth: u32) -> Request {
        match self.random.random_range(0..10) {
            0 => Request::RequestDeleteRange(self.delete()),
            1..5 => Request::RequestPut(self.put()),
            5..7 if (1..MAX_NESTING).contains(&depth) => Request::RequestTxn(self.txn(revisions, depth + 1)),
            _ => Request::RequestRange(self.range(revisions, depth)),
        }
    }

    fn txn(&mut self, revisions: &Revisions, depth: u32) -> pb::TxnRequest {
        pb::TxnRequest {
            compare: self.up_to(2, |this| this.compare(revisions)),
            success: branch(self.up_to(4, |this| this.step(revisions, depth))),
            failure: branch(self.up_to(2, |this| this.step(revisions, depth))),
            unchanged_since: 0,
        }
    }

    fn compare(&mut self, revisions: &Revisions) -> pb::Compare {
        let (key, range_end) = self.span(0.3);
        let revision = self.revision(revisions.usable_for(&key, &range_end));
        let (target, operand) = match self.random.random_range(0..9) {
            0..2 => (CompareTarget::Version, TargetUnion::Version(self.random.random_range(-1..4))),
            2..4 => (CompareTarget::Create, TargetUnion::CreateRevision(revision)),
            4..6 => (CompareTarget::Mod, TargetUnion::ModRevision(revision)),
            6..8 => (CompareTarget::Value, TargetUnion::Value(self.pick(&VALUES).into())),
            _ => (CompareTarget::Lease, TargetUnion::Lease(self.random.random_range(-1..2))),
        };
        pb::Compare {
            key,
            range_end,
            result: self.random.random_range(0..4),
            target: if self.chance(0.05) { self.random.random_range(0..5) } else { target.into() },
            target_union: self.chance(0.95).then_some(operand),
        }
    }

    fn range(&mut self, revisions: &Revisions, depth: u32) -> pb::RangeRequest {
        let (key, range_end) = self.span(0.7);
        let usable = revisions.usable_for(&key, &range_end);
        // A transaction's own writes may yet fall out of order with a revision of some other key.
        let filter_chance = if depth == 0 || range_end.is_empty() { 0.08 } else { 0.0 };
        let mut sometimes_a_revision = |chance| if self.chance(chance) { self.revision(usable) } else { 0 };
        pb::RangeRequest {
            revision: sometimes_a_revision(0.3),
            min_mod_revision: sometimes_a_revision(filter_chance),
            max_mod_revision: sometimes_a_revision(filter_chance),
            min_create_revision: sometimes_a_revision(filter_chance),
            max_create_revision: sometimes_a_revision(filter_chance),
            key,
            range_end,
            limit: self.pick(&[0, 0, 0, -1, 1, 2, 3, 5, i64::MAX - 1]),
            sort_order: self.random.random_range(0..3),
            sort_target: self.sort_target(revisions).into(),
            serializable: self.chance(0.1),
            keys_only: self.chance(0.2),
            count_only: self.chance(0.1),
        }
    }

    fn sort_target(&mut self, revisions: &Revisions) -> SortTarget {
        match self.random.random_range(0..10) {
            0 => SortTarget::Version,
            1 => SortTarget::Value,
            2 if revisions.ordered_alike() => SortTarget::Create,
            3 if revisions.ordered_alike() => SortTarget::Mod,
            _ => SortTarget::Key,
        }
    }

    pub fn put(&mut self) -> pb::PutRequest {
        let ignore_value = self.puts_may_need_key && self.chance(0.15);
        pb::PutRequest {
            key: self.key(),
            value: if ignore_value { Bytes::new() } else { self.pick(&VALUES).into() },
            lease: 0,
            prev_kv: self.chance(0.4),
            ignore_value,
            ignore_lease: self.puts_may_need_key && self.chance(0.15),
        }
    }

    pub fn delete(&mut self) -> pb::DeleteRangeRequest {
        let (key, mut range_end) = self.span(0.3);
        if self.puts_may_need_key && range_end == ZERO {
            range_end.clear();
        }
        pb::DeleteRangeRequest { key, range_end, prev_kv: self.chance(0.4), unchanged_since: 0 }
    }

    /// Has exactly one fault, as the stores need not agree on which of two to report.
    fn invalid(&mut self) -> Request {
        let (key, value) = (self.key(), Bytes::from("value"));
        let valid_put = pb::PutRequest { key: key.clone(), value, ..Default::default() };
        let faulty = match self.random.random_range(0..10) {
            0 => Request::RequestRange(Default::default()),
            1 => Request::RequestPut(Default::default()),
            2 => {
                Request::RequestDeleteRange(pb::DeleteRangeRequest { range_end: ZERO, ..Default::default() })
            }
            3 => Request::RequestTxn(pb::TxnRequest {
                compare: vec![Default::default()],
                ..Default::default()
            }),
            4 => Request::RequestTxn(pb::TxnRequest {
                failure: vec![Default::default()],
                ..Default::default()
            }),
            5 => Request::RequestPut(pb::PutRequest { ignore_value: true, ..valid_put }),
            6 => Request::RequestPut(pb::PutRequest { lease: 7, ..valid_put }),
            7 => Request::RequestPut(pb::PutRequest { lease: 7, ignore_lease: true, ..valid_put }),
            8 => txn((0..=torc_protocol::api::MAX_OPERATIONS).map(|n| put(n.to_string(), ""))),
            _ => Request::RequestRange(pb::RangeRequest { key, revision: FAR_FUTURE, ..Default::default() }),
        };
        if self.chance(0.5) { faulty } else { txn([put("must never be written", ""), faulty]) }
    }

    /// A key, and with the given chance an end, which may be open or lie before the key.
    fn span(&mut self, chance_of_end: f64) -> (Bytes, Bytes) {
        let (a, b) = (self.key(), self.key());
        if !self.chance(chance_of_end) {
            return (a, Bytes::new());
        }
        match self.random.random_range(0..6) {
            0 => (a, b),
            1 | 2 => (a.min(b), ZERO),
            _ => (a.clone().min(b.clone()), a.max(b)),
        }
    }

    /// Mostly a late one, which keys are likely to have still.
    fn revision(&mut self, usable: &[i64]) -> i64 {
        let back = self.pick(&[0, 0, 0, 1, 1, 2, 5, 20]);
        let none = self.pick(&[0, 0, -1]);
        let use_one = self.chance(0.85);
        usable.iter().rev().nth(back).copied().filter(|_| use_one).unwrap_or(none)
    }

    pub fn key(&mut self) -> Bytes {
        self.pick(&KEYS).into()
    }

    fn up_to<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.random.random_range(0..=most)).map(|_| make(self)).collect()
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }
}
