# peak.yaml on separate machines, with the commit log, API nodes and zones

[The questions](../twenty-thousand-rooms.md#with-the-commit-log-api-nodes-and-zones) were written first.
**One cell of 4,000 rooms passed in its only valid run of four. The one run of 20,000 was invalid, and failed,** also in clauses that nothing excuses.

## How clients and servers were placed

Every machine is a virtual EPYC of 8 cores, whose network is a tunnel on those cores, with packets of up to 60,000 bytes. The machines' speeds differ by up to a factor of two. All rooms are thin, with five viewers on average.

Each cell has five machines with a member each, four of which also have an API node. It has four with a store, and four with a large mixer and a small one.
The rest are *front* machines. Each has a large relay, a small relay, an edge, and **the speakers and viewers that use them**.
So speakers' media crossed the network only once a room had left its machine's relays, and viewers' requests only once their edge had failed them. All other traffic did.
The faults on a zone kill the small relays, and then the small mixers. Each cell loses its leader, and the power of one store.

## The runs

The four runs of 4,000 were on one set of 42 machines. Before each, we ranked the machines by their speed and their steal so far, and left out the worst. A machine is *starved* if its shard of the lab lagged, or its host took over a quarter of its CPU on average.
A room is *clear* if none of its clients, relays, standbys, mixers or edges was ever on a starved machine. The commits of the last three runs also had the lab's [changes to the read-back](#the-read-back).

| rooms, seed | commit | machines, fronts | mean steal | shards that lagged | verdict | breaches | `rooms_kept`: all; clear |
|---|---|---|---|---|---|---|---|
| [4,000](service-logs-4000.json), 11 | 03d144b4 | 40, 27 | 10% | none | **passed** | none | 0.999 |
| [4,000](service-logs-4000-invalid-b.json), 12 | 03d144b4 | 40, 27 | 12% | 2 | invalid | `speaker_delay` 238, `hold` 210, `live` 13, and 2 others | 0.964; 0.999 of 1,992 |
| [4,000](service-logs-4000-invalid-c.json), 13 | 5256d706 | 40, 27 | 9% | 1 | invalid | `speaker_delay` 3 | 0.981; 1 of 1,520 |
| [4,000](service-logs-4000-invalid-d.json), 14 | 27a4625e | 35, 22 | 10% | 4 | invalid | `hold` 87, `speaker_delay` 40, `live` 1 | 0.937; 0.9995 of 2,185 |
| [20,000](service-logs-20000-invalid.json), 11 | 87e4ce23 | 185, 120 | 19% | 56 of 116 | invalid, and **failed** | all but `saved` and `numbers` | 0.622; 0.994 of 793 |

## 4,000 rooms

In the pass, no picture held, video p99 was 316 ms, and announcements were at most 1.84 s apart. A member, a store and a mixer lost 39 to 50% of their CPU in it.
**In all four runs, no clause broke that is never excused, and no breach was in a clear room.** The shards that lagged had lost 21 to 46%.

- **The second election is gone.** Three runs had one election. In the pass the new leader was the member that lost 40%, and it handed over on purpose 1.4 s after the death. No player stalled at any leader's death.
- **etcd's apply thread** was 8% busy at the median and 28% at most, where it had been about 30% and 50%.
- **One move made things worse.** In the second run, control rebalanced about 40 rooms away from a relay whose host was taking half of its machine. Their speakers stayed on that machine, so their packets now went through its tunnel, and most of the run's breaches began about then.
  Real speakers are not on their relay's machine, so we changed nothing.

## 20,000 rooms

**The hosts were the worst that we have had:** 52 of the 185 machines lost over a quarter of their CPU on average, and 75 were starved.

**The record is incomplete.** Our machine time ran out while 4 of the 120 shards were still reading back, so **their 588 rooms were not judged**. Three of the four were starved, so those rooms were likely among the worst.
No machine had saved its own record or its nodes' logs by then. We rebuilt the faults' times from the lab's output, and the steal from samples 2 s apart, and assumed a clock error of 69 ms, the largest of the other runs.
We judged with a build that accepts missing shards. The report has no costs of nodes.

| the question | the answer |
|---|---|
| Does the service stay up? | **Yes.** It admitted every room, no node crashed, and all five cells came back from the restart of every node. Four cells changed their leader once or twice more than the fault called for, and in two, some announcements were over 10 s apart at that fault. |
| Does it lose nothing? | **No.** `saved` and `numbers` held, for 11.7 million files, but speakers' tracks lack frames: see below. |
| Is lateness confined to starved machines? | **Mostly.** The 793 clear rooms had 6 breaches, all of `hold`, but they are only 4% of all. Of the 3,052 rooms whose clients, relays and mixers were clear, whatever their standbys and edges, 0.967 were kept. |

Clauses that are never excused broke 58,875 times, in 1,491 rooms, none of them clear. **All but 234 of those breaches were in the rooms of 17 front machines.** Those rooms spent 33 to 95% of their time on other machines' relays.
Control's counters show that it evacuated relays. We infer that those rooms' packets then filled their machine's tunnel, as in [earlier runs](../twenty-thousand-rooms.md#each-class-of-breach): one such relay's mean round trip to its speakers was 4.4 s, an invitation took 23 s, and a muted speaker was played 32 s late.
Those machines lost 11 to 52% of their CPU, and three of them under a quarter. So the hosts do not explain it alone, and the move is ours. Without the logs we do not know which sign of harm began it.

| clause | breaches | what we know |
|---|---|---|
| `absent`: a saved track has a frame from under a mute | 3 | **A leak, and open.** Two have one audio packet, and one has 15. All are from about when the speaker left a relay that was behind such a queue, and [a retransmission can leak so](../bugs/a-retransmission-passed-for-a-return.md). [Earlier runs](../an-unmute-fails-closed.md#a-leak-that-was-left) had six such tracks. |
| `kept`: a frame that another speaker received is saved nowhere | 11, with 121 frames in 7 rooms | **Open.** [117 of the frames were probably off air](../bugs/frames-that-only-a-cut-off-relay-took-for-on-air.md), at a relay that had not heard so. Four are not explained. No relay counted a byte dropped from its packet log. |
| `kept`: such a frame is only in the quarantine | 170, with 3,401 frames | The speech is saved, but is not in its track. |
| `kept`: a frame at the edge of an on-air interval is saved nowhere | 1,327, with 5,381 frames | The lab takes what its emulated link delivered to have reached the relay, and cannot see what a tunnel drops. Real losses are not excluded. |
| `absent`: forwarded, played or quarantined over 1 s after a mute or a kick | 6,469 | The lab dates the first two by arrival, so a queue is enough to break them. |
| `content`: mixed over 80 ms apart, or over 300 ms from capture | 48,840 | This fits a one-way queue, which [no relay can tell](../../docs/limits.md) from a long path. |
| `content`: a picture ran backward | 1 | Not traced. Viewers of one other room saw their picture jump by 8 s. |
| `seat_order`: a speaker was never told of a change | 2,041 | All were on starved machines. |
| `seat_order`: a history has no valid order | 13 | Not traced. The lab accepts a seat that was freed after a timeout only if a signal told of it, which may not have happened behind those queues. |

Only the leak was reproduced on one machine, and no server was changed.

Two cells, which had three and two starved machines of mixers, passed 18% and 10% of their shards' rooms to the other cells. Seven guests were refused because a mixer was full.
The stores of four cells had too little disk left by the end to admit another room. They refused no pack.

## Where the time goes

The job is live, so it always takes its 240 s. We have calculated no limit for thin rooms but the mixers' fixed work, 0.5 thousandths of a core for each, of which they take 3.6 times as much.
A read-back of each cell's 12.5 GB would take 17 s at the most that a store's link carried in any second.

The shares are of all of a machine's time while the run was judged, from `/proc/stat`. The last two columns are of the servers' own CPU, from 10 s of profiles before the faults. Sending counts every system call but those on files.

| machines | rooms | user | kernel | waiting for a disk | stolen | idle | sending and receiving | writing and reading files |
|---|---|---|---|---|---|---|---|---|
| front | 4,000, the pass | 13% | 21% | 0 | 7% | 59% | relays 41%, edges 32% | 2%, 0 |
| | 20,000 | 20% | 29% | 0 | 20% | 32% | 41%, 29% | 2%, 0 |
| mixers | 4,000 | 18% | 11% | 0 | 17% | 54% | 5% | 0 |
| | 20,000 | 20% | 14% | 0 | 26% | 40% | 7% | 0 |
| stores | 4,000 | 4% | 14% | 1% | 16% | 64% | 25% | 21% |
| | 20,000 | 5% | 18% | 2% | 20% | 55% | 25% | 20% |
| control | 4,000 | 9% | 14% | 1% | 11% | 66% | members 12%, API nodes 19% | 6%, 0 |
| | 20,000 | 14% | 17% | 1% | 12% | 57% | 11%, 18% | 5%, 0 |

In the pass, a front machine's 2.7 busy cores were 1.1 of servers, 0.9 of the lab, and 0.6 of the tunnel and all else. Idle nodes wait for packets and for their next tick.
By the profiles, a room of the 20,000 cost the edges 1.9 times what one of the fourth run did, and the other roles 1.1 to 1.3 times. Steal inflates those, and we did not separate it.

| by machine: half, 90%, the last | 4,000, the pass | 20,000 | why the last was last |
|---|---|---|---|
| steal on a front, mean | 6, 18, 23% | 17, 37, 65% | its host |
| a shard's lag at p99, of 20 ms allowed | 6, 13, 19 ms | 17, 110, 247 ms | steal, and at 20,000 a full tunnel too |
| rooms ended, and every node restarted | 18, 18, 18 s | 77, 78, 80 s | All wait for the last room to end. |
| all read back | 135, 143, 145 s | 265, 380, over 412 s | At 4,000 it waited for the API nodes' downloads. At 20,000 the last were mostly starved. |

| request, ms: median, p99 | 4,000, the pass | 20,000 |
|---|---|---|
| a speaker's video to another speaker | 137, 316 | 146, over 10,000 |
| opening a room | 92, 220 | 167, 687 |
| a change of seats | 40, 425 | 127, over 10,000 |
| a viewer's first picture | 15, 178 | 66, 4,268 |

**So it is the tail.** No machine was over 60% busy on average, and the typical request at 20,000 is near that at 4,000. What stands in the way is the hosts' steal, and that moving a starved relay's rooms harms them when their speakers share its machine.

## The read-back

A control node sends 64 downloads at a time, and ends one for each further one. In the first run, 27 shards read 432 rooms at once through four API nodes, and 7,110 downloads were broken off. The lab reads such a room again, but gives up after 20 s.

| rooms at once in a cell | downloads broken off | the median shard's read-back |
|---|---|---|
| 432 | 7,110 | 135 s, and 123 s in the second run |
| 135 | 1 | 154 s |
| **220** | 141 | 135 s |

In the fourth run a starved shard took 215 s of the 270 allowed, so the run of 20,000 was given 130 s more with `--extra-read-back`. 52 of its judged shards needed some of that.

## Wrong guesses, and what to do next time

- **Fewer fronts, chosen by three runs' steal,** were meant to make the last try of 4,000 valid. Four of them lagged, none of which had lost a quarter in an earlier run.
- **We allowed too little for the end of the large run.** Rooms took a minute longer to end, and the read-back twice as long. A machine saves its record only once all have finished, so stop the lab with a signal before giving up the machines.
- The runs took 693 core-hours: 3 for a rehearsal on 11 small machines, which passed, 201 for the four of 4,000, and 489 for the large one.
- **Next,** reproduce the missing frames with `extra/queued.sh`, with queues of tens of seconds. Then run one cell with `--apart=speakers`, where a move adds no traffic.
