//! The gRPC side of the port.

use axum::Router;
use axum::body::Body;
use axum::routing::post;
use tonic::server::NamedService;
use torc_protocol::api::MAX_REQUEST_BYTES;

use crate::backend::Backend;
use crate::error::unimplemented;
use crate::pb::cluster_server::ClusterServer;
use crate::pb::kv_server::KvServer;
use crate::pb::maintenance_server::MaintenanceServer;
use crate::service::Service;

/// A request somewhat over the limit is still read, so that it gets etcd's error and not the transport's.
const MAX_MESSAGE_BYTES: usize = 2 * MAX_REQUEST_BYTES;

const NOT_SERVED: [&str; 5] = [
    "etcdserverpb.Watch",
    "etcdserverpb.Lease",
    "etcdserverpb.Auth",
    "v3lockpb.Lock",
    "v3electionpb.Election",
];

pub fn routes<B: Backend>(service: &Service<B>) -> Router {
    let kv = KvServer::new(service.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let served = Router::new()
        .route_service(&methods_of(KvServer::<B>::NAME), kv)
        .route_service(&methods_of(ClusterServer::<B>::NAME), ClusterServer::new(service.clone()))
        .route_service(&methods_of(MaintenanceServer::<B>::NAME), MaintenanceServer::new(service.clone()));
    NOT_SERVED.into_iter().fold(served, |router, name| {
        router.route(&methods_of(name), post(async || unimplemented().into_http::<Body>()))
    })
}

fn methods_of(service: &str) -> String {
    format!("/{service}/{{method}}")
}
