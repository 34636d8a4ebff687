//! Tests of the `torc` binary, on real processes.

mod bad_input;
mod bulk_load;
mod clients;
mod command_line;
mod copy;
mod etcd_parity;
mod faults;
mod functions;
mod gateway;
mod install;
mod kubernetes;
mod leases;
mod memory;
mod metrics;
mod network;
mod open_bugs;
mod page;
mod parity;
mod retire;
mod security;
mod support;
mod upgrade;
mod watch;
