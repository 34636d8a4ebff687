//! Clients that follow ranges through random nodes, for the whole of a run, and the record of what they were told.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use torc_checker::{Creation, Notice, Revision, Span, Watch};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, SweepRequest, Topic};
use torc_protocol::era::Era;
use torc_protocol::time::Timestamp;

use super::process::Input;
use super::{CallId, MachineId, World, WorldEvent, translate};
use crate::dice::Dice;

/// The id of a watcher's call is this plus its number, since it has one call at a time.
const FIRST_CALL: u64 = 1 << 50;
/// The ids of the calls that bypass the record begin here.
const FIRST_UNRECORDED: u64 = 1 << 51;
const PAUSE_IN_A_CROWD: Duration = Duration::from_millis(50);

struct Watcher {
    span: Span,
    with_previous: bool,
    /// Its present watch, by its place in the record.
    watch: Option<usize>,
    via: Option<MachineId>,
    asked_at: Duration,
    /// Slow watchers fall out of the feeds' backlogs, and some out of history.
    longest_pause: Duration,
    /// It asks only when a script tells it to.
    is_scripted: bool,
}

pub(super) struct Watchers {
    dice: Dice,
    watchers: Vec<Watcher>,
    pub record: Vec<Watch>,
    /// For each watch, the era of each response: the confirmation if it is from now, and then the notices.
    pub eras: BTreeMap<usize, Vec<Era>>,
    /// Set at the end of a run, when nobody dawdles or starts anew any more.
    are_diligent: bool,
    /// How often a node has had no room for a watcher, if a script expects that. Otherwise it is a failure.
    crowded_out: Option<u64>,
    /// How many calls have bypassed the record, and how far those got that have not been collected.
    unrecorded: u64,
    progress: VecDeque<(CallId, Timestamp)>,
}

impl Default for Watchers {
    fn default() -> Self {
        Self {
            dice: Dice::new(0),
            watchers: Vec::new(),
            record: Vec::new(),
            eras: BTreeMap::new(),
            are_diligent: false,
            crowded_out: None,
            unrecorded: 0,
            progress: VecDeque::new(),
        }
    }
}

impl World {
    /// Starts a watcher for each of `spans`. Those with the same span mostly have the same topic.
    pub fn start_watchers(&mut self, spans: Vec<Span>, seed: u64) {
        let mut dice = Dice::new(seed);
        let with_previous = dice.chance(0.5);
        for span in spans {
            self.schedule
                .plan(self.now + dice.millis(1.0, 3e3), WorldEvent::Watch(self.watchers.watchers.len()));
            self.watchers.watchers.push(Watcher {
                span,
                with_previous: with_previous != dice.chance(0.1),
                watch: None,
                via: None,
                asked_at: self.now,
                longest_pause: Duration::from_millis(dice.one_of([1, 1, 1, 100, 15_000])),
                is_scripted: false,
            });
        }
        self.watchers.dice = dice;
    }

    /// From now on a watcher for which its node has no room asks again, as the API's do.
    pub fn let_watchers_retry(&mut self) {
        self.watchers.crowded_out = Some(0);
    }

    pub fn watchers_crowded_out(&self) -> u64 {
        self.watchers.crowded_out.unwrap_or(0)
    }

    /// Gives the watcher's number. Without `after`, it watches from its first poll on.
    pub fn add_scripted_watcher(&mut self, span: Span, after: Option<Revision>) -> usize {
        let Watchers { watchers, record, .. } = &mut self.watchers;
        let mut watcher = Watcher {
            span,
            with_previous: false,
            watch: None,
            via: None,
            asked_at: self.now,
            longest_pause: Duration::from_millis(1),
            is_scripted: true,
        };
        if let Some(after) = after {
            watcher.watch = Some(record.len());
            record.push(watcher.new_watch(after, None));
        }
        watchers.push(watcher);
        watchers.len() - 1
    }

