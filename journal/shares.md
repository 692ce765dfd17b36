# Who needs to hear of a seat change?

**A relay or a mixer follows only the rooms whose placement names it, or did in the last 4 s.** Each member of the ledger follows the state
once, and sends each node its share. Stores and edges already followed only the nodes' records. Control follows everything.

## The problem

Every relay and mixer mirrored every room, so memory and the leader's messages grew with rooms times nodes. With 71 mirrors and 8,000 rooms,
[writing to clients took 8% of the leader's CPU](many-machines.md#what-grows-faster-than-the-rooms).

## The options

We built only the last.

| | why not |
|---|---|
| A copy of the room under a prefix for each node | Three more puts for each change on etcd's apply thread, which is the scarce thing. It changes the stored format, and an older control node would write kicks that no relay hears. |
| All placements, and an etcd watch for each room's seats | Placements still go to everyone. Watches have no order among them, so the mirror would show no one revision. |
| A filter on each node's etcd watch, inside the member | It saves the network, but the member still handles every event once for each node. |
| **A dispatcher in each member** | It stores nothing and adds no write. But an etcd that is not ours has none, and there the nodes follow every room as before. |

## What keeps the order

- **One stream, one revision.** An update brings the whole share to the dispatcher's revision, and a new post arrives together with the room's seats.
- **An offer names the revision of a write to its room**, at which the placement named the relay. So that revision is always sent to the relay.
  Shares go by name and not by run, so a relay that has restarted hears of it too, and refuses the offer at once.
- **A lost post lingers.** A relay forwards a room for 2 s after it has lost it, and a kick must reach it then. After 4 s the next change to the state
  removes the room from its mirror, which silences everyone. So a member that knows of no lingering errs toward silence.
- **A new stream starts from what the node holds**, key by key, and a member that is behind the node sends nothing. No history is needed, so
  compaction costs a node no snapshot. Followers keep their dispatchers current, so a new leader serves at once.
- **No fence changed.** A stream is vouched for by a fenced read, as a watch is, and commits still compare `exits/ROOM`.

## Measured

`e2e/rehearsal -rooms 4000 -relays 55`, with and without `-whole-mirrors`. All shared one virtual machine of 8 cores, whose speed varied.
"Understudies" is the one process that holds all 58 mirrors, and the mixers' publishers. Each line is one run.

| rooms opened a second | | understudies' heap, MB | their cores | leader, follower, cores | leader, MB | request to relay, p50 / p99, ms | its worst at the leader's death |
|---|---|---|---|---|---|---|---|
| 100 | every room | 380 | 1.73 | 1.66, 0.93 | 708 | 24 / 221 | 581 |
| 100 | shares, with 15 s of steal | 61 | 1.23 | 1.57, 0.98 | 712 | 24 / 248 | 665 |
| 100 | shares, with the index below | 62 | 1.32 | 1.69, 1.05 | 703 | 23 / 229 | 753 |
| 222 | every room: **only 3,311 rooms opened** | 329 | 1.81 | 1.80, 1.00 | 686 | 31 / 110 | 665 |
| 222 | shares | 74 | 1.41 | 1.88, 1.12 | 759 | 32 / 91 | 969 |

Each mirror saves about 5.5 MB and a hundredth of a core at this size. We had expected the leader to gain more: its change is within the noise.

The worst times at a leader's death were longer with shares in both pairs. We suspected that opening a share scanned every key of the cell, which was itself
rooms times nodes, and added an index by node. The next run's worst was no better, at 753 ms, but the slowest answer to a seat change in it took 757 ms
(584 with whole mirrors). So the time seems to go before the answer, and the promise of 1 s counts from the answer. With one run of each, we cannot say whether shares
slow a failover. We did not measure from answer to relay under load. The member's tests check that on an idle ledger.
