# With all control nodes starved, feeds may hold for longer than 3 s (open)

**Found by** `sluggish.yaml`.

**How it shows.** With 97% of all three control nodes' CPU taken, announcements were up to 5.1, 8.6 and 9.6 s apart in three runs. Nothing is lost.

**Cause.** A part is announced only once the ledger has committed it, and an edge has read that. Both need the starved nodes. To announce without them would break the promises on saved parts and on kicks.

**Attempts.** [Fewer flushes, fuller packs and rarer pings](../a-starved-ledger.md) are kept, and a window, pausing edges and resting rooms are not. We then suspected [the read before a pack of several parts](recover-dropped-the-last-announced-parts.md),
and left it out, which is unsafe, to see the most that any design could gain there. Three runs gave 3.7, 8.1 and 15.4 s. So that read is not what keeps the test from its 3 s, and we put it back.

**The 13.6 s of `sluggish.yaml`.** That run was invalid, but its figure need not be the lab's doing: a small copy shows as much in valid runs. It has 80 thin rooms, and all three control nodes on one core, of which 80% is taken for 15 s.
Control has about 0.07 cores a node, so its fixed costs weigh more there than at full size. The builds mostly ran in turn, on a host that other work was using.

| build | announcements apart in each run, s |
|---|---|
| dacb141, from before format 3 | 2.1, 2.9 |
| **as it is** | 2.9, 4.4, 5.6, 5.7, 6.2, 6.4, 8.8, 10.7, 12.3 |
| no wait for a change's witnesses (unsafe) | 10.4, 16.5 |
| no call to the stores' stand-ins | 5.2, and 11.3 in an invalid run |
| no read before a pack of several parts (unsafe) | 2.9, 2.9 |
| neither (unsafe) | 1.9 |
| only full packs while such a read is unanswered | 3.3, 3.6, 4.4, 4.6, 4.6 |
| a pack takes only the parts that a seat check has cleared and one more, and checks run beside commits | 3.6, 4.4 |
| both of the last two | 2.4, 3.6, 5.2 |

So under this milder starve the read does matter. Once a commit takes longer than a part lasts, every pack has several parts, and a room needs three calls in a row for each announcement: the read, the commit, and the edge's read.
In the run of 10.7 s those took 1.3, 0.7 and 1.0 s at the median, and up to 3.0, 2.7 and 3.2. A mixer also goes on sealing small packs while a read is unanswered, which it does not for a commit, and each adds two calls.

We kept neither of the safe changes, since neither reaches 3 s. The first also lets a room that catches up hold the others back for its read, which `TestARoomThatCatchesUpGathersItsPartsAndHoldsUpNoOther` forbids.
The second slows every catch-up to the pace of the checks. Neither has been run at full size. [A valid run](../runs/storms.md#starved-control) of `sluggish.yaml` has since had 12.6 s.

**Test.** `TestStarvedControlNodesAnnounceEvery3s` in e2e, expected to fail by chance.

## One call for each announcement

We then traced the publisher in virtual time, with a ledger that takes a fixed time over every call. It showed three causes.

| cause | now |
|---|---|
| Each pack had several parts, and so needed the read as well as its commit. | A commit that compares the seats is itself a seat check of the parts that waited behind it. After a slow commit, the next pack takes only what needs no read. |
| While a read was unanswered, a room sealed further packs of one part each. That chain never grew shorter, so each part waited for up to four commits. | A room waits for its own read, as it does for its commit. Other rooms do not. |
| With over eight parts waiting, a room took turns as after an outage. It then missed every other commit, and saved two parts in its first. | Rooms take no turns while two commits in a row are slower than the turns would be. |

| a call takes | announcements apart, before | now | parts waiting, before | now |
|---|---|---|---|---|
| 0.7 s | 1.3 | 0.7 | 6 | 4 |
| 1.3 s | 2.6 | 1.3 | 13 | 7 |
| 2.5 s | 5.2 | 2.5 | 39 | 16 at most |

On real nodes the gain is less clear. This is the small copy again, on four cores of a busy machine, with seeds 51 to 53. All runs were valid.

| build | announcements apart, s |
|---|---|
| before | 4.3, 5.7, 7.2 |
| the first and the third change | 2.9, 3.8, 10.0 |
| all three | 4.4, 5.1, 3.6 |

At full size, one valid run of `sluggish.yaml` with each build had 10.4 s before (seed 21548) and 9.4 s after (18820). Both failed `capacity`, 40 and 1,294 times, as the relays were booked up on that slow host. The end-to-end test had 8.1 s.

**So the 3 s are still missed, and no gain is shown at full size.** We did not trace what is left.

**Cost.** While commits take over 0.5 s, a part that comes during one may wait for two more. A healthy ledger sees the same calls as before.

**Test.** `TestASlowLedgerIsAskedOnlyOnceForEachAnnouncement` and `TestACommitClearsOnlyThePartsThatWaitedBehindItWhenItBegan` in internal/mixer/publish.

## With a commit log

[A commit log for each mixer](../commit-log.md#both-designs) took a shortened `sluggish.yaml` from 6.1 to 7.9 s between announcements to 1.8 to 2.1 s. The end-to-end test, which starves the nodes harder, had 2.6, 1.7, 3.3 and 2.1 s, so it stays open.

**Role.** Ledger.
