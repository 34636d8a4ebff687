//! Fails when packets or records change by accident, or without a new version.
//!
//! Postcard's bytes follow from the shapes of the types, so those are what `golden/` records. What is packed
//! by hand is recorded as an example. `golden/released/` has the same files as of the last release.
//! Only `scripts/tag-release` writes there.

#![expect(clippy::disallowed_methods, reason = "this is a test, and the golden files are on disk")]

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs, iter};

use strum::VariantArray;

use super::shapes::Shapes;
use crate::io::Runs;
use crate::node::{EraRow, Identity, Witnessed};
use crate::replica::{DroppedRange, LoggedCeiling, Replica, TombstoneRun, VersionBatch, timeline_key};
use crate::types::formats::DISK;
use crate::types::{KeyRange, LeaseId, Outcome, Refusal, Table, Timestamp, Versioned, WIRE};
use crate::wire::{
    Assignment, CommitNote, Holds, Intent, Packer, Packet, Pedigree, PendingMilestone, Retained, RowWriter,
    TxnRecordRow, Version, encode_message,
};
use crate::witness::Lineage;

const VERSION: Version = Version {
    at: Timestamp(0x0102_0304_0506),
    created: Timestamp(7),
    generation: 8,
    lease: LeaseId::NONE,
    is_packed: false,
};

fn path_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("golden/{name}.txt"))
}

fn read(name: &str) -> Option<String> {
    fs::read_to_string(path_of(name)).ok()
}

fn write(name: &str, text: &str) {
    fs::write(path_of(name), text).unwrap();
}

fn differences(before: &str, now: &str) -> String {
    let only_in = |text: &str, other: &str, sign: char| {
        let lines = text.lines().filter(|&line| !other.lines().any(|theirs| theirs == line));
        String::from_iter(lines.map(|line| format!("{sign} {line}\n")))
    };
    only_in(before, now, '-') + &only_in(now, before, '+')
}

fn check(name: &str, version: u32, lines: impl IntoIterator<Item = String>) {
    let heading = format!("version {version}\n");
    let now = String::from_iter(iter::once(heading.clone()).chain(lines.into_iter().map(|line| line + "\n")));
    if let Some(released) = read(&format!("released/{name}")).filter(|text| text.starts_with(&heading)) {
        assert!(
            now == released,
            "version {version} of the {name} format has been released, and must not change:\n{}\
             Raise it in types/formats.rs, as CONTRIBUTING.md says. If only names have changed, change them in \
             golden/released/{name}.txt too.",
            differences(&released, &now),
        );
    }
    // Saves editing the recorded shapes by hand. It is off because the test would then accept any change to a
    // format that is not yet released. Turn it on when such a change is meant. The gain was not measured. See
    // journal/decisions/upgrades.md.
    if env::var_os("TORC_BLESS").is_some() {
        write(name, &now);
    }
    let blessed = read(name).unwrap_or_default();
    assert!(
        now == blessed,
        "the {name} format has changed:\n{}If that is meant, run: TORC_BLESS=1 cargo test -p torc-protocol golden",
        differences(&blessed, &now),
    );
}

/// They lie so deep in a packet that they would seldom get their turn.
fn shapes_of_answers() -> Shapes {
    Shapes::default().with::<Result<Outcome, Refusal>>()
}

#[test]
fn every_kind_of_packet_is_read_as_it_was_written() {
    let encode = |packet: &Packet| {
        let mut bytes = Vec::new();
        packet.encode(WIRE.newest, &mut bytes);
        bytes
    };
    for packet in shapes_of_answers().examples() {
        let bytes = encode(&packet);
        let read = Packet::decode(WIRE.newest, &bytes).unwrap_or_else(|| panic!("cannot read {packet:?}"));
        assert!(encode(&read) == bytes, "{packet:?} was read as {read:?}");
    }
}

#[test]
fn packets_are_as_their_version_says() {
    let mut packer = Packer::new(1, Timestamp::ZERO);
    packer.push(b"key", VERSION, b"value", 100);
    let page = postcard::to_stdvec(&packer.finish(None, Timestamp::ZERO)).unwrap();
    let mut rows = RowWriter::default();
    rows.push(b"key", &VERSION.record(b"value"));
    let rows = postcard::to_stdvec(&rows.finish()).unwrap();
    let mut repeats = Vec::new();
    encode_message(
        &(KeyRange::single(b"a key of twenty bytes"), "a key of twenty bytes"),
        true,
        &mut repeats,
    );
    let shapes = shapes_of_answers().with::<Packet>().into_lines();
    check(
        "wire",
        WIRE.newest.into(),
        shapes.chain([
            format!("a page: {page:02x?}"),
            format!("a file of rows: {rows:02x?}"),
            format!("repeats in a message: {repeats:02x?}"),
        ]),
    );
}

#[test]
fn records_are_as_their_version_says() {
    let shapes = Shapes::default()
        .with::<Identity>()
        .with::<EraRow>()
        .with::<Assignment>()
        .with::<Replica>()
        .with::<Pedigree>()
        .with::<Intent>()
        .with::<TxnRecordRow>()
        .with::<Retained>()
        .with::<CommitNote>()
        .with::<Runs>()
        .with::<Lineage>()
        .with::<Witnessed>()
        .with::<TombstoneRun>()
        .with::<DroppedRange>()
        .with::<PendingMilestone>()
        // The receipt of a named request.
        .with::<Result<Outcome, Refusal>>()
        .with::<LoggedCeiling>()
        .with::<VersionBatch>()
        .with::<Holds>()
        .with::<Vec<SocketAddr>>();
    let examples = [
        format!("the tables: {:?}", Table::VARIANTS),
        format!("a version: {:02x?}", &VERSION.record(&[])[..]),
        format!("a version with a lease: {:02x?}", &Version { lease: LeaseId(9), ..VERSION }.record(&[])[..]),
        format!("a key in a timeline: {:02x?}", timeline_key(b"a\0b", VERSION.at)),
    ];
    check("disk", DISK, shapes.into_lines().chain(examples));
}
