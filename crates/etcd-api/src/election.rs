//! etcd's Election service. The leader is the candidate at the front of the queue. The texts of the errors are etcd's.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::{Stream, stream};
use tonic::Status;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;
use crate::pb;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::request_op::Request;
use crate::queue::{Front, compare, delete, only_if, reach_front, read_patiently, waiters_of};
use crate::service::{Reply, Service};
use crate::streaming::Streaming;
use crate::translate::{key_range, key_value};
use crate::watch::Cursor;

pub async fn campaign(backend: impl Backend, request: pb::CampaignRequest) -> Reply<pb::CampaignResponse> {
    let pb::CampaignRequest { name, lease, value } = request;
    let Front { header, key, create_revision, lease } =
        reach_front(backend, name.clone(), lease, value).await?;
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
        let put = pb::PutRequest {
            key: leader.key.clone(),
            value: request.value,
            ignore_lease: true,
            ..Default::default()
        };
        let response = self.run(&only_if(still_leads(&leader)?, Request::RequestPut(put)), timeout).await?;
        if response.succeeded {
            Ok(pb::ProclaimResponse { header: response.header })
        } else {
            Err(not_leader())
        }
    }

    pub async fn leader(self, request: pb::LeaderRequest, timeout: Duration) -> Reply<pb::LeaderResponse> {
        let mut response =
            self.run(&pb::RangeRequest { limit: 1, ..waiters_of(&request.name) }, timeout).await?;
        let leader = response.kvs.pop().ok_or_else(|| Status::unknown("election: no leader"))?;
        Ok(pb::LeaderResponse { header: response.header, kv: Some(leader) })
    }

    pub async fn resign(self, request: pb::ResignRequest, timeout: Duration) -> Reply<pb::ResignResponse> {
        let leader = request.leader.ok_or_else(leader_missing)?;
        let resignation = only_if(still_leads(&leader)?, delete(leader.key));
        Ok(pb::ResignResponse { header: self.run(&resignation, timeout).await?.header })
    }
}

fn still_leads(leader: &pb::LeaderKey) -> Reply<pb::Compare> {
    if leader.rev == 0 {
        return Err(not_leader());
    }
    Ok(compare(&leader.key, CompareTarget::Create, TargetUnion::CreateRevision(leader.rev)))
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
            None => Observer::of(&call.only_request().await?),
        };
        let leader = observer.next(&call.backend).await?;
        let header = Service(&call.backend).header(Timestamp(leader.mod_revision.cast_unsigned()));
        Ok(Some((pb::LeaderResponse { header: Some(header), kv: Some(leader) }, (call, Some(observer)))))
    })
}

struct Observer {
    read: pb::RangeRequest,
    /// Absent until the queue has been read, and again after falling too far behind.
    cursor: Option<Cursor>,
    /// In the order of the queue.
    candidates: Vec<pb::KeyValue>,
    last_told: Option<pb::KeyValue>,
    untold: VecDeque<pb::KeyValue>,
}

impl Observer {
    fn of(request: &pb::LeaderRequest) -> Self {
        Self {
            read: waiters_of(&request.name),
            cursor: None,
            candidates: Vec::new(),
            last_told: None,
            untold: VecDeque::new(),
        }
    }

    async fn next(&mut self, backend: &impl Backend) -> Reply<pb::KeyValue> {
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
                    self.candidates.retain(|other| other.key != candidate.key);
                    if !change.is_deletion() {
                        let place = self
                            .candidates
                            .partition_point(|other| other.create_revision < candidate.create_revision);
                        self.candidates.insert(place, candidate);
                    }
                }
                self.note_leader();
            }
        }
    }

    async fn read_queue(&mut self, backend: &impl Backend) -> Reply<()> {
        let response = read_patiently(backend, &self.read).await?;
        let revision = Timestamp(response.header.unwrap_or_default().revision.cast_unsigned());
        self.cursor = Some(Cursor::after(key_range(&self.read.key, &self.read.range_end)?, revision));
        self.candidates = response.kvs;
        self.note_leader();
        Ok(())
    }

    fn note_leader(&mut self) {
        if let Some(leader) = self.candidates.first()
            && self.last_told.as_ref() != Some(leader)
        {
            self.last_told = Some(leader.clone());
            self.untold.push_back(leader.clone());
        }
    }
}
