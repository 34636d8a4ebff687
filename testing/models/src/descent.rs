//! Two lines of views that meet, as in the protocol's `wire/rivalry.rs`, `replica/rivals.rs`, `replica/pedigrees.rs` and
//! `maintenance/descent.rs`.
//!
//! Each view has three of four nodes, and names only its parent. A second line begins when a disk is rolled back, which nobody
//! can notice. A choice is one step, in which its majority adopts
//! the view. To stop serving only takes steps away, so no node does. A halt takes a node that is certain of a rival, so that is what counts as an alarm.
//! A run that is brought back with its memory, and goes on without a restart, is left to [`crate::waking`].

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const NODES: u8 = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Descent {
    /// How many views there are in all.
    #[arg(long, default_value_t = 4)]
    pub views: u8,
    /// How many disks are rolled back to the first view.
    #[arg(long, default_value_t = 1)]
    pub rollbacks: u8,
    // This switch and the one below it are explained in lib.rs.
    /// Whether each view is like a merged one, whose parents prove no other view a rival. Doubt then takes one view fewer.
    #[arg(long)]
    pub merges: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A member gives way unless a view contradicts its own.
    DoubtGivesWay,
    PedigreeListsEpochs,
    /// A member gives way once a majority has left its view, for whichever line.
    FormerGroupVouches,
    PartOfPedigreeDenies,
    WholeAfterAGap,
    WriteReachesEveryView,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct View {
    parent: Option<u8>,
    epoch: u8,
    /// The one node that is no member.
    outsider: u8,
    /// What no node can see: whether this line has the write.
    has_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    view: u8,
    pedigree: Set,
    is_whole: bool,
    /// It knows that ancestors may be missing which no member has.
    has_gap: bool,
    has_write: bool,
    /// It has restarted, and serves nothing until it has helped to choose a view.
    is_unseated: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ring {
    views: Vec<View>,
    nodes: [Node; NODES as usize],
    rollbacks: u8,
    is_written: bool,
    has_lost_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// These two members choose their next view.
    Choose {
        by: [u8; 2],
        outsider: u8,
    },
    Write {
        by: [u8; 2],
    },
    RollBack(u8),
    /// The node meets a view.
    Show {
        node: u8,
        view: u8,
    },
    /// It asks a member whether that one's view descends from its own.
    Ask {
        node: u8,
        member: u8,
    },
    FetchPedigree {
        node: u8,
        from: u8,
    },
    /// Every other member has answered with a part.
    StopFetching(u8),
}

impl Ring {
    fn node(&self, node: u8) -> Node {
        self.nodes[usize::from(node)]
    }

    fn view(&self, view: u8) -> View {
        self.views[usize::from(view)]
    }

    fn is_member(&self, node: u8) -> bool {
        self.view(self.node(node).view).outsider != node
    }

    /// The view of which these two are a majority.
    fn view_of(&self, pair: [u8; 2]) -> Option<u8> {
        let [one, other] = pair.map(|node| self.is_member(node).then_some(self.node(node).view));
        one.filter(|_| one == other)
    }

    fn ancestors(&self, view: u8) -> impl Iterator<Item = u8> {
        std::iter::successors(self.view(view).parent, |&view| self.view(view).parent)
    }

    fn has_one_line(&self) -> bool {
        (1..).zip(&self.views[1..]).all(|(index, view)| view.parent == Some(index - 1))
    }
}

impl Descent {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn contradicts(&self, ring: &Ring, later: u8, earlier: u8) -> bool {
        let (view, epoch) = (ring.view(later), ring.view(earlier).epoch);
        let skips = |parent| parent != earlier && ring.view(parent).epoch <= epoch && !self.merges;
        later != earlier && (view.epoch == epoch || view.epoch > epoch && view.parent.is_some_and(skips))
    }

    fn append(&self, ring: &mut Ring, view: View, by: &[u8]) -> Option<()> {
        let index = ring.views.len() as u8;
        demand(index < self.views)?;
        ring.views.push(view);
        for &node in by {
            self.adopt(ring, node, index, true);
            ring.nodes[usize::from(node)].is_unseated = false;
        }
        Some(())
    }

    fn successor(ring: &Ring, parent: u8) -> View {
        let view = ring.view(parent);
        View { parent: Some(parent), epoch: view.epoch + 1, ..view }
    }

    /// What the member's pedigree says of `earlier`, if it says anything.
    fn answer(&self, ring: &Ring, member: u8, earlier: u8) -> Option<bool> {
        let Node { view, pedigree, is_whole, has_gap, .. } = ring.node(member);
        let is_whole = is_whole && !has_gap;
        let epoch = ring.view(earlier).epoch;
        demand(ring.is_member(member) && ring.view(view).epoch > epoch)?;
        let has_same_epoch = |other| self.has(Flaw::PedigreeListsEpochs) && ring.view(other).epoch == epoch;
        let is_listed = pedigree.iter().any(|other| other == earlier || has_same_epoch(other));
        (is_listed || is_whole || self.has(Flaw::PartOfPedigreeDenies)).then_some(is_listed)
    }

    /// Adopts `later` if the rules allow it.
    fn meet(&self, ring: &mut Ring, node: u8, later: u8, is_listed: bool) -> Option<()> {
        let (own, view) = (ring.node(node), ring.view(later));
        let epoch = ring.view(own.view).epoch;
        demand(view.epoch > epoch)?;
        let has_left = |other: &u8| {
            *other != ring.view(own.view).outsider && ring.view(ring.node(*other).view).epoch > epoch
        };
        let is_presumed = self.has(Flaw::DoubtGivesWay)
            || self.has(Flaw::FormerGroupVouches) && (0..NODES).filter(has_left).count() >= 2;
        let descends = view.parent == Some(own.view) || is_listed || is_presumed;
        let is_foreign = !descends || self.contradicts(ring, later, own.view);
        demand(!is_foreign || !ring.is_member(node))?;
        ring.has_lost_copy |= own.has_write && !view.has_write && ring.is_member(node);
        self.adopt(ring, node, later, !is_foreign);
        Some(())
    }

    fn adopt(&self, ring: &mut Ring, node: u8, later: u8, descends: bool) {
        let (own, view) = (ring.node(node), ring.view(later));
        let mut next = Node { view: later, is_unseated: own.is_unseated, ..Node::default() };
        // It goes on as a voter, or catches up at once.
        next.has_write = view.has_write && view.outsider != node;
        if view.outsider != node {
            next.pedigree = own.pedigree.iter().filter(|_| descends).chain(view.parent).collect();
            next.has_gap = own.has_gap && descends;
            next.is_whole = own.is_whole && (view.parent == Some(own.view) || self.has(Flaw::WholeAfterAGap));
        }
        ring.nodes[usize::from(node)] = next;
    }

    fn write(&self, ring: &mut Ring, by: [u8; 2]) -> Option<()> {
        let view = ring.view_of(by)?;
        demand(!ring.is_written && by.iter().all(|&node| !ring.node(node).is_unseated))?;
        ring.is_written = true;
        ring.views[usize::from(view)].has_write = true;
        for node in (0..NODES).filter(|&node| node != ring.views[usize::from(view)].outsider) {
            let member = &mut ring.nodes[usize::from(node)];
            member.has_write |= member.view == view || self.has(Flaw::WriteReachesEveryView);
        }
        Some(())
    }

    /// Whether some member is certain that some view is a rival of its own.
    fn is_alarmed(&self, ring: &Ring) -> bool {
        (0..NODES).filter(|&node| ring.is_member(node)).any(|node| {
            let own = ring.node(node).view;
            (0..ring.views.len() as u8)
                .any(|view| self.contradicts(ring, view, own) || self.contradicts(ring, own, view))
                || (0..NODES).any(|member| self.answer(ring, member, own) == Some(false))
        })
    }
}

impl Model for Descent {
    type State = Ring;
    type Action = Step;

    fn init_states(&self) -> Vec<Ring> {
        let nodes = [true, true, true, false].map(|is_whole| Node { is_whole, ..Node::default() });
        vec![Ring { views: vec![View { outsider: 3, ..View::default() }], nodes, ..Ring::default() }]
    }

    fn actions(&self, ring: &Ring, actions: &mut Vec<Step>) {
        use Step::*;
        for node in 0..NODES {
            actions.extend([RollBack(node), StopFetching(node)]);
            actions.extend((0..ring.views.len() as u8).map(|view| Show { node, view }));
            for other in (0..NODES).filter(|&other| other != node) {
                actions.extend([Ask { node, member: other }, FetchPedigree { node, from: other }]);
            }
            for by in (0..node).map(|other| [other, node]) {
                actions.push(Write { by });
                for outsider in (0..NODES).filter(|outsider| !by.contains(outsider)) {
                    actions.push(Choose { by, outsider });
                }
            }
        }
    }

    fn next_state(&self, state: &Ring, step: Step) -> Option<Ring> {
        let mut next = state.clone();
        let ring = &mut next;
        match step {
            Step::Choose { by, outsider } => {
                let view = View { outsider, ..Self::successor(ring, ring.view_of(by)?) };
                self.append(ring, view, &by)?;
            }
            Step::Write { by } => self.write(ring, by)?,
            Step::RollBack(node) => {
                // The first members are all alike.
                demand(ring.rollbacks < self.rollbacks && node <= ring.rollbacks)?;
                ring.rollbacks += 1;
                ring.nodes[usize::from(node)] = Node { is_whole: true, is_unseated: true, ..Node::default() };
            }
            Step::Show { node, view } => self.meet(ring, node, view, false)?,
            Step::Ask { node, member } => {
                demand(ring.is_member(node) && self.answer(ring, member, ring.node(node).view)?)?;
                self.meet(ring, node, ring.node(member).view, true)?;
            }
            Step::FetchPedigree { node, from } => {
                let (own, theirs) = (ring.node(node), ring.node(from));
                demand(own.view == theirs.view && ring.is_member(node) && !own.is_whole)?;
                let pedigree = own.pedigree.union(theirs.pedigree);
                ring.nodes[usize::from(node)] = Node {
                    pedigree,
                    is_whole: theirs.is_whole,
                    has_gap: own.has_gap || theirs.has_gap,
                    ..own
                };
            }
            Step::StopFetching(node) => {
                let own = ring.node(node);
                let members = (0..NODES).filter(|&other| other != ring.view(own.view).outsider);
                let adds_nothing = |it: Node| {
                    it.view == own.view && !it.is_whole && own.pedigree.union(it.pedigree) == own.pedigree
                };
                demand(ring.is_member(node) && members.map(|other| ring.node(other)).all(adds_nothing))?;
                ring.nodes[usize::from(node)].has_gap = true;
                ring.nodes[usize::from(node)].is_whole = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no member gives up an acknowledged write for a line without it",
                |_, ring: &Ring| !ring.has_lost_copy,
            ),
            Property::always("no copy has a write of another line", |_, ring: &Ring| {
                ring.nodes.iter().all(|node| !node.has_write || ring.view(node.view).has_write)
            }),
            Property::always("a pedigree lists only ancestors", |_, ring: &Ring| {
                let is_true = |node: &Node| {
                    node.pedigree.iter().all(|it| ring.ancestors(node.view).any(|other| other == it))
                };
                ring.nodes.iter().all(is_true)
            }),
            Property::always("one line raises no alarm", |model: &Self, ring: &Ring| {
                !ring.has_one_line() || !model.is_alarmed(ring)
            }),
            Property::sometimes("two lines raise an alarm", |model: &Self, ring: &Ring| {
                model.is_alarmed(ring)
            }),
            Property::sometimes(
                "a node that was not there vouches for the first view",
                |model: &Self, ring: &Ring| {
                    ring.view(ring.node(3).view).epoch > 2 && model.answer(ring, 3, 0) == Some(true)
                },
            ),
        ]
    }
}
