//! Every way in which a call fails. Clients recognise etcd's errors by their exact text, so where etcd
//! has the same error, the code and the text are etcd's.

use axum::http::HeaderMap;
use tonic::Status;
use torc_protocol::api::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Refusal};

use crate::memory::{Full, TooSlow};

/// The text of the one error after which a write may or may not take effect.
pub const OUTCOME_UNKNOWN: &str = "etcdserver: request timed out";

pub const COMPACTED: &str = "etcdserver: mvcc: required revision has been compacted";

const KEY_NOT_FOUND: &str = "etcdserver: key not found";
const TOO_LARGE: &str = "torc: the range is too large for one request; read it in pages with a limit, \
    or delete it in batches with `torc delete-range`";

/// Why a request is turned away before it reaches the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("etcdserver: key is not provided")]
    EmptyKey,
    #[error("{KEY_NOT_FOUND}")]
    EmptyOperation,
    #[error("etcdserver: value is provided")]
    IgnoredValue,
    #[error("etcdserver: lease is provided")]
    IgnoredLease,
    #[error("etcdserver: duplicate key given in txn request")]
    DuplicateKey,
    #[error("etcdserver: too many operations in txn request")]
    TooManyOperations,
    #[error("etcdserver: invalid sort option")]
    Sort,
    #[error("torc: unknown compare target or operator")]
    Compare,
    #[error(
        "torc: torc-request-id must be LEASE/LABEL or LEASE/LABEL/SEQUENCE, with decimal numbers and a label of up to 128 bytes"
    )]
    RequestId,
    #[error("etcdserver: request is too large")]
    RequestTooLarge,
    #[error("torc: key is too large; the limit is {MAX_KEY_BYTES} bytes")]
    KeyTooLarge,
    #[error("torc: value is too large; the limit is {MAX_VALUE_BYTES} bytes")]
    ValueTooLarge,
}

impl From<Invalid> for Status {
    fn from(invalid: Invalid) -> Self {
        Status::invalid_argument(invalid.to_string())
    }
}

pub fn refused(refusal: Refusal) -> Status {
    match refusal {
        Refusal::Collected => Status::out_of_range(COMPACTED),
        Refusal::Future => Status::out_of_range("etcdserver: mvcc: required revision is a future revision"),
        Refusal::KeyNotFound => Status::invalid_argument(KEY_NOT_FOUND),
        Refusal::LeaseNotFound => Status::not_found("etcdserver: requested lease not found"),
        Refusal::TooLarge => Status::invalid_argument(TOO_LARGE),
        Refusal::Overloaded => Status::resource_exhausted("etcdserver: too many requests"),
        Refusal::NoRoom => Status::resource_exhausted("etcdserver: mvcc: database space exceeded"),
        Refusal::Unavailable => Status::unavailable(format!("torc: {refusal}")),
        // Not DeadlineExceeded: etcd's Go client answers that by sending even a write again, for as long
        // as its own deadline lasts. On Unavailable it repeats only reads.
        Refusal::OutcomeUnknown => Status::unavailable(OUTCOME_UNKNOWN),
    }
}

pub fn lease_failure(error: torc_leases::Error) -> Status {
    use torc_leases::Error;
    match error {
        Error::Refused(refusal) => refused(refusal),
        Error::NotFound { .. } => refused(Refusal::LeaseNotFound),
        Error::Foreign => permission_denied(),
        Error::Exists => Status::failed_precondition("etcdserver: lease already exists"),
        Error::Superseded | Error::NameReused => Status::failed_precondition(format!("torc: {error}")),
    }
}

/// Unlike etcd's error for a missing lease, this must not be taken to mean that the request has not run.
pub fn name_expired() -> Status {
    Status::failed_precondition(
        "torc: the lease in torc-request-id does not exist; this request will not run from now on, but may have run before",
    )
}

pub fn ttl_too_large() -> Status {
    Status::out_of_range("etcdserver: too large lease TTL")
}

impl From<Full> for Status {
    fn from(_: Full) -> Self {
        refused(Refusal::Overloaded)
    }
}

/// The call has run, and there is no room for its answer.
pub fn answer_withheld(may_have_written: bool) -> Status {
    refused(if may_have_written { Refusal::OutcomeUnknown } else { Refusal::Overloaded })
}

impl From<TooSlow> for Status {
    fn from(too_slow: TooSlow) -> Self {
        Status::aborted(format!("torc: {too_slow}"))
    }
}

/// Whether the client has asked for [`no_leader`].
pub fn requires_leader(headers: &HeaderMap) -> bool {
    let is_set = |name| headers.get(name).is_some_and(|value| value == "true");
    is_set("hasleader") || is_set("grpc-metadata-hasleader")
}

/// Clients that have asked for this error take it to mean that they should try another node.
pub fn no_leader() -> Status {
    Status::unavailable("etcdserver: no leader")
}

pub fn permission_denied() -> Status {
    Status::permission_denied("etcdserver: permission denied")
}
