//! What a client is told if its call has run, and the node has no room for the answer.

use prost::Message;

use crate::pb;
use crate::pb::response_op::Response;

pub trait Answer: Message {
    /// Unless it is sure that the call has changed nothing, the client must be told that the outcome is unknown.
    fn may_have_written(&self) -> bool {
        true
    }
}

impl Answer for pb::TxnResponse {
    fn may_have_written(&self) -> bool {
        self.responses.iter().any(|operation| match &operation.response {
            Some(Response::ResponseRange(_)) => false,
            Some(Response::ResponseTxn(nested)) => nested.may_have_written(),
            _ => true,
        })
    }
}

impl Answer for tonic_health::pb::HealthCheckResponse {
    fn may_have_written(&self) -> bool {
        false
    }
}

macro_rules! only_read {
    ($($response:ident),*) => {
        $(impl Answer for pb::$response {
            fn may_have_written(&self) -> bool {
                false
            }
        })*
    };
}

macro_rules! may_write {
    ($($response:ident),*) => {
        $(impl Answer for pb::$response {})*
    };
}

only_read!(
    RangeResponse,
    AlarmResponse,
    StatusResponse,
    MemberListResponse,
    LeaseTimeToLiveResponse,
    LeaseLeasesResponse,
    LeaderResponse
);
may_write!(
    PutResponse,
    DeleteRangeResponse,
    CompactionResponse,
    LeaseGrantResponse,
    LeaseRevokeResponse,
    LockResponse,
    UnlockResponse,
    CampaignResponse,
    ProclaimResponse,
    ResignResponse
);
