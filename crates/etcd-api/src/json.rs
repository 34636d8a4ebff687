//! The JSON side of the port: the same calls, with the paths, bodies and status codes of etcd's gateway.

use std::convert::Infallible;
use std::pin::Pin;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Json, Router};
use bytes::{Buf, Bytes};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tonic::{Code, Status};
use torc_protocol::api::{MAX_ANSWER_BYTES, MAX_REQUEST_BYTES};

use crate::advice::advice_in;
use crate::answer::Answer;
use crate::backend::Backend;
use crate::census::{make_room, parts_of_json};
use crate::deadline::{self, within_limit};
use crate::election::{campaign, observe};
use crate::error::{Invalid, Reply, answer_withheld};
use crate::keep_alive::keep_alive;
use crate::lock::lock;
use crate::memory::{Account, Charge};
use crate::pb;
use crate::service::{ETCD_VERSION, Service};
use crate::streaming::Streaming;
use crate::translate::Call;
use crate::unserved::not_served;
use crate::watch::watch;

/// Room for the largest request in base64, with its field names.
const MAX_BODY_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// All the requests of a stream are checked at once.
const MAX_STREAMED_BODY_BYTES: usize = 64 << 10;
/// A stream's status is that of its first response, if that comes so soon. A renewal's always does.
const FIRST_RESPONSE_WITHIN: Duration = Duration::from_secs(10);
/// What a part takes for a moment if the body has to be normalized.
const TREE_BYTES_PER_PART: usize = 1500;
/// The fields of requests that are written in base64.
const BYTES_FIELDS: [&str; 5] = ["key", "name", "range_end", "rangeEnd", "value"];
const KEEP_ALIVE: &str = "/lease/keepalive";
/// What a call that waits in a queue takes.
const WAITER_BYTES: usize = 12 << 10;
/// These calls may wait without end.
const LOCK: &str = "/lock/lock";
const CAMPAIGN: &str = "/election/campaign";

/// The routes have no fallback, so they can be merged with any other router.
pub fn routes<B: Backend>(backend: B) -> Router {
    // etcd's gateway has these under `/kv` as well.
    let lease_calls = Router::new()
        .route(
            "/lease/revoke",
            endpoint(async |node: B, call, timeout| Service(&node).revoke(call, timeout).await),
        )
        .route(
            "/lease/timetolive",
            endpoint(async |node: B, call, timeout| Service(&node).time_to_live(call, timeout).await),
        )
        .route(
            "/lease/leases",
            endpoint(async |node: B, call, timeout| Service(&node).leases(call, timeout).await),
        );
    let calls = Router::new()
        .route("/kv/range", endpoint_with_headers(transact::<B, pb::RangeRequest>))
        .route("/kv/put", endpoint_with_headers(transact::<B, pb::PutRequest>))
        .route("/kv/deleterange", endpoint_with_headers(transact::<B, pb::DeleteRangeRequest>))
        .route("/kv/txn", endpoint_with_headers(transact::<B, pb::TxnRequest>))
        .route(
            "/kv/compaction",
            endpoint(async |node: B, call, timeout| Service(&node).compact(call, timeout).await),
        )
        .route("/watch", streaming_endpoint(watch::<B>))
        .route("/maintenance/alarm", endpoint(async |node: B, call, _| Service(&node).alarm(call).await))
        .route(
            "/maintenance/status",
            endpoint(async |node: B, call, timeout| Service(&node).status(call, timeout).await),
        )
        .route(
            "/cluster/member/list",
            endpoint_with_headers(async |node: B, call, headers| {
                without_headers(Service(&node).member_list(call, &headers)).await
            }),
        )
        .route(
            "/lease/grant",
            endpoint(async |node: B, call, timeout| Service(&node).grant(call, timeout).await),
        )
        .route(KEEP_ALIVE, streaming_endpoint(keep_alive::<B>))
        .route(
            LOCK,
            endpoint_with_headers(|node: B, call, headers| {
                without_headers(within_limit(headers, lock(node, call)))
            }),
        )
        .route(
            "/lock/unlock",
            endpoint(async |node: B, call, timeout| Service(&node).unlock(call, timeout).await),
        )
        .route(
            CAMPAIGN,
            endpoint_with_headers(|node: B, call, headers| {
                without_headers(within_limit(headers, campaign(node, call)))
            }),
        )
        .route(
            "/election/proclaim",
            endpoint(async |node: B, call, timeout| Service(&node).proclaim(call, timeout).await),
        )
        .route(
            "/election/leader",
            endpoint(async |node: B, call, timeout| Service(&node).leader(call, timeout).await),
        )
        .route("/election/observe", streaming_endpoint(observe::<B>))
        .route(
            "/election/resign",
            endpoint(async |node: B, call, timeout| Service(&node).resign(call, timeout).await),
        )
        .merge(lease_calls.clone())
        .nest("/kv", lease_calls)
        .route("/{*not_served}", post(async |uri: Uri| failure(&not_served(uri.path()))));
    let version = async || Json(json!({ "etcdserver": ETCD_VERSION, "etcdcluster": "3.4.0" }));
    ["/v3", "/v3beta", "/v3alpha"]
        .into_iter()
        .fold(Router::new(), |router, prefix| router.nest(prefix, calls.clone()))
        .route("/version", get(version))
        .with_state(backend)
}

