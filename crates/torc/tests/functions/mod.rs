//! The libraries in `clients/`, in which a transaction is a function. Both run the same programs.

mod conflicts;
mod endpoints;
mod faults;
mod lossy_relay;
mod manual;
mod model;
mod runner;
mod sizes;
mod switchboard;
