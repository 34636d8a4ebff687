//! The protocol's store, on a real disk.
//!
//! Changes go to a write-ahead log (WAL), and to a `cache` in memory that answers most reads. Each full file of the WAL
//! is checkpointed into RocksDB, the `engine`, which so sees few and sorted writes, and none on a request's path.
//!
//! Writes never wait for a sync; a [`Syncer`] makes them durable from another thread. Once the store
//! is open, any failure of the disk that it cannot mend ends the process, so no caller ever sees a doubtful answer.
//! `docs/design/storage.md` argues why a crash at any point is safe, and lists what is assumed of the disk.

mod backlog;
mod bad_sectors;
mod cache;
mod checkpoint;
mod device_file;
mod disk;
mod engine;
mod export;
mod folder;
mod idle;
mod large_reads;
mod leftovers;
mod loader;
mod logged;
mod lost;
mod manifest;
mod meter;
mod open_error;
mod options;
mod overlay;
mod parity;
mod quota;
mod reclaim;
mod recovery;
mod replay;
mod reserve;
mod rest;
mod salvage;
mod scrub;
mod small_files;
mod span;
mod store;
mod tables;
mod value_ref;
mod values;
mod wal_reserve;
mod warmer;
mod wipe;

pub use cache::CacheLimit;
pub use disk::Syncer;
pub use folder::Folder;
pub use loader::Loader;
pub use meter::{Figures, Meter};
pub use open_error::OpenError;
pub use options::Sizes;
pub use scrub::Scrubber;
pub use store::DiskStore;
