//! Holds each release to the rule in `docs/upgrades.md`: it runs in one ring with the one before, and opens its folders.

mod folders;
mod mixed_ring;
mod restarts;

use crate::support::fleet::Node;
use crate::support::torc;

fn is_safe_to_stop(node: &Node, wait_secs: u32) -> bool {
    let flags = [format!("--endpoint={}", node.client), format!("--wait-secs={wait_secs}")];
    torc().arg("safe-to-stop").args(flags).output().unwrap().status.success()
}

/// A node that cannot read its store sets it aside and copies its data from the others, which no client would notice.
fn assert_kept_its_store(node: &Node) {
    assert!(!node.data.join("damaged-1").exists(), "node{} has set its store aside", node.number);
}
