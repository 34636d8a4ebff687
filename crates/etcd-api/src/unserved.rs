//! The calls that torc does not serve, and what to use in their place.

use tonic::Status;

use crate::advice::{Retry, advise};

const IN_PLACE_OF_USERS: &str = "certificates carry roles and key prefixes, and `torc authority` issues them";
/// The first entry that a call's path contains is the one that applies. The paths of gRPC and of JSON are both here.
const ADVICE: [(&[&str], &str); 8] = [
    (&[".Auth/", "/auth/"], IN_PLACE_OF_USERS),
    (
        &["/MemberAdd", "/MemberPromote", "/member/add", "/member/promote"],
        "a node adds itself, with `torc node --join`",
    ),
    (
        &["/MemberRemove", "/member/remove"],
        "a node leaves when it gets SIGTERM, and a dead one is replaced unasked",
    ),
    (&["/MemberUpdate", "/member/update"], "restart the node with its new address"),
    (&["/Snapshot", "/snapshot"], "use `torc backup` and `torc restore`"),
    (&["/Defragment", "/defragment"], "nodes give back unused space by themselves"),
    (
        &["/MoveLeader", "/transfer-leadership"],
        "there is no leader, so use `torc safe-to-stop` before stopping a node",
    ),
    (&["/Hash", "/hash", "/Alarm", "/alarm"], "use `torc status` to see whether the ring is healthy"),
];
const OTHERWISE: &str = "torc has etcd's KV, Watch, Lease, Lock and Election services";
/// A path is the client's own text, and an error has to fit in a header.
const LONGEST_NAME: usize = 100;

/// The answer to a call of this path.
pub fn not_served(path: &str) -> Status {
    // On exactly this error, a client that has a password goes on without it.
    if path.ends_with(".Auth/Authenticate") || path.ends_with("/auth/authenticate") {
        let status = Status::failed_precondition("etcdserver: authentication is not enabled");
        return advise(status, IN_PLACE_OF_USERS, Retry::Never);
    }
    unimplemented(path)
}

pub fn unimplemented(path: &str) -> Status {
    let applies = |(parts, _): &&(&[&str], &str)| parts.iter().any(|part| path.contains(part));
    let advice = ADVICE.iter().find(applies).map_or(OTHERWISE, |(_, advice)| advice);
    Status::unimplemented(format!("torc: {path:.LONGEST_NAME$} is not served; {advice}"))
}
