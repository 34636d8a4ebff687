# A newcomer's trial

This trial used only the README, the documents that it leads to, and `--help`, and not the code. The task was to
set up a ring with TLS, join it from behind a router, undo a bad bot's work, and type wrong things wherever possible.

## The machines

Each machine was a network namespace with its own overlays of `/etc`, `/usr` and `/var`, on which the Debian package was installed.
There were six nodes at three sites, the operator's computer, and a donor on a private network behind a router that did NAT with
nftables. There was no systemd, so the nodes were started with the command that `torc join` prints in that case.

## What worked

- The ring was set up by the commands in [Operating a ring](../../docs/use/operating.md).
- The donor first joined with the port closed. Its log said so a second after it started, and `torc status` named it at both ends. It
  entered the ring by itself within a second or two of the port being forwarded. After 30,000 articles were loaded it held 16 segments and
  101 MiB. Told to leave, it handed them over in four seconds and wiped its copy.
- With a following backup running, a bot overwrote 29 of 100 keys under one prefix, deleted 11 and added one. After `torc restore --until
  --prefix --overwrite` the prefix was byte for byte as before. All 504 writes that had been acknowledged elsewhere meanwhile were there, and so was
  a key that differs from the prefix only in its slash.
- About a hundred wrong commands were tried. None changed a key, and none that was refused left a file behind.

## What got in the way

| what happened | what was done |
|---|---|
| The operator's first command was not found. The page never said to install torc on one's own computer, or where the package is. | The page says both. |
| The package lacked the dashboard that the page said was in it, and the page copied files from a source tree. | It is packaged, and the page uses the package's paths. |
| Before any node had founded the ring, `torc status` blamed the firewall. | It mentions founding. |
| `torc join` accepted a loopback address in `--listen` or `--advertise` for a ring that is elsewhere. | It refuses. |
| It accepted `--site nroth` with an invitation for `north`, and a quota of 5,000 GiB on a disk with 35 free. | It warns of both. Either may be meant, so it does not refuse. |
| An invitation made without `--join` was found to be useless only by its donor. | The operator is warned. |
| Just after stopping the bot, the restore said only that the folder "does not reach that moment". The changes of that minute were not saved yet. | It says to try again, and why. |
| A time without seconds, or with an offset, got "timestamp format is invalid". | The error shows the form. |
| Nothing said how to find out when the bot began. | [The page on backups](../../docs/use/backup.md#going-back-to-any-moment) does. |
| A restore with a read-only certificate advised running it again. | It says to mend the cause first. It still cannot say that nothing was written. |
| `--cert` beside a forgotten `TORC_KEY` got "KeyMismatch", with no file named. | The error names the files. |
| An endpoint without a port got an example with the peer port. | The example has the client port. |
| Every node warned "no boot token" because an "operation would block". The trial's machines shared one `/dev/shm`, as some containers do. | The warning says what holds the token. |
| `--endpoint` has to be typed every time, although the certificates can come from the environment. | Nothing. For `torc safe-to-stop` the endpoint is the node that is about to be stopped, and a forgotten variable would give an answer about another. |

## The dashboard

The same ring was then watched by Prometheus 2.42, with the packaged settings and under the benchmark's traffic. All 24 queries of the
dashboard were accepted, and 23 gave data. The other lists refusals, of which there were none. All ten alerts were evaluated. Grafana itself was
not at hand.

A test already demanded that every metric which the dashboard or an alert names exists. It now demands that of labels and their
values too, since Prometheus answers a query for a wrong one with silence.

## Forgetting old backups

A following backup never deleted a file. It now does with `--keep`, and only then, since a backup that vanishes by default is a worse
surprise than a disk that fills. It deletes only just after it has finished a full backup. It measures age in revisions and not by its own
clock, because a clock that jumped ahead would both start a full backup and make all the others look old.
