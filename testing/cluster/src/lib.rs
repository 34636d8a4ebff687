//! Rings of real processes on one machine. It knows torc only by its commands and its client port, so it runs any build.
//!
//! A [`Ring`] starts, signals and ends its [`Node`]s, and asks for their [`Status`]. No process outlives the thread that
//! started it. Nodes listen on loopback addresses, which needs no privilege. A [`Sandbox`] gives the program a network of
//! its own, in which a [`Firewall`] can cut links, or each node can have the machine of one of the [`donors`].

mod authority;
pub mod donors;
mod firewall;
mod local_ring;
mod node;
mod process;
mod retry;
mod ring;
mod sandbox;
mod seat;
mod server;
mod small_disk;
mod status;
mod tools;

pub use authority::Authority;
pub use firewall::Firewall;
pub use local_ring::LocalRing;
pub use node::{Node, Overrides};
pub use process::Process;
pub use retry::retry;
pub use ring::{Endpoints, Id, NOT_HANDED_OVER, POLL, Ring, SITES, Settings};
pub use sandbox::Sandbox;
pub use seat::Seat;
pub use server::{Server, TIMEOUT, free_ports};
pub use small_disk::SmallDisk;
pub use status::{Borders, Browser, Segment, Status};
pub use tools::{admin_tool, child_command};
