//! A file of [JSON lines](super::json_lines) as a source of pages.
//!
//! It is checked to its end first. If its keys ascend, the pages then come straight from it. Otherwise they are sorted on disk.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs::{DecoderResult, UTF_8};
use torc_bench::Progress;
use torc_bulk::Sizes;
use torc_protocol::api::MAX_VALUE_BYTES;
use torc_protocol::keys::{End, Key, KeyRange};

use super::archive::{Edit, Effect};
use super::etcd::snapshot;
use super::input::{PAGE_BYTES, open_file};
use super::json_lines::parse_line;
use super::series::Overlay;
use super::steady_file::{Cursor, SteadyFile};
use super::{Page, Pair, Tally};

/// JSON takes up to six bytes for each of a value's.
const LONGEST_LINE: u64 = 7 * MAX_VALUE_BYTES as u64;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const INDEX_ENTRIES: u64 = 8192;

#[derive(Clone)]
pub struct LinesFile {
    pub name: String,
    file: SteadyFile,
}

/// Of the lines with wanted keys.
#[derive(Default)]
pub struct Survey {
    pub tally: Tally,
    pub sizes: Sizes,
    /// From the lowest key to the highest.
    pub range: Option<KeyRange>,
    /// Whether the keys fail to ascend somewhere, or one comes twice.
    pub needs_sorting: bool,
    /// Some keys, each with the offset of its line.
    index: Vec<(Key, u64)>,
}

impl LinesFile {
    /// `-` is the standard input. A pipe is copied to a temporary file, as is text with a byte order mark.
    pub fn open(path: &Path) -> Result<Self> {
        let (name, mut file) = open_file(path)?;
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "{name} is a folder; if it is a backup, use `torc restore`");
        let start = metadata.is_file().then(|| file.stream_position()).transpose()?;
        let mut head = Vec::new();
        Read::take(&file, snapshot::HEAD_BYTES as u64).read_to_end(&mut head)?;
        ensure!(!snapshot::is_snapshot(&head), "{name} is refused, since {}", snapshot::ADVICE);
        ensure!(
            !head.starts_with(&GZIP_MAGIC),
            "{name} is compressed, so pipe it through zcat into `torc import -`"
        );
        if let Some(start) = start.filter(|_| head.first().is_none_or(u8::is_ascii)) {
            file.seek(SeekFrom::Start(start))?;
        } else {
            file = copy_as_utf8(head.as_slice().chain(file))
                .with_context(|| format!("cannot copy {name} to the temporary folder, TMPDIR"))?;
        }
        Ok(Self { name, file: SteadyFile::new(file)? })
    }

    /// Checks every line, wanted or not.
    pub fn survey(&self, wanted: &KeyRange) -> Result<Survey> {
        let spacing = self.file.length / INDEX_ENTRIES;
        let mut survey = Survey::default();
        let mut ends = None;
        self.read_all("check", wanted, |pair, offset| {
            survey.needs_sorting |= ends.as_ref().is_some_and(|(_, highest)| pair.key <= *highest);
            let (lowest, highest) = ends.take().unwrap_or_else(|| (pair.key.clone(), pair.key.clone()));
            ends = Some((pair.key.clone().min(lowest), pair.key.clone().max(highest)));
            survey.tally += Tally::of(std::slice::from_ref(&pair));
            survey.sizes.add(&pair.key, pair.size() as u64);
            if survey.index.last().is_none_or(|(_, last)| offset - last > spacing) {
                survey.index.push((pair.key.into(), offset));
            }
            Ok(())
        })?;
        survey.range =
            ends.map(|(lowest, highest)| KeyRange::single(&lowest).hull(&KeyRange::single(&highest)));
        Ok(survey)
    }

    /// Of several lines with one key, the last one stays.
    pub fn sort_into(&self, sorted: &Overlay, wanted: &KeyRange) -> Result<()> {
        self.read_all("sort", wanted, |Pair { key, value }, _| {
            sorted.add(Edit { revision: 0, key, effect: Effect::Put(value) })
        })
    }

    fn read_all(
        &self,
        label: &'static str,
        wanted: &KeyRange,
        mut take: impl FnMut(Pair, u64) -> Result<()>,
    ) -> Result<()> {
        let progress = Progress::new(label, self.file.length);
        let mut lines = self.lines_from(0);
        while let Some((pair, offset)) = lines.next().with_context(|| format!("line {}", lines.count))? {
            if lines.count.is_multiple_of(256) {
                progress.show(offset, String::new());
            }
            if wanted.contains(&pair.key) {
                take(pair, offset)?;
            }
        }
        progress.finish(String::new());
        Ok(())
    }

    /// Gives one page of `range` at each call, if the file needs no sorting.
    pub fn pages(&self, survey: &Survey, range: KeyRange) -> impl FnMut() -> Result<Option<Page>> + use<> {
        let below = survey.index.partition_point(|(key, _)| *key <= range.start);
        let mut lines = self.lines_from(survey.index[below.saturating_sub(1)].1);
        let surveyed = survey.range.clone().expect("it has keys");
        let mut rest = Some(range);
        let mut pairs: Vec<Pair> = Vec::new();
        move || {
            let Some(mut range) = rest.take() else { return Ok(None) };
            let mut bytes = 0;
            while let Some((pair, _)) = lines.next()? {
                if !range.contains(&pair.key) {
                    // The keys that are not wanted may be in any order.
                    if surveyed.contains(&pair.key) && pair.key[..] > range.start[..] {
                        break;
                    }
                    continue;
                }
                bytes += pair.size() + size_of::<Pair>();
                if bytes > PAGE_BYTES && !pairs.is_empty() {
                    let start = Key::from(pair.key.clone());
                    let end = std::mem::replace(&mut range.end, End::Before(start.clone()));
                    rest = Some(KeyRange { start, end });
                    return Ok(Some(Page { range, pairs: std::mem::replace(&mut pairs, vec![pair]) }));
                }
                pairs.push(pair);
            }
            Ok(Some(Page { range, pairs: std::mem::take(&mut pairs) }))
        }
    }

    fn lines_from(&self, offset: u64) -> Lines {
        Lines { reader: self.file.read_from(offset), count: 0, line: Vec::new() }
    }
}

