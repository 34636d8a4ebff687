//! Restores from folders that are made by hand, with what has been lost or damaged in them.

use std::fs::{self, File};
use std::io::BufReader;
use std::iter;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Parser;
use tempfile::TempDir;

use super::Past;
use super::folder::{changes_path, full_path};
use super::merge::merge;
use super::past::time_in_utc;
use super::retention::forget;
use crate::copy::archive::{
    ClockReading, Edit, EditWriter, Effect, Origin, Packed, PackedPage, Reader, Writer,
};
use crate::copy::selection::EVERY_KEY;
use crate::copy::{Page, Pair, Tally, restore};

const SECOND: i64 = 1_000_000;

/// Revisions and times of day are given in seconds here.
struct Backups(TempDir);

impl Backups {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn origin(revision: i64) -> Origin {
        Origin { ring: 1, revision: revision * SECOND, unix_seconds: revision.cast_unsigned() }
    }

    fn full(&self, revision: i64) -> PathBuf {
        self.full_with(
            Self::origin(revision),
            PackedPage::new(Page { range: EVERY_KEY, pairs: Vec::new() }, 0).unwrap(),
        )
    }

    fn full_with(&self, origin: Origin, page: PackedPage) -> PathBuf {
        let path = full_path(self.0.path(), origin.revision);
        let mut writer = Writer::begin(File::create(&path).unwrap(), origin, &EVERY_KEY).unwrap();
        writer.add(page).unwrap();
        writer.end().unwrap();
        path
    }

    /// Gives the tally of each page.
    fn merge(&self, revision: i64) -> Vec<Tally> {
        let draft = tempfile::NamedTempFile::new().unwrap();
        merge(self.0.path(), 0, Self::origin(revision), 1, draft.reopen().unwrap(), &|| Ok(())).unwrap();
        let mut reader = Reader::begin(BufReader::new(draft)).unwrap();
        iter::from_fn(|| reader.next_page(&EVERY_KEY).unwrap()).map(|page| Tally::of(&page.pairs)).collect()
    }

    /// The file has one write, at its last revision. Each reading is a revision and a time of day.
    fn changes(&self, after: i64, until: i64, readings: &[(i64, i64)]) -> PathBuf {
        let path = changes_path(self.0.path(), after * SECOND, until * SECOND);
        let file = File::create(&path).unwrap();
        let mut writer = EditWriter::begin(file, Self::origin(after), &EVERY_KEY).unwrap();
        writer
            .add(Packed::Plain(vec![Edit {
                revision: until * SECOND,
                key: "page".into(),
                effect: Effect::Delete,
            }]))
            .unwrap();
        writer.finish_round().unwrap();
        let reading = |&(revision, time): &(i64, i64)| ClockReading {
            revision: revision * SECOND,
            unix_micros: time * SECOND,
        };
        writer.end(readings.iter().map(reading).collect(), until * SECOND).unwrap();
        path
    }

    /// The revision that a restore with these flags would give, or its complaint.
    fn find(&self, flags: &[&str]) -> Result<i64, String> {
        let past = Past::find(self.0.path(), &parse(flags)).map_err(|error| format!("{error:#}"))?;
        Ok(past.revision)
    }

    async fn check(&self, flags: &[&str]) -> Result<(), String> {
        let args = parse(&[&[self.0.path().to_str().unwrap(), "--check"], flags].concat());
        restore::run(args).await.map_err(|error| format!("{error:#}"))
    }
}

fn parse<T: clap::Args>(flags: &[&str]) -> T {
    #[derive(Parser)]
    struct Line<T: clap::Args> {
        #[command(flatten)]
        args: T,
    }
    Line::<T>::parse_from([&["torc"], flags].concat()).args
}

/// A negative `at` counts from the end.
fn flip_bit(path: &Path, at: isize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at.rem_euclid(bytes.len().cast_signed()).cast_unsigned();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_missing_file_does_not_make_an_earlier_moment_pass_for_the_latest() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 20, &[]);
    backups.changes(30, 40, &[]);
    let complaint = backups.find(&[]).unwrap_err();
    assert!(
        complaint.contains("is missing") && complaint.contains("--until-revision 20000000"),
        "{complaint}"
    );
    assert!(backups.check(&[]).await.unwrap_err().contains("is missing"));
    assert_eq!(backups.find(&["--until-revision=20000000"]), Ok(20 * SECOND));

    backups.full(35);
    assert_eq!(backups.find(&[]), Ok(40 * SECOND));
}

