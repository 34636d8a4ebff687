//! Many watchers of one busy range share the reading of it, and keep up while its members change.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::Request;
use torc_protocol::RequestKind;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_sim::script::{PROMISE, SECOND, put, write};
use torc_sim::{CallId, Fate, Layout, MachineId, Scenario, Topology};

const WRITE_EVERY: Duration = Duration::from_millis(10);

/// A ring at one site, with a watcher of a listing at every node.
struct Crowd {
    ring: Scenario,
    /// The node of each watcher's open call, and when that was made.
    open: BTreeMap<CallId, (MachineId, Duration)>,
    appended: usize,
    batches: usize,
}

impl Crowd {
    fn gather(seed: u64) -> Self {
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(24, 3) }, Tuning::default());
        ring.settle();
        let mut crowd = Self { ring, open: BTreeMap::new(), appended: 0, batches: 0 };
        for via in crowd.ring.running() {
            crowd.ask(via, FollowFrom::Now);
        }
        crowd.append_for(2 * SECOND);
        crowd
    }

    fn ask(&mut self, via: MachineId, position: FollowFrom) {
        let topic = Topic { range: KeyRange::new("log/", "log0"), with_previous: false, with_ranges: false };
        let call = self.ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
        self.open.insert(call, (via, self.ring.now()));
    }

    /// Returns the longest that a watcher has waited for a batch.
    fn append_for(&mut self, span: Duration) -> Duration {
        let mut longest = Duration::ZERO;
        let end = self.ring.now() + span;
        while self.ring.now() < end {
            self.appended += 1;
            let write = put(&format!("log/{:06}", self.appended), self.appended.to_string());
            let via = *self.ring.running().last().expect("a node is running");
            self.ring.submit(via, self.appended, Request::of([write]), PROMISE);
            self.ring.run_for(WRITE_EVERY);
            while let Some((call, until)) = self.ring.next_progress() {
                let (via, asked_at) = self.open.remove(&call).expect("the call was made");
                self.batches += 1;
                longest = longest.max(self.ring.now() - asked_at);
                self.ask(via, FollowFrom::After(until));
            }
        }
        longest
    }
}

#[test]
fn one_node_reads_the_replicas_for_all() {
    let mut crowd = Crowd::gather(1);
    let askers = note_askers(&mut crowd.ring);
    assert!(crowd.append_for(3 * SECOND) < SECOND / 5);
    // One feed reads each of 300 commits at most, and asks one other member each time.
    let askers = askers.borrow();
    assert!((50..=310).contains(&askers.len()), "{} queries", askers.len());
    assert!(askers.iter().all(|&asker| asker == askers[0]));
}

/// An open bug: the feed asks once for each commit, so that its watchers hear of that at once.
#[test]
#[should_panic(expected = "the replicas are asked too often")]
fn a_feed_asks_about_several_commits_of_a_busy_range_at_once() {
    let mut crowd = Crowd::gather(1);
    let askers = note_askers(&mut crowd.ring);
    assert!(crowd.append_for(3 * SECOND) < SECOND / 5);
    let queries = askers.borrow().len();
    assert!(queries >= 50, "{queries} queries");
    assert!(queries < 200, "the replicas are asked too often: {queries} queries");
}

/// The sender of each query for changes from now on.
fn note_askers(ring: &mut Scenario) -> Rc<RefCell<Vec<MachineId>>> {
    let askers = Rc::<RefCell<Vec<_>>>::default();
    let noted = askers.clone();
    ring.intercept(move |packet| {
        let asks = packet.carries(RequestKind::Changes) || packet.carries(RequestKind::AwaitWrite);
        noted.borrow_mut().extend(asks.then_some(packet.from));
        Fate::Deliver
    });
    askers
}

#[test]
fn a_lone_watcher_has_each_write_pushed_to_it_without_a_pause() {
    for (via, with_previous) in (0..7).map(MachineId).zip([false, true].into_iter().cycle()) {
        let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(7, 5) }, Tuning::default());
        ring.settle();
        let key = format!("k{via:?}");
        let topic = Topic { range: KeyRange::single(key.as_bytes()), with_previous, with_ranges: false };
        let follow = |ring: &mut Scenario, position| {
            ring.follow_unrecorded(via, Follow { topic: topic.clone(), position }, PROMISE);
        };
        follow(&mut ring, FollowFrom::Now);
        // The first sweep finds nothing, and the feed falls asleep.
        for _ in 0..2 {
            ring.run_for(SECOND / 10);
            let (_, after) = ring.next_progress().expect("the watch has begun");
            follow(&mut ring, FollowFrom::After(after));
        }
        let pushed = ring.events().get(Event::ChangesPushed);
        for round in 0..20 {
            write(&mut ring, MachineId(0), |attempt| {
                Request::of([put(&key, format!("{key} {round} {attempt}"))])
            });
            ring.run_for(Duration::from_millis(5));
            let (_, after) =
                ring.next_progress().unwrap_or_else(|| panic!("write {round} is late at {via:?}"));
            follow(&mut ring, FollowFrom::After(after));
        }
        // The root of the tree begins with a sweep.
        assert!(ring.events().get(Event::ChangesPushed) - pushed >= 18);
    }
}

