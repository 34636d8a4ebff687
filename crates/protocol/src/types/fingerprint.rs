//! A hash for bytes that clients choose, where equal hashes are taken for equal bytes.
//!
//! XXH3 will not do for that, since its collisions can be written down by hand.

use ring::digest::{SHA256, digest};

pub(crate) fn fingerprint<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("no more is asked for than SHA-256 has")
}
