//! The operator's procedure: survey, confirm, try the links, seal, plan, install, and wait for the merge. If a signer dies, it begins again.
//!
//! Seals are ordered like ballots, and a plan builds on the newest one that any signer has installed. So it does not matter
//! whether an earlier round was this command's, a dead one's or a rival's. Timers decide only who is left out.
//!
//! A plan goes to one run of one signer first, the seal's *arbiter*. If the command dies before that, the arbiter releases the
//! seal. If it dies afterwards, the arbiter hands the plan out. Since the two often share a machine, a *deputy* elsewhere may
//! release the seal too, until the command dismisses it just before it sends the plan.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::findings::{Forecast, Obstacle};
#[cfg(feature = "invariants")]
use super::inspection::IssuedPlan;
use super::links::Links;
use super::plan::EraPlan;
use super::signer::signers;
use crate::types::loss::TornRevisions;
use crate::types::{
    End, Era, Instant, Key, KeyRange, Loss, LossKind, NodeId, Peer, RingConfig, Sender, Timestamp,
};
use crate::wire::{Action, Consent, Holding, Inventory, Order, PlanSummary, Response, Share};

/// How often an order is repeated before its node counts as silent.
const ORDERS_PER_PATIENCE: u32 = 10;
/// In multiples of the patience: how long a merge may stand still although all its signers answer.
const MAX_STALL: u32 = 12;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// It must differ for every run, since seals are drawn from it.
    pub seed: u64,
    /// A signer that is silent for so long is left out. It has to allow for a node's restart.
    pub patience: Duration,
    /// How much longer to wait for a node that has answered, before asking whether to go on without it.
    pub grace: Duration,
    /// The operator's word that the originals of copied folders have not run since they were copied.
    pub folders_were_moved: bool,
    /// Begins an era although every key is being served.
    pub even_if_healthy: bool,
}

/// What a recovery asks of its driver.
#[derive(Debug)]
pub enum Step {
    /// Have some node pass this to [`Node::order`](crate::Node::order). Without `to` it is for the operator's own node.
    Send {
        to: Option<Peer>,
        client_address: Option<SocketAddr>,
        order: Order,
    },
    /// Nothing more happens until [`Recovery::confirm`] is called.
    Confirm(Forecast),
    Entered(Stage),
    Done(RecoveryOutcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Surveying,
    Sealing,
    Installing,
    /// Every signer has installed the plan, or has fallen silent.
    Merging,
    Releasing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    Recovered {
        era: Era,
        /// With those of the interrupted commands that this one has finished.
        losses: Vec<Loss>,
        /// There are some if there are losses.
        torn: Option<TornRevisions>,
        rounds: u32,
    },
    NothingToRecover,
    Declined,
    /// Another recovery has a higher seal, and is left to finish.
    Overtaken,
    Refused(Obstacle),
}

#[derive(Debug)]
enum State {
    Surveying,
    Confirming {
        consent: Consent,
        plan: EraPlan,
        /// Whether the plan has been made from sealed disks. Otherwise it is only a forecast.
        is_sealed: bool,
    },
    TryingLinks(Links),
    Sealing(Era),
    Dismissing(EraPlan),
    Installing(Installation),
    Releasing(Era, RecoveryOutcome),
    Done,
}

impl Consent {
    fn covers(&self, plan: &EraPlan) -> bool {
        plan.losses.iter().all(|it| it.is_among(&self.losses)) && plan.put_out.is_subset(&self.nodes)
    }
}

#[derive(Debug)]
struct Installation {
    plan: EraPlan,
    shares: BTreeMap<NodeId, Share>,
    /// How many of the recovery's losses there were before this plan.
    earlier_losses: usize,
    is_merging: bool,
    /// The most replicas that have served so far, and since when.
    progress: (usize, Instant),
}

/// One address at which a node may be.
#[derive(Debug, Default)]
struct TargetAddress {
    client_address: Option<SocketAddr>,
    next_order: Instant,
    /// A share is large, so in between the node is only polled.
    next_share: Instant,
    /// Until when this stage waits for its answer.
    awaited_until: Instant,
}

#[derive(Debug)]
pub struct Recovery {
    options: Options,
    rng: fastrand::Rng,
    state: State,
    entered_at: Instant,
    steps: Vec<Step>,
    /// From the first answer, which is that of the operator's own node.
    ring: Option<RingConfig>,
    /// Of the newest era that is known to descend from that node's.
    last: Arc<PlanSummary>,
    entrance: TargetAddress,
    targets: BTreeMap<Peer, TargetAddress>,
    /// The latest of each node that counts in this stage, and when it came.
    responses: BTreeMap<NodeId, (Response, Instant)>,
    /// The seal that nodes may have signed, as long as no plan has been issued under it.
    open_seal: Option<Era>,
    /// That of the latest seal. Before the first it is the operator's own node.
    arbiter: Option<Sender>,
    /// That of the latest seal, until it has been dismissed.
    deputy: Option<Sender>,
    /// Earlier seals of which no plan will be installed. They are released if no later plan is either.
    unused_seals: Vec<Era>,
    /// The era of each plan that it has issued.
    issued: Vec<Era>,
    losses: Vec<Loss>,
    torn: TornRevisions,
    consent: Option<Arc<Consent>>,
    /// The ranges whose details it asks for, and whether it has added to those in this stage.
    detailed: Vec<KeyRange>,
    has_asked_again: bool,
}

impl Recovery {
    pub fn new(now: Instant, options: Options) -> Self {
        Self {
            options,
            rng: fastrand::Rng::with_seed(options.seed),
            state: State::Surveying,
            entered_at: now,
            steps: vec![Step::Entered(Stage::Surveying)],
            ring: None,
            last: Arc::default(),
            entrance: TargetAddress::default(),
            targets: BTreeMap::new(),
            responses: BTreeMap::new(),
            open_seal: None,
            arbiter: None,
            deputy: None,
            unused_seals: Vec::new(),
            issued: Vec::new(),
            losses: Vec::new(),
            torn: TornRevisions { after: Timestamp::MAX, until: Timestamp::ZERO },
            consent: None,
            detailed: Vec::new(),
            has_asked_again: false,
        }
    }

