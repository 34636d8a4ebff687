//! An HTTP/2 connection. Its calls all run within its one task, and what they have to say at one time
//! leaves in one write. Requests that are not gRPC go to the same routes as over HTTP/1.

#[cfg(test)]
mod memory_tests;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::BoxError;
use axum::body::Body;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use tokio::task::unconstrained;
use torc_etcd_api::Backend;
use torc_etcd_api::grpc::{self, Cork, EarlyBody};
use torc_etcd_api::json::{AnswerBody, waits_in_queue};

use super::Client;

/// Wide enough that a large value crosses a slow link in a few round trips.
const STREAM_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 16 << 20;
/// `h2` ends a connection whose unread frames would take more memory than this, at 256 bytes each. A stream may fill its
/// whole window with renewals of leases, each in a frame of 12 bytes or more.
const SMALL_FRAME_BYTES: usize = STREAM_WINDOW as usize / 12 * 256;
const STREAMS_PER_CONNECTION: usize = 8192;
/// A connection keeps most of a kilobyte for each stream that it has ever had at once, refused ones too.
/// So a new one is offered only its share of these. A client with more calls than that queues them.
const STREAMS_TO_SHARE: usize = 32 * STREAMS_PER_CONNECTION;
const MAX_HEADER_BYTES: u32 = 16 << 10;

/// Once `parting` is ready, the client is told to take further calls elsewhere.
pub async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: &Client<impl Backend>,
    parting: impl Future<Output = ()>,
) -> Result<(), BoxError> {
    let (cork, stream) = Cork::new(stream);
    Ok(cork.around(take_calls(stream, client, parting)).await??)
}

async fn take_calls(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: &Client<impl Backend>,
    parting: impl Future<Output = ()>,
) -> Result<(), h2::Error> {
    let streams = STREAMS_PER_CONNECTION.min(STREAMS_TO_SHARE.div_ceil(client.slot.crowd()));
    let mut connection = Builder::new()
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .data_frame_budget(SMALL_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(streams as u32)
        // After a pause, a whole connection's calls may have timed out; that is not an attack.
        .max_pending_accept_reset_streams(streams)
        .handshake(stream)
        .await?;
    let places = Semaphore::new(streams);
    let mut calls = FuturesUnordered::new();
    let mut parting = pin!(parting.fuse());
    poll_fn(|context| {
        if parting.poll_unpin(context).is_ready() {
            connection.graceful_shutdown();
        }
        loop {
            // All go to the node at once. Held back here, they would queue where nobody sees an overload.
            while let Poll::Ready(Some(())) = unconstrained(calls.next()).poll_unpin(context) {}
            let waiting_or_running = calls.len();
            while let Poll::Ready(accepted) = connection.poll_accept(context)? {
                let Some((request, respond)) = accepted else { return Poll::Ready(Ok(())) };
                calls.push(answer(client, &places, request, respond));
            }
            if calls.len() == waiting_or_running {
                return Poll::Pending;
            }
            client.account.note_calls(calls.len());
        }
    })
    .await
}

async fn answer(
    client: &Client<impl Backend>,
    places: &Semaphore,
    mut request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) {
    // A call that its client has cancelled no longer counts as a stream, but runs to its end. So a new one may have to wait.
    let mut place = places.try_acquire().ok();
    if place.is_none() {
        let waiting = grpc::read_while_waiting(&client.account, &mut request, &mut respond, places.acquire());
        place = Box::pin(waiting).await.and_then(Result::ok);
    }
    let Some(_place) = place else { return };
    // Failing to answer means that the client has gone away, and there is nobody to tell.
    if grpc::is_call(&request) {
        client.slot.mark_used();
        let _ = grpc::serve(&client.node, &client.account, request, respond).await;
    } else {
        let _ = Box::pin(route(client, request, respond)).await;
    }
}

async fn route(
    client: &Client<impl Backend>,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let (mut head, rest) = request.into_parts();
    let early = stream::iter([Ok(EarlyBody::of(&mut head))]);
    let body = Body::from_stream(early.chain(body_of(rest).into_data_stream()));
    // Any other call that is cancelled keeps its place until it ends.
    let heeds_reset = waits_in_queue(head.uri.path());
    let (head, body) = tokio::select! {
        response = client.route(Request::from_parts(head, body)) => response.into_parts(),
        reset = poll_fn(|context| respond.poll_reset(context)), if heeds_reset => return Err(reset?.into()),
    };
    let mut outgoing = respond.send_response(Response::from_parts(head, ()), false)?;
    let mut pieces = match body {
        AnswerBody::Whole(bytes) => return outgoing.send_data(bytes, true),
        AnswerBody::Streamed(body) => body.into_data_stream(),
    };
    loop {
        tokio::select! {
            reset = poll_fn(|context| outgoing.poll_reset(context)) => return Err(reset?.into()),
            piece = pieces.next() => match piece {
                Some(Ok(bytes)) => grpc::send_as_read(&client.account, &mut outgoing, bytes).await?,
                Some(Err(_)) => {
                    outgoing.send_reset(h2::Reason::INTERNAL_ERROR);
                    return Ok(());
                }
                None => return outgoing.send_data(Bytes::new(), true),
            },
        }
    }
}

fn body_of(mut stream: RecvStream) -> Body {
    Body::from_stream(stream::poll_fn(move |context| {
        stream.poll_data(context).map(|chunk| {
            let chunk = chunk?;
            Some(chunk.and_then(|chunk| stream.flow_control().release_capacity(chunk.len()).map(|()| chunk)))
        })
    }))
}
