//! Reads and writes a file as its device has it.
//!
//! The kernel's cache hides damage under the pages that it holds, and fails a whole group of pages if one is bad. To write a
//! part of a page it first reads the rest, so such a write cannot replace a bad sector.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::libc::O_DIRECT;

pub const PAGE_BYTES: usize = 4 << 10;
/// The least that a disk can lose.
const SECTOR_BYTES: usize = 512;
/// A weak sector can sometimes be read after all.
const TRIES: usize = 3;

pub struct DeviceFile {
    pub path: PathBuf,
    cached: File,
    /// Some file systems have no direct I/O.
    direct: Option<File>,
}

impl DeviceFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let cached = File::open(path)?;
        _ = posix_fadvise(&cached, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
        let direct = unless_unsupported(File::options().read(true).custom_flags(O_DIRECT).open(path))?;
        Ok(Self { path: path.to_owned(), cached, direct })
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    /// `offset` is that of a page.
    pub fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match self.read_directly(bytes, offset, PAGE_BYTES)? {
            Some(()) => Ok(()),
            None => self.read_cached(bytes, offset),
        }
    }

    /// The kernel may still have a page that the device has lost.
    pub fn read_cached(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.cached.read_exact_at(bytes, offset)
    }

    /// Gives all that can be had of a page which the device cannot read, with zeros for the rest. Returns whether that is all of it.
    pub fn read_remains(&self, page: &mut [u8], offset: u64) -> bool {
        if self.read_cached(page, offset).is_ok() {
            return true;
        }
        let mut is_whole = true;
        for (at, sector) in (offset..).step_by(SECTOR_BYTES).zip(page.chunks_mut(SECTOR_BYTES)) {
            if !(0..TRIES).any(|_| matches!(self.read_directly(sector, at, SECTOR_BYTES), Ok(Some(())))) {
                sector.fill(0);
                is_whole = false;
            }
        }
        is_whole
    }

    fn read_directly(&self, bytes: &mut [u8], offset: u64, unit: usize) -> io::Result<Option<()>> {
        let Some(direct) = &self.direct else { return Ok(None) };
        with_aligned(bytes.len().next_multiple_of(unit), |buffer| {
            let mut length = 0;
            while length < bytes.len() {
                match unless_unsupported(direct.read_at(&mut buffer[length..], offset + length as u64))? {
                    None => return Ok(None),
                    Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
                    Some(more) => length += more,
                }
            }
            bytes.copy_from_slice(&buffer[..bytes.len()]);
            Ok(Some(()))
        })
    }

    /// A short page is the last. Returns whether the device gives it back, as one without spare sectors does not.
    pub fn replace_page(&self, page: &[u8], offset: u64) -> io::Result<bool> {
        let write_in_place = || {
            let file = File::options().write(true).open(&self.path)?;
            file.write_all_at(page, offset)?;
            file.sync_data()?;
            let mut stored = vec![0; page.len()];
            self.read(&mut stored, offset).map(|()| stored == page)
        };
        if page.len() < PAGE_BYTES {
            match write_in_place() {
                Err(error) if is_bad_sector(&error) => {}
                outcome => return outcome,
            }
        }
        self.replace_whole_page(page, offset)
    }

    /// A crash may leave zeros after a short page, and the table is then lost. So this is only for one that cannot be read.
    fn replace_whole_page(&self, page: &[u8], offset: u64) -> io::Result<bool> {
        let write = |flags| {
            let file = File::options().write(true).custom_flags(flags).open(&self.path)?;
            with_aligned(PAGE_BYTES, |buffer| {
                buffer[..page.len()].copy_from_slice(page);
                file.write_all_at(buffer, offset)
            })?;
            Ok(file)
        };
        let file = unless_unsupported(write(O_DIRECT))?.map_or_else(|| write(0), Ok)?;
        let mut stored = vec![0; page.len()];
        let read_back = self.read(&mut stored, offset);
        let cut = if page.len() < PAGE_BYTES { file.set_len(offset + page.len() as u64) } else { Ok(()) };
        match read_back {
            Err(error) if is_bad_sector(&error) => Ok(false),
            read_back => read_back.and(cut).and_then(|()| file.sync_data()).map(|()| stored == page),
        }
    }

    /// The next reads get what the device has.
    pub fn drop_from_cache(&self) {
        _ = posix_fadvise(&self.cached, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }
}

/// A disk that is away as a whole gives the same error. Only its text outlasts RocksDB, or the addition of a file's name.
pub fn is_bad_sector(error: &impl ToString) -> bool {
    error.to_string().contains("Input/output error")
}

/// The file system has no direct I/O, or wants larger blocks for it.
fn unless_unsupported<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(None),
        result => result.map(Some),
    }
}

fn with_aligned<T>(size: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = vec![0; size + PAGE_BYTES];
    let start = buffer.as_ptr().align_offset(PAGE_BYTES);
    work(&mut buffer[start..][..size])
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use nix::fcntl::{FcntlArg, SealFlag, fcntl};
    use nix::sys::memfd::{MFdFlags, memfd_create};

    use super::*;

    #[test]
    fn a_readable_last_page_is_replaced_without_ever_lengthening_the_file() {
        let file = File::from(memfd_create("table", MFdFlags::MFD_ALLOW_SEALING).unwrap());
        file.set_len(100).unwrap();
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_GROW)).unwrap();
        let table = DeviceFile::open(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd()))).unwrap();
        assert!(table.replace_page(&[1; 100], 0).unwrap());
    }
}
