use std::fs::File;
use std::io::{BufReader, Seek};

use anyhow::Result;
use torc_protocol::keys::{End, KeyRange};

use super::frames::Frames;
use super::{
    Edit, EditReader, EditWriter, Effect, Origin, Packed, PackedPage, Reader, Record, Summary, Writer,
};
use crate::copy::selection::EVERY_KEY;
use crate::copy::{Page, Pair, Tally};

/// Files that exist must stay readable, whatever becomes of the writer. Both hold [`pages`].
const FORMAT_1: &[u8] = include_bytes!("format-1.torc");
const FORMAT_2: &[u8] = include_bytes!("format-2.torc");
const ORIGIN: Origin = Origin { ring: 5, revision: 7, unix_seconds: 9 };

fn pair(key: &'static str, value: &'static str) -> Pair {
    Pair { key: key.into(), value: value.into() }
}

fn pages() -> [Page; 2] {
    let upper = KeyRange { start: "m".into(), end: End::Open };
    [
        Page { range: upper, pairs: vec![pair("m", ""), pair("n", "switch")] },
        Page { range: KeyRange::new("\0", "m"), pairs: vec![pair("a", "bluestem")] },
    ]
}

fn write(pages: &[Page], compression: u8) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    let mut writer = Writer::begin(&mut file, ORIGIN, &EVERY_KEY)?;
    for page in pages {
        writer.add(PackedPage::new(page.clone(), compression)?)?;
    }
    writer.end()?;
    Ok(file)
}

/// In key order.
fn read(file: &[u8], wanted: &KeyRange) -> Result<Vec<Page>> {
    let mut reader = Reader::begin(file)?;
    let mut pages = Vec::new();
    while let Some(page) = reader.next_page(wanted)? {
        pages.push(page);
    }
    assert_eq!(reader.summary.unwrap().revision, ORIGIN.revision);
    pages.sort_by(|page, other| page.range.cmp(&other.range));
    Ok(pages)
}

#[test]
fn every_format_gives_the_wanted_keys_in_pages_that_cover_them_once() {
    let all = [pair("a", "bluestem"), pair("m", ""), pair("n", "switch")];
    for file in [FORMAT_1, FORMAT_2, &write(&pages(), 0).unwrap(), &write(&pages(), 19).unwrap()] {
        for wanted in [EVERY_KEY, KeyRange::new("b", "n"), KeyRange::new("b", "c"), KeyRange::new("a", "z")] {
            let mut reached = End::Before(wanted.start.clone());
            let mut pairs = Vec::new();
            for page in read(file, &wanted).unwrap() {
                assert_eq!(End::Before(page.range.start), reached);
                reached = page.range.end;
                pairs.extend(page.pairs);
            }
            assert_eq!(reached, wanted.end);
            assert!(pairs.iter().eq(all.iter().filter(|pair| wanted.contains(&pair.key))));
        }
    }
    assert_eq!(Reader::begin(FORMAT_2).unwrap().origin, Some(ORIGIN));
}

#[test]
fn notices_every_flipped_bit_every_missing_stretch_and_any_addition() {
    // Pages that are not wanted are checked too.
    let is_refused = |file: &[u8]| read(file, &KeyRange::new("a", "b")).is_err();
    for whole in [FORMAT_1, FORMAT_2] {
        for start in 0..whole.len() {
            for bit in 0..8 {
                let mut file = whole.to_vec();
                file[start] ^= 1 << bit;
                assert!(is_refused(&file), "bit {bit} of byte {start}");
            }
            for end in start + 1..=whole.len() {
                assert!(is_refused(&[&whole[..start], &whole[end..]].concat()), "{start}..{end}");
            }
        }
        assert!(is_refused(&[whole, b"\0"].concat()));
    }
}

#[test]
fn pages_must_cover_the_range_once() {
    let [upper, lower] = pages();
    let complaint = |pages: &[Page]| write(pages, 0).unwrap_err().to_string();
    assert!(complaint(&[upper.clone(), lower, upper.clone()]).contains("overlaps"));
    assert!(complaint(&[upper]).contains("no page covers"));
}

#[test]
fn a_new_kind_of_record_asks_for_a_later_release() {
    let mut frames = Frames::new(b"torc backup 2\n".to_vec(), 0);
    frames.write(&[99]).unwrap();
    assert!(read(&frames.file, &EVERY_KEY).unwrap_err().to_string().contains("later release"));
}

#[test]
fn a_file_of_changes_keeps_only_the_rounds_that_were_finished() {
    let file = tempfile::tempfile().unwrap();
    let mut writer = EditWriter::begin(file.try_clone().unwrap(), ORIGIN, &EVERY_KEY).unwrap();
    let edit = |revision| Packed::Plain(vec![Edit { revision, key: "a".into(), effect: Effect::Delete }]);
    writer.add(edit(8)).unwrap();
    writer.finish_round().unwrap();
    writer.add(edit(9)).unwrap();
    let next_file = tempfile::tempfile().unwrap();
    let mut next =
        EditWriter::begin(next_file.try_clone().unwrap(), Origin { revision: 8, ..ORIGIN }, &EVERY_KEY)
            .unwrap();
    writer.pass_unfinished_to(&mut next).unwrap();
    writer.end(Vec::new(), 8).unwrap();
    assert_eq!(revisions_in(file), [8]);

    next.add(edit(10)).unwrap();
    next.finish_round().unwrap();
    next.end(Vec::new(), 10).unwrap();
    assert_eq!(revisions_in(next_file), [9, 10]);
}

fn revisions_in(mut file: File) -> Vec<i64> {
    file.rewind().unwrap();
    let mut revisions = Vec::new();
    let mut visit = |edit: Edit| {
        revisions.push(edit.revision);
        Ok(())
    };
    EditReader::begin(BufReader::new(file)).unwrap().read(Some(&mut visit)).unwrap();
    revisions
}

#[test]
fn the_edits_of_earlier_releases_had_an_optional_value() {
    let old = postcard::to_stdvec(&[(8_i64, "a", None), (9, "b", Some("switch"))][..]).unwrap();
    let effects = postcard::from_bytes::<Vec<Edit>>(&old).unwrap().into_iter().map(|edit| edit.effect);
    assert!(effects.eq([Effect::Delete, Effect::Put("switch".into())]));
}

#[test]
fn an_overlong_page_is_never_written_but_one_of_an_earlier_release_is_read() {
    let pairs =
        Vec::from_iter((1..=17).map(|it| Pair { key: vec![it].into(), value: vec![it; 4 << 20].into() }));
    let (page, tally) = (Page { range: EVERY_KEY, pairs: pairs.clone() }, Tally::of(&pairs));
    for compression in [0, 1] {
        let refusal = write(std::slice::from_ref(&page), compression).map(drop).unwrap_err();
        assert!(refusal.to_string().contains("longer than a backup may have"));
    }

    let (mut file, mut checksum) = (b"torc backup 2\n".to_vec(), 0);
    for record in [
        Record::Begin { origin: ORIGIN, range: (&EVERY_KEY).into() },
        Record::Page { range: (&EVERY_KEY).into(), tally, pairs: Packed::Plain(pairs) },
        Record::End(Summary { revision: ORIGIN.revision, tally }),
    ] {
        let body = postcard::to_stdvec(&record).unwrap();
        checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&body, checksum);
        file.extend([&(body.len() as u32).to_be_bytes()[..], &checksum.to_be_bytes(), &body].concat());
    }
    assert!(read(&file, &EVERY_KEY).unwrap()[0].pairs == page.pairs);
}
