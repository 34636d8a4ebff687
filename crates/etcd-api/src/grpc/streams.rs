//! The gRPC calls that stream.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Request, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::stream::{self, Stream, StreamExt};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use prost::Message;
use tonic::Status;

use super::early_body::EarlyBody;
use super::encoding::Encoding;
use super::message::{self, MEDIA_TYPE, PREFIX_BYTES, Unreadable};
use crate::backend::Backend;
use crate::error::Reply;
use crate::memory::{Account, Charge};
use crate::streaming::Streaming;

/// No request of a stream has more than two keys.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// A watch's header and id take no more, and differ between responses that have the same events.
const HEAD_BYTES: usize = 256;
/// The end of a response that is shared is a multiple of this, so that heads of different lengths leave the same end.
const TAIL_UNIT: usize = 1 << 10;
/// A shorter response is sent in one piece.
const DIVIDED_BYTES: usize = 16 << 10;
const UNPOISONED: &str = "no holder of the lock panics";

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
    let (mut head, body) = request.into_parts();
    let _charge = match account.begin_call(&head).and_then(Charge::for_stream::<Responses>) {
        Ok(charge) => charge,
        Err(full) => return respond.send_response(Status::from(full).into_http(), true).map(drop),
    };
    let incoming = Arc::new(Mutex::new(Incoming::new(&mut head, body, account)));
    let requests = {
        let incoming = incoming.clone();
        stream::poll_fn(move |context| {
            let next = incoming.lock().expect(UNPOISONED).poll_next(context);
            next.map(|next| next.map_err(Status::from).transpose())
        })
    };
    let responses = Box::pin(method(Streaming::new(
        backend.clone(),
        account.clone(),
        &head.headers,
        requests.fuse().boxed(),
    )));
    let mut answering = pin!(send_responses(account, respond, responses));
    // The requests are taken from `h2` even while the method wants none, for the reason given in `early_body.rs`.
    poll_fn(|context| {
        incoming.lock().expect(UNPOISONED).take_frames(context);
        answering.as_mut().poll(context)
    })
    .await
}

pub(super) async fn send_responses<Out: Message>(
    account: &Account,
    mut respond: SendResponse<Bytes>,
    responses: impl Stream<Item = Reply<Out>>,
) -> Result<(), h2::Error> {
    let mut responses = pin!(responses);
    let mut response = Response::new(());
    response.headers_mut().insert(CONTENT_TYPE, const { HeaderValue::from_static(MEDIA_TYPE) });
    let mut outgoing = respond.send_response(response, false)?;
    let status = loop {
        let next = poll_fn(|context| match outgoing.poll_reset(context) {
            Poll::Ready(reset) => Poll::Ready(Err(reset.map_or_else(|error| error, h2::Error::from))),
            Poll::Pending => responses.poll_next_unpin(context).map(Ok),
        });
        let (head, tail) = match next.await? {
            Some(Ok(response)) => divide(message::encode(&response)),
            Some(Err(status)) => break status,
            None => break Status::ok(""),
        };
        let tail = match account.share_until_sent(tail) {
            Ok(charged) => charged,
            Err(full) => break full.into(),
        };
        for piece in [head, tail] {
            send_as_read(account, &mut outgoing, piece).await?;
        }
    };
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).map_err(|_| Reason::INTERNAL_ERROR)?;
    outgoing.send_trailers(trailers)
}

/// Splits a response into a short head and the rest. The head is a copy, so that it does not keep the rest in memory.
fn divide(mut response: Bytes) -> (Bytes, Bytes) {
    let length = response.len();
    let head = if length < DIVIDED_BYTES { 0 } else { HEAD_BYTES + (length - HEAD_BYTES) % TAIL_UNIT };
    (Bytes::copy_from_slice(&response.split_to(head)), response)
}

/// Hands the bytes over only as the client makes room for them.
pub async fn send_as_read(
    account: &Account,
    outgoing: &mut SendStream<Bytes>,
    mut bytes: Bytes,
) -> Result<(), h2::Error> {
    while !bytes.is_empty() {
        outgoing.reserve_capacity(bytes.len());
        let _wait = (outgoing.capacity() == 0).then(|| account.await_window());
        while outgoing.capacity() == 0 {
            poll_fn(|context| outgoing.poll_capacity(context)).await.ok_or(Reason::STREAM_CLOSED)??;
        }
        let room = outgoing.capacity().min(bytes.len());
        outgoing.send_data(bytes.split_to(room), false)?;
    }
    Ok(())
}

