//! The calls themselves, which gRPC and JSON share.

use std::pin::pin;
use std::time::Duration;

use axum::http::HeaderMap;
use prost::Message;
use tokio::time::{self, Instant, sleep};
use torc_leases::Name;
use torc_protocol::api::{Answer, MAX_REQUEST_BYTES, Operation, Read, Refusal, Transaction};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::CLIENT_KEYS;
use torc_protocol::time::Timestamp;

use crate::backend::{Backend, Executed};
use crate::deadline;
use crate::error::{
    Invalid, Reply, lease_failure, name_expired, no_leader, permission_denied, refused, refused_for,
    requires_leader,
};
use crate::host::OnRuntime;
use crate::load::check_rows;
use crate::named::{fingerprint, name_in};
use crate::pb;
use crate::pb::alarm_request::AlarmAction;
use crate::queue::adoption::Adoptions;
use crate::queue::lookups::{Lookups, pin_fronts};
use crate::queue::recipes::{execute_in_turn, queue_joined_by};
use crate::stale::relax;
use crate::timing::ServerTiming;
use crate::translate::Call;
use crate::unserved::unimplemented;

/// With this header, `MemberList` names every node that the answering one knows of, even dead ones.
pub const ALL_MEMBERS: &str = "torc-all-members";

/// The release of etcd whose API this is. Clients choose their features and URLs by it.
/// From 3.4.31 on, Kubernetes would serve lists from its cache that can be stale. See journal/decisions/kubernetes.md.
pub const ETCD_VERSION: &str = "3.4.23";

/// `Status` has to answer when the ring does not.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_FOR_HEALTH_AFTER: Duration = Duration::from_millis(300);

pub struct Service<'a, B>(pub &'a B);

