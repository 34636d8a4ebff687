# Bugs

`scripts/index-journal` writes this page. [The first page](../README.md) says where to begin.

- [A backlog of renewals ended its stream](backlogs-of-renewals.md)
- [A backup after a recovery could end a node that was built with assertions](backup-after-a-recovery.md)
- [A backup told eras apart by time](eras-in-backups.md)
- [A backup went on from a majority that was given up](given-up-history.md)
- [A bare majority does not wait for its turn](bare-majorities.md)
- [A batch took keys from a large lease that was being deleted](batch-through-a-shield.md)
- [A boot token that vouched for an old disk](restored-tokens.md)
- [A bulk file in a gap of another was lost](nested-files.md)
- [A busy key stayed locked while the tickets' segment was lost](batches-anchored-elsewhere.md)
- [A busy key stayed unwritable on slow disks, or after a pause](seniors-against-batches.md)
- [A cache that outgrew its size](cache-growth.md)
- [A cancelled call took the key from a holder](withdrawn-holders.md)
- [A cancelled JSON lock stayed in the queue](json-lock-over-http2.md)
- [A candidate forgot its proposal in a power cut](forgotten-candidacy.md)
- [A candidate kept an expired intent for as long as it copied](expired-intents-of-candidates.md)
- [A catch-up began anew at each change of view](catch-up-across-views.md)
- [A catch-up that a majority needed waited behind bulk copies](catch-ups-behind-copies.md)
- [A catch-up that fetched nothing queued behind other copies](empty-chunks.md)
- [A checkpoint ran twice if a file could not be deleted](checkpoint-run-twice.md)
- [A client that renewed 25,000 leases on time lost half of them](many-leases.md)
- [A client that synced its endpoints knew only one site](synced-clients-knew-one-site.md)
- [A client's own large reads ended its lease](large-answers-ended-a-lease.md)
- [A clock that was ahead for two seconds misplaced the next two hours](until-after-a-clock-step.md)
- [A combiner with a full link serves its writes late](combiner-on-a-full-link.md)
- [A command that was given a tunnel worked on another ring](commands-on-the-wrong-ring.md)
- [A commit in doubt keeps its locks in healthy segments](locks-of-a-commit-in-doubt.md)
- [A commit in doubt kept the read locks beside its writes](read-locks-beside-writes.md)
- [A commit that came after the comparison](comparing-late-commits.md)
- [A comparison that a recovery cut short](comparing-beyond-a-recovery.md)
- [A copy on a slow link began again for ever](lapsed-pins.md)
- [A count of healthy keys timed out while another range had no majority](count-beside-a-lock.md)
- [A cover's root stops healthy segments](cover-root-outage.md)
- [A crowd of watches fell out of a short history](crowds-and-a-short-history.md)
- [A crowd of `Lock` calls failed instead of waiting](crowds-at-a-lock.md)
- [A delayed abort of an overruled line was taken after the ruling](late-aborts.md)
- [A disk from an abandoned merge committed half of a transaction](abandoned-merge.md)
- [A disputed commit was kept only in part](parts-of-a-disputed-commit.md)
- [A donor's subdomains](donor-subdomains.md)
- [A failed leave exited with 0, and SIGHUP killed a node](exit-codes-and-hangups.md)
- [A flipped bit in a fresh manifest cost the whole store](fresh-manifests.md)
- [A flipped bit under a cached page restarted the node for ever](damage-under-the-cache.md)
- [A folder that had lost its last files restored an earlier moment without a word](lost-last-files.md)
- [A follower could not make room on a full disk](follower-on-a-full-disk.md)
- [A follower did not end when its keys were out of service](follower-in-a-long-outage.md)
- [A follower did not save what it had fetched when the ring was lost](fetched-but-unsaved.md)
- [A follower knew none of the new nodes](follower-left-behind.md)
- [A follower merged full backups that nothing could read](merged-pages-that-grew.md)
- [A follower on a slow link](follower-on-a-slow-link.md)
- [A follower that was given `--keep-leased` later still left those keys out](keep-leased-given-later.md)
- [A follower that was killed after a gap](follower-after-a-gap.md)
- [A follower that was stopped beside a paused node left out the last writes](last-round-of-a-follower.md)
- [A follower that was stopped in its first full backup reported success](follower-stopped-without-a-full.md)
- [A follower's frame of changes could be three times its bound](frames-beyond-their-bound.md)
- [A following import missed that etcd had gone back](import-missed-a-restored-etcd.md)
- [A forged time in a backup made a restore panic](forged-time.md)
- [A forgotten ancestor passed for a rival](forgotten-ancestors.md)
- [A forked Python process was told of a commit that never happened](forked-library-took-a-repeat.md)
- [A founder that missed the first view could not stand in](founder-without-a-view.md)
- [A fragment's header ran ahead of its events](fragment-header.md)
- [A full backup never ended on a slow link](backups-on-a-slow-link.md)
- [A full copy skipped a key that was overwritten between two chunks](key-between-chunks.md)
- [A full member of an idle ring fetched the same rows for ever](full-member-kept-pulling.md)
- [A full member stopped its group's collection of tombstones](full-member-stops-collection.md)
- [A full member stored the others' puts until it hung](full-member-stored-puts.md)
- [A full member that had missed the deletes stayed full](full-member-missed-deletes.md)
- [A full member that restarted skipped a repair for good](full-member-skipped-a-repair.md)
- [A full ring refused a delete that had a name](named-deletes-on-a-full-ring.md)
- [A gateway defeated the undoing of a mistaken recovery](gateway-after-an-undone-recovery.md)
- [A gateway did not see its calls through](gateway-drain.md)
- [A gateway joined a second ring at one of its seeds](seeds-of-two-rings.md)
- [A gateway that stopped left a cancelled `Lock` in its queue](stop-cut-a-withdrawal-short.md)
- [A gateway's further coordinators lost the ring, and took too much memory](coordinators-lost-the-ring.md)
- [A group without a majority waited for its source's other pulls](catch-ups-behind-urgent-pulls.md)
- [A guarded transaction dropped a later write](guard-misses-a-drop.md)
- [A healthy range's watch was cancelled inside a leap](watch-cancelled-inside-a-leap.md)
- [A healthy segment lost its history in a merge](history-lost-in-a-merge.md)
- [A hole that nobody mends](unmended-head-start.md)
- [A home-made lock had two holders on a healthy ring](distinct-revisions.md)
- [A hot value was sent whole to every reader who asked twice](hot-values-sent-whole.md)
- [A hundred processes that stayed overloaded after a fault](crowded-cores.md)
- [A hung disk froze its node after 64 MiB of writes](hung-disk-froze-its-node.md)
- [A kill while a last page was being mended lost the table](killed-while-mending.md)
- [A killed import left a lease that etcd had revoked](leases-of-a-killed-import.md)
- [A killed restore left its values in a scratch folder for good](scratch-folder-left-behind.md)
- [A large delete kept nodes silent for seconds](long-deletes.md)
- [A large delete overwhelmed the watchers' node](crowds-and-large-deletes.md)
- [A large drop cancelled a prompt watch](large-drop-cancelled-a-watch.md)
- [A large lease did not end while a client overwrote its keys](overwritten-keys-kept-a-large-lease.md)
- [A large lease never ended on slow links, and the tries filled them](large-lease-on-slow-links.md)
- [A large transaction stayed locked for minutes after its coordinator's death](large-orphans.md)
- [A late view makes a group wait for a lost disk](late-view-and-a-lost-disk.md)
- [A late write of a restore](late-writes-of-a-restore.md)
- [A leap of the ring's time hid a majority's writes](leaps-hid-writes.md)
- [A learner stopped the writes of a segment with slow syncs](contested-timeout.md)
- [A lease ended late after its segment moved](lease-late-after-move.md)
- [A lease lost its grace when most of its replicas restarted](waiting-reports-forgotten.md)
- [A lease that a recovery had granted again ended early](revived-lease-ended-early.md)
- [A lease that had just ended was not called gone until all keys had been searched](ended-leases-waited-for-the-search.md)
- [A lease was said to be missing, and then granted again](lost-leases-taken-for-missing.md)
- [A lease with many long keys never ended](large-leases.md)
- [A lease with many long keys was seen partly revoked](long-keys-of-a-lease.md)
- [A leave failed if writes outran the copies](leave-outrun-by-writes.md)
- [A leave that never ended](endless-leaves.md)
- [A leaver gave up while the only spare had a stop claim](leaver-gave-up-beside-a-claim.md)
- [A leaver that was killed during an ingestion kept rows on its disk](wipe-after-ingestion.md)
- [A live member that was suspended, and a reader that a seal ended](two-seeds-of-b4e72cea.md)
- [A load without a bound](unbounded-loads.md)
- [A lock was held for ever, and a named request ran twice, in a healthy range](lease-rows-given-up.md)
- [A lock's first waiter slept on](waiter-behind-a-recreated-key.md)
- [A lock's key was withdrawn after a read had adopted it](keys-adopted-by-a-read.md)
- [A lock's key was withdrawn after it was read beside a write](keys-read-beside-a-write.md)
- [A log that had lost its end passed for a sound one](short-log.md)
- [A long-replaced member took a range back to its day, without any flag](long-replaced-member.md)
- [A machine's shutdown made the nodes of `torc up` leave](shutdown-reshaped-up.md)
- [A majority of folders that were copied file by file](copied-files.md)
- [A majority whose time had stood still gave up a write](paused-majority.md)
- [A member that could not catch up kept its seat](stuck-members.md)
- [A member that keeps restarting](crash-loops.md)
- [A member that served nothing was counted as a voter](outranked-voters.md)
- [A member that was given up stood still when it came back](searches-of-given-up-members.md)
- [A merge and a split in one turn](merge-and-split-in-one-turn.md)
- [A merge with a lossy range ended a healthy range's history](merge-of-gaps.md)
- [A model and random runs for guards and long keys, and two holes in the counting](testing-guards-and-long-keys.md)
- [A named drop had two outcomes](named-drop.md)
- [A named write ignored two headers](headers-of-named-writes.md)
- [A new spare knew only the members](lone-spares.md)
- [A new watch depended on the segments of others](watches-that-begin-together.md)
- [A newcomer got its share by balance and by repair](newcomer-filled-twice.md)
- [A node could stay overloaded for good](overloaded-for-good.md)
- [A node hung up on its clients although its whole site was cut off](lone-site.md)
- [A node kept more of a request than it had counted](kept-requests.md)
- [A node kept the aborts of a line that had been overruled](overruled-aborts.md)
- [A node left, and was then needed for a roll call](leavers-that-are-missed.md)
- [A node of another ring ended a follower's folder](holds-in-another-ring.md)
- [A node stood still while it made parity for a compaction's files](parity-held-checkpoints-up.md)
- [A node that ran through an outage ended the history and every hold](history-through-outages.md)
- [A node that restarted itself forgot SIGTERM](forgotten-leave.md)
- [A node that was cut off served a new watch below a compaction](compactions-missed-by-a-new-watch.md)
- [A node that woke from a suspend did not know that it was behind](suspended-machines.md)
- [A node was safe to stop while another was leaving](safe-to-stop-beside-a-leaver.md)
- [A node was safe to stop while two members were cut off](cut-off-members.md)
- [A node went on announcing the commits of a line that had been overruled](overruled-commits.md)
- [A node whose store was set aside did not rejoin without seeds](no-way-back.md)
- [A node with many seats called itself sick](sick-with-many-seats.md)
- [A node's budgets added up to more than its memory](budgets-together.md)
- [A notice of progress went back below the start of a watch](progress-below-a-start.md)
- [A page of records that was too large to send](record-page.md)
- [A patient waiter failed as compacted](patient-waiters.md)
- [A pause was called an overload](pause-called-overload.md)
- [A POST from a foreign page](cross-site-post.md)
- [A power cut just after the first seals left the ring paused](arbiter-signs-first.md)
- [A power cut with very slow syncs](power-cut-with-slow-syncs.md)
- [A put said that a lease was gone before its keys were](lease-gone-before-its-keys.md)
- [A Python function that read in parallel lost updates](parallel-reads-in-python.md)
- [A queue's first key was withdrawn after it was read beside a write](first-key-beside-a-write.md)
- [A quiet watch is cancelled if its node is away for longer than the history](watch-of-an-absent-node.md)
- [A quiet watch starved beside a busy one that was read slowly](quiet-beside-busy.md)
- [A quiet `Lock` or `Observe` was closed after 20 minutes](waiting-calls-taken-for-stalled.md)
- [A race in the store hid a bulk file from watches and catch-ups](half-ingested-file.md)
- [A read that had followed a change of view asked its learner too seldom](carried-on-reads.md)
- [A read-write lock had two writers](shared-revisions.md)
- [A reader could claim a backup, and hold history for ever](readers-claims-and-holds.md)
- [A reader could give the ring a border of 700 KB](long-borders.md)
- [A reader fenced a busy listing when the central site returned](fence-after-a-handover.md)
- [A reader's unread streams stopped the following backup](readers-that-stopped-a-follower.md)
- [A recovered commit was applied in one turn](recovered-commits-in-one-turn.md)
- [A recovered line excused every missing version](comparing-after-a-leap.md)
- [A recovery at a site that was only cut off](recover-in-partition.md)
- [A recovery by spares set revisions back by a year](leap-of-spares.md)
- [A recovery ended nodes whose name or invitation had gone bad](restart-without-names.md)
- [A recovery gave up older data without `--give-up-older-data`](older-data-without-its-flag.md)
- [A recovery granted a revoked lease again](revoked-lease-revived.md)
- [A recovery hid a committed key from scans](commits-in-a-blind-batch.md)
- [A recovery kept part of a large transaction without a word](half-stored-commits.md)
- [A recovery never finished after wide retried commits](notes-in-every-assignment.md)
- [A recovery of keys that another group still served](recovery-across-a-split.md)
- [A recovery still tore some retried commits, and did not always say so](torn-without-a-word.md)
- [A recovery that may lose writes ends the history](history-after-a-recovery.md)
- [A recovery that was outranked](outranked-recovery.md)
- [A recovery tore a large overwrite, because it had locked twice](overwrite-that-locked-twice.md)
- [A recovery tore a transaction of which the survivors had a later attempt](later-attempts.md)
- [A recovery tore transactions of which the survivors had every part](torn-by-a-recovery.md)
- [A refused `Lock` left a lease behind](leases-of-refused-locks.md)
- [A released hold was renewed while the hidden range was down](released-hold-was-renewed.md)
- [A renewal from a fast clock stopped the ring](renewal-from-a-fast-clock.md)
- [A renewal that failed over JSON had the status 200](status-of-a-failed-stream.md)
- [A renewed invitation took a node out of its site](renewal-dropped-the-site.md)
- [A repeated import left a lease that etcd had revoked](import-left-revoked-leases.md)
- [A repeated recovery named a commit for a range without any copy](commit-in-a-range-without-copies.md)
- [A repeated recovery tore a retried commit, and a later one could bring it back](retried-commits-in-a-repeat.md)
- [A repeated `Lock` erased its holder's value](repeated-lock-erased-value.md)
- [A replacement of the authority could not be finished after a crash](finish-could-not-be-repeated.md)
- [A replica that had got a drop late froze at the next write of the range](walk-of-a-dropped-range.md)
- [A restart filled a full member's reserve](a-restart-filled-the-reserve.md)
- [A restarted member never caught up with a few large writes](catch-up-outrun-by-large-writes.md)
- [A restore failed if it lost its link while a client compacted](restore-beside-a-compaction.md)
- [A restore failed in a range that had just been emptied](loads-into-emptied-ranges.md)
- [A restore let every user read the changes](readable-changes.md)
- [A restore or an import never dialled a node again](commands-kept-dead-connections.md)
- [A restore reported success although a recovery had given up its writes](restore-through-a-loss.md)
- [A restore that had ended still replaced and deleted keys](writes-of-a-dead-restore.md)
- [A restore that the hypervisor announces](announced-restores.md)
- [A restore to a time of day had later writes](restores-to-a-time-of-day.md)
- [A restore to a time of day trusted one segment's clock](readings-of-one-segment.md)
- [A restore took another zone's time for UTC](times-in-other-zones.md)
- [A restored member gave up an earlier write](comparing-earlier-writes.md)
- [A retired node in a container joined again at once](retired-container-joined-again.md)
- [A returning manager committed half of a transaction](returned-record.md)
- [A revision outlived the ring that gave it out](revision-of-another-ring.md)
- [A revision that had expired could be held](expired-holds.md)
- [A revocation reached nobody, or was not stored](unheard-revocation.md)
- [A ring of 1,000 processes that never became whole](thousand-nodes-under-faults.md)
- [A rival's commit was sent to the recovered group](commits-from-before-a-recovery.md)
- [A ruling for a holdout did not bring its commit back](commits-of-a-holdout.md)
- [A seat stayed without a vote while its copy waited for a site](vote-that-waited-for-a-site.md)
- [A seat went back to a node that kept restarting, again and again](seat-back-to-a-crash-loop.md)
- [A seated member compared too little](comparing-while-seated.md)
- [A second process could touch a running node's log](late-store-lock.md)
- [A second `torc up` joined the first one's ring](second-up.md)
- [A seed in which every recovery was refused](lost-founding.md)
- [A seed that never ended, and a leave that hardly did](slow-seeds.md)
- [A shared page declined its own callers](page-that-declined-its-callers.md)
- [A slip in the account of readers' memory aborted the node](slip-in-the-account-of-memory.md)
- [A snapshot of a founder's volume made a second ring](founder-from-a-snapshot.md)
- [A source that has let go of its copy](sources-that-let-go.md)
- [A spare left while a recovery was seating it](stand-ins-that-leave.md)
- [A spare wiped itself although nobody had heard it resign](unheard-resignations.md)
- [A stale read named a revision at which its value was false](stale-read-of-a-collected-time.md)
- [A stall in mid-turn lost a mark](lost-mark.md)
- [A stuck ring that was said to be mending itself](stalled-repairs.md)
- [A sudden flood on slow disks was not refused](long-syncs-hid-a-flood.md)
- [A tail that split too often to be repaired](splitting-tail.md)
- [A tail that stayed down](tail-that-stayed-down.md)
- [A tail that stayed on a full core](tail-on-a-full-core.md)
- [A thin copy that was filled at the second try hid writes from pulls](thin-fill-without-index.md)
- [A transaction of gets at many revisions was never answered](gets-at-many-revisions.md)
- [A transaction was refused for going over the same rows too often](repetitive-transactions.md)
- [A very old disk was taken for a rival](very-old-disk.md)
- [A view that came back](revived-views.md)
- [A view that is chosen late seats a run that is gone](late-views.md)
- [A view was written before the holds that it prolongs](holds-before-a-leap.md)
- [A wait for an overloaded peer was called a round trip](overload-called-round-trip.md)
- [A waiter's key was kept although nobody was shown it](overpinned-waiter.md)
- [A watch could not be cancelled behind 64 waiting requests](cancellation-behind-progress.md)
- [A watch could not get past 240 MiB of previous values](large-previous-values.md)
- [A watch of a busy key, or a restart beside one, froze its replicas](busy-key-froze-replicas.md)
- [A watch of an absent key could not resume, and etcd's double barrier opened](barrier-opened-early.md)
- [A watch that could not begin held up its stream's other requests](requests-behind-a-stuck-create.md)
- [A watch that resumes after a fragment repeats events](resumed-fragments.md)
- [A watch went on from a revision beyond the recovery](revisions-beyond-a-recovery.md)
- [A weak node fell sick after it had shed enough](sick-while-recovering.md)
- [A web page could read a plain node's reports](reports-under-a-foreign-name.md)
- [A witness never forgets a node](witness-rows.md)
- [A write committed minutes after its coordinator had died](late-combined-writes.md)
- [A write of a busy key starved if it also read a long range](long-reads-beside-a-busy-key.md)
- [A write that named a busy range starved](ranges-that-starved.md)
- [A wrongly suspected steward got a rival](suspected-steward.md)
- [After a drop, a lease of two keys ended in two transactions](lease-in-parts-after-a-drop.md)
- [After a power cut the newest tables had empty parity](empty-parity.md)
- [After a recovery from thin copies, replicas differed for good](half-filled-thin-copies.md)
- [After a recovery, a backup of seconds ago was called years old](ages-after-a-recovery.md)
- [After a restart, an idle store kept the room of a deleted range](dropped-room-after-a-restart.md)
- [All commits stopped for 14 seconds](fourteen-seconds.md)
- [An acceptance of which no witness had heard](unheard-acceptances.md)
- [An event lacked its previous value](previous-value-of-a-new-key.md)
- [An idle ring shed writes](shed-by-an-idle-ring.md)
- [An idle ring split and merged a segment for ever](endless-merges.md)
- [An import dropped keys that had moved to another lease](import-dropped-moved-keys.md)
- [An import failed because its first member hung](import-and-a-hung-member.md)
- [An import gave a lock to its waiter](import-gave-locks-to-waiters.md)
- [An import succeeded although its file had shrunk](import-of-a-changing-file.md)
- [An import took any folder called `read` for a lock](import-took-folders-for-locks.md)
- [An interrupted `torc recover` left the ring paused](abandoned-recoveries.md)
- [An open commit stalls members that start on a full disk](open-commit-on-a-full-disk.md)
- [An orphan's read lock outlasted a restart](read-locks-after-a-restart.md)
- [An outage of the leases' own rows counted](lease-ages-in-outage.md)
- [An unfinished proposal waited for the worst moment](unfinished-views.md)
- [An unreadable block kept a node from starting, or cost its sound neighbours](unreadable-blocks.md)
- [Anti-entropy in small chunks ignored the limit on copies](unpaced-anti-entropy.md)
- [Backups gave up where they could have gone on](backups-that-would-not-wait.md)
- [Behind a gateway for plain clients, commands dialled nodes without TLS](commands-dialled-without-tls.md)
- [Beside one broken link, a recovery stopped healthy ranges](recovery-beside-a-broken-link.md)
- [Bursts of readings hurried the ring's time](borrowed-time.md)
- [Catch-ups that only seemed to advance](catch-ups-that-only-seem-to-advance.md)
- [Commands aborted when their output went to `head`](panics-on-a-closed-pipe.md)
- [Commands crawled while a site was down](commands-and-a-dead-site.md)
- [Comparisons across splits and merges](comparing-across-borders.md)
- [Connections held more than the budget](unread-answers.md)
- [Copies from a time when the spares were away](last-witness.md)
- [Copies that never ended on a slow line](slow-line.md)
- [Copies that never stopped](endless-copies.md)
- [Corners in which torc answers otherwise than etcd](differences-from-etcd.md)
- [Damage at the end of a timeline](damaged-end.md)
- [Damage to an index deleted every sound key](lost-timelines.md)
- [Data that every user could read](readable-data.md)
- [Dead connections were kept, and full ones were broken](dead-and-full-connections.md)
- [Different clients' data was compressed together before it was encrypted](compression-before-encryption.md)
- [Digests that were too short](short-digests.md)
- [Doomed creations made a healthy listing unreadable](outage-of-the-residues.md)
- [Each start wrote all transaction records again, and used up the log's reserve](records-written-at-each-start.md)
- [Eight tests that had been eased](tests-that-were-eased.md)
- [Every lease seemed to have run out after a leap](time-to-live-after-a-leap.md)
- [Faults that were found, and for which no fix has been tried](found-and-not-yet-tried.md)
- [Finishing a lossy recovery said "nothing was lost"](repeat-that-lost-nothing.md)
- [Five faults of the commands among pipes, signals and encodings](commands-among-pipes-and-signals.md)
- [Five kinds of input were misread without an error](misread-input.md)
- [Five megabytes of bulk files took replicas past 2 GiB](compressible-files.md)
- [Five small faults of the tools](small-faults-of-the-tools.md)
- [Five smaller faults around certificates](small-faults-of-certificates.md)
- [Four claims that were false in some seeds](four-stories-on-other-seeds.md)
- [Four gaps in how two groups meet](rival-gaps.md)
- [Four slips of the operator's tools](four-slips-of-the-tools.md)
- [Full disks ended leases](leases-without-room.md)
- [Gaps in the witnesses](witness-gaps.md)
- [Garbage piled up while a member was away and there was no spare](garbage-without-a-spare.md)
- [Guards refused writes although their keys were unchanged](guards-refuse-too-much.md)
- [Holds in a crowd lasted twice as long](crowded-holds.md)
- [Holds that never ended, or undid a compaction](holds-without-end.md)
- [Holds through a restart of the whole ring](holds-through-restarts.md)
- [Holes found by attack](holes-found-by-attack.md)
- [Holes in the first eras](holes-in-eras.md)
- [JSON with line breaks in its base64 was refused](line-breaks-in-base64.md)
- [Kills alone called for an operator](many-restarts.md)
- [Kubernetes' controllers missed restored objects](restore-hides-objects.md)
- [Large writes and watches on a slow line](slow-line-requests.md)
- [Large writes on a narrow link mostly timed out](large-writes-on-a-narrow-link.md)
- [Large writes timed out below 60 Mbit/s](uploads.md)
- [Leased keys can exceed what one commit carries](leases-beyond-one-commit.md)
- [Leases that were renewed on time ended](renewed-leases-ended.md)
- [Leases that were stuck held up all others](stuck-leases.md)
- [Leavers wiped their disks although a group would ask for them](leavers-and-unheard-groups.md)
- [Lists from two copies of the authority](diverged-revocations.md)
- [Long lists of revocations flooded the links, and were then refused](long-lists-of-revocations.md)
- [Machines that an old recovery gave up halted the live group](given-up-machines-halt-a-range.md)
- [Many orphans were recovered too slowly](watchdog-backlog.md)
- [Many small drops starved a watch](drops-starved-a-watch.md)
- [Many spares wiped themselves, since each was missed by only a few members](many-leavers.md)
- [Many splits at once kept nodes silent](many-splits.md)
- [Many stalled watchers stopped a prompt one](stalled-watchers.md)
- [Members that have forgotten a promise](forgotten-promises.md)
- [Merges added up range tombstones beyond the largest packet](bounds-at-a-merge.md)
- [Moves by choice weakened groups](moves-by-choice-weakened-groups.md)
- [New views kept an expired intent locked](expired-intents-and-new-views.md)
- [New watches of a lost range kept out those of healthy keys](watches-crowded-out.md)
- [No lease ended while a ring shed part of its load](shed-scans.md)
- [No repair ended while syncs took seconds](repair-with-slow-syncs.md)
- [Nodes that return in the midst of their recovery](overtaken-recovery.md)
- [Nodes that were out served on, because they had the old binary](old-binaries-after-a-recovery.md)
- [Observations that nobody has explained](unexplained.md)
- [Older invitations that had been edited stopped working](edited-invitations.md)
- [On a disk that root had filled, deletes and then reads stopped](disk-filled-by-root.md)
- [On a disk without free inodes, nodes exited and could not be started](disk-without-inodes.md)
- [On a full ring, the search for the keys of lost leases waited for room](search-on-a-full-ring.md)
- [On btrfs the reserve was gone at a start, or freed nothing](reserve-on-btrfs.md)
- [On slow disks, a trickle of puts stopped every bulk load](loads-onto-slow-disks.md)
- [One absence of a spare left a site with a majority](spare-that-was-away-once.md)
- [One busy key stopped a bulk delete](busy-keys-in-bulk-writes.md)
- [One client kept every lease in the ring](floods-of-renewals.md)
- [One failed write at the end of a salvage hung the node](salvage-hung-on-a-failed-write.md)
- [One fault leaves a ring of small segments dead](repair-storms.md)
- [One flipped bit in FORMAT kept a node from starting](format-bit.md)
- [One flipped bit in the manifest made a start spin for ever](manifest-loop.md)
- [One full node stopped all writes, and all was called well](one-full-node.md)
- [One gateway with a flaky link kept every lease in the ring](one-node-kept-every-lease.md)
- [One half-broken node starved repairs](half-broken-nodes-starved-repairs.md)
- [One key's history filled disk after disk](history-in-moves.md)
- [One member has stored a commit that a recovery then aborts](commit-heard-by-one.md)
- [One orphan ended a healthy range's whole history](gap-in-the-history.md)
- [One range's outage failed every health check and request for progress](one-key-for-health.md)
- [One range's outage reached others](outages-that-spread.md)
- [One read after 44 drops took replicas to 2.5 GiB](tombstones-for-each-slice.md)
- [One segment's part of a large commit took one turn](large-parts-in-one-turn.md)
- [One source for every copy](crowded-sources.md)
- [One stale name among the seeds kept every node from starting](parked-seed.md)
- [One stale signer made a recovery lose a range under "nothing was lost"](stale-signers.md)
- [One stuck renewal gave every lease its time again](a-stuck-renewal-prolonged-all-leases.md)
- [One stuck renewal withheld the answers of the others](renewals-behind-a-stuck-one.md)
- [One transaction froze a node](txn-freeze.md)
- [One wait for disks had two names](hedge-blamed-for-the-reserve.md)
- [One watcher's lull replaced the one that another needed](one-lull-for-all.md)
- [One write killed the watchers' node](watchers-memory.md)
- [Opening a long cover took a whole core](cover-opening-cpu.md)
- [Orphans after a blackout](orphans-after-a-blackout.md)
- [Plans for a presplit piled up, and stopped repairs](piled-up-plans.md)
- [Proof of descent](proof-of-descent.md)
- [Purges waited for a checkpoint that could not begin](purges-without-inodes.md)
- [Quick moves lost a pedigree, and stranded a former member](pedigrees-lost-in-quick-moves.md)
- [Quick restarts of a whole ring move a seat](quick-restarts-move-a-seat.md)
- [Quiet watches that had fallen behind queued for eight slots](quiet-watches-behind.md)
- [Quotas that `statvfs` does not show](hidden-quotas.md)
- [Read locks were released below their commit](releases-below-the-commit.md)
- [Reads escaped the budget of memory](unbudgeted-reads.md)
- [Reads of compressible values took a node to 4 GiB](unpacked-reads.md)
- [Renewals that a node had no room to read did not keep their leases](renewals-beyond-a-full-queue.md)
- [Renewed certificates that were not taken up](renewals-that-were-missed.md)
- [Repairs kept choosing spares that lose packets](lossy-spares.md)
- [Replicas that had missed a bulk file could not be put right](repairing-differences.md)
- [Reports that only a minority heard kept a lease for ever](a-minority-kept-a-lease.md)
- [Requests for progress froze the healthy watches of a stream](progress-beside-a-stuck-watch.md)
- [Restarts gave another site a majority](site-majority.md)
- [Restarts used up the WAL's kept files](restarts-on-a-full-disk.md)
- [Restarts with a wall clock that steps ahead](restarts-and-the-wall-clock.md)
- [Restores and bulk deletes of keys with leases](restores-and-leased-keys.md)
- [Restores of folders that are not whole](restores-of-damaged-folders.md)
- [Rival recoveries outbid each other on slow disks](recovery-duel.md)
- [Rival views of one epoch were taken for each other](equal-epochs.md)
- [Running nodes exited when another ring appeared at a dead seed's address](foreign-seed.md)
- [Seats were taken from nodes that were alive](evicted-alive.md)
- [Segments that were never collected](starved-collection.md)
- [Several checkpoints within one turn](checkpoints-in-one-turn.md)
- [SIGINT did not end a node whose disk hung or had no room](sigint-on-a-hung-disk.md)
- [SIGINT waited for a whole checkpoint](sigint-and-checkpoints.md)
- [Small answers were refused as too large](sorted-too-late.md)
- [Small segments stayed on the first nodes](small-seats.md)
- [Spares that come and die can outnumber the live witnesses](passing-spares.md)
- [Status and alerts that were too calm](calm-status.md)
- [Status hid starved repairs, and a deaf voter](status-hid-starved-repairs.md)
- [Stories that passed by the luck of their seed](lucky-stories.md)
- [Streams and connections held memory that no budget counted](uncounted-connections.md)
- [Stuck seats and fixed timeouts](stuck-seats-and-timeouts.md)
- [Syncs of a second stopped a busy key](syncs-of-a-second.md)
- [Tests that failed now and then](rare-failures.md)
- [The base of a lost thin member](thin-bases.md)
- [The checker rejected a right count before a drop](checker-tie-with-a-drop.md)
- [The connections to peers had no common budget](transport-memory.md)
- [The first key was not kept if the read had a filter](filtered-first-key.md)
- [The first read after a restart walked every tombstone](saved-tombstone-runs.md)
- [The first start of a new release failed on a full disk](upgrade-on-a-full-disk.md)
- [The guard missed keys that a transaction named but did not read](guard-of-unread-keys.md)
- [The headers of `Observe` went backwards](observe-went-backwards.md)
- [The last survivor could not be recovered](last-survivor.md)
- [The libraries failed on healthy rings](libraries-failed-on-healthy-rings.md)
- [The libraries went on in another ring](libraries-met-another-ring.md)
- [The manual's list for Prometheus dropped a dead gateway](dead-gateway-was-unlisted.md)
- [The members of a healthy segment took different outcomes of one commit](two-outcomes-in-one-segment.md)
- [The nodes did not finish a recovery with `--folders-were-moved`](moved-folders-after-a-power-cut.md)
- [The parts of a restore left keys out between them](parts-that-did-not-meet.md)
- [The probes of many spares kept a slow group overloaded](probes-of-a-crowd.md)
- [The published rate of losing a range was too low](stale-durability-figures.md)
- [The purge of a dropped range stopped a whole group](purge-stopped-a-group.md)
- [The reserve lay beyond the bound on memory](reserve-beyond-the-bound.md)
- [The simulator demanded a group back that had lost most of its history](lost-history-beside-an-empty-seat.md)
- [The simulator objected to the leap of spares](check-of-the-spares-leap.md)
- [The simulator waited for a lease of a day to end](simulator-awaited-revived-leases.md)
- [The syncs of a start used up the time for orphaned commits](syncs-of-a-start.md)
- [The test of compression under TLS depended on timing](equal-values-in-the-test-of-leaks.md)
- [The third dead member's seat waits for a full copy](third-empty-seat.md)
- [The upgrade dropped an old recovery's doubts, and replicas differed](doubts-of-disk-format-10.md)
- [The WAL's reserve never shrank](wal-reserve-never-shrank.md)
- [Thousands of wide watches were minutes late](late-wide-watches.md)
- [Three cases in which a lease ends late](late-by-necessity.md)
- [Three fixes slowed some writers down](rivals-of-a-busy-key.md)
- [Three fresh seeds that failed without a wrong answer](three-fresh-seeds.md)
- [Three more tests that had been eased](three-eased-tests.md)
- [Three survivors need a recovery that may lose writes](rebooted-learner.md)
- [Transactions of many ranges held up their node](wide-transactions.md)
- [Transactions that needed a lost range kept a healthy key locked](doomed-transactions.md)
- [Two groups gave out the same revisions](leap-of-a-year.md)
- [Two groups that meet](rival-groups.md)
- [Two Kubernetes objects shared a revision](tied-objects.md)
- [Two refusals that came with the leap of a year](refusals-after-a-leap.md)
- [Two reservations of one busy key kept defeating each other](rival-reservations.md)
- [Two runs of one disk](two-runs-of-one-disk.md)
- [Two unreadable sectors in one stripe ended the node at every start](two-bad-sectors.md)
- [Two watches were called a crowd](two-watches-as-a-crowd.md)
- [Unfinished commits kept their own range from coming back](storm-of-unfinished-commits.md)
- [Values that a read of the past went by](passed-values.md)
- [Values that nobody had asked for](unread-values.md)
- [Values with a lease counted only as compressed](leased-values-uncounted.md)
- [Waiters for a lock kept whole pages](waiters-memory.md)
- [Waiters with padded ids shared a revision](padded-lease-ids.md)
- [Walks of a timeline that had no end](pile-up.md)
- [Wall clocks were blamed for a leap](clocks-blamed-for-a-leap.md)
- [Watches of the future froze a node](future-watches.md)
- [Watches with `prev_kv` queued for eight slots](crowd-of-previous-values.md)
- [What these fixes cost](cost-of-the-fixes.md)
- [Wide transactions took a node past 2 GiB](wide-requests-memory.md)
- [Wide transactions took neither a permit nor a place in a window](wide-writes-escaped-admission.md)
- [Wide watches killed their node](wide-watches.md)
- [Wipes that never crossed the empty years](wipes-in-lockstep.md)
- [Wipes that starve each other of the cache](starved-wipes.md)
- [With npm's etcd3, an answered add could count twice](clients-that-repeat.md)
- [With one moved folder, status and `torc recover` contradicted each other](moved-folder-in-a-recovery.md)
- [With `--part`, a restore checked only its own files](part-of-a-damaged-folder.md)
- [Witnesses that came back, and were never told](returned-witnesses.md)
- [Witnesses that ran, and were not told](unreached-witnesses.md)
- [Wrong advice on snapshots of memory](snapshot-advice.md)
- [`--give-up-older-data` also overruled the witnesses](witnesses-overruled-unasked.md)
- [`--until` restored a much older moment after a follower had lagged](date-of-a-merged-backup.md)
- [`--yes` confirmed later rounds, and slow nodes were put out](yes-confirmed-too-much.md)
- [`Campaign` refused a value of over 64 KiB](large-campaigns.md)
- [`import --missing-only` failed on a client's delete, and advised `--overwrite`](import-minded-a-clients-delete.md)
- [`next` failed for good after its counter had lost writes](counter-behind-its-keys.md)
- [`next` gave out a number twice after a lossy recovery](next-repeats-a-number.md)
- [`restore --until` included later writes if the backup's clock had been behind](until-after-a-slow-clock.md)
- [`safe-to-stop` invited a rolling upgrade that could not work](rolling-upgrade-that-cannot-work.md)
- [`torc join --gateway --link-mbit` wrote settings with which no gateway starts](gateway-with-a-link-limit.md)
- [`torc join --replace` pointed a node at an empty folder](replaced-data-folder.md)
- [`torc join --replace` spoiled settings, and misjudged the node](replacing-a-join.md)
- [`torc recover` saw nothing to recover in a range without a majority](recover-saw-nothing-to-recover.md)
- [`torc retire` took silence for an answer](retire-passed-over-silent-nodes.md)
- [`torc retire` waits for a node that has left](retire-waits-for-a-node-that-left.md)
- [`torc safe-to-stop` agreed to nodes that then became a majority](spares-told-to-stop-together.md)
- [`torc safe-to-stop` allowed a stop that ended all writes](safe-beside-full-disks.md)
- [`torc safe-to-stop` asked the machine's gateway](safe-to-stop-asked-the-gateway.md)
- [`torc verify` failed on a healthy ring after churn](verify-after-churn.md)
- [`torc verify` left out healthy replicas of an idle ring](verify-of-an-idle-ring.md)