    pub(crate) fn with_consent(self, consent: Consent) -> Self {
        Self { consent: Some(consent.into()), ..self }
    }

    /// Begins anew after a refusal. What has been confirmed stays so, and what has been lost is remembered.
    pub fn try_again(&mut self, now: Instant) {
        self.survey(now);
    }

    /// To be called about ten times a second.
    pub fn poll(&mut self, now: Instant) -> Vec<Step> {
        match &self.state {
            State::Surveying | State::Sealing(_) if self.ring.is_some() && self.has_heard_enough(now) => {
                self.make_plan(now)
            }
            State::TryingLinks(links) => {
                let (waited, short_wait) = (now - self.entered_at, self.short_wait());
                let broken = links.broken(|at| now - at < short_wait);
                if links.all_work() || broken.is_empty() && waited > short_wait {
                    self.seal(now);
                } else if waited > self.long_wait() {
                    self.finish(now, RecoveryOutcome::Refused(Obstacle::BrokenLinks(broken)));
                }
            }
            State::Dismissing(_) if now - self.entered_at > self.long_wait() => self.survey(now),
            State::Installing(_) => self.watch_merge(now),
            State::Releasing(_, outcome) if self.has_heard_enough(now) => self.finish(now, outcome.clone()),
            _ => {}
        }
        self.send_orders(now);
        std::mem::take(&mut self.steps)
    }

