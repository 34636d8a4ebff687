//! Tells what happens, a line at a time, each beginning with the virtual time in seconds.

use std::collections::BTreeSet;
use std::fmt::Arguments;
use std::io::{Write, stdout};
use std::mem;

use torc_protocol::events::Events;
use torc_protocol::report::{Report, SeatReport};

use super::process::Input;
use super::{Envelope, MachineId, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    Silent,
    /// Faults, client calls and the transitions that nodes report.
    Transitions,
    /// Each change of a node's position or seats as well.
    Story,
    /// Every turn, packet and counted event as well.
    Packets,
}

/// What the trace last said of a node.
#[derive(Default)]
pub(super) struct Shown {
    facts: BTreeSet<String>,
    events: Events,
}

impl World {
    pub fn set_trace(&mut self, trace: Trace) {
        self.trace = trace;
    }

    pub(crate) fn note(&self, line: Arguments) {
        self.say(Trace::Transitions, line);
    }

    /// Adds every node's report to the story.
    pub fn show_reports(&self) {
        if self.trace == Trace::Silent {
            return;
        }
        for id in self.machines_and_gateways() {
            let Some(report) = self.report(id) else {
                self.note(format_args!("{id:?} is down"));
                continue;
            };
            let Report { location, ring_config, bytes, intents, open_txn_records, pointers, .. } = &report;
            let suspected = report.contacts.iter().filter(|contact| contact.suspected);
            let suspected: Vec<_> = suspected.map(|contact| contact.peer.id).collect();
            self.note(format_args!(
                "{id:?} {} on {}, {ring_config:?}: {bytes} bytes, {intents} intents, {open_txn_records} open transaction records, \
                 pointers {pointers:?}, {} contacts, suspects {suspected:?}",
                membership(&report),
                location.host,
                report.contacts.len(),
            ));
            for seat in &report.seats {
                self.note(format_args!("{id:?}     {}, {} bytes", describe(seat), seat.bytes));
            }
        }
    }

    pub(super) fn trace_packet(&self, Envelope { from, to, packet, .. }: &Envelope, fate: Arguments) {
        self.say(Trace::Packets, format_args!("{from:?} -> {to:?} ({fate}) {packet:?}"));
    }

    pub(super) fn trace_inputs(&self, id: MachineId, inputs: &[Input]) {
        if self.trace < Trace::Packets {
            return;
        }
        if inputs.is_empty() {
            self.note(format_args!("{id:?} wakes"));
        }
        for input in inputs {
            match input {
                Input::Packet { from, packet } => {
                    self.note(format_args!("{id:?} <- {from:?} {:?}", packet.kinds().collect::<Vec<_>>()));
                }
                Input::Request { call, .. } => self.note(format_args!("{id:?} <- {call:?}")),
                Input::Abandon(call) => self.note(format_args!("{id:?} <- the client of {call:?} has gone")),
                Input::Follow { follow, .. } => self.note(format_args!("{id:?} <- {follow:?}")),
                Input::Sweep { wanted, .. } => self.note(format_args!("{id:?} <- {wanted:?}")),
                Input::Synced(ticket) => self.note(format_args!("{id:?} <- disk {ticket:?}")),
                Input::Loaded(ticket, _) => self.note(format_args!("{id:?} <- disk {ticket:?}")),
                Input::Leave
                | Input::Order { .. }
                | Input::WallClock
                | Input::UsurpSequencer
                | Input::Presplit(..)
                | Input::ForceClock(_)
                | Input::Hold(_) => self.note(format_args!("{id:?} <- operator")),
                Input::Hello(from, _) => self.note(format_args!("{id:?} <- a hello from {from}")),
                Input::LeaseJob(_) => self.note(format_args!("{id:?} <- a call on leases")),
            }
        }
    }

    pub(super) fn trace_changes(&mut self, id: MachineId) {
        if self.trace < Trace::Story {
            return;
        }
        let Some(process) = &mut self.machines[id.0].process else { return };
        let report = process.node.report();
        let facts: BTreeSet<_> = report.seats.iter().map(describe).chain([membership(&report)]).collect();
        let events = process.node.events().clone();
        let before = mem::replace(&mut process.shown, Shown { facts: facts.clone(), events: events.clone() });

        for (event, count) in events.iter().filter(|&(event, count)| count > before.events.get(event)) {
            self.say(Trace::Packets, format_args!("{id:?} counts {event:?}, now {count}"));
        }
        before.facts.difference(&facts).for_each(|fact| self.note(format_args!("{id:?} - {fact}")));
        facts.difference(&before.facts).for_each(|fact| self.note(format_args!("{id:?} + {fact}")));
    }

    fn say(&self, level: Trace, line: Arguments) {
        if self.trace >= level {
            // A reader that has seen enough, such as `head`, is no failure of the run.
            let _ = writeln!(stdout(), "{:10.6} {line}", self.now.as_secs_f64());
        }
    }
}

fn membership(report: &Report) -> String {
    match (&report.ring_config, &report.position) {
        (None, _) => format!("is {:?}, outside the ring", report.peer.id),
        (_, None) => format!("is {:?}, a spare", report.peer.id),
        (_, Some((arc, key))) => {
            format!("is {:?}, at arc {arc} from \"{}\"", report.peer.id, key.escape_ascii())
        }
    }
}

fn describe(seat: &SeatReport) -> String {
    let members =
        seat.members.iter().map(|(peer, _)| format!("{:?}:{:?}", MachineId::at(peer.address), peer.id));
    let state = match (seat.voting, seat.complete) {
        (true, _) => "voting",
        (false, true) => "complete, not voting",
        (false, false) => "incomplete",
    };
    format!("seat {:?} epoch {} [{}] {state}", seat.range, seat.epoch, members.collect::<Vec<_>>().join(" "))
}
