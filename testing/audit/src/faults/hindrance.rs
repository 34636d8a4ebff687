//! Slow syncs and stalls, which a small library brings about inside each node.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use torc_drill::plumbing::Node;

/// Returns a script that stands for `torc`, and that loads the library into nodes and sets their history.
pub fn wrap(torc: &Path, folder: &Path, history_secs: u64) -> Result<PathBuf> {
    let [source, library, script] = ["hindrance.c", "hindrance.so", "torc"].map(|name| folder.join(name));
    fs::write(&source, include_str!("hindrance.c"))?;
    let mut compiler = Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
    ensure!(
        compiler.status().context("the audit needs a C compiler")?.success(),
        "cannot compile {source:?}"
    );

    std::os::unix::fs::symlink(torc, folder.join("binary"))?;
    let text = format!(
        r#"#!/bin/sh
here=${{0%/*}}
[ "$1" = node ] || exec "$here/binary" "$@"
LD_PRELOAD=$here/hindrance.so TORC_HINDRANCE=$3.hindrance exec "$here/binary" "$@" --history-secs={history_secs}
"#
    );
    fs::write(&script, text)?;
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
    Ok(script)
}

/// It lasts through restarts.
pub fn slow_syncs(node: &Node, millis: u32) -> Result<()> {
    order(node, 0, millis)
}

/// One of the node's threads stops for this long, just after it has read the clock.
pub fn stall(node: &Node, millis: u32, after_readings: u32) -> Result<()> {
    order(node, 1, millis)?;
    order(node, 2, after_readings)
}

fn order(node: &Node, field: u64, value: u32) -> Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(node.disk.with_extension("hindrance"))?;
    Ok(file.write_all_at(&value.to_ne_bytes(), field * 4)?)
}
