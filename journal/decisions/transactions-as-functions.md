# Transactions as functions

## The problem

With etcd's API, an author writes the compares, the loop and the handling of lost answers by hand, and stock clients can hardly send torc's header for names. A model that tried torc as a new user at 5a8072a8 built a function like FoundationDB's
in 50 lines, and listed three traps. The libraries in `clients/` grew from that. No figure of speed was taken, since the machine was crowded.

## What the compares are

| option | outcome |
|---|---|
| One compare of each range's `mod_revision` | It misses deletions. |
| `unchanged_since` | It sees deletions, but also guards every key that is written. Blind puts and atomic adds would then conflict. |
| **That compare, and one that each row still exists** | It limits a function that writes to about 65,000 rows. |

A function that only reads needs no compare for each row. It sends the ranges' compares with a count of each, since an equal count without any new write means no deletion. So it can read ranges of any size.

## Three more traps

- **An error can be a stale answer.** A function that raises "no such account" has answered its caller. The snapshot's revision is that of its first read, at which other keys may lack acknowledged writes. So the reads are checked before an error is passed on.
- **Writers could starve a reader.** The check that fails has itself read all the ranges in one call. Its revision is therefore current for them, and a second run at it needs no check.
  A first guess was to check only what the first read had not covered. That is wrong: a later write to the second key can have a revision below the snapshot's, while an earlier write to the first has one above it.
- **A forked process has its parent's lease and sequence number.** Its `add` would be taken for a repeat of the parent's, and dropped. The pools are tied to the process id.

## Names without a thread

A lease that is renewed needs a thread or a task in the background. Instead a lease is granted for five minutes plus the timeout, and no commit begins under it after five minutes. Each committer has its own lease, so labels need no bookkeeping.
If the lease is gone and no attempt was left unanswered, the commit takes a new one. Otherwise the outcome is unknown, and is called so.

## The shape of the Rust call

The first was `AsyncFnMut(&mut Transaction)`. It compiled and read well, but with Rust 1.95 no such call could be given to `tokio::spawn` ("implementation of `Send` is not general enough"), which rules out every web server.
The function now owns its transaction, and dropping that hands the state back.

Python uses JSON over the standard library, so it has no dependency. Rust uses gRPC, with code generated from the server's own `etcd.proto`, since `etcd-client` needs `protoc` and has no headers for one call.

## How they are checked

Both libraries run the same lists of steps. In the test of faults, six clients contend for 16 keys on seven nodes with TLS. A relay breaks the connection after a quarter of the commits, and delivers them at once, late or never. Meanwhile nodes are killed and paused,
and both gateways are killed. The audit's checker gets each function as one request at the revision that the library reported, so it judges what the user saw and not the library's calls.

| Python's library | outcome |
|---|---|
| As it is | 361 functions with 240 repeats and 154 lost commits, and no violation |
| Without the compares of rows | `MissedWrite` |
| Without names | The adds and the feed no longer match the functions |
