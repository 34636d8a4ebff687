//! The few verbs that the stories are told in. None of them insists on an answer: a sound ring may
//! refuse what a planted bug gets wrong, and the checker judges whatever was said.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Request, Response, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::{Bug, Tuning};
pub use torc_sim::script::{SECOND, get};
use torc_sim::script::{put, range};
use torc_sim::{CallId, Envelope, Fate, Layout, MachineId, Scenario, Topology};

/// How long a story waits for its next cue.
const WAIT_LIMIT: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(3);
const FAST_BY: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
pub struct Casting {
    pub seed: u64,
    pub bug: Option<Bug>,
    pub at_one_site: bool,
}

impl Casting {
    pub fn new(seed: u64, bug: Option<Bug>) -> Self {
        Self { seed, bug, at_one_site: false }
    }

    /// One group of three, and three spares that never get a seat unless a member leaves.
    pub fn trio(self, tune: impl FnOnce(&mut Tuning)) -> (Stage, [MachineId; 3], [MachineId; 3]) {
        let stage = self.ring(Layout { clock_lag: 2 * FAST_BY, ..Layout::even(6, 3) }, |tuning| {
            tuning.repair_after = 3600 * SECOND;
            tune(tuning);
        });
        let (members, spares) = stage.cast();
        (stage, members, spares)
    }

    /// The keys from `k` and the keys from `z` have a group each, and the latter's clocks run ahead.
    pub fn two_ends(self, tune: impl Fn(&mut Tuning)) -> (Stage, Ends) {
        let mut castings = (0..8).map(|again| Self { seed: self.seed + (again << 16), ..self });
        castings.find_map(|casting| casting.try_two_ends(&tune)).expect("no seed sets the scene")
    }

    /// Gives nothing if a seat at either end has moved since pulls were barred, so that its new member can never vote.
    fn try_two_ends(self, tune: impl FnOnce(&mut Tuning)) -> Option<(Stage, Ends)> {
        let mut stage = self.ring(Layout { clock_lag: 2 * FAST_BY, ..Layout::even(12, 3) }, |tuning| {
            (tuning.sample_bytes, tuning.min_segment_bytes) = (16, 256);
            // Nobody finishes a commit that the story is holding up.
            tuning.commit_timeout = 3 * SECOND;
            tuning.repair_after = 3600 * SECOND;
            tune(tuning);
        });
        let filler: Vec<_> = (0..64).map(|n| stage.write(&format!("m{n:02}"))).collect();
        stage.ask(MachineId(0), Request::of(filler));
        let topology = stage.settle();
        let [k, z]: [[MachineId; 3]; 2] =
            ["k", "z"].map(|key| topology.group_of(key).machines().try_into().expect("three members"));
        let is_outside = |node: &MachineId| !k.contains(node) && !z.contains(node);
        let mut outsiders: Vec<_> = stage.running().into_iter().filter(is_outside).collect();
        // A sequencer at any other site would soon be replaced.
        let central = outsiders.iter().rposition(|&node| stage.site(node) == 0).expect("each site has four");
        let sequencer = outsiders.remove(central);
        stage.usurp_sequencer(sequencer);
        let [fast, stamping, p, q, r, ..] = outsiders[..] else { unreachable!("two groups leave six over") };
        for via in stage.running() {
            ["k", "z"].into_iter().for_each(|key| stage.get(via, key));
        }

        stage.heat_up_z(stamping);
        // Anti-entropy would carry the fast clock from group to group.
        stage.lose(|packet| packet.carries(RequestKind::Pull));
        stage.set_clock_ahead(fast, FAST_BY);
        stage.put(fast, "z0");
        stage.run_for(3 * FAST_BY);
        let topology = Topology::of(&stage);
        assert_eq!(topology.sequencer(), Some(sequencer));
        let all_vote = ["k", "z"].iter().all(|key| topology.voters(topology.group_of(key)).len() == 3);
        all_vote.then_some((stage, Ends { k, sequencer, fast, stamping, slow: [p, q, r] }))
    }

    pub fn ring(self, layout: Layout, tune: impl FnOnce(&mut Tuning)) -> Stage {
        let mut tuning = Tuning { planted_bug: self.bug, ..Tuning::default() };
        tune(&mut tuning);
        let layout = if self.at_one_site { Layout { sites: &[0], ..layout } } else { layout };
        let (mut ring, rules) = (Scenario::calm(self.seed, layout, tuning), Rules::default());
        if self.bug.is_some() {
            // A broken invariant would end the story before the bug has given its wrong answer.
            ring.ignore_invariants();
        }
        ring.settle();
        let in_force = rules.clone();
        ring.intercept(move |packet| {
            let rules = in_force.borrow();
            let rule = rules.iter().find(|rule| (rule.picks)(packet));
            rule.inspect(|rule| rule.has_caught.set(true)).map_or(Fate::Deliver, |rule| rule.fate)
        });
        let mut stage = Stage { has_bug: self.bug.is_some(), ring, rules, values: 0 };
        // Everyone learns the view before the trouble starts.
        stage.running().into_iter().for_each(|via| stage.get(via, "warm"));
        stage
    }
}

pub struct Ends {
    /// The replicas of the keys from `k`. The other nodes named here replicate neither end.
    pub k: [MachineId; 3],
    pub sequencer: MachineId,
    pub fast: MachineId,
    /// A slow node that has found the `z` end hot, and will take a stamp for its next write there.
    pub stamping: MachineId,
    pub slow: [MachineId; 3],
}

