//! The days on which the site is measured, what befalls its machines on each, and what is demanded of it.

use std::time::Duration;

use rand::prelude::*;

/// Peak traffic is meant for this many nodes. A smaller ring gets its share.
pub const FLEET_NODES: f64 = 400.0;
/// Each site has a gateway for so many of the ring's nodes.
pub const NODES_PER_GATEWAY: u16 = 100;
const LONGEST_CUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Day {
    /// Peak traffic with no churn and no wrong suspicion
    Calm,
    /// Peak traffic under churn and wrong suspicion. Each of the days below adds one thing to this
    Ordinary,
    /// Recent changes lies in many segments, and history is expiring
    OldRing,
    /// One machine's disk has its operations capped
    SlowDisk,
    /// The same, for a replica of the end of recent changes
    SlowDiskTail,
    /// One machine loses 5% of its packets
    PacketLoss,
    /// The same, for a replica of the end of recent changes
    PacketLossTail,
    /// The same, for the sequencer
    PacketLossSequencer,
    /// One machine is paused for the first half of the day
    Pause,
    /// The same, for a replica of the end of recent changes
    PauseTail,
    /// The same, for the sequencer
    PauseSequencer,
    /// One machine has no power for the first half of the day
    PowerLoss,
    /// The same, for a replica of the end of recent changes
    PowerLossTail,
    /// The same, for the sequencer
    PowerLossSequencer,
    /// Every machine has lost power and started again. The day begins once the ring serves
    PowerCut,
    /// Every disk does only 300 operations a second
    PoorDisks,
    /// Ten times the churn
    BadHour,
    /// The site that is 20 and 40 ms from the others is cut off, and comes back
    LostSiteA,
    /// The same, for the site that is 20 and 60 ms from the others
    LostSiteB,
    /// The same, for the site that is 40 and 60 ms from the others
    LostSiteC,
    /// The sites a and b cannot reach each other for two thirds of the day, and both reach c
    BrokenLinkAb,
    /// The same, for a and c
    BrokenLinkAc,
    /// The same, for b and c
    BrokenLinkBc,
    /// Each node cannot reach one other for two thirds of the day. The sequencer also loses a replica of the end of recent changes, and a coordinator
    BrokenPairs,
    /// A quarter of the nodes have links that only just carry their share of the traffic
    WeakDonors,
    /// 2% of all packets between machines are lost
    LossEverywhere,
    /// One article at a time has up to a quarter of all reads, and is edited without a pause
    BreakingNews,
    /// Large transactions keep changing a few much-read categories, while old changes are purged
    Bots,
    /// A sorted import runs beside the traffic
    Import,
    /// Everything is read again and again, each time as one snapshot
    Backup,
    /// Everything is read again and again by several readers, each page as it is now
    Crawl,
    /// A flood of reads is aimed at neighbouring keys that are not the site's
    ReadFlood,
    /// A flood of small puts is aimed at the end of one range
    WriteFlood,
    /// The whole site gets more traffic than the ring can take
    Rush,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    SlowDisk,
    PacketLoss,
    Pause,
    PowerLoss,
}

/// Which machine falls sick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// One that holds no replica of the end of recent changes.
    Bystander,
    TailReplica,
    Sequencer,
}

/// The share of the operations that must be on time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Target {
    pub percent: f64,
    /// If so, it must hold in every window from this second on. Otherwise it is about the whole day.
    pub in_windows_from: Option<usize>,
    /// If so, an operation may be late, but none may be refused or go unanswered.
    pub allows_no_failure: bool,
}

impl Target {
    pub const WINDOW_SECONDS: usize = 10;

    pub fn is_met(self, percent_on_time: f64, worst_window_percent: f64, failures: u64) -> bool {
        let percent = if self.in_windows_from.is_some() { worst_window_percent } else { percent_on_time };
        percent >= self.percent && !(self.allows_no_failure && failures > 0)
    }

    /// The first second and the percentage of the worst `length` seconds in a row, given each second's operations that were on
    /// time and offered.
    pub fn worst_window(self, seconds: &[(u64, u64)], length: usize) -> (usize, f64) {
        let grace = self.in_windows_from.unwrap_or(0).min(seconds.len());
        let seconds = &seconds[grace..];
        let percent = |window: &[(u64, u64)]| {
            let (on_time, offered) =
                window.iter().fold((0, 0), |sum, second| (sum.0 + second.0, sum.1 + second.1));
            100.0 - 100.0 * (offered - on_time) as f64 / offered.max(1) as f64
        };
        let windows = seconds.windows(length.min(seconds.len()).max(1)).map(percent);
        (grace..).zip(windows).min_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or((0, 0.0))
    }
}

