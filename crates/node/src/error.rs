//! Why a node could not start, or could not go on.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use torc_storage::OpenError;
use torc_tls::Address;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("peers cannot dial {0}; give --advertise with the address at which they reach this machine")]
    NothingToAdvertise(SocketAddr),
    #[error("{0} is not an address that can be dialled")]
    Undialable(SocketAddr),
    #[error("cannot look up {0}")]
    Lookup(Address, #[source] io::Error),
    #[error("{0} cannot be reached from the --listen address: one is IPv4 and the other IPv6")]
    OtherFamily(SocketAddr),
    #[error(
        "{0} is not a loopback address, and traffic would be plain text; give --invitation, or --insecure"
    )]
    Exposed(SocketAddr),
    #[error("cannot use the seed {0}")]
    Seed(Address, #[source] Box<Error>),
    #[error(transparent)]
    Invitation(anyhow::Error),
    #[error(transparent)]
    PlainCertificate(anyhow::Error),
    #[error("--plain-cert needs --invitation; in a ring without TLS, every client may do anything")]
    PlainCertificateWithoutTls,
    #[error("--plain-socket needs --plain-cert and --plain-key, which say what its clients may do")]
    NoPlainCertificate,
    #[error(
        "plain clients come by way of loopback, where --client {0} does not listen; give it 0.0.0.0, or give --plain-socket"
    )]
    NoLoopback(SocketAddr),
    #[error("cannot listen at {0}")]
    ListenAtPath(PathBuf, #[source] io::Error),
    #[error(
        "this node has no data, and knows of no ring: give --join with the peer addresses of some members. If there is \
         no ring yet, run `torc found` once, with the same settings"
    )]
    NoRing,
    #[error(
        "{0} has been founded already, or has belonged to a ring, so no ring was founded. Start its node with \
         `torc node`. A new ring needs an empty folder"
    )]
    NotEmpty(PathBuf),
    #[error("this gateway knows of no ring yet: give --join with the peer addresses of some nodes")]
    NoSeeds,
    #[error("{0} holds a node's data; give the gateway a folder of its own")]
    GatewayInFolderOfNode(PathBuf),
    #[error("there are too few ports above the peer port for so many coordinators")]
    TooFewPorts,
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    #[error("cannot use the data folder {0}")]
    Data(PathBuf, #[source] OpenError),
    #[error("this node has left the ring, but could not wipe its data in {0}; that folder can be deleted")]
    Wipe(PathBuf, #[source] OpenError),
    #[error(
        "the seeds at {} and {} belong to different rings, and this node cannot tell which is meant; give --join with \
         the nodes of one",
        .0[0], .0[1]
    )]
    TwoRings([SocketAddr; 2]),
    #[error(
        "a copy of this data folder is already running at {0}, so this node has stopped; nothing was lost. \
         To move the node here, stop the other one first. To run both, give this one an empty folder"
    )]
    AnotherRun(SocketAddr),
    #[error(
        "this node is out: `torc recover` has let the ring go on without it, as {peer} has said. Its data in {data} \
         is untouched. To bring the machine back, empty that folder and start the node again. But if \
         that recovery was a mistake, keep the folder, and tell the ring's operator"
    )]
    Out { peer: SocketAddr, data: PathBuf },
    #[error("cannot set up the process")]
    Process(#[from] io::Error),
}

impl Error {
    /// Whether the cause lies around the node, and so may pass by itself.
    pub(crate) fn may_pass(&self) -> bool {
        use Error::*;
        matches!(self, Lookup(..) | Undialable(_) | OtherFamily(_) | Exposed(_) | Invitation(_) | Listen(..))
            || matches!(self, PlainCertificate(_) | ListenAtPath(..))
    }
}
