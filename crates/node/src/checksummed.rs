//! The encoding of the small files that a node keeps beside its store. A damaged one reads as none.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub fn encode(contents: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(contents).expect("it is plain data");
    [&checksum(&body)[..], &body].concat()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (_, body) = bytes.split_first_chunk().filter(|(sum, body)| **sum == checksum(body))?;
    postcard::from_bytes(body).ok()
}

fn checksum(body: &[u8]) -> [u8; 8] {
    xxh3_64(body).to_le_bytes()
}
