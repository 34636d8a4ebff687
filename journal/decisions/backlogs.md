# Recovering from a stall

A ring at peak has little CPU to spare on the five replicas of its busiest range. If their work for each request grows with
the backlog, a stall of a second or two does not pass. It becomes the ring's new state.

## How it showed

A run at 70,000 operations a second on 25 nodes shared its disk with other work, and ended with 37% on time. Its profile was unlike
any calm one. A quarter of all CPU went to loops over locks, parked readers and deferred prepares.

To bring that about at will, three of the five replicas of the newest changes were stopped with SIGSTOP for 2 s, at 60,000
operations a second. The range has no majority for those 2 s, so its requests must wait. What matters is how soon the misses end afterwards.

## What grew

| work | cost before | now |
|---|---|---|
| A reader that meets writers lists them, to wait for them | All the locks in its range, sorted | The last 256, and the others are not looked at |
| A decision wakes readers, and each checks whether its other writers are still deferred | Readers × writers × deferred prepares | A lookup by transaction |
| A decision withdraws its own deferred prepares | All the deferred prepares | The same lookup |
| A segment's anti-entropy looks for expired intents, at each heartbeat | All the node's intents, for every segment | A set of the expired ones, which is nearly always empty |

None of this changes an answer. A reader that has waited for some of the writers looks again, and waits for more if there are any.

## Figures

Each row is one run on a machine that was busy with other work, so only the large differences mean anything. The pause ends
at about second 9.5 of 16.

| | misses in the last 3 s | longest stall of the newest page |
|---|--:|--:|
| Before | 139,000, and not falling | 9.1 s |
| With lookups, and a reader waiting for the youngest 256 writers ([windows](../../docs/design/load.md#overload) had been added too) | 6,600 | 10.0 s |
| With a reader looking at no more than 256 locks | 116 | 4.2 s |

## Wrong guesses

- Waiting for fewer writers seemed enough. But finding the youngest still took a walk over all the locks, which was 9% of the
  whole ring's CPU, and fell on a few nodes.
- The callers of a shared page read for themselves once it is late, so a stampede seemed the likely cause. Having them turn to the next
  member instead changed nothing that one run could show (6,600 misses in the last 3 s either way), and was not kept.

## Still open

The misses go on for about 3 s after the pause. In that time the replicas of the stalled range are overloaded, and reads of their other
segments are refused too. Thousands of commits are also recovered by their managers, although their coordinators are alive.

## Other things that the profiles suggested

A calm node mostly waits for memory: copying, comparing and allocating are a fifth of its CPU, and they are slow because its processor's
caches are cold at every turn.

- A scan now touches the values of 16 rows before it visits the first, so that those loads overlap. Scans fell from 7.4% of one profile to
  4.3% of another. Six alternating runs on 7 nodes gave 159 to 227 µs an operation with it (mean 192) and 183 to 211 without (mean 197), so the gain on
  the whole is within the noise.
- An allocator that hands out the block freed last should give warmer memory than mimalloc does. In the same six rounds jemalloc with huge pages took 199 to 218 µs,
  and tcmalloc 192 to 240. Neither was better.
