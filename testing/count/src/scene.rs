//! What is counted. Each scene has a ring of its own, so that none depends on another.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use torc_protocol::MessageKind;
use torc_workload::{Day, Habits, Mix, Share, parse_weights};

use crate::clients::Clients;
use crate::ring::{REPLICAS, Ring, SECOND, Timing};
use crate::tally::{Tally, Work};

const DENSE: Scene = Scene {
    name: "mix",
    mix: None,
    rate: 1600,
    nodes: 8,
    gateways: 0,
    timing: Timing {
        turn: Duration::from_millis(5),
        sync: Duration::from_millis(5),
        round_trip: Duration::ZERO,
    },
    counts_at: Place::Everywhere,
};

pub const SCENES: [Scene; 5] = [
    Scene { name: "read", mix: Some("read=1"), ..DENSE },
    Scene { name: "page", mix: Some("page=1"), ..DENSE },
    Scene { name: "edit", mix: Some("edit=1"), rate: 500, ..DENSE },
    DENSE,
    // A third of the site's edits and newest pages, from a third of its gateways. Few messages meet in a packet by chance.
    Scene {
        name: "tail",
        mix: Some("edit=5,recent=2"),
        rate: 2333,
        nodes: 18,
        gateways: 24,
        timing: Timing {
            turn: Duration::from_millis(1),
            sync: Duration::from_millis(12),
            round_trip: Duration::from_millis(20),
        },
        counts_at: Place::ReplicaOfTail,
    },
];

#[derive(Clone, Copy)]
pub struct Scene {
    pub name: &'static str,
    /// Without one, that of an ordinary day.
    mix: Option<&'static str>,
    rate: usize,
    nodes: usize,
    gateways: usize,
    timing: Timing,
    counts_at: Place,
}

#[derive(Clone, Copy)]
enum Place {
    Everywhere,
    /// The mean of the five, with their other seats, and with what they receive as well as what they send.
    ReplicaOfTail,
}

impl Scene {
    /// The work for one operation, over a second.
    pub fn play(self) -> Result<Tally> {
        let mut ring = Ring::new(self.timing, matches!(self.counts_at, Place::ReplicaOfTail))?;
        let nodes = (0..self.nodes).map(|_| ring.add(false)).collect::<Result<_>>()?;
        let mut clients = Clients::new(ring, nodes);
        self.offer(&mut clients, None, 0, 10 * SECOND)?;
        clients.load();
        ensure!(clients.refused == 0, "the load was refused");
        // The ring divides and spreads its data.
        self.offer(&mut clients, None, 0, 60 * SECOND)?;
        if self.gateways > 0 {
            clients.entrances = (0..self.gateways).map(|_| clients.ring.add(true)).collect::<Result<_>>()?;
            self.offer(&mut clients, None, 0, 3 * SECOND)?;
            self.offer(&mut clients, self.mix, self.rate / 10, 3 * SECOND)?;
        }
        self.offer(&mut clients, self.mix, self.rate, 2 * SECOND)?;

        clients.refused = 0;
        clients.ring.tallies().for_each(|tally| *tally.get() = Tally::default());
        self.offer(&mut clients, self.mix, self.rate, SECOND)?;
        ensure!(clients.refused <= self.rate / 100, "{} requests were refused", clients.refused);
        let mut tallies = Vec::from_iter(clients.ring.tallies().take(self.nodes).map(|tally| tally.get()));
        let mut share = 1.0 / self.rate as f64;
        if let Place::ReplicaOfTail = self.counts_at {
            let votes = |tally: &Tally| tally.get(Work::Message(MessageKind::UnstampedVotes.into()));
            tallies.sort_by(|one, other| votes(other).total_cmp(&votes(one)));
            tallies.truncate(REPLICAS.into());
            share /= f64::from(REPLICAS);
        }
        let mut sum = Tally::default();
        tallies.iter().for_each(|tally| sum.add_scaled(tally, share));
        Ok(sum)
    }

    fn offer(&self, clients: &mut Clients, mix: Option<&str>, rate: usize, span: Duration) -> Result<()> {
        let mix = parse_weights(mix.unwrap_or(Day::Ordinary.mix()))?;
        let habits = Habits { mix, ..Day::Ordinary.habits() };
        let mix = Mix::new(&clients.site, habits, Share::WHOLE, &mut SmallRng::seed_from_u64(1));
        let turns = |span: Duration| (span.as_micros() / self.timing.turn.as_micros()) as usize;
        let offered_before = |turn| turn * rate / turns(SECOND);
        for turn in 0..turns(span) {
            (offered_before(turn)..offered_before(turn + 1)).for_each(|_| clients.offer(&mix));
            clients.turn();
        }
        Ok(())
    }
}