    pub fn receive(&mut self, now: Instant, response: Response) {
        if self.ring.is_none() && matches!(self.state, State::Surveying) {
            match (response.ring.filter(|it| it.ring.is_some()), &response.inventory) {
                (Some(ring), Some(inventory)) => {
                    (self.ring, self.last, self.arbiter) =
                        (Some(ring), inventory.summary.clone(), Some(response.sender()))
                }
                _ => return self.finish(now, RecoveryOutcome::Refused(Obstacle::NoRing)),
            }
        }
        if response.ring != self.ring {
            return;
        }
        if let State::TryingLinks(links) = &mut self.state {
            links.note(now, &response);
        }
        if self.shows_failed_arbiter(&response) {
            return self.survey(now);
        }
        let counts = match &self.state {
            State::Surveying => response.inventory.is_some(),
            &State::Sealing(seal) => {
                let Some(inventory) = &response.inventory else { return };
                if self.is_admitted(&response) && response.promised > seal {
                    return self.finish(now, RecoveryOutcome::Overtaken);
                }
                if inventory.summary.former.contains(&self.last.era) {
                    // A plan has been installed since the survey.
                    self.last = inventory.summary.clone();
                    return self.survey(now);
                }
                // A signer of the last plan that seems to be out may have answered long ago.
                let is_out = !self.is_admitted(&response) && !self.last.has_signer(response.peer.id);
                response.seals.last() == Some(&seal) || is_out
            }
            State::Installing(Installation { plan, shares, .. }) => {
                if shares.contains_key(&response.peer.id) && response.promised > plan.summary.era {
                    return self.finish(now, RecoveryOutcome::Overtaken);
                }
                response.era == plan.summary.era
                    || response.seals.last() == Some(&plan.summary.era)
                        && plan.summary.share_of(response.peer.id, response.sealed_in).is_some()
            }
            State::Dismissing(_) => return self.hear_deputy(now, &response),
            State::Releasing(seal, _) => response.promised >= *seal && !response.seals.contains(seal),
            State::Confirming { .. } | State::TryingLinks(_) | State::Done => false,
        };
        let known = self.responses.get(&response.peer.id);
        let is_late = known.is_some_and(|(it, _)| (it.era, it.promised) > (response.era, response.promised));
        if counts && !is_late {
            // The others have been waiting for the first to install the plan.
            if matches!(&self.state, State::Installing(it) if it.plan.summary.era == response.era)
                && !self.has_committed(response.era)
            {
                self.targets.values_mut().for_each(|target| target.next_order = now);
            }
            self.note(now, response);
        }
    }

    pub fn confirm(&mut self, now: Instant, is_confirmed: bool) {
        let (mut consent, plan, is_sealed) = match std::mem::replace(&mut self.state, State::Done) {
            State::Confirming { consent, plan, is_sealed } => (consent, plan, is_sealed),
            other => return self.state = other,
        };
        if !is_confirmed {
            return self.finish(now, RecoveryOutcome::Declined);
        }
        let given = Arc::make_mut(self.consent.get_or_insert_default());
        given.losses.append(&mut consent.losses);
        given.nodes.append(&mut consent.nodes);
        given.moved_runs.append(&mut consent.moved_runs);
        if now - self.entered_at > self.short_wait() {
            // Nodes may have returned while the operator was thinking.
            self.survey(now);
        } else if is_sealed {
            self.install(now, plan);
        } else {
            self.try_links(now, &plan);
        }
    }

    /// The plan that it is installing.
    #[cfg(feature = "invariants")]
    pub fn issued_plan(&self) -> Option<IssuedPlan> {
        let State::Installing(Installation { plan, .. }) = &self.state else { return None };
        Some(IssuedPlan { torn: self.torn_revisions(), ..plan.into() })
    }

    /// Whether the arbiter has released the seal, or has restarted without the plan. Takes a released plan back.
    fn shows_failed_arbiter(&mut self, response: &Response) -> bool {
        let (seal, earlier_losses) = match &self.state {
            &State::Sealing(seal) => (seal, None),
            State::Installing(it) => (it.plan.summary.era, Some(it.earlier_losses)),
            _ => return false,
        };
        let is_its_node = self.arbiter.is_some_and(|it| it.peer.id == response.peer.id);
        if !is_its_node || response.promised != seal || response.era == seal || self.has_committed(seal) {
            return false;
        }
        let has_released = !response.seals.contains(&seal);
        if let Some(count) = earlier_losses.filter(|_| has_released) {
            self.unused_seals.extend(self.issued.pop());
            self.losses.truncate(count);
        }
        has_released || self.arbiter != Some(response.sender())
    }

