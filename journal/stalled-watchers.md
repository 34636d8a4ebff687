# Many stalled watchers stopped a prompt one

A model testing 5a8072a8 cut 600 watchers of one prefix off the network, and wrote transactions of 600 KB there. A prompt watcher at the same node got
40 or 60 events, and then nothing for over 15 minutes. Watchers that merely stopped reading did the same. That breaks promise 43.

Each lost watcher kept one unsent batch, until together they had three quarters of the clients' budget. The only defence closed a connection that
held more than the waiter asked for. These all held the same, and the waiter asked for more the further it fell behind.

## The options

None but the last was built.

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

## What is left

The delay still grows with the number of lost watchers. With 2,000 it was 51 s in one run, after which all events had come. Thousands of watchers that read
at a trickle are never closed, and a prompt one then competes with them for room. Sharing encoded batches would mend both.
