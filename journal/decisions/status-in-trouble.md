# What status says when requests fail

**The problem.** `torc status` said "All is well" while 83% of requests failed on slow disks, and while one site held a majority. It judged only replicas.

**Failures.** Each node reports its refusals by reason and its mean sync time for the last minute. Status tells the share that failed, the three commonest reasons, and the sync time if that is slow.
The first version called for a person, with exit code 4, once over 1% had failed throughout a minute. Seven audits on crowded cores then broke promise 75: the ring was rightly refusing what it could not carry, and would have
recovered by itself. One impatient client could have done the same to any script that waits for code 0. Failing requests now have a headline of their own and leave the exit code alone. The alert still pages after five minutes.

**Sites.** A site cannot be lost if some segment has no majority without it. Names are compared without case and spaces for that, since the ring takes `North` for a site of its own and the power company does not.
Placement does not fold names, because that would move data at an upgrade. A site's room is the sum of what its nodes' quotas and disks leave. One full site is a notice, and a full ring needs a person.
