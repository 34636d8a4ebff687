//! Which role may use which route. Everybody who has got in may read; what changes anything needs an admin,
//! unless it is named here. So a new route is closed until somebody opens it.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use torc_tls::Role;

use crate::door::Trust;

const OPEN_TO_ALL: [&str; 3] = [
    // etcd's API judges each call by what is in it.
    "/v3",
    // A backup only reads.
    "/hold/",
    // A list is believed for its signature, whoever brings it.
    "/revocations",
];

pub fn guard(routes: Router, role: Option<Role>) -> Router {
    routes.layer(from_fn_with_state(role, check))
}

async fn check(State(role): State<Option<Role>>, request: Request, next: Next) -> Response {
    if !request.method().is_safe() {
        // A browser would show its owner's certificate on behalf of any page that it has open.
        if request.headers().get("sec-fetch-site").is_some_and(|site| site != "same-origin") {
            return (StatusCode::FORBIDDEN, "a page from elsewhere may not do this").into_response();
        }
        let is_open = OPEN_TO_ALL.iter().any(|prefix| request.uri().path().starts_with(prefix));
        if !is_open && role.is_some_and(|role| role != Role::Admin) {
            return (StatusCode::FORBIDDEN, "this needs an admin's certificate").into_response();
        }
    }
    next.run(request).await
}

pub fn revocations(trust: Arc<Trust>) -> Router {
    let show = async |State(trust): State<Arc<Trust>>| trust.papers().revocations.pem().to_owned();
    Router::new().route("/revocations", get(show).post(adopt)).with_state(trust)
}

async fn adopt(State(trust): State<Arc<Trust>>, pem: String) -> Result<(), (StatusCode, String)> {
    trust.adopt(&pem).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    trust.store().await.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}
