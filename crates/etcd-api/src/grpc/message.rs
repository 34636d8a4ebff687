//! The body of a unary call or of its answer: a flag for compression, a length, and one message.

use bytes::{Buf, BufMut, Bytes};
use h2::RecvStream;
use prost::Message;
use tonic::Status;
use tonic::metadata::MetadataValue;
use torc_protocol::api::MAX_REQUEST_BYTES;

use crate::error::in_vain;
use crate::memory::Full;

const ACCEPTED_ENCODINGS: &str = "identity,gzip";
pub const MEDIA_TYPE: &str = "application/grpc";
/// A request somewhat over the limit is still read, so that it gets etcd's error and not the transport's.
pub(super) const MAX_MESSAGE_BYTES: usize = 2 * MAX_REQUEST_BYTES;
pub(super) const PREFIX_BYTES: usize = 5;

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error(transparent)]
    Stream(#[from] h2::Error),
    #[error("the message is larger than {0} bytes")]
    TooLarge(usize),
    #[error(transparent)]
    NoRoom(#[from] Full),
    #[error("a message may be compressed only with gzip, and grpc-encoding must say so")]
    UnknownEncoding,
    #[error("the message cannot be unpacked: {0}")]
    NotGzip(std::io::Error),
    #[error("the body is not exactly one message")]
    Misframed,
    #[error(transparent)]
    Malformed(#[from] prost::DecodeError),
}

impl From<Unreadable> for Status {
    fn from(unreadable: Unreadable) -> Self {
        let text = format!("torc: {unreadable}");
        match unreadable {
            Unreadable::TooLarge(_) => in_vain(Status::out_of_range(text)),
            Unreadable::NoRoom(full) => full.into(),
            Unreadable::UnknownEncoding => {
                let mut status = Status::unimplemented(text);
                status
                    .metadata_mut()
                    .insert("grpc-accept-encoding", MetadataValue::from_static(ACCEPTED_ENCODINGS));
                status
            }
            _ => Status::internal(text),
        }
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Framed {
    Plain(Bytes),
    Packed(Bytes),
}

pub fn encode(message: &impl Message) -> Bytes {
    encode_with_length(message, message.encoded_len())
}

pub(super) fn encode_with_length(message: &impl Message, length: usize) -> Bytes {
    let mut body = Vec::with_capacity(PREFIX_BYTES + length);
    body.put_u8(0);
    body.put_u32(length as u32);
    message.encode_raw(&mut body);
    body.into()
}

/// Reads a body to its end. If it came in one frame, the message's keys and values are not copied.
pub async fn receive<M: Message + Default>(stream: &mut RecvStream, limit: usize) -> Result<M, Unreadable> {
    match receive_bytes(Bytes::new(), stream, limit, |_| Ok(())).await? {
        Framed::Plain(message) => Ok(M::decode(message)?),
        Framed::Packed(_) => Err(Unreadable::UnknownEncoding),
    }
}

/// Gives the message as it is encoded. `make_room` is told the size of each piece, beginning with `early`.
pub(super) async fn receive_bytes(
    early: Bytes,
    stream: &mut RecvStream,
    limit: usize,
    mut make_room: impl FnMut(usize) -> Result<(), Full>,
) -> Result<Framed, Unreadable> {
    let mut body = if early.is_empty() {
        next_chunk(stream, &mut make_room).await?.unwrap_or_default()
    } else {
        make_room(early.len()).map(|()| early)?
    };
    if let Some(second) = next_chunk(stream, &mut make_room).await? {
        let mut joined = [body, second].concat();
        while let Some(chunk) = next_chunk(stream, &mut make_room).await? {
            if joined.len() + chunk.len() > PREFIX_BYTES + limit {
                return Err(Unreadable::TooLarge(limit));
            }
            joined.extend_from_slice(&chunk);
        }
        body = joined.into();
    }
    unframe(body)
}

async fn next_chunk(
    stream: &mut RecvStream,
    make_room: impl FnOnce(usize) -> Result<(), Full>,
) -> Result<Option<Bytes>, Unreadable> {
    let Some(chunk) = stream.data().await.transpose()? else { return Ok(None) };
    make_room(chunk.len())?;
    stream.flow_control().release_capacity(chunk.len())?;
    Ok(Some(chunk))
}

fn unframe(mut body: Bytes) -> Result<Framed, Unreadable> {
    match (body.try_get_u8(), body.try_get_u32()) {
        (Ok(0), Ok(length)) if length as usize == body.len() => Ok(Framed::Plain(body)),
        (Ok(1), Ok(length)) if length as usize == body.len() => Ok(Framed::Packed(body)),
        _ => Err(Unreadable::Misframed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pb::RangeRequest;

    #[test]
    fn a_body_is_exactly_one_message() {
        let message = RangeRequest { key: "key".into(), ..Default::default() };
        let body = encode(&message);
        let read = |bytes: &[u8]| unframe(Bytes::copy_from_slice(bytes));
        assert_eq!(read(&body).unwrap(), Framed::Plain(message.encode_to_vec().into()));
        for cut in 0..body.len() {
            assert!(matches!(read(&body[..cut]), Err(Unreadable::Misframed)));
        }
        assert!(matches!(read(&body.repeat(2)), Err(Unreadable::Misframed)));
        assert!(matches!(read(&[&[1], &body[1..]].concat()), Ok(Framed::Packed(_))));
    }
}
