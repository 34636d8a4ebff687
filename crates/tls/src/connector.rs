//! How every command reaches a client port: in plain text, or with the certificates that its flags name.

use std::fmt::{self, Display};
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hyper::Uri;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpStream, ToSocketAddrs};
use tonic::transport::{Channel, Endpoint};

use crate::client_files::{chain_in, key_in};
use crate::refusal::is_wrong_name;
use crate::{Credentials, Dialler, Invitation, Protocol, Stream, Visit, files};

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "certificates")]
pub struct Flags {
    /// The certificate of the ring's authority
    #[arg(long, value_name = "FILE", env = "TORC_CACERT", help_heading = "Certificates")]
    pub cacert: Option<PathBuf>,
    /// A client's certificate; or, without the other two, a node's invitation, which shows the ring but no keys
    #[arg(long, value_name = "FILE", env = "TORC_CERT", help_heading = "Certificates")]
    pub cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", env = "TORC_KEY", help_heading = "Certificates")]
    pub key: Option<PathBuf>,
}

impl Flags {
    /// The environment variables that stand in for the flags.
    pub const VARIABLES: [&str; 3] = ["TORC_CACERT", "TORC_CERT", "TORC_KEY"];

    pub fn connector(&self) -> Result<Connector> {
        let credentials = match (&self.cacert, &self.cert, &self.key) {
            (None, None, None) => return Ok(Connector::default()),
            (None, Some(invitation), None) => Invitation::read(invitation)
                .context("--cert needs --cacert and --key, unless it is an invitation")?
                .credentials(&[])?,
            (Some(cacert), Some(cert), Some(key)) => Credentials::new(
                files::read(cacert, chain_in)?.into(),
                files::read(cert, chain_in)?,
                files::read(key, key_in)?,
            ),
            _ => bail!("give --cacert, --cert and --key together"),
        };
        // Some of the files may have been named by the environment, and long forgotten.
        let connector = Connector::with(&credentials);
        let connector = connector.with_context(|| format!("cannot use {}", self.arguments().join(" ")))?;
        // A pipe can be read only once.
        let are_files =
            [&self.cacert, &self.cert, &self.key].into_iter().flatten().all(|path| path.is_file());
        Ok(Connector { files: are_files.then(|| Arc::new(self.clone())), ..connector })
    }

    /// As they are typed, for torc's commands and for `etcdctl` alike.
    pub fn arguments(&self) -> Vec<String> {
        let flags = [("cacert", &self.cacert), ("cert", &self.cert), ("key", &self.key)].into_iter();
        flags.filter_map(|(flag, file)| Some(format!("--{flag}={}", file.as_ref()?.display()))).collect()
    }
}

/// Whether an endpoint, as a person has written it, asks for TLS.
pub fn is_https(endpoint: &str) -> bool {
    endpoint.trim().split_once("://").is_some_and(|(scheme, _)| scheme.eq_ignore_ascii_case("https"))
}

/// For a command without certificates, which would speak plain text to this endpoint.
pub fn refuse_https(endpoint: &str) -> Result<()> {
    ensure!(!is_https(endpoint), "{endpoint} asks for TLS, which needs --cacert, --cert and --key");
    Ok(())
}

/// Plain text by default. It sets no time limits; callers do.
#[derive(Clone, Default)]
pub struct Connector {
    diallers: Option<Arc<Mutex<Diallers>>>,
    /// These are read for each connection, since a long command outlives a certificate.
    files: Option<Arc<Flags>>,
    yields: bool,
    /// All clones share it.
    is_alone: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Diallers {
    http1: Dialler,
    http2: Dialler,
}

impl Connector {
    pub fn with(credentials: &Credentials) -> Result<Self> {
        let dialler = |protocol| credentials.dialler(protocol, None);
        let diallers = Diallers { http1: dialler(Protocol::Http1)?, http2: dialler(Protocol::Http2)? };
        Ok(Self { diallers: Some(Arc::new(Mutex::new(diallers))), ..Self::default() })
    }

