# Bursts of readings hurried the ring's time

## The problem

Once writes were combined, about one random run in 200 failed with "the ring's time is 105 ms ahead". History and holds expire by that time.

Every reading of a clock is a microsecond above the last, and a turn has only one instant. So a burst of readings borrows from the future, and the clock
paid that back by standing still. But a packet carried only the reading. A peer that heard it sooner than it was paid back took it for the time, and
told the sender so. Thus the leads of all bursts added up.

We logged every reading and every hearing in the first 2.5 million of a failing run. The sums are over all nodes, so they count some leads twice.

| how a loan became permanent | times | ms |
|---|---|---|
| A peer heard a burst, mostly of 256 to 2,048 readings. | 1,243 | 293 |
| A clock in debt heard a packet that was as high, and forgot its debt. | 221 | 57 |
| A replica marked a reading of its own, and forgot its debt. | 1,513 | 11 |
| A peer heard a burst that was mostly a batch's ticks. | 0 | 0 |
| A commit was marked before its residue had come. | 0 | 0 |

Of 150 sampled readings, 147 were for the closed timestamp with which anti-entropy begins. Tickets had filled many tiny segments.

## Options

| option | |
|---|---|
| Only read the clock less often. | Every busy turn is a burst, and any new loop would bring the drift back. |
| Hold packets back until their reading has come. | It adds up to 2 ms to the busiest turns. |
| Take every small lead for a loan. | A clock that is a little slow would never catch up, and would move only in steps. |
| **Say in each packet how much is borrowed.** | One byte a packet, and up to three after a burst. |

A clock now keeps its pace apart from the highest timestamp that it has passed. Readings are above both, as before, so revisions stay distinct and rising.
A peer takes its pace from the reading less the loan. A coordinator that has waited for its commit's timestamp borrows whatever is still missing.

A loan is at most 65 ms, so that no clock stands still for long. The ring's time would therefore still gain if one chain of readings kept up more than a million a second,
as 250,000 stamped writes a second would.

## Figures

Three real nodes on loopback shared four cores of a crowded machine with `torc bench`, for ten seconds a run. The lead is the least of 200 revisions less the monotonic clock,
before and after, and is good to about 2 ms. The binaries took turns. The old one also lacked half an hour of other changes.

| offered | gain before, in ms | gain now |
|---|---|---|
| 10,000 a second of the usual mix | 44, 62, 64 | -2, -1, 0 |
| 5,000 adds a second to one key | 1, 1, 1 | 0, 0, -1 |

So a busy ring on one machine gained up to 0.6%, which is two seconds of five minutes of history.

## Wrong guesses

- We suspected a batch's ticks and the residues. Neither counted in that run, and on real nodes ordinary traffic drifted fifty times as fast as one contended key.
- We believed that a clock always paid its own bursts back. Hearing its own last reading was enough to cancel the debt.
- We took the loans for the whole cure. They kept that run on time for seven seconds instead of three, but then its readings outran the virtual microseconds, and nothing
  could be paid back. A closed timestamp need not be distinct, so it no longer takes a reading.
