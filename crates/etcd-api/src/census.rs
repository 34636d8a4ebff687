//! Counts a request's parts before it is decoded. An empty operation is two bytes on the wire and some
//! two hundred in memory, so a request that is within the limit on bytes could otherwise take gigabytes.

use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use torc_protocol::api::MAX_OPERATIONS;

use crate::error::{Invalid, Reply};
use crate::memory::Charge;

/// The compares and the two branches, each with all that is nested in it.
const MOST_PARTS: usize = 3 * MAX_OPERATIONS;
/// More than any operation has fields and brackets.
const MARKS_PER_PART: usize = 24;

/// What a part takes once it has been decoded and translated.
const PART_BYTES: usize = 512;
/// Every call has paid for so many.
const FREE_PARTS: usize = 8;

/// Field numbers in `TxnRequest`, and in `RequestOp`.
const COMPARE: u32 = 1;
const SUCCESS: u32 = 2;
const FAILURE: u32 = 3;
const NESTED_TXN: u32 = 4;

/// Refuses a request with more parts than any valid one, and charges for those of any other.
pub fn make_room(parts: usize, charge: &mut Charge) -> Reply<()> {
    if parts > MOST_PARTS {
        return Err(Invalid::TooManyOperations.into());
    }
    if parts > FREE_PARTS {
        charge.add(parts * PART_BYTES)?;
    }
    Ok(())
}

/// Of an encoded `TxnRequest`. It stops counting once there are too many.
pub fn parts_of_txn(message: &[u8]) -> Result<usize, DecodeError> {
    let mut parts = 0;
    let mut unread = vec![(message, Kind::Txn)];
    while let Some((mut rest, kind)) = unread.pop() {
        while !rest.is_empty() {
            match (kind, take_field(&mut rest)?) {
                (Kind::Txn, (COMPARE, _)) => parts += 1,
                (Kind::Txn, (SUCCESS | FAILURE, operation)) => {
                    parts += 1;
                    unread.push((operation, Kind::Operation));
                }
                (Kind::Operation, (NESTED_TXN, txn)) => unread.push((txn, Kind::Txn)),
                _ => {}
            }
            if parts.max(unread.len()) > MOST_PARTS {
                return Ok(MOST_PARTS + 1);
            }
        }
    }
    Ok(parts)
}

#[derive(Clone, Copy)]
enum Kind {
    Txn,
    Operation,
}

/// The number of the first field, and its bytes.
fn take_field<'a>(message: &mut &'a [u8]) -> Result<(u32, &'a [u8]), DecodeError> {
    let (number, wire_type) = decode_key(message)?;
    let start = *message;
    skip_field(wire_type, number, message, DecodeContext::default())?;
    let mut field = &start[..start.len() - message.len()];
    if wire_type == WireType::LengthDelimited {
        decode_varint(&mut field)?;
    }
    Ok((number, field))
}

/// The same for any request in JSON. Keys and values are in base64, which has none of these marks.
/// An operation has two braces, and a compare has one.
pub fn parts_of_json(body: &[u8]) -> usize {
    let count = |mark| body.iter().filter(|&&byte| byte == mark).count();
    let braces = count(b'{');
    (braces / 2).max((braces + count(b',') + count(b'[')) / MARKS_PER_PART)
}
