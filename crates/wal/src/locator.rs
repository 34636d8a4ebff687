//! Finds a flipped bit in a frame. It only suggests a place, and the frame's checksum decides.
//!
//! ```text
//! locator   XOR of all words of 8 bytes: u64  XOR of the numbers of those with an odd count of ones: u32
//! ```

pub const LOCATOR_BYTES: usize = 12;
const WORD_BYTES: usize = size_of::<u64>();

pub fn locator_of(bytes: &[u8]) -> [u8; LOCATOR_BYTES] {
    let (words, rest) = bytes.as_chunks::<WORD_BYTES>();
    let mut last = [0; WORD_BYTES];
    last[..rest.len()].copy_from_slice(rest);
    let (mut bits, mut place) = (0, 0_u32);
    for (number, word) in (0..).zip(words.iter().chain([&last])) {
        let word = u64::from_le_bytes(*word);
        bits ^= word;
        place ^= number * (word.count_ones() & 1);
    }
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
