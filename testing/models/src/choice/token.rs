//! The boot token, which lets a process that was killed and started again count towards a majority in the choice.
//! It need not have caught up, since an acceptor needs none of the segment's data.
//!
//! The token lies in memory that outlives the process but not the boot. It names the machine's latest run, and how
//! long that run's log was when it last replied. A start is attested if its disk is that run's, and that long.

use super::{Acceptor, Choice, Flaw, Member};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Token {
    run: u8,
    position: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    acceptor: Acceptor,
    /// The last run that wrote to it, and the length of its log.
    end: Token,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Machine {
    pub starts: u8,
    /// Whether this is one of the minority whose disks may be copied.
    pub is_copied: bool,
    /// Every state that its disk has ever had, if so.
    copies: Vec<Disk>,
    log_end: Token,
    token: Token,
    /// A second process, started on a copy of the disk while the first still runs.
    pub twin: Option<Acceptor>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    AfterKill,
    AfterReboot,
    FromCopy(usize),
    Twin,
}

impl Machine {
    pub fn possible_starts(&self) -> Vec<Start> {
        let mut starts = vec![Start::AfterKill, Start::AfterReboot];
        starts.extend((0..self.copies.len()).map(Start::FromCopy));
        if self.is_copied && self.twin.is_none() {
            starts.push(Start::Twin);
        }
        starts
    }
}

impl Choice {
    /// Replaces the acceptor's state on disk, and notes that in the token before any reply leaves.
    pub(super) fn log(&self, member: &mut Member, acceptor: Acceptor) {
        let machine = &mut member.machine;
        let before = Disk { acceptor: member.acceptor, end: machine.log_end };
        if machine.is_copied && !machine.copies.contains(&before) {
            machine.copies.push(before);
        }
        member.acceptor = acceptor;
        machine.log_end = Token { run: machine.starts, position: before.end.position + 1 };
        machine.token = if self.has(Flaw::TokenNotedAfterReply) { before.end } else { machine.log_end };
    }

    pub(super) fn start(&self, member: &mut Member, start: Start) {
        let machine = &mut member.machine;
        machine.starts += 1;
        if start == Start::Twin {
            // The first process holds the token's lock, so the second can neither use it nor replace it.
            let restarted = member.acceptor.restarted || !self.has(Flaw::TokenNotLocked);
            machine.twin = Some(Acceptor { restarted, ..member.acceptor });
            return;
        }
        if let Start::FromCopy(index) = start {
            let Disk { acceptor, end } = machine.copies[index];
            member.acceptor = acceptor;
            machine.log_end = end;
        }
        let token = if self.has(Flaw::TokenKeptOnDisk) { machine.log_end } else { machine.token };
        let is_same_run = machine.log_end.run == token.run || self.has(Flaw::TokenWithoutRun);
        let is_long_enough =
            machine.log_end.position >= token.position || self.has(Flaw::TokenWithoutPosition);
        let is_attested = start != Start::AfterReboot && is_same_run && is_long_enough;
        // The token speaks only of the last run. What an earlier start lost stays lost until a catch-up.
        let was_in_doubt = member.acceptor.restarted && !self.has(Flaw::FailedStartForgotten);
        self.log(member, Acceptor { restarted: was_in_doubt || !is_attested, ..member.acceptor });
    }
}
