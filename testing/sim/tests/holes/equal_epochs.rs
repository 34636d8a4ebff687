//! Two lines of views have reached the same epoch, with members in common. Only the views' digests tell them apart.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_protocol::keys::Key;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

fn epoch_at(ring: &Scenario, node: MachineId) -> u64 {
    ring.report(node).expect("it runs").seats[0].epoch
}

/// Three members seat a new run. One of them is then restored with its memory, and seats its own next run with the first two.
/// Gives the group and the spares, of which the last has heard of neither view.
fn two_views_of_one_epoch(seed: u64) -> (Scenario, Vec<MachineId>, Vec<MachineId>) {
    let mut ring = Scenario::calm(seed, Layout::even(9, 5), Tuning::default());
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    let group = ring.settle().group_of("k").machines();
    let spares = Vec::from_iter(ring.running().into_iter().filter(|node| !group.contains(node)));
    let unaware = spares[3];
    read(&mut ring, unaware, Span::key("k"));
    ring.ignore_invariants();
    let cut_off = |ring: &mut Scenario, side: Vec<MachineId>| {
        lose(ring, move |it| {
            side.contains(&it.from) != side.contains(&it.to)
                || it.carries(MessageKind::SeatInvitation)
                || it.to == unaware && it.carries(MessageKind::Views)
        });
    };
    cut_off(&mut ring, group[..2].to_vec());
    ring.run_for(3 * PROMISE);
    let snapshot = ring.snapshot(group[3]).expect("it has a disk");
    ring.kill(group[2]);
    ring.start(group[2]);
    ring.run_for(PROMISE);
    cut_off(&mut ring, vec![group[0], group[1], group[3]]);
    ring.restore_snapshot(group[3], snapshot);
    ring.run_for(SECOND);
    ring.start(group[3]);
    ring.run_for(PROMISE);
    assert_eq!(epoch_at(&ring, group[0]), epoch_at(&ring, group[2]));
    (ring, group, spares)
}

/// The reader names the view that has ended, and members of both lines answer for the next. It reaches no majority of either.
#[test]
fn a_read_that_goes_on_in_a_later_view_counts_no_member_of_its_rival() {
    for seed in 0..3 {
        let (mut ring, group, spares) = two_views_of_one_epoch(seed);
        let (reader, epoch) = (spares[3], epoch_at(&ring, group[0]));
        let has_moved_on = move |ring: &Scenario| {
            ring.node(reader).expect("it runs").cached_epoch(&Key::from("k")) == Some(epoch)
        };
        assert!(!has_moved_on(&ring));
        let members = group.clone();
        ring.intercept(move |it| match (it.from == reader, it.to == reader) {
            _ if it.carries(MessageKind::Relay) => Fate::Drop,
            (true, _) if members[..3].contains(&it.to) => Fate::Deliver,
            (_, true) if members[..3].contains(&it.from) => Fate::Hold,
            _ => Fate::Drop,
        });
        let call = ring.submit(reader, 0, Request::of([get("k")]), 3 * SECOND);
        ring.run_for(SECOND);
        ring.release(|it| it.from == group[2]);
        assert!(ring.step_until(SECOND, has_moved_on));
        ring.release(|_| true);
        ring.run_for(PROMISE);
        assert_eq!(ring.outcome(call), Some(&Outcome::Refused), "members of two lines have made a majority");
    }
}
