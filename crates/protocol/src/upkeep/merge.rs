//! How a new or restarted member earns its vote: it takes over everything that its seat might be
//! counted on for, from members who have sealed the epochs before its own.
//!
//! The sources are a majority of voters, with the member's predecessor standing for its own seat.
//! Failing that they are everyone, since any two of five disks may be old copies.

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::desk::Past;
use super::intake::{Failed, Intake};
use super::ledger::Inheritance;
use super::pull::Pull;
use crate::commit::Manager;
use crate::config::Bug;
use crate::events::Event;
use crate::identity::{NodeId, Sender, Tenure};
use crate::message::{Reply, Request};
use crate::replica::Replica;
use crate::runtime::{Call, Context};
use crate::segment::{Contents, Holding, Member, Origin, Progress, View};
use crate::time::{Instant, Timestamp};

const PATIENCE: Duration = Duration::from_secs(3);

/// What a possible source says about its copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Survey {
    voter: bool,
    fresh: bool,
    tenure: Option<Tenure>,
    whole: bool,
    progress: Progress,
    floor: Timestamp,
    /// Above every mark and floor of its own, those of earlier runs too.
    clock: Timestamp,
}

pub(crate) fn on_survey(cx: &mut Context, holding: &Holding, replica: &Replica, manager: &Manager) -> Reply {
    let earlier_runs = if holding.fresh { Timestamp::ZERO } else { replica.ceiling_at_start };
    Reply::Surveyed(Survey {
        voter: holding.is_serving(cx.me),
        fresh: holding.fresh,
        tenure: holding.tenure,
        whole: holding.contents == Contents::Whole,
        progress: holding.progress,
        floor: manager.floor(),
        clock: cx.timestamp().max(earlier_runs).max(manager.floor()).max(holding.progress.horizon),
    })
}

#[derive(Debug)]
enum Step {
    /// Comes first because it may wipe the range, and with it a commit that an inherited intent led to.
    HeadStart(Pull),
    /// Intents come before versions, or a commit could slip between the two. A hot home's ledger is long, so
    /// all the sources are asked at once.
    Ledgers(Vec<Inheritance>),
    Versions(Pull),
}

#[derive(Debug)]
pub(super) struct Merge {
    survey: Option<(Call, Instant)>,
    sources: Vec<(Sender, Survey)>,
    is_roll_call: bool,
    /// Last first.
    steps: Vec<Step>,
}

