//! The bytes on a connection: the dialler's hello, and then frames in both directions.
//!
//! ```text
//! hello   "torc"  version: u16  listening port: u16  bulk: u8
//! frame   length: u32  that many bytes of one packet, in postcard
//! ```
//! Numbers are big-endian. With the length's top bit set, a frame holds a notice in place of a packet.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::notices::Notice;

const MAGIC: [u8; 4] = *b"torc";
/// Rises whenever the encoding of a packet changes.
const VERSION: u16 = 2;
const HELLO_BYTES: usize = 9;
const LENGTH_BYTES: usize = size_of::<u32>();
const NOTICE_BIT: u32 = 1 << 31;
pub const MAX_PACKET_BYTES: usize = 64 << 20;

pub enum Frame<P> {
    Packet(P),
    Notice(Notice),
}

#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub port: u16,
    pub bulk: bool,
}

impl Hello {
    pub fn encode(self) -> Vec<u8> {
        [&MAGIC[..], &VERSION.to_be_bytes(), &self.port.to_be_bytes(), &[self.bulk.into()]].concat()
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let mut fields = bytes.strip_prefix(&MAGIC).ok_or_else(|| malformed("it is not a torc peer"))?;
        match fields.read_u16().await? {
            VERSION => Ok(Self { port: fields.read_u16().await?, bulk: fields.read_u8().await? != 0 }),
            other => Err(malformed(format!("it speaks wire version {other}, and this node {VERSION}"))),
        }
    }
}

/// Appends one frame, unless the packet is too large for one.
pub fn append_frame(buffer: &mut Vec<u8>, packet: &impl Serialize) -> bool {
    append(buffer, packet, 0)
}

pub fn append_notice(buffer: &mut Vec<u8>, notice: &Notice) {
    append(buffer, notice, NOTICE_BIT);
}

fn append(buffer: &mut Vec<u8>, packet: &impl Serialize, kind: u32) -> bool {
    let start = buffer.len();
    let body = start + LENGTH_BYTES;
    buffer.resize(body, 0);
    postcard::to_io(packet, &mut *buffer).expect("packets are plain data");
    let length = buffer.len() - body;
    if length > MAX_PACKET_BYTES {
        tracing::warn!("dropped a packet of {length} bytes, which no peer would accept");
        buffer.truncate(start);
        return false;
    }
    buffer[start..body].copy_from_slice(&(length as u32 | kind).to_be_bytes());
    true
}

/// Takes the first frame off `bytes`, if all of it has arrived.
pub fn take_frame<P: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<Option<Frame<P>>> {
    let Some((head, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let head = u32::from_be_bytes(*head);
    let length = (head & !NOTICE_BIT) as usize;
    if length > MAX_PACKET_BYTES {
        return Err(malformed(format!("it announced a frame of {length} bytes")));
    }
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *bytes = rest;
    Ok(Some(if head & NOTICE_BIT == 0 { Frame::Packet(decode(body)?) } else { Frame::Notice(decode(body)?) }))
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(body) {
        Ok((content, [])) => Ok(content),
        _ => Err(malformed("it sent a frame that is not a packet")),
    }
}

fn malformed(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}
