//! etcd's Election service. The leader is the candidate at the front of the queue. The texts of the errors are etcd's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, stream};
use prost::Message;
use tokio::time::Instant;
use tonic::Status;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;
use crate::error::Reply;
use crate::memory::{Account, Charge};
use crate::pb;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::request_op::Request;
use crate::queue::{Front, compare, delete, only_if, reach_front, read_patiently, waiters_of};
use crate::service::Service;
use crate::streaming::Streaming;
use crate::translate::{key_range, key_value};
use crate::watch::Cursor;

pub async fn campaign(backend: impl Backend, request: pb::CampaignRequest) -> Reply<pb::CampaignResponse> {
    let pb::CampaignRequest { name, lease, value } = request;
    let Front { header, key, create_revision, lease } =
        reach_front(backend, name.clone(), lease, Some(value)).await?;
    let leader = pb::LeaderKey { name, key, rev: create_revision, lease };
    Ok(pb::CampaignResponse { header, leader: Some(leader) })
}

impl<B: Backend> Service<'_, B> {
    pub async fn proclaim(
        self,
        request: pb::ProclaimRequest,
        timeout: Duration,
    ) -> Reply<pb::ProclaimResponse> {
        let leader = request.leader.ok_or_else(leader_missing)?;
        // etcd would create the key, and so a candidate that has never campaigned.
        if leader.rev == 0 {
            return Err(not_leader());
        }
        let put = |lease| {
            let (key, value) = (leader.key.clone(), request.value.clone());
            Request::RequestPut(pb::PutRequest {
                key,
                value,
                lease,
                ignore_lease: lease == 0,
                ..Default::default()
            })
        };
        let mut keeping = only_if(still_leads(&leader), put(0));
        keeping.compare.push(compare(&leader.key, CompareTarget::Lease, TargetUnion::Lease(leader.lease)));
        let began = Instant::now();
        let mut response = self.run(&keeping, timeout).await?;
        if !response.succeeded {
            let moving = only_if(still_leads(&leader), put(leader.lease));
            response = self.run(&moving, timeout.saturating_sub(began.elapsed())).await?;
        }
        if response.succeeded {
            Ok(pb::ProclaimResponse { header: response.header })
        } else {
            Err(not_leader())
        }
    }

    pub async fn leader(self, request: pb::LeaderRequest, timeout: Duration) -> Reply<pb::LeaderResponse> {
        let deadline = Instant::now() + timeout;
        let read = pb::RangeRequest { limit: 1, ..waiters_of(&request.name) };
        let mut response = self.pin_sightings(&read, self.run(&read, timeout).await?, deadline).await?;
        let leader = response.kvs.pop().ok_or_else(|| Status::unknown("election: no leader"))?;
        Ok(pb::LeaderResponse { header: response.header, kv: Some(leader) })
    }

    pub async fn resign(self, request: pb::ResignRequest, timeout: Duration) -> Reply<pb::ResignResponse> {
        let leader = request.leader.ok_or_else(leader_missing)?;
        let resignation = only_if(still_leads(&leader), delete(leader.key));
        Ok(pb::ResignResponse { header: self.run(&resignation, timeout).await?.header })
    }
}

fn still_leads(leader: &pb::LeaderKey) -> pb::Compare {
    compare(&leader.key, CompareTarget::Create, TargetUnion::CreateRevision(leader.rev))
}

fn not_leader() -> Status {
    Status::unknown("election: not leader")
}

