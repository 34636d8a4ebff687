//! One port for clients and operators: etcd's API and the node's own pages, over HTTP/1 and HTTP/2.
//!
//! A node that is about to go closes the port and asks its clients to move on, while it still answers what they have sent.
//!
//! A node that is sick or alone asks the same of them, but keeps the port open for operators. It hangs up on each new HTTP/2 connection,
//! so gRPC clients back off and use their other endpoints. HTTP/1 is still served, and its health check fails.

mod access;
mod backup;
mod counted;
mod given_up;
mod hold;
mod http2;
mod metrics;
mod noted_revision;
mod operator;
mod presplit;
mod recover;
mod relay;
mod restored;
mod retire;
mod ring;
mod stop_claim;
mod yielding;

use std::collections::BTreeMap;
use std::future::pending;
use std::io::{self, Cursor};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response};
use axum::response::IntoResponse;
use axum::{BoxError, Router};
use futures_util::FutureExt;
use futures_util::future::select;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;
use socket2::Socket;
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;
use tokio::time::timeout;
use torc_etcd_api::grpc::AnyAuthority;
use torc_etcd_api::{Account, Backend, json};
use torc_tls::{Certificate, Stream};

use crate::backup_calls::{CHANGES, PAGES};
use crate::driver::Handle;
use crate::gate::{Admitted, ConnectionGate, Slot};
use crate::usage;
use access::Access;
use counted::Counted;
pub use hold::HOLD_OF_FUTURE;
pub use recover::ORDER_TIMEOUT;
pub use stop_claim::STOP_CLAIM;
use yielding::Yielding;

/// How HTTP/2's preface starts, and no HTTP/1 request.
const HTTP2_OPENING: [u8; 4] = *b"PRI ";
const OPENING_TIMEOUT: Duration = Duration::from_secs(30);
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// The kernel takes no more than this beyond what is in flight. It would otherwise take megabytes at long intervals, so a
/// slow client would look stalled, and a vanished one prompt.
const UNSENT_BYTES: u32 = 32 << 10;
/// Longer than any call may take, with time to spare for the largest answer on a slow link.
const LONGEST_STALL: Duration = Duration::from_secs(600);
/// An idle connection to a silent machine ends after a minute. `TCP_USER_TIMEOUT` would also end that of a live
/// client which has merely paused its reading.
const KEEPALIVE_IDLE_SECS: u32 = 30;
const KEEPALIVE_INTERVAL_SECS: u32 = 10;
const KEEPALIVE_PROBES: u32 = 3;

/// Once `closing` is ready, it parts with its clients although the node still takes requests.
pub async fn serve(
    gate: ConnectionGate,
    node: Handle,
    keeps_clients_when_sick: bool,
    closing: oneshot::Receiver<()>,
) {
    let closing = closing.shared();
    let parting_of = move |node: &Handle| select(Box::pin(node.parting()), closing.clone()).map(drop);
    let pages = operator::routes(node.clone())
        .merge(recover::routes(node.clone()))
        .merge(retire::routes(node.clone()))
        .merge(stop_claim::routes(node.clone()))
        .merge(ring::routes(node.clone()))
        .merge(gate.trust().map(access::routes).unwrap_or_default());
    let parting = parting_of(&node);
    // There are only as many kinds of access as the authority has certified.
    let by_access = Mutex::new(BTreeMap::new());
    let host = move |Admitted { stream, certificate, plain_url, slot, .. }| {
        let access = Access::of(certificate.as_ref());
        let node = node.on_behalf_of(access.rights.clone()).reached_at(plain_url.clone());
        let routes = access.routes;
        let build = || {
            let by_rights = json::routes(node.clone())
                .merge(hold::routes(node.clone()))
                .merge(presplit::routes(node.clone()))
                .merge(backup::routes(node.clone()))
                .merge(given_up::routes(node.clone()))
                .merge(restored::routes(node.clone()));
            access::guard(by_rights.merge(pages.clone()), routes)
        };
        let routes = by_access.lock().entry((access, plain_url)).or_insert_with(build).clone();
        let parting = parting_of(&node);
        let account = node.meters.budget.open_account_for(name_of(&stream, certificate.as_ref()));
        let becoming_unfit = if keeps_clients_when_sick {
            pending().left_future()
        } else {
            node.becoming_unfit().right_future()
        };
        let usage = node.meters.usage.client(name_of(&stream, certificate.as_ref()));
        let checks_host = stream.own_ip().is_none_or(|ip| ip.is_loopback()) && !stream.is_encrypted();
        usage.clone().own(Client { node, routes, slot, account, checks_host }.attend(
            stream,
            usage,
            parting,
            becoming_unfit,
        ))
    };
    tokio::select! {
        () = gate.serve(host) => {}
        () = parting => {}
    }
}

