//! What earlier versions have stored opens whole in this one, and a ring can be restarted node by node.

mod backups;
mod differences;
mod folders;
mod mixed_ring;
mod restarts;

use std::path::{Path, PathBuf};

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

/// The files of one kind that earlier versions have left. The `oldest` must be among them.
fn recorded(extension: &str, oldest: &[&str]) -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recorded");
    let files = folder.read_dir().unwrap().map(|file| file.unwrap().path());
    let files = Vec::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == extension)));
    assert!(oldest.iter().all(|name| files.contains(&folder.join(name))), "{files:?}");
    files
}