impl<B: Backend> Service<'_, B> {
    /// `Range`, `Put`, `DeleteRange` or `Txn`. `remarks` are headers for the response.
    pub async fn transact<C: Call + Message>(
        self,
        call: C,
        headers: &HeaderMap,
        remarks: &mut HeaderMap,
    ) -> Reply<C::Response> {
        let mut transaction = self.admit(&call)?;
        check_rows(&transaction).await?;
        relax::<C>(&mut transaction, headers, remarks)?;
        let is_stale = transaction.is_stale_read();
        let only_reads = !transaction.may_write();
        let queue = queue_joined_by(&transaction);
        let (adoptions, lookups) = (Adoptions::of(&transaction), Lookups::of(&transaction));
        let transaction = pin_fronts(&call, transaction, self.0.rights());
        let transaction = adoptions.pin_before(lookups.pin_before(transaction, self.0.rights()));
        let timeout = deadline::timeout(headers);
        let deadline = Instant::now() + timeout;
        let Answer { timestamp, outcome } = match name_in(headers)? {
            // The box keeps the future of an ordinary call small.
            Some(name) if !only_reads => {
                Box::pin(self.run_once(name, &call, transaction, headers, deadline)).await?
            }
            _ => {
                let mut executed = match queue {
                    Some(queue) => Box::pin(execute_in_turn(self.0, queue, transaction, deadline)).await,
                    None => self.0.execute_anywhere(transaction, timeout).await,
                };
                if matches!(executed.result, Err(Refusal::TooLarge)) {
                    executed = Box::pin(self.shorten_page(&call, executed, deadline)).await?;
                }
                let Executed { result, trace } = executed;
                if let Some(trace) = &trace {
                    ServerTiming::of(trace).write(remarks);
                }
                match result {
                    Ok(answer) => answer,
                    Err(refusal) => {
                        return Err(match self.settle_refusal(refusal, &call, deadline).await {
                            Refusal::Unavailable if requires_leader(headers) => no_leader(),
                            refusal => refused_for(refusal, trace.map(|trace| trace.cause())),
                        });
                    }
                }
            }
        };
        let response =
            call.answer(self.header(timestamp), lookups.own_outcome(adoptions.own_outcome(outcome)));
        if only_reads && !is_stale && !self.sightings(&call, &response).is_empty() {
            return Box::pin(self.pin_sightings(&call, response, deadline)).await;
        }
        Ok(response)
    }

    /// Reads a page that was too large again with ever lower limits. Its client goes on after the last key that it gets.
    async fn shorten_page(
        &self,
        call: &(impl Call + Message),
        mut executed: Executed,
        deadline: Instant,
    ) -> Reply<Executed> {
        let mut shorter = call.shorter_page();
        while let Some(page) = shorter.filter(|_| matches!(executed.result, Err(Refusal::TooLarge))) {
            executed = self.0.execute(self.admit(&page)?, deadline - Instant::now()).await;
            shorter = page.shorter_page();
        }
        Ok(executed)
    }

    /// Like [`Self::transact`], as a step of another call.
    pub async fn run<C: Call + Message>(&self, call: &C, timeout: Duration) -> Reply<C::Response> {
        let deadline = Instant::now() + timeout;
        match self.0.execute(self.admit(call)?, timeout).await.result {
            Ok(Answer { timestamp, outcome }) => Ok(call.answer(self.header(timestamp), outcome)),
            Err(refusal) => Err(refused(self.settle_refusal(refusal, call, deadline).await)),
        }
    }

    /// No client is told that a lease is gone before its keys are.
    pub(crate) async fn settle_refusal(
        &self,
        refusal: Refusal,
        call: &impl Call,
        deadline: Instant,
    ) -> Refusal {
        if refusal != Refusal::LeaseNotFound {
            return refusal;
        }
        Box::pin(async {
            let Ok(transaction) = call.transaction() else { return refusal };
            let host = OnRuntime(self.0);
            torc_leases::Call::new(&host, deadline - Instant::now())
                .refusal_for_missing_lease(&transaction)
                .await
        })
        .await
    }

    /// Checks the call against the limits and the client's rights.
    pub fn admit(&self, call: &(impl Call + Message)) -> Reply<Transaction> {
        if call.encoded_len() > MAX_REQUEST_BYTES {
            return Err(Invalid::RequestTooLarge.into());
        }
        let transaction = call.transaction()?;
        if self.0.rights().allow(&transaction) { Ok(transaction) } else { Err(permission_denied()) }
    }

    async fn run_once<C: Call + Message>(
        &self,
        name: Name,
        call: &C,
        transaction: Transaction,
        headers: &HeaderMap,
        deadline: Instant,
    ) -> Reply<Answer> {
        let (host, fingerprint) = (OnRuntime(self.0), fingerprint(C::METHOD, call));
        let leases = torc_leases::Call::new(&host, deadline - Instant::now());
        match leases.run_once(&name, fingerprint, transaction, |lease| self.owns(lease)).await {
            Ok(answer) => Ok(answer),
            Err(torc_leases::Error::NotFound { .. }) => Err(name_expired()),
            Err(torc_leases::Error::Refused(refusal)) => {
                match self.settle_refusal(refusal, call, deadline).await {
                    Refusal::Unavailable if requires_leader(headers) => Err(no_leader()),
                    refusal => Err(refused(refusal)),
                }
            }
            Err(error) => Err(lease_failure(error)),
        }
    }

    /// Reads an arbitrary key, only to learn a revision or whether one can be read.
    async fn probe(&self, at: Option<Timestamp>, timeout: Duration) -> Result<Timestamp, Refusal> {
        let read = Read { at, ..Read::of(KeyRange::single(&CLIENT_KEYS.start)) };
        Ok(self.0.execute(Operation::Read(read).into(), timeout).await.result?.timestamp)
    }

    /// A revision of the present, if this node can serve. One range without a majority does not stop that.
    pub async fn present(&self, timeout: Duration) -> Result<Timestamp, Refusal> {
        let by_clock = async {
            sleep(ASK_FOR_HEALTH_AFTER).await;
            Box::pin(self.0.health()).await.ok()?;
            self.0.execute(Transaction::default(), timeout).await.result.ok()
        };
        let (mut probed, mut by_clock) =
            (pin!(self.probe(None, timeout)), pin!(time::timeout(timeout, by_clock)));
        tokio::select! {
            probed = &mut probed => match probed {
                Err(refusal) => by_clock.await.ok().flatten().map(|it| it.timestamp).ok_or(refusal),
                probed => probed,
            },
            answer = &mut by_clock => match answer {
                Ok(Some(answer)) => Ok(answer.timestamp),
                _ => probed.await,
            },
        }
    }

    pub fn header(&self, revision: Timestamp) -> pb::ResponseHeader {
        let identity = self.0.identity();
        pb::ResponseHeader {
            cluster_id: identity.ring,
            member_id: identity.node,
            revision: revision.0.cast_signed(),
            raft_term: identity.term,
        }
    }

    /// It affects every client, so it is only for those that may write every key.
    pub async fn compact(
        self,
        request: pb::CompactionRequest,
        timeout: Duration,
    ) -> Reply<pb::CompactionResponse> {
        let at = Timestamp(request.revision.try_into().unwrap_or(0));
        if !self.0.rights().may_write(&CLIENT_KEYS) {
            return Err(permission_denied());
        }
        let began = Instant::now();
        self.probe(Some(at), timeout).await.map_err(refused)?;
        let compacted = self.0.compact(at, timeout.saturating_sub(began.elapsed())).await;
        let revision = compacted.result.map_err(refused)?.timestamp;
        Ok(pb::CompactionResponse { header: Some(self.header(revision)) })
    }

    /// The only alarm is `NOSPACE`. It ends by itself with its cause, so clearing it changes nothing.
    pub async fn alarm(self, request: pb::AlarmRequest) -> Reply<pb::AlarmResponse> {
        let is_raised = match request.action() {
            AlarmAction::Activate => return Err(unimplemented("Maintenance/Alarm with ACTIVATE")),
            AlarmAction::Get => request.alarm() != pb::AlarmType::Corrupt && self.0.lacks_space().await,
            AlarmAction::Deactivate => false,
        };
        let header = self.header(Timestamp::default());
        let alarm = pb::AlarmMember { member_id: header.member_id, alarm: pb::AlarmType::Nospace.into() };
        Ok(pb::AlarmResponse { header: Some(header), alarms: Vec::from_iter(is_raised.then_some(alarm)) })
    }

    pub async fn status(self, _: pb::StatusRequest, timeout: Duration) -> Reply<pb::StatusResponse> {
        let probed = Box::pin(self.present(timeout.min(STATUS_TIMEOUT))).await;
        let header = self.header(probed.unwrap_or_default());
        // An etcd is never quite empty, and tools divide by this.
        let stored_bytes = self.0.overview().await.stored_bytes.max(1).cast_signed();
        let alarm =
            self.0.lacks_space().await.then(|| format!("memberID:{} alarm:NOSPACE ", header.member_id));
        Ok(pb::StatusResponse {
            header: Some(header),
            version: ETCD_VERSION.to_owned(),
            db_size: stored_bytes,
            db_size_in_use: stored_bytes,
            // Tools take "no leader" to mean "cannot serve", and every node that serves takes writes.
            leader: if probed.is_ok() { header.member_id } else { 0 },
            raft_term: header.raft_term,
            errors: probed.err().iter().map(Refusal::to_string).chain(alarm).collect(),
            ..Default::default()
        })
    }

    pub async fn member_list(
        self,
        _: pb::MemberListRequest,
        headers: &HeaderMap,
    ) -> Reply<pb::MemberListResponse> {
        let members = match headers.contains_key(ALL_MEMBERS) {
            true => self.0.overview().await.members,
            // Every call's future is as large as the largest.
            false => Box::pin(self.0.recommended_members()).await,
        };
        let members = members.into_iter().map(|member| pb::Member {
            id: member.id,
            name: member.name,
            peer_ur_ls: vec![format!("torc://{}", member.peer)],
            client_ur_ls: vec![member.client_url],
        });
        let header = Some(self.header(Timestamp::default()));
        Ok(pb::MemberListResponse { header, members: members.collect() })
    }
}
