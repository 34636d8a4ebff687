//! Encodes a message with postcard, but names a string that it has had before. The messages of a commit have each key several times.
//!
//! ```text
//! string   length  0  its bytes  0
//! repeat   length  the number of the earlier string, from 1
//! ```
//! The zero after a string lets it stand for the end of its key's range too. Only whole strings are matched, and only within
//! one client's transaction, so a packet's length says nothing about what different clients' data have in common.

use std::ops::{Range, RangeInclusive};

use postcard::{Deserializer, Error, Result, de_flavors, ser_flavors};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Strings of other lengths are left as they are. Postcard hands over its numbers in the same way, but even a `u128` is shorter.
const LENGTHS: RangeInclusive<usize> = 20..=512;
/// So are all that follow this many.
const MAX_STRINGS: usize = 32;
const NEW: u8 = 0;

/// Where each string lies, with the zero after it.
type Strings = SmallVec<[Range<usize>; MAX_STRINGS]>;

fn is_numbered(strings: &Strings, length: usize) -> bool {
    LENGTHS.contains(&length) && strings.len() < MAX_STRINGS
}

/// The earlier string, with its zero or without, if either has this length.
fn repeat_of<'a>(bytes: &'a [u8], earlier: &Range<usize>, length: usize) -> Option<&'a [u8]> {
    matches!(earlier.len().checked_sub(length), Some(0 | 1)).then(|| &bytes[earlier.start..][..length])
}

pub(crate) fn encode(message: &impl Serialize, names_repeats: bool, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(message, Writer { out, strings: Strings::new(), names_repeats })
        .expect("messages are plain data")
}

/// Takes one message off the front of `bytes`.
pub(super) fn decode<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let mut deserializer = Deserializer::from_flavor(Reader { bytes, read: 0, strings: Strings::new() });
    let message = T::deserialize(&mut deserializer).ok()?;
    *bytes = deserializer.finalize().ok()?;
    Some(message)
}

struct Writer<'a> {
    out: &'a mut Vec<u8>,
    strings: Strings,
    names_repeats: bool,
}

impl ser_flavors::Flavor for Writer<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<()> {
        self.out.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<()> {
        if is_numbered(&self.strings, bytes.len()) {
            self.write_string(bytes);
        } else {
            self.out.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> Result<()> {
        Ok(())
    }
}

impl Writer<'_> {
    fn write_string(&mut self, string: &[u8]) {
        let Self { out, strings, names_repeats } = self;
        let is_repeat = |earlier| *names_repeats && repeat_of(out, earlier, string.len()) == Some(string);
        if let Some(index) = strings.iter().position(is_repeat) {
            return out.push(index as u8 + 1);
        }
        out.push(NEW);
        strings.push(out.len()..out.len() + string.len() + 1);
        out.extend_from_slice(string);
        out.push(0);
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    read: usize,
    strings: Strings,
}

impl<'a> Reader<'a> {
    #[inline]
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        let taken = self.bytes[self.read..].get(..length).ok_or(Error::DeserializeUnexpectedEnd)?;
        self.read += length;
        Ok(taken)
    }
}

impl<'a> de_flavors::Flavor<'a> for Reader<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> Result<u8> {
        let byte = *self.bytes.get(self.read).ok_or(Error::DeserializeUnexpectedEnd)?;
        self.read += 1;
        Ok(byte)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.bytes.len() - self.read)
    }

    fn try_take_n(&mut self, length: usize) -> Result<&'a [u8]> {
        if !is_numbered(&self.strings, length) {
            return self.take(length);
        }
        match self.pop()? {
            NEW => {
                let string = &self.take(length + 1)?[..length];
                self.strings.push(self.read - length - 1..self.read);
                Ok(string)
            }
            number => (self.strings.get(usize::from(number) - 1))
                .and_then(|earlier| repeat_of(self.bytes, earlier, length))
                .ok_or(Error::DeserializeBadEncoding),
        }
    }

    fn finalize(self) -> Result<&'a [u8]> {
        Ok(&self.bytes[self.read..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Key, KeyRange};

    fn encoded(message: &impl Serialize, names_repeats: bool) -> Vec<u8> {
        let mut out = Vec::new();
        encode(message, names_repeats, &mut out);
        out
    }

    #[test]
    fn any_strings_are_read_as_they_were_written() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut string = |_| {
                let stem = vec![rng.u8(..2); [0, 18, 19, 20, 30, 511, 512][rng.usize(..7)]];
                (Key::from_iter(stem.into_iter().chain((0..rng.usize(..3)).map(|_| rng.u8(..2)))), u128::MAX)
            };
            let message = Vec::from_iter((0..100).map(&mut string));
            let mut out = vec![7];
            for names_repeats in [true, false] {
                encode(&message, names_repeats, &mut out);
            }
            let mut rest = &out[1..];
            assert_eq!([decode(&mut rest), decode(&mut rest)], [Some(message.clone()), Some(message)]);
            assert!(rest.is_empty());
        }
    }

    #[test]
    fn a_key_and_its_range_take_little_more_than_the_key_but_similar_keys_gain_nothing() {
        let key = |last| Key::joined(&[b'k'; 39], &[last]);
        let message = |other| (key(1), KeyRange::single(&key(1)), key(other));
        assert_eq!(encoded(&message(1), true).len(), 43 + 5 + 2);
        assert_eq!(encoded(&message(2), true).len(), 43 + 5 + 43);
        assert_eq!(encoded(&message(1), false).len(), encoded(&message(2), false).len());
    }

    #[test]
    fn a_repeat_of_no_string_or_of_another_length_is_refused() {
        let first = encoded(&Key::from(vec![1; 30]), true);
        for (repeat, is_read) in
            [([30, 1], true), ([31, 1], true), ([32, 1], false), ([29, 1], false), ([30, 2], false)]
        {
            assert_eq!(decode::<(Key, Key)>(&mut &[&first[..], &repeat].concat()[..]).is_some(), is_read);
        }
        assert_eq!(decode::<Key>(&mut &first[..first.len() - 1]), None);
    }
}
