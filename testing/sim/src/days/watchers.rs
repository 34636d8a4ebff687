//! Watchers of recent changes and of the whole site, and how soon they see each commit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::time::Timestamp;

use super::client::Client;
use super::keys::SiteKey;
use crate::dice::Dice;
use crate::world::{CallId, MachineId, World};

/// As in the benchmark, a watcher leaves a node that has been silent for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

struct Watcher {
    via: MachineId,
    asked_at: Duration,
    /// When it had been told of everything up to each timestamp.
    progress: Vec<(Timestamp, Duration)>,
}

/// All those that follow one range.
pub struct Watchers {
    name: &'static str,
    keys: Range<SiteKey>,
    on_time_within: Duration,
    watchers: Vec<Watcher>,
    open: BTreeMap<CallId, usize>,
}

impl Watchers {
    pub fn of_recent_changes() -> Self {
        Self::new("recent changes", SiteKey::RECENT, Duration::from_millis(300))
    }

    pub fn of_everything() -> Self {
        Self::new("everything", SiteKey::ALL, Duration::from_secs(2))
    }

    fn new(name: &'static str, keys: Range<SiteKey>, on_time_within: Duration) -> Self {
        Self { name, keys, on_time_within, watchers: Vec::new(), open: BTreeMap::new() }
    }

    pub fn add(&mut self, world: &mut World, via: MachineId) {
        self.watchers.push(Watcher { via, asked_at: world.now(), progress: Vec::new() });
        self.ask(world, self.watchers.len() - 1);
    }

    fn ask(&mut self, world: &mut World, number: usize) {
        let watcher = &mut self.watchers[number];
        let position =
            watcher.progress.last().map_or(FollowFrom::Now, |&(after, _)| FollowFrom::After(after));
        let topic =
            Topic { range: SiteKey::encode_range(&self.keys), with_previous: false, with_ranges: false };
        watcher.asked_at = world.now();
        let call = world.follow_unrecorded(watcher.via, Follow { topic, position }, 2 * LONGEST_SILENCE);
        self.open.insert(call, number);
    }

    /// Ignores the call unless it is one of these watchers'.
    pub fn note_progress(&mut self, world: &mut World, call: CallId, until: Timestamp) {
        if let Some(number) = self.open.remove(&call) {
            self.watchers[number].progress.push((until, world.now()));
            self.ask(world, number);
        }
    }

    pub fn leave_silent_nodes<T>(&mut self, world: &mut World, client: &Client<T>, dice: &mut Dice) {
        while let Some(oldest) = self.open.first_entry()
            && world.now() > self.watchers[*oldest.get()].asked_at + LONGEST_SILENCE
        {
            let number = oldest.remove();
            self.watchers[number].via = client.choose(world, dice);
            self.ask(world, number);
        }
    }

    /// A sentence on the delays of `commits`, each of which is a timestamp and the time of its acknowledgment.
    pub fn describe(&self, commits: &[(Timestamp, Duration)]) -> Option<String> {
        // Counts by whole milliseconds, rounded up. What was never seen is left out.
        let mut delays = BTreeMap::<u128, usize>::new();
        for watcher in &self.watchers {
            for &(at, acknowledged) in commits {
                let batch = watcher.progress.partition_point(|&(until, _)| until < at);
                if let Some((_, seen)) = watcher.progress.get(batch) {
                    *delays
                        .entry(seen.saturating_sub(acknowledged).as_micros().div_ceil(1000))
                        .or_default() += 1;
                }
            }
        }
        let due = self.watchers.len() * commits.len();
        let limit = self.on_time_within.as_millis();
        let on_time: usize = delays.range(..=limit).map(|(_, count)| count).sum();
        let [median, p99] = [50, 99].map(|percent| {
            let mut faster = 0;
            let reached = delays.iter().find(|&(_, count)| {
                faster += count;
                100 * faster >= percent * due
            });
            reached.map_or("-".to_owned(), |(millis, _)| millis.to_string())
        });
        (due > 0).then(|| {
            let share = 100.0 * on_time as f64 / due as f64;
            let Self { name, watchers, .. } = self;
            format!(
                "Watchers of {name}: {}. They saw {share:.3}% of the commits within {limit} ms; p50 {median}, p99 {p99}.",
                watchers.len()
            )
        })
    }
}
