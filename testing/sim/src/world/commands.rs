//! Runs `torc recover`: the protocol's procedure, with an operator who answers its questions.
//!
//! A command sits beside its entrance, which passes every order on. So whatever cuts that node off cuts the command off too.

use std::time::Duration;

use torc_protocol::RequestId;
use torc_protocol::era::{Forecast, LossKind, Options, Recovery, RecoveryOutcome, Response, Stage, Step};
use torc_protocol::time::Instant;

use super::process::Input;
use super::{MachineId, World, WorldEvent};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandId(usize);

/// How the command is run.
#[derive(Clone, Copy, Debug)]
pub struct Operator {
    /// The worst loss that is confirmed. With `None`, only a recovery that loses nothing is.
    pub accepts: Option<LossKind>,
    /// Whether it confirms a loss although some disks may be old copies.
    pub trusts_old_disks: bool,
    pub folders_were_moved: bool,
    pub even_if_healthy: bool,
    /// The silence after which a signer is taken for dead.
    pub patience: Duration,
}

/// What a command has shown its operator so far.
#[derive(Default)]
pub struct Transcript {
    pub stages: Vec<Stage>,
    pub forecasts: Vec<Forecast>,
    /// A command that is killed never gets one.
    pub outcome: Option<RecoveryOutcome>,
}

struct Command {
    /// `None` once it has ended.
    procedure: Option<Recovery>,
    operator: Operator,
    /// The entrance, and then the other machines that have answered, which take its place while it is down.
    relays: Vec<MachineId>,
    transcript: Transcript,
    suspended_until: Duration,
}

#[derive(Default)]
pub(super) struct Commands {
    all: Vec<Command>,
    /// The command behind each order, by the order's number.
    senders: Vec<CommandId>,
}

impl World {
    /// Starts the command. It goes on as the world runs.
    pub fn begin_recovery(&mut self, entrance: MachineId, operator: Operator) -> CommandId {
        let id = CommandId(self.commands.all.len());
        self.note(format_args!("{id:?} begins at {entrance:?}: {operator:?}"));
        let Operator { even_if_healthy, patience, folders_were_moved, .. } = operator;
        let (seed, grace) = (self.dice.seed(), Duration::ZERO);
        let options = Options { seed, patience, grace, folders_were_moved, even_if_healthy };
        let procedure = Recovery::new(self.command_time(), options);
        let command = Command {
            procedure: Some(procedure),
            operator,
            relays: vec![entrance],
            transcript: Transcript::default(),
            suspended_until: Duration::ZERO,
        };
        self.commands.all.push(command);
        self.schedule.plan(self.now, WorldEvent::Poll(id));
        id
    }

    pub fn kill_command(&mut self, id: CommandId) {
        if self.commands.all[id.0].procedure.take().is_some() {
            self.note(format_args!("{id:?} is killed"));
        }
    }

    /// It gives no orders for so long, as while it waits for its operator.
    pub fn suspend_command(&mut self, id: CommandId, span: Duration) {
        self.commands.all[id.0].suspended_until = self.now + span;
    }

    pub fn transcript(&self, id: CommandId) -> &Transcript {
        &self.commands.all[id.0].transcript
    }

    pub(crate) fn operator_of(&self, id: CommandId) -> Operator {
        self.commands.all[id.0].operator
    }

    /// The first node of the latest era that can take a command.
    pub(crate) fn any_entrance(&self) -> Option<MachineId> {
        let latest = self.latest_era();
        self.running()
            .into_iter()
            .find(|&id| self.era_of(id) == latest && !self.is_paused(id) && self.is_in_ring(id))
    }

    pub(crate) fn transcripts(&self) -> impl Iterator<Item = &Transcript> {
        self.commands.all.iter().map(|command| &command.transcript)
    }

    pub(super) fn has_had_commands(&self) -> bool {
        !self.commands.all.is_empty()
    }

    pub fn running_commands(&self) -> Vec<CommandId> {
        let commands = self.commands.all.iter().enumerate();
        commands.filter(|(_, command)| command.procedure.is_some()).map(|(id, _)| CommandId(id)).collect()
    }

    /// Whether every node through which the command could go on has gone.
    pub(crate) fn is_stranded(&self, id: CommandId) -> bool {
        self.commands.all[id.0].relays.iter().all(|&relay| !self.is_in_ring(relay))
    }

    pub(super) fn poll_command(&mut self, id: CommandId) {
        if self.now < self.commands.all[id.0].suspended_until || self.advance_command(id) {
            self.schedule.plan(self.now + POLL_INTERVAL, WorldEvent::Poll(id));
        }
    }

    pub(super) fn take_response(&mut self, request: RequestId, response: Response) {
        let (id, now) = (self.commands.senders[request.0 as usize], self.command_time());
        let Command { procedure, relays, .. } = &mut self.commands.all[id.0];
        let Some(procedure) = procedure else { return };
        let responder = MachineId::at(response.peer().address);
        relays.extend(Some(responder).filter(|it| !relays.contains(it)));
        procedure.receive(now, response);
    }

    /// Returns whether the command still runs.
    fn advance_command(&mut self, id: CommandId) -> bool {
        let now = self.command_time();
        let Some(procedure) = &mut self.commands.all[id.0].procedure else { return false };
        let steps = procedure.poll(now);
        if let Some(plan) = procedure.issued_plan()
            && self.eras.add(&plan)
        {
            self.note(format_args!("{id:?} has made {plan:?}"));
            self.expect_era(&plan);
        }
        steps.into_iter().for_each(|step| self.take_step(id, step));
        self.commands.all[id.0].procedure.is_some()
    }

    fn take_step(&mut self, id: CommandId, step: Step) {
        let now = self.command_time();
        match step {
            Step::Send { to, order, .. } => {
                let relays = &self.commands.all[id.0].relays;
                let relays = if to.is_some() { &relays[..] } else { &relays[..1] };
                let is_up = |&relay: &MachineId| self.process(relay).is_some() && !self.is_paused(relay);
                let Some(relay) = relays.iter().copied().find(is_up) else { return };
                let request = RequestId(self.commands.senders.len() as u64);
                self.commands.senders.push(id);
                self.feed(relay, Input::Order { request, to, order });
            }
            Step::Confirm(forecast) => {
                let worst = forecast.losses.iter().map(|loss| loss.kind).max();
                let operator = self.commands.all[id.0].operator;
                let is_confirmed = worst <= operator.accepts
                    && (operator.trusts_old_disks || forecast.losses.iter().all(|it| it.distrust.is_none()));
                self.note(format_args!("{id:?} is confirmed: {is_confirmed}, for {forecast:?}"));
                let command = &mut self.commands.all[id.0];
                command.procedure.as_mut().expect("it has just run").confirm(now, is_confirmed);
                command.transcript.forecasts.push(forecast);
            }
            Step::Entered(stage) => {
                self.note(format_args!("{id:?} is {stage:?}"));
                self.commands.all[id.0].transcript.stages.push(stage);
            }
            Step::Done(outcome) => {
                self.note(format_args!("{id:?} ends: {outcome:?}"));
                if let RecoveryOutcome::Recovered { era, torn, .. } = outcome {
                    self.eras.check_window(era, torn);
                }
                let command = &mut self.commands.all[id.0];
                (command.procedure, command.transcript.outcome) = (None, Some(outcome));
            }
        }
    }

    fn command_time(&self) -> Instant {
        Instant(self.now.as_micros() as u64)
    }
}