async fn transact<B: Backend, C: Call + Message>(
    node: B,
    call: C,
    headers: HeaderMap,
) -> WithHeaders<C::Response> {
    let mut remarks = HeaderMap::new();
    (Service(&node).transact(call, &headers, &mut remarks).await, remarks)
}

type WithHeaders<Out> = (Reply<Out>, HeaderMap);

async fn without_headers<Out>(reply: impl Future<Output = Reply<Out>>) -> WithHeaders<Out> {
    (reply.await, HeaderMap::new())
}

/// An answer that is being sent, or that is sent piece by piece as it comes about.
pub enum AnswerBody {
    Whole(Bytes),
    Streamed(Body),
}

impl From<AnswerBody> for Body {
    fn from(body: AnswerBody) -> Self {
        match body {
            AnswerBody::Whole(bytes) => bytes.into(),
            AnswerBody::Streamed(body) => body,
        }
    }
}

/// Marks a response whose body pays for itself, and may never end.
#[derive(Clone)]
pub struct IsStreamed;

/// Marks the answer to a call that has changed nothing.
#[derive(Clone)]
struct HasOnlyRead;

/// Has `route` answer any request that is not gRPC, with both bodies on the connection's `account`.
pub async fn serve<Routed: Future<Output = Response>>(
    account: &Account,
    request: Request,
    route: impl FnOnce(Request) -> Routed,
) -> Response<AnswerBody> {
    let account = if request.uri().path().ends_with(KEEP_ALIVE) { account.for_renewals() } else { account };
    let answer = async {
        let (mut head, body) = request.into_parts();
        let mut charge = account.begin_call(&head)?;
        let body = account.await_body(receive(body, &mut charge)).await??;
        head.extensions.insert(account.clone());
        if waits_in_queue(head.uri.path()) {
            charge = charge.for_stream::<[u8; WAITER_BYTES]>()?;
        }
        let response = route(Request::from_parts(head, body.into())).await;
        if response.extensions().get::<IsStreamed>().is_some() {
            let charge = charge.standing();
            let keep_charge = move |_: &_| _ = &charge;
            let charged = |body: Body| Body::from_stream(body.into_data_stream().inspect(keep_charge));
            return Ok(response.map(charged).map(AnswerBody::Streamed));
        }
        let (head, body) = whole(response).await.into_parts();
        let may_have_written = head.extensions.get::<HasOnlyRead>().is_none();
        let body = charge.until_sent(body).map_err(|_| answer_withheld(may_have_written))?;
        Ok(Response::from_parts(head, AnswerBody::Whole(body)))
    };
    match answer.await {
        Ok(response) => response,
        Err(status) => whole(failure(&status)).await.map(AnswerBody::Whole),
    }
}

/// Such a call may last for hours, and must leave the queue when its client gives it up.
pub fn waits_in_queue(path: &str) -> bool {
    [LOCK, CAMPAIGN].iter().any(|end| path.ends_with(end))
}

