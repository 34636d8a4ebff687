# Decisions

`scripts/index-journal` writes this page. [The first page](../README.md) says where to begin.

- [396 nodes behind donors' links](capped-fleet.md)
- [A cheaper write in the store](cheaper-writes.md)
- [A crowd at one key](contention.md)
- [A deputy that commits in one round trip](deputy.md)
- [A faster CI](faster-ci.md)
- [A founder that had lost its disk made a second ring](founding-is-an-act.md)
- [A gateway beside the application](gateway.md)
- [A gateway shares the newest page among its own clients](gateways-share-pages.md)
- [A killed restore's late write brought a deleted key back](unchanged-since.md)
- [A load that yielded to nobody](loading-an-idle-ring.md)
- [A log and a cache in front of RocksDB](storage.md)
- [A newcomer's trial](newcomer.md)
- [A node and its surroundings](surroundings.md)
- [A node of 25 million keys](full-size.md)
- [A read of one key asks all five](asking-all-five.md)
- [A role for monitoring](monitor-role.md)
- [A short manual](short-manual.md)
- [A test bench with donors' limits](test-bench.md)
- [A thousand nodes on one machine](thousand-nodes.md)
- [A trial of the release after 0.2.0](next-release.md)
- [A window of revisions holds every transaction that a recovery tears](window-of-torn-revisions.md)
- [Acceptance runs](acceptance.md)
- [After an unknown outcome](unknown-outcomes.md)
- [An import ends by comparing the ring with etcd](import-ends-by-comparing.md)
- [Asking three replicas where five were asked](thrifty-commits.md)
- [Atomic operations and numbered keys](atomic-operations.md)
- [Backups from the replicas, in folders](backups-in-folders.md)
- [Backups](backup.md)
- [Balancing](balancing.md)
- [Bulk writes take turns](bulk-writes.md)
- [Calls to a stuck segment stand in queues](queues-for-stuck-calls.md)
- [Certificates](certificates.md)
- [Cheaper and fewer copies](cheap-copies.md)
- [Clients first on a poor disk](poor-disks.md)
- [Clients without TLS](plain-clients.md)
- [Collectors for many gateways](collectors.md)
- [Commits that a segment cannot confirm](retained-commits.md)
- [Compressing values and packets](compression.md)
- [Copies on the link](copies-on-the-link.md)
- [Copies under jitter](copies-under-jitter.md)
- [Counting refusals by their reasons](refusals.md)
- [Counting where the data lies](counting-where-the-data-lies.md)
- [Covers](covers.md)
- [Cutting the power on separate machines](power-loss.md)
- [Damage costs only what it has touched](damage.md)
- [Days on machines that stall](noisy-days.md)
- [Delay and admission](delay-and-admission.md)
- [Deleting a range took a write for each key](dropping-ranges.md)
- [Donors who restart at the same moment](turns-to-restart.md)
- [Durability with measured repairs, and a site that returns](durability-with-measured-repairs.md)
- [Each recovery leaps by a length of its own](leap-of-random-length.md)
- [etcd's own tests, run against torc](etcd-suites-run.md)
- [Every recovery begins a new era](eras.md)
- [Fewer packets and bytes at the tail](paced-commits.md)
- [Fewer waits for one client](fewer-waits.md)
- [Fifteen nodes of full size](fifteen-full-nodes.md)
- [Forty-five donors of full size](forty-five-donors.md)
- [Forwarded ports](forwarded-ports.md)
- [Full disks](full-disks.md)
- [Giving memory back](idle-memory.md)
- [Half the operations of the disk](disk-operations.md)
- [Hashes that stand for clients' bytes](hashes-of-clients-bytes.md)
- [Holding a release to the one before](upgrades.md)
- [Hot values](hot-values.md)
- [How soon a seat votes again](seat-delay.md)
- [Judging runs in which an operator gives writes up](judging-recoveries.md)
- [Kubernetes](kubernetes.md)
- [Lanes for a load, and an endpoint that dies](lanes-of-a-load.md)
- [Large values and wide transactions](large-and-wide.md)
- [Layers, and the field's words](layers.md)
- [Leases, locks and named requests](leases.md)
- [Letting go of tombstones and decisions](letting-go.md)
- [Libraries, where we left the first choice](libraries.md)
- [Loading by whole files](bulk-load.md)
- [Lookups on 10,000 nodes](lookups.md)
- [Machines that get their cores late](starved-machines.md)
- [Members of the tail that are behind or slow](members-of-the-tail.md)
- [Moving from etcd while it serves](moving-from-etcd.md)
- [Never writing over a synced record](garbled-writes.md)
- [No rests between sites](no-rests-between-sites.md)
- [One harness for real processes](one-harness.md)
- [One machine, beside the release and etcd](one-machine.md)
- [One node's hiccup in everybody's reads](hiccups.md)
- [One sequencer for the writers of hot ranges](sequencer.md)
- [One table of requests, and one inbox](table-of-requests.md)
- [Overload and pacing](overload-and-pacing.md)
- [Packages and joining](joining.md)
- [Pages over tombstones](tombstones.md)
- [Pages, hot keys and watchers on real machines at three sites](three-sites.md)
- [Placing seats by crowding](crowding.md)
- [Reading cold rows on other threads](cold-rows.md)
- [Reads across a change of view](reads-across-views.md)
- [Recovering from a stall](backlogs.md)
- [Recovering from thin members](thin-recovery.md)
- [Refusing only for a queue that stands](standing-queues.md)
- [Regrouping the protocol](regrouping.md)
- [Renewals through the ring](renewals-through-the-ring.md)
- [Reporting what a node decides](transitions.md)
- [Retiring nodes from afar](retiring.md)
- [Rolling restarts](rolling-restarts.md)
- [Seeing the ring](seeing-the-ring.md)
- [Several weak donors](several-weak-donors.md)
- [Shared pages](shared-pages.md)
- [Sick machines](sick-machines.md)
- [Splitting and spreading before a load](presplitting.md)
- [Stamps from named replicas](named-replicas.md)
- [Storms after a change of the sequencer](storms.md)
- [Tallgrass at its full size, a second time](whole-site-again.md)
- [Tallgrass at its full size, a third time](whole-site-on-three-cores.md)
- [Tallgrass at its full size](whole-site.md)
- [The baseline: the first version beside etcd](baseline.md)
- [The boot token](boot-token.md)
- [The bytes that an edit writes](bytes-written.md)
- [The combiner](combiner.md)
- [The coordinators of a gateway](coordinators-of-a-gateway.md)
- [The cost of an operation](cost-of-an-operation.md)
- [The cost of eras, parity and admission by delay](cost-of-eras-and-admission.md)
- [The figures of release 0.2.0](figures-of-0.2.0.md)
- [The harder days in the simulator](harder-days.md)
- [The hello names the ring and its eras](eras-in-the-hello.md)
- [The hot listing](hot-listing.md)
- [The layout of repair](repair-layout.md)
- [The newest page in one round trip](pages-in-one-round-trip.md)
- [The pace of repair](pace-of-repair.md)
- [The project's checks](checks.md)
- [The promises, checked from outside before 0.2.0](promises-checked-before-0.2.0.md)
- [The ring's time](ring-time.md)
- [The runs on 400 nodes at three sites](four-hundred-nodes.md)
- [The sequencer sees no votes](thin-sequencer.md)
- [The simulated days before release 0.2.0](simulated-days.md)
- [The tail behind many gateways](tail-on-many-gateways.md)
- [The two ends of a call](front-end.md)
- [The way to peak](peak.md)
- [Thin voters and the same-boot token](thin-voters.md)
- [Transactions as functions](transactions-as-functions.md)
- [Trials of earlier commits](earlier-trials.md)
- [Twins, crash loops and wrong clocks in the drill](drill-twins-and-crash-loops.md)
- [Unequal donors](unequal-donors.md)
- [Views, restarts and the ring](views-and-restarts.md)
- [Votes straight to the managers](direct-votes.md)
- [Watches](watches.md)
- [What 0.2.0 was checked by](what-0.2.0-was-checked-by.md)
- [What 100,000 seeds could not see](blind-spots.md)
- [What 400 nodes changed](fleet.md)
- [What others still hear is not dead](broken-links.md)
- [What status says when requests fail](status-in-trouble.md)
- [What stock clients needed](stock-clients.md)
- [What the fixes after 363cd6d6 cost](cost-after-363cd6d6.md)
- [What the simulator found](simulator.md)
- [When a node or a site vanishes](vanishing-nodes.md)
- [When a presplit is ready](when-a-presplit-is-ready.md)
- [Where 0.1.0 falls short](shortfalls.md)
- [Where speed fell short at 1fdf7a96](misses-of-speed.md)
- [Which machines hold the tail](hosts-of-the-tail.md)
- [Which paths are missed](paths.md)
- [Who becomes the sequencer, and how long it is waited for](steady-sequencer.md)
- [Who causes load](who-causes-load.md)
- [Why a request was late](late-requests.md)
- [Why nodes stood still](long-turns.md)
- [Why peak on 25 nodes had fallen to two thirds](peak-regained.md)
- [Why reads were late during a repair](reads-during-a-repair.md)
- [Windows](windows.md)
- [`torc recover` on real processes](recover-command.md)
