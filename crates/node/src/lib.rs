//! Drives the protocol with real sockets, timers and a disk.
//!
//! The protocol, the peers' connections and the client port all share one thread, so a request never
//! hops between threads. A second one waits for the disk.

mod client_port;
mod door;
mod drill_file;
mod driver;
mod listener;
mod lookout;
mod meters;
mod pace;
mod run;
mod settings;
mod transport;

pub use client_port::Loss;
pub use run::{Ending, Error, run};
pub use settings::Settings;
