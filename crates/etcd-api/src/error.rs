//! Every way in which a call fails. Clients recognise etcd's errors by their exact text, so where etcd
//! has the same error, the code and the text are etcd's.

use axum::http::HeaderMap;
use tonic::Status;
use torc_leases::LONGEST_TTL;
use torc_protocol::api::{
    LEASE_EXCESS_BYTES, LEASE_FREE_BYTES, MAX_ANSWER_BYTES, MAX_COMMIT_BYTES, MAX_KEY_BYTES, MAX_OPERATIONS,
    MAX_RANGES_TIMES_OPERATIONS, MAX_REQUEST_BYTES, MAX_VALUE_BYTES, MIN_OPERATION_BYTES, Refusal,
};
use torc_protocol::bulk_file::BadFile;
use torc_protocol::refusals::RefusalReason;
use torc_protocol::trace::Cause;

use crate::advice::{Retry, advise, explain};
use crate::memory::{BODY_TIMEOUT, Full, TooSlow};

pub type Reply<T> = Result<T, Status>;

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
    #[error("{}", Self::TooManyOperations)]
    TooManyRanges,
    #[error("etcdserver: invalid sort option")]
    Sort,
    #[error("torc: unknown compare target or operator")]
    Compare,
    #[error("torc: the operand of add, min or max must be a decimal integer of 64 bits")]
    Operand,
    #[error(
        "torc: torc-request-id must be LEASE/LABEL or LEASE/LABEL/SEQUENCE, with decimal numbers and a label of up to 128 bytes"
    )]
    RequestId,
    #[error("torc: torc-stale-read must be true or false")]
    StaleRead,
    #[error("torc: grpc-timeout must be a whole number and one of the units H, M, S, m, u and n, such as 5S")]
    Timeout,
    #[error(
        "torc: unchanged_since must be positive, and in a delete it excludes prev_kv and all other operations"
    )]
    UnchangedSince,
    #[error("etcdserver: request is too large")]
    RequestTooLarge,
    #[error("torc: key is too large; the limit is {MAX_KEY_BYTES} bytes")]
    KeyTooLarge,
    #[error("torc: value is too large; the limit is {MAX_VALUE_BYTES} bytes")]
    ValueTooLarge,
    #[error("torc: {0}")]
    BulkFile(BadFile),
    #[error("torc: a bulk file must be the only operation of its request")]
    LoadAmongOthers,
}

impl From<Invalid> for Status {
    fn from(invalid: Invalid) -> Self {
        let cause = match invalid {
            Invalid::RequestTooLarge => format!("a request may have {MAX_REQUEST_BYTES} bytes as protobuf"),
            Invalid::TooManyOperations => format!(
                "an operation counts as at least {MIN_OPERATION_BYTES} of a request's {MAX_REQUEST_BYTES} bytes, so a branch \
                 may have {MAX_OPERATIONS}"
            ),
            Invalid::TooManyRanges => format!(
                "the operations on ranges, multiplied by all the operations of their branch, may come to \
                 {MAX_RANGES_TIMES_OPERATIONS}, and {} compares may be of ranges",
                MAX_RANGES_TIMES_OPERATIONS.isqrt()
            ),
            _ => return in_vain(Status::invalid_argument(invalid.to_string())),
        };
        advise(Status::invalid_argument(invalid.to_string()), &cause, Retry::Never)
    }
}

/// For an error whose own text names the cause.
pub fn in_vain(status: Status) -> Status {
    advise(status, "the request itself is the cause", Retry::Never)
}

pub fn refused(refusal: Refusal) -> Status {
    refused_for(refusal, None)
}

