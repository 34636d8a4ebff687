//! A ring or an etcd, reached through whichever of its nodes answers.
//!
//! A call may be made many times over, so only those that are safe to repeat belong here.

use std::cell::{Cell, OnceCell, RefCell};
use std::error::Error;
use std::future::pending;
use std::io;
use std::iter;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::join_all;
use futures_util::stream;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Endpoint;
use tonic::{Code, Request, Response, Status};
use torc_bulk::{falls_silent, first_of};
use torc_etcd_api::{REQUEST_ID, pb};
use torc_protocol::api::{HOLD_LASTS, Refusal};
use torc_protocol::keys::KeyRange;
use torc_tls::Forbidden;
use torc_topology::Topology;

use super::etcd::login::Login;
use super::nodes::{Node, Nodes};
use crate::caller::{Caller, RingInEra};
use crate::flags::Entrance;

/// For a call's first attempt. It doubles whenever one runs out of time, unless the node seems dead, since the link may be slow.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Name {
    pub lease: i64,
    pub label: u64,
    pub sequence: u64,
}

/// What becomes of a call for which the ring has no room or no majority.
#[derive(Clone, Copy, PartialEq)]
pub enum WhenRefused {
    Wait,
    Fail,
}

impl WhenRefused {
    /// The call is repeated after the outer error, and not after the inner one.
    fn sort<T>(self, failure: Status) -> Result<Result<T, Status>, Status> {
        if self == Self::Fail && is_refused(&failure) { Ok(Err(failure)) } else { Err(failure) }
    }
}

pub struct Store {
    nodes: Nodes,
    /// Only an etcd has users.
    pub login: Login,
    /// How long a call is repeated. It is short until the first answer, so that a wrong address is reported soon.
    time_limit: Cell<Duration>,
    /// The endpoints' cluster id. Until that is known, no other node is called.
    ring: OnceCell<u64>,
    /// The term of the latest era that has answered. It passes only to a descendant.
    term: Cell<u64>,
    /// The highest revision that the first era has named, and whether another era has followed.
    first_era: Cell<(i64, bool)>,
    before_new_era: Box<dyn Fn(u64) -> io::Result<()>>,
}

fn cannot_ask(failure: Status) -> anyhow::Error {
    anyhow!("cannot ask about recoveries: {}", failure.message())
}

impl Store {
    fn new(nodes: Nodes, time_limit: Duration) -> Self {
        let (ring, term, first_era) = Default::default();
        Self {
            nodes,
            login: Login::default(),
            time_limit: Cell::new(time_limit),
            ring,
            term,
            first_era,
            before_new_era: Box::new(|_| Ok(())),
        }
    }

    /// Takes at least one of etcd's members, as its address and a way to it.
    pub fn of_etcd(members: Vec<(String, Endpoint)>) -> Self {
        // All but one of them may hang.
        let time_limit = CALL_TIMEOUT * (1 << members.len().clamp(1, 5)) / 2;
        Self::new(Nodes::fixed(members), time_limit)
    }

    /// Also returns the ring's topology, unless the certificate is limited to prefixes and so may not see it.
    pub async fn of_ring(entrance: &Entrance) -> Result<(Self, Option<Topology>)> {
        Self::through(Caller::new(&entrance.certificates)?, entrance).await
    }

    pub async fn through(caller: Caller, entrance: &Entrance) -> Result<(Self, Option<Topology>)> {
        let topology = match caller.topology(&entrance.endpoint).await {
            Ok(topology) => Some(topology),
            Err(error) if error.is::<Forbidden>() => None,
            Err(error) => return Err(error),
        };
        let (nodes, ring) = Nodes::of_ring(caller.0, &entrance.endpoint, topology.as_ref()).await?;
        Ok((
            Self { ring: ring.map(OnceCell::from).unwrap_or_default(), ..Self::new(nodes, HOLD_LASTS) },
            topology,
        ))
    }

