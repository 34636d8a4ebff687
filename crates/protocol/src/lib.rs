//! The ring, its replica groups and its transactions, without I/O.

pub mod api;
pub mod keys;
pub mod time;