    /// Has a scripted watcher ask once, and runs the world for as long as that may take.
    pub fn poll_watcher(&mut self, number: usize, via: MachineId) {
        const TIMEOUT: Duration = Duration::from_millis(300);
        self.ask_for_changes(number, via, FollowFrom::PromptlyAfter, TIMEOUT);
        self.run_for(TIMEOUT);
    }

    /// Whether every watcher has been told of everything up to `revision`, or has started anew beyond it.
    pub fn demand_watchers_at(&mut self, revision: Revision) -> Result<(), String> {
        let Watchers { watchers, record, are_diligent, .. } = &mut self.watchers;
        *are_diligent = true;
        for (number, watcher) in watchers.iter().enumerate() {
            let through = watcher.watch.map(|watch| record[watch].through());
            if through.is_none_or(|through| through < revision) {
                return Err(format!(
                    "stuck watch: watcher {number} has reached {through:?}, and not {revision}"
                ));
            }
        }
        Ok(())
    }

    pub(super) fn follow(&mut self, number: usize) {
        let running = self.endpoints();
        let Watchers { dice, watchers, record, are_diligent, .. } = &mut self.watchers;
        let watcher = &mut watchers[number];
        if watcher.via.is_none_or(|via| !running.contains(&via)) || dice.chance(0.02) {
            watcher.via = dice.pick(&running);
        }
        let Some(via) = watcher.via else {
            self.schedule.plan(self.now + Duration::from_millis(100), WorldEvent::Watch(number));
            return;
        };
        if !*are_diligent && dice.chance(0.03) {
            // Half of the new watches are from now, and the others from where some watch has been.
            let places: Vec<Revision> =
                record.iter().flat_map(|watch| [watch.after, watch.through()]).collect();
            watcher.watch = dice.pick(&places).filter(|_| dice.chance(0.5)).map(|after| {
                record.push(watcher.new_watch(after - dice.one_of([0, 0, 1, 500_000]), None));
                record.len() - 1
            });
        }
        let position = if dice.chance(0.1) { FollowFrom::PromptlyAfter } else { FollowFrom::After };
        let timeout = dice.millis(1e3, 6e3);
        // Now and then it asks as a following backup does.
        if let Some(watch) =
            watcher.watch.filter(|_| !watcher.with_previous && !*are_diligent && dice.chance(0.2))
        {
            let after = Timestamp(record[watch].through() as u64);
            let wanted =
                SweepRequest { ranges: vec![translate::range(&watcher.span)], after, until: after + timeout };
            return self
                .feed(via, Input::Sweep { call: CallId(FIRST_CALL + number as u64), wanted, timeout });
        }
        self.ask_for_changes(number, via, position, timeout);
    }

    fn ask_for_changes(
        &mut self,
        number: usize,
        via: MachineId,
        position: fn(Timestamp) -> FollowFrom,
        timeout: Duration,
    ) {
        let Watchers { watchers, record, .. } = &mut self.watchers;
        let watcher = &mut watchers[number];
        let position = watcher
            .watch
            .map_or(FollowFrom::Now, |watch| position(Timestamp(record[watch].through() as u64)));
        watcher.asked_at = self.now;
        let topic = Topic {
            range: translate::range(&watcher.span),
            with_previous: watcher.with_previous,
            with_ranges: false,
        };
        let call = CallId(FIRST_CALL + number as u64);
        self.feed(via, Input::Follow { call, follow: Follow { topic, position }, timeout });
    }

    /// For runs with more changes than the checker can judge. A call that fails is never heard of again.
    pub fn follow_unrecorded(&mut self, via: MachineId, follow: Follow, timeout: Duration) -> CallId {
        let call = CallId(FIRST_UNRECORDED + self.watchers.unrecorded);
        self.watchers.unrecorded += 1;
        self.feed(via, Input::Follow { call, follow, timeout });
        call
    }

    /// An unrecorded call that has been answered, and the end of its batch.
    pub fn next_progress(&mut self) -> Option<(CallId, Timestamp)> {
        self.watchers.progress.pop_front()
    }

