//! A backup as a folder, with one file for each range.
//!
//! ```text
//! manifest            which keys of which ring, at what revision, and where the ranges meet
//! range-000000.torc   a backup of the first range, with its pages in key order        (and so on)
//! ```
//!
//! The manifest is written first and never changes. A file gets its name only when it is whole. So the backup is complete
//! when every file is there, whichever machines or runs of the command have made them.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::iter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use torc_protocol::keys::{End, Key, KeyRange};

use super::frames::Frames;
use super::reader::{decode, read_first_line};
use super::{MAGIC, Origin, Reader, Record, VERSION};
use crate::copy::selection::describe;

#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    pub folder: PathBuf,
    pub origin: Origin,
    /// The era in which the revision was chosen.
    pub term: u64,
    pub range: KeyRange,
    pub keeps_leased: bool,
    /// The first key of each range but the first, in order.
    pub borders: Vec<Key>,
}

pub struct RangeFile {
    pub path: PathBuf,
    pub range: KeyRange,
    pub length: u64,
    origin: Origin,
}

impl Manifest {
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("manifest")
    }

    /// Whether the folder is meant to be one backup. Its manifest may be missing even so.
    pub fn is_in(folder: &Path) -> bool {
        Self::path(folder).exists() || file_path(folder, 0).exists()
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = Self::path(folder);
        let read = || {
            let (_, mut frames) = read_first_line(BufReader::new(File::open(&path)?))?;
            let Record::Manifest { origin, term, range, keeps_leased, borders } = decode(&frames.read()?)?
            else {
                bail!("it does not begin as a manifest does");
            };
            ensure!(frames.file.fill_buf()?.is_empty(), "it is damaged: something follows its end");
            let borders = borders.into_iter().map(Key::from).collect();
            let manifest =
                Self { folder: folder.into(), origin, term, range: range.into(), keeps_leased, borders };
            ensure!(manifest.ranges().all(|range| !range.is_empty()), "its ranges are out of order");
            Ok(manifest)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, mut file: impl Write) -> Result<()> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        Frames::new(file, 0).write_record(&Record::Manifest {
            origin: self.origin,
            term: self.term,
            range: (&self.range).into(),
            keeps_leased: self.keeps_leased,
            borders: self.borders.iter().cloned().map(Into::into).collect(),
        })
    }

    /// In key order.
    pub fn ranges(&self) -> impl Iterator<Item = KeyRange> {
        divide(&self.range, &self.borders)
    }

    /// Those that have to do with `wanted`, cut down to that.
    pub fn ranges_in(&self, wanted: &KeyRange) -> Vec<KeyRange> {
        self.ranges().filter(|range| range.overlaps(wanted)).map(|range| range.intersect(wanted)).collect()
    }

    pub fn file_path(&self, index: usize) -> PathBuf {
        file_path(&self.folder, index)
    }

    /// Those that have to do with `wanted`, in key order. It fails if one of them is missing.
    pub fn files(&self, wanted: &KeyRange) -> Result<Vec<RangeFile>> {
        let find = |(index, range): (usize, KeyRange)| {
            let path = self.file_path(index);
            match fs::metadata(&path) {
                Ok(metadata) => Ok(RangeFile { path, range, length: metadata.len(), origin: self.origin }),
                Err(error) if error.kind() == ErrorKind::NotFound => bail!(
                    "{} is missing, which is to have {}; if the backup was cut short, run its command again",
                    path.display(),
                    describe(&range)
                ),
                Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
            }
        };
        self.ranges().enumerate().filter(|(_, range)| range.overlaps(wanted)).map(find).collect()
    }
}

impl RangeFile {
    pub fn open(&self) -> Result<Reader<BufReader<File>>> {
        let reader = Reader::begin(BufReader::new(File::open(&self.path)?))?;
        ensure!(reader.origin == Some(self.origin), "it belongs to another backup than the manifest");
        ensure!(reader.range == self.range, "it has other keys than the manifest says");
        Ok(reader)
    }
}

fn file_path(folder: &Path, index: usize) -> PathBuf {
    folder.join(format!("range-{index:06}.torc"))
}

/// The `borders` must be in order, and lie inside `range`.
pub fn divide<'a>(range: &'a KeyRange, borders: &'a [Key]) -> impl Iterator<Item = KeyRange> {
    let starts = iter::once(&range.start).chain(borders).cloned();
    let ends = borders.iter().cloned().map(End::Before).chain([range.end.clone()]);
    starts.zip(ends).map(|(start, end)| KeyRange { start, end })
}
