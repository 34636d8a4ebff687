//! A newcomer and two members serve a view of which the other three have not heard, and are then lost. The three that are left
//! are a majority of the view before, but a recovery must not say that it loses nothing.

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::era::Stage;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario};

use super::late_views::{changes_a_view, epoch};
use super::revived::{keys, write_key};

/// The member that is replaced, the two that serve with the newcomer, and the two that do not hear of it.
const MEMBERS: [MachineId; 5] = [MachineId(0), MachineId(1), MachineId(2), MachineId(3), MachineId(4)];
const REPLACED: MachineId = MEMBERS[0];
const SERVING: [MachineId; 2] = [MEMBERS[1], MEMBERS[2]];
const UNAWARE: [MachineId; 2] = [MEMBERS[3], MEMBERS[4]];
const DENIED: &str = "a write is lost, but the recovery has said that nothing is";

fn ring_of_five(tuning: Tuning) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    write_key(&mut ring, SERVING[0], "first");
    ring.settle();
    ring
}

fn tells_of_a_view(it: &Envelope) -> bool {
    carries_any(it, &[MessageKind::Views, MessageKind::AnnounceView, MessageKind::Relay])
        || it.carries(ReplyKind::Moved)
}

/// Gives the newcomer. The unaware have helped to choose its view, and are cut off from then on.
fn seat_a_newcomer(ring: &mut Scenario, cause: impl FnOnce(&mut Scenario)) -> MachineId {
    let before = epoch(ring);
    lose(ring, |it| UNAWARE.contains(&it.to) && tells_of_a_view(it));
    let newcomer = ring.add_machine();
    cause(ring);
    assert!(ring.step_until(6 * PROMISE, |ring| epoch(ring) > before));
    lose(ring, |it| changes_a_view(it) || UNAWARE.contains(&it.from) != UNAWARE.contains(&it.to));
    newcomer
}

/// Returns whether the recovery has said that it may lose writes.
fn lose_the_view_and_recover(mut ring: Scenario, newcomer: MachineId) -> bool {
    ring.running().into_iter().for_each(|node| ring.crash(node));
    SERVING.into_iter().chain([newcomer]).for_each(|node| ring.destroy(node));
    ring.run_for(SECOND);
    lose(&mut ring, tells_of_a_view);
    ring.machines().into_iter().for_each(|node| ring.start(node));
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(UNAWARE[0], LOSING_RECENT_WRITES);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing)));
    heal(&mut ring);
    assert_eq!(keys(&mut ring, UNAWARE[0]).expect("it serves"), ["first"]);
    ring.judge().unwrap();
    ring.has_lossy_era()
}

/// Nobody has to ask the member of a vacant seat anything before its successor votes.
#[test]
fn a_vacant_seat_may_have_been_filled() {
    let mut ring = ring_of_five(Tuning { vacate_after: 2 * PROMISE, ..Tuning::default() });
    ring.kill(REPLACED);
    assert!(ring.step_until(30 * PROMISE, |ring| ring.events().get(Event::SeatVacated) > 0));
    ring.run_for(PROMISE);
    let newcomer = seat_a_newcomer(&mut ring, |_| {});
    write_key(&mut ring, SERVING[0], "second");
    assert!(lose_the_view_and_recover(ring, newcomer), "{DENIED}");
}

/// It is a founder, or has been seated by a recovery. So its view does not say that it has ever voted.
#[test]
fn a_member_that_has_handed_over_its_copy_has_had_a_past() {
    for is_heir in [false, true] {
        let mut ring = ring_of_five(Tuning::default());
        if is_heir {
            ring.recover(Operator { even_if_healthy: true, ..LOSING_NOTHING });
            ring.settle();
        }
        let newcomer = seat_a_newcomer(&mut ring, |ring| ring.leave(REPLACED));
        // Its leave does not end, since nobody hears it resign as a witness.
        lose(&mut ring, |it| {
            changes_a_view(it)
                || UNAWARE.contains(&it.from) != UNAWARE.contains(&it.to)
                || it.from == REPLACED && it.carries(MessageKind::WitnessResignation)
        });
        write_key(&mut ring, SERVING[0], "second");
        assert!(ring.step_until(PROMISE, |ring| !ring.has_on_disk(REPLACED, "first")));
        ring.run_for(SECOND);
        assert!(lose_the_view_and_recover(ring, newcomer), "{DENIED}");
    }
}

/// It has just been restarted, and loses power before its disk has the view.
#[test]
fn a_source_remembers_the_view_in_which_a_newcomer_has_caught_up_from_it() {
    let mut ring = ring_of_five(Tuning::default());
    let (source, absent) = (UNAWARE[0], UNAWARE[1]);
    let newcomer = seat_a_newcomer(&mut ring, |ring| ring.pause(REPLACED));
    ring.kill(source);
    ring.start(source);
    ring.run_for(3 * SECOND);
    ring.hang_disk(source, 6 * PROMISE);
    lose(&mut ring, move |it| {
        changes_a_view(it) || it.to == absent || it.to == source && it.carries(RequestKind::ApplyVersions)
    });
    let deadline = ring.now() + PROMISE;
    let second = |attempt: usize| Request::of([put("second", attempt.to_string())]);
    let is_served = ring.insist(SERVING[0], deadline, second).is_some();
    let has_lost = lose_the_view_and_recover(ring, newcomer);
    assert!(has_lost || !is_served, "{DENIED}");
}
