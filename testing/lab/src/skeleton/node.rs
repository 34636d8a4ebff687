//! What a node of the skeleton sends, as a coordinator and as a replica.
//!
//! Every operation reads from three replicas, of which one sends the rows. An edit then prepares five parts at three replicas
//! each, is accepted by three managers, and tells all 25 replicas, which do not answer.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};
use std::{array, mem, thread};

use anyhow::Result;
use rand::{random, random_range};

use super::links::{Links, Message, Purpose};
use super::{Args, log};

const REPLICAS: usize = 5;
const MAJORITY: usize = 3;
const SMALL_BYTES: u32 = 80;
/// These are the means of the benchmark's data.
const ARTICLE_BYTES: u32 = 2200;
const PAGE_BYTES: u32 = 34_000;
const PART_BYTES: [u32; 5] = [ARTICLE_BYTES, 600, 200, 200, 260];
const VOTES_BYTES: u32 = 300;

#[derive(Clone, Copy)]
enum Round {
    Read(u32),
    Prepare,
    Accept,
    Decide,
}

struct Operation {
    rounds: &'static [Round],
    awaited: usize,
    /// The first replica of each part.
    homes: [usize; PART_BYTES.len()],
}

pub struct Node<'a> {
    args: &'a Args,
    me: u16,
    links: Links,
    log: Sender<Vec<Message>>,
    synced: Receiver<Message>,
    unlogged: Vec<Message>,
    operations: HashMap<u64, Operation>,
    begun: u64,
}

impl<'a> Node<'a> {
    pub fn new(args: &'a Args, me: usize, links: Links) -> Result<Self> {
        let (log, synced) = log::start(Duration::from_millis(args.sync_gap_ms.into()), links.waker()?)?;
        Ok(Self {
            args,
            me: me as u16,
            links,
            log,
            synced,
            unlogged: Vec::new(),
            operations: HashMap::new(),
            begun: 0,
        })
    }

    /// Returns how many of its operations have ended.
    pub fn run_until(&mut self, end: Instant) -> Result<u64> {
        let mean_gap = f64::from(self.args.nodes) / f64::from(self.args.rate);
        let (mut due, mut messages) = (Instant::now(), Vec::new());
        while due < end {
            self.links.receive(due.saturating_duration_since(Instant::now()), &mut messages)?;
            let woke = Instant::now();
            while due <= woke {
                self.begin();
                due += Duration::from_secs_f64(-mean_gap * (1.0 - random::<f64>()).ln());
            }
            while let Ok(write) = self.synced.try_recv() {
                self.reply(write);
            }
            while let Some(message) = messages.pop().or_else(|| self.links.next_to_self()) {
                self.take(message);
            }
            if self.unlogged.iter().any(|write| write.reply_bytes > 0) {
                self.log.send(mem::take(&mut self.unlogged))?;
            }
            self.links.flush()?;
            thread::sleep(Duration::from_millis(self.args.turn_ms.into()).saturating_sub(woke.elapsed()));
        }
        Ok(self.begun - self.operations.len() as u64)
    }

    fn begin(&mut self) {
        let rounds: &[Round] = match random_range(0..85) {
            0..72 => &[Round::Read(ARTICLE_BYTES)],
            72..80 => &[Round::Read(PAGE_BYTES)],
            _ => &[Round::Read(ARTICLE_BYTES), Round::Prepare, Round::Accept, Round::Decide],
        };
        let homes = array::from_fn(|_| random_range(0..self.args.nodes).into());
        self.begun += 1;
        self.advance(self.begun, Operation { rounds, awaited: 0, homes });
    }

    fn take(&mut self, message: Message) {
        match message.purpose {
            Purpose::Read => self.reply(message),
            Purpose::Write => self.unlogged.push(message),
            Purpose::Reply => {
                let operation = self.operations.remove(&message.operation).expect("it awaits every reply");
                self.advance(message.operation, Operation { awaited: operation.awaited - 1, ..operation });
            }
        }
    }

    fn reply(&mut self, Message { reply_bytes: bytes, operation, from, .. }: Message) {
        let reply = Message { bytes, reply_bytes: 0, operation, from: self.me, purpose: Purpose::Reply };
        self.links.send(from.into(), reply);
    }

    /// Begins the operation's next round once the last has been answered, and keeps it for as long as it awaits replies.
    fn advance(&mut self, id: u64, mut operation: Operation) {
        let round = if operation.awaited == 0 { operation.rounds.split_off_first() } else { None };
        let nodes = usize::from(self.args.nodes);
        for (part, (home, part_bytes)) in operation.homes.into_iter().zip(PART_BYTES).enumerate() {
            for arc in 0..REPLICAS {
                let (purpose, bytes, reply_bytes) = match (round, part, arc) {
                    (Some(&Round::Read(rows)), 0, 0) => (Purpose::Read, SMALL_BYTES, rows),
                    (Some(Round::Read(_)), 0, ..MAJORITY) => (Purpose::Read, SMALL_BYTES, SMALL_BYTES),
                    (Some(Round::Prepare), _, ..MAJORITY) => (Purpose::Write, part_bytes, SMALL_BYTES),
                    (Some(Round::Accept), 0, ..MAJORITY) => (Purpose::Write, VOTES_BYTES, SMALL_BYTES),
                    (Some(Round::Decide), _, ..MAJORITY) => (Purpose::Write, SMALL_BYTES, 0),
                    (Some(Round::Decide), ..) => (Purpose::Write, part_bytes, 0),
                    _ => break,
                };
                operation.awaited += usize::from(reply_bytes > 0);
                let message = Message { bytes, reply_bytes, operation: id, from: self.me, purpose };
                self.links.send((home + arc * (nodes / REPLICAS)) % nodes, message);
            }
        }
        if operation.awaited > 0 {
            self.operations.insert(id, operation);
        }
    }
}