impl std::fmt::Display for Target {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let window = self.in_windows_from.map(|_| format!(" in {} s", Self::WINDOW_SECONDS));
        let failures = if self.allows_no_failure { ", none fails" } else { "" };
        f.pad(&format!("{}%{}{failures}", self.percent, window.unwrap_or_default()))
    }
}

/// Nodes depart at even intervals, by a crash for good and by a graceful leave in turn. A new one joins for each.
pub struct Churn {
    interval: Option<Duration>,
    next_at: Duration,
    pub departures: usize,
}

impl Churn {
    /// `percent` of the nodes go in an ordinary hour. A short day would mostly see no departure at all, so the first comes a
    /// quarter of the way through at the latest.
    pub fn new(day: Day, length: Duration, nodes: u16, percent: u32) -> Self {
        let times = match day {
            Day::Calm => 0.0,
            Day::BadHour => 10.0,
            _ => 1.0,
        };
        let an_hour = times * f64::from(nodes) * f64::from(percent) / 100.0;
        let interval = (an_hour > 0.0).then(|| Duration::from_secs((3600.0 / an_hour).ceil() as u64));
        Self { interval, next_at: (length / 4).min(interval.unwrap_or(Duration::MAX)), departures: 0 }
    }

    /// If a departure is due `elapsed` into the day, whether it is graceful.
    pub fn next_due(&mut self, elapsed: Duration) -> Option<bool> {
        self.next_at += self.interval.filter(|_| elapsed >= self.next_at)?;
        self.departures += 1;
        Some(self.departures.is_multiple_of(2))
    }
}

impl Day {
    pub const POOR_DISK_OPERATIONS: u32 = 300;
    pub const PACKET_LOSS_PERCENT: u8 = 5;
    pub const LOSS_EVERYWHERE_PERCENT: u8 = 2;
    /// One node in so many is weak. Nodes are dealt to the three sites in turn, so each site has some.
    pub const WEAK_ONE_IN: usize = 4;
    /// How long an old ring keeps its history, so that some is always expiring.
    pub const OLD_RING_HISTORY: Duration = Duration::from_secs(10);

    pub fn target(self) -> Target {
        let usual = Target { percent: 99.9, in_windows_from: None, allows_no_failure: false };
        let after_a_cut = Target { percent: 99.0, in_windows_from: Some(4), ..usual };
        match self {
            Self::PoorDisks | Self::LossEverywhere => Target { percent: 99.0, ..usual },
            _ if self.lost_site().is_some() => after_a_cut,
            _ if self.has_broken_paths() => Target { allows_no_failure: true, ..after_a_cut },
            _ => usual,
        }
    }

    /// The share of probes on which the failure detector calls a live peer dead.
    pub fn suspect_rate(self) -> f64 {
        if self == Self::Calm { 0.0 } else { 0.005 }
    }

    /// Given that of an ordinary day.
    pub fn length(self, usual: Duration) -> Duration {
        match self {
            Self::BadHour => usual * 2,
            _ if self.lost_site().is_some() => self.outage(usual) + usual / 2,
            _ => usual,
        }
    }

    /// How long a site is cut off, a path is broken, or a machine is paused or without power, given the length of an ordinary day.
    pub fn outage(self, usual: Duration) -> Duration {
        if self.lost_site().is_some() {
            LONGEST_CUT.min(usual * 2)
        } else if self.has_broken_paths() {
            Duration::from_secs(usual.as_secs() * 2 / 3)
        } else {
            Duration::from_secs(usual.as_secs() / 2)
        }
    }

    pub fn sickness(self) -> Option<Sickness> {
        match self {
            Self::SlowDisk | Self::SlowDiskTail => Some(Sickness::SlowDisk),
            Self::PacketLoss | Self::PacketLossTail | Self::PacketLossSequencer => Some(Sickness::PacketLoss),
            Self::Pause | Self::PauseTail | Self::PauseSequencer => Some(Sickness::Pause),
            Self::PowerLoss | Self::PowerLossTail | Self::PowerLossSequencer => Some(Sickness::PowerLoss),
            _ => None,
        }
    }

