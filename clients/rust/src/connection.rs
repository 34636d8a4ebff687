//! Calls of torc's gRPC API, which are repeated until they are answered.

use std::iter::successors;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use prost::Message;
use tokio::time::{Instant, sleep, timeout};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use crate::{Error, pb};

pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const TXN: &str = "/etcdserverpb.KV/Txn";
const GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";

/// After this a call goes to the next endpoint, with twice the time.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// A lease is not renewed. It names new commits for this long, and then lasts long enough for the last of them.
const LEASE_IN_USE: Duration = Duration::from_secs(300);
const LEASE_SLACK: Duration = Duration::from_secs(60);

/// Ever longer pauses between attempts.
pub struct Backoff {
    longest_pause: Duration,
    deadline: Instant,
}

impl Backoff {
    pub fn until(deadline: Instant) -> Self {
        Self { longest_pause: Duration::from_millis(10), deadline }
    }

    /// Whether there is time for another attempt.
    pub async fn pause(&mut self) -> bool {
        let pause = self.longest_pause.mul_f64(fastrand::f64());
        self.longest_pause = Duration::from_secs(1).min(2 * self.longest_pause);
        if Instant::now() + pause >= self.deadline {
            return false;
        }
        sleep(pause).await;
        true
    }
}

/// Of one attempt.
struct Failure {
    message: String,
    /// Set if a node has answered.
    code: Option<Code>,
}

impl Failure {
    /// Only a node gives advice. Whatever else has answered knows nothing of the outcome.
    fn of(status: &Status, endpoint: &str) -> Self {
        match status.metadata().get("torc-advice").and_then(|advice| advice.to_str().ok()) {
            Some(advice) => {
                Self { message: format!("{} ({advice})", status.message()), code: Some(status.code()) }
            }
            None => {
                let cause = successors(std::error::Error::source(status), |error| error.source()).last();
                let cause = cause.map_or(status.message().into(), ToString::to_string);
                Self { message: format!("{endpoint}: {cause}"), code: None }
            }
        }
    }

    fn may_have_run(&self) -> bool {
        self.code
            .is_none_or(|code| code == Code::Unavailable && !self.message.contains("nothing was changed"))
    }

    fn may_pass(&self) -> bool {
        match self.code {
            None | Some(Code::Unavailable | Code::Aborted) => true,
            Some(code) => code == Code::ResourceExhausted && self.message.contains("too many requests"),
        }
    }
}

/// The ring keeps the outcome of the last commit under each lease, and runs none twice.
struct Name {
    lease: i64,
    use_until: Instant,
    sequence: u64,
}

pub struct Connection {
    endpoints: Vec<(String, Channel)>,
    current: AtomicUsize,
    idle_names: Mutex<Vec<Name>>,
    pub timeout: Duration,
}

impl Connection {
    pub async fn open(endpoints: Vec<(String, Endpoint)>, timeout: Duration) -> Result<Self, Error> {
        // A connection to a machine that has vanished would otherwise be kept for many minutes.
        let dial = |endpoint: Endpoint| {
            endpoint
                .connect_timeout(FIRST_PATIENCE)
                .http2_keep_alive_interval(2 * FIRST_PATIENCE)
                .connect_lazy()
        };
        let endpoints = Vec::from_iter(endpoints.into_iter().map(|(text, endpoint)| (text, dial(endpoint))));
        let connection = Self { endpoints, current: 0.into(), idle_names: Mutex::default(), timeout };
        let mut failures = Vec::new();
        for index in 0..connection.endpoints.len() {
            // A node refuses it by itself, and unlike etcd with advice.
            let (no_key, patience) =
                (Request::new(pb::RangeRequest::default()), timeout / connection.endpoints.len() as u32);
            match connection.attempt::<_, pb::RangeResponse>(index, RANGE, no_key, patience).await {
                Err(Failure { message, code: None }) => failures.push(message),
                _ => return Ok(Self { current: index.into(), ..connection }),
            }
        }
        Err(Error::refused(format!(
            "no node of torc answers ({}). A ring with TLS needs certificates, or a gateway with --plain-cert",
            failures.join("; ")
        )))
    }