fn leader_missing() -> Status {
    Status::unknown(r#""leader" field must be provided"#)
}

/// Tells of each new leader, and of each value that a leader proclaims.
pub fn observe<B: Backend>(
    call: Streaming<B, pb::LeaderRequest>,
) -> impl Stream<Item = Reply<pb::LeaderResponse>> + Send + use<B> {
    stream::try_unfold((call, None), async |(mut call, observer): (_, Option<Observer>)| {
        let mut observer = match observer {
            Some(observer) => observer,
            None => Observer::of(&call.only_request().await?, call.account.clone()),
        };
        let (leader, revision) = observer.next(&call.backend).await?;
        let header = Service(&call.backend).header(revision);
        Ok(Some((pb::LeaderResponse { header: Some(header), kv: Some(leader) }, (call, Some(observer)))))
    })
}

/// What a candidate takes without its key and value.
const CANDIDATE_BYTES: usize = 400;

struct Observer {
    read: pb::RangeRequest,
    /// Absent until the queue has been read, and again after falling too far behind.
    cursor: Option<Cursor>,
    candidates: Candidates,
    last_told: Option<pb::KeyValue>,
    /// Each with a revision at which it led.
    untold: VecDeque<(pb::KeyValue, Timestamp)>,
    account: Account,
    /// Pays for the candidates and for what is untold.
    charge: Option<Charge>,
}

#[derive(Default)]
struct Candidates {
    /// In the order of the queue.
    by_place: BTreeMap<(i64, Bytes), pb::KeyValue>,
    created: BTreeMap<Bytes, i64>,
    bytes: usize,
}

impl Candidates {
    fn remove(&mut self, key: &Bytes) {
        let removed =
            self.created.remove(key).and_then(|created| self.by_place.remove(&(created, key.clone())));
        self.bytes -= removed.as_ref().map_or(0, weigh);
    }

    fn insert(&mut self, candidate: pb::KeyValue) {
        // They are copied, since they may be small parts of a large page.
        let (key, value) = (Bytes::copy_from_slice(&candidate.key), Bytes::copy_from_slice(&candidate.value));
        self.bytes += weigh(&candidate);
        self.created.insert(key.clone(), candidate.create_revision);
        self.by_place
            .insert((candidate.create_revision, key.clone()), pb::KeyValue { key, value, ..candidate });
    }
}

fn weigh(candidate: &pb::KeyValue) -> usize {
    CANDIDATE_BYTES + candidate.encoded_len()
}

impl Observer {
    fn of(request: &pb::LeaderRequest, account: Account) -> Self {
        Self {
            read: waiters_of(&request.name),
            cursor: None,
            candidates: Candidates::default(),
            last_told: None,
            untold: VecDeque::new(),
            account,
            charge: None,
        }
    }

    async fn next(&mut self, backend: &impl Backend) -> Reply<(pb::KeyValue, Timestamp)> {
        loop {
            if let Some(leader) = self.untold.pop_front() {
                return Ok(leader);
            }
            let Some(cursor) = &mut self.cursor else {
                self.read_queue(backend).await?;
                continue;
            };
            let Ok(batch) = cursor.next(backend).await else {
                self.cursor = None;
                continue;
            };
            for transaction in batch.changes.chunk_by(|a, b| a.entry.modified == b.entry.modified) {
                for change in transaction {
                    let candidate = key_value(change.entry.clone());
                    self.candidates.remove(&candidate.key);
                    if !change.is_deletion() {
                        self.candidates.insert(candidate);
                    }
                }
                self.note_leader(transaction[0].entry.modified);
            }
            self.pay_for(self.candidates.bytes + self.untold.iter().map(|(it, _)| weigh(it)).sum::<usize>())?;
        }
    }

    async fn read_queue(&mut self, backend: &impl Backend) -> Reply<()> {
        self.candidates = Candidates::default();
        let response = read_patiently(backend, &self.read).await?;
        self.pay_for(response.kvs.iter().map(weigh).sum())?;
        let revision = Timestamp(response.header.unwrap_or_default().revision.cast_unsigned());
        self.cursor = Some(Cursor::after(key_range(&self.read.key, &self.read.range_end)?, revision));
        response.kvs.into_iter().for_each(|candidate| self.candidates.insert(candidate));
        self.note_leader(revision);
        Ok(())
    }

    fn pay_for(&mut self, bytes: usize) -> Reply<()> {
        if self.charge.as_ref().is_none_or(|charge| charge.bytes() != bytes) {
            self.charge = None;
            let mut charge = self.account.charge_nothing();
            charge.add(bytes)?;
            self.charge = Some(charge.standing());
        }
        Ok(())
    }

    fn note_leader(&mut self, at: Timestamp) {
        if let Some(leader) = self.candidates.by_place.values().next()
            && self.last_told.as_ref() != Some(leader)
        {
            self.last_told = Some(leader.clone());
            self.untold.push_back((leader.clone(), at));
        }
    }
}
