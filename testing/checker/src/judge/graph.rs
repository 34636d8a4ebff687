//! Finds a short cycle in a directed graph, without recursion: paths can be millions of nodes long.

use std::collections::VecDeque;

pub type Node = usize;

/// Searching from every node of a long cycle would take quadratic time.
const MAX_SEARCHES: usize = 32;

pub struct Graph {
    /// The successors of node `n` are `successors[starts[n]..starts[n + 1]]`.
    starts: Vec<usize>,
    successors: Vec<Node>,
}

impl Graph {
    /// `edges` is called twice, and must report the same edges both times.
    pub fn new(nodes: usize, edges: impl Fn(&mut dyn FnMut(Node, Node))) -> Self {
        let mut starts = vec![0; nodes + 1];
        edges(&mut |from, _| starts[from] += 1);
        for node in 0..nodes {
            starts[node + 1] += starts[node];
        }
        let mut successors = vec![0; starts[nodes]];
        edges(&mut |from, to| {
            starts[from] -= 1;
            successors[starts[from]] = to;
        });
        Self { starts, successors }
    }

    /// The nodes that `count` on a cycle, which is the shortest through any of them. Every cycle must have some.
    pub fn short_cycle(&self, counts: impl Fn(Node) -> bool) -> Option<Vec<Node>> {
        let mut best: Vec<_> = self.any_cycle()?.into_iter().filter(|node| counts(*node)).collect();
        let mut searched = Vec::new();
        while let Some(&origin) =
            best.iter().find(|node| searched.len() < MAX_SEARCHES && !searched.contains(*node))
        {
            searched.push(origin);
            best = self
                .shortest_cycle_through(origin, &counts)
                .filter(|cycle| cycle.len() < best.len())
                .unwrap_or(best);
        }
        Some(best)
    }

    fn successors(&self, node: Node) -> &[Node] {
        &self.successors[self.starts[node]..self.starts[node + 1]]
    }

    fn any_cycle(&self) -> Option<Vec<Node>> {
        #[derive(Clone, Copy)]
        enum Mark {
            New,
            OnPath,
            Done,
        }
        let mut marks = vec![Mark::New; self.starts.len() - 1];
        let mut roots = 0..marks.len();
        let mut path: Vec<(Node, std::slice::Iter<Node>)> = Vec::new();
        loop {
            let next = match path.last_mut() {
                Some((_, successors)) => successors.next().copied(),
                None => Some(roots.next()?),
            };
            match next.map(|node| (node, marks[node])) {
                Some((node, Mark::New)) => {
                    marks[node] = Mark::OnPath;
                    path.push((node, self.successors(node).iter()));
                }
                Some((node, Mark::OnPath)) => {
                    return Some(
                        path.iter().map(|(step, _)| *step).skip_while(|step| *step != node).collect(),
                    );
                }
                Some((_, Mark::Done)) => {}
                None => marks[path.pop()?.0] = Mark::Done,
            }
        }
    }

    /// A breadth-first search in which the nodes that do not count cost nothing.
    fn shortest_cycle_through(&self, origin: Node, counts: impl Fn(Node) -> bool) -> Option<Vec<Node>> {
        let mut parents = vec![None; self.starts.len() - 1];
        let mut frontier = VecDeque::from([origin]);
        while let Some(node) = frontier.pop_front() {
            for &next in self.successors(node) {
                if next == origin {
                    let backwards = std::iter::successors(Some(node), |step| parents[*step]);
                    let mut cycle: Vec<_> = backwards.filter(|step| counts(*step)).collect();
                    cycle.reverse();
                    return Some(cycle);
                }
                if parents[next].is_none() {
                    parents[next] = Some(node);
                    if counts(next) { frontier.push_back(next) } else { frontier.push_front(next) }
                }
            }
        }
        None
    }
}