    /// Another run of the deputy cannot tell whether the one that was named has released the seal.
    fn hear_deputy(&mut self, now: Instant, response: &Response) {
        let Some((seal, deputy)) = self.open_seal.zip(self.deputy) else { return };
        if response.peer.id != deputy.peer.id
            || response.promised < seal
            || response.deputy_of.contains(&seal)
        {
            return;
        }
        match std::mem::replace(&mut self.state, State::Done) {
            State::Dismissing(plan) if response.sender() == deputy && response.seals.contains(&seal) => {
                self.deputy = None;
                self.install(now, plan);
            }
            _ => self.survey(now),
        }
    }

    fn has_committed(&self, seal: Era) -> bool {
        self.responses.values().any(|(it, _)| it.era == seal)
    }

    /// Whether the arbiter and the deputy of the open seal have answered in this stage, and neither has released it.
    fn has_usable_seal(&self) -> bool {
        let Some((seal, arbiter)) = self.open_seal.zip(self.arbiter) else { return false };
        [arbiter].into_iter().chain(self.deputy).all(|run| {
            self.responses
                .get(&run.peer.id)
                .is_some_and(|(it, _)| it.sender() == run && self.is_admitted(it) && it.seals.contains(&seal))
        })
    }

    fn long_wait(&self) -> Duration {
        self.options.patience + self.options.grace
    }

    fn note_losses<'a>(&mut self, losses: impl IntoIterator<Item = &'a Loss>) {
        let further = Vec::from_iter(losses.into_iter().filter(|it| !it.is_among(&self.losses)).cloned());
        self.losses.extend(further);
    }

    fn torn_revisions(&self) -> Option<TornRevisions> {
        (!self.losses.is_empty()).then_some(self.torn)
    }

    fn short_wait(&self) -> Duration {
        self.options.patience / 3
    }

    /// Keeps a response, and goes on to the nodes that it names.
    fn note(&mut self, now: Instant, response: Response) {
        let awaited_until = now + self.short_wait();
        let mut add = |peer: Peer, client_address: Option<SocketAddr>| {
            let target = self
                .targets
                .entry(peer)
                .or_insert(TargetAddress { awaited_until, ..TargetAddress::default() });
            target.client_address = client_address.or(target.client_address);
        };
        if let (Some(inventory), State::Surveying | State::Sealing(_)) = (&response.inventory, &self.state) {
            inventory.contacts.iter().for_each(|&(peer, address)| add(peer, address));
            inventory.witnesses.iter().for_each(|&(peer, _)| add(peer, None));
            for view in inventory.holdings.iter().map(|holding| &holding.view) {
                let former = view.relieved().map(|(_, peer)| peer).chain(view.holders());
                view.peers().chain(former).for_each(|peer| add(peer, None));
            }
        }
        if !response.is_gateway {
            add(response.peer, Some(response.client_address));
            self.responses.insert(response.peer.id, (response, now));
        }
    }

    /// Whether the node is in the last era, or has signed for that and done nothing since.
    fn is_admitted(&self, response: &Response) -> bool {
        response.era == self.last.era
            || response.seals.contains(&self.last.era)
                && self.last.share_of(response.peer.id, response.sealed_in).is_some()
    }

    fn has_heard_enough(&self, now: Instant) -> bool {
        let mut unheard =
            self.targets.iter().filter(|(peer, _)| !self.responses.contains_key(&peer.id)).peekable();
        // While answers keep coming, the rest may only be queueing behind them.
        let is_quiet = self.responses.values().all(|&(_, at)| now - at >= self.short_wait() / 3);
        unheard.peek().is_none() || is_quiet && unheard.all(|(_, target)| target.awaited_until <= now)
    }

    /// Asks all the nodes anew. Those that have answered get the first wait, and the others the second.
    fn ask_all(&mut self, now: Instant, waits: [Duration; 2]) {
        for (peer, target) in &mut self.targets {
            (target.next_order, target.next_share) = (now, now);
            target.awaited_until = now + waits[usize::from(!self.responses.contains_key(&peer.id))];
        }
        self.responses.clear();
    }

    fn enter(&mut self, now: Instant, stage: Stage, state: State, waits: [Duration; 2]) {
        self.ask_all(now, waits);
        (self.state, self.entered_at, self.has_asked_again) = (state, now, false);
        self.steps.push(Step::Entered(stage));
    }

