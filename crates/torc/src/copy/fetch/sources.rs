//! Chooses the node from which each range is read. All that it knows is a hint, since any node gives right pages.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, select_ok};
use tokio::time::{Instant, timeout};
use torc_protocol::keys::Key;
use torc_protocol::reserved::escape;
use torc_topology::{ReplicaStatus, Topology};

use super::connection::Connection;
use crate::caller::Caller;

/// A stream spends most of its time waiting for the other replicas, so it takes a few to fill a link.
const STREAMS_PER_REPLICA: usize = 3;
/// An endpoint may be the only way in, as a gateway or a tunnel is.
const STREAMS_PER_ENDPOINT: usize = 8;
/// A source is slow if another is this many times as fast.
const FAR_FASTER: f64 = 3.0;
const AVOIDED_FOR: Duration = Duration::from_secs(30);
/// Any site that takes longer to answer is taken to be this far.
const FARTHEST: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Good,
    Slow,
    Failed,
}

#[derive(Default)]
struct Source {
    address: String,
    distance: Cell<Duration>,
    streams: Cell<usize>,
    /// Of one stream, in bytes a second.
    speed: Cell<Option<f64>>,
    setback: Cell<Option<(Standing, Instant)>>,
    connections: RefCell<Vec<Connection>>,
}

impl Source {
    fn standing(&self) -> Standing {
        self.setback.get().filter(|(_, at)| at.elapsed() < AVOIDED_FOR).map_or(Standing::Good, |(it, _)| it)
    }
}

/// The right to one stream from a source.
pub struct Slot(Rc<Source>);

impl Slot {
    fn of(source: Rc<Source>) -> Self {
        source.streams.set(source.streams.get() + 1);
        Self(source)
    }

    /// For one query to a node of which nothing is remembered.
    pub fn at(address: &str) -> Self {
        Self::of(Rc::new(Source { address: address.to_owned(), ..Source::default() }))
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    pub fn take_connection(&self) -> Option<Connection> {
        self.0.connections.borrow_mut().pop()
    }

    pub fn keep_connection(&self, connection: Connection) {
        self.0.connections.borrow_mut().push(connection);
    }

    pub fn has_failed(&self, failure: &anyhow::Error) {
        if self.0.standing() != Standing::Failed {
            eprintln!("Going on without {} for now: {}", self.0.address, failure.root_cause());
        }
        self.0.setback.set(Some((Standing::Failed, Instant::now())));
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.streams.set(self.0.streams.get() - 1);
    }
}

#[derive(Default)]
pub struct Sources(RefCell<Known>);

#[derive(Default)]
struct Known {
    by_address: BTreeMap<String, Rc<Source>>,
    /// The full replicas whose client ports are in reach, by the stored key with which their segment begins.
    replicas: BTreeMap<Key, Vec<Rc<Source>>>,
    endpoints: Vec<Rc<Source>>,
}

impl Known {
    fn add(&mut self, earlier: &Self, address: String, distance: Duration) -> Rc<Source> {
        let source = |address: &String| {
            let new = || Rc::new(Source { address: address.clone(), ..Source::default() });
            earlier.by_address.get(address).cloned().unwrap_or_else(new)
        };
        let source = self.by_address.entry(address).or_insert_with_key(source);
        source.distance.set(distance);
        source.clone()
    }

    fn replicas_of(&self, key: &[u8]) -> &[Rc<Source>] {
        self.replicas.range(..=escape(key)).next_back().map_or(&[], |(_, replicas)| replicas)
    }
}

impl Sources {
    pub async fn learn(&self, caller: &Caller, topology: Option<&Topology>, endpoints: &[String]) {
        let mut known = Known::default();
        if let Some(topology) = topology {
            let distances = measure_distances(caller, topology).await;
            for segment in &topology.segments {
                let addresses =
                    segment.with(ReplicaStatus::Voting).filter_map(|member| Some(member.client?.to_string()));
                let add = |address| {
                    distances.get(&address).map(|&distance| known.add(&self.0.borrow(), address, distance))
                };
                let replicas = addresses.filter_map(add).collect();
                known.replicas.insert(segment.range.start.clone(), replicas);
            }
        }
        known.endpoints =
            endpoints.iter().map(|it| known.add(&self.0.borrow(), it.clone(), FARTHEST)).collect();
        self.0.replace(known);
    }

    /// Of the ranges that begin with these keys, the one that has the least busy and then the nearest source. It comes without
    /// a slot if all of its sources have failed. Nothing is chosen while all must wait.
    pub fn choose<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Option<(usize, Option<Slot>)> {
        let known = self.0.borrow();
        let cost = |source: &Source| (source.streams.get(), source.distance.get());
        let mut best: Option<(usize, &Rc<Source>)> = None;
        for (place, key) in keys.enumerate() {
            let replicas = known.replicas_of(key);
            let choices = [
                (replicas, Standing::Good, STREAMS_PER_REPLICA),
                (replicas, Standing::Slow, STREAMS_PER_REPLICA),
                (&known.endpoints, Standing::Good, STREAMS_PER_ENDPOINT),
            ];
            let mut choices = choices.into_iter();
            let Some((sources, standing, most)) =
                choices.find(|(all, standing, _)| all.iter().any(|it| it.standing() == *standing))
            else {
                return Some((place, None));
            };
            let free = sources.iter().filter(|it| it.standing() == standing && it.streams.get() < most);
            best = best
                .into_iter()
                .chain(free.map(|source| (place, source)))
                .min_by_key(|(_, source)| cost(source));
        }
        let (place, source) = best?;
        Some((place, Some(Slot::of(source.clone()))))
    }

