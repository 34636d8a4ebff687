//! RocksDB's list of its files. It forgives a last record that is cut short, but not one that lost power has left in part
//! as zeros or rubbish, so such an end has to be cut off for it. The options make RocksDB write a new manifest for each
//! change, but it allows itself some appends even so, as when it creates the tables.
//!
//! ```text
//! block     32 KiB of fragments, padded where no header fits
//! fragment  masked CRC-32C of the rest: u32  length: u16  kind: u8  a record, or a part of one
//! ```

use std::io;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::FileExt;
use fs_err::{self as fs, File};

use crate::open_error::OpenError;
use crate::parity::Check;
use crate::small_files::{is_one_bit_from, write_in_place};

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
const WHOLE_RECORD: u8 = 1;
const LAST_PART: u8 = 4;
/// A copy of `CURRENT`, to which the next start goes back.
pub const PINNED: &str = "PINNED";
pub const PINNED_DRAFT: &str = "PINNED.draft";

/// Until [`unpin`], a restart finds the engine as it is now. RocksDB must not delete files meanwhile.
pub fn pin(store: &Path) -> io::Result<()> {
    let draft = store.join(PINNED_DRAFT);
    fs::write(&draft, fs::read(store.join("CURRENT"))?)?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, store.join(PINNED))?;
    File::open(store)?.sync_all()
}

pub fn unpin(store: &Path) -> io::Result<()> {
    fs::remove_file(store.join(PINNED))?;
    File::open(store)?.sync_all()
}

pub fn is_pinned(store: &Path) -> io::Result<bool> {
    store.join(PINNED).try_exists()
}

pub fn return_to_pinned(store: &Path) -> io::Result<()> {
    if is_pinned(store)? {
        fs::rename(store.join(PINNED), store.join("CURRENT"))?;
        File::open(store)?.sync_all()?;
    }
    Ok(())
}

fn current(store: &Path) -> io::Result<PathBuf> {
    Ok(store.join(String::from_utf8_lossy(&fs::read(store.join("CURRENT"))?).trim_end()))
}

pub fn sync(store: &Path) -> io::Result<()> {
    File::open(current(store)?)?.sync_data()
}

/// Must come before RocksDB reads the manifest, since some flaws make it loop for ever. Afterwards the manifest is sound, or
/// its last record is merely cut short.
pub fn mend_or_refuse(store: &Path, is_harmless: impl FnOnce() -> bool) -> Result<(), OpenError> {
    // RocksDB says what is wrong with a file that is missing or cannot be read.
    let Ok(path) = current(store) else { return Ok(()) };
    if fs::read(&path).is_ok_and(|bytes| sound_lengths(&bytes).0 == bytes.len()) {
        return Ok(());
    }
    Check::whole(&path);
    let Ok(mut bytes) = fs::read(&path) else { return Ok(()) };
    if let Some(at) = unflip(&mut bytes) {
        let manifest = File::options().write(true).open(&path)?;
        manifest.write_all_at(&bytes[at..=at], at as u64)?;
        manifest.sync_data()?;
        tracing::warn!("mended a flipped bit in {}", path.display());
    }
    if is_cut_short(bytes.get(sound_lengths(&bytes).1..).unwrap_or_default())
        || cut_at_flaw(store, is_harmless)?
    {
        return Ok(());
    }
    Err(OpenError::Unsalvageable(format!("{} is damaged beyond its parity", path.display())))
}

/// A fresh manifest has no parity yet, but the checksum of its first unsound fragment can show which single bit has flipped.
/// Gives the place of the byte that it has mended.
fn unflip(bytes: &mut [u8]) -> Option<usize> {
    let start = sound_lengths(bytes).1;
    let rest = bytes.get_mut(start..)?;
    let &[.., low, high, _] = rest.first_chunk::<HEADER_BYTES>()?;
    for bit in 0..8 * size_of_fragment(low, high).min(rest.len()).min(BLOCK_BYTES) {
        rest[bit / 8] ^= 1 << (bit % 8);
        if fragment(rest).is_some() {
            return Some(start + bit / 8);
        }
        rest[bit / 8] ^= 1 << (bit % 8);
    }
    None
}

fn is_cut_short(fragment: &[u8]) -> bool {
    let Some(&[.., low, high, kind]) = fragment.first_chunk::<HEADER_BYTES>() else { return true };
    (WHOLE_RECORD..=LAST_PART).contains(&kind) && fragment.len() < size_of_fragment(low, high)
}

fn size_of_fragment(low: u8, high: u8) -> usize {
    HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]))
}

/// Cuts the manifest off at its first flaw, if it has one and `is_harmless` approves of the store that this leaves.
fn cut_at_flaw(store: &Path, is_harmless: impl FnOnce() -> bool) -> io::Result<bool> {
    let path = current(store)?;
    let Ok(bytes) = fs::read(&path) else { return Ok(false) };
    let (sound, _) = sound_lengths(&bytes);
    if sound == bytes.len() {
        return Ok(false);
    }
    let manifest = File::options().write(true).open(path)?;
    manifest.set_len(sound as u64)?;
    let stays_cut = is_harmless();
    if stays_cut {
        tracing::warn!("dropped the torn end of the engine's manifest");
    } else {
        manifest.write_all_at(&bytes[sound..], sound as u64)?;
    }
    manifest.sync_all()?;
    Ok(stays_cut)
}

/// Has `CURRENT` name a manifest again, if it is a flipped bit away from just one, or if its sector has been given up and there
/// is only one. Returns whether it has.
pub fn mend_current(store: &Path) -> io::Result<bool> {
    let names =
        fs::read_dir(store)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned() + "\n"));
    let mut manifests = names.collect::<io::Result<Vec<_>>>()?;
    manifests.retain(|name| name.starts_with("MANIFEST-") && !name.contains('.'));
    let named = fs::read(store.join("CURRENT")).unwrap_or_default();
    let is_blank = |name: &str| named == vec![0; name.len()];
    manifests.retain(|name| name.as_bytes() == named || is_one_bit_from(name, &named) || is_blank(name));
    match &manifests[..] {
        [only] if only.as_bytes() != named => write_in_place(&store.join("CURRENT"), only).map(|()| true),
        _ => Ok(false),
    }
}

/// Where the last record before any flaw ends, and where the last fragment does.
fn sound_lengths(bytes: &[u8]) -> (usize, usize) {
    let mut at = 0;
    let mut sound = 0;
    while let Some((kind, size)) = bytes.get(at..).and_then(fragment) {
        at += size;
        if matches!(kind, WHOLE_RECORD | LAST_PART) {
            sound = at;
        }
        if at % BLOCK_BYTES + HEADER_BYTES > BLOCK_BYTES {
            at = at.next_multiple_of(BLOCK_BYTES);
        }
    }
    (sound, at)
}

/// The kind and the size of the fragment that `bytes` begin with, if it is sound.
fn fragment(bytes: &[u8]) -> Option<(u8, usize)> {
    let (checksum, &[low, high, kind, ..]) = bytes.split_first_chunk()? else { return None };
    let size = size_of_fragment(low, high);
    let masked =
        crc32c::crc32c(bytes.get(HEADER_BYTES - 1..size)?).rotate_right(15).wrapping_add(0xa282_ead8);
    (masked == u32::from_le_bytes(*checksum)).then_some((kind, size))
}
