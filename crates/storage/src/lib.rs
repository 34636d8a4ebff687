//! The protocol's store, on a real disk.
//!
//! Changes go to a `log`, and to a `cache` in memory that answers most reads. File by file, the log is
//! folded into RocksDB, the `engine`, which so sees few and sorted writes, and none on a request's path.
//!
//! Writes never wait for a sync; a [`Syncer`] makes them durable from another thread. Once the store
//! is open, any failure of the disk ends the process, so no caller ever sees a doubtful answer.

mod blocks;
mod cache;
mod disk;
mod engine;
mod folder;
mod log;
mod lull;
mod manifest;
mod mark;
mod open;
mod options;
mod quotes;
mod store;

pub use disk::Syncer;
pub use folder::{Folder, OpenError};
pub use options::Sizes;
pub use store::DiskStore;
