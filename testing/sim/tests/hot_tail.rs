//! No state of a hot listing sustains itself: it serves what it can while it is overloaded, and is soon well afterwards.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::{Event, Events};
use torc_sim::script::{PROMISE, SECOND, heal, put};
use torc_sim::{CallId, Fate, Layout, MachineId, Processor, Scenario, Topology};

const PROCESSOR: Processor = Processor {
    packet: Duration::from_micros(120),
    message: Duration::from_micros(120),
    client_request: Duration::ZERO,
    kilobyte: Duration::ZERO,
};
/// The appends a second that the listing's replicas bear on those processors, and other rates.
const CAPACITY: usize = 900;
const OVERLOAD: usize = 1500;
const LIGHT: usize = 200;
const PAGES: usize = 100;
const ON_TIME: Duration = Duration::from_millis(500);

/// A listing whose clients come through many gateways, so that their messages share no packets.
struct Tail {
    ring: Scenario,
    gateways: Vec<MachineId>,
    requests: usize,
    pages_a_second: usize,
    /// Whether each append also writes a key far from the listing.
    edits_too: bool,
    seconds: Vec<Second>,
}

/// The requests that began in one second, and the events that the nodes had counted before and after it.
struct Second {
    appends: Vec<CallId>,
    pages: Vec<CallId>,
    events: [Events; 2],
}

impl Tail {
    fn new(seed: u64, tuning: Tuning) -> Self {
        let mut ring = Scenario::calm(seed, Layout::even(15, 5), tuning);
        ring.ignore_invariants();
        ring.keep_packets_in_order();
        ring.settle();
        let gateways = Vec::from_iter((0..24).map(|number| ring.add_gateway_at(number % 3)));
        ring.run_for(3 * SECOND);
        let mut tail = Self {
            ring,
            gateways,
            requests: 0,
            pages_a_second: PAGES,
            edits_too: false,
            seconds: Vec::new(),
        };
        tail.offer(LIGHT, 3);
        tail.ring.processor = Some(PROCESSOR);
        tail
    }

    fn submit(&mut self, steps: Vec<Step>) -> CallId {
        self.requests += 1;
        let via = self.gateways[self.requests * 7 / 3 % self.gateways.len()];
        self.ring.submit(via, self.requests, Request::of(steps), PROMISE)
    }

    fn offer(&mut self, appends_a_second: usize, seconds: usize) -> Range<usize> {
        self.offer_during(appends_a_second, seconds, |_, _| {})
    }

    /// Calls `trouble` in each millisecond, with its number. Returns the numbers of the seconds.
    fn offer_during(
        &mut self,
        appends_a_second: usize,
        seconds: usize,
        mut trouble: impl FnMut(&mut Scenario, usize),
    ) -> Range<usize> {
        let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
        for second in 0..seconds {
            let (mut appends, mut pages, before) = (Vec::new(), Vec::new(), self.ring.events());
            for millisecond in 0..1000 {
                let due = |rate: usize| rate * millisecond / 1000..rate * (millisecond + 1) / 1000;
                for _ in due(appends_a_second) {
                    let key = format!("tail/{:09}", self.requests);
                    let edit = self.edits_too.then(|| put(&format!("a/{key}"), format!("{key:200}")));
                    appends.push(self.submit(edit.into_iter().chain([put(&key, key.clone())]).collect()));
                }
                pages.extend(due(self.pages_a_second).map(|_| self.submit(vec![Step::Read(newest.clone())])));
                trouble(&mut self.ring, 1000 * second + millisecond);
                self.ring.run_for(SECOND / 1000);
            }
            self.seconds.push(Second { appends, pages, events: [before, self.ring.events()] });
        }
        self.seconds.len() - seconds..self.seconds.len()
    }

    fn count(&self, seconds: &Range<usize>, event: Event) -> usize {
        let in_one = |Second { events: [before, after], .. }: &Second| after.get(event) - before.get(event);
        self.seconds[seconds.clone()].iter().map(in_one).sum::<u64>() as usize
    }

    /// The appends and the pages that were on time, in the mean of those seconds.
    fn on_time(&self, seconds: &Range<usize>) -> [usize; 2] {
        let is_on_time = |call: &&CallId| self.ring.time_to_answer(**call).is_some_and(|it| it <= ON_TIME);
        let mean = |calls: fn(&Second) -> &Vec<CallId>| {
            self.seconds[seconds.clone()].iter().flat_map(calls).filter(is_on_time).count() / seconds.len()
        };
        [mean(|it| &it.appends), mean(|it| &it.pages)]
    }

