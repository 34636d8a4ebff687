# Fewer waits for one client

## The problem

Beside etcd on five nodes of one machine, one client of `5a8072a8` waited 4.6 times as long for a put and 23 times as long for a watch event. Most of that was waiting on purpose: nodes rested to gather input, feeds paused after each event, and the sequencer sent lists every 2 ms.

## What changed

- **Rests.** In a ring of under 64 peers, a turn is at most 0.5 ms for each open request beyond eight. A trial had found that 50 µs for each cost a busy ring 18% more CPU. The trial counted only a node's own requests, so members behind a gateway would never have rested. They now also count six messages in a turn as one request.
  Two other rules were thought through and not built. To go by what a rest gathers fails, because 32 waiting clients fill a rest of 5 ms about as well as peak does. To compare the rates with and without rests fails, because one resting node hides the difference from all the others.
- **Watches.** After a batch of one commit a feed sleeps at once, and after more it pauses 1 ms for each. The trial had only that rule, with which 1,000 watchers of a range with 500 commits a second would get 15 times as many responses as before. So a node now hands out 12,000 batches a second promptly, and beyond that its feeds pause as they did.
- **Pushed pages.** A woken replica sends its page of changes along with the wake-up. The pages enter the ordinary sweep, so previous values, drops and full pages need no second path. The wake-up stays a message of its own, since the page can be refused, as after a change of view. This should save a round trip between sites, which was not timed.
- **The sequencer** sends a stamp at once if its latest list has been decided.
- **A revocation** of up to eight keys takes one commit. It has half of the call's time, so that a lease can still be closed while a segment of its keys is down.
- **Locks.** The recipe's read of the queue goes out with the first round, because both branches make it. The residue is drawn from the middle of the expected commit, so a quick commit need not sleep off up to 2 ms. A put or delete that finds a lease under its lock goes by what it found, without another read.
  To evaluate the whole call under its locks, a prepare would have to return a range's rows, which was not built. To guess a key's lease from its name was rejected, since ordinary keys that end in hexadecimal digits would then depend on the leases' segment.

The changes were timed only together. The rests account for the reads' gain, since no other change touches them.

## Before and after

`scripts/calls --runs 1 --duration 700ms` ran three times for each commit in turn, on 32 idle cores. A cell has the median of one client's wait in ms with the worst run, and then the median of 32 clients' calls a second. etcd's column is from the runs beside `1c826189`, and [the manual](../../docs/performance.md#one-client-beside-etcd) has the gateway's.

| | etcd 3.4 | `b6b94c87` | `1c826189` | goal against etcd | met |
|---|--:|--:|--:|---|---|
| get | 1.12; 16,800 | 1.75 (2.06); 8,700 | 0.50 (0.55); 40,700 | half the wait, three times the rate | the wait |
| range of 100 | 1.17; 13,100 | 1.95 (2.51); 5,100 | 0.62 (0.66); 21,000 | its wait, twice the rate | the wait |
| put | 1.61; 7,700 | 9.77 (9.95); 3,000 | 2.10 (2.17); 8,700 | 1.25 times the wait, its rate | the rate |
| compare-and-swap | 1.79; 5,600 | 13.3 (15.0); 2,400 | 1.81 (1.93); 8,800 | the same | yes |
| five keys | 2.01; 4,500 | 11.3 (12.2); 2,000 | 2.08 (2.12); 6,200 | 1.5 times the wait, its rate | yes |
| put to watch event | 1.70; 7,100 | 32.5 (32.7); 990 | 2.23 (2.31); 5,900 | 1.5 times the wait | yes |
| lease cycle | 6.14; 1,590 | 48.0 (57.1); 370 | 8.78 (9.18); 1,310 | twice the wait | yes |
| lock and unlock | 3.47; 3,410 | 36.4 (38.7); 580 | 6.23 (6.65); 1,660 | twice the wait | yes |
| the Lock service | 3.45; 3,480 | 30.7 (35.4); 580 | 6.58 (7.92); 1,430 | twice the wait | in two runs |

A put takes 1.3 times etcd's wait. It has two syncs and two round trips in a row where etcd has one of each, so what is left there needs a commit with one sync. The trial's was unsafe. The rates of reads were not profiled, and the four threads of the clients may bound them.

## The price

In the same turns, `SETTLE=10 DURATION=10 scripts/cost 25 85000` had 96.4, 97.1 and 96.7% on time for 274, 269 and 277 µs before. Afterwards it had 97.3, 99.0 and 94.6% for 282, 272 and 294 µs. So the share on time is within the noise, and the median cost is 3% higher, which three runs do not settle.

Below peak, a small ring now rests less and takes more CPU. Sixteen nodes behind a gateway took 718 µs an operation at 10,000 a second, with a median read of 1.8 ms. The earlier commit was not run at that rate. At 20,000 a second the median read took 29 ms, probably because rests keep enough requests open to sustain themselves.

## Other forms

These are single runs of half a second at `1c826189`, for etcd and then five nodes. The Lock service's rows were like those of the recipe.

| | gRPC with TLS | JSON | JSON with TLS and 16 KiB values |
|---|---|---|---|
| get | 1.26; 15,000 and 0.47; 37,700 | 1.52; 14,300 and 0.44; 39,200 | 1.79; 11,300 and 0.55; 30,600 |
| range of 100 | 1.55; 11,500 and 0.73; 16,500 | 3.33; 5,600 and 0.83; 14,800 | 18.9; 700 and 11.6; 750 |
| put | 2.08; 6,500 and 2.43; 7,200 | 1.91; 7,000 and 2.18; 8,300 | 2.99; 3,200 and 2.08; 3,900 |
| five keys | 2.48; 4,100 and 2.39; 3,200 | 2.59; 4,100 and 2.12; 3,900 | 8.77; 1,170 and 3.90; 1,400 |
| put to watch event | 2.00; 6,700 and 2.54; 5,400 | 2.22; 6,200 and 2.41; 6,600 | 3.51; 2,700 and 2.88; 2,700 |
| lease cycle | 7.81; 1,530 and 10.6; 1,290 | 7.96; 1,580 and 10.1; 1,370 | |
| lock and unlock | 4.39; 3,230 and 6.40; 1,890 | 5.00; 2,920 and 6.47; 1,600 | |

Through gRPC, large values were timed only for a get, at 1.20; 16,000 and 0.50; 36,500. The worst gaps that remain are the rate of locks, at half of etcd's, and large ranges through a gateway in JSON, at a third.

## Two late leases in the runs of bystanders

The revocation in one commit was suspected, and so was a change of view. Neither was the cause. The runs chose their victims once, and balancing seated those spares later, so they struck members. They now strike only nodes that have no seat, and stories in `lease_backlogs.rs` strike members.

- In seed 299 of `ed489911`, one of the renewal's three replicas was down and another took 200 ms a turn. That is no healthy ring.
- In seed 11 of `24bdc040`, a former spare was the sequencer and went deaf. It was replaced after about 0.8 s. The lease's closing was aborted twice meanwhile, and ended 0.12 s past the bound. A script with a deaf sequencer that keeps sending left no lease late in 300 seeds, so this case is neither reproduced nor mended. A spare can be the sequencer, so the runs may meet it again.

The new stories also showed that one starved member of three can make a lease late. That is listed as a known issue.
