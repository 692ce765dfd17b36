# The runbooks, with one slip or one fault in each

An independent test of the operator's tools at c94db2b7, on the real programs as separate processes. It had about 35 minutes on two overrun cores, so it judged data and not times.

**The verdict.** No announced segment was lost or changed while a sound copy existed, and no deleted recording came back. There are five finds. The first three concern a backup that is not perfect, and leave the operator with a wrong answer from `kiteline recover`.

Most shows had a speaker who sent a numbered packet every 20 ms, and a viewer who hashed each segment as it was announced. The checks compared segments and tracks with that record, downloaded `recording.mp4`, and searched the disks for deleted speech. All rooms were synthetic.
A full disk was a small tmpfs, and a hung one was a frozen ext4, which stops writes but not reads. Backups were copied with `tar`, and not with `rsync`.

## The finds

### 1. A pack with no sound copy can never be given up

**Promises.** `recording.mp4` goes on past a lost part. A recovery reports what it cannot read. A store can be removed once the others have its packs. A deletion zeroes the recording's bytes.

**To repeat it.** Record a show of 14 s in a cell of three stores, and back up one store by the runbook. Flip one bit in a pack from the middle of the show. Empty every folder, restore that store, and recover. Then add a fourth store, drain one of the others, and try to remove it.

| | the bit is in a part | the bit is in the pack's table | no bit is flipped |
|---|---|---|---|
| runs | 2 | 2 | 1 |
| `recover` | succeeds, and reports nothing | asks for `--force` | succeeds |
| `recording.mp4` | **breaks off** | whole | whole |
| `kiteline_store_wanting_packs` | stays 1 on every store | stays 1 | 0 |
| another `recover --force` | "there is nothing to recover" | the same | the same |
| `node remove` of the drained store | **refused** | **refused** | succeeds |
| the other stores, while that one is down | unready | unready | ready |
| after the recording's deletion | all is well | **its speech stays in that pack,** and the stores still want one | all is well |

One damaged segment is to be expected. The harm is to the rest: the show cannot be downloaded, the backup runbook's `whole` never returns, and no store can be retired. The only way out that we found is to delete the recording, and that does not help if the table is damaged.

**Cause.** Only an absent pack can be given up. The scan in `recovery/scan.go` counts a pack as present once a store lists it, and `recovery/lost.go` and `bucket/givenup.go` also go by listings. `store/audit.go` reports that it covers an absent store only after an audit with no error.
`pack.Erase` needs the table. `noteDamage` also ignores a pack with a single copy, which after a restore from one backup is every pack.

### 2. Packs that reach a running store after a recovery are never noticed

**Promises.** After a mistake, the node's log and `/readyz` say what to do. The runbooks for late backups keep the recordings.

**To repeat it.** Record a show, restart the mixer, record another, and back up one store. Restore it without the folders under `packs/` that came after the first show, as if the copy had been interrupted, and recover. Then copy those folders in while the store runs, and recover again.

The first recovery succeeds, and warns only of the two empty stores, though the second show comes back with no segments. After the rest is copied, the store stays ready, and the second recovery says that "the ledger matches the stores". The show stays empty.
That showed in both runs. If the store is restarted around the second copy, it asks for a recovery, which brings the whole show back.

**Cause.** `store/role.go` runs `checkRecovery` only once in each process on disks, where on S3 it repeats. `recovery/lost.go` looks for packs that the ledger has and the stores lack, and never for the reverse.

### 3. A restored store that has lost its `stamp` can be removed with the only copies

**Promises.** After a mistake, the node's log and `/readyz` say what to do. A store is drained and removed only once the others have its packs.

**To repeat it.** Back up one store, empty every folder, restore the store with an empty `stamp`, and start all nodes. That store exits, and the others form a new cell. Open a room there. Delete the `stamp`, which is the one step that the store's message offers, and start the store.

The store is ready, the status is well, and the old recording is a 404. `recover` says that there is nothing to recover, even with `--force`. The store can then be drained and removed, though no other store has the old packs. They stay on its disk and in the backup.
That showed in both runs. If the new cell has opened no room, `recover` brings the recording back. By the code, deleting one `stamp` too many in the runbook for a late backup does the same.

**Cause.** As in find 2, nothing looks at the packs of writers that the ledger does not list. `store/role.go` checks them only in a cell that has been recovered, `store/drain.go` skips them, and `recovery/checks.go` sees them only if the ledger has no rooms.

