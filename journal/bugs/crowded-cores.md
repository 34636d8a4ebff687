# A hundred processes that stayed overloaded after a fault

**Who found it.** The audits with the seeds 94106 and 94108, on a machine that other tests took to a load of 150 to 400 ([the runs](../decisions/acceptance.md#the-last-check), [their repeat](thousand-nodes-under-faults.md#a-hundred-processes)).

**The question** was whether the ring only lacked processor for its load, or had fallen into a state that sustains itself. All runs below used the release build of 6098d45e.

**On eight cores of their own, [both audits pass](../decisions/acceptance.md#large-rings-on-cores-of-their-own).** They use nearly all eight. The audit's load grows as it runs, probably since its segments of 16 KiB multiply and its watches and scans ask them all.

**On three cores the symptom came back, and it followed the load.** The audit of 94106 ran with its first four faults, and with a patience of ten minutes. For its first three and a half minutes, 700 idle nodes of another ring shared those cores.

| what was done | what the ring did |
|---|---|
| A lost site came back, under full load. | All seats voted again within 40 s. Then 2 to 6 of 104 processes answered `/health` with "overloaded" in each sample, and 160 to 370 requests a second were refused. |
| The clients were stopped, on the same three cores. | All were healthy in the next sample, after 5 s. |
| The clients went on. | 8 to 12 were overloaded again, without any new fault. |
| The ring got eight cores, under the same load. | All were healthy in the next sample, after 12 s, and nothing was refused as overload. The audit passed. |

**On one core, it came back too.** A hundred processes with 580 segments were killed and started again while 24 clients asked for up to 200 operations a second. They committed about 22 a second and caught up slowly: 1,708 seats lacked a majority after 36 s,
and 1,630 after 72 s. It is not known how long the rest would have taken. Within 34 s of the clients' stop, and still on one core, all processes were healthy and all but two seats voted. The balancer then spread small seats for as long as it was watched, so some
segment was always changing its view. On eight cores that ended after 11 s, and the audit and `torc verify` passed.

**The verdict.** No state sustained itself. The ring refused what its cores could not do, and served again when the load ended or the cores came back, as promise 24 says. Nothing was changed. The loops that did sustain themselves were
[mended earlier](repair-storms.md), and have their tests.

**What starvation still costs.** Time limits are missed. By mistake, the first run of 94108 shared its cores with those 700 idle nodes. It was whole after every fault, and no answer was wrong. But from its sixth second to its twentieth two calls in five failed. Meanwhile a lease of 3 s lasted
between 5 and 11 s after its last renewal, and a cancelled `Campaign` was still queued after 3 s. The audit counts both as broken promises. Neither happened on cores of its own.
