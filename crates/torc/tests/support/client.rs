//! One client for both of etcd's transports. Answers come back as JSON either way, so that a test can be
//! written once; over the gateway it is the very JSON that the server sent.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::Serialize;
use serde_json::Value;
use tonic::Code;
use tonic::transport::{Channel, Endpoint};
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
pub use torc_etcd_api::pb::request_op::Request;

#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Grpc,
    Json,
}

pub const TRANSPORTS: [Transport; 2] = [Transport::Grpc, Transport::Json];

#[derive(Debug, PartialEq)]
pub struct Failure {
    pub code: Code,
    pub message: String,
    pub http_status: Option<u16>,
}

pub type Reply = Result<Value, Failure>;

pub struct Client {
    pub channel: Channel,
    http: reqwest::Client,
    url: String,
}

impl Client {
    pub fn new(endpoint: SocketAddr) -> Self {
        let url = format!("http://{endpoint}");
        Self {
            channel: Endpoint::from_shared(url.clone()).unwrap().connect_lazy(),
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
            url,
        }
    }

    pub async fn call(&self, transport: Transport, request: &Request) -> Reply {
        match transport {
            Transport::Grpc => self.call_grpc(request.clone()).await,
            Transport::Json => self.call_json(request).await,
        }
    }

    async fn call_grpc(&self, request: Request) -> Reply {
        let mut kv = KvClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        match request {
            Request::RequestRange(range) => from_grpc(kv.range(range).await),
            Request::RequestPut(put) => from_grpc(kv.put(put).await),
            Request::RequestDeleteRange(delete) => from_grpc(kv.delete_range(delete).await),
            Request::RequestLoad(_) => unreachable!("it has no call of its own"),
            Request::RequestTxn(txn) => from_grpc(kv.txn(txn).await),
        }
    }

    async fn call_json(&self, request: &Request) -> Reply {
        let (path, body) = match request {
            Request::RequestRange(range) => ("/v3/kv/range", serde_json::to_string(range)),
            Request::RequestPut(put) => ("/v3/kv/put", serde_json::to_string(put)),
            Request::RequestDeleteRange(delete) => ("/v3/kv/deleterange", serde_json::to_string(delete)),
            Request::RequestLoad(_) => unreachable!("it has no call of its own"),
            Request::RequestTxn(txn) => ("/v3/kv/txn", serde_json::to_string(txn)),
        };
        self.post(path, &body.unwrap()).await
    }

    /// Sends any text to the gateway.
    pub async fn post(&self, path: &str, body: &str) -> Reply {
        let response =
            self.http.post(format!("{}{path}", self.url)).body(body.to_owned()).send().await.unwrap();
        let status = response.status();
        let body: Value =
            serde_json::from_slice(&response.bytes().await.unwrap()).expect("the answer is JSON");
        if status.is_success() {
            return Ok(body);
        }
        assert_eq!(body["error"], body["message"]);
        Err(Failure {
            code: Code::from_i32(serde_json::from_value(body["code"].clone()).unwrap()),
            message: body["message"].as_str().unwrap().to_owned(),
            http_status: Some(status.as_u16()),
        })
    }
}

fn from_grpc(reply: tonic::Result<tonic::Response<impl Serialize>>) -> Reply {
    match reply {
        Ok(response) => Ok(serde_json::to_value(response.get_ref()).unwrap()),
        Err(status) => {
            Err(Failure { code: status.code(), message: status.message().to_owned(), http_status: None })
        }
    }
}

/// An `int64` field, which JSON gives as a string, and leaves out if it is zero.
pub fn number(field: &Value) -> i64 {
    if field.is_null() { 0 } else { field.as_str().expect("an int64 is a string").parse().unwrap() }
}

pub fn revision_of(answer: &Value) -> i64 {
    number(&answer["header"]["revision"])
}

pub fn entries_of(answer: &Value) -> Vec<pb::KeyValue> {
    serde_json::from_value::<pb::RangeResponse>(answer.clone()).unwrap().kvs
}

/// As a key, the first of all; as a range's end, no end at all.
pub const ZERO: Bytes = Bytes::from_static(&[0]);

pub fn everything() -> pb::RangeRequest {
    pb::RangeRequest { key: ZERO, range_end: ZERO, ..Default::default() }
}

pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Request {
    Request::RequestPut(pb::PutRequest { key: key.into(), value: value.into(), ..Default::default() })
}

pub fn branch(requests: impl IntoIterator<Item = Request>) -> Vec<pb::RequestOp> {
    requests.into_iter().map(|request| pb::RequestOp { request: Some(request) }).collect()
}

/// A transaction without compares.
pub fn txn(requests: impl IntoIterator<Item = Request>) -> Request {
    Request::RequestTxn(pb::TxnRequest { success: branch(requests), ..Default::default() })
}
