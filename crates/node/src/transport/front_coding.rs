//! Leaves out of a small frame the bytes with which the one before it began too.
//!
//! Between two nodes those name the ring, the era, both ends and the sequencer, and are nearly half of a typical packet.
//! This comes after the outbox, since a frame may refer only to one that has really been written.

use torc_protocol::packing::PACKET_HEAD_BYTES;

/// The start of the last frame in one direction of a connection.
pub struct FrontCoding([u8; PACKET_HEAD_BYTES]);

impl Default for FrontCoding {
    fn default() -> Self {
        Self([0; _])
    }
}

impl FrontCoding {
    /// How many bytes `body` begins with that the other side knows already.
    pub fn count_shared(&self, body: &[u8]) -> usize {
        self.0.iter().zip(body).take_while(|(known, byte)| known == byte).count()
    }

    /// The body for a count of shared bytes that is followed by the rest. Returns nothing if that is malformed.
    pub fn expand(&self, shortened: &[u8]) -> Option<Vec<u8>> {
        let (&shared, rest) = shortened.split_first()?;
        Some([self.0.get(..shared.into())?, rest].concat())
    }

    /// Both sides call this with the whole body of every frame.
    pub fn remember(&mut self, body: &[u8]) {
        let length = body.len().min(PACKET_HEAD_BYTES);
        self.0[..length].copy_from_slice(&body[..length]);
    }
}
