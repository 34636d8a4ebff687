//! A child process that writes to a log, and that is killed when this is dropped.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

pub struct Process(Child);

impl Process {
    /// All that it prints is appended to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().map(Self).with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.0.id().cast_signed())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(self.pid(), signal)?)
    }

    /// How it ended, if it has. It must not be signalled after that, since its id may be given to another.
    pub fn try_wait(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.0.try_wait()?)
    }

    /// Sends the signal unless it has ended, and blocks until it has.
    pub fn end(&mut self, signal: Signal) -> Result<ExitStatus> {
        if self.try_wait()?.is_none() {
            self.signal(signal)?;
        }
        Ok(self.0.wait()?)
    }

    /// The letter that Linux shows for each of its threads.
    pub(crate) fn thread_states(&self) -> Result<String> {
        let mut states = String::new();
        for thread in fs::read_dir(format!("/proc/{}/task", self.pid()))? {
            let stat = fs::read_to_string(thread?.path().join("stat"))?;
            let (_, after_name) = stat.rsplit_once(") ").context("a thread has no state")?;
            states.extend(after_name.chars().next());
        }
        Ok(states)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.end(Signal::SIGKILL);
    }
}
