//! Counts a request's parts before it is decoded. An empty operation is two bytes on the wire and some
//! two hundred in memory, so a request that is within the limit on bytes could otherwise take gigabytes.

use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use torc_protocol::api::MAX_OPERATIONS;

/// The compares and the two branches, each with all that is nested in it.
const MOST_PARTS: usize = 3 * MAX_OPERATIONS;
/// More than any operation has fields and brackets.
const MARKS_PER_PART: usize = 24;

/// Field numbers in `TxnRequest`, and in `RequestOp`.
const COMPARE: u32 = 1;
const SUCCESS: u32 = 2;
const FAILURE: u32 = 3;
const NESTED_TXN: u32 = 4;

/// Whether an encoded `TxnRequest` has more parts than any valid one.
pub fn is_crowded_txn(message: &[u8]) -> Result<bool, DecodeError> {
    if message.len() <= 2 * MOST_PARTS {
        return Ok(false);
    }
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
                return Ok(true);
            }
        }
    }
    Ok(false)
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
pub fn is_crowded_json(body: &[u8]) -> bool {
    body.iter().filter(|byte| matches!(byte, b',' | b'{' | b'[')).count() > MOST_PARTS * MARKS_PER_PART
}
