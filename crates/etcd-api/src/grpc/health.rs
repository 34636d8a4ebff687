//! gRPC's health checks, which say what `/readyz` says.

use std::time::Duration;

use futures_util::{Stream, TryFutureExt, stream};
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::reflection::services;
use crate::backend::Backend;
use crate::error::Reply;
use crate::streaming::Streaming;

const CHECK_EVERY: Duration = Duration::from_secs(1);

pub async fn check(backend: &impl Backend, request: HealthCheckRequest) -> Reply<HealthCheckResponse> {
    match status_of(backend, is_served(&request.service)).await {
        ServingStatus::ServiceUnknown => Err(Status::not_found("unknown service")),
        status => Ok(HealthCheckResponse { status: status.into() }),
    }
}

/// Gives the status at once, and then whenever it changes.
pub fn watch<B: Backend>(
    mut call: Streaming<B, HealthCheckRequest>,
) -> impl Stream<Item = Reply<HealthCheckResponse>> {
    let next_change = |(backend, is_served, last): (B, bool, _)| async move {
        loop {
            let status = status_of(&backend, is_served).await;
            if Some(status) != last {
                let response = HealthCheckResponse { status: status.into() };
                return Some((Ok(response), (backend, is_served, Some(status))));
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    };
    let changes = async move {
        let is_served = is_served(&call.only_request().await?.service);
        Ok(stream::unfold((call.backend, is_served, None), next_change))
    };
    changes.try_flatten_stream()
}

/// The empty name stands for the whole node.
fn is_served(service: &str) -> bool {
    service.is_empty() || services().any(|served| served == service)
}

async fn status_of(backend: &impl Backend, is_served: bool) -> ServingStatus {
    if !is_served {
        return ServingStatus::ServiceUnknown;
    }
    backend.health().await.map_or(ServingStatus::NotServing, |()| ServingStatus::Serving)
}
