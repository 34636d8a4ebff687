//! etcd's v3 KV service, over gRPC and over JSON, in front of anything that runs transactions.
//!
//! This is the only crate on the server's side that knows etcd's messages. Each call becomes exactly
//! one transaction of the [`Backend`], so it is as atomic and as ordered as that transaction. A call
//! that is malformed or over a limit never reaches the backend.

mod backend;
mod deadline;
mod error;
mod grpc;
mod json;
pub mod pb;
mod service;
mod translate;

pub use backend::{Backend, Identity, Member, Overview};
pub use error::OUTCOME_UNKNOWN;

/// Every route of the client API, to be served with HTTP/1 and HTTP/2 on one port.
///
/// It has no fallback, so it can be merged with any other router.
pub fn router(backend: impl Backend) -> axum::Router {
    let service = service::Service::new(backend);
    grpc::routes(&service).merge(json::routes(service))
}