pub struct Rule {
    fate: Fate,
    picks: Box<dyn Fn(&Envelope) -> bool>,
    has_caught: Cell<bool>,
}

type Rules = Rc<RefCell<Vec<Rc<Rule>>>>;

pub struct Stage {
    has_bug: bool,
    ring: Scenario,
    rules: Rules,
    values: usize,
}

/// Reads every key that begins with `k`.
pub fn scan() -> Step {
    range("k", "l")
}

pub fn scan_z() -> Step {
    range("z", "zz")
}

impl Stage {
    /// The members of the only group, by arc, and the other nodes.
    pub fn cast<const M: usize, const S: usize>(&self) -> ([MachineId; M], [MachineId; S]) {
        let members = Topology::of(self).group_of("").machines();
        let spares: Vec<_> = self.running().into_iter().filter(|node| !members.contains(node)).collect();
        (members.try_into().expect("so many members"), spares.try_into().expect("so many spares"))
    }

    /// A put of a value that has not been written before.
    pub fn write(&mut self, key: &str) -> Step {
        self.values += 1;
        put(key, format!("v{}", self.values))
    }

    pub fn begin(&mut self, via: MachineId, steps: impl IntoIterator<Item = Step>) -> CallId {
        self.run_for(SECOND / 200);
        self.submit(via, 0, Request::of(steps), 60 * SECOND)
    }

    pub fn finish(&mut self, call: CallId) {
        self.step_until(WAIT_LIMIT, |stage| stage.outcome(call).is_some());
    }

    pub fn ask(&mut self, via: MachineId, request: Request) -> Option<Response> {
        match self.call(via, request, TIMEOUT) {
            torc_checker::Outcome::Answered(response) => Some(response),
            _ => None,
        }
    }

    pub fn put(&mut self, via: MachineId, key: &str) {
        let step = self.write(key);
        self.ask(via, Request::of([step]));
    }

    /// Begins a transaction that puts each of `keys`.
    pub fn begin_puts<const N: usize>(&mut self, via: MachineId, keys: [&str; N]) -> CallId {
        let writes = keys.map(|key| self.write(key));
        self.begin(via, writes)
    }

    pub fn get(&mut self, via: MachineId, key: &str) {
        self.ask(via, Request::of([get(key)]));
    }

    pub fn delete(&mut self, via: MachineId, key: &str) {
        self.ask(via, Request::of([Step::Delete(Span::key(key))]));
    }

    /// Has readers meet writers at the `z` end, so that this node takes stamps for its next writes there.
    pub fn heat_up_z(&mut self, via: MachineId) {
        for _ in 0..4 {
            self.put(via, "z0");
            self.ask(via, Request::of([scan_z()]));
        }
    }

    /// Restarts a spare with a clock that runs ahead of the others.
    pub fn set_clock_ahead(&mut self, spare: MachineId, by: Duration) {
        self.crash(spare);
        self.start_ahead(spare, by);
        self.run_for(2 * SECOND);
        self.get(spare, "warm");
    }

    pub fn hold(&mut self, picks: impl Fn(&Envelope) -> bool + 'static) -> Rc<Rule> {
        self.enact(Fate::Hold, picks)
    }

    /// Delivers what it picks, and again when it is lifted.
    pub fn echo(&mut self, picks: impl Fn(&Envelope) -> bool + 'static) -> Rc<Rule> {
        self.enact(Fate::Echo, picks)
    }

    pub fn lose(&mut self, picks: impl Fn(&Envelope) -> bool + 'static) -> Rc<Rule> {
        self.enact(Fate::Drop, picks)
    }

    /// Cuts the links between `side` and all other nodes.
    pub fn cut_off<const N: usize>(&mut self, side: [MachineId; N]) -> Rc<Rule> {
        self.lose(move |packet| side.contains(&packet.from) != side.contains(&packet.to))
    }

    /// Runs `scene`, and lets its last packets arrive, while `absent` is cut off.
    pub fn without(&mut self, absent: MachineId, scene: impl FnOnce(&mut Self)) {
        let cut = self.cut_off([absent]);
        scene(self);
        self.run_for(SECOND / 4);
        self.lift(cut);
    }

    /// A planted bug may skip a step. Otherwise a rule that catches nothing means that the story is out of date.
    #[track_caller]
    pub fn await_catch(&mut self, rule: &Rule) {
        let has_caught = self.step_until(WAIT_LIMIT, |_| rule.has_caught.get());
        assert!(has_caught || self.has_bug, "the story has missed its cue");
    }

    /// Ends a rule, and sends on what it has held.
    pub fn lift(&mut self, rule: Rc<Rule>) {
        self.end(&rule);
        self.release(&rule.picks);
    }

    /// What the rule has held stays so until it is lifted.
    pub fn end(&mut self, rule: &Rc<Rule>) {
        self.rules.borrow_mut().retain(|other| !Rc::ptr_eq(other, rule));
    }

    fn enact(&mut self, fate: Fate, picks: impl Fn(&Envelope) -> bool + 'static) -> Rc<Rule> {
        let rule = Rc::new(Rule { fate, picks: Box::new(picks), has_caught: Cell::new(false) });
        self.rules.borrow_mut().push(rule.clone());
        rule
    }
}

impl Deref for Stage {
    type Target = Scenario;

    fn deref(&self) -> &Scenario {
        &self.ring
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut Scenario {
        &mut self.ring
    }
}