async fn receive(body: Body, charge: &mut Charge) -> Reply<Vec<u8>> {
    let (mut chunks, mut received) = (body.into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await.map_err(|error| Status::aborted(error.to_string()))? {
        if received.len() + chunk.len() > MAX_BODY_BYTES {
            return Err(Invalid::RequestTooLarge.into());
        }
        charge.add(chunk.len())?;
        received.extend_from_slice(&chunk);
    }
    Ok(received)
}

async fn whole(response: Response) -> Response<Bytes> {
    let (head, body) = response.into_parts();
    Response::from_parts(head, to_bytes(body, usize::MAX).await.expect("every answer is made in memory"))
}

fn endpoint<B, In, Out, Pending>(
    method: impl Fn(B, In, Duration) -> Pending + Copy + Send + Sync + 'static,
) -> MethodRouter<B>
where
    B: Backend,
    In: DeserializeOwned + Default + Send + 'static,
    Out: Serialize + Answer + 'static,
    Pending: Future<Output = Reply<Out>> + Send + 'static,
{
    endpoint_with_headers(move |backend, call, headers| {
        without_headers(method(backend, call, deadline::timeout(&headers)))
    })
}

fn endpoint_with_headers<B, In, Out, Pending>(
    method: impl Fn(B, In, HeaderMap) -> Pending + Copy + Send + Sync + 'static,
) -> MethodRouter<B>
where
    B: Backend,
    In: DeserializeOwned + Default + Send + 'static,
    Out: Serialize + Answer,
    Pending: Future<Output = WithHeaders<Out>> + Send + 'static,
{
    post(
        move |State(backend), Extension(account): Extension<Account>, headers: HeaderMap, body: Body| async move {
            let reply = async {
                let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(|_| Invalid::RequestTooLarge)?;
                deadline::check(&headers)?;
                let mut charge = account.charge_nothing();
                let parts = parts_of_json(&body);
                make_room(parts, &mut charge)?;
                charge.expect_answer((parts * TREE_BYTES_PER_PART).min(MAX_ANSWER_BYTES))?;
                let call = parse(&body).map_err(|error| Status::invalid_argument(error.to_string()))?;
                Ok(method(backend, call, headers).await)
            };
            let (reply, remarks) = reply.await.unwrap_or_else(|status| (Err(status), HeaderMap::new()));
            (remarks, reply.map_or_else(|status| failure(&status), |response| success(&account, &response)))
        },
    )
}

fn success(account: &Account, answer: &(impl Serialize + Answer)) -> Response {
    // JSON takes more room than this, so an answer that fails here is not worth writing.
    let least = answer.encoded_len() / 3 * 4;
    if account.charge_nothing().expect_answer(least).is_err() {
        return failure(&answer_withheld(answer.may_have_written()));
    }
    let has_only_read = (!answer.may_have_written()).then_some(Extension(HasOnlyRead));
    // A buffer that grew would leave as much again behind. Pages that are never written cost nothing.
    let mut body = Vec::with_capacity((4 * least + 128).min(MAX_ANSWER_BYTES * 3 / 2));
    serde_json::to_writer(&mut body, answer).expect("a message can be written as JSON");
    if body.len() < MAX_BODY_BYTES {
        body.shrink_to_fit();
    }
    (has_only_read, [(CONTENT_TYPE, "application/json")], body).into_response()
}

/// As in etcd's gateway, the body has any number of requests, and each response is a line.
fn streaming_endpoint<B, In, Out, Responses>(
    method: impl Fn(Streaming<B, In>) -> Responses + Copy + Send + Sync + 'static,
) -> MethodRouter<B>
where
    B: Backend,
    In: DeserializeOwned + Default + Send + 'static,
    Out: Serialize,
    Responses: Stream<Item = Reply<Out>> + Send + 'static,
{
    post(
        move |State(backend), Extension(account): Extension<Account>, headers: HeaderMap, body: Body| async move {
            let Ok(body) = to_bytes(body, MAX_STREAMED_BODY_BYTES).await else {
                return failure(&Invalid::RequestTooLarge.into());
            };
            if let Err(invalid) = deadline::check(&headers) {
                return failure(&invalid.into());
            }
            if let Some(status) = parse_each::<In>(body.clone()).find_map(Result::err) {
                return failure(&status);
            }
            let requests = stream::iter(parse_each(body)).boxed();
            let state = match account.charge_nothing().for_stream::<Responses>() {
                Ok(charge) => charge,
                Err(full) => return failure(&full.into()),
            };
            let responses = method(Streaming::new(backend, account.clone(), &headers, requests));
            let charged = move |response: Reply<Out>| -> Reply<Bytes> {
                let _kept = &state;
                // A line is shared whole, since some clients take each chunk for one response.
                Ok(account.share_until_sent(line("result", &response?).into())?)
            };
            let mut lines = responses.map(charged).boxed().peekable();
            let status = match tokio::time::timeout(FIRST_RESPONSE_WITHIN, Pin::new(&mut lines).peek()).await
            {
                Ok(Some(Err(status))) => http_status(status),
                _ => StatusCode::OK,
            };
            // The first error is the last line.
            let lines = stream::unfold(Some(lines), async |lines| {
                let mut lines = lines?;
                Some(match lines.next().await? {
                    Ok(line) => (line, Some(lines)),
                    Err(status) => (error_line(&status), None),
                })
            });
            let body = Body::from_stream(lines.map(Ok::<_, Infallible>));
            (status, Extension(IsStreamed), [(CONTENT_TYPE, "application/json")], body).into_response()
        },
    )
}

fn line(field: &str, content: &impl Serialize) -> Vec<u8> {
    let mut line = format!("{{\"{field}\":").into_bytes();
    serde_json::to_writer(&mut line, content).expect("a message can be written as JSON");
    line.extend_from_slice(b"}\n");
    line
}

fn error_line(status: &Status) -> Bytes {
    let http_status = http_status(status);
    let error = json!({
        "grpc_code": status.code() as i32,
        "http_code": http_status.as_u16(),
        "message": status.message(),
        "http_status": http_status.canonical_reason(),
    });
    line("error", &error).into()
}

/// Each is parsed only when it is asked for, since two bytes can make a request of hundreds.
fn parse_each<In: DeserializeOwned>(body: Bytes) -> impl Iterator<Item = Reply<In>> {
    let parse = |mut tree| {
        normalize(&mut tree);
        serde_json::from_value(tree)
    };
    let trees = serde_json::Deserializer::from_reader(body.reader()).into_iter();
    trees.map(move |tree| tree.and_then(parse).map_err(|error| Status::invalid_argument(error.to_string())))
}

pub(crate) fn parse<In: DeserializeOwned + Default>(body: &[u8]) -> serde_json::Result<In> {
    if body.trim_ascii().is_empty() {
        return Ok(In::default());
    }
    // What needs normalizing is rare, so only a body that the generated parsers reject pays for a second pass.
    serde_json::from_slice(body).or_else(|_| {
        let mut tree = serde_json::from_slice(body)?;
        normalize(&mut tree);
        serde_json::from_value(tree)
    })
}

/// A null field counts as absent, and base64 may have line breaks. The generated parsers know neither.
fn normalize(tree: &mut Value) {
    match tree {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            for (name, field) in fields {
                match field {
                    Value::String(text) if BYTES_FIELDS.contains(&name.as_str()) => {
                        text.retain(|c| !matches!(c, '\r' | '\n'))
                    }
                    field => normalize(field),
                }
            }
        }
        Value::Array(items) => items.iter_mut().for_each(normalize),
        _ => {}
    }
}

