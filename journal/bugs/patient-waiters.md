# A patient waiter failed as compacted

**Where it was found.** In commit `fd46961`.

**How it showed.** `etcdctl lock` had waited for longer than the history when its node restarted. It ended with "required revision
has been compacted".

**The cause.** Go's mutex watches the key ahead without notices of progress, so it resumes from where it began to wait. etcd keeps
that revision until somebody compacts it, whereas torc lets it go by age.

**The fix.** When a watch of one key is too old, the node reads the key a second after the history's beginning. If it exists there
and was last written before the watch's start, nothing was missed, and the watch goes on from that revision. A revision that a
client has compacted is still refused, as in etcd.

**The test** is `a_watch_of_one_key_outlasts_the_history_if_it_has_missed_nothing`.

**The cost.** One read before such a watch goes on or is cancelled.
