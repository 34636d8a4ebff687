//! Each file that never changes has a second one beside it, from which any one damaged page in a stripe can be made again.
//!
//! ```text
//! NAME.parity   one record for each stripe of 64 pages of 4 KiB
//! record        the file's length: u64  CRC-32C of each page: 64 × u32  XOR of the pages  checksum of all that: u64
//! ```
//! Nothing rests on parity: a page is written only if it then has its CRC, and every read still checks
//! the file's own checksums.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crc32c::crc32c;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::device_file::{DeviceFile, PAGE_BYTES};

pub const SUFFIX: &str = ".parity";
pub const DRAFT: &str = "PARITY.new";
const PAGES: usize = 64;
pub const STRIPE_BYTES: u64 = (PAGES * PAGE_BYTES) as u64;
const CRCS_AT: usize = size_of::<u64>();
const XOR_AT: usize = CRCS_AT + PAGES * size_of::<u32>();
const CHECKSUM_AT: usize = XOR_AT + PAGE_BYTES;
const RECORD_BYTES: usize = CHECKSUM_AT + size_of::<u64>();

type Record = [u8; RECORD_BYTES];

/// What a check has found, the worst last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    Sound,
    Mended,
    /// The parity is missing, damaged, or of a file that has grown since.
    Unprotected,
    Damaged,
}

pub fn path_for(file: &Path) -> PathBuf {
    let mut path = file.as_os_str().to_owned();
    path.push(SUFFIX);
    path.into()
}

pub fn remove_for(file: &Path) {
    let _ = fs::remove_file(path_for(file));
}

/// It is synced before it gets its name, which counts as protection. Only one thread may do this in a folder at a time.
pub fn write_for(path: &Path, is_late: impl Fn() -> bool) -> io::Result<()> {
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    let draft = path.with_file_name(DRAFT);
    let mut out = BufWriter::new(File::create(&draft)?);
    let mut stripe = Vec::new();
    for number in 0..length.div_ceil(STRIPE_BYTES) {
        if is_late() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        stripe.resize((length - number * STRIPE_BYTES).min(STRIPE_BYTES) as usize, 0);
        file.read_exact_at(&mut stripe, number * STRIPE_BYTES)?;
        out.write_all(&record_of(&stripe, length, number))?;
    }
    out.into_inner()?.sync_data()?;
    fs::rename(draft, path_for(path))
}

/// Earlier releases did not sync parity, so a power cut may have left it empty.
pub fn remove_incomplete(store: &Path) {
    for file in protected_files(store).unwrap_or_default() {
        let Ok(length) = fs::metadata(path_for(&file)).map(|parity| parity.len()) else { continue };
        if fs::metadata(&file).is_ok_and(|it| length < it.len().div_ceil(STRIPE_BYTES) * RECORD_BYTES as u64)
        {
            remove_for(&file);
        }
    }
}

