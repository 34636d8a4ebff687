//! The write-ahead log (WAL). Every change is first appended here, and this is all that a sync waits for.
//!
//! The changes of one sync are one frame, which is compressed and has a checksum. A [`Writer`] begins each frame
//! on a new block, so a block that holds a synced frame is never written again. [`Contents`] reads a file back as far
//! as its first flaw. Neither touches a file except through [`BlockFile`] and [`std::io::Read`], which lets the simulator
//! run them over a disk of its own. `docs/design/storage.md` draws the bytes and argues why a crash is safe.

mod block_file;
pub mod files;
mod frame;
mod locator;
mod reader;
mod side_by_side;
mod sync_point;
mod writer;

pub use block_file::{BLOCK_BYTES, BlockFile, DirectFile, GROWTH_BYTES};
pub use frame::{Action, Entry, EntryBuffer, Lsn};
pub use reader::Contents;
pub use side_by_side::side_by_side;
pub use sync_point::{SyncPoint, SyncPointFile};
pub use writer::Writer;
