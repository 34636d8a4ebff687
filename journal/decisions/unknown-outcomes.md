# After an unknown outcome

The client API's page used to say "read to find out" after an unknown outcome. That is wrong: the write can commit after
the read. A client that reads, sees nothing and then makes its edit anew can make it twice.

## How it was missed

The code never made this mistake, so no test could fail. The checker lets a write with an unknown outcome take effect
at any later time. The benchmark's audit edits each doubtful article once more, which makes the lost edit's compare false.
The example repeats the same guarded transaction. Only the sentence was wrong, and nothing ran the sentence.

It was also nearly true. Once a transaction holds its locks, a read of its keys waits for the decision, so a read does
settle a commit that had got that far. But the client cannot know how far it got, and a request that is still on its way,
or between two attempts, holds no locks.

## What the page says now

| advice | verdict |
|---|---|
| Read, and take absence for failure | Wrong, as above. |
| Wait out the deadline, and then read | Wrong. The deadline counts from when the node reads the request, and the network or a pause can put that off without bound. |
| Repeat under any compare | Not enough. A compare on a value, a version or absence can become true again, and then a late copy passes. |
| Repeat, or cancel, under a compare on the `mod_revision` of an existing key that the transaction writes | Sound, since a key's revisions only rise. |

The third row was the other half of the old advice. `crates/torc/tests/clients/late_writes.rs` now
holds a request back on a real ring and runs the first, third and fourth rows.
