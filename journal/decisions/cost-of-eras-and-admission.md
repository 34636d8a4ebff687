# The cost of eras, parity and admission by delay

## The problem

Admission by measured delay, residues for distinct revisions, parity files, the scrub and a build without CPU flags had been timed only on a crowded machine, or not at all.
[The aim under overload](delay-and-admission.md#on-real-processes), 80% of capacity on time and normal within 5 s, had not been shown for the processor.

## The method

*Before* is `1fdf7a96` and *after* is `e1b7a08a`. They ran in turn, three times each, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. Its host has other tenants, and kept the cores
waiting for 34 to 44 core-seconds in each run of about 165 s. To save time, **both were built without LTO**, with `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release`.
The generator was always that of `1fdf7a96`. Each run had a fresh ring and a new seed, with no TLS and no limits on links or disks.

```sh
torc up --nodes 25 --data r &
site="--endpoints-file r/endpoints --data-set s --seed $RANDOM --articles 200000"
# Once the ring serves: peak.
torc bench $site --rate 85000 --warm-up 5 --duration 30
# The rush, on the same ring.
for node in $(pgrep -P $!); do taskset -apc 0-7 $node; done
taskset -c 8-31 torc bench $site --phases traffic,audit --threads 12 --rate 17000 --warm-up 3 \
    --rate-from 4=80000,19=17000,29=21250,32=27000,35=34000 --duration 38
```

Every answer was checked, and none was wrong. All twelve audits were clean. Each cell has the three runs in their order.

## 25 nodes at peak

| | before | after |
|---|--:|--:|
| on time | 82.2, 76.5, 83.9% | 72.5, 77.8, 80.1% |
| late | 13.0, 17.5, 12.7% | 18.1, 16.7, 14.1% |
| refused | 4.8, 6.0, 3.3% | 9.5, 5.5, 5.8% |
| edits on time | 42, 47, 66% | 36, 42, 41% |
| server CPU for an operation | 267, 277, 265 µs | 291, 271, 277 µs |
| the generator sent 99% within | 73, 98, 71 ms | 98, 84, 71 ms |

**Neither build carried peak here, and the generator was short of cores.** Three earlier runs of `1fdf7a96`, on another machine of this kind, had 99.94 to 100% at 225 to 237 µs. Whether the missing LTO,
the host or the method made the difference is not known. So these figures only compare the two commits, and do not say whether a release build still carries peak.

The median CPU rose by 4%, to the top of the earlier range. The median share on time fell from 82.2 to 77.8%, which is inside the earlier range. Three runs cannot tell either from noise, though both point the
same way. Every later run had fewer edits on time than the earlier median. No change was timed by itself, and a run this short says little about the scrub.

## A rush on eight cores

The generator could not offer three times peak beside the ring, so the nodes were confined to eight cores. They got 17,000 a second, then 80,000 for 15 s, and 17,000 for another 10 s. Three steps of 3 s then looked
for the capacity. The generator sent 99% within 4.4 ms and shed nothing. Every error was `too many requests`.

| | before | after |
|---|--:|--:|
| on time a second in the rush | 21,400, 17,100, 18,300 | 16,800, 19,000, 21,900 |
| late a second | 6,900, 4,400, 6,100 | 4,200, 6,700, 5,700 |
| refused a second | 51,600, 58,500, 55,400 | 59,100, 54,300, 52,400 |
| edits on time a second, of 4,700 | 203, 81, 121 | 80, 104, 181 |
| on time at 17,000, in the 4 s before the rush | 77, 80, 82% | 66, 99, 90% |
| in the first second after it | 94.3, 90.0, 87.9% | 95.4, 79.3, 93.9% |
| in the second | 99.5, 96.6, 97.9% | 100, 97.4, 98.6% |
| in the worst of the next eight | 96.5, 100, 97.9% | 91.0, 100, 99.9% |
| on time at the step of 21,250 | 91, 97, 85% | 75, 95, 99.8% |
| at 27,000 | 76, 81, 76% | 64, 87, 88% |
| at 34,000 | 77, 65, 76% | 56, 78, 86% |

Whether the rush kept 80% of the capacity depends on what is called the capacity.

| the capacity | before | after |
|---|--:|--:|
| a quarter of what the same run had on time on 32 cores, which it shared with the generator | 123, 105, 103% | 109, 115, 129% |
| a quarter of peak, 21,250, which is about the most that was 95% on time | 101, 80, 86% | 79, 89, 103% |
| the most that the same run had on time at any step, 19,000 to 29,300 | 82, 77, 71% | 89, 72, 75% |

**So the aim of 80% is met only narrowly or not at all, and the two commits do not differ.** The first row flatters. A fifth to a quarter of what was served in the rush was late, and edits got 6 to 14% of
the 1,250 a second that they have in a quarter of peak, against 6 to 16% before.

Two of the three later runs were back at 99.9% or more from the third second. The other had 100% in the second to fourth seconds, and then 91 to 99%, which was not traced. It was the slowest run in nearly every
figure. The seconds before the rush were poor in five runs of six. The ring had just been overloaded, audited and confined, and the cause was not traced either.

## What went wrong

- **400 nodes offered 25,000 a second were not measured.** The script gave `--articles` twice, after a last edit that was not tried, and `torc bench` refused it in all six runs. There was no time to repeat them.
  `1fdf7a96` had 1.4 to 3.1% on time there, and answered four fifths late. Whether admission by delay mends that is open.
- **The cheaper build was expected to carry peak.** A comparison near the machine's limit needs the real release build, or a lower rate such as 68,000.
- **Steps of 3 s, after the rush, are a rough measure of capacity.** The best step was always the last, so the true figure may be higher, and the shares in the last row lower.
