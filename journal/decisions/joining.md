# Packages and joining

## The problem

There was nothing to install, so each donor compiled RocksDB. Setting up a node then took six commands and an edit of the settings.
And the command that every invitation printed had no `--site`. A node that was started with it counted as a fourth site, named
"default", so the ring could put a third replica of a key at that machine's real site, and lose the key's majority with that site.

## The release

`scripts/release` lays the files out once, as they lie under `/usr/local`, and makes both the tarball and the package from that.
`cargo-deb` was the first choice. It would have been one more tool to compile, and a second list of files beside the tarball's.
`dpkg-deb` and `dpkg-shlibdeps` do the same in a dozen lines. The manual pages come from the command's own help, through `clap_mangen`.

Three things differ from a usual Debian package, on purpose:

- **It starts nothing, and an upgrade restarts nothing.** If many donors took an upgrade in the same minute, some ranges would lose
  their majority.
- **It does not own `/etc/torc/torc.toml`.** `torc join` writes that file, so dpkg would otherwise ask about it at every upgrade.
  An example with comments is in `/usr/share/torc`.
- **Purging keeps `/var/lib/torc`**, which may be the copy that a range needs to recover.

## The site

| option | |
|---|---|
| Always require `--site` | It would break every script that starts plain nodes on one machine, where sites mean nothing. |
| Have the ring refuse a site that it does not know | No node knows all the sites, and adding a real one would need a way round it. |
| **Put the site in the invitation, and refuse a new node that has an invitation but no site** | Chosen. The operator spells the name, once. |

A node that already has data and names no site only warns. Otherwise a renewed invitation without a site would keep a voter
from coming back after its next reboot. `torc join` copies the site into the settings for the same reason. A misspelt `--site`
still makes a new site.

`torc join` also uses the invited name as the node's host name. Nodes with one host name count as one machine, and many
donated machines are called "debian".

## What was tried

The tests package the binary that they have just built. They install it under another root, join a ring with it and have it take
over data. Run as root, they also do that with the real `dpkg` and `useradd`, in a throw-away overlay of the machine.

No test runs systemd. That part was tried by hand, on a fresh Debian 12 booted with `systemd-nspawn`, behind a NAT router in a
network namespace. Without `--advertise`, the command refused and wrote nothing. With the port not yet forwarded, it gave the node's
own explanation, and the node joined by itself once the port was open. The node then took over a replica, came back after `kill -9`,
kept running through a reinstallation, and left on `systemctl kill`. The tarball was tried in the same way. No other
distribution was tried, and neither was the container file.

## A wrong guess

*The first healthy answer means that the node has joined.* In that trial a node with data said so within a second of a restart,
before any peer had tried to dial it, so a wrong `--advertise` would have passed. `torc join` now waits six seconds before it asks.
