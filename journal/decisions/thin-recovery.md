# Recovering from thin members

## The problem

[Thin voters](thin-voters.md) make it possible that every survivor of a group has only the recent writes. `torc recover` would then
have seated new members, copied the thin ones, and reported success, with nearly all of the range gone. It would also have dropped the name of the seat's
holder from the view, and the holder would have deleted what might be the last full copy.

## The options

| where the check lies | why it was or was not chosen |
|---|---|
| Only in the command | Anyone who posts to `/recover`, or a holder that dies a moment after the command has looked, gets past it. |
| In the choice of the view | The promises show only the members' copies. A predecessor or a holder may have the older data, and the group would be refused for nothing. |
| In the catch-up | It hears from members, predecessors and holders, and is the one step at which the data is really taken. **Chosen.** |

The command makes the same check from the nodes' reports, so that it can explain the loss before it changes anything.

## The rules

- A stand-in for a thin seat is thin too, with the same base and holder.
- A roll call that finds the past of only a minority of the seats needs a copy whose resolved timestamp reaches the lowest base. It is the
  lowest and not the highest, because the thin member with the lowest base covers the time in between. That was [wrong if that member is lost](../bugs/thin-bases.md).
- A roll call that finds a majority is never held back. Any majority has a full member, but that member's resolved timestamp may lag for a moment.
- The operator's consent is a timestamp and not a flag. It lowers the bases to what the best copy has. If that copy vanishes before it has been
  read, the segment waits, and a new consent is needed.
- `torc recover` refuses as a whole while that consent is missing, even if other segments could be recovered without loss. To declare the full
  members lost for their sake would end the chance of bringing one back.

## Wrong guesses

- The design spoke of a holder that reaches the base as the usual case. On a range that is being written it is the exception. The base is taken
  a second or two after the holder's death, from members that have gone on resolving. The holder lacks only those seconds, so the command uses its
  copy all the same, and says between which revisions writes are lost.
- The first test on real processes ran `torc recover` at the holder just after starting it. The node knew no other yet, so the command said that no
  reachable node held any key, and suggested `--found-anew`. The commands now give such a node a second to meet its peers.

## Not covered

If all five members are lost and a holder is left, its copy cannot be used. `torc recover` names such nodes, and says that `--found-anew` deletes their copies.
