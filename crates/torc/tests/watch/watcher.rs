//! One `Watch` call over gRPC, with short ways to say what is expected of it.

use std::net::SocketAddr;

use futures_util::stream;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Status, Streaming};
use torc_etcd_api::pb;
use torc_etcd_api::pb::event::EventType;
use torc_etcd_api::pb::watch_client::WatchClient;
use torc_etcd_api::pb::watch_request::RequestUnion;

use crate::support::TIMEOUT;
use crate::support::client::{Client, Request, Transport, revision_of};

pub struct Watcher {
    requests: mpsc::UnboundedSender<pb::WatchRequest>,
    responses: Streaming<pb::WatchResponse>,
}

impl Watcher {
    /// Returns once the first watch has been created. etcd answers a call only then.
    pub async fn open(endpoint: SocketAddr, first: pb::WatchCreateRequest) -> Self {
        Self::open_with(endpoint, first, &[]).await
    }

    pub async fn open_with(
        endpoint: SocketAddr,
        first: pb::WatchCreateRequest,
        metadata: &[(&'static str, &str)],
    ) -> Self {
        let (requests, mut unsent) = mpsc::unbounded_channel();
        requests.send(pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(first)) }).unwrap();
        let mut call = tonic::Request::new(stream::poll_fn(move |context| unsent.poll_recv(context)));
        for &(name, value) in metadata {
            call.metadata_mut().insert(name, value.parse().unwrap());
        }
        let mut client =
            WatchClient::new(Client::new(endpoint).channel).max_decoding_message_size(usize::MAX);
        let mut watcher = Self { requests, responses: client.watch(call).await.unwrap().into_inner() };
        let created = watcher.next().await;
        assert!(created.created && !created.canceled, "{created:?}");
        watcher
    }

    pub fn send(&self, request: RequestUnion) {
        self.requests.send(pb::WatchRequest { request_union: Some(request) }).unwrap();
    }

    pub async fn create(&mut self, request: pb::WatchCreateRequest) -> pb::WatchResponse {
        self.send(RequestUnion::CreateRequest(request));
        self.next().await
    }

    pub async fn try_next(&mut self) -> Result<pb::WatchResponse, Status> {
        let response = timeout(TIMEOUT, self.responses.message()).await.expect("a response comes")?;
        Ok(response.expect("the call goes on"))
    }

    pub async fn next(&mut self) -> pb::WatchResponse {
        self.try_next().await.unwrap()
    }

    /// The next `count` events, however they are divided among responses.
    pub async fn events(&mut self, count: usize) -> Vec<String> {
        let mut events = Vec::new();
        while events.len() < count {
            events.extend(self.next().await.events.iter().map(describe));
        }
        events
    }
}

/// Such as `a=2 was 1`, or `a deleted`.
pub fn describe(event: &pb::Event) -> String {
    let entry = event.kv.as_ref().unwrap();
    let change = match event.r#type() {
        EventType::Put => format!("{}={}", entry.key.escape_ascii(), entry.value.escape_ascii()),
        EventType::Delete => format!("{} deleted", entry.key.escape_ascii()),
    };
    match &event.prev_kv {
        Some(previous) => format!("{change} was {}", previous.value.escape_ascii()),
        None => change,
    }
}

/// All the keys under `folder/`.
pub fn under(folder: &str) -> pb::WatchCreateRequest {
    let (key, range_end) = (format!("{folder}/").into(), format!("{folder}0").into());
    pb::WatchCreateRequest { key, range_end, ..Default::default() }
}

pub fn delete(key: &'static str) -> Request {
    Request::RequestDeleteRange(pb::DeleteRangeRequest { key: key.into(), ..Default::default() })
}

/// Gives the revision.
pub async fn write(client: &Client, request: Request) -> i64 {
    revision_of(&client.call(Transport::Grpc, &request).await.unwrap())
}
