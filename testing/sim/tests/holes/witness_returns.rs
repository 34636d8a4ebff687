//! Witnesses that were away while a group ended, and have since been back in the ring for a while.

use torc_protocol::config::Tuning;
use torc_sim::Layout;
use torc_sim::script::*;

use super::revived::{Past, in_every_seed, write_key};
use super::witness_gaps::demand_no_stale_read;

/// Both spares of a ring of seven are down while new machines take all the seats, and return after `meanwhile`. Later they
/// lose power again, and start together with the former members, cut off from everybody else.
fn spares_return(seed: u64, newcomers: usize, meanwhile: impl Fn(&mut Past)) -> Result<(), String> {
    let Past { mut ring, members, .. } = Past::of(seed, Layout::even(7, 5), Tuning::default());
    let side = ring.running();
    let spares = Vec::from_iter(side.iter().copied().filter(|it| !members.contains(it)));
    spares.iter().for_each(|&spare| ring.crash(spare));
    // The spares then hold milestones of runs that are long over.
    for member in members.repeat(2) {
        ring.kill(member);
        ring.start(member);
        ring.run_for(2 * SECOND);
    }
    ring.run_for(PROMISE);
    let mut past = Past::copied_from(ring);
    (0..newcomers).for_each(|_| _ = past.ring.add_machine());
    past.lose_power(2);
    past.roll_back_from(2);
    meanwhile(&mut past);
    let outsider = past.outsider();
    write_key(&mut past.ring, outsider, "second");

    spares.iter().for_each(|&spare| past.ring.start(spare));
    past.ring.run_for(15 * PROMISE);
    spares.iter().for_each(|&spare| past.ring.crash(spare));
    let former = side.clone();
    lose(&mut past.ring, move |it| former.contains(&it.from) != former.contains(&it.to));
    side.iter().for_each(|&node| past.ring.start(node));
    demand_no_stale_read(&mut past.ring, &past.members[..1])
}

#[test]
fn witnesses_that_were_given_up_are_told_when_they_are_back() {
    in_every_seed(|seed| spares_return(seed, 6, |_| {}));
}

/// No acceptor has to give the spares up here, since its new witnesses confirm. But the old copies do not list those.
#[test]
fn witnesses_that_were_not_needed_are_told_when_they_are_back() {
    in_every_seed(|seed| spares_return(seed, 18, |_| {}));
}

#[test]
fn witnesses_are_told_although_all_who_saw_the_end_are_gone() {
    let replace_everybody = |past: &mut Past| {
        for node in past.ring.running() {
            let site = past.ring.site(node);
            past.ring.add_machine_at(site);
            past.ring.run_for(SECOND);
            past.ring.destroy(node);
            past.await_repair();
        }
        let nodes = past.ring.running();
        nodes.iter().for_each(|&node| past.ring.kill(node));
        nodes.iter().for_each(|&node| past.ring.start(node));
    };
    in_every_seed(|seed| spares_return(seed, 6, replace_everybody));
}
