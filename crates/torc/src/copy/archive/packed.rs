//! Each record is compressed by itself, so the restore of one prefix unpacks only the pages that it needs.

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frames::MAX_FRAME_BYTES;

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
        let bytes = zstd::bulk::compress(&plain, compression.into())?;
        Ok(Self::Zstd { length: plain.len().try_into()?, bytes: bytes.into() })
    }

    pub fn unpack(self) -> Result<Vec<T>> {
        match self {
            Self::Plain(items) => Ok(items),
            Self::Zstd { length, bytes } => {
                let plain = zstd::bulk::decompress(&bytes, MAX_FRAME_BYTES.min(length as usize));
                Ok(postcard::from_bytes(&plain.context("a record cannot be unpacked")?)?)
            }
        }
    }
}
