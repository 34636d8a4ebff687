//! Made-up reports. Node `n` runs on a host of its own, at site `n % 3`.

use torc_protocol::formats::{RELEASE, WIRE};
use torc_protocol::identity::{Gathering, Location, NodeId, Peer, RingConfig, RingId};
use torc_protocol::keys::{End, KeyRange};
use torc_protocol::report::{Report, SeatReport, Vitals};
use torc_protocol::time::Timestamp;

use super::Topology;

fn member(number: u16) -> (Peer, Location) {
    let peer = Peer { id: NodeId(number.into()), address: ([127, 0, 0, 2], number).into() };
    (peer, Location { site: format!("site-{}", number % 3).into(), host: format!("host-{number}").into() })
}

/// An empty `end` is the open one.
pub fn seat(start: &'static str, end: &'static str, epoch: u64, members: [u16; 3]) -> SeatReport {
    let end = if end.is_empty() { End::Open } else { End::Before(end.into()) };
    let range = KeyRange { start: start.into(), end };
    SeatReport {
        range,
        epoch,
        digest: 0,
        members: members.map(member).into(),
        relieved: Vec::new(),
        thin_seats: Vec::new(),
        former_locations: Vec::new(),
        bases: Vec::new(),
        resolved_ts: Timestamp::ZERO,
        given_up_at: Timestamp::ZERO,
        damaged: Vec::new(),
        vacated: false,
        trusted: false,
        thin: false,
        thin_cursor: None,
        copied: false,
        voting: true,
        complete: true,
        healthy: 3,
        stalled_secs: 0,
        silent_secs: Vec::new(),
        outdated: false,
        witnesses: None,
        awaited_witnesses: Vec::new(),
        dispute: None,
        covers: Vec::new(),
        bytes: 0,
        ops_per_second: 0,
    }
}

/// A seat for all keys, in a view whose member on `arc` is thin above the timestamp 100.
pub fn thin_seat(members: [u16; 3], arc: u8, holder: u16) -> SeatReport {
    let (holder, location) = member(holder);
    SeatReport {
        thin_seats: vec![(arc, holder)],
        former_locations: vec![(holder.id, location)],
        bases: vec![(arc, Timestamp(100))],
        ..seat("", "", 1, members)
    }
}

pub fn node(number: u16, seats: impl Into<Vec<SeatReport>>) -> Report {
    let (peer, location) = member(number);
    Report {
        peer,
        client_address: ([127, 0, 0, 1], number).into(),
        location,
        ring_config: Some(RingConfig { gathering: Gathering(1), ring: Some(RingId(1)), replicas: 3 }),
        era: Default::default(),
        release: RELEASE.into(),
        speaks: WIRE,
        strangers: Vec::new(),
        vitals: Vitals::default(),
        position: None,
        leaving: false,
        keeps_restarting: false,
        slow: None,
        sick: None,
        clock: Timestamp::ZERO,
        clock_offset_ms: 0,
        bytes: 0,
        max_bytes: None,
        room: torc_protocol::room::Room::UNLIMITED,
        ops_per_second: 0,
        pointers: Vec::new(),
        successors: Vec::new(),
        lookups_by_hops: Vec::new(),
        contacts: Vec::new(),
        is_gateway: false,
        gateways: Vec::new(),
        detours: Vec::new(),
        witnesses: Vec::new(),
        seats: seats.into(),
        former_copies: Vec::new(),
        copies: Vec::new(),
        intents: 0,
        open_txn_records: 0,
        retained_commits: 0,
        foreign_seeds: Vec::new(),
        sequencer: None,
    }
}

pub fn topology(nodes: impl Into<Vec<Report>>) -> Topology {
    Topology::of(nodes.into(), Vec::new())
}