    fn survey(&mut self, now: Instant) {
        self.enter(now, Stage::Surveying, State::Surveying, [self.short_wait(); 2]);
    }

    /// The survey's responses stay, since the sealing goes by them.
    fn try_links(&mut self, now: Instant, plan: &EraPlan) {
        let signers =
            self.responses.values().map(|(it, _)| it.peer).filter(|it| plan.summary.has_signer(it.id));
        self.go_on_with_responses(now, State::TryingLinks(Links::of(plan, signers)));
    }

    fn go_on_with_responses(&mut self, now: Instant, state: State) {
        (self.state, self.entered_at) = (state, now);
        self.targets.values_mut().for_each(|target| target.next_order = now);
    }

    fn seal(&mut self, now: Instant) {
        let highest = self.responses.values().map(|(it, _)| it.promised.number).max().unwrap_or_default();
        if !self.has_usable_seal() {
            self.unused_seals.extend(self.open_seal.take());
            let signers = self.responses.values().map(|(it, _)| it).filter(|it| self.is_admitted(it));
            let former = self.arbiter.map(|it| it.peer.id);
            let arbiter = signers.clone().max_by_key(|it| Some(it.peer.id) == former);
            let deputy = arbiter.and_then(|arbiter| furthest_from(arbiter, signers));
            (self.arbiter, self.deputy) = (arbiter.map(Response::sender), deputy.map(Response::sender));
        }
        let number = self.unused_seals.iter().map(|it| it.number).fold(highest, Ord::max) + 1;
        let seal = *self.open_seal.get_or_insert(Era { number, nonce: self.rng.u64(..) });
        self.enter(now, Stage::Sealing, State::Sealing(seal), [self.long_wait(), Duration::ZERO]);
    }

    fn install(&mut self, now: Instant, plan: EraPlan) {
        if self.deputy.is_some() {
            return self.go_on_with_responses(now, State::Dismissing(plan));
        }
        // The last round was given up although nobody had died, so these nodes need more time to restart.
        if !self.issued.is_empty() && self.last.signatures.iter().all(|it| plan.summary.has_signer(it.node)) {
            self.options.patience *= 2;
        }
        self.issued.extend(self.open_seal.take());
        let earlier_losses = self.losses.len();
        self.note_losses(&plan.losses);
        self.torn =
            TornRevisions { after: self.torn.after.min(plan.torn_after), until: plan.summary.began_at };
        let shares =
            plan.shares(&self.losses, self.torn.after, self.arbiter.expect("a seal has one").peer.id);
        let installation =
            Installation { shares, plan, earlier_losses, is_merging: false, progress: (0, now) };
        self.enter(now, Stage::Installing, State::Installing(installation), [Duration::ZERO; 2]);
    }

    /// Releases the nodes that have signed in vain, and then ends.
    fn finish(&mut self, now: Instant, outcome: RecoveryOutcome) {
        let is_superseded = matches!(outcome, RecoveryOutcome::Recovered { era, .. } if Some(&era) > self.unused_seals.last());
        if let Some(seal) =
            self.open_seal.take().or_else(|| self.unused_seals.pop().filter(|_| !is_superseded))
        {
            self.enter(now, Stage::Releasing, State::Releasing(seal, outcome), [self.short_wait(); 2]);
        } else {
            self.state = State::Done;
            self.steps.push(Step::Done(outcome));
        }
    }

