//! A program that serves a test from a temporary folder.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::Process;

/// Only a process that hangs takes this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// What it printed is shown if the test fails.
pub struct Server {
    process: Process,
    folder: TempDir,
}

impl Server {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let folder = TempDir::new()?;
        let process = Process::spawn(command.current_dir(&folder), &folder.path().join("log"))?;
        Ok(Self { process, folder })
    }

    pub fn pid(&self) -> Pid {
        self.process.pid()
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn wait_for<T>(&mut self, mut ready: impl FnMut() -> Option<T>) -> Result<T> {
        let started = Instant::now();
        loop {
            if let Some(result) = ready() {
                return Ok(result);
            }
            ensure!(
                self.process.try_wait()?.is_none(),
                "the server exited before it served:\n{}",
                self.log()
            );
            ensure!(started.elapsed() < TIMEOUT, "the server did not come up:\n{}", self.log());
            sleep(Duration::from_millis(50));
        }
    }

    fn log(&self) -> String {
        fs::read_to_string(self.folder().join("log")).unwrap_or_default()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // It may have children of its own to stop.
        _ = self.process.end(Signal::SIGTERM);
        if std::thread::panicking() {
            eprintln!("{}", self.log());
        }
    }
}

/// The first of `count` ports in a row that this process has not handed out yet. Every test has a network of its own, so
/// nobody else wants them.
pub fn free_ports(count: u16) -> u16 {
    static NEXT: AtomicU16 = AtomicU16::new(10_000);
    let first = NEXT.fetch_add(count, Relaxed);
    assert!(first + count <= 32_768, "the ports from here on are for outgoing connections");
    first
}
