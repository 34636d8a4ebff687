//! Writes whose values the ring works out from what is stored, so that the client need not read first and compare.

use serde::{Deserialize, Serialize};

use super::keys::{Key, KeyRange, Value};

/// An append may not make a value longer. Every version stores the whole value, so the cost of a list is quadratic.
pub const MAX_APPENDED_BYTES: usize = 64 << 10;
/// What a numbered key adds to its counter's key: a slash, and enough digits for any positive `i64`.
pub const NUMBER_SUFFIX_BYTES: usize = 20;
/// With any padding. It keeps a transaction from going through a large value again and again.
const MAX_NUMBER_BYTES: usize = 64;

/// What an [`Operation::Atomic`](super::api::Operation::Atomic) does to its key. An absent key takes the operand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Atomic {
    Add(i64),
    Min(i64),
    Max(i64),
    Append(Value),
    /// Adds one, and puts this value at the [`numbered_key`] of the sum, which must be absent.
    PutNext(Value),
}

/// Decimal text. White space around it is ignored, since shells and editors add a newline.
pub fn parse_number(text: &[u8]) -> Option<i64> {
    if text.len() > MAX_NUMBER_BYTES {
        return None;
    }
    str::from_utf8(text.trim_ascii()).ok()?.parse().ok()
}

/// The counter lies outside the folder of its keys, so that whoever lists, watches or empties the folder leaves it alone.
pub fn numbered_key(counter: &[u8], number: i64) -> Key {
    assert!(number > 0, "only positive numbers sort as their digits do");
    Key::joined(counter, format!("/{number:0digits$}", digits = NUMBER_SUFFIX_BYTES - 1).as_bytes())
}

/// Contains every [`numbered_key`] of the counter.
pub fn numbered_keys(counter: &[u8]) -> KeyRange {
    KeyRange::single(&numbered_key(counter, 1)).hull(&KeyRange::single(&numbered_key(counter, i64::MAX)))
}
