//! A busy counter has thousands of versions in each second. Whoever reads them all must do so in short turns, which the
//! simulator checks.

use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_sim::script::{PROMISE, SECOND};
use torc_sim::{Layout, MachineId, Scenario};

use super::adders::Adders;

const VIA: MachineId = MachineId(0);
const VICTIM: MachineId = MachineId(2);

fn add_after(strike: impl FnOnce(&mut Scenario)) -> Adders {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, Tuning::default());
    ring.settle();
    ring.ignore_invariants();
    strike(&mut ring);
    ring.run_for(2 * SECOND);
    let mut adders = Adders { via: vec![VIA], ..Adders::new(ring) };
    adders.add_for(3 * SECOND, 4000, |_, _| {});
    adders.finish();
    adders
}

#[test]
fn a_watch_passes_them_in_short_turns() {
    let Adders { mut ring, ended, .. } = add_after(|_| {});
    let revisions = ended.iter().flat_map(|call| &call.result).map(|answer| answer.timestamp);
    let (mut after, last) = (revisions.clone().min().unwrap(), revisions.max().unwrap());
    while after < last {
        let topic = Topic { range: KeyRange::single(b"a"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(VIA, Follow { topic, position: FollowFrom::After(after) }, PROMISE);
        ring.run_for(SECOND);
        (_, after) = ring.next_progress().expect("the watch should advance");
    }
}

#[test]
fn a_restarted_member_is_sent_them_in_short_turns() {
    let mut adders = add_after(|ring| ring.kill(VICTIM));
    adders.ring.start(VICTIM);
    adders.ring.settle();
    adders.check_sum("a").unwrap();
}

#[test]
fn a_spare_stores_them_in_short_turns() {
    let mut adders = add_after(|_| {});
    adders.run_for(PROMISE);
    adders.ring.destroy(VICTIM);
    adders.ring.add_machine();
    // Its thin copy has later versions, behind which the old ones have to be filed.
    adders.add_for(2 * PROMISE, 100, |_, _| {});
    adders.finish();
    adders.ring.settle();
    adders.check_sum("a").unwrap();
}