    async fn attempt<In: Message + 'static, Out: Message + Default + 'static>(
        &self,
        index: usize,
        path: &'static str,
        mut request: Request<In>,
        patience: Duration,
    ) -> Result<Out, Failure> {
        let (endpoint, channel) = &self.endpoints[index];
        let mut grpc = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
        request.set_timeout(patience);
        let call = async {
            grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
            grpc.unary(request, PathAndQuery::from_static(path), ProstCodec::default()).await
        };
        let reply = timeout(patience, call).await.unwrap_or(Err(Status::cancelled("no answer")));
        reply.map(tonic::Response::into_inner).map_err(|status| Failure::of(&status, endpoint))
    }

    /// Only a call that has a name may write keys.
    pub async fn call<In: Message + Clone + 'static, Out: Message + Default + 'static>(
        &self,
        path: &'static str,
        message: &In,
        deadline: Instant,
        name: Option<&str>,
    ) -> Result<Out, Error> {
        if Instant::now() >= deadline {
            return Err(Error::refused("the transaction has timed out, and nothing was changed"));
        }
        let (mut backoff, mut patience, mut may_have_run) = (Backoff::until(deadline), FIRST_PATIENCE, false);
        let last = loop {
            let (index, began, mut request) =
                (self.current.load(Relaxed), Instant::now(), Request::new(message.clone()));
            if let Some(name) = name {
                request.metadata_mut().insert("torc-request-id", name.parse().expect("a name is ASCII"));
            }
            let failure = match self.attempt(index, path, request, patience.min(deadline - began)).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            may_have_run |= failure.may_have_run();
            if !failure.may_pass() {
                break failure;
            }
            self.current.store((index + 1) % self.endpoints.len(), Relaxed);
            if began.elapsed() > patience / 2 {
                patience *= 2;
            }
            if !backoff.pause().await {
                break failure;
            }
        };
        if name.is_some() && may_have_run {
            return Err(Error::OutcomeUnknown(last.message));
        }
        let code = last.code.filter(|_| !last.may_pass()).map(|code| code as i32);
        Err(Error::Refused { message: last.message, code })
    }

    pub async fn commit(&self, txn: &pb::TxnRequest, deadline: Instant) -> Result<pb::TxnResponse, Error> {
        let idle = self.idle_names().pop();
        if let Some(name) = idle.filter(|name| Instant::now() < name.use_until) {
            match self.commit_as(name, txn, deadline).await {
                // Somebody may have revoked the lease. Any other cause will show again.
                Err(refusal) if refusal.is(Code::FailedPrecondition) => {}
                outcome => return outcome,
            }
        }
        let use_until = Instant::now() + LEASE_IN_USE;
        let ttl = (LEASE_IN_USE + self.timeout + LEASE_SLACK).as_secs().cast_signed();
        let lease: pb::LeaseGrantResponse =
            self.call(GRANT, &pb::LeaseGrantRequest { ttl, id: 0 }, deadline, None).await?;
        self.commit_as(Name { lease: lease.id, use_until, sequence: 0 }, txn, deadline).await
    }

    async fn commit_as(
        &self,
        mut name: Name,
        txn: &pb::TxnRequest,
        deadline: Instant,
    ) -> Result<pb::TxnResponse, Error> {
        name.sequence += 1;
        let answer =
            self.call(TXN, txn, deadline, Some(&format!("{}/commit/{}", name.lease, name.sequence))).await?;
        self.idle_names().push(name);
        Ok(answer)
    }

    fn idle_names(&self) -> MutexGuard<'_, Vec<Name>> {
        self.idle_names.lock().expect("no holder of the lock panics")
    }
}
