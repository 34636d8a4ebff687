//! Clients that run the checker's workload of leases, named requests and atomic operations through random nodes.

use std::time::Duration;

use futures_channel::oneshot;
use torc_checker::Span;
use torc_checker::leases::{Allowance, Call, Reply, Request, Workload, check};
use torc_leases::Settings;
use torc_protocol::reserved::{REATTACHED, RENEWALS};

use crate::dice::Dice;
use crate::healing::time_limit;
use crate::long_keys::{LongKeys, check_budgets};
use crate::world::World;

/// Above all the keys of the other clients.
const PREFIX: &str = "~";
const MOST_OPEN: usize = 12;

#[derive(Clone, Copy, Debug)]
pub struct LeaseLoad {
    /// The mean time from one call to the next.
    gap: Duration,
    compacts: bool,
    pub has_atomics: bool,
    /// Set if some keys are long enough to be counted. They have dice of their own.
    pub long_keys_seed: Option<u64>,
    pub settings: Settings,
}

impl LeaseLoad {
    pub fn draw(dice: &mut Dice, may_compact: bool) -> Self {
        let mut settings = Settings::default();
        if dice.chance(0.5) {
            settings.grace = dice.millis(500.0, 3e3);
            settings.scans_per_checkpoint = dice.among(1..=3) as u32;
            settings.rows_per_page = dice.among(1..=4);
        }
        if dice.chance(0.3) {
            settings.keys_per_commit = dice.among(1..=2);
        }
        Self {
            gap: dice.millis(25.0, 100.0),
            compacts: dice.chance(0.3) && may_compact,
            has_atomics: false,
            long_keys_seed: None,
            settings,
        }
    }
}

pub struct LeaseClients {
    load: LeaseLoad,
    dice: Dice,
    workload: Workload,
    long_keys: Option<LongKeys>,
    next_at: Duration,
    history: Vec<Call>,
    /// The history as it was when a recovery first gave writes up. Rows of leases may have gone with those.
    before_a_loss: Option<Vec<Call>>,
    /// Each with its place in the history.
    open: Vec<(usize, oneshot::Receiver<Reply>)>,
}

impl LeaseClients {
    pub fn new(load: LeaseLoad, mut dice: Dice) -> Self {
        let workload = Workload::new(dice.seed(), PREFIX, load.compacts);
        Self {
            load,
            dice,
            workload,
            long_keys: load.long_keys_seed.map(|seed| LongKeys::new(seed, PREFIX)),
            next_at: Duration::ZERO,
            history: Vec::new(),
            before_a_loss: None,
            open: Vec::new(),
        }
    }

    pub fn next_at(&self) -> Duration {
        self.next_at
    }

    /// Learns from the calls that have ended, and makes those that are due.
    pub fn act(&mut self, world: &mut World) {
        self.take_replies(world);
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.load.gap * self.dice.among(0..=20) as u32 / 10;
        let mut requests = self.workload.take_follow_ups();
        let on_folders =
            self.open.iter().filter(|(place, _)| self.history[*place].request.is_on_folder()).count();
        if self.open.len() - on_folders < MOST_OPEN {
            requests.extend(self.workload.next_requests());
        }
        if let (Some(long_keys), Some(last)) = (&mut self.long_keys, requests.last()) {
            requests.extend(long_keys.puts_beside(last));
        }
        if self.load.has_atomics && on_folders < MOST_OPEN {
            requests.extend(self.workload.next_atomic_requests());
        }
        for request in requests {
            self.submit(world, request);
        }
    }

