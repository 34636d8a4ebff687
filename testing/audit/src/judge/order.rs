//! Strict serializability. Revisions order only the runs that share a key, so real time has to be checked on a graph.

use std::collections::{BTreeMap, VecDeque};

use super::Verdict;
use super::answers::footprint;
use super::runs::Run;
use super::timeline::Timeline;

/// For each vertex, those that must come before it. The first vertices are the runs.
struct Graph(Vec<Vec<usize>>);

pub fn check(runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    let mut graph = Graph(vec![Vec::new(); runs.len()]);
    graph.add_dependencies(runs, timeline);
    graph.add_real_time(runs);
    if runs.is_empty() {
        return;
    }
    let cycle = graph.cycle();
    let calls = Vec::from_iter(cycle.iter().filter_map(|vertex| Some(runs.get(*vertex)?.call)));
    let at = calls.iter().map(|call| call.ended).max().unwrap_or_default();
    verdict.check(&[3], at, cycle.is_empty(), || {
        let calls = Vec::from_iter(calls.iter().take(8).map(ToString::to_string));
        format!(
            "each of these must come before the next, and the last before the first:\n{}",
            calls.join("\n")
        )
    });
}

impl Graph {
    fn add_vertex(&mut self) -> usize {
        self.0.push(Vec::new());
        self.0.len() - 1
    }

    fn add_edge(&mut self, earlier: usize, later: usize) {
        if earlier != later {
            self.0[later].push(earlier);
        }
    }

    /// Each run comes after the changes that it saw, and before those that it did not see.
    fn add_dependencies(&mut self, runs: &[Run], timeline: &Timeline) {
        let mut writers = BTreeMap::new();
        for (key, changes) in &timeline.keys {
            let chain = changes.iter().map(|(at, it)| (*at, it.writer.unwrap_or_else(|| self.add_vertex())));
            let chain = Vec::from_iter(chain);
            chain.windows(2).for_each(|pair| self.add_edge(pair[0].1, pair[1].1));
            writers.insert(key.as_str(), chain);
        }
        for (index, run) in runs.iter().enumerate().filter(|(_, run)| !run.reads_the_past()) {
            let Some(view) = run.view() else { continue };
            for span in footprint(run) {
                for (_, chain) in writers.range::<str, _>(span.bounds()) {
                    let (seen, unseen) = chain.split_at(chain.partition_point(|(at, _)| *at <= view));
                    seen.last().into_iter().for_each(|(_, writer)| self.add_edge(*writer, index));
                    unseen.first().into_iter().for_each(|(_, writer)| self.add_edge(index, *writer));
                }
            }
        }
    }

    /// A chain of instants, one for each answer, keeps the number of edges linear.
    fn add_real_time(&mut self, runs: &[Run]) {
        let answered = runs.iter().enumerate().filter(|(_, run)| run.reply().is_some());
        let mut ends = Vec::from_iter(answered.map(|(index, run)| (run.call.ended, index)));
        ends.sort_unstable();
        let first_instant = self.0.len();
        for (_, run) in &ends {
            let instant = self.add_vertex();
            self.add_edge(*run, instant);
            self.add_edge(first_instant.max(instant - 1), instant);
        }
        for (index, run) in runs.iter().enumerate() {
            if let Some(last) = ends.partition_point(|(ended, _)| *ended < run.began).checked_sub(1) {
                self.add_edge(first_instant + last, index);
            }
        }
    }

    /// A short cycle in the direction of time, or nothing.
    fn cycle(&self) -> Vec<usize> {
        let Some(start) = self.vertex_on_cycle() else { return Vec::new() };
        let mut successors = BTreeMap::new();
        let mut queue = VecDeque::from([start]);
        while let Some(later) = queue.pop_front().filter(|_| !successors.contains_key(&start)) {
            for &earlier in &self.0[later] {
                successors.entry(earlier).or_insert_with(|| {
                    queue.push_back(earlier);
                    later
                });
            }
        }
        std::iter::successors(Some(start), |vertex| Some(successors[vertex]).filter(|it| *it != start))
            .collect()
    }

    fn vertex_on_cycle(&self) -> Option<usize> {
        let (mut is_entered, mut is_left) = (vec![false; self.0.len()], vec![false; self.0.len()]);
        for root in 0..self.0.len() {
            let mut path = vec![(root, self.0[root].iter())];
            while let Some((vertex, edges)) = path.last_mut() {
                is_entered[*vertex] = true;
                match edges.find(|next| !is_left[**next]) {
                    Some(&next) if is_entered[next] => return Some(next),
                    Some(&next) => path.push((next, self.0[next].iter())),
                    None => {
                        is_left[*vertex] = true;
                        path.pop();
                    }
                }
            }
        }
        None
    }
}
