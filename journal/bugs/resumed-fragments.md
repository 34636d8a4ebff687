# A watch that resumes after a fragment repeats events

**How it showed.** A watcher that takes fragments, loses its connection between two of them and resumes after the last header, gets the events of the divided revision again. That breaks promise 40.
Go's client joins fragments under the header of the first, so a program that resumes after that header gets them again even if it had them all.
It was found by comparing the documents with their earlier state.

**Why it stays open.** A watch can begin only at a whole revision. After a part of revision *r* has been sent, a header of *r* or more leaves a gap, [as it once did](fragment-header.md), and any lower one gives a repeat.
The only way out is never to divide a revision, and then a client with a limit on messages could not get a large transaction at all, which is what it has asked for fragments for.

**What a client can do.** It can drop the fragments of a revision that is not whole, and resume after its last whole event, as Go's client does when it reconnects by itself. A watch without `fragment` is not affected.

**The test** is `a_watch_goes_on_from_a_fragment_without_a_repeat`, in `crates/etcd-api/src/watch/responses.rs`. It is expected to fail.
