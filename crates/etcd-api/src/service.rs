//! The calls themselves, which gRPC and JSON share.

use std::time::Duration;

use prost::Message;
use tonic::{Request, Response, Status};
use torc_protocol::api::{Answer, MAX_REQUEST_BYTES, Operation, Read, Refusal};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;
use crate::error::{Invalid, refused, unimplemented};
use crate::translate::Call;
use crate::{deadline, pb};

/// The release of etcd whose API this is. Clients choose their features and URLs by it.
pub const ETCD_VERSION: &str = "3.4.23";

/// `Status` has to answer when the ring does not.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// There are no elections, so the first term never ends.
const TERM: u64 = 1;

pub type Reply<T> = Result<Response<T>, Status>;

#[derive(Clone)]
pub struct Service<B> {
    backend: B,
}

impl<B: Backend> Service<B> {
    pub fn new(backend: B) -> Self {
        Self { backend }
    }

    async fn run<C: Call + Message>(&self, request: Request<C>) -> Reply<C::Response> {
        let timeout = deadline::timeout(request.metadata());
        let call = request.into_inner();
        if call.encoded_len() > MAX_REQUEST_BYTES {
            return Err(Invalid::RequestTooLarge.into());
        }
        let Answer { timestamp, outcome } =
            self.backend.execute(call.transaction()?, timeout).await.map_err(refused)?;
        Ok(Response::new(call.answer(self.header(timestamp), outcome)))
    }

    /// Reads an arbitrary key, only to learn a revision or whether one can be read.
    async fn probe(&self, at: Option<Timestamp>, timeout: Duration) -> Result<Timestamp, Refusal> {
        let read = Read { at, ..Read::of(KeyRange::single(&[0])) };
        Ok(self.backend.execute(Operation::Read(read).into(), timeout).await?.timestamp)
    }

    fn header(&self, revision: Timestamp) -> pb::ResponseHeader {
        let identity = self.backend.identity();
        pb::ResponseHeader {
            cluster_id: identity.ring,
            member_id: identity.node,
            revision: revision.0.cast_signed(),
            raft_term: TERM,
        }
    }
}

#[tonic::async_trait]
impl<B: Backend> pb::kv_server::Kv for Service<B> {
    async fn range(&self, request: Request<pb::RangeRequest>) -> Reply<pb::RangeResponse> {
        self.run(request).await
    }

    async fn put(&self, request: Request<pb::PutRequest>) -> Reply<pb::PutResponse> {
        self.run(request).await
    }

    async fn delete_range(&self, request: Request<pb::DeleteRangeRequest>) -> Reply<pb::DeleteRangeResponse> {
        self.run(request).await
    }

    async fn txn(&self, request: Request<pb::TxnRequest>) -> Reply<pb::TxnResponse> {
        self.run(request).await
    }

    /// History expires by age alone, so this checks the revision as etcd would, and does nothing more.
    async fn compact(&self, request: Request<pb::CompactionRequest>) -> Reply<pb::CompactionResponse> {
        let at = Timestamp(request.get_ref().revision.try_into().unwrap_or(0));
        let revision = self.probe(Some(at), deadline::timeout(request.metadata())).await.map_err(refused)?;
        Ok(Response::new(pb::CompactionResponse { header: Some(self.header(revision)) }))
    }
}

#[tonic::async_trait]
impl<B: Backend> pb::maintenance_server::Maintenance for Service<B> {
    async fn alarm(&self, request: Request<pb::AlarmRequest>) -> Reply<pb::AlarmResponse> {
        if request.get_ref().action() == pb::alarm_request::AlarmAction::Activate {
            return Err(unimplemented());
        }
        Ok(Response::new(pb::AlarmResponse { header: Some(self.header(Timestamp::default())) }))
    }

    async fn status(&self, request: Request<pb::StatusRequest>) -> Reply<pb::StatusResponse> {
        let probed = self.probe(None, deadline::timeout(request.metadata()).min(STATUS_TIMEOUT)).await;
        let header = self.header(probed.unwrap_or_default());
        let stored_bytes = self.backend.overview().await.stored_bytes.cast_signed();
        Ok(Response::new(pb::StatusResponse {
            header: Some(header),
            version: ETCD_VERSION.to_owned(),
            db_size: stored_bytes,
            db_size_in_use: stored_bytes,
            // Tools take "no leader" to mean "cannot serve", and every node that serves takes writes.
            leader: if probed.is_ok() { header.member_id } else { 0 },
            raft_term: TERM,
            errors: probed.err().iter().map(Refusal::to_string).collect(),
            ..Default::default()
        }))
    }
}

#[tonic::async_trait]
impl<B: Backend> pb::cluster_server::Cluster for Service<B> {
    async fn member_list(&self, _: Request<pb::MemberListRequest>) -> Reply<pb::MemberListResponse> {
        let members = self.backend.overview().await.members.into_iter().map(|member| pb::Member {
            id: member.id,
            name: member.name,
            peer_ur_ls: vec![format!("torc://{}", member.peer)],
            client_ur_ls: vec![format!("http://{}", member.client)],
        });
        let header = Some(self.header(Timestamp::default()));
        Ok(Response::new(pb::MemberListResponse { header, members: members.collect() }))
    }
}
