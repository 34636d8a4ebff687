//! The protocol's store, on a real disk.
