//! No state of a hot listing sustains itself: it serves what it can while overloaded, and is soon well afterwards.

use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::{Event, Events};
use torc_sim::script::{PROMISE, SECOND, heal, put};
use torc_sim::{CallId, Fate, Layout, MachineId, Processor, Scenario, Topology};
use torc_workload::Noise;

const PAGES: u32 = 200;
/// With this, the listing's replicas bear about 1,000 appends a second.
const PROCESSOR: Processor = Processor {
    packet: Duration::from_micros(60),
    message: Duration::from_micros(60),
    client_request: Duration::ZERO,
    kilobyte: Duration::ZERO,
};

struct Tail {
    ring: Scenario,
    gateways: Vec<MachineId>,
    requests: usize,
    seconds: Vec<Second>,
}

/// The requests that began in one second, and the events that the nodes had counted by its end.
struct Second {
    appends: Vec<CallId>,
    pages: Vec<CallId>,
    events: Events,
    intents: usize,
}

fn env(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

impl Tail {
    fn new(seed: u64) -> Self {
        let tuning = Tuning { chunk_rows: env("ROWS", 256) as usize, ..Tuning::default() };
        let mut ring = Scenario::calm(seed, Layout::even(15, 5), tuning);
        ring.ignore_invariants();
        if env("TCP", 0) > 0 { ring.use_tcp() } else { ring.keep_packets_in_order() }
        ring.settle();
        let gateways = Vec::from_iter((0..env("GW", 36) as u8).map(|number| ring.add_gateway_at(number % 3)));
        ring.run_for(3 * SECOND);
        let mut tail = Self { ring, gateways, requests: 0, seconds: Vec::new() };
        tail.offer(200, 4);
        tail.ring.processor = Some(PROCESSOR);
        tail
    }

    fn submit(&mut self, step: Step) -> CallId {
        self.requests += 1;
        let via = self.gateways[self.requests * 7 / 3 % self.gateways.len()];
        self.ring.submit(via, self.requests, Request::of([step]), PROMISE)
    }

    fn offer(&mut self, appends_a_second: u32, seconds: u32) {
        self.offer_during(appends_a_second, seconds, |_, _| {});
    }

    /// `trouble` is called in each millisecond, with its number.
    fn offer_during(&mut self, rate: u32, seconds: u32, mut trouble: impl FnMut(&mut Scenario, u32)) {
        let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
        for second in 0..seconds {
            let (mut appends, mut pages) = (Vec::new(), Vec::new());
            for millisecond in 0..1000 {
                let due = |rate: u32| rate * millisecond / 1000..rate * (millisecond + 1) / 1000;
                for _ in due(rate) {
                    let key = format!("tail/{:09}", self.requests);
                    appends.push(self.submit(put(&key, key.clone())));
                }
                pages.extend(due(PAGES).map(|_| self.submit(Step::Read(newest.clone()))));
                trouble(&mut self.ring, 1000 * second + millisecond);
                self.ring.run_for(SECOND / 1000);
            }
            let intents = members(&self.ring).iter().filter_map(|&it| self.ring.report(it)).map(|it| it.intents).max().unwrap();
            self.seconds.push(Second { appends, pages, events: self.ring.events(), intents });
        }
    }

    fn answered_within(&self, calls: &[CallId], limit: Duration) -> usize {
        calls.iter().filter(|&&call| self.ring.time_to_answer(call).is_some_and(|it| it <= limit)).count()
    }

    fn timeline(&self) -> String {
        use Event::*;
        let shown = [
            Committed, CommitStamped, SequencerMissed, Aborted, ResidueTaken, PrepareDeferred, SnapshotFenced,
            IntentExpired, CommitRecovered, SequencerReplaced, RequestShed, SeatMoved, ViewChosen,
        ];
        let line = |(number, pair): (usize, &[Second])| {
            let Second { appends, pages, events, intents } = &pair[1];
            let counts = shown.map(|it| (it, events.get(it) - pair[0].events.get(it)));
            let counts = counts.iter().filter(|it| it.1 > 0).map(|(event, count)| format!(" {event:?} {count}"));
            let answered = |calls: &[CallId]| {
                let [soon, ever] = [SECOND / 2, PROMISE].map(|limit| self.answered_within(calls, limit));
                format!("{soon}/{ever}/{}", calls.len())
            };
            format!("{}: appends {} pages {} intents {intents}{}\n", number + 1, answered(appends), answered(pages), String::from_iter(counts))
        };
        self.seconds.windows(2).enumerate().map(line).collect()
    }
}

fn members(ring: &Scenario) -> Vec<MachineId> {
    Topology::of(ring).group_of("tail/z").machines()
}

fn usurp(ring: &mut Scenario) {
    let (members, former) = (members(ring), Topology::of(ring).sequencer());
    let mut fit = ring.running();
    fit.retain(|id| ring.site(*id) == 0 && !members.contains(id) && Some(*id) != former);
    let successor = fit[ring.now().as_secs() as usize % fit.len()];
    ring.usurp_sequencer(successor);
}

#[test]
fn explore() {
    let mut tail = Tail::new(env("SEED", 0).into());
    if let Some(noise) = Noise::new(env("NOISE", 0).into(), 0) {
        tail.ring.add_noise(noise);
    }
    let rate = env("RATE", 3000);
    if env("ORPHANS", 0) > 0 {
        for _ in 0..2 {
            let via = tail.gateways[0];
            tail.ring.intercept(move |it| if it.from == via && it.carries(RequestKind::Prepare) { Fate::Echo } else { Fate::Deliver });
            tail.offer(200, 1);
            heal(&mut tail.ring);
            usurp(&mut tail.ring);
            tail.offer(200, 1);
        }
        usurp(&mut tail.ring);
        tail.offer(rate, 8);
        tail.ring.release(|_| true);
    }
    let (every, stall) = (env("USURP", 1000000), env("STALL", 0));
    let mut rng = fastrand::Rng::with_seed(1);
    let nodes = tail.ring.running();
    let mut until = vec![0; nodes.len()];
    tail.offer_during(rate, env("SECS", 20), |ring, ms| {
        if ms % every == every - 1 {
            usurp(ring);
        }
        for (i, &node) in nodes.iter().enumerate() {
            if ms == until[i] { ring.resume(node); }
            if stall > 0 && ms >= until[i] && ms + stall < env("SECS", 20) * 1000 && rng.u32(..env("GAP", 2000)) == 0 {
                let r = rng.f32();
                until[i] = ms + 1 + (r * r * stall as f32) as u32;
                ring.pause(node);
            }
        }
    });
    tail.offer(400, 8);
    tail.ring.run_for(PROMISE);
    println!("{}", tail.timeline());
}
