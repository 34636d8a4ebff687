# Twins, crash loops and wrong clocks in the drill

The drill passed on a version that could lose an acknowledged write, because it never ran two copies of one disk. Nor did it
ever restart a node during a repair, or move a clock by more than half a second. [The drill's page](../../docs/testing.md)
describes the faults that now do. This entry says how they were made sharp enough, and what they found.

## A fault must be seen to fail

Each kind of fault was first run on nine nodes against the version before the fixes.

| fault | before the fixes |
|---|---|
| `twin-dies` | In three runs of three, a read missed the acknowledged write. |
| `twin` | Neither run stopped, and the ring chose 1,347 views in 26 s. One read also missed a write, although nothing was cut off. Simulated runs of this case had shown no wrong answer. |
| `crash-loop` | The ring was not whole after 20 restarts. It had copied 242 MB, and repaired four seats. |
| `clock-at-join` | Revisions moved by 41,940 s in 3.5 s. |

On the fixed version with only the line undone that takes the waking run's vote away, `twin-dies` showed the wrong answer in two runs
of three. It has to win a race against background repair, so a single run that passes proves little.

## Choices

**Moving the clock of a running process.** Linux's time namespaces do not cover the wall clock, and libfaketime would have to be
installed. A route on the client port would need its own access rule. A file that the node reads every second exists only if a
flag names it, so that was chosen.

**Making a copy slow.** The drill's segments hold 16 KiB, which no setting of the bandwidth makes slow. Shaping the link would also
delay probes and commits, which share the connection, and slowing copies for the whole drill would change every other fault. So the
same file lowers the bandwidth for the length of the fault, and one key is rewritten until its old versions fill 24 MiB.

## What they found after the fixes

**A copy of mostly old versions was given up again and again.** The first five-minute drill failed in its second crash loop: one
segment still lacked a member after 30 restarts. The steward allowed a copy ten seconds plus a time derived from the segment's size,
but that size counts only each key's newest version, and two crash loops had left 48 MiB of old ones. Only a copy from the steward
itself renewed the offer. Any much rewritten key behind a slow link would have met this, without a crash loop. Counting old versions
in the size would still have been a guess at a duration. Instead the newcomer now answers each repeated invitation if its copy
has advanced, and the offer stands for as long as it does. The same seed then repaired that segment in 43 s.

**Two runs of a spare never noticed each other.** A run looked for its twin only at the address that a view names, and no view names a
spare. Now a peer that is probed from a new address passes the old one back, and a run without a seat asks there.

**Both runs could stop.** With that change, simulator seed 470 held back one run's answers until after that run had stopped, and they
then stopped the other. The wrong guess was that a tie-break between simultaneous questions is enough. A run now heeds only the
answer to a question that it asked after it last answered one, and two runs cannot both have done that.
