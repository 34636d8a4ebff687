# Tests that failed now and then

Two rounds of the tests on real processes had one failure each. To find more, all 227 tests of `ring` ran with a preloaded library, once with every sync stalled for 1.5 s in each nine, and once with every
process standing still for 1.2 s in each 24. That found one race. Starving the machine found far more.

| failure | cause | what was done |
|---|---|---|
| Seven of eleven audits at a load of 300 to 500 on 32 cores: the ring never became whole. | `/health` made one read, which a busy node sheds like any other. Wholeness needed some forty in a row. | `/health` repeats a shed read within its second. Having the audit ask again passed 22 of 22 at that load, but a second reading found that milder, and it was taken out. |
| Two leases ended late before any fault. | A starved gateway held a renewal for 1.3 s and reported a backlog, which gives every lease its TTL again. | The judge allows that time, and no more, after a hitch that the record shows. |
| Neither side of a cut served, in 3 of 56 runs. | One of the majority's three seats moved to the other side. | The test waits until that side has repaired its group, and otherwise cuts anew: no failure in 64 runs. |
| A write of 65,536 keys was shed. | The one before it had paused the bulk writes. | Tests send a large write again if it was shed. |
| A copy that was to take a minute ended in six seconds. | The ballast was one byte repeated, and copies are now compressed. | It is noise. |
| A test took the wrong line of the slow log. | A scan of leases had been refused at the node's start. | It takes the client's read. |
| A restore left a key that one client rewrites without a pause, in 2 of 4 runs. | Its write is guarded, and since colliding writes are combined it seldom gets in: 22 of 24 runs failed with syncs of 10 ms. | Easing the test was wrong, and is undone. After five lost guards the write goes with a name and no guard, but a deletion still spares a leased key. The price: after `kill -9`, one that has not run yet can replace a later write until its lease expires. `delete-range` keeps its guards. |
| The guide's code met a shed write. | It repeated nothing. | It repeats what is refused as overload. |
| A client that read its answers slowly had a renewal refused, in 14 of 400 runs. | Its stream chose at random what to work on, so a commit could wait out its deadline. | The oldest work goes first. |
| In the simulator, a watch saw a value that nobody had written in its era. | The record noted the era of a sweep that got nowhere, though not the sweep, so each later notice took the era of an earlier response. The nodes had answered rightly. | An era is recorded together with its notice, and the judge asserts that their numbers agree. |
| None yet; found by reading. | A node that waits out a stall in touch with one peer gave its clients up after one silent round, as after a pause of its own. | It takes three in a row. |

## Wrong guesses

The late leases were first laid to the new question whether a majority has room. The gateway's log showed the backlog.

The judge at first took any shed call for a hitch, and a slow look at the late lease itself. A slow ending would then have excused itself.

The first remedy for the cut was to write on the far side and count its three voters. It changed nothing, since a move that was accepted before the cut takes effect after it.

Calling a shedding node healthy without a read would be simpler. But windows also fill while a majority is missing, and then 200 would be a lie.

Repairs during a partition were thought to crowd a site, so that its loss just afterwards would stop a segment. The audit now demands the spread first, but twelve such sequences showed no crowding.
