//! Requests may be compressed with gzip. Answers never are, which every client accepts.

use std::io::Read;

use axum::http::HeaderMap;
use flate2::bufread::MultiGzDecoder;

use super::message::Unreadable;
use crate::memory::Charge;

/// Memory is charged for this much at a time, so a small message cannot unpack into more than its connection may hold.
const STEP_BYTES: u64 = 64 << 10;

/// What a call has said about those of its messages that are flagged as compressed.
#[derive(Clone, Copy)]
pub struct Encoding {
    is_gzip: bool,
}

impl Encoding {
    pub fn of(headers: &HeaderMap) -> Self {
        Self { is_gzip: headers.get("grpc-encoding").is_some_and(|encoding| encoding == "gzip") }
    }

    pub fn unpack(self, packed: &[u8], limit: usize, charge: &mut Charge) -> Result<Vec<u8>, Unreadable> {
        if !self.is_gzip {
            return Err(Unreadable::UnknownEncoding);
        }
        let (mut decoder, mut message) = (MultiGzDecoder::new(packed), Vec::new());
        loop {
            match decoder.by_ref().take(STEP_BYTES).read_to_end(&mut message).map_err(Unreadable::NotGzip)? {
                0 => return Ok(message),
                _ if message.len() > limit => return Err(Unreadable::TooLarge(limit)),
                unpacked => charge.add(unpacked)?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::bufread::GzEncoder;

    use super::*;
    use crate::Budget;

    #[test]
    fn a_message_unpacks_only_within_its_limit_and_its_budget() {
        let (message, mut packed) = (vec![7; 1 << 20], Vec::new());
        GzEncoder::new(&message[..], Compression::fast()).read_to_end(&mut packed).unwrap();
        let unpack = |is_gzip, packed: &[u8], limit, budget| {
            Encoding { is_gzip }.unpack(
                packed,
                limit,
                &mut Budget::of(budget).open_account().charge_nothing(),
            )
        };
        assert_eq!(unpack(true, &packed, 1 << 20, 8 << 20).unwrap(), message);
        assert!(matches!(unpack(true, &packed, (1 << 20) - 1, 8 << 20), Err(Unreadable::TooLarge(_))));
        assert!(matches!(unpack(true, &packed, 1 << 20, 1 << 19), Err(Unreadable::NoRoom(_))));
        assert!(matches!(unpack(true, &packed[..99], 1 << 20, 8 << 20), Err(Unreadable::NotGzip(_))));
        assert!(matches!(unpack(false, &packed, 1 << 20, 8 << 20), Err(Unreadable::UnknownEncoding)));
    }
}