fn record_of(stripe: &[u8], length: u64, number: u64) -> Record {
    let mut record = [0; RECORD_BYTES];
    record[..CRCS_AT].copy_from_slice(&length.to_le_bytes());
    for (index, page) in stripe.chunks(PAGE_BYTES).enumerate() {
        record[CRCS_AT + 4 * index..][..4].copy_from_slice(&crc32c(page).to_le_bytes());
        xor_into(&mut record[XOR_AT..], page);
    }
    let checksum = xxh3_64_with_seed(&record[..CHECKSUM_AT], number);
    record[CHECKSUM_AT..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn xor_into(sum: &mut [u8], page: &[u8]) {
    sum.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
}

fn has_crc(record: &Record, index: usize, page: &[u8]) -> bool {
    record[CRCS_AT + 4 * index..][..4] == crc32c(page).to_le_bytes()
}

/// The record of a stripe, if it is sound, and the file's length.
fn read_record(parity: &File, number: u64) -> Option<(Record, u64)> {
    let mut record = [0; RECORD_BYTES];
    parity.read_exact_at(&mut record, number * RECORD_BYTES as u64).ok()?;
    let length = u64::from_le_bytes(*record.first_chunk().expect("a record begins with the length"));
    let checksum = xxh3_64_with_seed(&record[..CHECKSUM_AT], number);
    (record[CHECKSUM_AT..] == checksum.to_le_bytes()).then_some((record, length))
}

/// Whether the parity shows that these are not the bytes of the whole file.
pub fn contradicts(path: &Path, bytes: &[u8]) -> bool {
    let Ok(parity) = File::open(path_for(path)) else { return false };
    (0..).zip(bytes.chunks(STRIPE_BYTES as usize)).any(|(number, stripe)| {
        read_record(&parity, number).is_some_and(|(record, length)| {
            let mut pages = stripe.chunks(PAGE_BYTES).enumerate();
            length != bytes.len() as u64 || !pages.all(|(index, page)| has_crc(&record, index, page))
        })
    })
}

/// A file that is being checked on its device, stripe by stripe.
pub struct Check {
    pub file: DeviceFile,
    parity: File,
    next_stripe: u64,
    /// As the parity has it.
    length: u64,
}

impl Check {
    /// Gives nothing if the file or its parity cannot be opened.
    pub fn begin(path: &Path) -> Option<Self> {
        let (file, parity) = (DeviceFile::open(path).ok()?, File::open(path_for(path)).ok()?);
        Some(Self { file, parity, next_stripe: 0, length: u64::MAX })
    }

    /// For a file that is under suspicion. The flaw may be only in the kernel's cache, which therefore has to read it anew.
    pub fn whole(path: &Path) -> Finding {
        let Some(mut check) = Self::begin(path) else { return Finding::Unprotected };
        let worst = check.by_ref().map(|(found, _)| found).fold(Finding::Sound, Ord::max);
        if worst <= Finding::Mended {
            check.file.drop_from_cache();
        }
        worst
    }

    fn check(&mut self, number: u64) -> (Finding, u64) {
        let has_grown = |length| self.file.length().is_ok_and(|now| now > length);
        let Some((record, length)) = read_record(&self.parity, number).filter(|it| !has_grown(it.1)) else {
            self.length = 0;
            return (Finding::Unprotected, 0);
        };
        self.length = length;
        let (offset, size) = (number * STRIPE_BYTES, (length - number * STRIPE_BYTES).min(STRIPE_BYTES));
        (self.mend(offset, size as usize, &record), size)
    }

    fn mend(&self, offset: u64, size: usize, record: &Record) -> Finding {
        let (file, offset_of) = (&self.file, |index: usize| offset + (index * PAGE_BYTES) as u64);
        let mut stripe = vec![0; size];
        let is_read = file.read(&mut stripe, offset).is_ok();
        let mut rest = record[XOR_AT..CHECKSUM_AT].to_vec();
        let (mut rewrites, mut unknown) = (Vec::new(), Vec::new());
        for (index, page) in stripe.chunks_mut(PAGE_BYTES).enumerate() {
            if (is_read || file.read(page, offset_of(index)).is_ok()) && has_crc(record, index, page) {
                xor_into(&mut rest, page);
            } else if file.read_cached(page, offset_of(index)).is_ok() && has_crc(record, index, page) {
                xor_into(&mut rest, page);
                rewrites.push((index, &*page));
            } else {
                unknown.push((index, page.len()));
            }
        }
        if let [(index, size)] = unknown[..]
            && has_crc(record, index, &rest[..size])
        {
            rewrites.push((index, &rest[..size]));
            unknown.clear();
        }
        let mut finding = if unknown.is_empty() { Finding::Sound } else { Finding::Damaged };
        for (index, page) in rewrites {
            let (at, path) = (offset_of(index), file.path.display());
            if file.replace_page(page, at).unwrap_or(false) {
                tracing::warn!("mended a damaged page at {at} of {path} from its parity");
                finding = finding.max(Finding::Mended);
            } else {
                finding = Finding::Damaged;
            }
        }
        // It may just have been deleted.
        if finding == Finding::Damaged && !file.path.try_exists().unwrap_or(true) {
            Finding::Sound
        } else {
            finding
        }
    }
}

/// Gives the finding for each stripe, with its size.
impl Iterator for Check {
    type Item = (Finding, u64);

    fn next(&mut self) -> Option<Self::Item> {
        let number = self.next_stripe;
        self.next_stripe += 1;
        (number * STRIPE_BYTES < self.length).then(|| self.check(number))
    }
}

/// The files in `store` that have parity.
pub fn protected_files(store: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(store)? {
        files.extend(
            entry?
                .file_name()
                .to_str()
                .and_then(|name| name.strip_suffix(SUFFIX))
                .map(|name| store.join(name)),
        );
    }
    Ok(files)
}

pub fn is_named_in(complaint: &str, file: &Path) -> bool {
    file.file_name().and_then(|name| name.to_str()).is_some_and(|name| complaint.contains(name))
}

pub fn names_a_file(complaint: &str) -> bool {
    [".sst", ".values"].iter().any(|kind| complaint.contains(kind))
}

/// Checks the files that an error names, or all of RocksDB's if it names none.
pub fn mend_for(store: &Path, complaint: &str) -> io::Result<Vec<Finding>> {
    let mut files = protected_files(store)?;
    let names_any = names_a_file(complaint);
    let is_of_values = |file: &Path| file.extension().is_some_and(|it| it == "values");
    files.retain(|file| {
        file.exists() && if names_any { is_named_in(complaint, file) } else { !is_of_values(file) }
    });
    Ok(files.iter().map(|file| Check::whole(file)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mends_one_page_of_a_stripe_and_leaves_worse_damage_as_it_is() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for length in [1, 100, PAGE_BYTES, STRIPE_BYTES as usize, 2 * STRIPE_BYTES as usize + 5000] {
            let original = Vec::from_iter((0..length).map(|_| fastrand::u8(..)));
            fs::write(&path, &original).unwrap();
            write_for(&path, || false).unwrap();
            assert_eq!(Check::whole(&path), Finding::Sound);
            let after = |edit: &dyn Fn(&mut Vec<u8>)| {
                let mut bytes = original.clone();
                edit(&mut bytes);
                fs::write(&path, &bytes).unwrap();
                let finding = Check::whole(&path);
                assert!(
                    fs::read(&path).unwrap() == *if finding == Finding::Mended { &original } else { &bytes }
                );
                finding
            };
            for place in [0, length / 2, length - 1] {
                assert_eq!(after(&|bytes| bytes[place] ^= 4), Finding::Mended);
            }
            assert_eq!(after(&|bytes| bytes.truncate(length - 1)), Finding::Mended);
            assert_eq!(after(&|bytes| bytes.push(0)), Finding::Unprotected);
            if length > 2 * PAGE_BYTES {
                assert_eq!(
                    after(&|bytes| [0, PAGE_BYTES].iter().for_each(|&at| bytes[at] ^= 1)),
                    Finding::Damaged
                );
            }
        }
    }
}
