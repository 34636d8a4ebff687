//! The readings of the clocks that no file of changes has yet.
//!
//! The next run of a follower that is killed gets the unsaved changes from the ring, but could not read the clocks of the
//! past. So each reading is also noted in the folder, as a line of text.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::copy::archive::ClockReading;

pub struct Readings {
    path: PathBuf,
    unsaved: RefCell<Vec<ClockReading>>,
}

impl Readings {
    /// Begins with those that an earlier run on this ring has left.
    pub fn in_folder(folder: &Path, ring: u64) -> Self {
        let path = folder.join(format!("unsaved-clock-readings-{ring:016x}"));
        let notes = fs::read(&path).unwrap_or_default();
        let unsaved = String::from_utf8_lossy(&notes).lines().filter_map(parse).collect();
        Self { path, unsaved: RefCell::new(unsaved) }
    }

    pub fn add(&self, reading: ClockReading) -> io::Result<()> {
        self.unsaved.borrow_mut().push(reading);
        // The note begins a line, since a power cut may have left the last one unfinished.
        let note = format!("\n{}", line(reading));
        File::options().create(true).append(true).open(&self.path)?.write_all(note.as_bytes())
    }

    pub fn unsaved(&self) -> Vec<ClockReading> {
        self.unsaved.borrow().clone()
    }

    /// For when a file with all of them has got its name.
    pub fn clear(&self) -> io::Result<()> {
        self.unsaved.take();
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

/// The notes are not synced, so each has a checksum.
fn line(ClockReading { revision, unix_micros }: ClockReading) -> String {
    let numbers = format!("{revision} {unix_micros}");
    format!("{numbers} {:016x}", xxh3_64(numbers.as_bytes()))
}

fn parse(text: &str) -> Option<ClockReading> {
    let mut numbers = text.split(' ').map(|number| number.parse().ok());
    let reading = ClockReading { revision: numbers.next()??, unix_micros: numbers.next()?? };
    (line(reading) == text).then_some(reading)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_is_cut_off_spoils_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Readings::in_folder(folder.path(), 1);
        let add = |revision| open().add(ClockReading { revision, unix_micros: 1_000_000_000 }).unwrap();
        add(1);
        add(2);
        let notes = fs::read(&open().path).unwrap();
        fs::write(&open().path, &notes[..notes.len() - 20]).unwrap();
        add(3);
        assert_eq!(Vec::from_iter(open().unsaved().iter().map(|reading| reading.revision)), [1, 3]);
        open().clear().unwrap();
        assert!(open().unsaved().is_empty());
    }
}
