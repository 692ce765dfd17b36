# Rebalancing names the next primary at once

**The rule.** To move a room to a relay, control names that relay as its standby and *successor*, and promotes it 8 s later. The room counts
on the successor from the first step. A move that can wait takes one token from its target, which gets 15 a second for each core, and up to 40
while it is emptier than the average. An empty mixer starts slowly: in a second it gets at most as many extra rooms as it has.

## The problem

A relay that came back took minutes to fill. In the planner's own test, with 2,400 rooms and nodes of 4 cores, a site's relay needed 4 min 18 s for its 400 rooms. There were four causes.

- A move for balance cost six tokens, and a relay's return needed two moves. That made 1.25 rooms a second for each core.
- Rooms had no destination. One rule moved standbys to the empty relay, and another happened to promote some of them later.
- The pace ignored that the target was idle.
- A sweep looked at 200 rooms, however few of those could move.

## What a handover costs

| step | cost | what bounds it |
|---|---|---|
| a new standby | one connection for each speaker: by [earlier profiles](cold-failover.md#what-a-connection-costs) about 1 ms at the relay, 0.55 at control, and 0.95 at the lab's speaker | the CPU of all three, where they share a machine |
| the promotion | one write, and a keyframe from each speaker | every speaker must be connected first, or will not hear those who have moved |
| a new mixer | a new epoch, and a replay from the relay | the mixer's CPU |

## The runs

Each is one run on a virtual machine of 8 cores that held the whole cell and the lab, so a node's share was under one core. The times run from the node's
restart until nine tenths of the rooms that went to it had moved. *Over* means that rooms were still moving when the run ended, or when the next fault began.

| | before | 110 rooms a second for each core (`9f91c1a`) | 40, in force |
|---|---|---|---|
| `return.yaml`, 300 rooms: the relay | over 77 s | 10.0 s | 12.6 s |
| the mixer | 39 s | 2.7 s | 4.5 s |
| `storm-return.yaml`, 400 rooms: the relay | over 33 s, with 30 of about 112 rooms | 11.5 s | 14.5 and 15.2 s |
| the mixer | over 59 s | 4.1 s | 6.4 and 6.5 s |
| its audio frames missed between good links, of 2.7 million | 5,314 | 2,740 | 3,320 and 4,657 |
| `moves.yaml`, 500 rooms: the mixer | over 17 s, with 33 of about 215 rooms | 5.8 s | 11.8 s |
| the planner's test: a site's relay, any relay, a mixer | 258, 86 and 84 s | 15, 11 and 5 s | 15, 12 and 8 s |

All of these lab runs passed. The host stole up to 16% of a server's cores in one second of the last `moves.yaml`, and at most 5% in the others.
The standbys are even again 17 to 25 s after a relay's return.

## What went wrong

- **We first gave an empty relay the pace of rooms that have no standby**, 110 a second for each core. In a further run of `storm-return.yaml`, with the machine four fifths busy,
  the lab ran 42 ms late and 21 speakers broke `speaker_delay`. The breaches that were listed began 0.9 s after the relay's return, when the connections peaked and no room had been promoted yet.
  The run was invalid, and we did not profile it. But most of the time is the wait of 8 s, so a third of the pace costs only 3 or 4 s.
- **We first promoted after 2 s** (`cdbfd79`), as a drain does, which would save up to 6 s. We could not show that it is safe on bad links. The run above was one of two with that wait. The other,
  at the pace in force, was invalid too: the lab was 25 ms late, with 8% stolen, and the breaches that were listed came before any room was rebalanced. So the wait stays at the 8 s that rebalancing always had.
  A relay that told control when all of a room's speakers are connected would make the wait needless.
- **Idleness went by load, not by fill**, so a small relay beside large ones always looked idle, and could be sent standbys at an idle relay's pace.

Standbys for rooms that have lost theirs go no faster than before. Their targets are the survivors, which have just taken on the dead relay's load.