/// The requests of a stream. Its window opens only as they are decoded, so a client cannot get far ahead.
struct Incoming {
    /// Gone after a failure, so that further frames are thrown away.
    body: Result<RecvStream, Option<Unreadable>>,
    has_ended: bool,
    encoding: Encoding,
    buffer: BytesMut,
    /// How much of the buffer still counts against the window.
    unreleased: usize,
    account: Account,
    /// Pays for the buffer.
    charge: Option<Charge>,
    /// Pays for what the last request was unpacked to, which the call may keep until it asks for another.
    unpacked: Option<Charge>,
}

impl Incoming {
    fn new(head: &mut Parts, body: RecvStream, account: &Account) -> Self {
        let (early, encoding) = (EarlyBody::of(head), Encoding::of(&head.headers));
        let (buffer, account) = (BytesMut::new(), account.clone());
        let mut incoming = Self {
            body: Ok(body),
            has_ended: false,
            encoding,
            buffer,
            unreleased: 0,
            account,
            charge: None,
            unpacked: None,
        };
        if !early.is_empty() {
            incoming.append(&early);
        }
        incoming
    }

    fn take_frames(&mut self, context: &mut Context) {
        while let Ok(body) = &mut self.body
            && !self.has_ended
            && let Poll::Ready(frame) = body.poll_data(context)
        {
            match frame {
                Some(Ok(chunk)) => {
                    self.unreleased += chunk.len();
                    self.append(&chunk);
                }
                Some(Err(error)) => self.body = Err(Some(error.into())),
                None => self.has_ended = true,
            }
        }
    }

    fn append(&mut self, chunk: &[u8]) {
        match self.charge.get_or_insert_with(|| self.account.charge_nothing()).add(chunk.len()) {
            Ok(()) => self.buffer.extend_from_slice(chunk),
            Err(full) => self.body = Err(Some(full.into())),
        }
    }

    fn poll_next<In: Message + Default>(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<In>, Unreadable>> {
        self.unpacked = None;
        self.take_frames(context);
        if let Some(message) = self.decode()? {
            // A call may go on for hours without asking for another request, and has not stalled.
            if self.buffer.is_empty() {
                self.charge = self.charge.take().map(Charge::standing);
            }
            return Poll::Ready(Ok(Some(message)));
        }
        // What is left is less than one message. It moves to a buffer of its own size.
        self.buffer = BytesMut::from(&self.buffer[..]);
        self.charge = None;
        if !self.buffer.is_empty() {
            self.charge.insert(self.account.charge_nothing()).add(self.buffer.len())?;
        }
        let body = match &mut self.body {
            Ok(body) => body,
            Err(failure) => return Poll::Ready(failure.take().map_or(Ok(None), Err)),
        };
        if self.has_ended {
            return Poll::Ready(if self.buffer.is_empty() { Ok(None) } else { Err(Unreadable::Misframed) });
        }
        body.flow_control().release_capacity(std::mem::take(&mut self.unreleased))?;
        Poll::Pending
    }

    fn decode<In: Message + Default>(&mut self) -> Result<Option<In>, Unreadable> {
        let Some((&flag, mut length)) = self.buffer.get(..PREFIX_BYTES).and_then(<[u8]>::split_first) else {
            return Ok(None);
        };
        let length = length.get_u32() as usize;
        match flag {
            0 | 1 if length > MAX_MESSAGE_BYTES => return Err(Unreadable::TooLarge(MAX_MESSAGE_BYTES)),
            0 | 1 => {}
            _ => return Err(Unreadable::Misframed),
        }
        let Some(encoded) = self.buffer.get(PREFIX_BYTES..PREFIX_BYTES + length) else { return Ok(None) };
        let message = if flag == 0 {
            In::decode(encoded)?
        } else {
            let mut charge = self.account.charge_nothing();
            let unpacked = self.encoding.unpack(encoded, MAX_MESSAGE_BYTES, &mut charge)?;
            self.unpacked = Some(charge.standing());
            In::decode(&unpacked[..])?
        };
        self.buffer.advance(PREFIX_BYTES + length);
        Ok(Some(message))
    }
}
