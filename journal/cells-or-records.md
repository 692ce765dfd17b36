# Smaller cells, or commits that cost the same for any number of rooms?

**Replaced in part.** A large service still has several cells, but a room's parts now commit through [its mixer's log](commit-log.md), and not through a key of its own.

Trade-off 9. **A cell holds about 4,000 rooms, a larger service has more cells, and each room keeps its own key.** The other side takes
under half as much of etcd's apply thread, but still grows with the rooms, and lets one room's mute delay all the rooms of its mixer.

## The problem

etcd applies transactions on one thread, and each room's commit is two compares and a put. The target is that no apply thread is over a
third busy. [Our first record for each pack](commits.md) kept both compares for each room and saved 5%. We had guessed that removing the
compares would let one cell carry 20,000 rooms.

## The other side

Commit `65e9957` holds it (`e2e/rehearsal -records`). A commit is one put of a record, under one compare of a key for the whole mixer.
Control writes that key, with the rooms' ids, at any kick, mute or leave in one of the mixer's rooms. The mixer watches it, refuses the
affected parts itself, and sends a pack again if an exit overtook it. A room's own key is a checkpoint, every 16 parts. Edges watch all records.

It ran behind the real publisher, against real control nodes. We did not build a takeover, which must replay records and write the
same key, nor the real edge's side. So these figures flatter it.

## Measured

Three members and the understudies shared one virtual machine of 8 cores. Each room had 3.4 requests to mute or unmute a minute, and one edge
reading its head. Each line is one run, measured for 20 s. The apply thread's share is wall time, so it includes waiting for a CPU.

| rooms | | apply thread | leader, follower, cores | part to commit, p50 / p99 / worst, ms | seat change p99, ms | packs sent again |
|---|---|---|---|---|---|---|
| 4,000 | keys | 24% | 1.34, 0.81 | 36 / 78 / 131 | 38 | |
| | records | 9% | 0.90, 0.59 | 31 / 74 / 126 | 32 | 8% |
| 7,500 | keys | 52% | 1.83, 1.06 | 39 / 132 / 316 | 254 | |
| | records | 22% | 1.36, 0.86 | 34 / 91 / 260 | 79 | 18% |
| 8,000, while the machine was slower | keys | 80% | 2.14, 1.28 | 62 / 399 / 680 | 945 | |
| | records | 30% | 1.58, 0.99 | 38 / 424 / **6,106** | 377 | 34% |

The runs of 7,500 were meant to be 8,000, but the rehearsal's own cap on a mixer's rooms refused the last 500.

**Neither side reached 20,000 on this machine**, and we stopped both runs. Keys stuck at 12,126 rooms, with the apply thread 87% busy and
17,000 puts a second where 24,000 were due. Records had opened 17,625, with all 8 cores busy and the apply thread at 70 to 83% during the ramp.
That says little about records on larger machines.

## Why cells

- **Our guess was wrong.** With records the apply thread's share still doubled with the rooms, and a third comes at 8,000 to 11,000 (calculated).
  Checkpoints, seat changes and compaction all grow with the rooms. The target would still need several cells.
- **Rooms stop failing alone.** A pack is refused if any of the mixer's rooms has an exit during its round trip. The slower the ledger, the
  likelier that is, and each retry slows it further. With a third of the packs refused, one part waited 6 s, where keys' worst was 0.7 s on a far busier thread.
  Across two sites the round trip is longer still.
- **The fence moves into the mixer.** With keys, etcd refuses a kicked speaker's parts whatever the mixer believes. With records it only proves that the mixer has heard.
- **Every edge reads every room**, which is the growth with rooms times nodes that [shares](shares.md) remove elsewhere.
- It changes the stored format, takeover and the edges' reads. Cells change none of them, and also limit what one failure can harm.

What cells cost is CPU: at 4,000 rooms the three members took 3.0 cores with keys and 2.1 with records, of some 26 for the whole cell
(calculated, at 6.5 millicores a room). And 4,000 leave little margin under a third: with 55 relays, on the slower machine, keys took 33 to 46%.

## Several cells in the rehearsal

[`e2e/rehearsal`](../e2e/rehearsal/rehearsal_test.go) now joins its cells into one service, waits for all their rooms, freezes every leader,
and fails if any room stops committing. Three cells of 500 rooms passed on one machine. One cell of 4,000 passed with 3.8 cores, and its latest part was 461 ms late
at the leader's death. Two cells of 4,000, each opening 222 rooms a second, overloaded the 8 cores, and we stopped that run.
