//! One HTTP/1 connection to a client port. It closes when it is dropped.

use std::fmt;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::http::request::Builder;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::task::JoinSet;

use crate::Stream;

/// The node has answered that the caller's certificate does not allow the call, for this reason.
#[derive(Debug)]
pub struct Forbidden(String);

impl fmt::Display for Forbidden {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for Forbidden {}

pub struct Visit {
    node: String,
    sender: SendRequest<Full<Bytes>>,
    connection: JoinSet<hyper::Result<()>>,
}

impl Visit {
    pub async fn begin(stream: Stream, node: String) -> Result<Self> {
        let (sender, connection) = handshake(TokioIo::new(stream)).await?;
        Ok(Self { node, sender, connection: JoinSet::from_iter([connection]) })
    }

    /// The body of a successful answer.
    pub async fn get(&mut self, path: &str) -> Result<Bytes> {
        self.ask(Request::get(path), Bytes::new()).await?.whole().await
    }

    pub async fn post(&mut self, path: &str, kind: &str, body: Vec<u8>) -> Result<Bytes> {
        self.post_for_pieces(path, kind, body).await?.whole().await
    }

    /// The next call can be made once these have been read to their end.
    pub async fn post_for_pieces(&mut self, path: &str, kind: &str, body: Vec<u8>) -> Result<Pieces> {
        self.ask(Request::post(path).header(CONTENT_TYPE, kind), body.into()).await
    }

    async fn ask(&mut self, request: Builder, body: Bytes) -> Result<Pieces> {
        let request =
            request.header(HOST, &self.node).header(crate::FROM_COMMAND, "1").body(Full::new(body))?;
        let answer = async { self.sender.ready().await.map(|()| self.sender.send_request(request))?.await };
        let (head, body) = match answer.await {
            Ok(answer) => answer.into_parts(),
            Err(error) if error.is_parse() => {
                bail!("it does not answer in HTTP; a ring with TLS needs --cacert, --cert and --key")
            }
            // If the connection failed before the request left, only the connection knows why.
            Err(error) => match self.connection.join_next().await {
                Some(Ok(Err(cause))) => bail!(cause),
                _ => bail!(error),
            },
        };
        if head.status.is_success() {
            return Ok(Pieces(body));
        }
        let body = Pieces(body).whole().await?;
        ensure!(head.status != StatusCode::FORBIDDEN, Forbidden(String::from_utf8_lossy(&body).into_owned()));
        bail!("{}: {}", head.status, String::from_utf8_lossy(&body).trim())
    }
}

/// The body of a successful answer, as it arrives.
pub struct Pieces(Incoming);

impl Pieces {
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        Ok(self.0.frame().await.transpose()?.and_then(|frame| frame.into_data().ok()))
    }

    async fn whole(self) -> Result<Bytes> {
        Ok(self.0.collect().await?.to_bytes())
    }
}
