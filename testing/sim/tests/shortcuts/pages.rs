//! Shortcuts in combining a majority's pages.

use torc_checker::Request;
use torc_protocol::RequestKind;

use crate::shortcuts::stage::{Casting, Stage, scan};

pub fn one_replica_missed_a_delete(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    stage.without(b, |stage| stage.put(a, "k"));
    stage.without(c, |stage| stage.delete(a, "k"));
    stage.without(b, |stage| _ = stage.ask(a, Request::of([scan()])));
    stage
}

pub fn one_replica_missed_a_delete_and_no_resolved_timestamp_covers_it(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    stage.put(a, "k");
    stage.without(c, |stage| stage.delete(a, "k"));
    stage.without(b, |stage| _ = stage.ask(a, Request::of([scan()])));
    stage
}

/// c's page looks just as a's does in the story above, but here the key is alive.
pub fn one_replica_missed_a_put_but_not_a_later_delete(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    stage.without(c, |stage| ["k1", "k2"].into_iter().for_each(|key| stage.put(a, key)));
    stage.without(b, |stage| {
        stage.delete(a, "k2");
        stage.ask(a, Request::of([scan()]));
    });
    stage
}

/// a's page ends at k2, and c's at k5. Nobody has spoken for k3.
pub fn two_pages_end_at_different_keys(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|tuning| tuning.page_rows = 2);
    stage.without(c, |stage| ["k1", "k2", "k3"].into_iter().for_each(|key| stage.put(a, key)));
    stage.without(b, |stage| {
        ["k4", "k5"].into_iter().for_each(|key| stage.put(a, key));
        stage.ask(a, Request::of([scan()]));
    });
    stage
}