    fn timeline(&self) -> String {
        use Event::*;
        let shown = [Committed, CommitStamped, SequencerMissed, SequencerReplaced].into_iter().chain([
            Aborted,
            ResidueTaken,
            PrepareDeferred,
            IntentExpired,
        ]);
        let line = |second| {
            let seconds = second..second + 1;
            let counts = shown.clone().map(|event| format!(", {event:?} {}", self.count(&seconds, event)));
            format!("{second}: on time {:?}{}\n", self.on_time(&seconds), String::from_iter(counts))
        };
        (0..self.seconds.len()).map(line).collect()
    }

    /// Ends the overload, and demands that all is well two seconds later.
    fn recover(&mut self) {
        self.offer(LIGHT, 2);
        let after = self.offer(LIGHT, 1);
        self.ring.run_for(ON_TIME);
        println!("{}", self.timeline());
        assert_eq!(self.on_time(&after), [LIGHT, PAGES], "the listing is not well again");
    }

    /// Demands so many percent of the capacity and of the pages, and that no writer has been fenced.
    fn demand(&self, seconds: Range<usize>, percent: usize) {
        let [appends, pages] = self.on_time(&seconds);
        assert!(100 * pages >= percent * PAGES, "only {pages} pages a second are on time in {seconds:?}");
        assert!(
            100 * appends >= percent * CAPACITY,
            "only {appends} appends a second are on time in {seconds:?}"
        );
        assert_eq!(self.count(&seconds, Event::PrepareDeferred), 0, "readers set fences");
    }
}

/// Has a node at the central site take over that is no replica of the listing.
fn change_sequencer(ring: &mut Scenario) {
    let topology = Topology::of(ring);
    let (members, former) = (topology.group_of("tail/z").machines(), topology.sequencer());
    let is_fit = |id: &MachineId| ring.site(*id) == 0 && !members.contains(id);
    let fit = Vec::from_iter(ring.running().into_iter().filter(is_fit));
    let successor = fit.iter().find(|&&id| Some(id) > former).unwrap_or(&fit[0]);
    ring.usurp_sequencer(*successor);
}

/// This is the state in which 400 real nodes stayed. Small chunks stand for a listing that grows faster than it can be pulled.
#[test]
fn forgotten_intents_of_two_former_sequencers_do_not_stay_in_an_overloaded_listing() {
    let mut tail = Tail::new(0, Tuning { chunk_rows: 8, ..Tuning::default() });
    let gateway = tail.gateways[0];
    for _ in 0..2 {
        tail.ring.intercept(move |it| {
            if it.from == gateway && it.carries(RequestKind::Prepare) { Fate::Echo } else { Fate::Deliver }
        });
        tail.offer(LIGHT, 1);
        heal(&mut tail.ring);
        change_sequencer(&mut tail.ring);
        tail.offer(LIGHT, 1);
    }
    tail.offer(OVERLOAD, 6);
    // The copies of those prepares come during a lull, in which no residue is taken.
    tail.ring.run_for(SECOND / 2);
    tail.ring.release(|_| true);
    tail.ring.run_for(SECOND / 10);
    let blocked = tail.offer(OVERLOAD, 5);
    let freed = tail.offer(OVERLOAD, 4);
    tail.recover();
    assert!(tail.count(&blocked, Event::IntentExpired) > 0, "the managers should have forgotten them");
    tail.demand(freed, 75);
    assert_eq!(tail.count(&blocked, Event::CommitStamped), tail.count(&blocked, Event::Committed));
}

#[test]
fn an_overloaded_listing_loses_no_attempt_to_quick_changes_of_sequencer() {
    let mut tail = Tail::new(0, Tuning::default());
    tail.offer(OVERLOAD, 2);
    let changing = tail.offer_during(OVERLOAD, 3, |ring, millisecond| {
        if [0, 100, 200, 1000, 2000].contains(&millisecond) {
            change_sequencer(ring);
        }
    });
    tail.recover();
    assert!(tail.count(&changing, Event::SequencerReplaced) >= 5);
    let lost = [Event::ResidueTaken, Event::SequencerMissed].map(|event| tail.count(&changing, event));
    assert_eq!(lost, [0, 0]);
    tail.demand(changing, 75);
}