fn name_of(stream: &Stream, certificate: Option<&Certificate>) -> String {
    let address = || stream.other_ip().map_or("localhost".into(), |ip| ip.to_string());
    certificate.map_or_else(address, |certificate| certificate.name.to_string())
}

fn set_tcp_options(socket: &Socket) -> io::Result<()> {
    setsockopt(socket, sockopt::KeepAlive, &true)?;
    setsockopt(socket, sockopt::TcpKeepIdle, &KEEPALIVE_IDLE_SECS)?;
    setsockopt(socket, sockopt::TcpKeepInterval, &KEEPALIVE_INTERVAL_SECS)?;
    setsockopt(socket, sockopt::TcpKeepCount, &KEEPALIVE_PROBES)?;
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)
}

/// One connection, with the node and the routes as its certificate lets it see them.
struct Client<B> {
    node: B,
    routes: Router,
    slot: Arc<Slot>,
    account: Account,
    checks_host: bool,
}

impl<B: Backend> Client<B> {
    async fn attend(
        self,
        stream: Stream,
        usage: Arc<usage::Client>,
        parting: impl Future<Output = ()>,
        becoming_unfit: impl Future<Output = ()>,
    ) -> io::Result<()> {
        if stream.is_tcp() {
            set_tcp_options(&stream.socket())?;
        }
        tokio::select! {
            biased;
            outcome = self.converse(stream, &usage, parting, becoming_unfit) => outcome.map_err(io::Error::other),
            () = self.account.evicted() => Err(io::ErrorKind::OutOfMemory.into()),
            () = self.account.stalls_for(LONGEST_STALL) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn converse(
        &self,
        mut stream: Stream,
        usage: &usage::Client,
        parting: impl Future<Output = ()>,
        becoming_unfit: impl Future<Output = ()>,
    ) -> Result<(), BoxError> {
        let mut opening = [0; HTTP2_OPENING.len()];
        timeout(OPENING_TIMEOUT, stream.read_exact(&mut opening)).await??;
        let is_for_backup = AtomicBool::new(false);
        let (reader, writer) = tokio::io::split(Yielding::new(stream, &is_for_backup));
        let reader = Counted(Cursor::new(opening).chain(reader), |bytes| {
            _ = usage.received_bytes.inc_by(bytes as u64)
        });
        let writer = Counted(writer, |bytes| {
            usage.sent_bytes.inc_by(bytes as u64);
            self.account.note_sent(bytes);
        });
        if opening == HTTP2_OPENING {
            let mut becoming_unfit = pin!(becoming_unfit);
            // A gRPC client would take a finished handshake for a sign that it may send its calls here.
            if becoming_unfit.as_mut().now_or_never().is_some() {
                return Ok(());
            }
            let parting = pin!(parting);
            let stream = tokio::io::join(AnyAuthority::new(reader), writer);
            return http2::serve(stream, self, select(parting, becoming_unfit).map(drop)).await;
        }
        let service = service_fn(|request: Request<_>| {
            is_for_backup.fetch_or([PAGES, CHANGES].contains(&request.uri().path()), Ordering::Relaxed);
            self.route(request.map(Body::new)).map(|response| io::Result::Ok(response.map(Body::from)))
        });
        let mut http = http1::Builder::new();
        // An answer that is copied into a buffer would no longer be charged, or count as unsent.
        http.writev(true);
        // The wait for headers begins when the last answer has been sent, so it also ends idle connections.
        http.timer(TokioTimer::new()).header_read_timeout(LONGEST_STALL).max_buf_size(HTTP1_BUFFER_BYTES);
        let mut connection =
            pin!(http.serve_connection(TokioIo::new(tokio::io::join(reader, writer)), service));
        tokio::select! {
            outcome = &mut connection => return Ok(outcome?),
            () = parting => connection.as_mut().graceful_shutdown(),
        }
        Ok(connection.await?)
    }

    /// Answers anything but gRPC.
    async fn route(&self, request: Request<Body>) -> Response<json::AnswerBody> {
        self.slot.mark_used();
        let routes = TowerToHyperService::new(self.routes.clone());
        let answer = async |request| match access::check_host(&request) {
            Err(refusal) if self.checks_host => refusal.into_response(),
            _ => routes.call(request).await.into_response(),
        };
        json::serve(&self.account, request, answer).await
    }
}