    /// Ends a survey, whose plan is only a forecast, or the sealing.
    fn make_plan(&mut self, now: Instant) {
        if let Err(obstacle) = self.find_last_era() {
            return self.finish(now, RecoveryOutcome::Refused(obstacle));
        }
        let is_sealed = matches!(self.state, State::Sealing(_));
        let responses =
            Vec::from_iter(self.responses.values().map(|(it, _)| it).filter(|it| self.is_admitted(it)));
        let own = self.open_seal.iter().chain(&self.issued).chain(&self.unused_seals).copied().max();
        if own.is_some_and(|own| responses.iter().any(|it| it.promised > own)) {
            return self.finish(now, RecoveryOutcome::Overtaken);
        }
        if is_sealed && !self.has_usable_seal() {
            return self.survey(now);
        }
        let stuck = unserved(responses.iter().copied().filter(|it| it.era == self.last.era), self.replicas());
        let is_forced = self.options.even_if_healthy && self.issued.is_empty();
        if !is_forced && stuck.is_empty() && responses.iter().all(|it| it.seals.is_empty()) {
            return self.finish(now, self.success());
        }
        let is_vouched_for = |run| self.consent.as_ref().is_some_and(|it| it.moved_runs.contains(&run));
        let was_moved =
            |it: &Inventory| self.options.folders_were_moved || it.runs.since_copying().any(is_vouched_for);
        let signers = signers(&responses, &self.last, was_moved);
        let moved = signers.values().map(|it| it.inventory).filter(|it| it.runs.copied > 0 && was_moved(it));
        let moved_runs = moved.map(|it| it.incarnation).collect();
        let plan =
            match EraPlan::new(self.open_seal.unwrap_or_default(), &self.last, &signers, self.replicas()) {
                Ok(plan) => plan,
                Err(obstacle) => return self.finish(now, RecoveryOutcome::Refused(obstacle)),
            };
        let signers: Vec<_> = signers.values().map(|it| (it.peer, it.inventory.location.clone())).collect();
        let earlier_losses = losses_of_unfinished_plan(&responses, self.last.era, &stuck);
        if !earlier_losses.is_empty() {
            let installed =
                responses.iter().filter(|it| it.era == self.last.era).flat_map(|it| &it.inventory);
            self.torn.after = installed.map(|it| it.given_up.torn_after).fold(self.torn.after, Ord::min);
        }
        self.note_losses(&earlier_losses);
        let is_new = |range: &&KeyRange| !self.detailed.iter().any(|it| it.covers(range));
        let wanted = Vec::from_iter(plan.needs_details.iter().filter(is_new).cloned());
        // Disks that are not sealed may raise new questions for ever.
        if !wanted.is_empty() && (is_sealed || !self.has_asked_again) {
            self.detailed.extend(wanted);
            self.has_asked_again = true;
            return self.ask_all(
                now,
                [if is_sealed { self.long_wait() } else { self.short_wait() }, Duration::ZERO],
            );
        }
        if self.consent.as_ref().is_some_and(|it| it.covers(&plan)) {
            return if is_sealed { self.install(now, plan) } else { self.try_links(now, &plan) };
        }
        self.steps.push(Step::Confirm(Forecast {
            signers,
            silent: plan.silent.clone(),
            losses: plan.losses.clone(),
            earlier_losses: self.losses.clone(),
            clock: plan.clock,
            stuck,
            is_sealed: self.open_seal.is_some(),
            exceeds_consent: self.consent.is_some(),
        }));
        let nodes = plan.silent.iter().map(|(peer, _)| peer.id).collect();
        let consent = Consent { losses: plan.losses.clone(), nodes, moved_runs };
        self.state = State::Confirming { consent, plan, is_sealed };
        self.entered_at = now;
    }

    fn find_last_era(&mut self) -> Result<(), Obstacle> {
        let summaries = self.responses.values().filter_map(|(it, _)| Some(&it.inventory.as_ref()?.summary));
        let later = Vec::from_iter(summaries.filter(|it| it.former.contains(&self.last.era)));
        if let Some(&newest) = later.iter().max_by_key(|it| it.era) {
            // A rival's plan that had the same signers has come to nothing.
            let is_apart =
                |other: &PlanSummary| other.signatures.iter().all(|it| !newest.has_signer(it.node));
            if later.iter().any(|it| !newest.former.contains(&it.era) && is_apart(it)) {
                return Err(Obstacle::TwoEras);
            }
            self.last = newest.clone();
        }
        Ok(())
    }

    fn replicas(&self) -> usize {
        self.ring.map_or(0, |ring| ring.replicas.into())
    }

