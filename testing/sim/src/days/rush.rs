//! What runs out in a rush. Each is made so narrow that little traffic has to be simulated to fill it.

use std::time::Duration;

use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bottleneck {
    Processor,
    Link,
    /// Many rows have to be loaded, from disks of 1,000 operations a second
    DiskReads,
    /// The disks write few bytes a second
    DiskWrites,
}

impl Bottleneck {
    /// How many times peak a ring of twelve serves on time if it refuses nothing. See journal/decisions/delay-and-admission.md.
    pub(super) fn capacity(self) -> f64 {
        match self {
            Self::Processor => 2.5,
            Self::Link => 2.0,
            Self::DiskReads => 2.5,
            Self::DiskWrites => 2.0,
        }
    }

    /// The network holds `queue` of a link's traffic.
    pub(super) fn narrow(self, world: &mut World, queue: Duration) {
        world.deepen_lines(queue);
        for id in world.running() {
            match self {
                Self::Processor => {}
                Self::Link => world.limit_line(id, 32_000_000),
                Self::DiskReads => {
                    world.narrow_disk(id, 1000.0, 1_000_000_000);
                    world.shrink_cache(id, 0.15);
                }
                Self::DiskWrites => world.narrow_disk(id, 1000.0, 550_000),
            }
        }
    }
}
