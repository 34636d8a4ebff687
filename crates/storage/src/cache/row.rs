//! What a cache knows of one row. Of a large value it may have only the head.

use bytes::Bytes;
use torc_protocol::store::{Extent, Head, Miss};

use crate::values::{Digest, Stored};

#[derive(Clone, Debug)]
pub enum Row {
    /// The slot only marks a border: of a known gap, or of a leaf.
    Unknown,
    Absent,
    Present(Bytes),
    /// The engine has this large value, and the row has not changed since the last checkpoint.
    Unread(Box<Digest>),
    Retired(Box<Retired>),
}

/// An old version that has taken over the unread value of a newest one. The engine may not know of the row yet.
#[derive(Clone, Debug)]
pub struct Retired {
    pub from: Vec<u8>,
    pub digest: Digest,
    /// It can be read again, so it need not stay until the checkpoint as the row must.
    pub value: Option<Bytes>,
}

impl Row {
    /// From what the engine has given for this extent.
    pub fn loaded(row: Option<Bytes>, extent: Extent) -> Self {
        match (row, extent) {
            (None, _) => Self::Absent,
            (Some(value), Extent::Whole) => Self::Present(value),
            (Some(row), Extent::Head) => match Stored::decode(&row) {
                Stored::Inline(value) => Self::Present(Bytes::copy_from_slice(value)),
                Stored::Pointer(pointer) => Self::Unread(pointer.digest.into()),
            },
        }
    }

    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Self::Present(value) => Some(value),
            Self::Retired(retired) => retired.value.as_ref(),
            Self::Unknown | Self::Absent | Self::Unread(_) => None,
        }
    }

    fn digest(&self) -> Option<&Digest> {
        match self {
            Self::Unread(digest) => Some(digest),
            Self::Retired(retired) => Some(&retired.digest),
            Self::Unknown | Self::Absent | Self::Present(_) => None,
        }
    }

    /// The value or its head, if the row exists and that much of it is here.
    pub fn bytes_for(&self, extent: Extent) -> Option<&[u8]> {
        let head = || Some(&self.digest().filter(|_| extent == Extent::Head)?.head[..]);
        self.value().map(|value| &value[..]).or_else(head)
    }

    pub fn head(&self) -> Option<Head> {
        let of = |it: &Digest| Head { bytes: Bytes::copy_from_slice(&it.head), length: it.length as usize };
        self.value().cloned().map(Head::whole).or_else(|| self.digest().map(of))
    }

    /// How to load its value, if the engine cannot simply be asked for `key`.
    pub fn miss_of_retired(&self, key: &[u8]) -> Option<Miss> {
        let Self::Retired(retired) = self else { return None };
        let Retired { from, digest, value } = &**retired;
        value.is_none().then(|| Miss::Retired {
            key: key.to_vec(),
            from: from.clone(),
            checksum: digest.checksum,
        })
    }

    /// What it takes beside its slot.
    pub fn memory(&self) -> usize {
        match self {
            Self::Unknown | Self::Absent => 0,
            Self::Present(value) => value.len(),
            Self::Unread(_) => size_of::<Digest>(),
            Self::Retired(retired) => {
                size_of::<Retired>() + retired.from.len() + retired.value.as_ref().map_or(0, Bytes::len)
            }
        }
    }

    /// Takes the engine's word, unless it knows better.
    pub fn learn(&mut self, loaded: Self) {
        match (self, loaded) {
            (row @ Self::Unknown, loaded) | (row @ Self::Unread(_), loaded @ Self::Present(_)) => {
                *row = loaded
            }
            (Self::Retired(retired), Self::Present(value)) if retired.digest.is_of(&value) => {
                retired.value = Some(value);
            }
            _ => {}
        }
    }
}