    fn success(&self) -> RecoveryOutcome {
        match self.issued[..] {
            [] => RecoveryOutcome::NothingToRecover,
            [.., era] => RecoveryOutcome::Recovered {
                era,
                losses: self.losses.clone(),
                torn: self.torn_revisions(),
                rounds: self.issued.len() as u32,
            },
        }
    }

    fn watch_merge(&mut self, now: Instant) {
        let (replicas, short_wait, patience) = (self.replicas(), self.short_wait(), self.options.patience);
        let long_wait = self.long_wait();
        let State::Installing(Installation { plan, shares, is_merging, progress, .. }) = &mut self.state
        else {
            return;
        };
        let heard_at = |node: &NodeId| self.responses.get(node).map_or(self.entered_at, |&(_, at)| at);
        let is_silent = |node: &NodeId| now - heard_at(node) > patience;
        let has_installed =
            |node: &NodeId| self.responses.get(node).is_some_and(|(it, _)| it.era == plan.summary.era);
        if !*is_merging && shares.keys().all(|node| has_installed(node) || is_silent(node)) {
            *is_merging = true;
            self.steps.push(Step::Entered(Stage::Merging));
        }
        let fresh =
            self.responses.values().filter(|(it, at)| it.era == plan.summary.era && now - *at <= short_wait);
        let serving = fresh.clone().map(|(it, _)| it.serving.len()).sum();
        if serving > progress.0 {
            *progress = (serving, now);
        }
        let stuck = unserved(fresh.map(|(it, _)| it), replicas);
        let is_stuck = |range: &KeyRange| {
            stuck
                .get(stuck.partition_point(|it| !it.end.is_above(&range.start)))
                .is_some_and(|it| it.overlaps(range))
        };
        let is_missed = |(node, share): (&NodeId, &Share)| {
            now - heard_at(node) > long_wait && share.assignments.iter().any(|it| is_stuck(&it.view.range))
        };
        let lacks_arbiter = !shares.keys().any(has_installed)
            && self.arbiter.is_some_and(|it| now - heard_at(&it.peer.id) > long_wait);
        if stuck.is_empty() && *is_merging {
            self.finish(now, self.success());
        } else if lacks_arbiter || shares.iter().any(is_missed) || now - progress.1 > patience * MAX_STALL {
            if shares.keys().any(has_installed) {
                self.last = plan.summary.clone();
            }
            self.survey(now);
        }
    }

    fn send_orders(&mut self, now: Instant) {
        let interval = self.options.patience / ORDERS_PER_PATIENCE;
        let Some((ring, arbiter)) = self.ring.zip(self.arbiter) else {
            if matches!(self.state, State::Surveying) && self.entrance.next_order <= now {
                self.entrance.next_order = now + interval;
                self.steps.push(Step::Send {
                    to: None,
                    client_address: None,
                    order: Order(Action::Survey(Vec::new())),
                });
            }
            return;
        };
        let awaits_commit =
            matches!(&self.state, State::Installing(it) if !self.has_committed(it.plan.summary.era));
        let awaits_arbiter = !self.responses.contains_key(&arbiter.peer.id);
        for (&peer, target) in self.targets.iter_mut().filter(|(_, target)| target.next_order <= now) {
            let response = self.responses.get(&peer.id).map(|(it, _)| it);
            let is_deputy = self.deputy.is_some_and(|it| it.peer == peer);
            let action = match (&self.state, response) {
                (_, Some(response)) if response.peer != peer => continue,
                (State::Surveying, None) => Action::Survey(self.detailed.clone()),
                // After a power cut only the arbiter can end the pause, and only if the seal has reached its disk.
                (State::Sealing(_), None) if awaits_arbiter && peer.id != arbiter.peer.id => continue,
                (&State::Sealing(seal), None) => {
                    let (era, detailed, deputy) = (self.last.era, self.detailed.clone(), self.deputy);
                    let consent = self.consent.clone().filter(|_| peer.id == arbiter.peer.id);
                    Action::Seal { seal, ring, era, detailed, arbiter, deputy, consent }
                }
                (State::Sealing(_), Some(_)) if peer == arbiter.peer || is_deputy => Action::Poll,
                (State::Dismissing(plan), _) if is_deputy => Action::Dismiss(plan.summary.era),
                (State::TryingLinks(links), _) => match links.unreached_by(peer.id) {
                    Some(peers) => Action::Reach(peers),
                    None => continue,
                },
                (&State::Releasing(seal, _), None) => Action::Release(seal),
                (State::Installing(Installation { shares, .. }), _) => match shares.get(&peer.id) {
                    None => continue,
                    Some(share) if response.is_some_and(|it| it.era == share.summary.era) => Action::Poll,
                    Some(_) if now < target.next_share || awaits_commit && peer.id != arbiter.peer.id => {
                        Action::Poll
                    }
                    Some(share) => {
                        target.next_share = now + 2 * interval;
                        if awaits_commit {
                            Action::Commit(share.clone())
                        } else {
                            Action::Install(share.clone())
                        }
                    }
                },
                _ => continue,
            };
            target.next_order = now
                + match &action {
                    Action::Poll if awaits_commit && peer.id == arbiter.peer.id => interval / 10,
                    Action::Reach(peers) if !peers.is_empty() => interval / 5,
                    Action::Poll | Action::Dismiss(_) => interval / 2,
                    _ => interval,
                };
            self.steps.push(Step::Send {
                to: Some(peer),
                client_address: target.client_address,
                order: Order(action),
            });
        }
    }
}

