//! Decides at each tick what this node does about covers, as the steward of some segments, and runs those jobs.
//!
//! - The steward of a listing's first key nominates it, if its pages are many.
//! - The steward of a root opens the cover, and closes it when it no longer pays.
//! - The steward of any other segment that lists a cover asks now and then whether it has been closed.

use std::collections::BTreeMap;
use std::task::Poll;

use super::demand::CoverDemand;
use super::nomination::Nomination;
use super::opening::Opening;
use super::stepping::Stepping;
use super::unlisting::Unlisting;
use crate::membership::CoverStep;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::types::{Instant, Key, KeyRange};
use crate::wire::{Cover, PageCounts};

const MAX_NOMINEES: usize = 256;
const MAX_NOMINATIONS: usize = 2;
/// In probe intervals: how long a job may take, unless it is an opening. The next tick starts it again if need be.
const JOB_TIMEOUT: u32 = 120;

#[derive(Debug)]
enum CoverJob {
    Opening(Box<Opening>),
    Closing(Box<Stepping>),
    Unlisting(Box<Unlisting>),
}

/// A cover that one of this node's segments lists.
#[derive(Debug)]
struct ListedCover {
    /// It is counted only at the root.
    demand: CoverDemand,
    job: Option<CoverJob>,
    /// When the last job began.
    attended: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct CoverKeeper {
    /// Listings without a cover.
    nominees: BTreeMap<KeyRange, CoverDemand>,
    /// Each with the time at which it began.
    nominations: BTreeMap<KeyRange, (Instant, Nomination)>,
    kept: BTreeMap<Cover, ListedCover>,
}

impl CoverKeeper {
    pub fn on_wide_pages(&mut self, now: Instant, listing: KeyRange, pages: PageCounts) {
        let mut is_covered = false;
        for (_, kept) in self.kept.iter_mut().filter(|(cover, _)| cover.range == listing) {
            kept.demand.add_pages(pages);
            is_covered = true;
        }
        if !is_covered && (self.nominees.len() < MAX_NOMINEES || self.nominees.contains_key(&listing)) {
            self.nominees.entry(listing).or_insert_with(|| CoverDemand::new(now)).add_pages(pages);
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        replicas: &Replicas,
        distant_writers: &BTreeMap<Key, u32>,
        is_steward: impl Fn(&Context, &Replica) -> bool,
    ) {
        let mut listers: BTreeMap<&Cover, Vec<&Replica>> = BTreeMap::new();
        for (replica, _) in replicas.seats(&cx.io) {
            for cover in &replica.view.covers.listed {
                listers.entry(cover).or_default().push(replica);
            }
        }
        self.kept.retain(|cover, _| listers.contains_key(cover));
        for (cover, mut listers) in listers {
            let kept = self.kept.entry(cover.clone()).or_insert_with(|| ListedCover::new(cx));
            let root = listers.iter().copied().find(|replica| replica.range.contains(&cover.root));
            listers.retain(|replica| is_steward(cx, replica));
            match root {
                Some(root) => {
                    kept.demand.fade(&cx.io.tuning);
                    kept.demand.add_distant_writers(distant_writers.get(&cover.root).copied().unwrap_or(0));
                    kept.attend_to_root(cx, cover, root, is_steward(cx, root));
                }
                None => kept.attend_to_others(cx, cover, &listers),
            }
        }
        self.nominate(cx, |cx, key| replicas.get(key).is_some_and(|replica| is_steward(cx, replica)));
    }

    fn nominate(&mut self, cx: &Context, is_steward_at: impl Fn(&Context, &Key) -> bool) {
        let tuning = &cx.io.tuning;
        self.nominations.retain(|_, (began, _)| cx.io.now - *began < tuning.probe_interval * JOB_TIMEOUT);
        self.nominees.retain(|listing, demand| {
            if demand.is_strong(tuning)
                && self.nominations.len() < MAX_NOMINATIONS
                && !self.nominations.contains_key(listing)
                && is_steward_at(cx, &listing.start)
            {
                let nomination = Nomination::new(listing.clone(), demand.clone());
                self.nominations.insert(listing.clone(), (cx.io.now, nomination));
                return false;
            }
            demand.fade(tuning);
            !demand.has_faded(tuning)
        });
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.nominations.retain(|_, (_, nomination)| nomination.advance(cx).is_pending());
        for kept in self.kept.values_mut() {
            kept.job.take_if(|job| job.advance(cx).is_ready());
        }
    }
}

impl ListedCover {
    fn new(cx: &Context) -> Self {
        let demand = CoverDemand::presumed(cx.io.now, &cx.io.tuning);
        Self { demand, job: None, attended: cx.io.now }
    }

    /// An opening goes on if the stewardship passes to another member, since that may happen at every wrong suspicion.
    fn attend_to_root(&mut self, cx: &Context, cover: &Cover, root: &Replica, is_steward: bool) {
        let is_open = root.view.covers.open.contains(cover);
        let is_wanted = self.demand.sustains(&cx.io.tuning, cover.segments);
        self.job.take_if(|job| match job {
            CoverJob::Opening(_) => is_open || !is_wanted,
            CoverJob::Closing(_) => is_wanted || !is_steward,
            CoverJob::Unlisting(_) => true,
        });
        if self.job.is_some() || !is_steward {
            return;
        }
        if !is_wanted {
            self.job = Some(CoverJob::Closing(Box::new(Stepping::new(
                cover.root.clone(),
                CoverStep::Close(cover.clone()),
            ))));
        } else if !is_open {
            self.job = Some(CoverJob::Opening(Box::new(Opening::new(cover.clone()))));
        }
    }

    fn attend_to_others(&mut self, cx: &Context, cover: &Cover, stewarded: &[&Replica]) {
        let tuning = &cx.io.tuning;
        // This node may come to hold the root, and has not heard how much the cover is used.
        self.demand = CoverDemand::presumed(cx.io.now, tuning);
        let waited = cx.io.now - self.attended;
        self.job.take_if(|job| {
            !matches!(job, CoverJob::Unlisting(_)) || waited > tuning.probe_interval * JOB_TIMEOUT
        });
        let seems_closed = cx.peers.views.view_at(&cover.root).is_some_and(|view| view.has_closed(cover));
        if self.job.is_none() && !stewarded.is_empty() && (seems_closed || waited > tuning.cover_memory / 2) {
            let segments = stewarded.iter().map(|replica| replica.range.start.clone()).collect();
            self.job = Some(CoverJob::Unlisting(Box::new(Unlisting::new(cover.clone(), segments))));
            self.attended = cx.io.now;
        }
    }
}

impl CoverJob {
    fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        match self {
            Self::Opening(opening) => opening.advance(cx),
            Self::Closing(step) => step.advance(cx),
            Self::Unlisting(unlisting) => unlisting.advance(cx),
        }
    }
}
