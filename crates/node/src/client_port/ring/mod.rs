//! The ring page, the two questions that it asks, and the reports for a monitor's `torc status`. It needs nothing but this one node.

mod cache;
mod nodes;
mod picture;

use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use torc_topology::KEYLESS_REPORTS;

use super::access::Routes;
use crate::driver::Handle;
use cache::TopologyCache;

const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/page/style.css", "text/css", include_str!("page/style.css")),
    ("/page/main.js", "text/javascript", include_str!("page/main.js")),
    ("/page/dial.js", "text/javascript", include_str!("page/dial.js")),
    ("/page/panel.js", "text/javascript", include_str!("page/panel.js")),
    ("/page/clients.js", "text/javascript", include_str!("page/clients.js")),
    ("/page/nodes.js", "text/javascript", include_str!("page/nodes.js")),
    ("/page/common.js", "text/javascript", include_str!("page/common.js")),
];
/// The page shows keys and names that others chose. Whatever they hold, nothing else may load or run.
const ONLY_OURS: &str = "default-src 'self'; img-src data:";

pub fn routes(node: Handle) -> Router {
    let questions = Router::new()
        .route("/ring", get(ring))
        .route("/ring/route", get(route))
        .route(KEYLESS_REPORTS, get(reports));
    FILES.into_iter().fold(questions.with_state(TopologyCache::start(node)), |router, (path, kind, text)| {
        router.route(path, get(([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, ONLY_OURS)], text)))
    })
}

async fn ring(State(cache): State<TopologyCache>, Extension(caller): Extension<Routes>) -> impl IntoResponse {
    as_json(match caller.may_see_borders {
        true => cache.recent().await.map(|cached| cached.picture.clone()),
        false => cache.keyless().await.map(|keyless| keyless.picture),
    })
}

async fn reports(State(cache): State<TopologyCache>) -> impl IntoResponse {
    as_json(cache.keyless().await.map(|keyless| keyless.reports))
}

fn as_json(json: Option<Bytes>) -> impl IntoResponse {
    json.map(|json| ([(CONTENT_TYPE, "application/json")], json)).ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

/// `?key=` is followed by any bytes, percent-encoded.
async fn route(
    State(cache): State<TopologyCache>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, StatusCode> {
    let key = query.as_deref().and_then(|query| query.strip_prefix("key=")).ok_or(StatusCode::BAD_REQUEST)?;
    let cached = cache.recent().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(Json(picture::whereabouts(&cached.topology, &percent_decode_str(key).collect())))
}
