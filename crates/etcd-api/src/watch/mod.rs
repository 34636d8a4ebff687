//! etcd's Watch service. A `session` is one call with its watches, and `responses` turns batches into events.
//!
//! All that is kept for a watch is the revision up to which its client has been told. The next batch is asked for
//! only when the last has been sent, so a client that reads slowly merely falls behind. Its watch is cancelled as
//! compacted once it is further behind than the ring keeps history.

mod cursor;
mod quiet;
mod responses;
mod restores;
mod session;
mod unchanged;
mod watcher;

pub use cursor::Cursor;
pub use quiet::QuietRanges;
pub use restores::{Restores, note_restore};
pub use session::watch;
