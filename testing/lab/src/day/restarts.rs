//! A rolling restart, as an operator would do it.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use tokio::process::{Child, Command};
use torc_cluster::{Id, child_command};

use super::Args;
use super::fleet::Fleet;
use super::incidents::Incidents;

enum Step {
    Idle,
    Asking(Child),
    Stopping,
}

pub struct Restarts {
    next: Id,
    count: usize,
    /// The restarts are spread over the day, so that calm time does not flatter the row.
    gap: Duration,
    program: Option<PathBuf>,
    step: Step,
}

impl Restarts {
    pub fn new(args: &Args, fleet: &Fleet) -> Self {
        let count = fleet.ring.nodes.len();
        let (gap, program) = (args.length() / (count as u32 + 1), args.extras.next_torc.clone());
        Self { next: 0, count, gap, program, step: Step::Idle }
    }

    pub fn is_stopping(&self, id: Id) -> bool {
        id == self.next && matches!(self.step, Step::Stopping)
    }

    pub fn unfinished(&self) -> Option<String> {
        (self.next < self.count)
            .then(|| format!("only {} nodes were restarted; give the day more --seconds", self.next))
    }

    pub fn act(
        &mut self,
        fleet: &mut Fleet,
        elapsed: Duration,
        spared: &[Id],
        incidents: &mut Incidents,
    ) -> Result<()> {
        if self.next == self.count || elapsed < self.gap * self.next as u32 {
            return Ok(());
        }
        let certificates = fleet.ring.certificates();
        let node = &mut fleet.ring.nodes[self.next];
        match &mut self.step {
            _ if !node.is_running() || spared.contains(&self.next) => {
                (self.next, self.step) = (self.next + 1, Step::Idle)
            }
            Step::Idle => {
                let mut command = Command::from(child_command(&[], &fleet.ring.settings.torc));
                command.args(["safe-to-stop", "--wait-secs=60", "--endpoint", &node.client.to_string()]);
                command.args(certificates.arguments()).stdout(Stdio::null()).stderr(Stdio::null());
                self.step = Step::Asking(command.kill_on_drop(true).spawn()?);
            }
            Step::Asking(question) => match question.try_wait()? {
                Some(answer) if answer.success() => {
                    node.signal(Signal::SIGINT)?;
                    self.step = Step::Stopping;
                }
                Some(_) => self.step = Step::Idle,
                None => {}
            },
            Step::Stopping => {
                let Some(status) = node.reap()? else { return Ok(()) };
                ensure!(status.success(), "{node} stopped with {status}");
                incidents.note(elapsed, format!("{node} restarts"));
                node.program.clone_from(&self.program);
                fleet.ring.start(&[self.next])?;
                (self.next, self.step) = (self.next + 1, Step::Idle);
            }
        }
        Ok(())
    }
}
