//! All that the client API needs from a node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use torc_leases::Backlog;
use torc_protocol::api::{Answer, Refusal, Transaction, Upkeep};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;
use torc_protocol::trace::Trace;

use crate::{QuietRanges, Restores, Rights};

/// A cheap handle to a node.
pub trait Backend: Clone + Send + Sync + 'static {
    /// Answers or refuses within `timeout`. The future is dropped if the client's connection ends.
    fn execute(&self, transaction: Transaction, timeout: Duration) -> impl Future<Output = Executed> + Send;

    /// The same for a transaction after which nothing relies on what this node has heard meanwhile. Another may run it.
    fn execute_anywhere(
        &self,
        transaction: Transaction,
        timeout: Duration,
    ) -> impl Future<Output = Executed> + Send {
        self.execute(transaction, timeout)
    }

    /// The same for the node's own work on leases.
    fn upkeep(&self, upkeep: Upkeep, _: Duration) -> impl Future<Output = Result<Answer, Refusal>> + Send {
        let answer = matches!(upkeep, Upkeep::AskGivenUp(_) | Upkeep::AskLost(_))
            .then(|| Answer::empty_at(Timestamp::ZERO));
        async { answer.ok_or(Refusal::Unavailable) }
    }

    /// The renewals that wait at this node. They are reported only if the node runs [`report_backlog`](crate::report_backlog).
    fn backlog(&self) -> Backlog {
        Backlog::default()
    }

    /// Gives the next batch of a range's changes within `timeout`. Dropping the future loses nothing.
    fn follow(
        &self,
        follow: Follow,
        timeout: Duration,
    ) -> impl Future<Output = Result<Arc<ChangeBatch>, FollowError>> + Send;
    /// Has the whole ring refuse reads below `at`, which must just have been read.
    fn compact(&self, at: Timestamp, timeout: Duration) -> impl Future<Output = Executed> + Send;

    /// The revision of the compaction that forbids reading at `at`, if this node has heard of one.
    fn compaction_above(&self, at: Timestamp) -> impl Future<Output = Option<Timestamp>> + Send;

    /// The borders of the segments that overlap a range, in order, as far as this node has heard of them.
    fn borders(&self, _: KeyRange) -> impl Future<Output = Vec<Key>> + Send {
        async { Vec::new() }
    }

    /// Why this node cannot serve at present, if it cannot.
    fn health(&self) -> impl Future<Output = Result<(), String>> + Send {
        async { Ok(()) }
    }

    /// Whether writes are being refused for want of room, which etcd calls the alarm `NOSPACE`.
    fn lacks_space(&self) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Where watches report that their ranges are quiet, if the node keeps notes of that.
    fn quiet_ranges(&self) -> Option<&QuietRanges> {
        None
    }

    /// Where watches hear of restores, if the node follows those.
    fn restores(&self) -> Option<&Restores> {
        None
    }

    /// The rights of the client on whose behalf this handle is used.
    fn rights(&self) -> &Rights;

    /// Asked for on every call.
    fn identity(&self) -> Identity;

    /// Asked for only by `Status` and `MemberList`.
    fn overview(&self) -> impl Future<Output = Overview> + Send;

    /// The few nodes that this one's clients should use.
    fn recommended_members(&self) -> impl Future<Output = Vec<Member>> + Send {
        async { self.overview().await.members }
    }
}

#[derive(Debug)]
pub struct Executed {
    pub result: Result<Answer, Refusal>,
    /// Where the time went, if the transaction was slow or the ring could not serve it.
    pub trace: Option<Box<Trace>>,
}

impl Executed {
    pub fn untraced(result: Result<Answer, Refusal>) -> Self {
        Self { result, trace: None }
    }
}

/// Who is answering; etcd calls these the cluster and member ids.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub ring: u64,
    pub node: u64,
    /// There are no elections, so only a recovery begins another term.
    pub term: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Overview {
    pub stored_bytes: u64,
    /// This node and any others that it knows of; it need not know the whole ring.
    pub members: Vec<Member>,
}

#[derive(Clone, Debug)]
pub struct Member {
    pub id: u64,
    pub name: String,
    pub peer: SocketAddr,
    pub client_url: String,
}
