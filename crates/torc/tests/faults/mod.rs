//! What happens to real processes, disks and sockets, and to the writes that they have acknowledged.

mod copies;
mod covers;
mod crash;
mod damage;
mod disk;
mod founding;
mod full_disks;
mod interrupted_recovery;
mod lost_range;
mod peer_port;
mod recover;
mod restarts;
mod sick;
mod signals;
mod slow_requests;
mod surroundings;
mod thin;
mod transitions;
mod witnesses;

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::receipts;

/// Makes a library for `LD_PRELOAD` in `folder`, from the C file of this name beside these tests.
pub fn compile(name: &str, flag: &str, folder: &Path) -> PathBuf {
    let library = folder.join(name).with_extension("so");
    let mut compiler = Command::new("cc");
    compiler.arg(format!("{}/tests/faults/{name}.c", env!("CARGO_MANIFEST_DIR")));
    assert!(compiler.args(["-shared", "-fPIC", flag, "-o"]).arg(&library).status().unwrap().success());
    library
}
