# Renewals through the ring

**The problem.** A model using torc at 5a8072a8 let short invitations expire, and the ring stopped at that second. Renewal meant 400 secret files and 400 people, and a new authority meant stopping every node and
changing every client at once. [Security](../../docs/use/security.md#renewing) says what there is now. The options that lost were only reasoned about, and none was built.

## What is signed

| option | why not |
|---|---|
| Each node makes a new key, and the authority signs its request | The authority would have to be on line when an absent node returns, and would sign keys that the ring tells it of |
| The authority makes new keys, and encrypts each for the old one | Secrets would travel, and a stolen old key would open the new one anyway |
| **The authority signs the keys in its own records again** | Chosen. The result is public, so anybody may carry it |

Expired invitations are not renewed. Their files lie on discarded disks, and the renewals are no secret.

A revocation has to cover renewals that its signer has never seen, since it may come from an old copy of the folder. Keeping the serial number would do that, but X.509 forbids it. A serial number was already a time and 64 random
bits, so a renewal keeps those bits, and a revocation goes by them. That holds across authorities too, and needed no new field.

## How it spreads

The renewals of 400 invitations take 375 KB, and 750 KB while two authorities sign. Revocations are sent whole to every peer whose fingerprint differs. The first node with renewals would so have sent 150 MB, which is 12 s of a donor's link.
Instead a node announces only its edition, and one that is behind asks one random peer every half second. As hidden keys in the ring, they would have needed a new kind of call, and a poll by every node.

On 60 nodes with 400 invitations, in one run on three cores of a machine with a load of 60:

| | the command took | all nodes sent | the busiest sent |
|---|--:|--:|--:|
| 10 idle seconds | | 8 MB | 0.2 MB |
| `renew` | 9.6 s | 32 MB | 2.4 MB |
| `replace` | 8.2 s | 52 MB | 9.3 MB |
| `replace --finish` | 4.4 s | not measured | |

So each node is sent about one copy. The commands' times include waiting for reports, which are up to five seconds old.

A node could have kept its renewal only in its data folder. But a year later its invitation's file would be useless, both after the loss of a disk and for the donor's own `torc status`. So it appends the renewal to that file. Appending needs no
right to the folder, which stays root's, and a torn addition harms nothing before it.

## Replacing the authority

The usual way has three steps: trust both, show the new, drop the old. Every node must have taken one step before any takes the next, and here a tenth of them change each hour.
So the old authority signs a certificate for the new one, and peers show that in their chain. A node that has heard nothing can verify them, and is still accepted itself, which leaves two steps. Only a node that misses all the time between them needs a person.

Clients cannot be shown that chain. Existing roots allow one certificate between them and a node's own, and this would be a second. So the client port shows the old certificate until the end, and clients get both roots beforehand.

Whoever has the old key can sign a second successor under the first one's name. A connection is therefore credited to the new authority by its signature, and not by its issuer's name, so that the thief's connections end with the old authority.
A node follows the first successor that it hears of. If a later one could win, a thief could take the ring back until the last step.

## Wrong guesses

I expected no connection between peers to be cut at the last step, since a node moves its routes to new connections when it is renewed. On 60 nodes, the logs showed 22 that were. I take them to be ones that a renewed node had dialled to a peer which was
not yet renewed, and which that peer did not use for its replies. The dialler took such a cut for a refusal, and waited a second. It now dials again at once.

`torc authority list | head` panicked. So would `renew` and `revoke` have, after signing and before telling the ring.

A model testing gateways found that status said "All is well" while a gateway's `--plain-cert` expired. That one is not renewed through the ring: the authority cannot tell it from other clients' certificates, whose keys would then never lapse.
