//! Every change is first appended here, and this is all that a sync waits for.
//!
//! The log is a chain of files, each named for the position at which it begins. A file is synced whole
//! before the next one exists.
//!
//! ```text
//! frame   checksum: u64  length: u32  the entries of one batch
//! entry   action: u8  table: u8  key length: u32  operand length: u32  key  operand
//! ```
//! Numbers are little-endian. A checksum covers the rest of its frame, and the frame's position.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use strum::{FromRepr, VariantArray};
use torc_protocol::store::Table;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blocks::Blocks;

const SPARE: &str = "changes.spare";
const CHECKSUM_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = CHECKSUM_BYTES + size_of::<u32>();

/// Counts the bytes ever logged.
pub type Position = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum Action {
    Put,
    /// A put where there was no row. If the row is deleted soon, the engine need never hear of it.
    Create,
    Delete,
    /// Up to the operand.
    DeleteRange,
    DeleteOnward,
    /// The next entry is a put, whose value goes on with a [`Quote`](crate::quotes::Quote) from this row.
    Quote,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub action: Action,
    pub table: Table,
    pub key: &'a [u8],
    pub operand: &'a [u8],
}

/// Frames that have yet to be written, and still lack their checksums.
#[derive(Default)]
pub struct Draft {
    frames: Vec<u8>,
    /// The whole value of each put that quotes.
    pub values: Vec<Bytes>,
}

impl Draft {
    pub fn shrink(&mut self) {
        self.frames.shrink_to_fit();
    }

    /// Adds a frame with the entries that `fill` adds, and returns its size.
    pub fn frame(&mut self, fill: impl FnOnce(&mut Self)) -> usize {
        let start = self.frames.len();
        self.frames.put_bytes(0, HEADER_BYTES);
        fill(self);
        let frame = &mut self.frames[start..];
        let length = u32::try_from(frame.len() - HEADER_BYTES).expect("a batch is far smaller than 4 GiB");
        frame[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        frame.len()
    }

    pub fn add(&mut self, Entry { action, table, key, operand }: Entry) {
        self.frames.put_slice(&[action as u8, table as u8]);
        self.frames.put_u32_le(key.len() as u32);
        self.frames.put_u32_le(operand.len() as u32);
        self.frames.put_slice(key);
        self.frames.put_slice(operand);
    }
}

/// The newest file of the log.
pub struct Appender {
    pub file: Blocks,
    pub start: Position,
    pub end: Position,
    /// Those of all its drafts.
    pub values: Vec<Bytes>,
}

impl Appender {
    pub fn create(folder: &Path, start: Position) -> io::Result<Self> {
        // Writing over an old file spares each sync the file system's own records.
        let is_recycled = fs::rename(folder.join(SPARE), path(folder, start)).is_ok();
        let file =
            File::options().write(true).create(true).truncate(!is_recycled).open(path(folder, start))?;
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        Ok(Self { file: Blocks::new(file)?, start, end: start, values: Vec::new() })
    }

    /// Leaves the draft empty.
    pub fn append(&mut self, Draft { frames, values }: &mut Draft) -> io::Result<()> {
        self.values.append(values);
        let mut rest = &mut frames[..];
        while let Some(size) = frame_size(rest) {
            let frame = rest.split_off_mut(..size).expect("frames are whole");
            let checksum = checksum(frame, self.end);
            frame[..CHECKSUM_BYTES].copy_from_slice(&checksum);
            self.end += size as u64;
        }
        self.file.append(frames)?;
        frames.clear();
        frames.shrink_to(1 << 20);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

/// One file of the log, up to its first flaw.
#[derive(Default)]
pub struct Volume {
    bytes: Vec<u8>,
    pub end: Position,
    /// Where the file ends, if that is within a frame.
    pub cut_at: Option<Position>,
}

impl Volume {
    pub fn read(folder: &Path, start: Position) -> io::Result<Self> {
        Self::default().replace(folder, start)
    }

    /// Reads a file into the memory of the last one. Fresh pages cost more than all the rest of a fold.
    pub fn replace(self, folder: &Path, start: Position) -> io::Result<Self> {
        let (mut bytes, mut sound) = (self.bytes, 0);
        let mut file = File::open(path(folder, start))?;
        bytes.clear();
        bytes.reserve_exact((file.metadata()?.len() as usize).next_multiple_of(8 << 20));
        file.read_to_end(&mut bytes)?;
        let is_sound = |frame: &&[u8], at| frame.starts_with(&checksum(frame, start + at as u64));
        let frame_at = |at| bytes[at..].get(..frame_size(&bytes[at..])?);
        while let Some(frame) = frame_at(sound).filter(|frame| is_sound(frame, sound)) {
            sound += frame.len();
        }
        let cut_at = (sound < bytes.len() && frame_at(sound).is_none()).then_some(start + bytes.len() as u64);
        bytes.truncate(sound);
        Ok(Self { bytes, end: start + sound as u64, cut_at })
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.bytes[..];
        let frames = std::iter::from_fn(move || rest.split_off(..frame_size(rest)?));
        frames.flat_map(|frame| {
            let mut rest = &frame[HEADER_BYTES..];
            std::iter::from_fn(move || {
                (!rest.is_empty()).then(|| take_entry(&mut rest).expect("its checksum held"))
            })
        })
    }
}

pub fn path(folder: &Path, start: Position) -> PathBuf {
    folder.join(format!("changes-{start:016x}.log"))
}

/// Keeps a folded file to be written over. Its frames fit no later position.
pub fn recycle(folder: &Path, start: Position) -> io::Result<()> {
    fs::rename(path(folder, start), folder.join(SPARE))
}

/// Where each file begins, in order.
pub fn starts(folder: &Path) -> io::Result<Vec<Position>> {
    let start =
        |name: &str| Position::from_str_radix(name.strip_prefix("changes-")?.strip_suffix(".log")?, 16).ok();
    let mut starts = Vec::new();
    for entry in fs::read_dir(folder)? {
        starts.extend(entry?.file_name().to_str().and_then(start));
    }
    starts.sort();
    Ok(starts)
}

fn frame_size(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + bytes.get(CHECKSUM_BYTES..HEADER_BYTES)?.get_u32_le() as usize)
}

fn checksum(frame: &[u8], at: Position) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(&frame[CHECKSUM_BYTES..], at).to_le_bytes()
}

fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
    let (action, table) =
        (Action::from_repr(bytes.get_u8())?, *Table::VARIANTS.get(usize::from(bytes.get_u8()))?);
    let (key, operand) = (bytes.get_u32_le() as usize, bytes.get_u32_le() as usize);
    Some(Entry { action, table, key: bytes.split_off(..key)?, operand: bytes.split_off(..operand)? })
}
