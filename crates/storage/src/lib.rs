//! The protocol's store, on a real disk.
//!
//! Writes never wait for a sync; a [`Syncer`] makes them durable from another thread. Once the store
//! is open, any failure of the disk ends the process, so no caller ever sees a doubtful answer.

mod engine;
mod folder;
mod mark;
mod options;

pub use engine::{DiskStore, Syncer};
pub use folder::{Folder, OpenError};
