//! zstd frames for rows of many clients.
//!
//! Encryption hides no length. So if such rows were compressed for TLS, an eavesdropper who can write a key could test its
//! guesses at the others.

use std::io;

use zstd::bulk::Compressor;

const BLOCK_BYTES: usize = 128 << 10;
/// The magic number, no optional field, and a window of one block.
const FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 7 << 3];

/// For an encrypted connection, the frame's length depends only on that of `bytes`.
pub fn frame(bytes: &[u8], level: i32, is_encrypted: bool) -> io::Result<Vec<u8>> {
    if is_encrypted {
        return Ok(of_raw_blocks(bytes));
    }
    let mut compressor = Compressor::new(level)?;
    compressor.include_checksum(true)?;
    compressor.compress(bytes)
}

/// The library has no level at which it leaves repeats alone.
fn of_raw_blocks(bytes: &[u8]) -> Vec<u8> {
    let mut frame = Vec::from(FRAME_HEADER);
    frame.reserve_exact(bytes.len() + 3 * (bytes.len().div_ceil(BLOCK_BYTES) + 1));
    for block in bytes.chunks(BLOCK_BYTES).chain([&[][..]]) {
        let is_last = block.is_empty();
        frame.extend_from_slice(&((block.len() as u32) << 3 | u32::from(is_last)).to_le_bytes()[..3]);
        frame.extend_from_slice(block);
    }
    frame
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_for_tls_is_read_like_any_other_and_is_no_shorter_for_repeats() {
        for length in [0, 1, BLOCK_BYTES, 4 * BLOCK_BYTES + 1] {
            let bytes = vec![7; length];
            let frame = frame(&bytes, 1, true).unwrap();
            assert!((length..=zstd::zstd_safe::compress_bound(length)).contains(&frame.len()));
            assert_eq!(zstd::bulk::decompress(&frame, length).unwrap(), bytes);
        }
    }
}
