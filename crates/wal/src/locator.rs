//! Finds a flipped bit in a frame. It only suggests a place, and the frame's checksum decides.
//!
//! ```text
//! locator   XOR of all words of 8 bytes: u64  XOR of the numbers of those with an odd count of ones: u32
//! ```

use std::ops::BitXor;

pub const LOCATOR_BYTES: usize = 12;
const WORD_BYTES: usize = size_of::<u64>();
const COLUMNS: usize = 16;
const ROW_BYTES: usize = COLUMNS * WORD_BYTES;

pub fn locator_of(bytes: &[u8]) -> [u8; LOCATOR_BYTES] {
    let (rows, rest) = bytes.as_chunks::<ROW_BYTES>();
    let mut last = [0; ROW_BYTES];
    last[..rest.len()].copy_from_slice(rest);
    // The high bits of a word's number are those of its row, and the low ones those of its column. So ones need only be counted
    // in the XOR of each row and each column.
    let (mut columns, mut place) = ([0; COLUMNS], 0_u32);
    for (first, row) in (0..).step_by(COLUMNS).zip(rows.iter().chain([&last])) {
        let words: [u64; COLUMNS] = std::array::from_fn(|at| u64::from_le_bytes(row.as_chunks().0[at]));
        columns = std::array::from_fn(|at| columns[at] ^ words[at]);
        place ^= first * (words.into_iter().fold(0_u64, BitXor::bitxor).count_ones() & 1);
    }
    (0..).zip(columns).for_each(|(number, column): (u32, u64)| place ^= number * (column.count_ones() & 1));
    let bits: u64 = columns.into_iter().fold(0, BitXor::bitxor);
    let mut locator = [0; LOCATOR_BYTES];
    locator[..WORD_BYTES].copy_from_slice(&bits.to_le_bytes());
    locator[WORD_BYTES..].copy_from_slice(&place.to_le_bytes());
    locator
}

/// Undoes the flip of one bit of `bytes`, if that is why their locator is no longer the `stored` one.
pub fn unflip(bytes: &mut [u8], stored: &[u8]) {
    let computed = locator_of(bytes);
    let difference: [u8; LOCATOR_BYTES] = std::array::from_fn(|at| computed[at] ^ stored[at]);
    let (bits, place) = difference.split_at(WORD_BYTES);
    let place = u32::from_le_bytes(place.try_into().expect("a locator ends with four bytes")) as usize;
    bytes.iter_mut().skip(place * WORD_BYTES).zip(bits).for_each(|(byte, bits)| *byte ^= bits);
}
