//! Shortcuts in counting keys where they lie. The first page has only `k1`, and a replica counts the rest.

use torc_checker::{Read, Request, Revision, Span, Step};
use torc_protocol::RequestKind;
use torc_sim::MachineId;
use torc_sim::script::{SECOND, carries_any};

use crate::shortcuts::stage::{Casting, Stage};

fn with_two_keys(casting: Casting) -> (Stage, [MachineId; 3], MachineId) {
    let (mut stage, members, [spare, ..]) = casting.trio(|tuning| {
        (tuning.count_rows, tuning.chunk_bytes) = (256, 512);
        tuning.max_direct_writes = 0;
        tuning.commit_timeout = 3 * SECOND;
    });
    ["k1", "k2"].into_iter().for_each(|key| stage.put(spare, key));
    stage.run_for(5 * SECOND);
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    (stage, members, spare)
}

fn count(stage: &mut Stage, via: MachineId, revision: Option<Revision>) {
    stage.ask(
        via,
        Request::of([Step::Read(Read { count_only: true, revision, ..Read::of(Span::new("k", "l")) })]),
    );
}

pub fn the_nearest_replica_has_just_missed_a_write(casting: Casting) -> Stage {
    let (mut stage, [a, _, c], _) = with_two_keys(casting);
    stage.without(c, |stage| stage.delete(a, "k2"));
    count(&mut stage, c, None);
    stage
}

pub fn the_nearest_replica_has_missed_too_many_writes_to_list(casting: Casting) -> Stage {
    let (mut stage, [a, _, c], _) = with_two_keys(casting);
    stage.without(c, |stage| {
        let call = stage.begin_puts(a, ["k3", "k4", "k5", "k6", "k7", "k8"]);
        stage.finish(call);
    });
    count(&mut stage, c, None);
    stage
}

pub fn a_commit_has_yet_to_be_applied(casting: Casting) -> Stage {
    let (mut stage, [a, ..], spare) = with_two_keys(casting);
    stage.lose(move |packet| {
        packet.from == spare && carries_any(packet, &[RequestKind::Decide, RequestKind::ApplyVersions])
    });
    let put = stage.write("k3");
    // A count of the present would wait for the writer while it chose its timestamp.
    let revision = stage.ask(spare, Request::of([put])).map(|response| response.revision);
    count(&mut stage, a, revision);
    stage
}

/// The others no longer wait for c, so the write is not among their recent ones.
pub fn the_nearest_replica_has_long_missed_a_write(casting: Casting) -> Stage {
    let (mut stage, [a, _, c], _) = casting.trio(|tuning| tuning.count_rows = 1);
    stage.put(a, "k1");
    stage.lose(move |packet| packet.from == c && packet.carries(RequestKind::Pull));
    stage.lose(move |packet| packet.from == c && packet.carries(torc_protocol::MessageKind::Heartbeats));
    stage.without(c, |stage| {
        stage.put(a, "k2");
        stage.run_for(10 * SECOND);
    });
    count(&mut stage, c, None);
    stage
}
