//! The gRPC calls that stream.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, Request, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::stream::{self, Stream, StreamExt};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use prost::Message;
use tonic::Status;

use super::MEDIA_TYPE;
use super::message::{self, PREFIX_BYTES, Unreadable};
use crate::backend::Backend;
use crate::memory::{Account, Charge};
use crate::service::Reply;
use crate::streaming::Streaming;

/// No request of a stream has more than two keys.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// Answers one call with `method`. It fails only if the client has gone away.
pub async fn serve<B, In, Out, Responses>(
    backend: &B,
    account: &Account,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
    method: impl FnOnce(Streaming<B, In>) -> Responses,
) -> Result<(), h2::Error>
where
    B: Backend,
    In: Message + Default + 'static,
    Out: Message,
    Responses: Stream<Item = Reply<Out>>,
{
    let (head, body) = request.into_parts();
    let _charge = match account.begin_call(&head) {
        Ok(charge) => charge.standing(),
        Err(full) => return respond.send_response(Status::from(full).into_http(), true).map(drop),
    };
    let incoming = Incoming { body, buffer: BytesMut::new(), account: account.clone(), charge: None };
    let requests = stream::try_unfold(incoming, async |mut incoming| {
        Ok(incoming.next().await?.map(|message| (message, incoming)))
    });
    let mut responses =
        pin!(method(Streaming::new(backend.clone(), account.clone(), &head.headers, requests.boxed())));

    let mut response = Response::new(());
    response.headers_mut().insert(CONTENT_TYPE, const { HeaderValue::from_static(MEDIA_TYPE) });
    let mut outgoing = respond.send_response(response, false)?;
    let status = loop {
        let next = poll_fn(|context| match outgoing.poll_reset(context) {
            Poll::Ready(reset) => Poll::Ready(Err(reset.map_or_else(|error| error, h2::Error::from))),
            Poll::Pending => responses.poll_next_unpin(context).map(Ok),
        });
        let encoded = match next.await? {
            Some(Ok(response)) => message::encode(&response),
            Some(Err(status)) => break status,
            None => break Status::ok(""),
        };
        match account.charge_nothing().until_sent(encoded) {
            Ok(charged) => send_as_read(&mut outgoing, charged).await?,
            Err(full) => break full.into(),
        }
    };
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).map_err(|_| Reason::INTERNAL_ERROR)?;
    outgoing.send_trailers(trailers)
}

/// Hands the bytes over only as the client makes room for them.
pub async fn send_as_read(outgoing: &mut SendStream<Bytes>, mut bytes: Bytes) -> Result<(), h2::Error> {
    while !bytes.is_empty() {
        outgoing.reserve_capacity(bytes.len());
        while outgoing.capacity() == 0 {
            poll_fn(|context| outgoing.poll_capacity(context)).await.ok_or(Reason::STREAM_CLOSED)??;
        }
        let room = outgoing.capacity().min(bytes.len());
        outgoing.send_data(bytes.split_to(room), false)?;
    }
    Ok(())
}

struct Incoming {
    body: RecvStream,
    buffer: BytesMut,
    account: Account,
    /// Pays for the buffer.
    charge: Option<Charge>,
}

impl Incoming {
    async fn next<In: Message + Default>(&mut self) -> Result<Option<In>, Unreadable> {
        loop {
            if let Some((&flag, mut length)) = self.buffer.get(..PREFIX_BYTES).and_then(<[u8]>::split_first) {
                let length = length.get_u32() as usize;
                match flag {
                    0 if length > MAX_MESSAGE_BYTES => return Err(Unreadable::TooLarge(MAX_MESSAGE_BYTES)),
                    0 => {}
                    1 => return Err(Unreadable::Compressed),
                    _ => return Err(Unreadable::Misframed),
                }
                if let Some(encoded) = self.buffer.get(PREFIX_BYTES..PREFIX_BYTES + length) {
                    let message = In::decode(encoded)?;
                    self.buffer.advance(PREFIX_BYTES + length);
                    return Ok(Some(message));
                }
            }
            if self.buffer.is_empty() {
                self.buffer = BytesMut::new();
                self.charge = None;
            }
            let Some(chunk) = self.body.data().await.transpose()? else {
                return if self.buffer.is_empty() { Ok(None) } else { Err(Unreadable::Misframed) };
            };
            self.charge.insert(self.account.charge_nothing()).add(self.buffer.len() + chunk.len())?;
            self.body.flow_control().release_capacity(chunk.len())?;
            self.buffer.extend_from_slice(&chunk);
        }
    }
}