### 4. The status says that all is well while a member of the ledger has no vote

**Promise.** The status warns of a node that is unwell.

**To repeat it.** Put one of three control nodes on a file system of its own, and freeze that. After 15 s and after 40 s, `kiteline status` printed "All is well.", and `kiteline node list` showed the node as `up` with its disk `ok`. That showed in all three runs. A member that is killed gives a warning.

This is related to [the status that trusts heartbeats](../bugs/the-status-trusts-heartbeats.md), but here the cell already knows: `kiteline node members` says `silent`, and a drain of another member is refused. Edges and mixers on hung disks were unready under the same verdict, and went on serving.

**Cause.** `control/status.go` never asks for the members' states.

### 5. With zones, one more store does not resume the feeds of full ones

The runbook for a full disk says to start another store, and that feeds go on once two stores have space.

**To repeat it.** Let three stores in three zones fill until the feeds hold, and start a large fourth store in the first zone. Within 40 s both stores of that zone have space and are ready, but the feeds stay held, since a quorum needs two zones. That showed in both runs.
The status was critical, as it should be. Deleting recordings resumed the feeds, and nothing was lost. The fault is in the runbook, which should ask for space in two zones.

## What was run without a find

Each row is one run, unless it says otherwise.

| runbook | slip or fault |
|---|---|
| Full stores | For 2.5 minutes no store had a byte free. Meanwhile a room ended, a recording was deleted, and every mixer and relay was drained. None exited with unsaved speech. They were then restarted, the mixers on empty folders. A recovery followed. |
| Hung disks | The disks of the edge, both mixers, both relays and a store hung in turn, with openings and deletions. Two stores were out while the mixers' and the relays' disks hung. A recovery ran beside the hung store. |
| Upgrade from 8443550d | Twelve nodes went in a random order, with two rollbacks, kills, replaced disks, a change of zone, a cold start and a deletion. A recovery without one store followed. |
| Upgrade on full disks | The relays, the mixers and the edge had no byte free through an upgrade and a recovery. |
| Recovery amid an upgrade | The new command recovered two different mixes of builds. The old command refused, with the reason, beside a new control node. |
| Ended recordings | Playlists, MP4s, clips, tracks, the quarantine and the list were the same after an upgrade and after each of two recoveries. |
| Restore | One backup was restored to all three stores. The stores were restored alone under live rooms. `recover --force` was run eight times on a healthy cell, and changed nothing. |
| Many recordings | Of 400 recordings with three retentions, 50 were deleted, and the ledger was lost. None expired early, came back or was listed twice. After the recovery they expired late, [as the limits allow](../../docs/limits.md#a-recording-outlives-its-retention-by-the-time-that-no-store-saw-pass). |
| A long show | It lasted 12 minutes, with 240 mutes, on four stores that were killed and wiped in turn, beside ten deletions. Two stores' backups restored all that was announced before the backups began. Its last seconds had gaps, as the runbook says. |
| S3 | On a stand-in, a tenth of the requests failed before they took effect and a tenth after, and some took 6 s. There were deletions, kills, a cold start and a recovery. |
| Relays, twice | Both died with speech that no mixer had, and were removed. Their folders came back under other names, once after a recovery, and the track was whole. |
| Control nodes, twice | A member on a hung disk was replaced. A quorum was then forced while the other members were only paused. |

## Leads

- **Damage elsewhere in a backup.** By the code, an unreadable air log or addendum fails a relay's whole upload, with the other rooms in it. A damaged pack of the catalog would give find 1 with no recording to delete. Neither was run.
- **Merged gaps.** After a forced recovery with over 1,000 gaps in one writer, the audit wants a pack of that span only if another store lists it, and takes a failed listing for an empty one.
- **A store's `incoming` folder** is emptied at each start, even if `--dir` names a folder that was never a store's. That was only read.
- **One store added to full ones without zones** did not resume a held feed in a minute. The backlog of five other rooms probably took the space that the old stores shed.
- **Under starvation,** at a load average near 150, two new cells with three members were not ready after 60 s. One waited for the stores' verification for 40 s. In the long show, 19 segments in a row could not be fetched once, and were whole later. We did not keep the status of those answers.
- **Two paused control nodes were gone** before they were resumed, in one run of three. A stopped process cannot exit by itself, so we put that down to the machine.
- **Not run:** disks whose reads hang, a lack of inodes, real rooms, the rotation of the secret, several cells, an etcd of one's own, and shows of hours.
