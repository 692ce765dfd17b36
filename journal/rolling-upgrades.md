# Rolling upgrades

**The rule.** A new build joins a cell of the format before, and leaves its ledger and disks at that format. Once every node runs it, one transaction raises the ledger's format, and no node restarts.
New features wait for that, and older builds refuse the cell after it. [The procedure](../docs/operations/upgrading.md), and [what later builds must keep to](../internal/format/format.go).

## The problem

Format 6 was meant to be additive, but an older node does not enforce a field that it skips. Reading its first builds against today's showed:

- Nothing stopped an older node from joining once backstage or bans were in use. New features waited for the nodes of the moment, and that was all.
- Ladders, layouts and messages did not wait at all. An old control node drops a room's ladder, and an old mixer would continue its feed in another encoding.
- Old control nodes record an idempotency key in a quorum of cells, and new ones in the home. So one key could open two rooms, and each side dropped the other's fields from the directory.
- An old control node took a viewer's token from a new one for the audience's shared token.
- A new store's superblock has a field that breaks an old build's checksum, so that store could not go back.

## Shutting older builds out

The old binaries cannot be changed, so the only means are those that they already obey.

| option | why, or why not |
|---|---|
| Refuse their certificates once all nodes are new. | It misses open connections, an old control node on the operator's etcd, and a rollback of every node, which is the likeliest case. |
| Control places no room on them. | An old control node places rooms itself. |
| Raise the format when the first new node starts, as before. | All older nodes stop at once. |
| Raise it when a new feature is first used. | Every real room has a ladder, so that is at once, and the operator could not tell whether there is a way back. |
| **Raise it when the last node is new.** | Chosen. Every transaction already compares the ledger's identity, and every disk and `kiteline recover` check the format. |

A changed identity used to restart every node. Now a node whose transaction fails reads the identity in that same transaction, and if only the format has risen, it sends the transaction again.
A new cell has format 7 from its start, and so runs none of this. The check that each new request made of all nodes' builds is gone.

## Several cells

| option | why, or why not |
|---|---|
| Stop all control nodes. | Feeds hold for as long as that takes. |
| New nodes also speak the registrars' protocol. | It would bring back [all that we had deleted](ids-before-requests.md), for one upgrade. |
| **No new key opens a room while the two are mixed.** | Chosen. Live rooms notice nothing. It is a stall of openings by key, for as long as the control nodes take: 11 to 15 s in the drills. |

## Figures

`make upgrade` runs three drills of the audit from bb0b5e49. Each drains and replaces every node under load, opens private shows, kills a mixer, restarts all, and reads everything back.
In one cell the order is random, rooms also open halfway, and one node of each role goes back to the old build for a while. These ran one by one, on four cores of a busy virtual machine.

| drill | seed | load | broken checks | longest stall | furthest behind live | slowest packet of speech | longest hole in a recording | slowest change |
|---|---|---|---|---|---|---|---|---|
| `rolling` | 21 | 15 nodes, 17 rooms | 0 | 0 | 3.7 s | 231 ms | 0 | 451 ms |
| `rolling-cameras` | 11 | 15 nodes, 3 real rooms and 2 others | 0 | 0 | 3.2 s | 211 ms | 0 | 411 ms |
| `rolling-cells` | 12 | 30 nodes, 12 rooms | 0 | 0 | 3.5 s | 324 ms | 67 ms | 1,081 ms |
| `rolling-cells`, on six cores | 31 | 30 nodes, 12 rooms | 0 | 0 | 3.3 s | 220 ms | 0 | 828 ms |

With seed 12 the audit's own timers lagged by 31 ms, so it calls that run's times invalid.

## What failed, and wrong guesses

- **The first commit that says format 6 is no place to start from.** In fa404fdb a new field moved the bytes of the catalog's pages, which the next commit, fcf089c3, put back. Later builds answered 404 for a recording that
  fa404fdb had catalogued, [until they read both layouts](bugs/an-early-catalog-was-misread.md). Disks of fcf089c3 pass the test of stored data, but its messages changed later under the same wire number.
  In a rolling upgrade from it, the feed stopped once two stores were new, so such a cell must stop to upgrade. bb0b5e49 is where format 6 was whole and audited.
- **A drill alone would have passed the old gaps.** `rolling` passed before any of the fixes above, with seed 11. It had no node go back then, and synthetic rooms have no ladder.
- **The first `rolling-cameras` failed 14 checks,** with the same seed, before the fixes. It ran on a disk that others had stalled, and its viewers stalled by up to 2 s from the first drain on. The drill itself also ended a show before it was live,
  and asked for thumbnails that the old build never made. A room that had opened halfway had a ladder, and the audit read it as one without, so we do not know what harm that did.
- **The first `rolling-cells`** ran out of its time on that disk, before it gave a verdict. From 0.7.0 to 8443550d, with seed 1, it later passed.
- **Not tried:** S3, the operator's etcd, faults during the upgrade itself, and more than 17 rooms.
