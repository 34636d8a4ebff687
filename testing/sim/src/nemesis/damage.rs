//! Destroys ranges of rows on several disks at once, most often on most of a group's.

use torc_protocol::identity::NodeId;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::store::Table;

use super::{Action, Nemesis};
use crate::world::{MachineId, World};

/// Stands for the strike in the budget. Afterwards each victim counts as incomplete, until it has mended its copy.
const NOBODY: NodeId = NodeId(0);

impl Nemesis {
    /// The ranges lie apart, so each key loses one copy of its newest version at most, and the strike counts as one casualty.
    pub(super) fn damage_disks(&mut self, world: &mut World, first: MachineId) -> bool {
        let keys = world.copy_disk(first).map(|image| image.keys()).unwrap_or_default();
        let others = self.dice.shuffled(world.machines()).into_iter().filter(|&other| other != first);
        let count = self.dice.one_of([0, 1, 2, 4, 8]);
        let victims = Vec::from_iter([first].into_iter().chain(others.take(count)));
        if keys.is_empty() || !self.budget.spend(world, NOBODY) {
            return false;
        }
        let mut borders =
            Vec::from_iter((0..2 * victims.len()).map(|_| &keys[self.dice.among(0..=keys.len() - 1)]));
        borders.sort();
        // Lost history may be of any key, so it is sure to be mended only at a lone victim.
        let spares_history = victims.len() > 1 && self.dice.one_of([false, true]);
        if victims.len() > 1 && !spares_history {
            world.excuse_lost_history();
        }
        let timelines =
            &[Table::ChangeIndex, Table::Deletions, Table::History][..if spares_history { 2 } else { 3 }];
        let mut lowest = Key::new();
        for (victim, pair) in self.dice.shuffled(victims).into_iter().zip(borders.chunks(2)) {
            let hole = KeyRange::single(pair[0]).hull(&KeyRange::single(pair[1]));
            let hole = hole.intersect(&KeyRange { start: lowest.clone(), ..KeyRange::ALL });
            if let Some(end) = hole.end.key().filter(|_| !hole.is_empty()) {
                lowest = end.clone();
                world.damage(victim, &hole);
                for &table in timelines {
                    let mut shares = [(); 2].map(|()| self.dice.among(0..=8) as f64 / 8.0);
                    shares.sort_by(f64::total_cmp);
                    if self.dice.one_of([false, true]) {
                        world.damage_table(victim, table, shares[0]..shares[1]);
                    }
                }
                self.later(world, Action::Start(victim));
            }
        }
        true
    }
}