#[tokio::test]
async fn a_check_finds_old_damage_and_lists_only_what_can_be_restored() {
    let backups = Backups::new();
    let [first, _, _] = [10, 20, 50].map(|revision| backups.full(revision));
    let [_, middle, _] =
        [(10, 30), (30, 40), (40, 60)].map(|(after, until)| backups.changes(after, until, &[]));
    backups.check(&[]).await.unwrap();

    flip_bit(&first, -1);
    flip_bit(&middle, -1);
    let complaint = backups.check(&[]).await.unwrap_err();
    let spans =
        Vec::from_iter(complaint.lines().filter_map(|line| Some(line.split_once("the revisions ")?.1)));
    assert_eq!(spans, ["20000000 to 30000000", "50000000 to 60000000."], "{complaint}");
    for revision in [10, 20, 30, 31, 49, 50, 60] {
        let is_restorable =
            backups.check(&[&format!("--until-revision={}", revision * SECOND)]).await.is_ok();
        assert_eq!(is_restorable, [20, 30, 50, 60].contains(&revision), "{revision}");
    }
}

#[tokio::test]
async fn a_full_backup_that_cannot_be_opened_spoils_only_the_moments_that_need_it() {
    let backups = Backups::new();
    flip_bit(&backups.full(10), 30);
    backups.full(20);
    backups.changes(10, 30, &[]);
    assert_eq!(backups.find(&[]), Ok(30 * SECOND));
    assert!(backups.find(&["--until-revision=15000000"]).is_err());
    assert!(backups.check(&[]).await.unwrap_err().contains("full-0000000000010000000.torc"));

    flip_bit(&backups.full(40), 30);
    assert!(backups.find(&[]).unwrap_err().contains("full-0000000000040000000.torc"));
}

#[test]
fn a_jump_of_the_rings_time_does_not_let_later_writes_in() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 30, &[(11, 11), (12, 12), (30, 13)]);
    assert_eq!(backups.find(&["--until=1970-01-01 00:00:12.5"]), Ok(12 * SECOND + SECOND / 2));
}

/// The ring's time may have stood still and then jumped by as much, which no pair of readings shows.
#[test]
fn a_time_at_which_nobody_read_the_clock_is_not_guessed() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 11, &[(11, 11)]);
    backups.changes(11, 70, &[(50, 50), (80, 80)]);
    backups.changes(70, 90, &[]);
    assert_eq!(backups.find(&["--until=1970-01-01 00:00:55"]), Ok(50 * SECOND));
    let complaint = backups.find(&["--until=1970-01-01 00:01:15"]).unwrap_err();
    assert!(complaint.contains("--until-revision 50000000"), "{complaint}");
    assert!(complaint.contains("no outage then, give --until-revision 75000000"), "{complaint}");
    // Nothing was written between these two readings.
    assert_eq!(backups.find(&["--until=1970-01-01 00:00:45"]), Ok(11 * SECOND));
}

/// However long the outage was, the earlier reading lacks no more than the ring can do in two seconds.
#[test]
fn a_time_in_an_outage_that_the_follower_has_sat_out_is_placed_before_it() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 13, &[(11, 11), (12, 12), (14, 70)]);
    assert_eq!(backups.find(&["--until=1970-01-01 00:01:00"]), Ok(12 * SECOND));
}

/// The ring has run steadily here. But the folder would be the same if its time had stood still for 20 seconds and then
/// jumped, and that revision would then have later writes.
#[test]
#[should_panic(expected = "that time cannot be turned into a revision")]
fn a_time_at_which_no_follower_ran_can_be_restored() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 70, &[(50, 50), (80, 80)]);
    backups.changes(70, 90, &[]);
    assert_eq!(backups.find(&["--until=1970-01-01 00:01:15"]).unwrap(), 75 * SECOND);
}

