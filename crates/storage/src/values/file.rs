//! The files of values. Each is named for the LSN at which its checkpoint began.
//!
//! ```text
//! record   key length: u32  compressed length: u32  key  the value, compressed with LZ4
//! ```
//! The key is that of the row for which the value was written. The value's checksum is in the pointer.

use std::io::{self, ErrorKind, Write};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use fs_err::os::unix::fs::FileExt;
use fs_err::{self as fs, File};
use lz4::block::{CompressionMode, compress_bound, compress_to_buffer, decompress};
use parking_lot::{Mutex, RwLock};
use torc_wal::{Lsn, side_by_side};

use super::ledger::Ledger;
use super::pointer::{Digest, Pointer};
use crate::open_error::OpenError;
use crate::rest::Rests;
use crate::{leftovers, parity};

const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// To read so many bytes in vain costs a disk less than another operation.
const SKIPPED_AT_MOST: u32 = 16 << 10;
const WRITTEN_AT_ONCE: usize = 256 << 10;
/// A file trickles out, so that a sync of the WAL does not queue behind the whole of it.
const SYNCED_AT_ONCE: u64 = 1 << 20;
/// In one load. After half a second the node would take its disk to be behind.
const RESTS_OF_A_COPY: Duration = Duration::from_millis(150);
const COMPRESSION: CompressionMode = CompressionMode::FAST(2);

pub struct ValueFiles {
    folder: PathBuf,
    /// Held by whoever has begun to read since files were last removed.
    readers: Mutex<Arc<RwLock<()>>>,
}

impl ValueFiles {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), readers: Mutex::default() }
    }

    /// No file goes to which `read` may find a pointer.
    pub fn while_kept<T>(&self, read: impl FnOnce() -> T) -> T {
        let latest = self.readers.lock();
        let readers = latest.clone();
        let _reading = readers.read();
        drop(latest);
        read()
    }

    pub fn read(&self, pointer: Pointer) -> Result<Bytes, OpenError> {
        self.value_in(&self.read_at(pointer.file, pointer.offset, pointer.size)?, pointer)
    }

    /// Values that lie close together take one read between them.
    pub fn read_many<T: Copy>(
        &self,
        mut pointers: Vec<(Pointer, T)>,
        mut take: impl FnMut(T, Bytes),
    ) -> Result<(), OpenError> {
        pointers.sort_unstable_by_key(|(pointer, _)| (pointer.file, pointer.offset));
        let are_close = |(one, _): &(Pointer, T), (next, _): &(Pointer, T)| {
            one.file == next.file && next.offset - one.offset <= one.size + SKIPPED_AT_MOST
        };
        let mut rests = Rests(RESTS_OF_A_COPY);
        for run in pointers.chunk_by(are_close) {
            let (first, last) = (run[0].0, run[run.len() - 1].0);
            let records = rests
                .after(|| self.read_at(first.file, first.offset, last.offset - first.offset + last.size))?;
            for &(pointer, tag) in run {
                take(tag, self.value_in(&records[(pointer.offset - first.offset) as usize..], pointer)?);
            }
        }
        Ok(())
    }

    fn read_at(&self, file: Lsn, offset: u32, size: u32) -> Result<Vec<u8>, OpenError> {
        let mut bytes = vec![0; size as usize];
        File::open(self.path(file))
            .and_then(|opened| opened.read_exact_at(&mut bytes, offset.into()))
            .map_err(|error| self.explain(file, error))?;
        Ok(bytes)
    }

    fn value_in(&self, mut record: &[u8], pointer: Pointer) -> Result<Bytes, OpenError> {
        let value = take_record(&mut record)
            .and_then(|(_, compressed)| decompress(compressed, Some(pointer.digest.length as i32)).ok())
            .filter(|value| pointer.digest.is_of(value));
        value.map(Bytes::from).ok_or_else(|| self.damage(pointer.file))
    }

    pub fn read_whole(&self, file: Lsn) -> Result<Vec<u8>, OpenError> {
        fs::read(self.path(file)).map_err(|error| self.explain(file, error))
    }

    /// The file is created with its first value, in place of any that a crash has left.
    pub fn writer(&self, file: Lsn, rests: Rests) -> ValueWriter {
        let path = self.path(file);
        ValueWriter { path, id: file, rests, file: None, buffer: Vec::new(), written: 0, synced: 0 }
    }

    /// The ledger must be durable, and no file may be being written. This waits for those who are reading, but holds nobody up
    /// who begins later. They cannot find these files.
    pub fn discard_unlisted(&self, ledger: &Ledger) {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| file_in_name(entry.file_name().to_str()?));
        let unlisted = Vec::from_iter(files.filter(|&file| !ledger.lists(file)));
        if !unlisted.is_empty() {
            let earlier_readers = mem::take(&mut *self.readers.lock());
            drop(earlier_readers.write());
        }
        unlisted.into_iter().for_each(|file| leftovers::discard(&self.path(file)));
    }

    pub fn check(&self, ledger: &Ledger) -> Result<(), OpenError> {
        for (file, size) in ledger.sizes() {
            if fs::metadata(self.path(file)).map_err(|error| self.explain(file, error))?.len() != size {
                return Err(self.damage(file));
            }
        }
        Ok(())
    }

    /// For a damaged file whose lost values have been listed. Its other ones stay in use.
    pub fn accept_as_it_is(&self, file: Lsn, size: u64) -> io::Result<()> {
        parity::remove_for(&self.path(file));
        let file = File::options().write(true).create(true).truncate(false).open(self.path(file))?;
        if file.metadata()?.len() != size {
            file.set_len(size)?;
        }
        file.sync_all()
    }

    pub fn path(&self, file: Lsn) -> PathBuf {
        self.folder.join(format!("{file:016x}.values"))
    }

    fn explain(&self, file: Lsn, error: io::Error) -> OpenError {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => self.damage(file),
            _ => error.into(),
        }
    }

    fn damage(&self, file: Lsn) -> OpenError {
        OpenError::changed(&self.path(file))
    }
}

