# Many stalled watchers stopped a prompt one

A model testing 5a8072a8 cut 600 watchers of one prefix off the network, and wrote transactions of 600 KB there. A prompt watcher at the same node got
40 or 60 events, and then nothing for over 15 minutes. Watchers that merely stopped reading did the same. That breaks promise 43.

Each lost watcher kept one unsent batch, until together they had three quarters of the clients' budget. The only defence closed a connection that
held more than the waiter asked for. These all held the same, and the waiter asked for more the further it fell behind.

## The options

At first only the last was built.

- **`TCP_USER_TIMEOUT`** ends a client that has only paused while there is room for everybody, and does not see an HTTP/2 stream that is left unread.
- **Close the connection with the oldest unsent answer.** On a link of 100 Mbit/s the budget takes 27 s to drain. Honest watchers would be closed
  before they had finished a batch, and would come back to ask for it again.
- **Share one encoded batch among all its watchers.** That would remove the cost, but each response has its own watch id, and watchers that lag have batches with different ends.
- **Close those that make no progress**, and only while somebody lacks room. This was chosen.

A connection is stalled if it has had an unsent answer for five seconds in which under 16 KiB went into its socket, or if one of its streams has waited that
long for its window. Counting any byte as progress would have let pings and renewals hide a stuck answer. Two seconds seemed too short, since Linux wakes a
writer only when a third of its buffer is free. One search closes the longest stalled connections until an eighth of what is held is free, and
runs at most ten times a second, because thousands of waiters may ask for it. Ordinary calls that find no room start it too.

## Closing them was not enough

A lost watcher that is itself waiting for room looks like a prompt one, so it gets room and has to be found out in turn. By then it has fallen
behind, and a few such backlogs fill the budget again. The table has the prompt watcher's longest delay. All runs shared three cores with other
rings, so they show only large differences.

| change | 600 lost watchers |
|---|---|
| Close stalled connections | 37.0 s |
| A watch without room waits only for an eighth of its batch, in whole revisions | 14.7, 13.0 and 13.5 s |
| Its later parts may only double, since a socket's buffer takes the first without a reader | 18.4, 10.9 and 7.9 s, on busier cores |
| The same, with the further fix below | 6.0, 7.1 and 6.8 s |

A test with little memory then showed another way to harm the prompt watcher. Its batch had found room, the budget shrank, and its encoded response was refused, which
ended its stream. The response of such a batch is now always taken, up to twice the size that was paid for.

## Keeping alike responses once

With 2,000 lost watchers the delay was still 51 s. Watchers that read at a trickle stopped a prompt one altogether, and a model testing the fix found that it closed
honest watchers that read 50 KB/s. Ranking connections by how promptly they have read was not built alone, because watchers that are lost together were
all prompt until then. Four changes followed.

1. **Encoded responses that are alike are kept, and paid for, once.** They are compared by content, so no wrong one can be sent. With gRPC a short head with the watch's id is
   split off first. A line of JSON is shared only whole, since some clients take each chunk for a response. Each watcher's response is still encoded separately.
2. **Backlogs get half of the room.** When they have that, a connection that took over a second for an answer waits, and other watches take one response at a time.
3. **The kernel takes only 32 KiB beyond what is in flight** (`TCP_NOTSENT_LOWAT`). It had taken several responses for each lost watcher. What this costs a large answer on a fast link was not measured.
4. **A waiting watch closes no ordinary client that is reading.** The rule against hoarders closed whoever held more than the waiter asked for, which is little for a first part.
   The first version overlooked that the rule for a client's many connections also applies to a single one.

Each figure is one run, on three cores of a machine with a load of 60 to 400. The first two changes were not measured apart.

| changes | longest delay beside 2,000 lost watchers | closed of 600 slow ones | closed of slow ones whose responses differ |
|---|--:|--:|--:|
| none | 51 s | 64 | not run |
| 1 and 2 | 8.1 s | 0 | 0 of 600 |
| with 3 and the first version of 4 | 1.8 and 1.9 s | 0 | 44 of 900 |
| all | not run | not run | 0 of 900 |

## What is left

Watchers that become slow together, and whose responses all differ, can still fill the memory once. JSON watches with different ids are such a case. Those that have stopped are then
closed as above, and the others keep their room until they have read that response. Sharing each event would mend it for overlapping ranges.