    /// The address of any of the nearest, so that they share the work of a busy segment.
    pub fn near_replica(&self, key: &[u8]) -> Option<String> {
        let known = self.0.borrow();
        let good = known.replicas_of(key).iter().filter(|it| it.standing() == Standing::Good);
        good.min_by_key(|it| (it.distance.get(), fastrand::u32(..))).map(|it| it.address.clone())
    }

    pub fn slot_at(&self, address: &str) -> Slot {
        Slot::of(self.0.borrow().by_address[address].clone())
    }

    /// Closes the connections of the sources that have nothing to do, of which a large ring has hundreds.
    pub fn hang_up_on_idle(&self) {
        let known = self.0.borrow();
        known
            .by_address
            .values()
            .filter(|it| it.streams.get() == 0)
            .for_each(|it| drop(it.connections.take()));
    }

    /// Notes a stream's speed. If a replica of `key` that has room is likely to be far faster, its source is avoided for a while.
    pub fn is_outrun(&self, Slot(source): &Slot, speed: f64, key: &[u8]) -> bool {
        let known = self.0.borrow();
        source.speed.set(Some(speed));
        let speeds = Vec::from_iter(known.by_address.values().filter_map(|it| it.speed.get()));
        let usual = speeds.iter().sum::<f64>().max(1.0) / speeds.len() as f64;
        let is_better = |other: &Rc<Source>| {
            let has_room = other.standing() == Standing::Good && other.streams.get() < STREAMS_PER_REPLICA;
            has_room && other.speed.get().unwrap_or(usual) > FAR_FASTER * speed
        };
        let is_outrun = known.replicas_of(key).iter().any(is_better);
        if is_outrun {
            source.setback.set(Some((Standing::Slow, Instant::now())));
        }
        is_outrun
    }
}

/// For each node whose client port is in reach, how soon the first of a few nodes at its site answers.
async fn measure_distances(caller: &Caller, topology: &Topology) -> BTreeMap<String, Duration> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for node in
        topology.nodes.iter().filter(|it| !topology.relayed.contains(&it.peer.id) && !topology.is_cut_off(it))
    {
        sites.entry(&node.location.site).or_default().push(node.client_address.to_string());
    }
    let measure = async |nodes: Vec<String>| {
        let began = Instant::now();
        let calls = nodes.iter().take(3).map(|node| caller.0.get(node, "/version").boxed_local());
        let has_answered = timeout(FARTHEST, select_ok(calls)).await.is_ok_and(|answer| answer.is_ok());
        let distance = if has_answered { began.elapsed() } else { FARTHEST };
        nodes.into_iter().map(move |node| (node, distance))
    };
    join_all(sites.into_values().map(measure)).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    const KEY: Key = Key::from_static(b"key");

    /// The replicas are "near" and "far".
    fn sources() -> Sources {
        let (mut known, none) = (Known::default(), Known::default());
        let [far, near, gateway] = [("far", 60), ("near", 1), ("gateway", 0)]
            .map(|(name, millis)| known.add(&none, name.into(), Duration::from_millis(millis)));
        known.replicas.insert(Key::from_static(b""), vec![far, near]);
        known.endpoints = vec![gateway];
        Sources(known.into())
    }

    fn next(sources: &Sources) -> Option<Slot> {
        sources.choose([KEY].iter())?.1
    }

    #[tokio::test(start_paused = true)]
    async fn replicas_are_used_nearest_first_and_the_endpoint_only_while_they_fail() {
        let sources = sources();
        let slots = Vec::from_iter(iter::from_fn(|| next(&sources)));
        assert!(slots.iter().map(Slot::address).eq(["near", "far"].repeat(STREAMS_PER_REPLICA)));
        let fail = |slot: Slot| slot.has_failed(&anyhow::anyhow!("it is down"));
        slots.into_iter().for_each(fail);
        let last = next(&sources).unwrap();
        assert_eq!(last.address(), "gateway");
        fail(last);
        assert!(matches!(sources.choose([KEY].iter()), Some((0, None))));
        tokio::time::sleep(AVOIDED_FOR).await;
        assert_eq!(next(&sources).unwrap().address(), "near");
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_is_left_only_for_one_that_is_far_faster() {
        let sources = sources();
        let [near, far] = [(); 2].map(|()| next(&sources).unwrap());
        assert!(!sources.is_outrun(&near, 1e3, &KEY), "the command's own link may be the slow one");
        assert!(!sources.is_outrun(&far, 2e6, &KEY));
        assert!(!sources.is_outrun(&near, 1e6, &KEY));
        assert!(sources.is_outrun(&near, 1e5, &KEY));
        drop(near);
        assert_eq!(next(&sources).unwrap().address(), "far");
    }
}
