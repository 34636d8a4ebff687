//! What a refused client is told beyond the error's text: the limit or the cause, and whether to try again.
//!
//! Clients recognise etcd's errors by their exact text, so this goes into the header `torc-advice`, and in JSON into the
//! field `advice`.

use tonic::Status;
use torc_protocol::refusals::RefusalReason;
use torc_protocol::trace::{Cause, Delay, Stage};

const HEADER: &str = "torc-advice";

#[derive(Clone, Copy, strum::Display)]
pub enum Retry {
    #[strum(to_string = "the same request will fail again")]
    Never,
    #[strum(to_string = "try again after a pause")]
    Later,
    #[strum(to_string = "try again at another node")]
    Elsewhere,
    #[strum(to_string = "try again with a smaller request or a longer deadline")]
    WithMoreTime,
    #[strum(to_string = "try again only if the request is named or guarded")]
    IfGuarded,
}

pub fn advise(mut status: Status, cause: &str, retry: Retry) -> Status {
    let advice = format!("{cause}; {retry}").try_into().expect("no advice quotes the client");
    status.metadata_mut().insert(HEADER, advice);
    status
}

pub fn advice_in(status: &Status) -> Option<&str> {
    status.metadata().get(HEADER)?.to_str().ok()
}

/// Why the ring has not served a request that was in order.
pub fn explain(cause: Cause) -> (&'static str, Retry) {
    use Cause::{Peer, Refused};
    use RefusalReason as Reason;
    match cause {
        Refused(Reason::Stopping) => ("this node is stopping", Retry::Elsewhere),
        Refused(Reason::CutOff) => ("this node reaches no majority of any segment", Retry::Elsewhere),
        Refused(Reason::MaxRequests) => ("this node has too many requests in progress", Retry::Elsewhere),
        Refused(Reason::BulkMemory | Reason::ReadMemory | Reason::ClientMemory) => {
            ("this node holds too many bytes of requests and answers", Retry::Later)
        }
        Refused(Reason::NoSpace) => {
            ("most nodes that hold these keys are full, until keys are deleted or nodes added", Retry::Later)
        }
        Refused(Reason::BulkQueue)
        | Cause::Stage(Stage::Permit)
        | Peer(Stage::Permit, Delay::PeerWorking) => {
            ("other large writes to these keys came first", Retry::Later)
        }
        Refused(Reason::StalledSegment) | Peer(_, Delay::PeerSilent | Delay::Declined) => {
            ("too few replicas of these keys answer", Retry::Later)
        }
        Refused(Reason::WindowFull)
        | Peer(_, Delay::PeerOverloaded)
        | Cause::Stage(Stage::AdmissionQueue) => {
            ("this node or the replicas of these keys are overloaded", Retry::Later)
        }
        Refused(reason) => (reason.into(), Retry::Elsewhere),
        Peer(_, Delay::NobodyHeard) | Cause::Stage(Stage::Clock) => {
            ("this node has not heard from the ring", Retry::Elsewhere)
        }
        Cause::Stage(Stage::ViewLookup) => {
            ("this node has not found the replicas of these keys", Retry::Elsewhere)
        }
        Cause::Stage(Stage::NodeBusy) => ("this node was busy", Retry::Elsewhere),
        Cause::Retries | Peer(_, Delay::BehindWriter) => ("other transactions hold these keys", Retry::Later),
        Peer(_, Delay::LockOrDisk) => ("a replica waited for a lock or for its disk", Retry::Later),
        Peer(_, Delay::Disk) => ("the disks of the replicas are slow", Retry::Later),
        Peer(..) | Cause::Stage(_) => ("the work takes longer than the deadline allows", Retry::WithMoreTime),
    }
}
