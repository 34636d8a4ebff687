//! The ring page, and the two questions that it asks. It needs nothing but this one node.

mod nodes;
mod picture;
mod surveyor;

use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use percent_encoding::percent_decode_str;

use crate::driver::Handle;
use surveyor::Surveyor;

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
    let questions = Router::new().route("/ring", get(ring)).route("/ring/route", get(route));
    FILES.into_iter().fold(questions.with_state(Surveyor::start(node)), |router, (path, kind, text)| {
        router.route(path, get(([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, ONLY_OURS)], text)))
    })
}

async fn ring(State(surveyor): State<Surveyor>) -> Result<impl IntoResponse, StatusCode> {
    let sighting = surveyor.recent().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "application/json")], sighting.picture.clone()))
}

/// `?key=` is followed by any bytes, percent-encoded.
async fn route(
    State(surveyor): State<Surveyor>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, StatusCode> {
    let key = query.as_deref().and_then(|query| query.strip_prefix("key=")).ok_or(StatusCode::BAD_REQUEST)?;
    let sighting = surveyor.recent().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(Json(picture::whereabouts(&sighting.survey, &percent_decode_str(key).collect())))
}
