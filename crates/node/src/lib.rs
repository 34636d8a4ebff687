//! Drives the protocol with real sockets, timers and a disk.
//!
//! The protocol, the peers' connections and the client port all share one thread, so a request never
//! hops between threads. A second one waits for the disk. Only a gateway has more.

mod addresses;
pub mod backup_calls;
mod checksummed;
mod client_history;
mod client_port;
mod compression;
mod coordinators;
mod drill_file;
mod driver;
mod error;
mod expiry;
mod founding;
mod gate;
mod gateway_store;
mod health;
mod health_log;
mod holders;
mod listener;
mod members;
mod memory;
mod meters;
mod pace;
mod reachability;
mod recent_trouble;
mod restart;
mod retirement;
mod run;
mod seeds;
mod settings;
mod signals;
mod start;
mod stop_claim;
mod surroundings;
mod threads;
mod transport;
mod usage;
mod way_back;

pub use addresses::{Addresses, from_this_machine};
pub use client_port::STOP_CLAIM;
pub use client_port::{HOLD_OF_FUTURE, ORDER_TIMEOUT};
pub use error::Error;
pub use founding::found;
pub use restart::{keep_settings, kept_settings};
pub use retirement::{NODE_IS_GONE, RetirementOrder};
pub use run::{Ending, allow_many_sockets, run};
pub use settings::{PlainClients, Role, Settings, has_data};
pub use signals::{NOT_HANDED_OVER, exit_at_once, ignore_hangups};
pub use stop_claim::{ClaimOrder, STOP_CLAIM_LASTS};
pub use surroundings::Surroundings;
