//! A segment's watermarks are in order, and neither they nor its epoch and promise ever fall.

use super::{Fact, require};
use crate::keys::KeyRange;
use crate::local::Local;
use crate::runtime::{Ballot, Context};
use crate::segment::{Contents, Epoch, Holding, Progress};
use crate::time::Timestamp;

/// A holding as of the last check.
pub(super) struct Seen {
    range: KeyRange,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
struct State {
    epoch: Epoch,
    promised: Ballot,
    accepted: Option<Ballot>,
    progress: Progress,
    is_whole: bool,
    /// A copy loses its tenure when it is given up, and only a merge gives it one again.
    has_tenure: bool,
    is_voter: bool,
}

impl State {
    fn of(cx: &Context, holding: &Holding) -> Self {
        Self {
            epoch: holding.view.epoch,
            promised: holding.promised,
            accepted: holding.accepted.as_ref().map(|(ballot, _)| *ballot),
            progress: holding.progress,
            is_whole: holding.contents == Contents::Whole,
            has_tenure: holding.tenure.is_some(),
            is_voter: holding.is_voter(cx.me),
        }
    }
}

pub(super) fn check(cx: &mut Context, local: &Local, seen: &mut Vec<Seen>) -> Result<(), String> {
    let mut has_changed = false;
    let mut count = 0;
    for holding in local.holdings.iter() {
        let now = State::of(cx, holding);
        let is_same = seen.get(count).is_some_and(|seen| seen.state == now && seen.range == holding.range);
        count += 1;
        if is_same {
            continue;
        }
        has_changed = true;
        // Several after a join, and none if the segment is new to this node.
        let pieces = seen.iter().filter(|piece| piece.range.overlaps(&holding.range));
        let before: Vec<State> = pieces.map(|piece| piece.state).collect();
        check_order(local, holding, &now)
            .and_then(|()| check_nothing_fell(&before, &now))
            .map_err(|broken| format!("in {:?}, {:?}: {broken}", holding.range, now.epoch))?;
        report(cx, holding, seen, &now);
    }
    if has_changed || count != seen.len() {
        let see = |holding: &Holding| Seen { range: holding.range.clone(), state: State::of(cx, holding) };
        *seen = local.holdings.iter().map(see).collect();
    }
    Ok(())
}

fn check_order(local: &Local, holding: &Holding, state: &State) -> Result<(), String> {
    let Progress { level, horizon, swept, forgotten, .. } = state.progress;
    require!(holding.view.range.covers(&holding.range), "the holding is wider than its view");
    require!(state.accepted <= Some(state.promised), "a view was accepted above the promised ballot");
    require!(swept <= horizon, "it has swept to {swept:?}, but can be read from {horizon:?}");
    if state.is_voter {
        let floor = local.manager.floor();
        require!(state.is_whole, "it votes without a whole copy");
        require!(swept <= level, "it has swept to {swept:?}, above its level {level:?}");
        require!(forgotten <= floor, "it has forgotten up to {forgotten:?}, above its floor {floor:?}");
    }
    Ok(())
}

fn check_nothing_fell(before: &[State], now: &State) -> Result<(), String> {
    for piece in before {
        require!(now.epoch >= piece.epoch, "it went back from {:?}", piece.epoch);
        if now.epoch == piece.epoch {
            require!(now.promised >= piece.promised, "it took back a promise");
            require!(now.accepted >= piece.accepted, "it took back an accepted view");
        }
    }
    let is_same_copy = now.has_tenure && before.iter().all(|piece| piece.is_whole);
    if !is_same_copy {
        return Ok(());
    }
    for piece in before {
        for (name, before, now) in [
            ("horizon", piece.progress.horizon, now.progress.horizon),
            ("swept", piece.progress.swept, now.progress.swept),
            ("forgotten", piece.progress.forgotten, now.progress.forgotten),
        ] {
            require!(now >= before, "`{name}` fell from {before:?} to {now:?}");
        }
    }
    // A joined segment is only as far as the slower of its halves.
    let level = before.iter().map(|piece| piece.progress.level).min().unwrap_or_default();
    require!(now.progress.level >= level, "`level` fell from {level:?} to {:?}", now.progress.level);
    Ok(())
}

fn report(cx: &mut Context, holding: &Holding, seen: &[Seen], now: &State) {
    let range = &holding.range;
    let before = seen.iter().find(|piece| piece.range.covers(range)).map(|piece| piece.state);
    if now.is_voter && !before.is_some_and(|before| before.is_voter && before.epoch == now.epoch) {
        let run = (cx.me.peer.id, cx.me.incarnation);
        cx.facts.note(|| Fact::Votes { run, range: range.clone(), epoch: now.epoch.0 });
    }
    let from =
        before.filter(|before| before.is_whole).map_or(Timestamp::ZERO, |before| before.progress.level);
    if now.is_whole && now.progress.level > from {
        let Progress { level, horizon, .. } = now.progress;
        cx.facts.note(|| Fact::Levelled { range: range.clone(), from, to: level, horizon });
    }
}
