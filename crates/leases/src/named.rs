//! Requests that are safe to repeat, because the transaction also writes a receipt with its outcome.
//!
//! All attempts compare and write the same receipt, so only one of them runs, and the others answer from what it wrote.
//! Receipts belong to a lease, and no attempt runs once that has ended. A receipt is therefore never dropped while a late
//! attempt could still miss it.

use std::cmp::Ordering;

use futures_util::future::try_join;
use torc_protocol::api::{Answer, Entry, LeaseId, Operation, Read, Transaction};
use torc_protocol::changes::is_leap_ahead;
use torc_protocol::config::Bug;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

use crate::call::{Call, Error, pages};
use crate::host::Host;
use crate::rows::{Lease, is_unchanged};

/// What a client calls one of its requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub lease: LeaseId,
    /// A lease keeps one receipt for each of these.
    pub label: Key,
    /// A request with a higher number replaces the receipt, so a client that counts up needs only one.
    pub sequence: u64,
}

/// A hash of a request, which tells a retry from another request that was given the same name by mistake.
pub type Fingerprint = [u8; 16];

impl<H: Host> Call<'_, H> {
    /// Runs `transaction` unless it has run under this name already, and gives the result of its one run.
    /// `may_use` says whether the client may use the name's lease.
    pub async fn run_once(
        &self,
        name: &Name,
        fingerprint: Fingerprint,
        transaction: Transaction,
        may_use: impl Fn(&Lease) -> bool,
    ) -> Result<Answer, Error> {
        let key = name.lease.receipt(&name.label);
        loop {
            let (lease, (receipt, now)) =
                try_join(self.find(name.lease), async { Ok(self.get(&key).await?) }).await?;
            if !may_use(&lease) {
                return Err(Error::Foreign);
            }
            if let Some(result) = receipt.as_ref().and_then(|receipt| result_in(receipt, name, fingerprint)) {
                return result;
            }
            // A first attempt looks the same as the repeat of one whose receipt was given up.
            if lease.is_revived
                || is_leap_ahead(now, lease.granted)
                    && self.given_up_at(KeyRange::single(&key)).await? > lease.granted
            {
                return Err(Error::ReceiptsLost);
            }
            let mut conditions = vec![lease.exists()];
            if !self.host.planted(Bug::TrustMissingReceipt) {
                conditions
                    .push(is_unchanged(&key, receipt.map_or(Timestamp::ZERO, |receipt| receipt.modified)));
            }
            let label = [&name.sequence.to_be_bytes()[..], &fingerprint].concat().into();
            let then = vec![
                Operation::Record { key: key.clone(), label, transaction: transaction.clone() },
                Operation::Read(Read::of(KeyRange::single(&key))),
            ];
            if self.host.planted(Bug::ForgetFailedCompare) {
                let compare = Transaction { then: Vec::new(), ..transaction.clone() };
                let answer = self.execute(compare).await?;
                if !answer.outcome.conditions_held {
                    return Ok(answer);
                }
            }
            let answer = self.execute(Transaction { conditions, then, otherwise: Vec::new() }).await?;
            let written = pages(answer).flat_map(|page| page.entries).next();
            if let Some(result) = written.and_then(|receipt| result_in(&receipt, name, fingerprint)) {
                return result;
            }
        }
    }
}

/// What a receipt says of this request, or `None` if it is the receipt of an earlier one.
fn result_in(receipt: &Entry, name: &Name, fingerprint: Fingerprint) -> Option<Result<Answer, Error>> {
    let (sequence, rest) = receipt.value.split_first_chunk().expect("a receipt has a sequence number");
    match u64::from_be_bytes(*sequence).cmp(&name.sequence) {
        Ordering::Less => None,
        Ordering::Greater => Some(Err(Error::Superseded)),
        Ordering::Equal => Some(match rest.strip_prefix(&fingerprint) {
            Some(result) => Answer::recorded(result, receipt.modified).map_err(Error::Refused),
            None => Err(Error::NameReused),
        }),
    }
}
