# Holding a release to the one before

## The problem

Four hundred donors will not upgrade at the same moment, and cannot each copy their data anew for every release. So from 0.2.0 on,
a release has to share a ring with the one before, and open its folders. The only guard was a file with the shapes of packets and records. Anybody
could record that file again without raising a version, and it knew nothing of the WAL, of RocksDB's files or of the leases' rows.

## The options

| option | |
|---|---|
| Build the last release in every run of the tests | It is the real thing, but compiles RocksDB a second time. Sharing a target folder would avoid that, but Cargo goes by the times of files, and could hand the test the same binary twice. |
| Keep a binary in the repository | It has 25 MB, and suits one kind of machine. |
| Keep only files that the release wrote | They cost nothing to check, but cannot show that two releases understand each other. |
| **Files in every run, and the real binary at each release** | Chosen. Five folders take 120 to 230 KB, and 117 packets with every shape take 20 KB. |

[Restarts and upgrades](../../CONTRIBUTING.md#making-a-release) describes the three tests. The mixed ring demands that each node keeps its
identity and its store. Right answers alone would prove little, since a ring that is upgraded node by node repairs each folder that the new release
cannot read.

## Seeing them fail

A release was made in a copy of the repository with `scripts/tag-release`, and its binary was built from the tag with `scripts/test-upgrade`.
Each of these changes was then made in turn, with the present shapes recorded anew, as might happen in a hurry. A blank means that the test was not run.

| change | packets and shapes | kept folders | mixed ring |
|---|---|---|---|
| None | pass | pass | pass |
| The WAL's checksum gets another seed | pass | **fail** | **fail** |
| The receipts of named requests get another prefix | pass | **fail** | pass |
| A flag of `torc node` is renamed | pass | **fail** | |
| Two timestamps in a packet change places | **fail** | | |
| A packet gets another byte, in the same version | **fail** | | **fail** |
| Both versions are raised, and the old ones are dropped | **fail** | **fail** | **fail** |
| Both are raised, the new byte is sent only in the new version, and the old folders are accepted | pass | pass | pass |

## Still open

[A later trial](next-release.md) added gateways, detours, a recovery and TLS.

- No test covers going back to the earlier release, or a mixed ring with TLS.
- The mixed ring sends no named requests and uses no leases. It meets thin voters, covers and recoveries only by chance.
- The example packets have the same small number in every field. They show that a translation can read and write each kind, and not that it puts each value in its place.