    pub fn has_flood(self) -> bool {
        matches!(self, Self::ReadFlood | Self::WriteFlood)
    }

    pub fn victim(self) -> Victim {
        match self {
            Self::SlowDiskTail | Self::PacketLossTail | Self::PauseTail | Self::PowerLossTail => {
                Victim::TailReplica
            }
            Self::PacketLossSequencer | Self::PauseSequencer | Self::PowerLossSequencer => Victim::Sequencer,
            _ => Victim::Bystander,
        }
    }

    /// The two sites that cannot reach each other.
    pub fn broken_link(self) -> Option<[u8; 2]> {
        match self {
            Self::BrokenLinkAb => Some([0, 1]),
            Self::BrokenLinkAc => Some([0, 2]),
            Self::BrokenLinkBc => Some([1, 2]),
            _ => None,
        }
    }

    pub fn has_broken_paths(self) -> bool {
        self == Self::BrokenPairs || self.broken_link().is_some()
    }

    pub fn lost_site(self) -> Option<u8> {
        match self {
            Self::LostSiteA => Some(0),
            Self::LostSiteB => Some(1),
            Self::LostSiteC => Some(2),
            _ => None,
        }
    }
}

/// The link of a weak donor: 20 Mbit/s at peak, and in proportion at another `rate` of operations a second.
pub fn weak_link_mbit(rate: f64, nodes: u16) -> u32 {
    let share_of_peak = Day::WeakDonors.peak() * f64::from(nodes) / FLEET_NODES;
    (20.0 * rate / share_of_peak).round().max(1.0) as u32
}

/// Who cannot reach whom on [`Day::BrokenPairs`]. The `coordinators` are the gateways, or the nodes if clients talk to those.
pub fn broken_pairs<T: Copy + PartialEq>(
    nodes: &[T],
    coordinators: &[T],
    tail: &[T],
    sequencer: T,
    rng: &mut impl Rng,
) -> Vec<[T; 2]> {
    let mut nodes = nodes.to_vec();
    nodes.shuffle(rng);
    let mut pairs = nodes.as_chunks().0.to_vec();
    let replica = tail.iter().filter(|&&it| it != sequencer).choose(rng);
    let coordinator = coordinators.iter().filter(|&it| *it != sequencer && !tail.contains(it)).choose(rng);
    pairs.extend(replica.into_iter().chain(coordinator).map(|&other| [sequencer, other]));
    pairs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_site_is_judged_by_its_worst_window_after_the_first_seconds() {
        let mut seconds = [(100, 100); 30];
        (seconds[3], seconds[20], seconds[29]) = ((0, 100), (94, 100), (94, 100));
        let (usual, cut) = (Day::Ordinary.target(), Day::LostSiteA.target());
        assert_eq!(
            (usual.worst_window(&seconds, 10), cut.worst_window(&seconds, 10)),
            ((0, 90.0), (20, 98.8))
        );
        assert!(!cut.is_met(100.0, 98.8, 0) && usual.is_met(99.9, 0.0, 1));
    }

    #[test]
    fn one_failure_misses_the_target_of_a_broken_link() {
        let target = Day::BrokenLinkAb.target();
        assert!(target.is_met(99.0, 99.0, 0) && !target.is_met(99.99, 99.99, 1));
    }

    #[test]
    fn every_node_loses_a_peer_and_the_sequencer_also_a_tail_replica_and_a_coordinator() {
        let pairs = broken_pairs(&[0, 1, 2, 3], &[7], &[0, 2], 0, &mut SmallRng::seed_from_u64(1));
        let mut parted = pairs[..2].concat();
        parted.sort_unstable();
        assert_eq!((&parted[..], &pairs[2..]), (&[0, 1, 2, 3][..], &[[0, 2], [0, 7]][..]));
    }

    #[test]
    fn a_bad_hour_replaces_the_whole_fleet_by_crashes_and_leaves_in_turn() {
        let mut churn = Churn::new(Day::BadHour, Duration::from_hours(1), 400, 10);
        let departures: Vec<_> =
            (0..=3600).filter_map(|second| churn.next_due(Duration::from_secs(second))).collect();
        assert_eq!(departures, [false, true].repeat(200));
    }
}
