//! A call that streams is a function from a [`Streaming`] to a stream of responses, over gRPC and JSON alike.
//!
//! The responses are taken only as fast as the client reads them. An error ends the call, and the function's stream is
//! dropped when the client goes away.

use axum::http::HeaderMap;
use futures_util::stream::{BoxStream, StreamExt};
use tonic::Status;

use crate::error::{Reply, requires_leader};
use crate::memory::Account;

pub struct Streaming<B, In> {
    pub backend: B,
    /// The connection's, for whatever the call keeps while it lasts.
    pub account: Account,
    /// The client would rather have an error than wait at a node that cannot serve.
    pub requires_leader: bool,
    /// They may end long before the call does.
    pub requests: BoxStream<'static, Reply<In>>,
}

impl<B, In> Streaming<B, In> {
    pub fn new(
        backend: B,
        account: Account,
        headers: &HeaderMap,
        requests: BoxStream<'static, Reply<In>>,
    ) -> Self {
        Self { backend, account, requires_leader: requires_leader(headers), requests }
    }

    /// The request of a call that has only one.
    pub async fn only_request(&mut self) -> Reply<In> {
        self.requests.next().await.ok_or_else(|| Status::internal("torc: the call has no request"))?
    }
}
