//! Calls on ordinary keys: contended cells, a listing that grows at its end, large values, and reads of the past.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::client::DEADLINE;
use super::{CELLS, Client, LARGE, LISTING};
use crate::record::{Field, Guard, Op, Read, Request, Revision, SECOND, Span, Txn};

pub const CELL_COUNT: usize = 48;
/// The cells then fill several of the ring's small segments.
const CELL_BYTES: usize = 1200;
pub const MIB: usize = 1 << 20;
/// The listing is in chapters of this length, so that old ones can be deleted.
const CHAPTER: u64 = 5 * SECOND;

pub fn cell(number: usize) -> String {
    format!("{CELLS}{number:02}")
}

impl Client {
    /// They are all different.
    pub fn cells<const N: usize>(&mut self) -> [String; N] {
        rand::seq::index::sample_array(&mut self.rng, CELL_COUNT).expect("there are enough cells").map(cell)
    }

    pub fn some_cells(&mut self, at_most: usize) -> Span {
        let first = self.rng.random_range(0..CELL_COUNT);
        Span::new(cell(first), cell(first + self.rng.random_range(1..=at_most)))
    }

    pub fn put_cell(&mut self, key: &str) -> Op {
        let value = self.recorder.value(CELL_BYTES);
        Op::Put { key: key.to_owned(), value, lease: 0, previous: self.rng.random_ratio(1, 4) }
    }

    fn any_read(&mut self, span: Span) -> Read {
        let rng = &mut self.rng;
        Read {
            span,
            limit: *[0, 0, 3, 20].choose(rng).expect("it is not empty"),
            descending: rng.random(),
            revision: 0,
            count_only: rng.random_ratio(1, 8),
            serializable: rng.random_ratio(1, 4),
        }
    }

    /// It may be very recent, or older than the history.
    pub fn past_revision(&mut self) -> Option<Revision> {
        let history = self.recorder.record().history_secs * SECOND;
        let reach = *[SECOND / 5, history, history * 5 / 4].choose(&mut self.rng)?;
        let age = self.rng.random_range(0..reach);
        self.revision_at(self.recorder.now().saturating_sub(age))
    }

    /// The revision of a plain put that was sent at about this time.
    fn revision_at(&self, time: u64) -> Option<Revision> {
        let record = self.recorder.record();
        let earlier = &record.calls[..record.calls.partition_point(|call| call.began < time)];
        earlier.iter().rev().find_map(|call| match &call.request {
            Request::Txn(txn) if matches!(txn.success[..], [Op::Put { .. }]) => {
                Some(call.outcome.reply()?.revision)
            }
            _ => None,
        })
    }
}

pub async fn contend(mut client: Client) {
    loop {
        client.rest(0..120).await;
        let [a, b, c] = client.cells();
        let txn = match client.rng.random_range(0..20) {
            0..5 => Txn::of([Op::read(Span::key(&a))]),
            5..8 => {
                let span = client.some_cells(CELL_COUNT);
                Txn::of([Op::Read(client.any_read(span))])
            }
            8 => Txn::of([a, b, c].map(|key| Op::read(Span::key(&key)))),
            9..12 => Txn::of([client.put_cell(&a)]),
            12..14 => Txn::of([a, b, c].map(|key| client.put_cell(&key))),
            14 => Txn::of([Op::Delete { span: client.some_cells(3), previous: client.rng.random() }]),
            15 => Txn::of([Op::read(client.some_cells(10)), client.put_cell(&a)]),
            16 => Txn::of([Op::Delete { span: Span::key(&a), previous: true }, client.put_cell(&b)]),
            _ => {
                let Some(edit) = prepare_edit(&mut client, [a, b, c]).await else { continue };
                edit
            }
        };
        // Some calls are given up in the middle.
        let is_hasty = client.rng.random_ratio(1, 30);
        let deadline =
            if is_hasty { Duration::from_millis(client.rng.random_range(1..30)) } else { DEADLINE };
        let is_nested = client.rng.random_ratio(1, 5);
        client.call_within(deadline, Txn { is_nested, ..txn }).await;
    }
}

