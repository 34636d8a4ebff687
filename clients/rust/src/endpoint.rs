//! One attempt at a call of torc's gRPC API, at one node.

use std::iter::successors;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use prost::Message;
use tokio::time::timeout;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{self, Certificate, Channel, ClientTlsConfig, Identity};
use tonic::{Code, ConnectError, Request, Status};
use tonic_prost::ProstCodec;

use crate::pb;

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// A connection to a machine that has vanished would otherwise be kept for many minutes.
const PING_EVERY: Duration = Duration::from_secs(10);

pub trait Call: Message + Clone + 'static {
    const PATH: &str;
    type Answer: Message + Default + 'static;

    /// Asks for less, after an attempt that has taken too long.
    fn lighten(&mut self) {}
}

impl Call for pb::RangeRequest {
    const PATH: &str = "/etcdserverpb.KV/Range";
    type Answer = pb::RangeResponse;

    fn lighten(&mut self) {
        self.limit = (self.limit / 8).max(1);
    }
}

impl Call for pb::TxnRequest {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    type Answer = pb::TxnResponse;
}

impl Call for pb::LeaseGrantRequest {
    const PATH: &str = "/etcdserverpb.Lease/LeaseGrant";
    type Answer = pb::LeaseGrantResponse;
}

/// The files that `torc authority certify` writes. They are read again for a new connection.
#[derive(Clone, Debug)]
pub struct Certificates {
    pub cacert: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Certificates {
    fn secure(&self, address: transport::Endpoint) -> Result<transport::Endpoint, String> {
        let read = |file: &PathBuf| {
            std::fs::read(file).map_err(|error| format!("cannot read {}: {error}", file.display()))
        };
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(read(&self.cacert)?))
            .identity(Identity::from_pem(read(&self.cert)?, read(&self.key)?));
        address.tls_config(tls).map_err(|error| format!("cannot use the certificates: {error:?}"))
    }
}

/// Of one attempt.
pub struct Failure {
    pub message: String,
    /// Set if a node has answered.
    pub code: Option<Code>,
    was_sent: bool,
}

impl Failure {
    /// Only a node gives advice. Whatever else has answered knows nothing of the outcome.
    fn of(status: &Status, endpoint: &str) -> Self {
        if let Some(advice) = status.metadata().get("torc-advice").and_then(|advice| advice.to_str().ok()) {
            let message = format!("{} ({advice})", status.message());
            return Self { message, code: Some(status.code()), was_sent: true };
        }
        let causes = || successors(std::error::Error::source(status), |error| error.source());
        let cause = causes().last().map_or(status.message().into(), ToString::to_string);
        let was_sent = !causes().any(|cause| cause.is::<ConnectError>());
        Self { message: format!("{endpoint}: {cause}"), code: None, was_sent }
    }

    pub fn may_have_run(&self) -> bool {
        let is_open = |code| code == Code::Unavailable && !self.message.contains("nothing was changed");
        self.was_sent && self.code.is_none_or(is_open)
    }

    pub fn may_pass(&self) -> bool {
        match self.code {
            None | Some(Code::Unavailable | Code::Aborted) => true,
            Some(code) => code == Code::ResourceExhausted && self.message.contains("too many requests"),
        }
    }
}

pub struct Endpoint {
    text: String,
    certificates: Option<Certificates>,
    /// With the last good certificates.
    link: Mutex<(transport::Endpoint, Arc<Channel>)>,
}

impl Endpoint {
    pub fn new(text: &str, certificates: Option<Certificates>) -> Result<Self, String> {
        let usual = if certificates.is_some() { "https" } else { "http" };
        let (scheme, address) = text.split_once("://").unwrap_or((usual, text));
        let is_unix = scheme == "unix" && certificates.is_none();
        if scheme != usual && !is_unix {
            return Err("an endpoint has https if it has certificates, and otherwise http or unix".into());
        }
        let address = transport::Endpoint::from_shared(format!("{scheme}://{address}")).ok();
        let address = address.filter(|address| is_unix || address.uri().port().is_some());
        let address = address.ok_or("an endpoint is HOST:PORT or unix:///PATH")?;
        let mut address = address.connect_timeout(CONNECT_WITHIN).http2_keep_alive_interval(PING_EVERY);
        if let Some(certificates) = &certificates {
            address = certificates.secure(address)?;
        }
        let channel = Arc::new(address.connect_lazy());
        Ok(Self { text: text.into(), certificates, link: Mutex::new((address, channel)) })
    }

    pub async fn attempt<C: Call>(
        &self,
        mut request: Request<C>,
        patience: Duration,
    ) -> Result<C::Answer, Failure> {
        let channel = self.link().1.clone();
        let mut grpc = Grpc::new(Channel::clone(&channel)).max_decoding_message_size(usize::MAX);
        request.set_timeout(patience);
        let call = async {
            grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
            grpc.unary(request, PathAndQuery::from_static(C::PATH), ProstCodec::default()).await
        };
        let reply = timeout(patience, call).await.unwrap_or(Err(Status::cancelled("no answer")));
        let reply = reply.map(tonic::Response::into_inner).map_err(|status| Failure::of(&status, &self.text));
        if let Err(Failure { code: None, .. }) = reply {
            self.replace(&channel);
        }
        reply
    }

    /// The connection may be dead, or its certificate expired. Other calls on it go on to their ends.
    fn replace(&self, failed: &Arc<Channel>) {
        let (address, channel) = &mut *self.link();
        if Arc::ptr_eq(channel, failed) {
            if let Some(Ok(renewed)) = self.certificates.as_ref().map(|files| files.secure(address.clone())) {
                *address = renewed;
            }
            *channel = Arc::new(address.connect_lazy());
        }
    }

    fn link(&self) -> MutexGuard<'_, (transport::Endpoint, Arc<Channel>)> {
        self.link.lock().expect("no holder of the lock panics")
    }
}
