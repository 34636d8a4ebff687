//! One call of a client, which may take several transactions within one deadline.

use std::time::Duration;

use torc_protocol::api::{Answer, Effect, Entry, Operation, Page, Read, Refusal, Transaction};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::{Instant, Timestamp};

use crate::host::Host;

/// Unless it is [`Refusal::OutcomeUnknown`], this call has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the lease does not exist")]
    NotFound {
        /// A revision at which neither it nor any of its keys does.
        revision: Timestamp,
    },
    #[error("the lease belongs to a client with other rights")]
    Foreign,
    #[error("a lease with this id exists already")]
    Exists,
    #[error(
        "a request with this name and a higher sequence number has run; this one will not run from now on"
    )]
    Superseded,
    #[error("this name and sequence number were given to a different request")]
    NameReused,
    #[error(
        "a recovery may have lost the receipts of this lease; this request will not run from now on, but may have run before; name further requests under a new lease"
    )]
    ReceiptsLost,
}

pub struct Call<'a, H> {
    pub(crate) host: &'a H,
    deadline: Instant,
}

impl<'a, H: Host> Call<'a, H> {
    pub fn new(host: &'a H, timeout: Duration) -> Self {
        Self { host, deadline: host.now() + timeout }
    }

    pub(crate) fn time_left(&self) -> Duration {
        self.deadline - self.host.now()
    }

    pub(crate) async fn execute(&self, transaction: Transaction) -> Result<Answer, Refusal> {
        let timeout = self.time_left();
        if timeout.is_zero() {
            return Err(Refusal::Unavailable);
        }
        self.host.execute(transaction, timeout).await
    }

    pub(crate) async fn read(&self, read: Read) -> Result<(Page, Timestamp), Refusal> {
        let answer = self.execute(Operation::Read(read).into()).await?;
        let timestamp = answer.timestamp;
        Ok((pages(answer).next().expect("a read gives a page"), timestamp))
    }

    /// It may miss the latest writes, but neither delays a writer nor waits for one. The timestamp is from before the reads.
    pub(crate) async fn read_recent(&self, reads: Vec<Read>) -> Result<Answer, Refusal> {
        self.execute(Transaction::read_committed(reads)).await
    }

    pub(crate) async fn get(&self, key: &Key) -> Result<(Option<Entry>, Timestamp), Refusal> {
        let (mut page, timestamp) = self.read(Read::of(KeyRange::single(key))).await?;
        Ok((page.entries.pop(), timestamp))
    }
}

/// What the reads of a transaction have found, in their order.
pub(crate) fn pages(answer: Answer) -> impl Iterator<Item = Page> {
    answer.outcome.effects.into_iter().filter_map(|effect| match effect {
        Effect::Read(page) => Some(page),
        _ => None,
    })
}
