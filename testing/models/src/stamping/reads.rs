//! The sequencer's lists, and the steps of the reader.

use super::{DELETE, Flaw, List, PUT, Page, Quorum, Replica, Source, Stamping, State};
use crate::set::Set;
use crate::{demand, read};

impl Stamping {
    /// Each list goes with the cut of some other reader, and begins where the one before has ended.
    pub(super) fn send_list(&self, state: &mut State) -> Option<()> {
        let sequencer = &mut state.sequencer;
        demand(sequencer.lists_sent < self.lists)?;
        sequencer.lists_sent += 1;
        let forgotten_until = if self.has(Flaw::ListBeyondMemory) { 0 } else { sequencer.forgotten_until };
        let after = sequencer.list.map_or(0, |list| list.until).max(forgotten_until);
        let is_listed = |&writer: &u8| {
            let txn = state.writers[usize::from(writer)];
            !txn.is_forgotten && txn.proposal.is_some_and(|proposal| proposal.stamp > after)
        };
        let stamped = [PUT, DELETE].into_iter().filter(is_listed).collect();
        let until = read(&mut sequencer.clock, 0);
        sequencer.list = Some(List { is_of_later_run: sequencer.has_restarted, after, until, stamped });
        Some(())
    }

    pub(super) fn take_list(&self, state: &mut State, node: u8) -> Option<()> {
        let List { is_of_later_run, after, until, stamped } = state.sequencer.list?;
        demand(!is_of_later_run || self.has(Flaw::ListOfAnotherRun))?;
        let replica = state.replica(node);
        replica.clock = replica.clock.max(until);
        let passes_anyway = self.has(Flaw::ListWithoutFloor)
            || self.has(Flaw::ListPassesEveryPart) && replica.root_intent > Some(after);
        for writer in [PUT, DELETE].into_iter().filter(|&writer| !stamped.has(writer)) {
            if let Some(earliest) = &mut replica.intents[usize::from(writer)]
                && (*earliest > after || passes_anyway)
            {
                *earliest = (until + 1).max(*earliest);
            }
        }
        Some(())
    }

    pub(super) fn cut(&self, state: &mut State) -> Option<()> {
        let source = if state.sequencer.has_restarted { Source::CutOfLaterRun } else { Source::Cut };
        let at = read(&mut state.sequencer.clock, 0);
        match state.reader.timestamps {
            [None, _] => begin(state, at, source),
            [Some((_, first)), None] if self.two_cuts && first == source => {
                state.reader.timestamps[1] = Some((at, source))
            }
            _ => return None,
        }
        Some(())
    }

    /// A replica answers, unless it has to wait for a writer or reports a concurrent one.
    pub(super) fn read_page(&self, state: &mut State, node: u8, attempt: u8) -> Option<()> {
        let (at, source) = state.reader.timestamps[usize::from(attempt)]?;
        demand(state.reader.answer.is_none() && state.reader.pages[usize::from(node)].is_none())?;
        // A third reply would change nothing that some other pair does not show.
        demand(state.reader.pages.iter().flatten().count() < 2)?;
        let replica = *state.replica(node);
        let has_met_writers =
            replica.intents != [None; 2] || replica.applied != Set::EMPTY || replica.floor > 0;
        demand(source != Source::CutOfLaterRun || !has_met_writers || self.has(Flaw::CutAmongOtherWriters))?;
        let [awaits_put, awaits_delete] = replica.intents.map(|it| it.is_some_and(|earliest| earliest <= at));
        demand(!awaits_delete)?;
        let mut shows_accepted_put = false;
        if awaits_put {
            let acceptance = replica
                .acceptance
                .filter(|it| it.own_in == replica.view || self.has(Flaw::InheritedAcceptanceCounts))?;
            shows_accepted_put = acceptance.proposal.stamp <= at;
            demand(!shows_accepted_put || source != Source::Fence && self.may_show(state, &replica)?)?;
        }
        let newest = state.newest(replica.applied, at);
        state.reader.pages[usize::from(node)] = Some(Page {
            view: replica.view?,
            attempt,
            newest,
            tombstone_gc_ts: replica.tombstone_gc_ts,
            shows_accepted_put,
        });
        state.replica(node).clock = replica.clock.max(at);
        Some(())
    }

    /// An intent may have come again after the key was deleted, and a page does not show the tombstone.
    fn may_show(&self, state: &State, replica: &Replica) -> Option<bool> {
        let acceptance = replica.acceptance?;
        let stamp = acceptance.proposal.stamp;
        let is_newest = state.newest(replica.applied, u8::MAX).is_none_or(|(at, _)| at < stamp);
        Some(
            (acceptance.is_synced || self.has(Flaw::ShowAcceptanceBeforeSync))
                && (is_newest || self.has(Flaw::ShowAcceptanceOverTombstone))
                && (stamp > replica.floor || self.has(Flaw::ShowAcceptanceBelowCollected)),
        )
    }

    /// A reader that is left in doubt reads again and waits, as if these replies had come after the decision.
    pub(super) fn combine(&self, state: &mut State, quorum: Quorum, attempt: u8) -> Option<()> {
        let reader = &mut state.reader;
        let (at, _) = reader.timestamps[usize::from(attempt)]?;
        let counts =
            |page: &Page| page.view == quorum.view && (page.attempt == attempt || self.has(Flaw::MixCuts));
        let page_of = |node| reader.pages[usize::from(node)].filter(counts);
        let pages: Vec<Page> = quorum.members.iter().map(page_of).collect::<Option<_>>()?;
        let is_collected = |at| pages.iter().any(|page| page.newest.is_none() && at <= page.tombstone_gc_ts);
        let newest = pages.iter().filter_map(|page| page.newest).max();
        let is_committed = matches!(newest, Some((at, PUT)) if !is_collected(at));
        let has_found = match pages.iter().filter(|page| page.shows_accepted_put).count() {
            _ if is_committed => true,
            0 => false,
            count if count == pages.len() || self.has(Flaw::TrustOneAcceptance) => true,
            _ if self.has(Flaw::DropDoubtfulRow) => false,
            _ => return None,
        };
        reader.answer = Some((at, has_found));
        Some(())
    }
}

/// The fence has stood at this majority until its pending writers were decided.
pub(super) fn fence(state: &mut State, quorum: Quorum) -> Option<()> {
    let members = state.members_of(quorum)?;
    demand(state.reader.timestamps[0].is_none() && members.clone().all(|it| it.intents == [None; 2]))?;
    let at = members.map(|member| member.clock).max()?;
    quorum.members.iter().for_each(|node| state.replica(node).clock = at);
    begin(state, at, Source::Fence);
    Some(())
}

fn begin(state: &mut State, at: u8, source: Source) {
    state.reader.must_reach = state.newest(Set::from_iter([PUT, DELETE]), u8::MAX).map_or(0, |(at, _)| at);
    state.reader.timestamps[0] = Some((at, source));
}
