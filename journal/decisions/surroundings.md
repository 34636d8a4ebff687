# A node and its surroundings

Five ways in which a donor's machine stopped a healthy node. Each was found by a script on real processes, built from other stores' bug reports.

**The processor.** The build assumed x86-64-v2 and carry-less multiplication, for RocksDB's CRC32C. On a common virtual processor a node joined, and died of
SIGILL at its first checkpoint and at each start after it. The comment beside the flag said that RocksDB checksums every byte with that instruction. That was a wrong
guess: its tables use XXH3, its own log is off, and only the manifest has CRC32C. torc's one use of CRC32C chooses its instruction at run time. So the flags
are gone, which also makes `cargo install` and a checkout build the same binary. A check of the processor at the start was the other option, and would
have turned those donors away for nothing.

**The log.** A full pipe blocked the node's only thread at its next line. Lines now go through a queue of 4,096 to a thread, and the rest are dropped and counted.
`tracing-appender` does nearly that, but the store ends the process just after it logs an error, and that line would be lost. So an error waits up to half a second for the
log, and only once while the log is stalled. The other calls on the node's thread that could wait for a disk were the look at the invitation every two seconds
and the look at the free space, and both have moved. The drill's file is still read there, and so are rows that a dry run did not foresee.

**The boot token.** systemd empties an ordinary user's part of `/dev/shm` at logout. The node now looks every second, and as it stops, whether its file still has a name, and
writes it anew if not. The first idea was to look whether the *path* still leads to it. That is wrong: a file that was only renamed would then be left behind with a stale token
and a valid birth time, and could come back to vouch for an old copy of the disk. The folder's birth times are those of the start of the run, for the same reason.

**The clock.** A node signs its own certificate at the start, and dated it by its own clock. It now takes the invitation's date.

**The text around an invitation.** "site tomorrow" in a mail became the site. The site and the addresses are now in the signed certificate. Ignoring the lines of older
invitations would have moved their running nodes to the site `default` at the upgrade. They therefore still count, but only in the paragraph between the invitation's own heading and its
certificate, and any other line there is an error.

**Sockets.** `TCP_USER_TIMEOUT` also ends a connection whose reader has merely paused, so it is gone, and keepalives end an idle connection to a silent machine in 60 s
(it took 136). The price is that a silent machine with data in flight is now dropped after 10 to 20 minutes, like any client that finishes nothing.
`h2` ended a connection with about 35,000 unread small frames. Its budget now covers one stream's whole window, which lets a hostile connection hold 43 MiB in place of 8.