#[test]
fn a_listing_that_has_cooled_gets_its_stamps_back_under_overload() {
    let mut tail = Tail::new(0, Tuning::default());
    tail.pages_a_second = 0;
    tail.offer(LIGHT / 4, 14);
    let unread = tail.offer(2 * OVERLOAD, 2);
    tail.pages_a_second = PAGES;
    tail.offer(OVERLOAD, 2);
    let read = tail.offer(OVERLOAD, 2);
    tail.recover();
    assert_eq!(tail.count(&unread, Event::CommitStamped), 0, "it should have cooled");
    tail.demand(read, 75);
}

/// Each edit locks an idle segment at once, and then waits for the listing.
#[test]
fn writers_do_not_ping_a_listing_that_is_only_slow() {
    let mut tail = Tail::new(
        0,
        Tuning { min_segment_bytes: 64 << 10, max_segment_bytes: 64 << 10, ..Tuning::default() },
    );
    tail.edits_too = true;
    tail.offer(LIGHT, 8);
    let topology = Topology::of(&tail.ring);
    assert_ne!(topology.group_of("a").range, topology.group_of("tail/z").range);
    let (pings, gateways) = (Rc::new(Cell::new(0)), tail.gateways.clone());
    let counter = pings.clone();
    tail.ring.intercept(move |it| {
        counter.update(|pings| {
            pings + usize::from(gateways.contains(&it.from) && it.carries(RequestKind::Ping))
        });
        Fate::Deliver
    });
    let members = topology.group_of("tail/z").machines();
    let slow = tail.offer_during(2 * LIGHT, 4, |ring, millisecond| {
        if millisecond % 1000 == 0 {
            members.iter().for_each(|&member| ring.keep_busy(member, SECOND / 15));
        }
    });
    let commits = tail.count(&slow, Event::Committed);
    assert!(commits > 100 && pings.get() < commits / 2, "{} pings for {commits} commits", pings.get());
}

/// Every node stands still for a fifth of the time, and for up to 700 ms at once.
#[test]
fn an_overloaded_listing_goes_on_with_few_sequencers_among_machines_that_stall() {
    const SECONDS: usize = 20;
    for seed in 0..2 {
        let (mut tail, mut rng) = (Tail::new(seed, Tuning::default()), fastrand::Rng::with_seed(seed));
        let mut nodes = Vec::from_iter(tail.ring.running().into_iter().map(|node| (node, 0)));
        let stalling = tail.offer_during(OVERLOAD, SECONDS, |ring, millisecond| {
            for (node, resumes_at) in &mut nodes {
                if millisecond == *resumes_at {
                    ring.resume(*node);
                } else if millisecond > *resumes_at && rng.u32(..1000) == 0 {
                    *resumes_at = millisecond + 1 + (700.0 * rng.f32().powi(2)) as usize;
                    ring.pause(*node);
                }
            }
        });
        nodes.iter().for_each(|&(node, _)| tail.ring.resume(node));
        tail.recover();
        let later = stalling.start + SECONDS / 2..stalling.end;
        assert!(tail.count(&later, Event::SequencerReplaced) <= 2, "the office does not settle");
        tail.demand(stalling, 40);
    }
}

#[test]
fn a_sequencer_is_borne_with_for_longer_only_while_others_have_lately_been_replaced() {
    let mut tail = Tail::new(0, Tuning::default());
    let is_replaced_in_a_stall = |tail: &mut Tail| {
        tail.offer(LIGHT, 3);
        let stalled = Topology::of(&tail.ring).sequencer().expect("there is one");
        tail.ring.pause(stalled);
        let stalling = tail.offer_during(LIGHT, 1, |ring, millisecond| {
            if millisecond == 450 {
                ring.resume(stalled);
            }
        });
        tail.count(&stalling, Event::SequencerReplaced) > 0
    };
    let replaced = [(); 5].map(|()| is_replaced_in_a_stall(&mut tail));
    assert!(replaced[0] && !replaced[3] && !replaced[4], "{replaced:?}");
    tail.ring.run_for(400 * SECOND);
    assert!(is_replaced_in_a_stall(&mut tail), "the patience has stayed long");
}
