//! Slow syncs, stalls, drifting clocks and notes of unsynced writes, which a small library brings about inside each node.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::time::ClockId;
use torc_cluster::Node;

use crate::args::Args;

/// Returns a script that stands for `torc`, and that loads the library into nodes and sets their history.
pub fn wrap(torc: &Path, folder: &Path, args: &Args) -> Result<PathBuf> {
    let [source, library, script] = ["hindrance.c", "hindrance.so", "torc"].map(|name| folder.join(name));
    fs::write(&source, include_str!("hindrance.c"))?;
    let mut compiler = Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl");
    ensure!(
        compiler.status().context("the audit needs a C compiler")?.success(),
        "cannot compile {source:?}"
    );

    std::os::unix::fs::symlink(torc, folder.join("binary"))?;
    let (history_secs, drift_percent) = (args.history_secs(), args.drift_percent);
    let origin = Duration::from(ClockId::CLOCK_MONOTONIC.now()?).as_nanos();
    let text = format!(
        r#"#!/bin/sh
here=${{0%/*}}
[ "$1" = node ] || [ "$1" = gateway ] || exec "$here/binary" "$@"
export TORC_HINDRANCE="$3.hindrance" TORC_UNSYNCED="$3.unsynced"
export TORC_DRIFT_PERCENT={drift_percent} TORC_DRIFT_ORIGIN={origin}
LD_PRELOAD=$here/hindrance.so exec "$here/binary" "$@" --history-secs={history_secs}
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

/// The folder in which the node notes its unsynced writes.
pub fn notes(node: &Node) -> PathBuf {
    node.disk.with_extension("unsynced")
}

/// The notes begin afresh, since syncs go unnoticed while none are taken.
pub fn note_unsynced_writes(node: &Node, is_on: bool) -> Result<()> {
    if is_on {
        _ = fs::remove_dir_all(notes(node));
        fs::create_dir(notes(node))?;
    }
    order(node, 3, is_on.into())
}

fn order(node: &Node, field: u64, value: u32) -> Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(node.disk.with_extension("hindrance"))?;
    Ok(file.write_all_at(&value.to_ne_bytes(), field * 4)?)
}
