# Lanes for a load, and an endpoint that dies

## The problem

[On 400 machines](whole-site-on-three-cores.md#the-load), each loader took its segments in a fixed order, so all its pieces in flight ended up waiting for its slowest group. Imports and restores took their sixteen lanes in turn, which comes to the same.
The benchmark also waited a piece's whole deadline of two minutes for an endpoint that had vanished. The commands waited 20 s.

## What was changed

- **Lanes.** A free worker takes the next piece from the lane that has the fewest under way, and among equals from the one that is furthest behind. The benchmark has a lane for each segment. A file of JSON lines and a backup's folder have up to sixteen, each of which may span several segments. A backup in one file, a pipe and an etcd have one, so they gain nothing from this.
- **The commands call the node that has the fewest of their calls.** In plain turns, a slow node coordinates as many pieces as any other, and sends each of them five times.
- **Silence.** A piece that has taken two seconds has its endpoint asked for a sign of life, over a new connection. The endpoint is given up once others have answered three times, a second apart, while it has not. That takes five seconds, and longer on a link with a queue. A later death is noticed up to eight seconds later still, since the questions get rarer.

A fixed limit for each segment was not built, since it would leave workers idle when few segments are left. The commands' small calls still wait ten seconds for a silent node, once.

## Measurements

Twelve processes shared five cores of a machine with a load average of 30 to 60, without limits on links. One node was stopped for 400 ms in every 450. The times run from the first key to the end, and old and new ran alternately.

| | before | after |
|---|--:|--:|
| an import of 240 MB | 37.5, 40.3 and 20.8 s | 28.5, 35.3 and 18.5 s |
| the benchmark's load of 9,000 articles, with ten pieces in flight | 56.8 and 27.6 s | 41.7 and 35.3 s |

**The runs vary more than the builds do, so no gain in time is shown.** The import was faster in each pair, and the benchmark in one of two. The parts were not measured apart.

Little could be expected. A node that is always slow has to take its own bytes in any order, and so it sets the end. In a ring of twelve it is also in five groups of twelve. Lanes let the other segments end sooner, and should shorten a load whose slow machines change. That was not measured.

The tests in `crates/torc/tests/copy/slow_and_dead.rs` show the behaviour. With the pieces of two segments held back, an import loads the other ten. The benchmark ends although an endpoint vanishes with a piece. With the old binary both ran into their limit of two minutes.

## What is left

- Only fewer seats for a slow machine would move the end of a load.
- A loader that was given one endpoint has nowhere to go, and the benchmark does not look for others.
