//! The gRPC side of the port, straight on HTTP/2 streams.
//!
//! Every call that torc serves is one message in and one out, so nothing here streams, and a call
//! needs no task of its own. `journal/front-end.md` has what the layers that this does without cost.

mod cork;
pub mod message;

use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, Request, Response};
use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use prost::Message;
use tonic::Status;
use torc_protocol::api::MAX_REQUEST_BYTES;

use crate::backend::Backend;
use crate::deadline;
use crate::error::unimplemented;
use crate::service::Service;
pub use cork::{Cork, Corked};

pub const MEDIA_TYPE: &str = "application/grpc";

/// A request somewhat over the limit is still read, so that it gets etcd's error and not the transport's.
const MAX_MESSAGE_BYTES: usize = 2 * MAX_REQUEST_BYTES;

pub fn is_call<T>(request: &Request<T>) -> bool {
    request
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|media| media.as_bytes().starts_with(MEDIA_TYPE.as_bytes()))
}

/// Answers one call. It fails only if the client has gone away.
pub async fn serve(
    backend: &impl Backend,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let (head, mut body) = request.into_parts();
    let answer = match dispatch(Service(backend), head.uri.path(), &head.headers, &mut body).await {
        Ok(answer) => answer,
        Err(status) => return respond.send_response(status.into_http(), true).map(drop),
    };
    let mut response = Response::new(());
    response.headers_mut().insert(CONTENT_TYPE, const { HeaderValue::from_static(MEDIA_TYPE) });
    let mut trailers = HeaderMap::new();
    trailers.insert(Status::GRPC_STATUS, const { HeaderValue::from_static("0") });

    let mut stream = respond.send_response(response, false)?;
    stream.send_data(answer, false)?;
    stream.send_trailers(trailers)
}

async fn dispatch(
    api: Service<'_, impl Backend>,
    path: &str,
    headers: &HeaderMap,
    body: &mut RecvStream,
) -> Result<Bytes, Status> {
    let timeout = deadline::timeout(headers);
    match path.strip_prefix("/etcdserverpb.").unwrap_or_default() {
        "KV/Range" => unary(body, |call| api.range(call, timeout)).await,
        "KV/Put" => unary(body, |call| api.put(call, timeout)).await,
        "KV/DeleteRange" => unary(body, |call| api.delete_range(call, timeout)).await,
        "KV/Txn" => unary(body, |call| api.txn(call, timeout)).await,
        "KV/Compact" => unary(body, |call| api.compact(call, timeout)).await,
        "Maintenance/Alarm" => unary(body, async |call| api.alarm(call)).await,
        "Maintenance/Status" => unary(body, |call| api.status(call, timeout)).await,
        "Cluster/MemberList" => unary(body, |call| api.member_list(call)).await,
        _ => Err(unimplemented()),
    }
}

async fn unary<In: Message + Default, Out: Message, Pending: Future<Output = Result<Out, Status>>>(
    body: &mut RecvStream,
    method: impl FnOnce(In) -> Pending,
) -> Result<Bytes, Status> {
    let call = message::receive(body, MAX_MESSAGE_BYTES).await?;
    Ok(message::encode(&method(call).await?))
}
