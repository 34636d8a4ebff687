//! Calls that are repeated, at one endpoint after another, until they are answered.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use futures_util::future::select_ok;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::{Code, Request};

use crate::endpoint::{Call, Endpoint, Failure};
use crate::span::{FIRST, Span};
use crate::{Error, pb};

/// After this a call is made again, with twice the time.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// How many other endpoints are asked at once whether they serve, after one has been silent.
const PROBES: usize = 8;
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

/// Revisions and leases mean something only to the ring that gave them out. Zero if no node has said which that is.
#[derive(Clone, Copy, Default)]
pub struct Ring(u64);

impl Ring {
    pub fn of(header: Option<pb::ResponseHeader>) -> Self {
        Self(header.unwrap_or_default().cluster_id)
    }

    pub fn is_not(self, other: Self) -> bool {
        self.0 != other.0 && self.0 != 0 && other.0 != 0
    }
}

/// The ring keeps the outcome of the last commit under each lease, and runs none twice.
struct Name {
    lease: i64,
    ring: Ring,
    /// By both clocks, since the monotonic one stands still while the machine sleeps, and the other can be set back.
    asked_for: (Instant, SystemTime),
    sequence: u64,
}

impl Name {
    fn is_in_use(&self) -> bool {
        self.asked_for.0.elapsed().max(self.asked_for.1.elapsed().unwrap_or_default()) < LEASE_IN_USE
    }
}

pub struct Connection {
    endpoints: Vec<Endpoint>,
    current: AtomicUsize,
    /// One task looks for an endpoint that serves, on behalf of all.
    probing: tokio::sync::Mutex<()>,
    idle_names: Mutex<Vec<Name>>,
    pub timeout: Duration,
}

impl Connection {
    pub async fn open(endpoints: Vec<Endpoint>, timeout: Duration) -> Result<Self, Error> {
        let mut failures = Vec::new();
        for (index, endpoint) in endpoints.iter().enumerate() {
            // A node refuses it by itself, and unlike etcd with advice.
            let no_key = Request::new(pb::RangeRequest::default());
            if let Err(Failure { message, code: None, .. }) =
                endpoint.attempt(no_key, timeout / endpoints.len() as u32).await
            {
                failures.push(message);
                continue;
            }
            let (probing, idle_names) = Default::default();
            return Ok(Self { endpoints, current: index.into(), probing, idle_names, timeout });
        }
        Err(Error::refused(format!(
            "no node of torc answers ({}). A ring with TLS needs certificates, or a gateway with --plain-cert",
            failures.join("; ")
        )))
    }

    fn first_patience(&self) -> Duration {
        FIRST_PATIENCE.min(self.timeout / self.endpoints.len().min(2) as u32)
    }

    /// Turns all calls from `shared` to an endpoint that serves. A silent site has too many to try in turn.
    async fn leave_silent(&self, silent: usize, shared: usize, deadline: Instant) {
        let Ok(_probing) = self.probing.try_lock() else { return drop(self.probing.lock().await) };
        let others = (0..self.endpoints.len()).filter(|&index| index != silent);
        let probed = fastrand::choose_multiple(others, PROBES);
        if self.current.load(Relaxed) != shared || probed.len() < 2 {
            return;
        }
        let patience = self.first_patience().min((deadline - Instant::now()) / 2);
        let probe = async |index: usize| match self.endpoints[index]
            .attempt(Request::new(Span::of(FIRST).read()), patience)
            .await
        {
            Err(failure) if failure.may_pass() => Err(()),
            _ => Ok(index),
        };
        if let Ok((index, _)) =
            select_ok(Vec::from_iter(probed.into_iter().map(|index| Box::pin(probe(index))))).await
        {
            self.current.store(index, Relaxed);
        }
    }

    /// Only a call that has a name may write keys.
    pub async fn call<C: Call>(
        &self,
        mut message: C,
        deadline: Instant,
        name: Option<&str>,
    ) -> Result<C::Answer, Error> {
        if Instant::now() >= deadline {
            return Err(Error::refused("the transaction has timed out, and nothing was changed"));
        }
        let (mut backoff, mut patience, mut may_have_run) =
            (Backoff::until(deadline), self.first_patience(), false);
        let mut shared = self.current.load(Relaxed);
        let mut index = shared;
        let last = loop {
            let (began, mut request) = (Instant::now(), Request::new(message.clone()));
            if let Some(name) = name {
                request.metadata_mut().insert("torc-request-id", name.parse().expect("a name is ASCII"));
            }
            let failure = match self.endpoints[index].attempt(request, patience.min(deadline - began)).await {
                Ok(answer) => {
                    // Other calls follow only to an endpoint that has answered, since a failure may be that of one range.
                    if index != shared {
                        self.current.store(index, Relaxed);
                    }
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            may_have_run |= failure.may_have_run();
            if !failure.may_pass() {
                break failure;
            }
            if began.elapsed() > patience / 2 {
                patience *= 2;
                message.lighten();
                _ = timeout_at(deadline, self.leave_silent(index, shared, deadline)).await;
            }
            let current = self.current.load(Relaxed);
            index = if current == shared { (index + 1) % self.endpoints.len() } else { current };
            shared = current;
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

    /// Commits nowhere but in that ring, since no other has the lease. Gives `None` if another has taken its place.
    pub async fn commit(
        &self,
        txn: pb::TxnRequest,
        ring: Ring,
        deadline: Instant,
    ) -> Result<Option<pb::TxnResponse>, Error> {
        let idle = self.idle_names().pop();
        if let Some(name) = idle.filter(|name| name.is_in_use() && !name.ring.is_not(ring)) {
            match self.commit_as(name, txn.clone(), deadline).await {
                // Somebody may have revoked the lease. Any other cause will show again.
                Err(refusal) if refusal.is(Code::FailedPrecondition) => {}
                outcome => return outcome.map(Some),
            }
        }
        let asked_for = (Instant::now(), SystemTime::now());
        let ttl = (LEASE_IN_USE + self.timeout + LEASE_SLACK).as_secs().cast_signed();
        let lease = self.call(pb::LeaseGrantRequest { ttl, id: 0 }, deadline, None).await?;
        let name = Name { lease: lease.id, ring: Ring::of(lease.header), asked_for, sequence: 0 };
        if name.ring.is_not(ring) {
            self.idle_names().push(name);
            return Ok(None);
        }
        self.commit_as(name, txn, deadline).await.map(Some)
    }

    async fn commit_as(
        &self,
        mut name: Name,
        txn: pb::TxnRequest,
        deadline: Instant,
    ) -> Result<pb::TxnResponse, Error> {
        name.sequence += 1;
        let answer =
            self.call(txn, deadline, Some(&format!("{}/commit/{}", name.lease, name.sequence))).await?;
        self.idle_names().push(name);
        Ok(answer)
    }

    fn idle_names(&self) -> MutexGuard<'_, Vec<Name>> {
        self.idle_names.lock().expect("no holder of the lock panics")
    }
}