/// What is not text becomes a byte that is not UTF-8, so that its line is refused. A replacement character could make two keys one.
fn copy_as_utf8(file: impl Read) -> io::Result<File> {
    let (mut source, mut copy) = (BufReader::new(file), BufWriter::new(tempfile::tempfile()?));
    let (mut decoder, mut text) = (UTF_8.new_decoder(), [0; 16 << 10]);
    loop {
        let bytes = source.fill_buf()?;
        let is_end = bytes.is_empty();
        let (result, read, written) = decoder.decode_to_utf8_without_replacement(bytes, &mut text, is_end);
        source.consume(read);
        copy.write_all(&text[..written])?;
        match result {
            DecoderResult::Malformed(..) => break copy.write_all(&[0xff])?,
            DecoderResult::InputEmpty if is_end => break,
            DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
        }
    }
    copy.rewind()?;
    Ok(copy.into_inner()?)
}

struct Lines {
    reader: Cursor,
    count: u64,
    line: Vec<u8>,
}

impl Lines {
    /// With the offset of its line.
    fn next(&mut self) -> Result<Option<(Pair, u64)>> {
        loop {
            self.line.clear();
            self.count += 1;
            let length = self.reader.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut self.line)? as u64;
            ensure!(length < LONGEST_LINE, "it is longer than any key and value can be");
            if length == 0 {
                return Ok(None);
            }
            if let Some(pair) = parse_line(&self.line)? {
                return Ok(Some((pair, self.reader.offset - length)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::selection::EVERY_KEY;

    fn file_of(bytes: &[u8]) -> LinesFile {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(bytes).unwrap();
        LinesFile::open(file.path()).unwrap()
    }

    #[test]
    fn a_file_reads_the_same_however_it_was_saved() {
        let clean = "{\"key\":\"a\",\"value\":\"é\"}\n{\"key\":\"b\",\"value\":\"\"}\n";
        let windows = format!("\u{feff}{}", clean.trim_end().replace('\n', " \r\n\r\n"));
        let wide = Vec::from_iter(windows.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [clean.as_bytes(), windows.as_bytes(), &wide] {
            let file = file_of(bytes);
            let page = file.pages(&file.survey(&EVERY_KEY).unwrap(), EVERY_KEY)().unwrap().unwrap();
            let pair =
                |(key, value): (&'static str, &'static str)| Pair { key: key.into(), value: value.into() };
            assert_eq!(page.pairs, [("a", "é"), ("b", "")].map(pair));
        }
        let complaint = file_of(format!("{clean}\n{{").as_bytes()).survey(&EVERY_KEY).err().unwrap();
        assert_eq!(complaint.to_string(), "line 4");
    }

    #[test]
    fn a_lone_surrogate_is_refused_with_its_line() {
        let text = "\u{feff}{\"key\":\"\u{fffd}\",\"value\":\"\"}\n{\"key\":\"?\",\"value\":\"\"}\n";
        let units = text.encode_utf16().map(|unit| if unit == u16::from(b'?') { 0xd800 } else { unit });
        for in_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            let survey = file_of(&Vec::from_iter(units.clone().flat_map(in_bytes))).survey(&EVERY_KEY);
            assert_eq!(survey.err().unwrap().to_string(), "line 2");
        }
    }

    #[test]
    fn a_file_that_has_changed_since_its_check_gives_nothing() {
        let [a, b, c] = ["a", "b", "c"].map(|key| format!("{{\"key\":\"{key}\",\"value\":\"\"}}\n"));
        for later in [String::new(), a.clone(), a.clone() + &b] {
            let on_disk = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&on_disk, a.clone() + &c).unwrap();
            let file = LinesFile::open(on_disk.path()).unwrap();
            let survey = file.survey(&EVERY_KEY).unwrap();
            std::fs::write(&on_disk, later).unwrap();
            assert!(file.pages(&survey, EVERY_KEY)().is_err());
            assert!(file.sort_into(&Overlay::new().unwrap(), &EVERY_KEY).is_err());
        }
    }

    #[test]
    fn the_pages_of_all_lanes_have_each_wanted_key_once() {
        let keys = Vec::from_iter((0..3000).map(|number| format!("m{number:04}")));
        let line =
            |key: &str, length| format!("{{\"key\":\"{key}\",\"value\":\"{}\"}}\n", "v".repeat(length));
        let text =
            String::from_iter(keys.iter().flat_map(|key| [line("z", 0), line(key, 5000), line("a", 0)]));
        let file = file_of(text.as_bytes());
        assert!(file.survey(&EVERY_KEY).unwrap().needs_sorting);
        let survey = file.survey(&KeyRange::new("m", "n")).unwrap();
        assert!(!survey.needs_sorting);
        let mut pages = Vec::new();
        for lane in survey.sizes.divide(survey.range.as_ref().unwrap(), 2) {
            let mut next_page = file.pages(&survey, lane.range);
            pages.extend(std::iter::from_fn(|| next_page().unwrap()));
        }
        assert_eq!(pages.len(), 4);
        assert!(pages.is_sorted_by(|page, next| page.range.end.key() == Some(&next.range.start)));
        assert!(pages.iter().all(|page| page.pairs.iter().all(|pair| page.range.contains(&pair.key))));
        assert!(pages.into_iter().flat_map(|page| page.pairs).map(|pair| pair.key).eq(keys));
    }
}
