//! A caller that shows whatever certificate it is given, and shares no code with torc's own connector.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use rcgen::{CertificateParams, DnType, Issuer, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tonic::codegen::http::Request;
use tonic::{Code, Status};
use torc_etcd_api::grpc::message;
use torc_etcd_api::pb;

use crate::support::client::{branch, put, txn};
use crate::support::fleet::Fleet;

/// What a route needs of a caller.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Right {
    /// Any certificate of the ring will do.
    Enter,
    Monitor,
    /// With the borders of its segments.
    SeeTheRing,
    /// This and the next are for the key `k`.
    Read,
    Write,
    Administer,
}

#[derive(Debug)]
pub enum Route {
    Http(&'static str, String),
    Grpc(&'static str, Bytes),
}

/// Every route of the client port, each with a request that succeeds.
pub fn routes(fleet: &Fleet) -> Vec<(Right, Route)> {
    use Right::*;
    let list = fs::read_to_string(fleet.folder().join("torc-authority/revoked.crl")).unwrap();
    let hidden_write = pb::TxnRequest { failure: branch([txn([put("k", "")])]), ..Default::default() };
    let hidden_write_json = serde_json::to_string(&hidden_write).unwrap();
    let key = r#"{"key": "aw=="}"#;
    // The order that asks a node what it holds.
    let survey = String::from_iter([char::from(torc_protocol::formats::WIRE.newest), '\0', '\0']);
    // Only a recent revision can be held, and a new ring's count the wall clock's microseconds.
    let hold = format!("POST /hold/{}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
    let http = [
        (Monitor, "GET /", ""),
        (Monitor, "GET /page/main.js", ""),
        (Monitor, "GET /ring", ""),
        (Monitor, "GET /ring/reports", ""),
        (Monitor, "GET /last-backup", ""),
        (Monitor, "GET /leaps", ""),
        (SeeTheRing, "GET /ring/route?key=k", ""),
        (Enter, "GET /health", ""),
        (Monitor, "GET /metrics", ""),
        (SeeTheRing, "GET /node", ""),
        (SeeTheRing, &*format!("GET /node/{}", fleet[1].peer).leak(), ""),
        (Enter, "GET /version", ""),
        (Enter, "GET /revocations", ""),
        (Enter, "POST /revocations", &list),
        (SeeTheRing, "GET /renewals", ""),
        (Read, &*hold.leak(), ""),
        (Read, "GET /eras", ""),
        (Read, "POST /given-up", r#"{"start": [107], "end": {"Before": [107, 0]}}"#),
        (
            Write,
            "POST /restored",
            r#"{"range": {"start": [107], "end": {"Before": [107, 0]}}, "compacts": false}"#,
        ),
        (Administer, "POST /recover", &survey),
        (Read, "POST /v3/kv/range", key),
        (Enter, "POST /v3/kv/txn", ""),
        (Enter, "POST /v3/maintenance/status", ""),
        (Enter, "POST /v3/maintenance/alarm", ""),
        (Enter, "POST /v3/cluster/member/list", ""),
        (Write, "POST /v3/kv/put", key),
        (Write, "POST /v3beta/kv/put", key),
        (Write, "POST /v3alpha/kv/deleterange", key),
        (Write, "POST /v3/kv/txn", &hidden_write_json),
    ];
    // The three requests about a key all have it as their first field.
    let key = message::encode(&pb::PutRequest { key: "k".into(), ..Default::default() });
    let grpc = [
        (Read, "KV/Range", key.clone()),
        (Enter, "KV/Txn", message::encode(&())),
        (Enter, "Maintenance/Status", message::encode(&())),
        (Enter, "Maintenance/Alarm", message::encode(&())),
        (Enter, "Cluster/MemberList", message::encode(&())),
        (Write, "KV/Put", key.clone()),
        (Write, "KV/DeleteRange", key),
        (Write, "KV/Txn", message::encode(&hidden_write)),
    ];
    let http = http.map(|(right, line, body)| (right, Route::Http(line, body.into())));
    http.into_iter().chain(grpc.map(|(right, method, body)| (right, Route::Grpc(method, body)))).collect()
}

#[derive(Debug, PartialEq)]
pub enum Reception {
    Served,
    Forbidden,
    /// Got in, and failed for some other reason.
    Failed(String),
    /// No answer at all.
    ShutOut,
}

pub struct Caller {
    authorities: Vec<CertificateDer<'static>>,
    pub shown: Option<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)>,
}

impl Caller {
    pub fn without_certificate(fleet: &Fleet) -> Self {
        let authorities =
            CertificateDer::pem_file_iter(fleet.folder().join("torc-authority/ca.crt")).unwrap();
        Self { authorities: authorities.map(Result::unwrap).collect(), shown: None }
    }

    /// With the files that `torc authority certify` has written for `name`.
    pub fn client(fleet: &Fleet, name: &str) -> Self {
        let file = |extension| fleet.folder().join(name).with_extension(extension);
        let chain = vec![CertificateDer::from_pem_file(file("crt")).unwrap()];
        let key = PrivateKeyDer::from_pem_file(file("key")).unwrap();
        Self { shown: Some((chain, key)), ..Self::without_certificate(fleet) }
    }

    /// As the holder of an invitation, who is sly enough to sign itself an admin's certificate.
    pub fn node(fleet: &Fleet, invitation: &Path) -> Self {
        let own = CertificateDer::from_pem_file(invitation).unwrap();
        let own_key = KeyPair::try_from(&PrivateKeyDer::from_pem_file(invitation).unwrap()).unwrap();
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.distinguished_name.push(DnType::CommonName, "sly");
        params.distinguished_name.push(DnType::OrganizationalUnitName, "admin");
        let signed = params.signed_by(&key, &Issuer::from_ca_cert_der(&own, own_key).unwrap()).unwrap();
        Self { shown: Some((vec![signed.into(), own], key.into())), ..Self::without_certificate(fleet) }
    }

    pub async fn connect(&self, to: SocketAddr, protocol: &str) -> io::Result<TlsStream<TcpStream>> {
        let mut roots = RootCertStore::empty();
        self.authorities.iter().for_each(|authority| roots.add(authority.clone()).unwrap());
        #[expect(deprecated, reason = "there is only one provider to choose from")]
        let config = ClientConfig::builder().with_root_certificates(roots);
        let mut config = match &self.shown {
            Some((chain, key)) => config.with_client_auth_cert(chain.clone(), key.clone_key()).unwrap(),
            None => config.with_no_client_auth(),
        };
        config.alpn_protocols = vec![protocol.into()];
        TlsConnector::from(Arc::new(config)).connect(to.ip().into(), TcpStream::connect(to).await?).await
    }

    pub async fn visit(&self, node: SocketAddr, route: &Route) -> Reception {
        let visit = match route {
            Route::Http(line, body) => self.http(node, line, "", body).await,
            Route::Grpc(method, body) => self.grpc(node, method, body.clone()).await,
        };
        visit.unwrap_or(Reception::ShutOut)
    }

    pub async fn http(&self, node: SocketAddr, line: &str, headers: &str, body: &str) -> Result<Reception> {
        let length = body.len();
        let request = format!(
            "{line} HTTP/1.0\r\n{headers}content-type: application/json\r\ncontent-length: {length}\r\n\r\n{body}"
        );
        let mut stream = self.connect(node, "http/1.1").await?;
        stream.write_all(request.as_bytes()).await?;
        let mut status_line = [0; "HTTP/1.0 200".len()];
        stream.read_exact(&mut status_line).await?;
        Ok(match str::from_utf8(&status_line)? {
            "HTTP/1.0 200" => Reception::Served,
            "HTTP/1.0 403" => Reception::Forbidden,
            other => Reception::Failed(other.into()),
        })
    }

    /// The first response to a watch, over gRPC and over JSON.
    pub async fn watch(
        &self,
        node: SocketAddr,
        create: &pb::WatchCreateRequest,
    ) -> Result<[pb::WatchResponse; 2]> {
        let request_union = Some(pb::watch_request::RequestUnion::CreateRequest(create.clone()));
        let request = pb::WatchRequest { request_union };
        let (calls, connection) = h2::client::handshake(self.connect(node, "h2").await?).await?;
        tokio::spawn(connection);
        let first_piece = async |head, body: Bytes| {
            let (answer, mut stream) = calls.clone().ready().await?.send_request(head, false)?;
            stream.send_data(body, true)?;
            anyhow::Ok(answer.await?.into_body().data().await.context("no response")??)
        };
        let framed = first_piece(grpc_head("Watch/Watch"), message::encode(&request)).await?;
        let json_head = Request::post("http://node/v3/watch").body(())?;
        let line = first_piece(json_head, serde_json::to_vec(&request)?.into()).await?;
        let mut line: serde_json::Value = serde_json::from_slice(&line)?;
        Ok([prost::Message::decode(&framed[5..])?, serde_json::from_value(line["result"].take())?])
    }

    async fn grpc(&self, node: SocketAddr, method: &str, body: Bytes) -> Result<Reception> {
        let (calls, connection) = h2::client::handshake(self.connect(node, "h2").await?).await?;
        tokio::spawn(connection);
        let (answer, mut stream) = calls.ready().await?.send_request(grpc_head(method), false)?;
        stream.send_data(body, true)?;
        let (head, mut body) = answer.await?.into_parts();
        while body.data().await.transpose()?.is_some() {}
        let trailers = body.trailers().await?.unwrap_or(head.headers);
        let status = Status::from_header_map(&trailers).context("no status")?;
        Ok(match status.code() {
            Code::Ok => Reception::Served,
            Code::PermissionDenied => Reception::Forbidden,
            _ => Reception::Failed(status.to_string()),
        })
    }
}

pub fn grpc_head(method: &str) -> Request<()> {
    let request = Request::post(format!("http://node/etcdserverpb.{method}"));
    request.header("content-type", "application/grpc").body(()).unwrap()
}

/// Returns once the other side has ended the connection.
pub async fn await_hang_up(mut stream: impl AsyncReadExt + Unpin) {
    let mut sink = tokio::io::sink();
    let drained = tokio::time::timeout(crate::support::TIMEOUT, tokio::io::copy(&mut stream, &mut sink));
    assert!(drained.await.is_ok(), "the connection is still open");
}
