//! gRPC's health checks, which say what `/health` says.

use std::time::Duration;

use futures_util::{Stream, TryFutureExt, stream};
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::reflection::services;
use crate::backend::Backend;
use crate::service::Reply;
use crate::streaming::Streaming;

const CHECK_EVERY: Duration = Duration::from_secs(1);

pub async fn check(backend: &impl Backend, request: HealthCheckRequest) -> Reply<HealthCheckResponse> {
    match status_of(backend, &request.service).await {
        ServingStatus::ServiceUnknown => Err(Status::not_found("unknown service")),
        status => Ok(HealthCheckResponse { status: status.into() }),
    }
}

/// Gives the status at once, and then whenever it changes.
pub fn watch<B: Backend>(
    mut call: Streaming<B, HealthCheckRequest>,
) -> impl Stream<Item = Reply<HealthCheckResponse>> {
    let next_change = |(backend, service, last): (B, String, _)| async move {
        loop {
            let status = status_of(&backend, &service).await;
            if Some(status) != last {
                let response = HealthCheckResponse { status: status.into() };
                return Some((Ok(response), (backend, service, Some(status))));
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    };
    let changes = async move {
        let service = call.only_request().await?.service;
        Ok(stream::unfold((call.backend, service, None), next_change))
    };
    changes.try_flatten_stream()
}

/// The empty name stands for the whole node.
async fn status_of(backend: &impl Backend, service: &str) -> ServingStatus {
    if !service.is_empty() && !services().any(|served| served == service) {
        return ServingStatus::ServiceUnknown;
    }
    backend.health().await.map_or(ServingStatus::NotServing, |()| ServingStatus::Serving)
}