/// Reads two cells, and makes a transaction that rewrites only one of them if neither has changed.
pub async fn prepare_edit(client: &mut Client, [a, b, c]: [String; 3]) -> Option<Txn> {
    let seen = client.call(Txn::of([&a, &b].map(|key| Op::read(Span::key(key))))).await?;
    let guard = |key: &String| {
        let equals = seen.rows().find(|row| row.key == *key).map_or(0, |row| row.modified);
        Guard { key: key.clone(), field: Field::Modified, equals }
    };
    let failure = if client.rng.random() { Op::read(Span::key(&a)) } else { client.put_cell(&c) };
    let success = vec![client.put_cell(&a), client.put_cell(&c), append(client)];
    let (guards, is_nested) = (vec![guard(&a), guard(&b)], client.rng.random_ratio(1, 3));
    Some(Txn { guards, success, failure: vec![failure], name: None, is_nested })
}

/// Repeats a guarded write at several nodes, at once and later. Each copy has its own values, so that they can be told apart.
pub async fn repeat_edits(mut client: Client) {
    let mut rival = client.sibling();
    loop {
        client.rest(0..400).await;
        let cells @ [key, other, _] = &client.cells();
        let Some(Txn { mut guards, .. }) = prepare_edit(&mut client, cells.clone()).await else { continue };
        guards.truncate(1);
        let [first, second, late] = [(); 3].map(|()| Txn {
            guards: guards.clone(),
            ..Txn::of([key, other].map(|key| client.put_cell(key)))
        });
        let haste = Duration::from_millis(client.rng.random_range(1..60));
        rival.hang_up();
        tokio::join!(client.call_within(haste, first), rival.call(second));
        client.hang_up();
        client.call(late).await;
    }
}

fn chapter(number: u64) -> String {
    format!("{LISTING}{number:04}/")
}

fn append(client: &Client) -> Op {
    let recorder = &client.recorder;
    Op::put(format!("{}{:08}", chapter(recorder.now() / CHAPTER), recorder.serial()), recorder.value(40))
}

/// Every third chapter stays for good, so that a loss would show.
pub async fn list(mut client: Client) {
    loop {
        client.rest(0..200).await;
        let newest = client.recorder.now() / CHAPTER;
        let any = client.rng.random_range(0..=newest);
        let span = Span::prefix(&chapter(any));
        match client.rng.random_range(0..10) {
            0..3 => drop(client.call(append(&client)).await),
            3..7 => {
                let span = Span::new(chapter(newest.saturating_sub(1)), Span::prefix(LISTING).end);
                client.call(Op::Read(Read { span, limit: 10, descending: true, ..Read::default() })).await;
            }
            7 if !any.is_multiple_of(3) => drop(client.call(Op::Delete { span, previous: false }).await),
            _ => drop(client.scan(DEADLINE, span, 40).await),
        }
    }
}

pub async fn write_large_values(mut client: Client) {
    loop {
        client.rest(500..3000).await;
        let key = format!("{LARGE}{}", client.rng.random_range(0..3));
        let bytes =
            *[MIB / 16, MIB / 16, MIB / 4, MIB / 4, MIB].choose(&mut client.rng).expect("it is not empty");
        client.call(Op::put(&key, client.recorder.value(bytes))).await;
        client.hang_up();
        client.call(Op::read(Span::key(&key))).await;
    }
}

pub async fn read_the_past(mut client: Client) {
    loop {
        client.rest(0..100).await;
        let Some(revision) = client.past_revision() else { continue };
        let span = client.some_cells(CELL_COUNT);
        let read = Read { revision, ..client.any_read(span) };
        client.call(Op::Read(read)).await;
    }
}

/// Reads a revision that nothing may hold any more. It allows four minutes for outages, which do not count as history.
pub async fn read_the_distant_past(mut client: Client) {
    let history = client.recorder.record().history_secs * SECOND;
    loop {
        client.rest(10_000..20_000).await;
        let time = client.recorder.now().checked_sub(history + (5 + 4) * 60 * SECOND);
        let Some(revision) = time.and_then(|time| client.revision_at(time)) else { continue };
        let read = Read { span: Span::prefix(CELLS), revision, count_only: true, ..Read::default() };
        let outcome = client.call_within(DEADLINE, Op::Read(read)).await;
        if outcome.reply().is_some() || outcome.says("compacted") {
            client.recorder.demand_that(
                &[83],
                "holds end, and history expires",
                outcome.reply().is_none(),
                revision,
            );
        }
    }
}

pub async fn compact(mut client: Client) {
    client.rest(8000..9000).await;
    if let Some(revision) = client.revision_at(3 * SECOND) {
        _ = client.insist(DEADLINE, |_| Request::Compact(revision)).await;
    }
}
