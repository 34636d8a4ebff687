//! Who belongs to a ring, and connections that prove it. `docs/use/security.md` explains it for users.
//!
//! ```text
//! authority ──► a client's certificate, which names a role, and perhaps key prefixes
//!     ├───────► a node's certificate, in an invitation ──► one that the node signs for its present addresses
//!     ├───────► the list of revocations
//!     ├───────► the renewals: later certificates for the keys of those invitations
//!     └───────► the authority that replaces it
//! ```
//! Only what the authority itself has signed says who somebody is, so a node cannot grant anything.

mod address;
mod authorities;
mod authority;
mod certificate;
mod client_files;
mod connector;
mod credentials;
pub mod files;
mod invitation;
pub mod pacing;
mod prefixes;
mod refusal;
#[cfg(test)]
mod renewal_tests;
mod renewals;
mod revocations;
mod scavenger;
mod stream;
mod terms;
#[cfg(test)]
mod tests;
mod visit;

pub use address::Address;
pub use authorities::Authorities;
pub use authority::Authority;
pub use certificate::{Certificate, Name, Role};
pub use client_files::ClientFiles;
pub use connector::{Connector, Flags, is_https, refuse_https};
pub use credentials::{Acceptor, Credentials, Dialler, Protocol};
pub use invitation::Invitation;
pub use prefixes::Prefixes;
pub use refusal::{explain_refusal, is_of_unknown_authority};
pub use renewals::Renewals;
pub use revocations::Revocations;
pub use stream::Stream;
pub use visit::{Forbidden, Pieces, Visit};

/// A header of torc's own calls. No web page can send one whose name begins so.
pub const FROM_COMMAND: &str = "sec-torc-command";