fn http_status(status: &Status) -> StatusCode {
    match status.code() {
        Code::InvalidArgument | Code::OutOfRange => StatusCode::BAD_REQUEST,
        Code::FailedPrecondition => StatusCode::PRECONDITION_FAILED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Aborted => StatusCode::REQUEST_TIMEOUT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

fn failure(status: &Status) -> Response {
    let mut body =
        json!({ "error": status.message(), "message": status.message(), "code": status.code() as i32 });
    if let Some(advice) = advice_in(status) {
        body["advice"] = advice.into();
    }
    (http_status(status), Json(body)).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base64_may_have_line_breaks() {
        let put = r#"{"key": "YQ==\n", "value": "Y2Nj\r\nY2Nj\n"}"#;
        let txn: pb::TxnRequest =
            parse(format!(r#"{{"success": [{{"request_put": {put}}}]}}"#).as_bytes()).unwrap();
        let put = pb::PutRequest { key: "a".into(), value: "cccccc".into(), ..Default::default() };
        assert_eq!(txn.success[0].request, Some(pb::request_op::Request::RequestPut(put)));
        let observed: Vec<pb::LeaderRequest> =
            parse_each(r#"{"name": "YQ==\n"}"#.into()).map(Result::unwrap).collect();
        assert_eq!(observed[0].name, "a");
        assert!(parse::<pb::RangeRequest>(br#"{"key": "YQ==", "limit": "1\n0"}"#).is_err());
    }
}