    /// If answers do not come in time, it asks for fewer keys than the limit.
    pub async fn range(&self, range: &pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        self.persist(async |node, patience| {
            let limit = if patience > CALL_TIMEOUT { range.limit.min(1) } else { range.limit };
            let range = pb::RangeRequest { limit, ..range.clone() };
            let answer = self
                .login
                .call(node.channel(), with_deadline(&range, patience), async |it| node.kv().range(it).await)
                .await?;
            self.check_ring(node, answer.header).await?;
            Ok(answer)
        })
        .await
    }

    /// Sets `in_doubt` if an attempt that was not answered may have run.
    pub async fn txn(
        &self,
        txn: &pb::TxnRequest,
        name: Option<Name>,
        when_refused: WhenRefused,
        in_doubt: &Cell<bool>,
    ) -> Result<pb::TxnResponse, Status> {
        let is_load =
            |op: &pb::RequestOp| matches!(op.request, Some(pb::request_op::Request::RequestLoad(_)));
        let has_piece = txn.success.iter().any(is_load);
        let call = async |node: &Rc<Node>, patience| {
            let mut request = with_deadline(txn, patience);
            if let Some(Name { lease, label, sequence }) = name {
                let name = format!("{lease}/{label}/{sequence}");
                request
                    .metadata_mut()
                    .insert(REQUEST_ID.as_str(), name.parse().expect("a name is plain text"));
            }
            let (mut kv, was_in_doubt) = (node.kv(), in_doubt.replace(true));
            let answer = tokio::select! {
                answer = kv.txn(request) => answer,
                () = self.falls_silent(node), if has_piece => return Err(Status::unavailable("the node is silent")),
            };
            if answer.as_ref().err().is_none_or(has_not_run) {
                in_doubt.set(was_in_doubt);
            }
            match (answer.map(Response::into_inner), name) {
                (Ok(answer), _) => self.check_ring(node, answer.header).await.map(|()| Ok(answer)),
                (Err(failure), Some(name)) if is_lease_gone(&failure) => {
                    self.check_ring_without_lease(node, name.lease, patience).await.map(|()| Err(failure))
                }
                (Err(failure), _) => when_refused.sort(failure),
            }
        };
        let patience = if has_piece { torc_bulk::DEADLINE } else { CALL_TIMEOUT };
        self.persist_with(patience, call, async |address| self.nodes.await_sign_of_life(address).await)
            .await?
    }

    async fn falls_silent(&self, node: &Node) {
        let other = async || {
            let others = self.nodes.some_others(node);
            first_of(others.iter().map(|address| self.nodes.await_sign_of_life(address))).await;
        };
        falls_silent(async || self.nodes.await_sign_of_life(&node.address).await, other).await;
    }

    /// Gives the new lease's id, which the ring chooses if `id` is 0. An attempt that is not answered may leave a lease behind, which expires unused.
    pub async fn grant(&self, id: i64, ttl: Duration, when_refused: WhenRefused) -> Result<i64, Status> {
        let grant = pb::LeaseGrantRequest { ttl: ttl.as_secs().cast_signed(), id };
        self.persist(async |node, patience| {
            // A refusal comes only at the deadline, and has to arrive before the attempt is given up.
            match node
                .lease()
                .lease_grant(with_deadline(&grant, patience / 2))
                .await
                .map(Response::into_inner)
            {
                Ok(answer) => self.check_ring(node, answer.header).await.map(|()| Ok(answer.id)),
                Err(failure) => when_refused.sort(failure),
            }
        })
        .await?
    }

    /// Gives those that have ended.
    pub async fn renew(&self, ids: &[i64]) -> Result<Vec<i64>, Status> {
        self.persist(async |node, _| {
            let renewals = Vec::from_iter(ids.iter().map(|&id| pb::LeaseKeepAliveRequest { id }));
            let mut answers = node.lease().lease_keep_alive(stream::iter(renewals)).await?.into_inner();
            let mut ended = Vec::new();
            for _ in ids {
                let answer = answers.message().await?.unwrap_or_default();
                self.check_ring(node, answer.header).await?;
                ended.extend((answer.ttl <= 0).then_some(answer.id));
            }
            Ok(ended)
        })
        .await
    }