fn file_in_name(name: &str) -> Option<Lsn> {
    Lsn::from_str_radix(name.strip_suffix(".values")?, 16).ok()
}

/// The offset, the key and the bytes of each record of a file, as far as they can be told apart.
pub fn records(file: &[u8]) -> impl Iterator<Item = (u32, &[u8], &[u8])> {
    let mut rest = file;
    std::iter::from_fn(move || {
        let offset = file.len() - rest.len();
        let (key, _) = take_record(&mut rest)?;
        Some((offset as u32, key, &file[offset..file.len() - rest.len()]))
    })
}

fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let key_length = bytes.try_get_u32_le().ok()? as usize;
    let compressed_length = bytes.try_get_u32_le().ok()? as usize;
    Some((bytes.split_off(..key_length)?, bytes.split_off(..compressed_length)?))
}

pub struct ValueWriter {
    path: PathBuf,
    id: Lsn,
    /// All that goes into the file shares these.
    pub rests: Rests,
    file: Option<File>,
    buffer: Vec<u8>,
    written: u64,
    synced: u64,
}

impl ValueWriter {
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> io::Result<Pointer> {
        let start = self.buffer.len();
        let value_start = start + HEADER_BYTES + key.len();
        self.buffer.resize(value_start + compress_bound(value.len())?, 0);
        let compressed =
            compress_to_buffer(value, Some(COMPRESSION), false, &mut self.buffer[value_start..])?;
        self.buffer.truncate(value_start + compressed);
        let mut front = &mut self.buffer[start..value_start];
        front.put_u32_le(key.len() as u32);
        front.put_u32_le(compressed as u32);
        front.put_slice(key);
        self.end_record(start, Digest::of(value))
    }

    /// Takes over a record of another file. Its checksum comes along, so damage does not go unnoticed.
    pub fn add_copy(&mut self, record: &[u8], former: Pointer) -> io::Result<Pointer> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(record);
        self.end_record(start, former.digest)
    }

    /// Makes the file durable, and its name.
    pub fn finish(mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.write_out()?;
        }
        let Some(file) = self.file else { return Ok(()) };
        let folder = File::open(self.path.parent().expect("it lies in a folder"))?;
        // Nothing points into the file until both are over, so their order does not matter.
        let (contents, name) = side_by_side(|| file.sync_all(), || folder.sync_all())?;
        contents.and(name)
    }

    fn end_record(&mut self, start: usize, digest: Digest) -> io::Result<Pointer> {
        let offset =
            u32::try_from(self.written + start as u64).expect("a checkpoint is far smaller than 4 GiB");
        let size = (self.buffer.len() - start) as u32;
        if self.buffer.len() >= WRITTEN_AT_ONCE {
            self.write_out()?;
        }
        Ok(Pointer { file: self.id, offset, size, digest })
    }

    fn write_out(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => {
                parity::remove_for(&self.path);
                absent.insert(File::create(&self.path)?)
            }
        };
        file.write_all(&self.buffer)?;
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        if self.written - self.synced >= SYNCED_AT_ONCE {
            self.rests.after(|| file.sync_data())?;
            self.synced = self.written;
        }
        Ok(())
    }
}