pub fn refused_for(refusal: Refusal, cause: Option<Cause>) -> Status {
    let (cause, retry) = match (cause, refusal) {
        (Some(cause), _) => explain(cause),
        (None, Refusal::Overloaded) => explain(Cause::Refused(RefusalReason::WindowFull)),
        (None, Refusal::NoRoom) => explain(Cause::Refused(RefusalReason::NoSpace)),
        (None, _) => ("the replicas of these keys did not answer", Retry::Later),
    };
    let status = match refusal {
        Refusal::Collected => {
            let cause = "that revision is older than --history-secs or the last compaction";
            return advise(Status::out_of_range(COMPACTED), cause, Retry::Never);
        }
        Refusal::Future => {
            let status = Status::out_of_range("etcdserver: mvcc: required revision is a future revision");
            return advise(status, "the ring's time has not reached that revision", Retry::Later);
        }
        Refusal::KeyNotFound => return in_vain(Status::invalid_argument(KEY_NOT_FOUND)),
        Refusal::LeaseNotFound => return in_vain(Status::not_found("etcdserver: requested lease not found")),
        Refusal::NotANumber | Refusal::Overflow | Refusal::AppendTooLong | Refusal::NumberTaken => {
            let cause = "an atomic operation does not suit what is stored";
            return advise(Status::failed_precondition(format!("torc: {refusal}")), cause, Retry::Never);
        }
        Refusal::RangeChanged => return in_vain(Status::failed_precondition(format!("torc: {refusal}"))),
        Refusal::LeaseFull => {
            let cause = format!(
                "a lease's keys may have {LEASE_EXCESS_BYTES} bytes beyond the first {LEASE_FREE_BYTES} of each"
            );
            return advise(Status::invalid_argument(format!("torc: {refusal}")), &cause, Retry::Never);
        }
        Refusal::TooLarge => {
            let [answer, commit, outcome] =
                [MAX_ANSWER_BYTES, MAX_COMMIT_BYTES, MAX_VALUE_BYTES].map(|it| it >> 20);
            return in_vain(Status::invalid_argument(format!(
                "{TOO_LARGE}. A request may read {answer} MiB and commit {commit} MiB, and a named one may answer {outcome} MiB"
            )));
        }
        // Not DeadlineExceeded: etcd's Go client answers that by sending even a write again, for as long
        // as its own deadline lasts. On Unavailable it repeats only reads.
        Refusal::OutcomeUnknown => {
            return advise(Status::unavailable(OUTCOME_UNKNOWN), cause, Retry::IfGuarded);
        }
        Refusal::Overloaded => Status::resource_exhausted("etcdserver: too many requests"),
        Refusal::NoRoom => Status::resource_exhausted("etcdserver: mvcc: database space exceeded"),
        Refusal::Unavailable => Status::unavailable(format!("torc: {refusal} ({cause}; {retry})")),
    };
    advise(status, cause, retry)
}

pub fn lease_failure(error: torc_leases::Error) -> Status {
    use torc_leases::Error;
    match error {
        Error::Refused(refusal) => refused(refusal),
        Error::NotFound { .. } => refused(Refusal::LeaseNotFound),
        Error::Foreign => permission_denied(),
        Error::Exists => in_vain(Status::failed_precondition("etcdserver: lease already exists")),
        Error::Superseded | Error::NameReused | Error::ReceiptsLost => {
            in_vain(Status::failed_precondition(format!("torc: {error}")))
        }
    }
}

/// Unlike etcd's error for a missing lease, this must not be taken to mean that the request has not run.
pub fn name_expired() -> Status {
    in_vain(Status::failed_precondition(
        "torc: the lease in torc-request-id does not exist; this request will not run from now on, but may have run before",
    ))
}

pub fn ttl_too_large() -> Status {
    let status = Status::out_of_range("etcdserver: too large lease TTL");
    advise(status, &format!("a TTL may have {LONGEST_TTL:?}"), Retry::Never)
}

impl From<Full> for Status {
    fn from(_: Full) -> Self {
        answer_withheld(false)
    }
}

/// The call has run, and there is no room for its answer.
pub fn answer_withheld(may_have_written: bool) -> Status {
    let refusal = if may_have_written { Refusal::OutcomeUnknown } else { Refusal::Overloaded };
    refused_for(refusal, Some(Cause::Refused(RefusalReason::ClientMemory)))
}

impl From<TooSlow> for Status {
    fn from(too_slow: TooSlow) -> Self {
        let cause = format!("a request must arrive within {BODY_TIMEOUT:?}");
        advise(Status::aborted(format!("torc: {too_slow}")), &cause, Retry::Later)
    }
}

/// Whether the client has asked for [`no_leader`].
pub fn requires_leader(headers: &HeaderMap) -> bool {
    let is_set = |name| headers.get(name).is_some_and(|value| value == "true");
    is_set("hasleader") || is_set("grpc-metadata-hasleader")
}

/// Clients that have asked for this error take it to mean that they should try another node.
pub fn no_leader() -> Status {
    advise(
        Status::unavailable("etcdserver: no leader"),
        "this node could not serve the request",
        Retry::Elsewhere,
    )
}

pub fn permission_denied() -> Status {
    let status = Status::permission_denied("etcdserver: permission denied");
    advise(status, "the role or the prefixes of the certificate do not allow it", Retry::Never)
}
