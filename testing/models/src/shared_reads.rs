//! Callers share reads of one key, and nodes keep its values by name, as in `read/page_queue.rs` and `io/hot_values.rs`.
//!
//! A majority's round is one step here, since the other models show that it takes effect at one instant. The key is put, deleted,
//! and set back by a recovery that loses its last write. Kept values outlive that, although a real node restarts. Every put
//! has a value of its own, zero stands for none, and a set of values is given by its bits.

use stateright::{Model, Property};

use crate::demand;

const CALLERS: usize = 2;
const NODES: usize = 2;
const PUTS: u8 = 2;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SharedReads {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A caller joins a batch that has been handed to its reader.
    JoinLate,
    /// A reader answers a new batch from its last round.
    ReuseRound,
    NameByKey,
    NameByGeneration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Version {
    value: u8,
    generation: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The callers for which it is reading.
    batch: [bool; CALLERS],
    /// What its last round found.
    found: Option<Version>,
    /// The value under each name.
    kept: [u8; PUTS as usize + 1],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    current: Version,
    previous: Version,
    puts: u8,
    /// For each caller, the values that the key has had since it came.
    allowed: [u8; CALLERS],
    nodes: [Node; NODES],
    has_wrong_answer: bool,
    has_shared_a_kept_value: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Put,
    Delete,
    LoseLastWrite,
    Come(usize),
    /// Hands all callers so far to this node, even if another is still reading for some of them.
    CloseBatch(usize),
    JoinLate(usize),
    Round(usize),
    DownloadFromReplica(usize),
    DownloadFromPeer(usize),
    Answer(usize),
}

impl SharedReads {
    fn name(&self, version: Version) -> usize {
        usize::from(match self.flaw {
            Some(Flaw::NameByKey) => version.value.min(1),
            Some(Flaw::NameByGeneration) => version.generation,
            _ => version.value,
        })
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let State { current, previous, puts, allowed, nodes, .. } = *state;
        let come = allowed.map(|values| values != 0);
        match action {
            Action::Put => {
                demand(puts < PUTS)?;
                state.puts += 1;
                state.write(Version { value: puts + 1, generation: current.generation + 1 });
            }
            Action::Delete => state.write(Version::default()),
            Action::LoseLastWrite => {
                state.write(previous);
                state.previous = previous;
            }
            Action::Come(caller) => state.allowed[caller] |= 1 << current.value,
            Action::CloseBatch(node) => {
                state.nodes[node].batch = come;
                state.nodes[node].found.take_if(|_| self.flaw != Some(Flaw::ReuseRound));
            }
            Action::JoinLate(node) => {
                demand(self.flaw == Some(Flaw::JoinLate))?;
                state.nodes[node].batch = come;
            }
            Action::Round(node) => _ = state.nodes[node].found.get_or_insert(current),
            Action::DownloadFromReplica(node) => state.nodes[node].kept[self.name(current)] = current.value,
            Action::DownloadFromPeer(node) => {
                let name = self.name(nodes[node].found?);
                state.nodes[node].kept[name] = nodes[(node + 1) % NODES].kept[name];
            }
            Action::Answer(node) => {
                let Node { batch, found, kept } = nodes[node];
                let value = kept[self.name(found?)];
                demand((value == 0) == (found?.value == 0))?;
                state.has_wrong_answer |=
                    (0..CALLERS).any(|caller| batch[caller] && allowed[caller] & 1 << value == 0);
                state.has_shared_a_kept_value |= value == PUTS && batch == [true; CALLERS];
            }
        }
        Some(())
    }
}

impl State {
    fn write(&mut self, version: Version) {
        self.previous = std::mem::replace(&mut self.current, version);
        self.allowed
            .iter_mut()
            .filter(|values| **values != 0)
            .for_each(|values| *values |= 1 << version.value);
    }
}

impl Model for SharedReads {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Put, Delete, LoseLastWrite]);
        actions.extend((0..CALLERS).map(Come));
        for node in 0..NODES {
            actions.extend(
                [CloseBatch, JoinLate, Round, DownloadFromReplica, DownloadFromPeer, Answer]
                    .map(|action| action(node)),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a caller gets a value that the key has had since it came",
                |_, state: &State| !state.has_wrong_answer,
            ),
            Property::sometimes("all callers share a kept value", |_, state: &State| {
                state.has_shared_a_kept_value
            }),
        ]
    }
}