    pub(super) fn is_watchers_call(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    pub(super) fn end_follow(
        &mut self,
        call: CallId,
        era: Era,
        result: Result<Arc<ChangeBatch>, FollowError>,
    ) {
        if call.0 >= FIRST_UNRECORDED {
            return self.watchers.progress.extend(result.map(|batch| (call, batch.until)));
        }
        let number = (call.0 - FIRST_CALL) as usize;
        let Watchers { dice, watchers, record, eras, are_diligent, crowded_out, .. } = &mut self.watchers;
        if let (Err(FollowError::Overloaded), Some(count)) = (&result, crowded_out) {
            *count += 1;
            self.schedule.plan(self.now + PAUSE_IN_A_CROWD, WorldEvent::Watch(number));
            return;
        }
        let watcher = &mut watchers[number];
        let now = self.now.as_micros() as u64;
        match (&result, watcher.watch) {
            // Only a lone sweep may get nowhere, or give a dropped range whole. No watch is told of either.
            (Ok(batch), Some(_))
                if batch.until == batch.after || batch.changes.iter().any(|it| it.end.is_some()) => {}
            (Ok(batch), None) => {
                let creation = Creation { began: watcher.asked_at.as_micros() as u64, ended: now };
                watcher.watch = Some(record.len());
                eras.insert(record.len(), vec![era]);
                record.push(watcher.new_watch(batch.until.0 as Revision, Some(creation)));
            }
            (Ok(batch), Some(watch)) => {
                assert_eq!(batch.after.0 as Revision, record[watch].through(), "a batch begins elsewhere");
                let events = batch.changes.iter().map(translate::event).collect();
                record[watch].notices.push(Notice {
                    received: now,
                    through: batch.until.0 as Revision,
                    events,
                });
                eras.entry(watch).or_default().push(era);
                batch.until.hash(&mut self.digest);
            }
            (Err(FollowError::Collected { .. }), Some(watch)) => {
                if let Some(ring_time) = &self.ring_time {
                    let after = Timestamp(record[watch].through() as u64);
                    ring_time.check_watch_compacted(self.now, self.spec.tuning.history, &watcher.span, after);
                }
                watcher.watch = None;
            }
            (Err(FollowError::Unavailable | FollowError::LeapAhead), _) => watcher.via = None,
            (Err(error), _) => panic!("watcher {number} was refused: {error}"),
        }
        let dawdles = !*are_diligent && dice.chance(0.1);
        let pause = dice.millis(0.01, if dawdles { watcher.longest_pause.as_secs_f64() * 1e3 } else { 1.0 });
        let (watch, via) = (watcher.watch, watcher.via);
        if !watcher.is_scripted {
            self.schedule.plan(self.now + pause, WorldEvent::Watch(number));
        }
        let told = result.map(|batch| (batch.until.0, batch.changes.len()));
        self.note(format_args!("watcher {number} with watch {watch:?} at {via:?} is told {told:?}"));
    }
}

impl Watcher {
    fn new_watch(&self, after: Revision, creation: Option<Creation>) -> Watch {
        Watch {
            span: self.span.clone(),
            after,
            creation,
            with_previous: self.with_previous,
            notices: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Layout, Scenario};

    #[test]
    fn a_batch_that_is_left_out_does_not_lend_its_era_to_the_next() {
        const NEXT: Era = Era { number: 1, nonce: 0 };
        let mut ring = Scenario::calm(1, Layout::even(3, 3), Default::default());
        let world: &mut World = &mut ring;
        let watcher = world.add_scripted_watcher(Span::new("a", "z"), Some(5));
        for (era, until) in [(Era::FIRST, 5), (NEXT, 6)] {
            let batch = ChangeBatch::new(Timestamp(5), Timestamp(until), Vec::new());
            world.end_follow(CallId(FIRST_CALL + watcher as u64), era, Ok(Arc::new(batch)));
        }
        assert_eq!(world.watchers.record[0].notices.len(), 1);
        assert_eq!(world.watchers.eras[&0], [NEXT]);
    }
}