impl Merge {
    pub fn begin(cx: &mut Context, holding: &Holding) -> Self {
        let view = &holding.view;
        let former = view.relieved().map(|(_, peer)| peer).filter(|peer| view.arc_of(peer.id).is_none());
        let asked: BTreeSet<_> = view.peers().chain(former).collect();
        let call =
            Call::each(cx, view, &holding.range.start, asked.into_iter().map(|peer| (peer, Request::Survey)));
        Self {
            survey: Some((call, cx.now + PATIENCE)),
            sources: Vec::new(),
            is_roll_call: false,
            steps: Vec::new(),
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        intake: &mut Intake,
        past: &mut Past,
    ) -> Poll<Result<(), Failed>> {
        if let Some((call, deadline)) = &mut self.survey {
            if call.poll(cx).is_err() || cx.sleep_until(*deadline).is_ready() {
                return Poll::Ready(Err(Failed));
            }
            let (sources, is_roll_call) = match choose_sources(cx, call) {
                Some(Sources::Majority(sources)) => (sources, false),
                Some(Sources::RollCall(sources)) => (sources, true),
                Some(Sources::Outdated) => {
                    *past = Past::Missing.max(*past);
                    return Poll::Pending;
                }
                None => return Poll::Pending,
            };
            (self.survey, self.sources, self.is_roll_call) = (None, sources, is_roll_call);
            let Intake { local, key, .. } = intake;
            self.plan(cx, local.holdings.get_mut(key).ok_or(Failed)?, &mut local.replica);
        }
        while let Some(step) = self.steps.last_mut() {
            match step {
                Step::HeadStart(pull) | Step::Versions(pull) => ready!(pull.advance(cx, intake))?,
                Step::Ledgers(inheritances) => {
                    for index in (0..inheritances.len()).rev() {
                        if inheritances[index].advance(cx, intake)?.is_ready() {
                            inheritances.remove(index);
                        }
                    }
                    if !inheritances.is_empty() {
                        return Poll::Pending;
                    }
                }
            }
            self.steps.pop();
        }
        let Intake { local, key, .. } = intake;
        let holding = local.holdings.get_mut(key).ok_or(Failed)?;
        for (_, survey) in &self.sources {
            local.manager.raise_floor(cx, survey.floor);
            cx.clock.hear(cx.now, survey.clock);
        }
        local.replica.assume_busy(cx, &holding.range);
        holding.tenure = holding.view.member(cx.me.peer.id).map(|seat| seat.tenure);
        (holding.fresh, holding.latest) = (true, holding.latest.max(cx.timestamp()));
        holding.merged = cx.disk.write(vec![holding.record()]);
        #[cfg(feature = "invariants")]
        cx.facts.caught_up(holding);
        cx.count(if self.is_roll_call { Event::MergedFromRollCall } else { Event::MergedFromMajority });
        Poll::Ready(Ok(()))
    }

    fn plan(&mut self, cx: &mut Context, holding: &mut Holding, replica: &mut Replica) {
        let mut others: Vec<_> = self
            .sources
            .iter()
            .filter(|(from, survey)| survey.whole && from.peer.id != cx.me.peer.id)
            .collect();
        // Once we are level with the best, a rolled-back source cannot slip us a key that was deleted.
        others.sort_by_key(|(_, survey)| std::cmp::Reverse(survey.progress.level));
        let is_stale = others.iter().any(|(_, survey)| survey.progress.swept > holding.progress.level);
        match others.first() {
            Some(&&(best, _)) if is_stale || holding.contents != Contents::Whole => {
                self.steps.push(Step::HeadStart(Pull::everything(best)));
            }
            None if holding.contents != Contents::Whole => {
                holding.disown(Contents::Whole);
                replica.clear(cx, holding);
            }
            _ => {}
        }
        let sources = others.iter().map(|&&(source, _)| source);
        self.steps.push(Step::Ledgers(sources.clone().map(Inheritance::of).collect()));
        self.steps.extend(sources.map(|source| Step::Versions(Pull::recent(source, Timestamp::MAX))));
        self.steps.reverse();
    }
}

enum Sources {
    Majority(Vec<(Sender, Survey)>),
    RollCall(Vec<(Sender, Survey)>),
    /// Everyone has answered, and most of the disks are from before their seats were theirs.
    Outdated,
}

/// Gives nothing if the answers so far do not suffice.
fn choose_sources(cx: &Context, call: &Call) -> Option<Sources> {
    let view: &View = call.view();
    let surveys: Vec<(Sender, Survey)> = call
        .answers()
        .filter_map(|answered| match answered.reply {
            Reply::Surveyed(survey) => Some((answered.from, survey)),
            _ => None,
        })
        .collect();
    let survey_of = |node: NodeId| surveys.iter().find(|(from, _)| from.peer.id == node);

    let mut sources: Vec<_> = surveys.iter().filter(|(_, survey)| survey.voter).copied().collect();
    if let Origin::Relieves { predecessors, has_gap: false, .. } = &view.member(cx.me.peer.id)?.origin
        && let Some(former) = predecessors.first()
    {
        // Another run of the same disk may be fresh too, but of an earlier time.
        let was_the_holder = |(from, survey): &&(Sender, Survey)| {
            from.incarnation == former.incarnation && survey.fresh && survey.tenure == Some(former.tenure)
        };
        sources.extend(survey_of(former.peer.id).filter(was_the_holder));
    }
    let needed = if cx.planted(Bug::MergeFromOne) { 1 } else { view.majority() };
    if sources.len() >= needed {
        sources.truncate(needed);
        return Some(Sources::Majority(sources));
    }

    // Whether the seat's past is on a disk that has answered, or was given up; nothing if unknown.
    let is_accounted_for = |member: &Member| {
        let itself = (!member.is_lost()).then(|| member.as_predecessor());
        for holder in itself.iter().chain(member.predecessors()) {
            if survey_of(holder.peer.id)?.1.tenure == Some(holder.tenure) {
                return Some(true);
            }
        }
        Some(!matches!(member.origin, Origin::Established | Origin::Relieves { is_excused: false, .. }))
    };
    let accounted: Vec<bool> = view.members.iter().map(is_accounted_for).collect::<Option<_>>()?;
    let suffices = accounted.into_iter().filter(|&is_there| is_there).count() >= view.majority();
    Some(if suffices { Sources::RollCall(surveys) } else { Sources::Outdated })
}
