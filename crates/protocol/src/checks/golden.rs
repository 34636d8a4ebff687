//! Fails when packets or records change and their version does not.
//!
//! Postcard's bytes follow from the shapes of the types, so those are what `golden/` records. What is packed
//! by hand is recorded as an example.

use std::net::SocketAddr;
use std::path::Path;
use std::{env, fs, iter};

use strum::VariantArray;

use super::shapes::Shapes;
use crate::io::Runs;
use crate::node::Identity;
use crate::replica::{INDEXED_DELETION, LoggedCeiling, Replica, timeline_key};
use crate::types::formats::DISK;
use crate::types::{LeaseId, Outcome, Refusal, Table, Timestamp, WIRE};
use crate::wire::{Intent, Packer, Packet, Retained, TxnRecordRow, Version};

const VERSION: Version =
    Version { at: Timestamp(0x0102_0304_0506), created: Timestamp(7), generation: 8, lease: LeaseId::NONE };

#[expect(clippy::disallowed_methods, reason = "this is a test, and the golden files are on disk")]
fn check(name: &str, version: u32, lines: impl IntoIterator<Item = String>) {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("golden/{name}.txt"));
    let lines = iter::once(format!("version {version}")).chain(lines);
    let now = String::from_iter(lines.map(|line| line + "\n"));
    if env::var_os("TORC_BLESS").is_some() {
        fs::write(&file, &now).unwrap();
    }
    let blessed = fs::read_to_string(&file).unwrap_or_default();
    let only_in = |text: &str, other: &str, sign: char| {
        let lines = text.lines().filter(|&line| !other.lines().any(|theirs| theirs == line));
        String::from_iter(lines.map(|line| format!("{sign} {line}\n")))
    };
    assert!(
        now == blessed,
        "the {name} format has changed:\n{}{}\
         Unless only names have changed, its version must rise in types/formats.rs, as docs/upgrades.md says.\n\
         Then run: TORC_BLESS=1 cargo test -p torc-protocol golden",
        only_in(&blessed, &now, '-'),
        only_in(&now, &blessed, '+'),
    );
}

#[test]
fn packets_are_as_their_version_says() {
    let mut packer = Packer::new(1, true);
    packer.push(b"key", VERSION, b"value", 100);
    let page = postcard::to_stdvec(&packer.finish(None, Timestamp::ZERO)).unwrap();
    let shapes = Shapes::default().with::<Packet>().into_lines();
    check("wire", WIRE.newest.into(), shapes.chain([format!("a page: {page:02x?}")]));
}

#[test]
fn records_are_as_their_version_says() {
    let shapes = Shapes::default()
        .with::<Identity>()
        .with::<Replica>()
        .with::<Intent>()
        .with::<TxnRecordRow>()
        .with::<Retained>()
        .with::<Runs>()
        // The receipt of a named request.
        .with::<Result<Outcome, Refusal>>()
        .with::<LoggedCeiling>()
        .with::<Vec<SocketAddr>>();
    let examples = [
        format!("the tables: {:?}", Table::VARIANTS),
        format!("a version: {:02x?}", &VERSION.record(&[])[..]),
        format!("a version with a lease: {:02x?}", &Version { lease: LeaseId(9), ..VERSION }.record(&[])[..]),
        format!("a key in a timeline: {:02x?}", timeline_key(b"a\0b", VERSION.at)),
        format!("a deletion in the change index: {INDEXED_DELETION:02x?}"),
    ];
    check("disk", DISK, shapes.into_lines().chain(examples));
}
