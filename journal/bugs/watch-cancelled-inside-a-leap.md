# A healthy range's watch was cancelled inside a leap

A model that checked a record of 3df282f5 against the promises resumed a watch after a lossy recovery of another range. Every node cancelled it as compacted, 194 days after its start.

A feed that is behind doubles its span with each sweep, so it crossed the leap in steps. One batch then ended well inside the leap, and the next call from there was taken for a watcher from the other side of a partition. The existing story followed only once.

A sweep whose goal lies inside a leap now goes to the leap's end. `a_watch_of_a_healthy_segment_gets_across_a_leap` shows it.
