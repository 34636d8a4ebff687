//! Values that do not compress, so that a test knows how much room they take.

use bytes::Bytes;

/// None of the bytes is zero, which tells them from padding.
pub fn noise(seed: u64, length: usize) -> Bytes {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..length).map(|_| rng.u8(1..)).collect()
}
