//! Whether a copy belongs to the line of the view on which a plan builds.
//!
//! A merge pulls only what lies above a copy's resolved timestamp. So copies of two lines would differ for good, and a copy is
//! taken to be of this line only on proof.

use std::sync::Arc;

use super::findings::Obstacle;
use super::signer::Held;
use crate::types::{Era, KeyRange};
use crate::wire::{Ancestor, View, ViewId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Descent {
    Shown,
    /// No signer has as much of the pedigree as it would take to tell.
    Unknown,
    /// A recovery of disk format 10 lies between them, which may have given up writes of this copy.
    GivenUp,
    Disproved,
}

/// The replicas of some keys, each with what is known of its view's relation to the highest.
pub(super) struct Line<'a>(Vec<(Held<'a>, Descent)>);

impl<'a> Line<'a> {
    pub fn of(top: &Held<'a>, held: &[Held<'a>]) -> Self {
        let mut order = Vec::from_iter(0..held.len());
        order.sort_by_key(|&index| std::cmp::Reverse(held[index].holding.view.epoch));
        let mut line = Self(Vec::from_iter(held.iter().map(|&it| (it, Descent::Unknown))));
        // An ancestor's ancestors count too.
        for index in order {
            line.0[index].1 = line.judge(top, &held[index]);
        }
        line
    }

    pub fn with(&self, descent: Descent) -> impl Iterator<Item = Held<'a>> + Clone {
        self.0.iter().filter(move |it| it.1 == descent).map(|it| it.0)
    }

    fn judge(&self, top: &Held, copy: &Held) -> Descent {
        let (view, theirs) = (&top.holding.view, &copy.holding.view);
        if theirs.contradicts(view) {
            return Descent::Disproved;
        }
        // The first views of an era have no ancestors. They name the copies that they rest on.
        if theirs.id() == view.id() || theirs.follows(view) || copy.signer.era != top.signer.era {
            return Descent::Shown;
        }
        let has_loss_between = top.signer.era == Era::FIRST
            && theirs.ancestry.given_up_at != view.ancestry.given_up_at
            && !view.ancestry.has_merged(theirs.id());
        let is_whole = |Held { holding, .. }: Held| {
            holding.view.id() == view.id()
                && holding.has_whole_pedigree
                && holding.pedigree.as_ref().is_some_and(|it| it.reaches_back_to(theirs.ancestry.drawn_at()))
        };
        match self.with(Descent::Shown).find_map(|it| entry_of(&it, theirs.id())) {
            Some(entry) if entry.was_given_up || has_loss_between => Descent::GivenUp,
            Some(_) => Descent::Shown,
            // It is a candidate's, or a former member's that has heard of later views.
            None if theirs.epoch > view.epoch => Descent::Unknown,
            None if has_loss_between || self.with(Descent::Shown).any(is_whole) => Descent::Disproved,
            None => Descent::Unknown,
        }
    }

    /// To merge the copies of two lines, or to wipe those of one, would be to choose unasked.
    pub fn rule_out_rivals(&self, range: &KeyRange) -> Result<(), Obstacle> {
        let staked = || self.0.iter().filter(|(it, _)| it.holding.has_stake);
        // A view that has ended has no majority left in it, except on old disks.
        let stands = |view: &View| {
            let is_in_it = |it: &Held| it.holding.view.id() == view.id() && view.arc_of(it.node()).is_some();
            staked().filter(|(it, _)| is_in_it(it)).count() >= view.majority()
        };
        let is_rival = |(one, descent): &(Held, Descent), (other, other_descent): &(Held, Descent)| {
            let (ours, theirs) = (one.holding, &other.holding.view);
            let is_in_line = |view: &Arc<View>| theirs.id() == view.id() || theirs.follows(view);
            let is_apart = match descent {
                Descent::Shown => false,
                Descent::Unknown | Descent::GivenUp => stands(&ours.view),
                Descent::Disproved => true,
            };
            one.signer.era == other.signer.era
                && (is_apart && *other_descent == Descent::Shown
                    || ours.view.contradicts(theirs)
                    || ours.halted_by.as_ref().is_some_and(is_in_line)
                    || ours.is_outlived && theirs.epoch > ours.view.epoch)
        };
        for one in staked() {
            if let Some(other) = staked().find(|other| is_rival(one, other)) {
                let opposing = |side| {
                    let rivals = staked().filter(|it| is_rival(side, it) || is_rival(it, side));
                    Vec::from_iter(rivals.map(|(it, _)| it.signer.peer))
                };
                return Err(Obstacle::TwoLines {
                    range: range.clone().into(),
                    sides: [opposing(other), opposing(one)],
                });
            }
        }
        Ok(())
    }
}

fn entry_of(Held { holding, .. }: &Held, earlier: ViewId) -> Option<Ancestor> {
    let named = holding.view.ancestry.ancestors().iter().copied().find(|it| it.id == earlier);
    named.or_else(|| holding.pedigree.as_ref()?.find(earlier))
}
