//! A key, which is a string of bytes that is cheap to clone.
//!
//! One commit decodes, clones and compares its keys hundreds of times. Most keys are short, so those lie in the value
//! itself, where they cost no allocation and no miss of the processor's cache.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use bytes::Bytes;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// With its length and its tag, a short key then fills seven words.
const MAX_INLINE: usize = 54;

#[derive(Clone)]
pub struct Key(Repr);

#[derive(Clone)]
enum Repr {
    Inline { length: u8, bytes: [u8; MAX_INLINE] },
    Shared(Bytes),
}

impl Key {
    /// The empty key, which comes before all others.
    pub const fn new() -> Self {
        Self(Repr::Inline { length: 0, bytes: [0; MAX_INLINE] })
    }

    #[inline]
    pub fn copy_from_slice(key: &[u8]) -> Self {
        if key.len() > MAX_INLINE {
            return Self(Repr::Shared(Bytes::copy_from_slice(key)));
        }
        let mut bytes = [0; MAX_INLINE];
        bytes[..key.len()].copy_from_slice(key);
        Self(Repr::Inline { length: key.len() as u8, bytes })
    }

    pub const fn from_static(key: &'static [u8]) -> Self {
        Self(Repr::Shared(Bytes::from_static(key)))
    }

    /// The key that consists of `stem` and then `suffix`.
    pub fn joined(stem: &[u8], suffix: &[u8]) -> Self {
        let length = stem.len() + suffix.len();
        if length > MAX_INLINE {
            return Self(Repr::Shared([stem, suffix].concat().into()));
        }
        let mut bytes = [0; MAX_INLINE];
        bytes[..stem.len()].copy_from_slice(stem);
        bytes[stem.len()..length].copy_from_slice(suffix);
        Self(Repr::Inline { length: length as u8, bytes })
    }
}

impl Default for Key {
    fn default() -> Self {
        Self::new()
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Repr::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Repr::Shared(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl<Other: AsRef<[u8]> + ?Sized> PartialEq<Other> for Key {
    fn eq(&self, other: &Other) -> bool {
        self[..] == *other.as_ref()
    }
}

impl Eq for Key {}

impl<Other: AsRef<[u8]> + ?Sized> PartialOrd<Other> for Key {
    fn partial_cmp(&self, other: &Other) -> Option<Ordering> {
        Some(self[..].cmp(other.as_ref()))
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

macro_rules! key_from {
    ($($source:ty),*) => {$(
        impl From<$source> for Key {
            fn from(key: $source) -> Self {
                Self::copy_from_slice(key.as_ref())
            }
        }
    )*};
}

key_from!(&[u8], &str, Vec<u8>, String);

/// The key goes on sharing its memory, so that the rows of a page pass from the packet to the client without a copy.
impl From<Bytes> for Key {
    fn from(key: Bytes) -> Self {
        Self(Repr::Shared(key))
    }
}

impl FromIterator<u8> for Key {
    fn from_iter<I: IntoIterator<Item = u8>>(bytes: I) -> Self {
        Self::copy_from_slice(&SmallVec::<[u8; MAX_INLINE]>::from_iter(bytes))
    }
}

impl From<Key> for Bytes {
    fn from(key: Key) -> Self {
        match key.0 {
            Repr::Inline { .. } => Self::copy_from_slice(&key),
            Repr::Shared(bytes) => bytes,
        }
    }
}

impl From<Key> for Vec<u8> {
    fn from(key: Key) -> Self {
        key.to_vec()
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_byte_buf(KeyVisitor)
    }
}

struct KeyVisitor;

impl<'de> Visitor<'de> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the bytes of a key")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Key, E> {
        Ok(Key::copy_from_slice(bytes))
    }

    /// JSON has bytes as a list of numbers.
    fn visit_seq<A: de::SeqAccess<'de>>(self, numbers: A) -> Result<Key, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(numbers))
            .map(|bytes: Vec<u8>| Key::copy_from_slice(&bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_behaves_as_its_bytes_at_every_length() {
        let strings: Vec<Vec<u8>> =
            (0..2 * MAX_INLINE).flat_map(|length| [vec![0; length], vec![7; length]]).collect();
        for one in &strings {
            let key = Key::copy_from_slice(one);
            let encoded = postcard::to_stdvec(&key).unwrap();
            assert_eq!(encoded, postcard::to_stdvec(one).unwrap());
            assert_eq!(postcard::from_bytes::<Key>(&encoded).unwrap(), key);
            let numbers = de::value::SeqDeserializer::<_, de::value::Error>::new(one.iter().copied());
            assert_eq!(Key::deserialize(numbers).unwrap(), key);
            for other in &strings {
                assert_eq!(key.cmp(&Key::copy_from_slice(other)), one.cmp(other));
                assert_eq!(Key::joined(one, other), [&one[..], other].concat());
            }
        }
    }
}
