//! Each record is compressed by itself, so the restore of one prefix unpacks only the pages that it needs.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use torc_protocol::keys::KeyRange;

use super::frames::check_length;
use crate::copy::{Page, Pair, Tally};

#[derive(Serialize, Deserialize)]
pub enum Packed<T> {
    Plain(Vec<T>),
    /// The items in postcard, which makes `length` bytes, and then in zstd.
    Zstd {
        length: u32,
        bytes: Bytes,
    },
}

impl<T: Serialize + DeserializeOwned> Packed<T> {
    /// `compression` is zstd's level, or 0 for none.
    pub fn new(items: Vec<T>, compression: u8) -> Result<Self> {
        if compression == 0 {
            return Ok(Self::Plain(items));
        }
        let plain = postcard::to_stdvec(&items)?;
        check_length(plain.len())?;
        let bytes = zstd::bulk::compress(&plain, compression.into())?;
        Ok(Self::Zstd { length: plain.len().try_into()?, bytes: bytes.into() })
    }

    pub fn unpack(self) -> Result<Vec<T>> {
        match self {
            Self::Plain(items) => Ok(items),
            Self::Zstd { length, bytes } => {
                let plain = zstd::bulk::decompress(&bytes, length as usize);
                Ok(postcard::from_bytes(&plain.context("a record cannot be unpacked")?)?)
            }
        }
    }
}

pub struct PackedPage {
    pub range: KeyRange,
    pub tally: Tally,
    pub pairs: Packed<Pair>,
}

impl PackedPage {
    pub fn new(Page { range, pairs }: Page, compression: u8) -> Result<Self> {
        Ok(Self { range, tally: Tally::of(&pairs), pairs: Packed::new(pairs, compression)? })
    }

    pub fn unpack(self) -> Result<Page> {
        let (range, pairs) = (self.range, self.pairs.unpack()?);
        let is_in_order = pairs.is_sorted_by(|pair, next| pair.key < next.key);
        let is_inside = pairs.iter().all(|pair| range.contains(&pair.key));
        ensure!(is_in_order && is_inside, "the page of the keys {range:?} has a key out of place");
        Ok(Page { range, pairs })
    }
}
