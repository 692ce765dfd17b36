# How far does it go on separate machines?

These runs came before [those of 20,000 rooms](twenty-thousand-rooms.md). **The largest valid pass of the whole of `peak.yaml` was 4,000 rooms. Three runs of 8,000, in two cells, were invalid.**
`saved`, `numbers` and `content` held in every run. The sections from [the first runs](#the-first-runs) on are about older code.

## One service, on machines of 8 cores

Each run is `peak.yaml` at full length, with five viewers a room, [laid out by `kitelab plan`](one-command-a-machine.md). A front machine has a large relay, a small one, an edge and a shard of the lab.
So speakers' media crossed the network only after a failover, and viewers' requests only after an edge failed them. Standby connections, signaling, trunks, packs and etcd always did. The machines are virtual, and shared their hosts.

| rooms | commit | machines; rooms on a front one | verdict | video p99 | most steal | etcd's apply thread | millicores a room: control, relay, mixer, store, edge |
|---|---|---|---|---|---|---|---|
| [2,000](runs/peak-2000.json) | 60652a6 | 16; 286 | **passed** | 319 ms | 45% | 17% | 1.35, 3.91, 1.79, 0.62, 1.21 |
| [8,000](runs/peak-8000-invalid-a.json) | dacb141 | 44; 308 | invalid: 4 shards lagged | 396 ms | 44% | 41 and 56% | 1.19, 4.16, 1.66, 0.44, 1.30 |
| [8,000](runs/peak-8000-invalid-b.json) | cdc856b | 50; 250 | invalid: 5 shards lagged | over 10 s | 58% | 44 and 36% | 1.13, 4.63, 1.75, 0.49, 1.48 |
| [8,000](runs/peak-8000-invalid-c.json) | cdc856b | 68; 160 | invalid: 4 shards lagged; one cell kept every promise | 325 ms | 62% | 46 and 42% | 1.22, 5.87, 1.78, 0.48, 1.73 |
| [4,000](runs/peak-4000-full.json) | f0af0dc | 34; 160 | **passed** | 316 ms | 33% | 51% | 1.29, 5.56, 1.77, 0.49, 1.52 |

From the third row on, every relay was given `--rooms-per-core=150`, since a machine's network, not its cores, is its limit here. For the last two rows we put the shards on the machines that had lost least to their hosts before.

What broke at 8,000:

- **A zone's standbys gathered on one relay. That was ours.** After the small relays died, one machine received 119,000 packets a second in the first run, and one 128,000 in the third, where most had under 30,000. Its network then queued for seconds.
  Each small relay has so few rooms that all their standbys fit best on whichever relay is a little emptier, and every one of them chose the same. In a test, 36 of 36 went to one relay. Now no relay stands by for over twice
  its share of a zone. In the run of 4,000 that followed, no front machine passed 28,000. 8,000 have not been run since. We first blamed the pace of rebalancing, and then the benchmarks' spread.
- **Hosts took a third to a half of some machines**, for minutes. In the second run nearly all breaches were on the one machine that lost 37% on average. Control moved half of its rooms away, so their packets crossed its network.
- **The lab lags on a front machine that is over 60% busy**, or whose host takes a third. One such shard makes a run invalid.
- **Under those queues two never-excused or exact limits broke.** Kicked speakers' packets reached a listener up to 3.8 s after the answer, which we put down to the queue and have not shown. Some speakers got four keyframe requests in 3 s.
  No feed held a kicked speaker.

We did not go on to 20,000. On 125 machines a front one would carry 250 rooms, at which one shard in six had lagged, so the run would have been invalid. It needs cheaper relays and a cheaper lab, or hosts that take less.

**The targets.** At equal density the CPU of a room does not grow from 2,000 rooms to 8,000, nor from 4,000 to 8,000, by more than 14% in any role. A relay that has few rooms costs more for each, since it spends its spare time on a shorter tick.
The apply thread of a cell of 4,000 is 36 to 56% busy, where the target is a third. [Commits by the pack](cells-or-records.md) would take a third of that.

### Two of the three measurements

| | verdict | |
|---|---|---|
| [2,000 rooms, every speaker on another machine than its relay](runs/peak-2000-speakers-apart-invalid.json), 63 machines | invalid, by steal | Video p99 was 326 ms, and a room cost a relay 9.3 millicores. 18 speakers were under their floor, 17 of them on one machine that lost 27%. All else held. |
| [`crowd.yaml`'s 50,000 viewers, all on other machines than the 21 edges](runs/peak-star-apart.json), 54 machines | **passed** | No hold, through the death of an edge and of mixers. Each edge sent about 355 Mbit/s, on half a core. A first start came too late for its own ramp, and was abandoned. |

`main.yaml` with packets of 1,500 bytes across two sites has not been run.

### 100,000 rooms without media

`e2e/rehearsal` ran 25 cells of 4,000 rooms as one service, each on one machine. The first run collapsed in its ramp, because [every opening asked every cell](one-service.md) about its key.
In the second, all 25 opened their rooms, changed seats, and committed in every room again after their leaders froze. A commit's p99 was 83 to 431 ms, and the latest part at a leader's death was 337 to 1,075 ms late.
One slow cell counted only its own rooms in the end, and took 9.5 s for an opening at p99; the other 24 counted 100,000. Each cell's openings were pinned to it, so the choice between cells had no part in this.

## The first runs

Each node had a virtual machine of its own, with 2 to 8 cores, and the load had others. The rooms are the group `talk` of
`peak.yaml`, with its links, seat changes and 2.5 viewers a room. Three things differ from that file. The room with 50,000 viewers
is left out, because the lab then kept a room's audience on one machine and none could take it. The runs are shorter, 60 to 90 s after
the ramp. And all four faults (one zone's relays, one zone's mixer, the ledger's leader, a store) are a freeze, so that peers get no
reset, followed by a kill and a restart. Afterwards every node is killed and restarted, and all is read back.

| rooms | relays | load machines | speakers | packets/s | video p99 | longest hold, stall | verdict |
|---|---|---|---|---|---|---|---|
| [200](runs/peak-200.json) | 2 of 8 cores | 1 of 8 | 1,215 | 67,000 | 253 ms | 800, 0 ms | passed |
| [2,000](runs/peak-2000-failed-a.json) | 5 of 8 | 5 of 8 | 12,226 | 438,000 | over 10 s | 54 s, 11 s | failed: collapsed |
| [2,000](runs/peak-2000-failed-b.json) | 12 of 3 | 14 of 3 | 12,246 | 684,000 | 264 ms | 800, 0 ms | failed: 111 speakers under their floor, one hold |
| [4,000](runs/peak-4000.json) | 55 of 3 | 69 of 3 | 24,539 | 1,370,000 | 266 ms | 800, 0 ms | **passed** |
| [8,000](runs/peak-8000-failed.json) | 55 of 3 | 69 of 3 | 49,018 | 2,736,000 | 320 ms | 3,800, 510 ms | failed: six promises |

Each size was run once on each set of machines, and the processors differed between machines by up to a factor of two. `saved` and
`numbers` held in every run. The records of the largest came to 14 MB.

## What stopped us

We believe that it was the machines' network, a tunnel that runs on their own cores. [Measured on its own](#what-a-machines-network-carries), it gives out where these runs did.

- The first run of 2,000 collapsed at about 1,400 rooms, near 100,000 packets a second on each machine, while no machine used more
  than 5.2 of its 8 cores and no socket dropped a packet. The same load on fewer cores, but more machines, nearly passed.
- In that second run, all the speakers under their floor that the report names were on the load machine with the largest audience.
  The one hold, 800 ms in one room, has no cause that we know.
- At 8,000 a relay's process took 0.6 cores, and the rest of its machine 1.3. The worst breaches followed the death of six relays,
  but there were some before it.

At the 73 rooms a relay that passed, 20,000 rooms would take some 700 machines (calculated).

Not all of it was the network's fault:

- **Frames ran backward** in the collapse, 639 times. With seconds of queue on both relays' paths, estimates of capture time could not
  order a speaker's two streams. No overload may cause that. The sender's own clock now has a veto.
- **Frames were mixed up to 600 ms from their capture**, 65 times at 8,000, just after speakers had moved to a standby whose path was
  queueing. That breaks `content`, which nothing excuses. It is [reproduced and fixed](capture-times.md)
  in virtual time; 8,000 have not been run since.
- **Four answers to the opening of a room took just over a second** at 8,000, at 133 openings a second through six control nodes. They all
  compared one key, which is the likely cause. There are now [eight](fences.md), tried at this rate only in a unit test.

## What a machine's network carries

A bare sender and receiver of 600-byte datagrams, on each machine at once. One run of 3 s for each rate:

| packets a second, each way | 20,000 | 40,000 | 60,000 | 80,000 | 120,000 | 160,000 |
|---|---|---|---|---|---|---|
| 4 or 8 cores, one peer: queue at p99, ms | 1 | 1 | 1 to 2 | 1 to 2 | 7 to 48 | 18 to 28, and one lost a fifth |
| 2 cores, three peers | 1 | 5 to 22 | 14 to 27 | 30 to 47 | 59 to 168 | 99 to 348, and up to 14% lost |
| 2 cores, seven peers | 1 to 3 | 7 to 17 | 33 to 40 | 55 to 68 | 127 to 1,046 | |

More cores than four buy nothing, and more peers cost CPU: on 4 cores, 40,000 packets took 0.8 cores with one peer and 1.4 with seven.
A thin room sends about 470 packets a second from its relay, so we gave a machine 100 rooms.

## The whole scenario, at a tenth of its size

[This run](runs/peak-2000-failed-c.json) is `peak.yaml` with its full 90 and 150 s, 2,000 rooms, and both audiences at 5,000. The star
room's was spread over all 20 load machines. It had 20 relays, 5 mixers, 5 stores, 5 edges and 3 control nodes, of 2 to 4 cores. A kill was
SIGKILL behind a black hole, and the store really lost its power.

It **failed** `hold`, once: one room's feed stood still for 800 ms, where 600 are allowed, some 12 s after the relays had come back and
while rooms were being moved back to them. We have not found the cause. A move that loses its first pictures, to loss or to the new
doubt about capture times, would look like this, but on one machine it does not happen: [`moves.yaml`](../scenarios/extra/moves.yaml)
moved 500 pairs to and fro, in two runs, and the feeds lacked 3 of 700,000 pictures. The other ten promises held, `content` in 23 million checks. Video was at 329 ms at p99,
and the leader's death stalled players for 489 ms. One relay's machine had over a core of its three taken by its host.

**Why 20,000 were not run.** The lab is ready for it: shards drive several cells, and share an audience. Five cells of 4,000 rooms, laid out
like this run, come to 569 machines and 1,650 cores. Two requests for 58 machines failed for lack of them. We did get the 569, but they took
20 minutes to start where we had reckoned with 7, which used more than all the machine time that we had. We gave them back unused. So nothing
is known of that size, nor of 50,000 viewers across machines. Whoever tries next should allow 550 core-hours for the start and 200 for the run.

## Faults that one machine can only imitate

Small cells, each node on its own machine, with packets of 1,500 bytes. Each was run once.

| run | what was done | verdict |
|---|---|---|
| [Real faults](runs/peak-real-faults.json), 60 thin rooms | Wall clocks set 45 s ahead on a mixer and 45 s back on a relay. One-way cuts of the leader, a mixer and a relay, 6 s each. Loss of power, with unsynced writes, on all stores and control nodes at once, for 4 s. A control machine destroyed, and replaced by an empty one. | **Passed.** Nothing held a picture but the loss of power, after which announcements were back within 2.2 s of the restart. The empty member voted within a second of its start. |
| [Two sites](runs/peak-two-sites-failed.json), 60 thin rooms | 80 ms between the sites, with two members and two stores in one, and the clients near both. A relay, a mixer, a store and twice the leader die. | **Failed** `live`: three of the first 16 rooms took 5.6 to 6.8 s to start their feed, where 5 s are allowed. [Any change of seats refused a commit](fences.md). All else held, with no hold and no needless election. A seat change took 167 ms at the median and 910 ms at p99. |
| [Two sites again](runs/peak-two-sites-failed-b.json), before the fix | The same. | **Failed** `live`, with 8 late starts, and `hold`: announcements stopped for 4.2 s when the first leader came back. That happened in one run of three, and we do not know why. |
| [Two sites, after the fix](runs/peak-two-sites.json) | The same, at the same time as the last. | **Passed**, with a longest hold of 60 ms. |
| [A rehearsal](runs/peak-rehearsal-failed.json) of two cells, 160 thin rooms | `peak.yaml`'s groups and faults, shortened, with 800 viewers of one room on four load machines. By our mistake all three control nodes died, and not only the leader. | **Failed** `mix_complete` for four speakers, by [a flaw in a fix](capture-times.md) that is since mended. |
| [`main.yaml`'s workload](runs/peak-main-1500.json), standard profile | A quarter of its size: 100 rooms and 750 viewers on 6 relays and 3 mixers, of which one each dies. The whole has not been run across machines. | **Passed**, with video at 251 ms at p99 and no hold. |

## What grows faster than the rooms?

![CPU per room against rooms](runs/cpu-per-room.svg)

The target is that a room costs at most 1.2 times as much at the largest size as at 2,000. At 8,000 it is met by control (0.84), the mixers
(1.10) and the edges (1.18), and missed by the relays (1.35) and the stores (1.52). At 4,000, the largest that passed, it is met only by control.

The squares are the later run of 2,000, which has no larger one to be compared with.

What grew is the number of machines, and not the cost of a room: on the same 55 relays, going from 4,000 rooms to 8,000 added 1.5 thousandths of
a core for each new room. A relay with little to do ticks more often, and every mixer keeps a trunk to every relay.

One thing is quadratic by design: every relay and mixer mirrors every room's seats, so the leader sends rooms times nodes events. With 71 mirrors
and 8,000 rooms, writing to all of its clients took 8% of the leader's CPU, so we left it then. Now each follows [only its share](shares.md).

## One etcd is not enough

[`e2e/rehearsal`](../e2e/rehearsal) runs three real control nodes against understudies that carry no media, with `peak.yaml`'s counts of nodes and
rates. On a machine that had other work:

| rooms | cores | parts/s | part to commit, p50 / p99 | seat change, p99 | cores of leader, follower | latest part when a mixer dies, the leader dies |
|---|---|---|---|---|---|---|
| 2,000 | 3 | 4,003 | 49 / 112 ms | 42 ms | 0.8, 0.4 | 716, 449 ms |
| 10,000 | 8 | 20,114 | 37 / 217 ms | 540 ms | 2.3, 1.1 | 1,222, 572 ms |
| 20,000 | 12 | 24,471 | 1,369 / 6,294 ms | over 1% failed | 2.7, 1.7 | 16, 20 s |

At 20,000 it fell behind from about 12,000 rooms on, with cores to spare. etcd applies transactions on one thread, at about 30 µs for each head,
of which 40% is the two compares. The real run agrees: that thread was 48% busy at 8,000 rooms. The commits alone, with no seats changing, had
[kept up at 20,000](commits.md), so this is a matter of a small factor. But the rule is to keep half of etcd's capacity spare, and that makes a cell
8,000 rooms, and the target three cells.

What did not help:

| tried | result |
|---|---|
| Compacting 10,000 keys at a time, and writing the database every 500 ms | At 10,000 rooms, half the time spent writing, but p99 went from 217 to 357 ms. |
| That, with huge pages and a third as many collections | 2.27 cores against 2.30, nearly twice the memory, and p99 435 ms. |
| Holding transactions so that they share a round of Raft | At 800 rooms, on quiet machines, three runs: 0.66 cores for all three members became 0.59 with rounds of 10 ms and 0.53 with 20 ms, while a seat change went from 2 ms to 18 and 40. |
| One thread for each control node | 0.66 cores became 0.53, but a storm of handshakes needs the others. |