    /// None if there is no such lease.
    pub async fn granted_ttl(&self, id: i64) -> Result<Option<Duration>, Status> {
        let ttl = self.lease(id, false).await?.granted_ttl;
        Ok((ttl > 0).then(|| Duration::from_secs(ttl.cast_unsigned())))
    }

    pub async fn lease(&self, id: i64, keys: bool) -> Result<pb::LeaseTimeToLiveResponse, Status> {
        self.persist(async |node, patience| {
            let question = with_deadline(&pb::LeaseTimeToLiveRequest { id, keys }, patience);
            let ask =
                async |it| node.lease().max_decoding_message_size(usize::MAX).lease_time_to_live(it).await;
            let answer = self.login.call(node.channel(), question, ask).await?;
            self.check_ring(node, answer.header).await.map(|()| answer)
        })
        .await
    }

    pub async fn leases(&self) -> Result<Vec<i64>, Status> {
        self.persist(async |node, patience| {
            let list = async |it| node.lease().max_decoding_message_size(usize::MAX).lease_leases(it).await;
            let question = with_deadline(&pb::LeaseLeasesRequest {}, patience);
            let answer = self.login.call(node.channel(), question, list).await?;
            self.check_ring(node, answer.header).await?;
            Ok(answer.leases.into_iter().map(|lease| lease.id).collect())
        })
        .await
    }

    pub async fn revoke(&self, id: i64) -> Result<(), Status> {
        self.persist(async |node, patience| {
            match node.lease().lease_revoke(with_deadline(&pb::LeaseRevokeRequest { id }, patience)).await {
                Ok(answer) => self.check_ring(node, answer.into_inner().header).await,
                Err(failure) if failure.code() == Code::NotFound => {
                    self.check_ring_without_lease(node, id, patience).await
                }
                Err(failure) => Err(failure),
            }
        })
        .await
    }

    /// Another ring would not know the lease either, and a refusal names no ring.
    async fn check_ring_without_lease(&self, node: &Node, id: i64, patience: Duration) -> Result<(), Status> {
        let question = with_deadline(&pb::LeaseTimeToLiveRequest { id, keys: false }, patience);
        self.check_ring(node, node.lease().lease_time_to_live(question).await?.into_inner().header).await
    }

    /// There is none for an etcd.
    pub fn caller(&self) -> Option<Caller> {
        self.nodes.caller()
    }

    pub fn any_node(&self) -> Rc<Node> {
        self.nodes.choose()
    }

    pub fn has_failed(&self, node: &Node) {
        self.nodes.has_failed(node);
    }

    /// Known from the first answer on.
    pub fn ring_id(&self) -> u64 {
        self.ring.get().copied().unwrap_or_default()
    }

    pub fn term(&self) -> u64 {
        self.term.get()
    }

    pub fn in_era(&self) -> RingInEra {
        RingInEra { ring: self.ring_id(), term: self.term() }
    }

    /// `note` is given a later era's term, before any answer of that era is accepted.
    pub fn before_each_new_era(&mut self, note: impl Fn(u64) -> io::Result<()> + 'static) {
        self.before_new_era = Box::new(note);
    }

    /// Whether the present era is that of `term`, or has come of it.
    pub async fn descends_from(&self, term: u64) -> Result<bool> {
        if term == self.term() {
            return Ok(true);
        }
        self.persist(async |node, _| self.is_descendant(node, self.term(), term).await)
            .await
            .map_err(cannot_ask)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.nodes.addresses()
    }

    /// For calls outside etcd's API; `call` is given a node's address, and must name the ring that it means.
    pub async fn at_any_node<T>(&self, call: impl AsyncFn(&str) -> Result<T, Status>) -> Result<T, Status> {
        self.persist(async |node, _| call(&node.address).await).await
    }

