//! Real clients of etcd work against a ring, unchanged. `scripts/setup` installs them.
//!
//! The Python and Node scripts also run against a real etcd, so that they expect nothing that it would not do.

mod atomics;
mod etcdctl;
mod example;
mod large_reads;
mod late_writes;
mod leases;
mod packed_values;
mod patroni;
mod rust;
mod stale_reads;
mod watches;

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use crate::support::fleet::Fleet;
use crate::support::gateway::Gateway;
use crate::support::{Etcd, Ring};

fn run_script(folder: &str, interpreter: &str, script: &str) {
    let (etcd, ring) = (Etcd::start(), Ring::start(5));
    for store in [("etcd", etcd.endpoint), ("torc", ring.endpoints[0])] {
        run_against(store, folder, interpreter, script);
    }
}

fn run_against((store, endpoint): (&str, SocketAddr), folder: &str, interpreter: &str, script: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients").join(folder);
    let mut command = Command::new("env");
    command.current_dir(&folder).args(["no_proxy=127.0.0.1", interpreter, script]);
    let output = command.args([endpoint.ip().to_string(), endpoint.port().to_string()]).output().unwrap();
    assert!(
        output.status.success(),
        "against {store} (has scripts/setup run?): {}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[test]
fn grpcs_c_core_gets_health_checks_reflection_and_gzip_through_a_list_of_addresses() {
    run_against(("torc", Ring::start(5).endpoints[0]), "python", "venv/bin/python", "front_door.py");
}

#[tokio::test]
async fn the_code_of_the_guide_to_applications_works_on_a_ring_with_tls() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    for script in ["with_aetcd.py", "building.py"] {
        run_against(("torc", gateway.client), "python", "venv/bin/python", script);
    }
}

#[test]
fn pythons_aetcd_works() {
    run_script("python", "venv/bin/python", "with_aetcd.py");
}

#[test]
fn pythons_etcd3gw_works() {
    run_script("python", "venv/bin/python", "with_etcd3gw.py");
}

#[test]
fn nodes_etcd3_works_with_its_stm() {
    run_script("node", "node", "with-etcd3.js");
}
