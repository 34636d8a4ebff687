//! What is simulated: the fleet, its churn, and the protocol's settings.

use std::str::FromStr;

use torc_protocol::config::Tuning;

use crate::{MachineId, Seconds, SegmentId};

pub(crate) const SITES: usize = 3;
/// In seconds, from site to site.
const ROUND_TRIPS: [[f64; SITES]; SITES] = [[0.002, 0.02, 0.04], [0.02, 0.002, 0.06], [0.04, 0.06, 0.002]];
/// 1.5 TB in 2 billion keys.
const ROW_BYTES: usize = 750;
/// Four probes go unanswered before a peer is suspected.
const DETECTION: Seconds = 2;
/// The offer, the view change and the catch-up, all counted before the copy.
const HANDOVER: Seconds = 1;
/// As measured at three sites, rounded up. `journal/decisions/seat-delay.md` has the runs.
const SEAT_DELAY: Seconds = 3;
/// How long a copy that is due waits for a light machine, as in the protocol's `placement/thin_seats.rs`.
const QUEUEING: Seconds = 50;
/// Copies give way to clients, but never go below this. The model assumes that they always have to.
const GENTLE_PACE_MIB: u32 = 8;
/// The share of their pace that copies reach on real nodes, rounded down. `journal/decisions/pace-of-repair.md` has the runs.
const EFFICIENCY: f64 = 0.87;

/// The default is the fleet that torc is meant for, under the protocol's own rules and defaults.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub machines: usize,
    pub replicas: usize,
    /// One copy of everything.
    pub data_gb: f64,
    /// What each machine can spend on copies, each way.
    pub link_mbit: u32,
    /// The pace to which clients hold copies down, in MiB a second.
    pub pace_mib: u32,
    pub departing_percent_an_hour: f64,
    pub mix: Mix,
    pub max_segment_mib: u32,
    /// What one copy fetches in a round trip, if not as the protocol scales it.
    pub chunk_kib: Option<u32>,
    pub repair_after: Seconds,
    /// How long after a member stops a thin one votes in its place. Without it there are no thin voters.
    pub seat_delay: Option<Seconds>,
    /// The longest that a thin seat waits for its holder before it is filled.
    pub reboot_grace: Seconds,
    /// The longest that it waits for its turn at a light machine.
    pub newcomer_grace: Seconds,
    /// How often some whole site loses power. Its machines come back with their disks.
    pub site_outages_a_year: u32,
    /// How long such an outage lasts. No copies are made for it, as long as that is within the protocol's grace for a site.
    pub site_outage: Seconds,
}

/// How machines depart, in percent. Written `graceful/restart/loss`.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    /// Hands its seats over, then goes for good.
    pub graceful: u8,
    /// Stops without notice, and comes back with its disk.
    pub restart: u8,
    /// Stops without notice, for good.
    pub loss: u8,
}

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split('/').map(str::parse).collect::<Result<Vec<u8>, _>>().as_deref() {
            Ok(shares @ &[graceful, restart, loss])
                if shares.iter().copied().map(u32::from).sum::<u32>() == 100 =>
            {
                Ok(Self { graceful, restart, loss })
            }
            _ => Err("expected graceful/restart/loss in percent, adding up to 100, such as 20/60/20"),
        }
    }
}

impl std::fmt::Display for Mix {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{}/{}/{}", self.graceful, self.restart, self.loss)
    }
}

impl Default for Scenario {
    fn default() -> Self {
        let tuning = Tuning::default();
        Self {
            machines: 400,
            replicas: 5,
            data_gb: 1520.0,
            link_mbit: 1000,
            pace_mib: GENTLE_PACE_MIB,
            departing_percent_an_hour: 10.0,
            mix: Mix { graceful: 0, restart: 50, loss: 50 },
            max_segment_mib: (tuning.max_segment_bytes >> 20) as u32,
            chunk_kib: None,
            site_outages_a_year: 0,
            site_outage: 300,
            seat_delay: Some(SEAT_DELAY),
            reboot_grace: tuning.reboot_grace.as_secs() as Seconds,
            newcomer_grace: tuning.reboot_grace.as_secs() as Seconds + QUEUEING,
            repair_after: tuning.repair_after.as_secs() as Seconds,
        }
    }
}

impl Scenario {
    /// Segments halve at the limit, so they average three quarters of it.
    pub fn segments(&self) -> usize {
        (self.data_gb * 1e9 / (0.75 * f64::from(self.max_segment_mib) * f64::from(1 << 20))).ceil() as usize
    }

    pub(crate) fn segment_bytes(&self) -> f64 {
        self.data_gb * 1e9 / self.segments() as f64
    }

    /// In bytes a second.
    fn link(&self) -> f64 {
        f64::from(self.link_mbit) * 1e6 / 8.0
    }

    /// The bytes a second at which a machine fetches copies, and at which it sends them.
    pub(crate) fn copy_rate(&self) -> f64 {
        EFFICIENCY * self.link().min(f64::from(self.pace_mib) * f64::from(1 << 20))
    }

    /// The bytes a second of a copy that has both links to itself: it asks for one chunk at a time.
    pub(crate) fn fastest_copy(&self, source: MachineId, candidate: MachineId) -> f64 {
        let round_trip = ROUND_TRIPS[self.site(source)][self.site(candidate)];
        let chunk =
            self.chunk_kib.map_or_else(|| self.scaled_chunk(round_trip), |kib| f64::from(kib) * 1024.0);
        chunk / (round_trip + chunk / self.link())
    }

    /// As in the protocol's `transfer/pull.rs`, on a node whose copy bandwidth is set to its link.
    fn scaled_chunk(&self, round_trip: f64) -> f64 {
        let Tuning { chunk_bytes, chunk_rows, .. } = Tuning::default();
        let in_flight = (1.5 * round_trip + 0.008) * self.copy_rate();
        let scale = (in_flight / chunk_bytes as f64 / 4.0).floor().clamp(1.0, 12.0);
        scale * chunk_bytes.min(chunk_rows * ROW_BYTES) as f64
    }

    /// How long after a machine stops others begin to copy for its seats.
    pub(crate) fn repair_delay(&self) -> Seconds {
        DETECTION + self.repair_after + HANDOVER
    }

    /// How long a thin seat waits for its holder: as long as it would take to send a machine's data again, within limits.
    pub(crate) fn patience(&self) -> Seconds {
        let load = self.data_gb * 1e9 * self.replicas as f64 / self.machines as f64;
        ((load / self.link()) as Seconds).min(self.reboot_grace).max(self.repair_after)
    }

    /// For one machine, a second.
    pub(crate) fn departure_rate(&self) -> f64 {
        self.departing_percent_an_hour / 100.0 / 3600.0
    }

    /// Each site has a third of the ring, which is less than a majority of the arcs.
    pub(crate) fn site(&self, machine: MachineId) -> usize {
        machine * SITES / self.machines
    }

    /// Who has a seat at the start, when each machine holds one stretch of the ring.
    pub(crate) fn first_holder(&self, segment: SegmentId, arc: usize) -> MachineId {
        (arc * self.segments() + segment) * self.machines / (self.replicas * self.segments())
    }
}