    /// In a long run an address may pass to a node of another ring, whose pages must not end up in a backup. The other side
    /// of a recovery is such a ring, although it has the same id.
    pub async fn check_ring(&self, node: &Node, header: Option<pb::ResponseHeader>) -> Result<(), Status> {
        let pb::ResponseHeader { cluster_id: ring, raft_term: term, revision, .. } =
            header.unwrap_or_default();
        if ring != 0 && *self.ring.get_or_init(|| ring) == ring && self.term() == 0 {
            self.term.set(term);
        }
        if self.ring.get() != Some(&ring) {
            return Err(Status::unavailable("the node does not answer for the same ring"));
        }
        while term != self.term() {
            let present = self.term();
            if !self.is_descendant(node, term, present).await? {
                return Err(Status::unavailable("the node is on the other side of a recovery"));
            }
            // Another call may have passed to another era meanwhile.
            if present == self.term() {
                (self.before_new_era)(term)?;
                self.term.set(term);
                self.first_era.update(|(highest, _)| (highest, true));
            }
        }
        if let (highest, false) = self.first_era.get() {
            self.first_era.set((highest.max(revision), false));
        }
        Ok(())
    }

    /// Fails if a recovery may have lost some of what has been written to `range` through this store.
    pub async fn ensure_writes_are_kept(&self, range: &KeyRange) -> Result<()> {
        // An answer tells of any recovery since the last write.
        let read =
            pb::RangeRequest { key: range.start.clone().into(), count_only: true, ..Default::default() };
        self.range(&read).await.map_err(cannot_ask)?;
        let ((highest, true), Some(caller)) = (self.first_era.get(), self.nodes.caller()) else {
            return Ok(());
        };
        ensure!(
            self.given_up_at(&caller, range).await? <= highest,
            "a recovery has given up writes to these keys while the command ran, so run it again; \
             a restore or import that had no flag needs --missing-only"
        );
        Ok(())
    }

    /// When a recovery last gave up writes to `range`, or zero.
    pub async fn given_up_at(&self, caller: &Caller, range: &KeyRange) -> Result<i64> {
        let ask = async |node: &str| {
            let answer = caller.given_up_at(node, self.in_era(), range).await;
            answer.map_err(|error| Status::from_error(error.into()))
        };
        self.at_any_node(ask).await.map_err(cannot_ask)
    }

    /// All of etcd's terms have one history.
    async fn is_descendant(&self, node: &Node, term: u64, ancestor: u64) -> Result<bool, Status> {
        let Some(caller) = self.nodes.caller() else { return Ok(true) };
        let terms = caller.terms_before(&node.address, term).await;
        Ok(terms.map_err(|error| Status::unavailable(format!("{error:#}")))?.contains(&ancestor))
    }

    /// `call` is told how long its attempt may take.
    pub async fn persist<T>(
        &self,
        call: impl AsyncFn(&Rc<Node>, Duration) -> Result<T, Status>,
    ) -> Result<T, Status> {
        self.persist_with(CALL_TIMEOUT, call, async |address| self.nodes.await_sign_of_life(address).await)
            .await
    }

