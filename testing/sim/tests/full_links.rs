//! A full link delays or refuses what needs it, and only while it is full.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{Kind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{CallId, Envelope, Fate, Layout, MachineId, Scenario, Topology};

const ARTICLES: usize = 200;
const READS_A_SECOND: usize = 600;
const ON_TIME: Duration = Duration::from_millis(90);

/// Articles and links have a tenth of their real sizes.
fn site() -> Scenario {
    let tuning = Tuning {
        min_segment_bytes: 16 << 10,
        max_segment_bytes: 64 << 10,
        sample_bytes: 2 << 10,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(9, 5), tuning);
    let articles = (0..ARTICLES).map(|number| (format!("article{number:03}"), 4_000));
    for (key, bytes) in articles.chain([("news".into(), 30_000)]) {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(&key, format!("{key} {attempt} {:bytes$}", ""))])
        });
    }
    ring.run_for(2 * PROMISE);
    ring.settle();
    ring.deepen_lines(SECOND / 10);
    ring.running().into_iter().for_each(|id| ring.limit_line(id, 10_000_000));
    ring
}

/// Reads articles through `nodes`, and the news as often through `news_nodes`. Returns the calls for articles.
fn read_for(
    ring: &mut Scenario,
    seconds: usize,
    nodes: &[MachineId],
    news_nodes: &[MachineId],
) -> Vec<CallId> {
    let read_once = |number: usize| {
        let article = format!("article{:03}", number * 37 % ARTICLES);
        let call = ring.submit(nodes[number % nodes.len()], 0, Request::of([get(&article)]), PROMISE);
        if let Some(index) = number.checked_rem(news_nodes.len()) {
            ring.submit(news_nodes[index], 0, Request::of([get("news")]), PROMISE);
        }
        ring.run_for(Duration::from_micros(1_000_000 / READS_A_SECOND as u64));
        call
    };
    (0..seconds * READS_A_SECOND).map(read_once).collect()
}

fn share_on_time(ring: &mut Scenario, calls: &[CallId]) -> f64 {
    ring.run_for(ON_TIME);
    let is_on_time = |&&call: &&CallId| ring.time_to_answer(call).is_some_and(|time| time <= ON_TIME);
    calls.iter().filter(is_on_time).count() as f64 / calls.len() as f64
}

/// Counts something in every packet from now on, and loses the packets that carry any of `lost`.
fn count(
    ring: &mut Scenario,
    count_in: impl Fn(&Envelope) -> usize + 'static,
    lost: &'static [ReplyKind],
) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    ring.intercept(move |it| {
        counter.set(counter.get() + count_in(it));
        if carries_any(it, lost) { Fate::Drop } else { Fate::Deliver }
    });
    count
}

fn outsiders(ring: &Scenario, key: &str) -> Vec<MachineId> {
    let members = Topology::of(ring).group_of(key).machines();
    ring.running().into_iter().filter(|id| !members.contains(id)).collect()
}

#[test]
fn a_rush_for_a_large_article_does_not_bring_the_ring_down() {
    bear_a_rush(site());
}

/// Its readers do not pass this one on, so it fills the links of its replicas.
#[test]
fn nor_does_a_rush_for_one_that_is_not_taken_for_hot() {
    let mut ring = site();
    ring.retune(|tuning| tuning.hot_value_bytes = usize::MAX);
    bear_a_rush(ring);
}

fn bear_a_rush(mut ring: Scenario) {
    let (nodes, news_nodes, before) = (ring.running(), outsiders(&ring, "news"), ring.events());
    read_for(&mut ring, 2, &nodes, &[]);
    let during = read_for(&mut ring, 8, &nodes, &news_nodes);
    read_for(&mut ring, 3, &nodes, &[]);
    let after = read_for(&mut ring, 2, &nodes, &[]);
    let shares = [during, after].map(|calls| share_on_time(&mut ring, &calls));
    assert!(shares[0] >= 0.7 && shares[1] >= 0.99, "{shares:?} were on time, during the rush and after it");
    assert_eq!(ring.events().get(Event::Suspected), before.get(Event::Suspected));
}