#[tokio::test]
async fn a_forged_time_is_refused_and_a_forged_revision_causes_no_panic() {
    const YEAR_10000: i64 = 253_402_300_800;
    let backups = Backups::new();
    let file = backups.full(YEAR_10000);
    let complaint = restore::run(parse(&[file.to_str().unwrap(), "--check"])).await.unwrap_err();
    assert!(format!("{complaint:#}").contains("no clock shows"), "{complaint:#}");
    assert!(backups.check(&[]).await.is_err());

    let far = i64::MAX / SECOND;
    for (reading, is_whole) in
        [((15, YEAR_10000), false), ((15, -far), false), ((-far, 15), true), ((far, 15), true)]
    {
        let backups = Backups::new();
        backups.full(10);
        backups.changes(10, 20, &[reading]);
        assert_eq!(backups.check(&[]).await.is_ok(), is_whole, "{reading:?}");
        _ = backups.check(&["--until=1970-01-01 00:00:13"]).await;
    }
}

#[test]
fn a_time_in_another_zone_is_not_taken_for_utc() {
    let time = time_in_utc("2027-01-04 15:30:00.25").unwrap();
    for same in ["2027-01-04T15:30:00.25Z", "2027-01-04T15:30:00.25+00:00"] {
        assert_eq!(time_in_utc(same), Ok(time));
    }
    for zone in [".25+02:00", ".25+00:01", ".25-02:00", "+02:00", ".25+0200", ".25 CET", ".25+02:00+00:00"] {
        assert!(time_in_utc(&format!("2027-01-04T15:30:00{zone}")).is_err(), "{zone}");
    }
}

/// With so many values of a mebibyte, after the key that the changes delete. Earlier releases wrote any number.
fn grown_page(count: u8) -> PackedPage {
    let pairs = Vec::from_iter(
        (0..count).map(|it| Pair { key: vec![b'q', it].into(), value: vec![it; 1 << 20].into() }),
    );
    let plain = postcard::to_stdvec(&pairs).unwrap();
    let packed =
        Packed::Zstd { length: plain.len() as u32, bytes: zstd::bulk::compress(&plain, 1).unwrap().into() };
    PackedPage { range: EVERY_KEY, tally: Tally::of(&pairs), pairs: packed }
}

#[test]
fn a_merge_divides_a_page_after_its_last_change_too() {
    let backups = Backups::new();
    backups.full_with(Backups::origin(10), grown_page(5));
    backups.changes(10, 20, &[]);
    assert_eq!(Vec::from_iter(backups.merge(20).iter().map(|page| page.keys)), [2, 2, 1]);
}

#[tokio::test]
async fn a_page_that_an_earlier_release_has_let_grow_is_read_and_divided() {
    let backups = Backups::new();
    backups.full_with(Backups::origin(10), grown_page(66));
    backups.changes(10, 20, &[]);
    backups.check(&[]).await.unwrap();
    assert_eq!(Vec::from_iter(backups.merge(15).iter().map(|page| page.keys)), [2; 33]);
}

#[test]
fn nothing_is_deleted_in_favour_of_a_full_backup_that_cannot_be_unpacked() {
    let backups = Backups::new();
    let good = [backups.full(10), backups.changes(10, 20, &[])];
    let pairs = Packed::Zstd { length: 9, bytes: "not zstd".into() };
    backups.full_with(Backups::origin(20), PackedPage { pairs, ..grown_page(0) });
    let forget = || forget(backups.0.path(), Backups::origin(30), Duration::from_secs(1), &|| Ok(()));
    assert!(forget().is_err() && good.iter().all(|file| file.exists()));
    backups.full(20);
    assert!(forget().unwrap() && !good.iter().any(|file| file.exists()));
}

/// Earlier releases gave it the date of the merge. Here the follower was away from the 12th second to the 100th.
#[test]
fn the_date_of_a_backup_that_was_merged_in_a_lag_places_no_time() {
    let backups = Backups::new();
    let first = [
        backups.full(10),
        backups.changes(10, 12, &[(12, 12)]),
        backups.changes(12, 16, &[(100, 100), (101, 101)]),
    ];
    backups.changes(16, 50, &[(102, 102)]);
    backups.changes(50, 110, &[(110, 110)]);
    let find = || backups.find(&["--until=1970-01-01 00:01:42"]);
    assert_eq!(find(), Ok(102 * SECOND));
    backups.full_with(Origin { unix_seconds: 101, ..Backups::origin(16) }, grown_page(0));
    assert_eq!(find(), Ok(102 * SECOND));
    first.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(find().unwrap_err().contains("give --until-revision 102000000"));
}

