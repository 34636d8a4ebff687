//! A plain put between sites, whose votes go straight from the replicas to the managers.

use std::time::Duration;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::events::Event;
use torc_sim::script::{PROMISE, get, lose, put, read, write};
use torc_sim::{MachineId, Scenario};

use super::{THREE_SITES, outsider, ring_with_keys_apart};

fn time_of(ring: &mut Scenario, via: MachineId, request: Request) -> Duration {
    let began = ring.now();
    assert!(matches!(ring.call(via, request, PROMISE), Outcome::Answered(_)));
    ring.now() - began
}

#[test]
fn a_put_takes_one_round_trip_to_a_majority_as_a_read_does() {
    let (mut ring, _) = ring_with_keys_apart(THREE_SITES);
    for via in ring.running() {
        let mut reads = Duration::ZERO;
        let mut puts = Duration::ZERO;
        for round in 0..30 {
            reads += time_of(&mut ring, via, Request::of([get("a")]));
            puts += time_of(&mut ring, via, Request::of([put("a", format!("{via:?} {round}"))]));
            ring.run_for(PROMISE / 100);
        }
        assert!(puts < reads * 3 / 2, "through {via:?}, the puts took {puts:?} and the reads {reads:?}");
    }
    ring.judge().unwrap();
}

#[test]
fn a_put_commits_although_its_coordinator_dies_as_soon_as_its_prepares_have_left() {
    for keys in [&["b"][..], &["b", "zb"]] {
        let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
        let coordinator = outsider(&groups);
        read(&mut ring, coordinator, Span::new("a", "zz"));
        ring.submit(
            coordinator,
            1,
            Request::of(keys.iter().map(|key| put(key, format!("new {key}")))),
            PROMISE,
        );
        let deadline = ring.now() + PROMISE;
        loop {
            let turn = ring.step(deadline).expect("the coordinator takes its turn");
            if ring.sent_in(&turn).any(|packet| packet.carries(RequestKind::Prepare)) {
                break ring.crash_during(&turn, |_| true);
            }
        }
        ring.run_for(PROMISE / 10);
        for &key in keys {
            assert_eq!(read(&mut ring, groups[0][0], Span::key(key)), [key]);
        }
        ring.judge().unwrap();
    }
}

#[test]
fn a_put_commits_although_no_vote_reaches_a_manager() {
    let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
    lose(&mut ring, |packet| packet.carries(RequestKind::Vote));
    write(&mut ring, outsider(&groups), |attempt| {
        assert_eq!(attempt, 0, "the first call should have succeeded");
        Request::of([put("a", "relayed")])
    });
    assert!(ring.events().get(Event::DirectVotesMissed) > 0);
    ring.judge().unwrap();
}
