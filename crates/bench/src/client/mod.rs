//! The way to the store: finding its nodes, calling them, and reading their CPU time.

mod connection;
mod cpu;
mod endpoints;
mod node;
mod pool;
mod watch;

pub use connection::{Call, Connection, Failure};
pub use cpu::{CpuMeter, own_cpu_time};
pub use endpoints::{Address, Endpoints, read_addresses};
pub use node::Node;
pub use pool::Pool;
pub use watch::{Skimmed, WatchStream};

/// Allows a connection from every thread to each of a thousand nodes, if the system does.
pub fn raise_open_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    // The limit that stays in force is enough for most runs.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
