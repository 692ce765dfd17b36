# How is a lost ledger rebuilt from the stores?

**The rule.** Only a positive record counts. A recording is what its furthest *committed* head says, and mixers save a copy of
that head, a *checkpoint*, with each room's next parts. A recording is deleted only if a *tombstone* says so, and that is in the
stores before the deletion is acknowledged. Nothing is erased, collected or cut short because something else is absent.
The last parts of a live room, which no checkpoint covers yet, come from [proposals](bugs/recover-dropped-the-last-announced-parts.md).

## The problem

At 108a10a the ledger was the only index of the recordings. Each pack named its rooms and part numbers, but that is not enough:
a part that a kick or a new epoch had fenced off lies in its pack exactly like the one that took its number. And a deletion was
the *absence* of a head, so an older store binary, which did not know the catalog, erased a recording that nobody had deleted.

## Options

Only the last was built. The others failed on paper.

| | why not |
|---|---|
| Back up the ledger | It loses everything since the backup, and brings back what was deleted since. |
| For each number, take the part that was saved last | The last part saved may be the one that a kick fenced off, with nothing yet in its place. |
| Save the head after each commit, before the announcement | It is exact, but puts a second synced write on every part's way to its viewers. |
| Commit no more than three parts beyond the saved head | It makes the 2 s strict, but a backlog would then drain at three parts for each round trip to the stores, and a slow S3 would fall behind for good. |
| **Save the last committed head with the next parts** | It is one part behind in a steady feed, and needs no write of its own. After a backlog or a room's end, the head goes in the next pack, or in one of its own. |

## What it costs

With six standard rooms, 15 to 45 s old, a checkpoint and its row in the table took 243 bytes beside a part of 50,248, which is
0.5%. None of the 531 packs of that run was written for a checkpoint alone. The size does not depend on the profile, so a thin
room pays a larger share.

`BenchmarkRecovery` recovers 5,000 rooms from 20,000 packs of 100 rooms each in 1.7 s, from the page cache, over TLS, on a shared
machine. On real disks the seeks will set the pace: one for each pack, shared among the stores. We have not measured that. Memory
follows the number of rooms.

## Choices within it

- **No pack is void after a recovery.** A restored ledger's voids cannot be trusted, since a store that was restored with it
  may have given up packs that were committed later. A pack that is on no store is listed as missing, which silences the alert
  and deletes nothing.
- **A recording with a hole keeps its full length.** The store that has the part may come back.
- **A tombstone holds a hash of the room's id**, so an erased room's name is still on no disk.

## What we got wrong

- The last transaction compared the ledger's identity. On empty folders the first control node writes one a moment after the
  ledger first answers, so the command failed twice out of twice when we ran it by hand, although its tests had passed.
- The command returned as soon as the ledger was rebuilt. Control nodes then restarted under the next request. It now waits for them.
- A missing pack that turned up on a returning store got only one more copy, since a store that had already looked did not look again.
