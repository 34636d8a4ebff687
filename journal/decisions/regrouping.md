# Regrouping the protocol

**The problem.** `maintenance/` had about 70 files, any of which could import any other. The witness state lay in `Io`, which every layer has. `Reach` named three types and `Answer` four.
Messages were listed in the order in which they had been invented, with names such as `Overdue` and `Disturbed`. Whether a replica could vote followed from seven fields, which each caller combined anew.

**How it was found.** By reading the crate as a newcomer would, and by counting its names.

## What was done

Other changes were landing all the time, so the moves were written as a script, rehearsed on the newest commit, and run once. It stopped at any file, message or repeated name that it did not know.

- `membership/`, `transfer/`, `covers/` and `placement/` are layers, and so is `witness/`.
- About fifty types have new names. Only each task's own `Stage`, `Phase`, `Step` or `State` repeats, and two aliases for a node's run.
- Messages, requests and replies have a file each, and are named and sorted by conversation.
- `Role` says whether a replica may vote, and its transitions within a view are asserted.

The check is `torc-sim run --digests`, which hashes every packet and every answer with its time. Sorting the messages changes their tags, and also which kind of message a seed's faults wait for, so it is a commit
of its own, which the digests cannot check.

## Wrong guesses, and options that lost

- **Four folders in place of one.** Placement reads a segment's reconciler, which owns the jobs of transfer and membership, so `reconciler/` had to be a fifth layer between them. And the files that extend the one
  task, `Maintenance`, use all five. They stay in `maintenance/` until that struct is divided, which no script can do.
- **An `io/` with only the clock, the disk and the outbox.** It still has the history's holds, the sequencer's appointment and the pace of copies. The replica reads all three, so each would become a parameter of
  many functions.
- **One enum for each conversation**, nested in `Message`. That adds a byte to a message, which moves every simulated arrival on a limited link, so the digests could have shown nothing. It was not tried.
- **Typed replies.** `Call` collects replies for every kind of task, and `Moved`, `Behind`, `NotServing` and `Outbid` answer many requests. It needs a type parameter and a rule for a reply of the wrong type, which is
  a design and no renaming. It is still to do.
- **Storing the role.** That would have changed the format on disk, and given the view and the role a way to disagree. The role is derived, and the fields stay.
- **Asserting transitions between views.** A view comes from a peer, and after a restore from old disks nearly any can follow any other. So a new view is only checked for one thing, that a voter has a whole copy.