    /// A node seems dead if it gives no sign of life while others do. If none does, the command's own link may be full.
    async fn persist_with<T>(
        &self,
        mut patience: Duration,
        call: impl AsyncFn(&Rc<Node>, Duration) -> Result<T, Status>,
        sign_of_life: impl AsyncFn(&str),
    ) -> Result<T, Status> {
        let began = Instant::now();
        let mut pause = FIRST_PAUSE;
        loop {
            let node = self.nodes.choose();
            let attempted = Instant::now();
            let alive = RefCell::new(Vec::new());
            let look_for_life = async {
                sleep(patience / 2).await;
                let asked = self.nodes.some_others(&node).into_iter().chain([node.address.clone()]);
                join_all(asked.map(async |address| {
                    sign_of_life(&address).await;
                    alive.borrow_mut().push(address);
                }))
                .await;
                pending().await
            };
            let outcome = tokio::select! {
                outcome = timeout(patience, call(&node, patience)) => outcome,
                never = look_for_life => never,
            };
            let is_late = attempted.elapsed() >= patience;
            let alive = alive.into_inner();
            let seems_dead = !alive.is_empty() && !alive.contains(&node.address);
            if is_late {
                self.nodes.redial(attempted);
            }
            if is_late && !seems_dead {
                patience *= 2;
            }
            let failure = match outcome.unwrap_or_else(|_| Err(Status::unavailable("no answer in time"))) {
                Ok(answer) => {
                    self.nodes.has_answered(&node).await;
                    self.time_limit.set(HOLD_LASTS);
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            let time_limit = match failure.code() {
                // A node that has only just started says so before it has heard of the hold. After a jump of the ring's
                // time all say so, until the hold has been renewed at a node that had granted it.
                _ if is_compacted(&failure) => CALL_TIMEOUT,
                Code::InvalidArgument | Code::OutOfRange | Code::Unimplemented => return Err(failure),
                Code::FailedPrecondition | Code::PermissionDenied | Code::Unauthenticated => {
                    return Err(failure);
                }
                _ => self.time_limit.get(),
            };
            if began.elapsed() >= time_limit {
                let cause = iter::successors(failure.source(), |&cause| cause.source()).last();
                let why = cause.map_or(failure.message().to_owned(), ToString::to_string);
                return Err(Status::new(failure.code(), format!("{why} (at {})", node.address)));
            }
            patience = patience.min(time_limit.saturating_sub(began.elapsed())).max(CALL_TIMEOUT);
            if is_late && seems_dead {
                self.nodes.is_silent(&node);
            } else {
                self.nodes.has_failed(&node);
            }
            self.nodes.search_if_all_have_failed().await;
            sleep(pause).await;
            // An overloaded ring needs its room for the clients who cannot wait.
            if failure.code() == Code::ResourceExhausted {
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }
}

pub fn is_compacted(failure: &Status) -> bool {
    failure.code() == Code::OutOfRange && failure.message().contains("has been compacted")
}

pub fn is_refused(failure: &Status) -> bool {
    match failure.code() {
        Code::ResourceExhausted => failure.message().contains("database space exceeded"),
        Code::Unavailable => failure.message().contains("nothing was changed"),
        _ => false,
    }
}

fn has_not_run(failure: &Status) -> bool {
    is_refused(failure) || matches!(failure.code(), Code::ResourceExhausted | Code::FailedPrecondition)
}

/// Whether a write was refused for its `unchanged_since`.
pub fn has_changed(failure: &Status) -> bool {
    failure.message().contains(&Refusal::RangeChanged.to_string())
}

pub fn is_lease_gone(failure: &Status) -> bool {
    failure.message().contains("the lease in torc-request-id does not exist")
}

fn with_deadline<M: Clone>(message: &M, patience: Duration) -> Request<M> {
    let mut request = Request::new(message.clone());
    request.set_timeout(patience);
    request
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_member_of_etcd_that_hangs_is_passed_over() {
        let member = |number: u8| (number.to_string(), Endpoint::from_static("http://127.0.0.1:1"));
        let store = Store::of_etcd(Vec::from([0, 1, 2].map(member)));
        let call = async |address: &str| if address == "2" { Ok(()) } else { pending().await };
        store.at_any_node(call).await.unwrap();
    }

    fn ring_of(nodes: u16) -> Store {
        let nodes = Nodes::at((1..=nodes).map(|port| format!("127.0.0.1:{port}")));
        Store::new(nodes, HOLD_LASTS)
    }

    #[tokio::test(start_paused = true)]
    async fn the_nodes_of_a_dead_site_take_ten_seconds_each_and_only_once() {
        let store = ring_of(9);
        let answer = async |address: &str| {
            if !address.ends_with('9') {
                pending().await
            }
        };
        let call = async |node: &Rc<Node>, _| {
            answer(&node.address).await;
            Ok(())
        };
        let began = Instant::now();
        for _ in 0..20 {
            store.persist_with(CALL_TIMEOUT, call, answer).await.unwrap();
        }
        assert!(began.elapsed() < 12 * CALL_TIMEOUT, "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_is_too_full_for_any_sign_of_life_is_not_taken_for_dead_nodes() {
        let call = async |_: &Rc<Node>, _| {
            sleep(3 * CALL_TIMEOUT).await;
            Ok(())
        };
        ring_of(64).persist_with(CALL_TIMEOUT, call, async |_| pending().await).await.unwrap();
    }
}