#[test]
fn a_clock_that_was_wrong_for_a_moment_misplaces_no_other_time() {
    let backups = Backups::new();
    backups.full(10);
    backups.changes(10, 20, &[(11, 11), (12, 7212), (13, 7213), (14, 14), (20, 20)]);
    backups.changes(20, 40, &[(30, 30), (31, 31), (32, 2), (33, 33), (34, 34)]);
    for second in [31, 34] {
        assert_eq!(backups.find(&[&format!("--until=1970-01-01 00:00:{second}")]), Ok(second * SECOND));
    }
    assert!(backups.find(&["--until=1970-01-01 01:00:00"]).unwrap_err().contains("does not reach"));
}

/// The ring's time is right throughout. The machine is paused with its clock, once or twice, and later has that set right.
#[test]
fn a_clock_that_was_behind_for_a_while_lets_no_later_write_in() {
    for (second_pause, has_later_full) in [(0, false), (20, false), (0, true)] {
        let backups = Backups::new();
        let read =
            |seconds: std::ops::Range<i64>, behind: i64| Vec::from_iter(seconds.map(|it| (it, it - behind)));
        backups.full(10);
        backups.changes(10, 60, &[read(11..20, 0), read(50..60, 30)].concat());
        if has_later_full {
            let page = PackedPage::new(Page { range: EVERY_KEY, pairs: Vec::new() }, 0).unwrap();
            backups.full_with(Origin { unix_seconds: 30, ..Backups::origin(60) }, page);
        }
        backups.changes(60, 100, &read(60 + second_pause..100, 30 + second_pause));
        backups.changes(100, 110, &read(100..110, 0));
        for second in 12..110 {
            let found =
                backups.find(&[&format!("--until=1970-01-01 00:{:02}:{:02}", second / 60, second % 60)]);
            let was_read = !(20..=50).contains(&second) && !(60..=60 + second_pause).contains(&second);
            assert!(found.clone().unwrap_or(0) <= second * SECOND, "{found:?} at {second}");
            let (is_in_doubt, exact) = ((20..100).contains(&second), second * SECOND);
            let names_it =
                |refusal: &String| refusal.contains(&format!("was, give --until-revision {exact}."));
            let is_right = found == Ok(exact) || is_in_doubt && found.as_ref().is_err_and(names_it);
            assert!(!was_read || is_right, "{found:?} at {second}");
        }
    }
}

/// The clock is twelve seconds ahead, and is set right. Later the ring's time stands still for as long.
#[test]
fn a_corrected_clock_and_a_later_outage_leave_no_write_out() {
    let backups = Backups::new();
    let read = |seconds: std::ops::Range<i64>, ahead: i64| Vec::from_iter(seconds.map(|it| (it, it + ahead)));
    backups.full(10);
    backups.changes(10, 110, &[read(11..20, 12), read(20..80, 0), read(80..110, 12)].concat());
    let found = backups.find(&["--until=1970-01-01 00:01:00"]);
    let names_it =
        |refusal: &String| refusal.contains(&format!("right, give --until-revision {}.", 60 * SECOND));
    assert!(found == Ok(60 * SECOND) || found.as_ref().is_err_and(names_it), "{found:?}");
}

/// These readings are also those of a ring that stood still for 30 seconds.
#[test]
#[should_panic(expected = "a later write is restored")]
fn a_clock_that_was_behind_from_the_first_backup_on_lets_no_later_write_in() {
    let backups = Backups::new();
    let page = PackedPage::new(Page { range: EVERY_KEY, pairs: Vec::new() }, 0).unwrap();
    backups.full_with(Origin { unix_seconds: 10, ..Backups::origin(40) }, page);
    backups.changes(40, 45, &[(41, 11), (42, 12), (43, 13), (44, 44), (45, 45)]);
    assert!(backups.find(&["--until=1970-01-01 00:00:12"]).is_err(), "a later write is restored");
}
