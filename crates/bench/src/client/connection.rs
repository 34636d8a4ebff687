//! gRPC calls on one HTTP/2 connection. All that is asked at one time leaves in one write.

use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use h2::client::{Builder, SendRequest};
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, Uri};
use prost::Message;
use tonic::{Code, Status};
use torc_etcd_api::grpc::{Cork, MEDIA_TYPE, message};
use torc_etcd_api::{ServerTiming, pb};
use torc_tls::Connector;

use super::Address;

const MAX_ANSWER_BYTES: usize = 256 << 20;
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 64 << 20;
/// A store may keep a large answer in one frame, which spares joining the pieces.
const MAX_FRAME_BYTES: u32 = 1 << 20;
const TIMEOUT_HEADER: &str = "grpc-timeout";
const METHODS: [&str; 4] = ["Range", "Put", "Txn", "DeleteRange"];

/// Why a request got no answer. A write that fails has an unknown outcome, unless the store says otherwise.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("no answer in time")]
    Timeout,
    #[error("the connection failed: {0}")]
    Connection(String),
    #[error("{:?}: {}", .0.code(), .0.message())]
    Status(Status),
}

impl Failure {
    pub fn kind(&self) -> String {
        match self {
            Self::Timeout => "Timeout".into(),
            Self::Connection(_) => "Connection".into(),
            Self::Status(status) => format!("{:?}", status.code()),
        }
    }

    pub fn has_changed_nothing(&self) -> bool {
        matches!(self, Self::Status(it) if it.code() == Code::ResourceExhausted || it.message().contains("nothing was changed"))
    }

    pub(super) fn blames_the_node(&self) -> bool {
        !matches!(self, Self::Status(status) if status.code() != Code::Unavailable)
    }

    fn connection(cause: impl ToString) -> Self {
        Self::Connection(cause.to_string())
    }
}

/// A request of etcd's KV service.
pub trait Call: Message {
    type Answer: Message + Default;
    /// Its place in `METHODS`.
    const METHOD: usize;
}

impl Call for pb::RangeRequest {
    type Answer = pb::RangeResponse;
    const METHOD: usize = 0;
}

impl Call for pb::PutRequest {
    type Answer = pb::PutResponse;
    const METHOD: usize = 1;
}

impl Call for pb::TxnRequest {
    type Answer = pb::TxnResponse;
    const METHOD: usize = 2;
}

impl Call for pb::DeleteRangeRequest {
    type Answer = pb::DeleteRangeResponse;
    const METHOD: usize = 3;
}

pub struct Connection {
    sender: SendRequest<Bytes>,
    uris: [Uri; METHODS.len()],
    headers: HeaderMap,
}

impl Connection {
    /// Every call will tell the store that its caller waits for `timeout`.
    pub async fn open(connector: &Connector, address: &Address, timeout: Duration) -> Result<Self, Failure> {
        let (cork, stream) = Cork::new(connector.http2_stream(address).await.map_err(Failure::connection)?);
        let mut settings = Builder::new();
        settings
            .initial_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(MAX_FRAME_BYTES)
            .enable_push(false)
            // Answers may still come for any number of calls that have timed out.
            .max_local_error_reset_streams(None);
        let (sender, connection) = settings.handshake(stream).await.map_err(Failure::connection)?;
        // It ends with its last call, and its failure is that of its calls.
        tokio::task::spawn_local(cork.around(connection));

        let uri = |method| format!("{}://{address}/etcdserverpb.KV/{method}", connector.scheme()).parse();
        let time_limit = format!("{}m", timeout.as_millis().min(99_999_999));
        let headers = HeaderMap::from_iter([
            (CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE)),
            (TE, HeaderValue::from_static("trailers")),
            (HeaderName::from_static(TIMEOUT_HEADER), time_limit.parse().expect("digits and a unit")),
        ]);
        Ok(Self { sender, uris: METHODS.map(|method| uri(method).expect("a checked address")), headers })
    }

    /// Sends one request to a method that streams its responses, for as long as it likes.
    pub async fn stream(&self, uri: Uri, call: &impl Message) -> Result<RecvStream, Failure> {
        let mut headers = self.headers.clone();
        headers.remove(TIMEOUT_HEADER);
        Ok(self.send(uri, headers, call).await?.into_body())
    }

    async fn send(
        &self,
        uri: Uri,
        headers: HeaderMap,
        call: &impl Message,
    ) -> Result<Response<RecvStream>, Failure> {
        let mut request = Request::new(());
        *request.method_mut() = Method::POST;
        *request.uri_mut() = uri;
        *request.headers_mut() = headers;
        let (response, mut stream) =
            self.sender.clone().send_request(request, false).map_err(Failure::connection)?;
        stream.send_data(message::encode(call), true).map_err(Failure::connection)?;
        let response = response.await.map_err(Failure::connection)?;
        check_status(response.headers())?;
        Ok(response)
    }

    /// A torc node sends its timing with the answer to a slow call.
    pub async fn call<C: Call>(&self, call: &C) -> Result<(C::Answer, Option<ServerTiming>), Failure> {
        let (head, mut body) =
            self.send(self.uris[C::METHOD].clone(), self.headers.clone(), call).await?.into_parts();
        let answer = message::receive(&mut body, MAX_ANSWER_BYTES).await;
        let trailers = body.trailers().await.map_err(Failure::connection)?.unwrap_or_default();
        if !check_status(&trailers)? {
            return Err(Failure::connection("an answer has no status"));
        }
        Ok((answer.map_err(Failure::connection)?, ServerTiming::read(&head.headers)))
    }
}

/// Says whether `headers` hold a status, and fails if that is a failure.
fn check_status(headers: &HeaderMap) -> Result<bool, Failure> {
    match headers.get(Status::GRPC_STATUS) {
        None => Ok(false),
        Some(code) if code == "0" => Ok(true),
        Some(_) => Err(Failure::Status(Status::from_header_map(headers).expect("it has a status"))),
    }
}