    /// Nobody renews any more, so every lease must end, and leave neither keys nor rows of the store's own.
    pub fn await_every_end(&mut self, world: &mut World) -> Result<(), String> {
        world.note(format_args!("=== every lease must end"));
        let own_rows = Request::Scan(Span::new("\0\0", "\0\x01"));
        world.await_that(time_limit(world), |world| {
            let via = self.dice.pick(&world.running()).expect("a whole ring has nodes");
            let reply = world.lease_call(via, own_rows.clone(), Duration::from_secs(10));
            if let Reply::Entries { entries, .. } = &reply {
                if entries.iter().all(|row| row.key.as_bytes() == REATTACHED) {
                    return Ok(());
                }
                let is_lossy = world.has_lossy_era();
                for lease in entries.iter().filter(|_| is_lossy).filter_map(|row| self.revived(&row.key)) {
                    world.lease_call(via, Request::Revoke { lease }, Duration::from_secs(10));
                }
            }
            Err(format!("a lease does not end: {reply:?}"))
        })?;
        if self.load.has_atomics && !world.has_lossy_era() {
            self.poll_every_folder(world)?;
        }
        let last_scan = self.history.len();
        world.await_that(time_limit(world), |world| {
            self.take_replies(world);
            for call in &self.history[last_scan..] {
                if let Reply::Entries { entries, .. } = &call.reply {
                    let leased = entries.iter().find(|entry| entry.lease != 0);
                    return leased.map_or(Ok(()), |entry| Err(format!("{entry:?} outlives every lease")));
                }
            }
            self.submit(world, self.workload.scan());
            Err("the last scan of the leased keys gets no answer".into())
        })
    }

    /// The lease whose renewal this is, if a recovery has lost it and granted it again for a day. No run lasts that long.
    fn revived(&self, row: &str) -> Option<i64> {
        const DAY: u64 = 24 * 3600;
        self.history.iter().find_map(|call| {
            let Request::Grant { lease, .. } = call.request else { return None };
            let key = [RENEWALS, &DAY.to_be_bytes(), &lease.to_be_bytes()].concat();
            (String::from_utf8_lossy(&key) == row).then_some(lease)
        })
    }

    fn poll_every_folder(&mut self, world: &mut World) -> Result<(), String> {
        self.take_replies(world);
        // Equal times order nothing.
        world.run_for(Duration::from_micros(1));
        for request in self.workload.final_polls() {
            world.await_that(time_limit(world), |world| {
                let via = self.dice.pick(&world.running()).expect("a whole ring has nodes");
                let began = world.now().as_micros() as u64;
                let reply @ Reply::Shown { .. } =
                    world.lease_call(via, request.clone(), Duration::from_secs(30))
                else {
                    return Err(format!("{request:?} gets no answer"));
                };
                self.history.push(Call {
                    began,
                    ended: world.now().as_micros() as u64,
                    request: request.clone(),
                    reply,
                });
                Ok(())
            })?;
        }
        Ok(())
    }

    pub fn judge(&self, world: &World) -> Result<(), String> {
        let deletes_in_batches = self.load.settings.keys_per_commit < Settings::default().keys_per_commit;
        let allowance = Allowance { clock_drift: world.spec.clock_drift, deletes_in_batches };
        let history = self.before_a_loss.as_ref().unwrap_or(&self.history);
        check(history, allowance)
            .map_err(|violation| violation.to_string())
            .and_then(|()| check_budgets(history))
            .map_err(|violation| format!("wrong answer: {violation}"))
    }

    /// Names such as `lease.renew.no_lease`, one for each call.
    pub fn outcomes(&self) -> impl Iterator<Item = String> {
        self.history
            .iter()
            .map(|call| format!("lease.{}.{}", <&str>::from(&call.request), <&str>::from(&call.reply)))
    }

    fn submit(&mut self, world: &mut World, request: Request) {
        let Some(via) = self.dice.pick(&world.endpoints()) else { return };
        let timeout =
            if self.dice.chance(0.1) { self.dice.millis(1.0, 300.0) } else { self.dice.millis(500.0, 10e3) };
        self.open.push((self.history.len(), world.submit_lease_call(via, request.clone(), timeout)));
        let began = world.now().as_micros() as u64;
        self.history.push(Call { began, ended: u64::MAX, request, reply: Reply::Unknown });
    }

    fn take_replies(&mut self, world: &mut World) {
        if world.has_lossy_era() {
            self.before_a_loss.get_or_insert_with(|| self.history.clone());
        }
        let open_before = self.open.len();
        self.open.retain_mut(|(place, reply)| {
            let Some(reply) = reply.try_recv().unwrap_or(Some(Reply::Unknown)) else { return true };
            let call = &mut self.history[*place];
            call.ended = world.now().as_micros() as u64;
            call.reply = reply;
            world.note(format_args!("a call ends: {call:?}"));
            self.workload.learn(call);
            false
        });
        if self.open.len() < open_before && self.workload.has_follow_ups() {
            // Equal times order nothing.
            self.next_at = world.now() + Duration::from_micros(1);
        }
    }
}
