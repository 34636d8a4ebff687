# A tail that stayed down

## The problem

[On 400 machines](../decisions/whole-site-again.md#what-stands-in-the-way), an overloaded listing fell into a state in which no commit was stamped and no newest page was answered, and stayed in it for seven minutes. Sixteen sequencers had been appointed before that. Plain overloads in the simulator showed nothing.

## The cause

The run's logs do not say whether any intent had expired, so this is the cause as far as a story with the same symptoms can show it.

1. Under overload, aborts are dropped from full queues and recoveries are slow. An intent that outlasts its managers' memory of about six seconds *expires*.
2. An expired intent was released only after a pull of **all** the segment's writes since its resolved timestamp, from every voter. That pull ends when it reaches the last write. It never does while the tail is written faster than chunks come.
3. The intent also holds the resolved timestamp down, so a pull that a new view interrupts begins again further behind.
4. If the intent names a former sequencer, every reader waits for it.
5. Stamps had two residues. With such an intent on each, every writer was refused twice and went on without a stamp. That triples the prepares, and so keeps the overload going.

`forgotten_intents_of_two_former_sequencers_do_not_stay_in_an_overloaded_listing` forces this with late copies of prepares. Its chunks have 8 rows, since its tail is slower than a real one. These are events a second, from five seconds after the copies arrive:

| | commits | stamped | aborts | `residue_taken` | pages on time, of 100 |
|---|--:|--:|--:|--:|--:|
| before | 380 to 410 | 0 | 790 | 3,900 | 0 |
| after | 965 to 983 | all | 0 | 0 | 100 |

Random stalls reach the first steps without help. With every node paused for a fifth of the time, one run of 30 s had 145 expired intents, and twelve seconds with under 300 commits where the ring bears 2,000.

## What was changed

| change | what it gained |
|---|---|
| **An expired intent pulls only its own keys.** That is one request to each voter. Drops, large intents and members without room still pull everything. | Pages are back as soon as the intents have expired, where they stayed away until the overload ended. |
| **Stamps have eight residues,** which sequencers take in turn. A writer does without a stamp only after eight clashes, and a coordinator remembers which residue was free. | Three changes within 200 ms refuse no prepare, where they refused 661. |
| **A relieved sequencer is waited for,** as long as it is heard. Every overdue commit used to be recovered at once. | Five changes cause no recovery, where they caused 155. |
| **A stamp is overdue by the measure of the last ones.** Late managers used to make each coordinator report the sequencer to them every 50 ms, recover its commit after 400 ms, and then do without stamps. | Not measured alone. |
| **Readers never fence for a change of sequencer.** A fence has to wait for the same writers, and meanwhile stops all others. | In the run with stalls, 5,355 deferred prepares became none. |
| **The appointment carries the unrest.** From the second sequencer that is replaced for silence or slowness, the patience doubles, up to 1,040 ms, and the wait before a slow one is relieved grows to 14 s. Two calm minutes take one step back. | Of five pauses of 450 ms, all used to end in a takeover. The last two no longer do. |
| **A writer pings no segment that is overloaded, or of which it hears a majority.** On 72 real machines, slow writers had sent 8,000 pings a second, to find out whether the tail was down. | `writers_do_not_ping_a_listing_that_is_only_slow` had 2,100 pings for 447 commits, and now has under one for two. |

Together, on 15 nodes with 36 gateways, 3,000 appends and 200 pages offered a second, and pauses of up to 700 ms. On time is within 500 ms. The coordinators did not yet remember their residues.

| seeds 0 and 1 | appends on time a second | pages on time | takeovers in 38 s | deferred prepares |
|---|--:|--:|--:|--:|
| before | 558, 917 | 45, 75% | 10, 12 | 52,213, 3,768 |
| after | 977, 1,046 | 80, 79% | 5, 4 | 0, 91 |

The 91 are from the listing's first second, before it was hot.

## What was rejected

- **Dropping an expired intent at once,** or letting readers pass it. [A reader whose replies span the drop](../decisions/letting-go.md) would miss the commit.
- **Ending the pull at the present.** It would still fetch over six seconds of the tail four times, while more intents expire.
- **Having a replica hold a prepare whose residue is taken.** The list of waiters is searched for each prepare, and would have had thousands of entries.
- **Letting each witness learn its own patience from false alarms.** Any replica of any hot segment can be a witness, and one that has not learned is enough.
- **Always waiting longer.** That [doubles the cost of a death](../decisions/steady-sequencer.md#more-patience-lost) in a ring that does not stall.

## Wrong guesses

- That the tail had cooled. It takes ten seconds without any reader to do so, and has its stamps back within a second of the first, under overload too.
- That orphans could not stay for minutes.
- That a sequencer could wait longer for its managers at no cost. Its coordinators then took it for silent, and did without stamps. They now ping it.
- That the longer wait should go for every relief. A simulated day with noise kept its sequencer at the far site, so the wait is now only for slow ones.

## What it costs, and what stays

A stamp may take 16 microseconds of the sequencer's clock instead of 4, so it would push the ring's time ahead beyond 62,000 stamps a second. That is three times what it bears. Batches keep the two coarse residues.

An intent of a former sequencer whose abort was lost still stops the listing's readers until it is recovered, which under overload takes about 3.3 s. Witnesses that appoint rivals at the same moment give them the same residue, which costs each coordinator one round of attempts.