    /// The last good ones, if the files are bad or half replaced.
    fn diallers(&self) -> Option<Diallers> {
        let mut diallers = self.diallers.as_ref()?.lock().expect("no holder of the lock panics");
        if let Some(Ok(renewed)) = self.files.as_ref().map(|files| files.connector())
            && let Some(renewed) = (Self { files: None, ..renewed }).diallers()
        {
            *diallers = renewed;
        }
        Some(diallers.clone())
    }

    /// For a bulk job. Its HTTP/2 connections send only at the rate that other traffic leaves, as copies between nodes do.
    pub fn yielding(self) -> Self {
        Self { yields: true, ..self }
    }

    /// Says whether the nodes have other clients. If not, a bulk job puts up with longer queues.
    pub fn note_clients(&self, has_any: bool) {
        self.is_alone.store(!has_any, Relaxed);
    }

    /// `http` or `https`.
    pub fn scheme(&self) -> &'static str {
        if self.diallers.is_some() { "https" } else { "http" }
    }

    /// A gRPC channel that connects when it is first used, and again after a failure.
    pub fn channel(&self, endpoint: &Endpoint) -> Channel {
        endpoint.connect_with_connector_lazy(self.service())
    }

    /// Like [`Connector::channel`], but connects at once.
    pub async fn connect(&self, endpoint: &Endpoint) -> Result<Channel, tonic::transport::Error> {
        endpoint.connect_with_connector(self.service()).await
    }

    /// A bare connection to `node`, which is `HOST:PORT`, for a caller that speaks HTTP/2 by itself.
    pub async fn http2_stream(&self, node: impl Display) -> io::Result<Stream> {
        let stream = open(self.diallers().map(|it| it.http2), &node.to_string()).await?;
        if self.yields { stream.yielding(self.is_alone.clone()) } else { Ok(stream) }
    }

    /// The same for HTTP/1, for a caller that has to reach the socket before it begins a [`Visit`].
    pub async fn http1_stream(&self, node: &str) -> io::Result<Stream> {
        open(self.diallers().map(|it| it.http1), node).await
    }

    /// An HTTP/1 connection, for a caller that asks too often to shake hands each time.
    pub async fn visit(&self, node: impl Display) -> Result<Visit> {
        let node = node.to_string();
        Visit::begin(self.http1_stream(&node).await?, node).await
    }

    /// The body of a successful answer. This and [`Connector::post`] use a connection of their own.
    pub async fn get(&self, node: impl Display, path: &str) -> Result<Bytes> {
        self.visit(node).await?.get(path).await
    }

    pub async fn post(&self, node: impl Display, path: &str, kind: &str, body: Vec<u8>) -> Result<Bytes> {
        self.visit(node).await?.post(path, kind, body).await
    }

    fn service(
        &self,
    ) -> impl tower::Service<Uri, Response = TokioIo<Stream>, Error = io::Error, Future: Send> + use<> {
        let connector = self.clone();
        tower::service_fn(move |uri: Uri| {
            let connector = connector.clone();
            async move {
                let node = uri.authority().ok_or(io::ErrorKind::InvalidInput)?;
                connector.http2_stream(node.as_str()).await.map(TokioIo::new)
            }
        })
    }
}

impl fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.scheme())
    }
}

async fn open(dialler: Option<Dialler>, node: &str) -> io::Result<Stream> {
    let socket = dial(node).await?;
    let Some(dialler) = dialler else { return Ok(Stream::plain(socket)) };
    let address = socket.peer_addr()?;
    let host = node.rsplit_once(':').map_or(node, |(host, _)| host).trim_matches(['[', ']']);
    let (stream, _) = match dialler.connect(host, socket).await {
        // A node can show no host name but its invited one, so under any other it is known by its IP address.
        Err(error) if is_wrong_name(&error) && host.parse::<IpAddr>().is_err() => {
            dialler.connect(&address.ip().to_string(), dial(address).await?).await?
        }
        outcome => outcome?,
    };
    Ok(stream)
}

async fn dial(node: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(node).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}
