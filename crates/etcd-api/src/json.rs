//! The JSON side of the port: the same calls, with the paths, bodies and status codes of etcd's gateway.

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tonic::metadata::MetadataMap;
use tonic::{Code, Request, Status};
use torc_protocol::api::MAX_REQUEST_BYTES;

use crate::backend::Backend;
use crate::error::{Invalid, unimplemented};
use crate::pb::cluster_server::Cluster;
use crate::pb::kv_server::Kv;
use crate::pb::maintenance_server::Maintenance;
use crate::service::{ETCD_VERSION, Reply, Service};

/// Room for the largest request in base64, with its field names.
const MAX_BODY_BYTES: usize = 2 * MAX_REQUEST_BYTES;

pub fn routes<B: Backend>(service: Service<B>) -> Router {
    let calls = Router::new()
        .route("/kv/range", endpoint(async |api: Service<B>, call| api.range(call).await))
        .route("/kv/put", endpoint(async |api: Service<B>, call| api.put(call).await))
        .route("/kv/deleterange", endpoint(async |api: Service<B>, call| api.delete_range(call).await))
        .route("/kv/txn", endpoint(async |api: Service<B>, call| api.txn(call).await))
        .route("/kv/compaction", endpoint(async |api: Service<B>, call| api.compact(call).await))
        .route("/maintenance/alarm", endpoint(async |api: Service<B>, call| api.alarm(call).await))
        .route("/maintenance/status", endpoint(async |api: Service<B>, call| api.status(call).await))
        .route("/cluster/member/list", endpoint(async |api: Service<B>, call| api.member_list(call).await))
        .route("/{*not_served}", post(async || failure(&unimplemented())));
    let version = async || Json(json!({ "etcdserver": ETCD_VERSION, "etcdcluster": "3.4.0" }));
    ["/v3", "/v3beta", "/v3alpha"]
        .into_iter()
        .fold(Router::new(), |router, prefix| router.nest(prefix, calls.clone()))
        .route("/version", get(version))
        .with_state(service)
}

fn endpoint<B, In, Out, Pending>(
    method: impl Fn(Service<B>, Request<In>) -> Pending + Copy + Send + Sync + 'static,
) -> MethodRouter<Service<B>>
where
    B: Backend,
    In: DeserializeOwned + Default + Send + 'static,
    Out: Serialize,
    Pending: Future<Output = Reply<Out>> + Send + 'static,
{
    post(move |State(service), headers: HeaderMap, body: Body| async move {
        let reply = async {
            let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(|_| Invalid::RequestTooLarge)?;
            let call = parse(&body).map_err(|error| Status::invalid_argument(error.to_string()))?;
            method(service, Request::from_parts(MetadataMap::from_headers(headers), Default::default(), call))
                .await
        };
        match reply.await {
            Ok(response) => Json(response.into_inner()).into_response(),
            Err(status) => failure(&status),
        }
    })
}

fn parse<In: DeserializeOwned + Default>(body: &[u8]) -> serde_json::Result<In> {
    if body.trim_ascii().is_empty() {
        return Ok(In::default());
    }
    // A null field counts as absent, which the generated parsers do not know. It is rare, so only a body
    // that they reject pays for a second pass.
    serde_json::from_slice(body).or_else(|_| {
        let mut tree = serde_json::from_slice(body)?;
        drop_null_fields(&mut tree);
        serde_json::from_value(tree)
    })
}

fn drop_null_fields(tree: &mut Value) {
    match tree {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.values_mut().for_each(drop_null_fields);
        }
        Value::Array(items) => items.iter_mut().for_each(drop_null_fields),
        _ => {}
    }
}

fn failure(status: &Status) -> Response {
    let http_status = match status.code() {
        Code::InvalidArgument | Code::OutOfRange => StatusCode::BAD_REQUEST,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    let body =
        json!({ "error": status.message(), "message": status.message(), "code": status.code() as i32 });
    (http_status, Json(body)).into_response()
}
