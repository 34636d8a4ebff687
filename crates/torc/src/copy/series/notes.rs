//! A file of synced notes. Each is a line with two numbers, and ends in a full stop.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub fn add(path: &Path, first: i64, second: i64) -> io::Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    // The note begins a line, since a power cut may have left the last one unfinished.
    file.write_all(format!("\n{first} {second}.").as_bytes())?;
    file.sync_all()?;
    File::open(path.parent().expect("it lies in a folder"))?.sync_all()
}

/// The oldest first.
pub fn read(path: &Path) -> io::Result<Vec<(i64, i64)>> {
    let parse = |line: &str| {
        let (first, second) = line.strip_suffix('.')?.split_once(' ')?;
        Some((first.parse().ok()?, second.parse().ok()?))
    };
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        notes => Ok(String::from_utf8_lossy(&notes?).lines().filter_map(parse).collect()),
    }
}
