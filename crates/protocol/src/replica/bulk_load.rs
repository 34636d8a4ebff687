//! Stores the rows of a committed bulk file. The result is that of as many puts, so nothing else need know how they came.

use std::ops::ControlFlow;

use super::participant::Participant;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::replica::mvcc::versions::resample;
use crate::types::bulk_file::BulkFile;
use crate::types::store::{BulkCommit, Ingestion};
use crate::types::{Change, Direction, Event, Key, KeyRange, LeaseId, Source, Table, Timestamp, Value};
use crate::wire::{Row, Version};

impl Participant {
    /// Takes the file's keys in `range`.
    pub(super) fn apply_file(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        (file, source): (&BulkFile, Option<Source>),
        range: &KeyRange,
        at: Timestamp,
    ) {
        for start in Vec::from_iter(replicas.overlapping(range).map(|it| it.range.start.clone())) {
            let replica = replicas.get_mut(&start).expect("it has just been found");
            self.store_file(io, replica, (file, source.clone()), range, at);
        }
    }

    fn store_file(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        (file, source): (&BulkFile, Option<Source>),
        range: &KeyRange,
        at: Timestamp,
    ) {
        let range = range.intersect(&replica.range);
        #[cfg(feature = "invariants")]
        if io.facts.is_recording() {
            visit_rows(file, &range, at, |row| io.facts.committed(&row));
        }
        if !replica.takes(at) {
            return;
        }
        let heads = [false, true].map(|is_packed| first_version(at, is_packed).record(&[]).into());
        let ingestion =
            Ingestion { file: file.clone(), commit: BulkCommit { range: range.clone(), at, heads } };
        // There may be tombstones, later versions, or rows of this very file that anti-entropy has brought.
        if meets_rows(io, &ingestion) {
            io.count(Event::FileStoredByRows);
            return visit_rows(file, &range, at, |row| self.apply(io, replica, &row, None));
        }
        let (mut batch, mut first, mut bytes) = (Vec::new(), None, 0);
        file.visit_index(&range, |entry| {
            let key = Key::copy_from_slice(entry.key);
            self.sleepers.wake(io, &key, at);
            first.get_or_insert(key);
            bytes += entry.key.len() as u64 + u64::from(entry.plain_length);
            resample(io, replica, entry.key, None, Some(entry.plain_length as usize), &mut batch);
        });
        let Some(first) = first else { return };
        self.mark(io, at);
        replica.note_version(io, &first, at);
        replica.last_activity_ts = replica.last_activity_ts.max(at);
        replica.void_comparison();
        self.validations.set_back_for(std::iter::once(range.clone()));
        batch.extend(self.tombstone_runs.before_ingesting(&range));
        batch.push(Change::Ingest { ingestion: ingestion.into(), source });
        io.disk.write(batch);
        io.count(Event::FileIngested);
        io.events.add(Event::BytesCommitted, bytes);
    }
}

fn first_version(at: Timestamp, is_packed: bool) -> Version {
    Version { at, created: at, generation: 1, lease: LeaseId::NONE, is_packed }
}

fn visit_rows(file: &BulkFile, range: &KeyRange, at: Timestamp, mut visit: impl FnMut(Row)) {
    file.visit_rows(range, |entry, value| {
        let (key, value) = (Key::copy_from_slice(entry.key), Value::copy_from_slice(value));
        visit(Row { key, version: first_version(at, entry.is_packed), value });
    });
}

fn meets_rows(io: &Io, ingestion: &Ingestion) -> bool {
    let (range, (start, end)) = (&ingestion.commit.range, ingestion.span_of_changes());
    let (store, mut has_met) = (io.disk.store(), false);
    let stop = &mut |_: &[u8], _: &[u8]| {
        has_met = true;
        ControlFlow::Break(())
    };
    store.scan_heads(
        Table::Current,
        &range.start,
        range.end.key().map(|end| &end[..]),
        Direction::Ascending,
        stop,
    );
    store.scan_heads(Table::ChangeIndex, &start, Some(&end), Direction::Ascending, stop);
    has_met
}