#[test]
fn a_few_slow_peers_make_nobody_else_refuse_anything() {
    let mut ring = site();
    let (nodes, before) = (ring.running(), ring.events());
    let (slow, others) = nodes.split_at(2);
    read_for(&mut ring, 2, others, &[]);
    slow.iter().for_each(|&id| ring.limit_line(id, 200_000));
    // It takes a few seconds to find that they are slow.
    read_for(&mut ring, 5, others, &[]);
    let calls = read_for(&mut ring, 3, others, &[]);
    assert_eq!(ring.events().get(Event::RequestShed), before.get(Event::RequestShed));
    let share = share_on_time(&mut ring, &calls);
    assert!(share >= 0.95, "{share} were on time");
}

#[test]
fn a_longer_route_between_the_sites_is_no_full_link() {
    let mut ring = site();
    let (nodes, before) = (ring.running(), ring.events());
    read_for(&mut ring, 2, &nodes, &[]);
    ring.set_site_latency(Duration::from_millis(40));
    read_for(&mut ring, 6, &nodes, &[]);
    assert_eq!(ring.events().get(Event::RequestShed), before.get(Event::RequestShed));
}

#[test]
fn a_value_that_is_still_on_its_way_is_not_sent_again() {
    let mut ring = site();
    let reader = outsiders(&ring, "news")[0];
    // With an old view, the reader would ask all the members of the new one.
    read(&mut ring, reader, Span::key("news"));
    // That read's last requests are still under way, and their replies must not be counted.
    ring.run_for(SECOND / 10);
    // The value takes over a second, and the network holds all of it.
    ring.deepen_lines(PROMISE);
    ring.limit_line(reader, 200_000);
    let senders = RefCell::new(BTreeSet::new());
    let count_value = move |it: &Envelope| {
        let has_value = it.packet.weight() > 30_000;
        assert!(!has_value || senders.borrow_mut().insert(it.from), "{:?} sends it again", it.from);
        usize::from(has_value)
    };
    let values = count(&mut ring, count_value, &[]);
    assert!(matches!(ring.call(reader, Request::of([get("news")]), PROMISE), Outcome::Answered(_)));
    // The nearest member sends it, and so may the two that a hedge asks.
    assert!((1..=3).contains(&values.get()), "{} members send it", values.get());
}

#[test]
fn reads_that_all_go_unanswered_are_repeated_only_within_a_budget() {
    let mut ring = site();
    let reader = MachineId(0);
    ring.running().into_iter().for_each(|id| ring.lift_line_limit(id));
    let kinds = [RequestKind::Read, RequestKind::Ping].map(Kind::Request);
    let asking = move |it: &Envelope| it.kinds().filter(|kind| kinds.contains(kind)).count();
    let requests = count(&mut ring, asking, &[ReplyKind::Newest, ReplyKind::NothingAbove]);
    for number in 0..1000 {
        ring.submit(reader, 0, Request::of([get(&format!("missing{number}"))]), 5 * SECOND);
    }
    ring.run_for(5 * SECOND);
    // Without a budget, each would ask every member seven times.
    assert!(requests.get() < 14 * 1000, "{} requests", requests.get());
}

#[test]
fn a_read_ends_when_its_client_has_gone_and_a_write_goes_on() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    lose(&mut ring, |_| true);
    let steps = [get("k"), range("a", "z"), put("k", "v")];
    let calls = steps.map(|step| ring.submit(MachineId(0), 0, Request::of([step]), PROMISE));
    ring.run_for(SECOND);
    calls.iter().for_each(|&call| ring.abandon(MachineId(0), call));
    ring.run_for(SECOND / 10);
    assert_eq!(calls.map(|call| ring.outcome(call).is_some()), [true, true, false]);
}
