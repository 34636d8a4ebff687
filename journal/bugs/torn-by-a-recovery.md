# A recovery tore transactions of which the survivors had every part

**Who found it.** A model testing lossy recoveries at 363cd6d6.

**How it showed.** Transactions wrote one key in a range that then lost its majority, and one in a healthy range. If one side had applied them and the other had only the intents, the recovery dropped
those intents. The same happened with no disk lost, when a range counted as lossy only because a rival had halted it. `orphan_dropped` left out most of the keys, and named some that were kept.

**The cause.** A version does not say whose it is, and the managers forget a commit five seconds after a majority of each segment has confirmed it. A lossy range's managers forgot everything, however many had signed.

**The fix.**

- The announcement of a commit that writes several segments carries a *note*, which every member logs. The finisher has the notes dropped once every member that may have locked has confirmed. So
  a note outlasts a moment only where an intent may be left. Signers list theirs when a plan is lossy.
- The plan commits an intent if a signer has a note of it or retains it, or if a majority of the anchor's members has accepted its votes in one ballot. The sources apply it as they install the plan, so the
  merge spreads it like any other write, and the new era has nothing to decide. They keep the note for a repeat.
- A lossy range's managers keep their records if a majority of them has signed, unless their own line may have gone on without them.
- A key is logged when its expired intent is discarded, which is after anti-entropy, and only if its value is not there.

The stories are in `testing/sim/tests/holes/disputed_commits/known_outcomes.rs`, where `without_notes_it_would_be_torn` shows the old behaviour. The model is `testing/models/src/era/known_commits.rs`.

**What was considered and not built.** Notes that last for a fixed time would have to wait for an operator, and hours of all commits are gigabytes. Notes without the keys' metadata would be smaller, but each member would have to work out
version numbers from the previous versions, which thin members lack.

**What it costs.** Each member logs and deletes one small row for each commit of several segments, and gets one more message, which waits for a packet to share. That was not measured. The disk format rises to 12.

**What is left.** A node keeps 4 MiB of notes, and drops the largest and then the oldest. Of a transaction that overwrites very many keys in many segments, only four parts or so get the metadata of all, since that would
grow with the square of its size. If those and the managers are all lost, it is dropped where it is not yet applied. A member that gets the versions only by anti-entropy has no note. And if no signer knows the outcome, the disks look
the same as after an abort.

That last case is `a_holdout_keeps_a_commit_that_it_has_only_accepted`, which still fails. Three members have accepted the votes there, but two adopt the rival's view and are wiped. The one signer's disk is then what it would be
had the others aborted the transaction and the client been told so, as in `a_recovery_does_not_commit_at_one_member_what_the_lost_managers_have_aborted`.

## A part that is kept without a word

A model testing recoveries at c2315083 cut two members off while 60,000 puts committed, and killed all five about a second after the cut had ended. In three runs of five, the recovery kept between 32,768 and 57,369 of the keys, and logged no `orphan_dropped`.
9c0982de tore it in two of five. By reading, the survivors had pulled some of the versions and never had an intent, and a version does not say whose it is. No fix was tried, and no test shows it. To drop all above the resolved timestamp
would tear the transactions that the survivors do have whole, and that other ranges keep.
