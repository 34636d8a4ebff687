//! Makes a call as JSON over HTTP/1, on a connection of its own.

use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::{Code, Status};

#[derive(Deserialize)]
struct Failure {
    code: i32,
    message: String,
}

/// Where the gateway has this gRPC method.
fn path_of(method: &str) -> String {
    let (service, name) =
        method.rsplit_once('.').and_then(|(_, it)| it.split_once('/')).expect("it is a path");
    let name = if name == "Compact" { "compaction" } else { name.trim_start_matches("Lease") };
    format!("/v3/{service}/{name}").to_lowercase()
}

pub async fn call<T: DeserializeOwned>(
    node: SocketAddr,
    method: &str,
    headers: &[(&str, String)],
    message: impl Serialize,
) -> Result<T, Status> {
    let body = serde_json::to_string(&message).expect("every message has a JSON form");
    let headers = String::from_iter(headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")));
    let (path, length) = (path_of(method), body.len());
    let request = format!(
        "POST {path} HTTP/1.1\r\nHost: {node}\r\nConnection: close\r\nContent-Length: {length}\r\n{headers}\r\n{body}"
    );
    let exchange = async {
        let (mut stream, mut response) = (TcpStream::connect(node).await?, String::new());
        stream.write_all(request.as_bytes()).await?;
        stream.read_to_string(&mut response).await.map(|_| response)
    };
    let response = exchange.await.map_err(|error| Status::unknown(error.to_string()))?;
    let (head, body) = response.split_once("\r\n\r\n").unwrap_or_default();
    let unreadable = |_| Status::unknown(format!("no whole JSON answer: {:.15}", head));
    if head.starts_with("HTTP/1.1 200") {
        return serde_json::from_str(body).map_err(unreadable);
    }
    let Failure { code, message } = serde_json::from_str(body).map_err(unreadable)?;
    Err(Status::new(Code::from(code), message))
}

#[test]
fn methods_have_the_paths_of_etcds_gateway() {
    assert_eq!(path_of("/etcdserverpb.KV/DeleteRange"), "/v3/kv/deleterange");
    assert_eq!(path_of("/etcdserverpb.KV/Compact"), "/v3/kv/compaction");
    assert_eq!(path_of("/etcdserverpb.Lease/LeaseTimeToLive"), "/v3/lease/timetolive");
    assert_eq!(path_of("/v3lockpb.Lock/Lock"), "/v3/lock/lock");
}