#[test]
fn changes_gather_at_a_node_that_has_a_crowd_of_watchers() {
    const WATCHERS: usize = 1000;
    for place in [0, 12] {
        let mut crowd = Crowd::gather(1);
        let root = Topology::of(&crowd.ring).group_of("log/").machines()[0];
        let via = MachineId((root.0 + place) % 24);
        (0..WATCHERS).for_each(|_| crowd.ask(via, FollowFrom::Now));
        crowd.append_for(SECOND);
        let before = crowd.batches;
        assert!(crowd.append_for(3 * SECOND) < SECOND / 5);
        let each = (crowd.batches - before) / WATCHERS;
        assert!(each < 60, "each watcher has had {each} batches for 300 commits");
    }
}

/// The old root once joined the tree below its own descendant, and nobody read the replicas for several seconds.
#[test]
fn the_root_of_the_tree_can_change_without_a_stall() {
    for seed in 0..4 {
        let mut crowd = Crowd::gather(seed);
        let root = Topology::of(&crowd.ring).group_of("log/").machines()[0];
        crowd.ring.leave(root);
        let longest = crowd.append_for(8 * SECOND);
        assert!(longest < SECOND, "seed {seed}: a watcher waited for {longest:?}");
    }
}

/// After a few busy batches a feed reads from a peer, whose own reader sleeps while nothing is written.
#[test]
fn a_request_for_progress_is_answered_promptly_just_after_a_burst_of_writes() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, Tuning::default());
    ring.settle();
    for via in ring.running() {
        let follow = |ring: &mut Scenario, position| {
            let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
            ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
            ring.run_for(SECOND / 5);
            ring.next_progress().unwrap_or_else(|| panic!("{position:?} is late at {via:?}")).1
        };
        let mut after = follow(&mut ring, FollowFrom::Now);
        for round in 0..8 {
            write(&mut ring, via, |attempt| Request::of([put("k", format!("{via:?} {round} {attempt}"))]));
            after = follow(&mut ring, FollowFrom::After(after));
        }
        for _ in 0..20 {
            after = follow(&mut ring, FollowFrom::PromptlyAfter(after));
        }
    }
}

/// Each watcher has a range of its own, and the sites are far apart.
#[test]
fn many_watchers_of_small_previous_values_do_not_queue_for_slots() {
    const WATCHERS: usize = 600;
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let (via, key) = (MachineId(0), |number: usize| format!("user/{number:03}"));
    let ask = |ring: &mut Scenario, number, position| {
        let range = KeyRange::single(key(number).as_bytes());
        let topic = Topic { range, with_previous: true, with_ranges: false };
        ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
    };
    for change in ["new", "overwritten"] {
        ask(&mut ring, 0, FollowFrom::Now);
        ring.run_for(SECOND);
        let (_, after) = ring.next_progress().expect("the ring is calm");
        write(&mut ring, via, |attempt| {
            Request::of((0..WATCHERS).map(|number| put(&key(number), format!("{change} {number} {attempt}"))))
        });
        ring.run_for(SECOND);
        (0..WATCHERS).for_each(|number| ask(&mut ring, number, FollowFrom::After(after)));
        ring.run_for(2 * SECOND);
        assert_eq!(std::iter::from_fn(|| ring.next_progress()).count(), WATCHERS, "{change} keys are late");
        ring.run_for(PROMISE);
    }
}

/// They resume at a node that has restarted, or their node has been paused.
#[test]
fn many_quiet_watchers_that_are_behind_do_not_queue_for_slots() {
    const WATCHERS: usize = 1500;
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let via = ring.add_gateway_at(0);
    ring.settle();
    let ask = |ring: &mut Scenario, number: usize, position| {
        let range = KeyRange::single(&number.to_be_bytes());
        let topic = Topic { range, with_previous: false, with_ranges: false };
        (ring.follow_unrecorded(via, Follow { topic, position }, 3 * PROMISE), number)
    };
    ask(&mut ring, WATCHERS, FollowFrom::Now);
    ring.run_for(2 * PROMISE);
    let (_, start) = ring.next_progress().expect("the ring is calm");
    let mut open = BTreeMap::from_iter((0..WATCHERS).map(|it| ask(&mut ring, it, FollowFrom::After(start))));
    for goal in [start + 2 * PROMISE, start + 4 * PROMISE] {
        let mut reached = vec![start; WATCHERS];
        for _ in 0..100 {
            ring.run_for(SECOND / 25);
            while let Some((call, until)) = ring.next_progress() {
                let number = open.remove(&call).expect("the call was made");
                reached[number] = until;
                open.extend([ask(&mut ring, number, FollowFrom::After(until))]);
            }
        }
        assert_eq!(reached.iter().filter(|&&until| until < goal).count(), 0, "some are still behind");
        ring.pause(via);
        ring.run_for(2 * PROMISE);
        ring.resume(via);
    }
}
