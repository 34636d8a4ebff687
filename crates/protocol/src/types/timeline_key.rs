//! The key of a row in a table that is ordered by time: a bucket of about a second, the escaped key, and the timestamp.

use super::keys::{Key, KeyRange};
use super::time::Timestamp;

pub(crate) const BUCKET_BITS: u32 = 20;
pub(crate) const TERMINATOR: [u8; 2] = [0, 0];

pub(crate) fn bucket_of(at: Timestamp) -> u64 {
    at.0 >> BUCKET_BITS
}

pub(crate) fn timeline_key(key: &[u8], at: Timestamp) -> Vec<u8> {
    let mut out = escape(bucket_of(at), key);
    out.extend(at.0.to_be_bytes());
    out
}

/// Where the rows of `range` begin and end in a bucket.
pub(crate) fn run_of(range: &KeyRange, bucket: u64) -> (Vec<u8>, Vec<u8>) {
    let border = |key: &Key| escape(bucket, key);
    (border(&range.start), range.end.key().map_or_else(|| (bucket + 1).to_be_bytes().into(), border))
}

/// Keeps the order of keys whatever follows them: a zero byte becomes `0 1`, and `0 0` ends the key.
fn escape(bucket: u64, key: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(key.len() + 32);
    out.extend(bucket.to_be_bytes());
    for run in key.split_inclusive(|&byte| byte == 0) {
        out.extend_from_slice(run);
        if run.ends_with(&[0]) {
            out.push(1);
        }
    }
    out.extend(TERMINATOR);
    out
}
