# Seeing the ring

## The problem

No node knows the whole ring, and a browser can reach only the node that served the page: the others are other origins,
behind certificates. So that node must gather the picture, and no number of watchers may hurt it or the ring.

## The options

| how the node gathers | messages for 1,000 nodes | a dead node costs |
|---|---|---|
| gossip the whole membership | always, watched or not | nothing |
| a broadcast tree along the Chord# pointers | 1,000 out, and each report is relayed about five times | its whole subtree, which then looks dead |
| a flood along the pointers | about 10,000 out, the same relays, and state on every node | the reports that it was relaying |
| **ask each node, following contacts** | 1,000 out, 1,000 back | only itself |

Those are counts on paper; only the last was built. The trees save connections and nothing else, since the same bytes
end at the same node. But a node that serves clients has those connections already, and the page matters most just when
nodes are dead.

## The choice

**Ask each node over the peer protocol, 128 at a time, only while somebody watches, and once for all watchers.** After a
survey comes a rest of 10 ms a report, and at least 2 s. Piecing together and drawing happen off the protocol's thread.

`torc status` runs the same code with another way to ask: it calls each client port itself. Scripts and `torc recover`
act on its answer, so it must be fresh, and must not depend on what one node can reach.

One run of 1,000 idle, empty nodes in plain text on loopback, on busy cores, at the node that was watched:

| | took | its CPU | it received |
|---|--:|--:|--:|
| nobody watches for 20 s | | 61 ms | 0.2 MB |
| the first survey, which opens 701 connections and takes 36 MB of memory | 0.35 s | 187 ms | 2.7 MB |
| a later one | 0.54 s | 70 ms | 2.7 MB |
| 50 watchers at once | | 87 ms | 2.7 MB |

With the rest of 10 s that is under 1% of a core, and 2 Mbit/s. The browser gets 150 KB, and `torc status` takes 0.3 s.
A ring with data sends more; a made-up one of 1,000 nodes and 3,000 segments makes a picture of 800 KB. Shapes of one
colour share an SVG path, and the list shows a page at a time, so the page has a few hundred elements at any size.

With the list of nodes and the clients' history, a later run of 1,000 real nodes on one machine gave a picture of 335 KB in
0.13 s, and Chromium started, drew it and saved a screenshot in 0.75 s. Only 66 of those nodes had had clients.

## What clients see

The page used to add up the replicas' work and call it "OPS/S", so 600 client operations a second appeared as 10,000. It
now shows what clients asked, with five minutes of history. The browser could have built that history from counters, but
then a page that is opened because something has just gone wrong would be empty. The watched node could have kept it, but
only by surveying all the time. So each node keeps sixty histograms of five seconds each, and sends them with its report.
Histograms can be added up, which percentiles cannot. The price is that a node's past goes when it dies. With 600
operations a second offered to 60 nodes, the page showed 615 to 635; an edit is two requests.

## Colours

The sites were teal, blue and violet, and work, catching up, down and "your key" were four warm colours. In a simulation
of protanopia (Machado's model), blue and violet were 3 apart in CIE76 distance, which is hardly visible. The first three
sites are now at least 37 apart under protanopia and deuteranopia, in both themes; six sites get as close as 10. Work is
grey, searches are drawn in the colour of text, and a node that is down is striped as well as red.

## Metrics

A request is timed and counted through handles that were looked up at the start: 94 to 200 ns, in a loop of two million
on a busy core. All else is computed when Prometheus asks. Each node reports only on its own segments, from what their
members tell each other anyway, so the alerts need no survey.

## Wrong guesses

- *A missing replica needs attention.* With 10% of the machines going every hour, one nearly always is. The verdict now
  calls for a person only if the ring lacks the disks, nodes or room to mend itself. Nor does it for members that
  have been silent for less than ten seconds, as the others report: it used to at every restart in a ring of five. Keys that no reachable node holds have nobody to tell how long.
- *One bar of traffic for each segment.* Among 3,000, the hottest is thinner than a pixel. Crowded bars now show the
  busiest of their segments.