/// The other signer that is least likely to fail together with this one.
fn furthest_from<'a>(signer: &Response, all: impl Iterator<Item = &'a Response>) -> Option<&'a Response> {
    let here = &signer.inventory.as_ref()?.location;
    all.filter(|it| it.peer.id != signer.peer.id).max_by_key(|it| {
        it.inventory.as_ref().map(|it| (it.location.site != here.site, it.location.host != here.host))
    })
}

/// What the plan of `era` has given up, if some signer has yet to install it, or some group to merge. Its command may have died.
pub(super) fn losses_of_unfinished_plan(responses: &[&Response], era: Era, stuck: &[KeyRange]) -> Vec<Loss> {
    let inventories = responses.iter().filter(|it| it.era == era).flat_map(|it| &it.inventory);
    let owes_merge = |it: &Holding| {
        it.view.old_quorum().is_some()
            && it.replica_id.is_none()
            && stuck.iter().any(|range| range.overlaps(&it.range))
    };
    let is_unfinished = responses.iter().any(|it| it.era != era)
        || inventories.clone().flat_map(|it| &it.holdings).any(owes_merge);
    if !is_unfinished {
        return Vec::new();
    }
    if let Some(stored) = inventories.clone().map(|it| &it.given_up.losses).find(|it| !it.is_empty()) {
        return stored.clone();
    }
    // A plan of disk format 11 has stored none. Its views show where it has made the time leap, but not how much it has kept.
    let lossy = inventories
        .flat_map(|it| it.holdings.iter().filter(|copy| copy.view.ancestry.lost_at() == it.summary.began_at));
    let ranges = BTreeSet::from_iter(lossy.map(|it| it.view.range.clone()));
    let loss = |range| Loss { range, kind: LossKind::RecentWrites, kept_to: Timestamp::ZERO, distrust: None };
    ranges.into_iter().map(loss).collect()
}

/// The ranges in which fewer than a majority of `replicas` vote, in order.
fn unserved<'a>(responses: impl Iterator<Item = &'a Response>, replicas: usize) -> Vec<KeyRange> {
    let mut steps = BTreeMap::from([(Key::new(), 0)]);
    for range in responses.flat_map(|it| &it.serving) {
        *steps.entry(range.start.clone()).or_default() += 1;
        range.end.key().into_iter().for_each(|end| *steps.entry(end.clone()).or_default() -= 1);
    }
    let (mut ranges, mut voters) = (Vec::<KeyRange>::new(), 0);
    for (key, step) in steps {
        voters += step;
        let is_served = voters > replicas as isize / 2;
        match ranges.last_mut().filter(|last| last.end == End::Open) {
            Some(last) if is_served => last.end = End::Before(key),
            None if !is_served => ranges.push(KeyRange { start: key, end: End::Open }),
            _ => {}
        }
    }
    ranges
}
