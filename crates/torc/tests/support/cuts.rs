//! Partitions of a fleet. Use them only inside a `Sandbox`.

use std::process::Command;

use super::fleet::Fleet;

fn nft(script: &str) {
    assert!(Command::new("nft").arg(script).status().unwrap().success());
}

pub fn cut(fleet: &Fleet, near: &[usize], far: &[usize]) {
    let [ours, theirs] = [near, far]
        .map(|side| Vec::from_iter(side.iter().map(|&it| fleet[it].peer.ip().to_string())).join(", "));
    nft(&format!(
        "add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; \
         add rule ip cut in ip saddr {{ {ours} }} ip daddr {{ {theirs} }} drop; \
         add rule ip cut in ip saddr {{ {theirs} }} ip daddr {{ {ours} }} drop"
    ));
}

pub fn heal() {
    nft("delete table ip cut");
}
