//! Collects everything that must happen before something else, and demands that it never leads in a circle.

use std::collections::HashMap;

use super::graph::{Graph, Node};
use super::timeline::{Culprit, Timelines};
use super::view::{Dependency, Tense};
use super::{Op, Verdict, found};
use crate::history::Operation;
use crate::violation::Anomaly;

pub fn check(history: &[Operation], timelines: &Timelines, dependencies: &[Dependency]) -> Verdict {
    let order = Order::new(history, timelines, dependencies);
    let graph = Graph::new(order.events.len() + order.by_end.len(), |edge| {
        order.conflicts(|from, to, _| edge(from, to));
        order.real_time(edge);
    });
    graph.short_cycle(|node| node < order.events.len()).map_or(Ok(()), |cycle| order.explain(&cycle))
}

/// Why one event comes before another.
#[derive(Clone, Copy)]
enum Conflict<'a> {
    Overwritten { timeline: usize },
    SeenBy(&'a Dependency),
    MissedBy(&'a Dependency),
}

/// The graph's nodes are the events, and after them a chain with one link for each answer's arrival.
struct Order<'a, 'h> {
    history: &'h [Operation],
    timelines: &'a Timelines<'h>,
    dependencies: &'a [Dependency],
    /// The operation behind each event: first all operations, then the deletes that have several suspects.
    events: Vec<Op>,
    /// The event that made a version vanish, by timeline and version.
    vanishings: HashMap<(usize, usize), Node>,
    /// The answered operations.
    by_end: Vec<Op>,
}

impl<'a, 'h> Order<'a, 'h> {
    fn new(history: &'h [Operation], timelines: &'a Timelines<'h>, dependencies: &'a [Dependency]) -> Self {
        let mut events: Vec<_> = (0..history.len()).collect();
        let mut vanishings = HashMap::new();
        for (key, timeline) in timelines.iter().enumerate() {
            for (index, version) in timeline.versions.iter().enumerate() {
                let Some(Culprit { op, is_certain }) =
                    version.vanished.and_then(|vanishing| vanishing.culprit)
                else {
                    continue;
                };
                vanishings.insert((key, index), if is_certain { op } else { events.len() });
                events.extend((!is_certain).then_some(op));
            }
        }
        let mut by_end: Vec<_> = (0..history.len()).filter(|op| history[*op].response().is_some()).collect();
        by_end.sort_by_key(|op| history[*op].ended);
        Self { history, timelines, dependencies, events, vanishings, by_end }
    }

    /// Links each answer to every event that began later, through the chain: that takes only linear space.
    fn real_time(&self, edge: &mut dyn FnMut(Node, Node)) {
        let link = |rank| self.events.len() + rank;
        for (rank, &op) in self.by_end.iter().enumerate() {
            edge(op, link(rank));
            if rank > 0 {
                edge(link(rank - 1), link(rank));
            }
        }
        for (event, &op) in self.events.iter().enumerate() {
            let ended =
                self.by_end.partition_point(|other| self.history[*other].ended < self.history[op].began);
            if ended > 0 {
                edge(link(ended - 1), event);
            }
        }
    }

    fn conflicts(&self, mut report: impl FnMut(Node, Node, Conflict<'a>)) {
        let mut edge = |from: Option<Node>, to: Option<Node>, conflict| match from.zip(to) {
            Some((from, to)) if from != to => report(from, to, conflict),
            _ => {}
        };
        for (timeline, writes) in self.timelines.iter().enumerate() {
            for index in 0..writes.versions.len() {
                let (writer, next) = (self.writer(timeline, index), self.writer(timeline, index + 1));
                let vanishing = self.vanishing(timeline, index);
                edge(writer, vanishing.or(next), Conflict::Overwritten { timeline });
                edge(vanishing, next, Conflict::Overwritten { timeline });
            }
        }
        for dependency in self.dependencies {
            let (timeline, first, last) =
                (dependency.timeline, *dependency.versions.start(), *dependency.versions.end());
            let vanishing = |found_present| {
                self.vanishing(timeline, last).filter(|_| dependency.found_present == Some(found_present))
            };
            let seen = vanishing(false).or(self.writer(timeline, first));
            let missed = vanishing(true).or(self.writer(timeline, last + 1));
            let reader = match dependency.tense {
                Tense::Present | Tense::Past => dependency.op,
                Tense::AsOf(first_page) => first_page,
            };
            edge(seen, Some(reader), Conflict::SeenBy(dependency));
            if !matches!(dependency.tense, Tense::Past) {
                edge(Some(reader), missed, Conflict::MissedBy(dependency));
            }
        }
    }

    fn writer(&self, timeline: usize, index: usize) -> Option<Node> {
        self.timelines[timeline].versions.get(index)?.writer()
    }

    fn vanishing(&self, timeline: usize, index: usize) -> Option<Node> {
        self.timelines[timeline].versions[index]
            .vanished
            .and_then(|_| self.vanishings.get(&(timeline, index)).copied())
    }

    fn explain(&self, cycle: &[Node]) -> Verdict {
        let steps: Vec<_> = cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1)).collect();
        let mut conflicts: HashMap<_, _> = steps.iter().map(|step| (*step, None)).collect();
        self.conflicts(|from, to, conflict| {
            conflicts.entry((from, to)).and_modify(|known| *known = known.or(Some(conflict)));
        });
        let mut operations: Vec<_> = cycle.iter().map(|event| self.events[*event]).collect();
        let mut explanation = "each of these must come before the next".to_owned();
        for step @ (from, to) in steps {
            let (from, to) = (self.name(from), self.name(to));
            let mut key_of = |dependency: &Dependency| {
                operations.push(dependency.op);
                let key = self.timelines[dependency.timeline].key;
                match dependency.tense {
                    Tense::AsOf(_) => format!("{key} (on its later page #{})", dependency.op),
                    Tense::Present | Tense::Past => key.to_owned(),
                }
            };
            let reason = match conflicts[&step] {
                Some(Conflict::Overwritten { timeline }) => {
                    format!("{to} overwrote its {}", self.timelines[timeline].key)
                }
                Some(Conflict::SeenBy(dependency)) => format!("{to} saw its write of {}", key_of(dependency)),
                Some(Conflict::MissedBy(dependency)) => {
                    format!("it did not see {to} write {}", key_of(dependency))
                }
                None => format!("it ended before {to} began"),
            };
            explanation += &format!("\n  {from} before {to}: {reason}");
        }
        found(Anomaly::Cycle, operations, explanation)
    }

    fn name(&self, event: Node) -> String {
        let op = self.events[event];
        if event == op { format!("#{op}") } else { format!("(#{op} or a later delete)") }
    }
}
