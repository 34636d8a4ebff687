//! Readers who share pages, while packets go astray and nodes restart. Random runs seldom have such a crowd.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rayon::prelude::*;
use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, heal, lose, put};
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const NODES: usize = 9;

/// Gives how many pages were shared while the faults lasted.
fn crowd_at_a_tail(seed: u64) -> u64 {
    let mut ring = Scenario::calm(seed, Layout::even(NODES, 5), Tuning::default());
    let tail = ring.settle().group_of("tail/").machines();
    let (victim, mut packets) = (tail[seed as usize % tail.len()], 0_u64);
    ring.intercept(move |_| {
        packets += 1;
        [Fate::Drop, Fate::Hold, Fate::Echo].get((packets % 149) as usize).copied().unwrap_or(Fate::Deliver)
    });
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    for client in 0..900 {
        match client {
            300 => ring.crash(victim),
            600 => ring.start(victim),
            _ if client % 50 == 0 => ring.release(|_| true),
            _ => {}
        }
        let step = match client % 4 {
            0 => put(&format!("tail/{client:03}"), client.to_string()),
            _ => Step::Read(newest.clone()),
        };
        let via = MachineId(client % NODES);
        if via != victim {
            ring.submit(via, client, Request::of([step]), PROMISE);
        }
        ring.run_for(SECOND / 300);
    }
    let shared = ring.events().get(Event::PageShared);
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    shared
}

#[test]
fn shared_pages_are_right_through_faults() {
    let shared: Vec<_> = (0..10).into_par_iter().map(crowd_at_a_tail).collect();
    assert!(shared.iter().all(|&pages| pages > 0), "pages shared: {shared:?}");
}

/// Clients of so many gateways at one site read the newest page while others append. Gives how many pages the gateways
/// got from nodes that shared them, and how many were shared in all, once the page was popular.
fn crowd_at_gateways(gateways: usize, planted_bug: Option<Bug>) -> Result<(u64, u64), String> {
    let mut ring = Scenario::calm(1, Layout::even(NODES, 5), Tuning { planted_bug, ..Tuning::default() });
    let gateways = Vec::from_iter((0..gateways).map(|_| ring.add_gateway_at(2)));
    ring.settle();
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let (passed_on, mut shared_before) = (Rc::new(Cell::new(0)), 0);
    for client in 0..4000 {
        if client == 3600 {
            shared_before = ring.events().get(Event::PageShared);
            let (counter, gateways) = (passed_on.clone(), gateways.clone());
            ring.intercept(move |packet| {
                let is_page = gateways.contains(&packet.to) && packet.carries(ReplyKind::SharedPage);
                counter.update(|pages| pages + u64::from(is_page));
                Fate::Deliver
            });
        }
        let (via, step) = match client % 5 {
            0 => (MachineId(0), put(&format!("tail/{client:04}"), client.to_string())),
            _ => (gateways[client % gateways.len()], Step::Read(newest.clone())),
        };
        ring.submit(via, client, Request::of([step]), PROMISE);
        ring.run_for(SECOND / 400);
    }
    ring.run_for(SECOND);
    ring.judge().map(|()| (passed_on.get(), ring.events().get(Event::PageShared) - shared_before))
}

#[test]
fn a_few_gateways_share_a_page_among_their_own_clients() {
    let (passed_on, shared) = crowd_at_gateways(2, None).unwrap();
    assert!(passed_on == 0 && shared > 200, "{shared} pages were shared, and {passed_on} came from nodes");
}

#[test]
fn many_gateways_leave_the_sharing_to_the_replica() {
    let (passed_on, shared) = crowd_at_gateways(12, None).unwrap();
    assert!(passed_on > 200 && shared > 200, "{shared} pages were shared, and {passed_on} came from nodes");
}

/// A replica of a busy listing is slow to take up anything, so it should be in a page's way only once.
#[test]
fn many_gateways_ask_a_replicas_neighbours_and_outlive_them() {
    let mut ring = Scenario::calm(1, Layout::even(24, 5), Tuning::default());
    let gateways = Vec::from_iter((0..12).map(|_| ring.add_gateway_at(2)));
    ring.settle();
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let (calls_at, mut pages) = (Rc::new(RefCell::new(BTreeMap::new())), Vec::new());
    for client in 0..5000 {
        if client == 3000 {
            let (calls_at, gateways) = (calls_at.clone(), gateways.clone());
            ring.intercept(move |it| {
                let is_call = it.carries(RequestKind::SharePage) || it.carries(MessageKind::CollectPage);
                if is_call && gateways.contains(&it.from) {
                    *calls_at.borrow_mut().entry(it.to).or_insert(0) += 1;
                }
                Fate::Deliver
            });
        }
        if client == 4000 {
            let (members, calls_at) = (Topology::of(&ring).group_of("tail/z").machines(), calls_at.take());
            let at_members: usize = members.iter().filter_map(|member| calls_at.get(member)).sum();
            assert!(at_members < 80, "{members:?} got {at_members} of 800 calls: {calls_at:?}");
            ring.crash(calls_at.into_iter().max_by_key(|&(_, calls)| calls).unwrap().0);
        }
        if client % 5 == 0 {
            let append = put(&format!("tail/{client:04}"), client.to_string());
            ring.submit(gateways[0], client, Request::of([append]), PROMISE);
        } else {
            let via = gateways[client % gateways.len()];
            pages.push(ring.submit(via, client, Request::of([Step::Read(newest.clone())]), PROMISE));
        }
        ring.run_for(SECOND / 400);
    }
    ring.run_for(SECOND);
    let slowest = pages.iter().rev().take(900).map(|&call| ring.time_to_answer(call).unwrap()).max().unwrap();
    assert!(slowest < SECOND / 2, "{slowest:?}");
    ring.judge().unwrap();
}

/// That read may have begun before a write which was acknowledged before the client asked.
#[test]
fn a_gateway_that_lets_a_client_join_a_read_late_is_found_out() {
    crowd_at_gateways(2, Some(Bug::JoinSharedReadLate)).unwrap_err();
}

#[test]
fn the_clients_of_a_read_that_is_held_up_get_the_page_of_the_next() {
    let mut ring = Scenario::calm(1, Layout::even(NODES, 5), Tuning::default());
    let gateway = ring.add_gateway_at(0);
    ring.settle();
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let (has_lost_a_cut, mut pages) = (Rc::new(Cell::new(false)), Vec::new());
    for client in 0..4000 {
        if client == 3700 {
            let has_lost = has_lost_a_cut.clone();
            lose(&mut ring, move |it| {
                it.to == gateway && it.carries(ReplyKind::Cut) && !has_lost.replace(true)
            });
        }
        if client % 5 == 0 {
            let append = put(&format!("tail/{client:04}"), client.to_string());
            ring.submit(MachineId(0), client, Request::of([append]), PROMISE);
        } else {
            pages.push(ring.submit(gateway, client, Request::of([Step::Read(newest.clone())]), PROMISE));
        }
        ring.run_for(SECOND / 400);
    }
    ring.run_for(SECOND);
    let slowest = pages.iter().rev().take(300).map(|&call| ring.time_to_answer(call).unwrap()).max().unwrap();
    assert!(has_lost_a_cut.get() && slowest < SECOND / 5, "{slowest:?}");
    ring.judge().unwrap();
}
