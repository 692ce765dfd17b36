# Do five full cells keep every promise as one service?

**The rule.** A cell is given at most 4,000 rooms. That size passes on machines that are not starved, and 20,000 rooms have not passed. [The latest runs](#with-the-commit-log-api-nodes-and-zones) come last, and all before them is about older code.

**The question**, which only separate machines can answer: do five cells of 4,000 rooms keep every promise of `peak.yaml` as one service, while 2,000 rooms
lose their relay and then their mixer? One machine of 32 cores carries about 2,300 such rooms, lab included.

**Not on our machines.** Of three attempts, one stopped in its ramp. Two carried 20,000 rooms, 121,000 speakers and 100,000 viewers to the end, and refused no room. Both were **invalid, and failed**:
only `saved` and `numbers` held. **The largest valid pass is one cell of 4,000 rooms**, on the sixth start at that size; the five before it were invalid.
[Three later runs](#after-the-fixes-is-speech-still-lost) found no lost speech in the rooms that they could read back, but **the only valid one, of 4,000 rooms, failed**.

## The runs

All are `peak.yaml` at full length with five viewers a room, on virtual EPYCs of 8 cores whose network is a tunnel on those cores. A front machine has two relays, an edge and a shard of the lab.
**What crossed the network:** speakers' media only once a room had left its machine's relay, and viewers' requests only once an edge had failed them. Standby connections, signaling, the API, trunks, packs, edges' reads and etcd always did.
Control had machines of its own in all but the first. The reports lack the steal of each second, and their addresses are replaced.

| rooms | commit | machines; rooms on a front one | verdict | what broke |
|---|---|---|---|---|
| 4,000 | just before e02fb9bc | 22; 250 | invalid, and failed. It has no report: a worker of the lab panicked, and we failed to copy 10 records | Six shards' records show a collapse. One host took 55% of its machine, and the disks that control shared with the stores filled. |
| 20,000 | 927384d8 | 135; 235 | stopped itself halfway up the ramp | Three shards lagged. |
| [20,000](runs/service-20000-invalid-b.json) | 927384d8 | 135; 235 | invalid (13 of 85 shards lagged), and failed | All but `saved` and `numbers`. |
| [2,000](runs/service-2000-invalid.json) | 17e60ebc | 18; 222 | invalid: 3 shards lagged | Time limits only. It had the worst 18 of 57 machines. |
| [4,000](runs/service-4000-invalid-b.json) | 17e60ebc | 39; 143 | invalid by steal | 333 time limits after one evacuation, and one answer of 1.04 s. |
| [20,000](runs/service-20000-invalid-c.json) | just before 8b08311a, with its fix | 185; 148 | invalid (22 of 135 shards lagged), and failed | All but `saved` and `numbers`. One cell lost its ledger. |
| [4,000](runs/service-4000-invalid-c.json) | 51f1e8ba | 38; 148 | invalid: one shard lagged | Nothing. |
| 4,000 | 51f1e8ba | 40; 138 | stopped itself at the ramp's end | One shard lagged. |
| [4,000](runs/service-4000-invalid-e.json) | 51f1e8ba | 41; 133 | invalid by steal | One opening of 1.04 s, and a stall of up to 0.75 s. |
| [4,000](runs/service-4000.json) | 51f1e8ba | 41; 133 | **passed** | Nothing. Video p99 was 320 ms, and no player stalled. |

[`openings.yaml`](runs/service-openings.json) **passed** at 17e60ebc, on 55 machines with control beside the stores: 20,000 rooms of one speaker, opened through any of five cells in 20 s. It has no faults.
[The rehearsal](runs/service-rehearsal-failed.json) of five cells in namespaces, shortened, failed for one opening of 1.1 s. An earlier one drowned: its 90 nodes filled 4 cores.

| target | measured | |
|---|---|---|
| at most 64 machines | 135 and 185, and neither was enough | missed |
| a room costs at most 1.1 times what it does at 2,000 | control 0.78, relay 1.05, mixer 0.92, store 0.86, edge 1.16, from the two invalid runs with about 230 rooms on a machine | missed by the edges. Outside the cell whose 50,000 viewers scattered, they were at 0.91 to 1.02 |
| 1,000 openings a second | 1,000, answered in 126 ms at the median and 537 at p99 | met |
| no apply thread over a third busy | 29% at the median and 45% at most in any 10 s with under 2% of steal, and up to 91% with more | missed |

The relays' fault took 10% of the rooms in one cell and 11% in five, where it used to take 23%. The mixers' took 12 to 13%. No mixer that died had over about 300 rooms, so these runs say nothing of `storm.yaml`'s stall.

## Each class of breach

| what broke | cause | whose | now |
|---|---|---|---|
| `speaker_delay`, joins, and `absent` at listeners | A host that steals delays heartbeats by over 10 ms, and control took all of that relay's rooms away. Their speakers, who are on the same machine, then sent 100,000 packets a second through its tunnel, which queued for seconds. In the run of 4,000 with 334 breaches, 333 were on that machine, and they began with the move. | The trigger was ours, and the queue the machines'. | Fixed: while its host steals, a node's limit is 100 ms. The next run of 4,000 degraded no node. At 20,000 this reason fell from 119 times to 28, under more steal. A machine that loses half its cores still goes. |
| `absent`, in six saved tracks | [The last packet of a mute, repaired late](an-unmute-fails-closed.md#a-leak-that-was-left). | ours | Two causes are reproduced and fixed, and the last run of 20,000 had none. One track is unexplained. |
| A cell had no ledger from its leader's death to the end, 70 s | Another member had lost 60% of its cores for minutes, and was 4,400 entries behind in applying at the end. The third gave up on an election, and a cold start waits for every member that runs. We infer that the slow one was stopping: etcd applies its whole backlog first. | The machines took two members of three. The long wait is ours. | [Reproduced in small, and fixed](bugs/a-starved-member-kept-the-ledger-down.md). Its 162,696 breaches of `kept` are speech that was never announced. Whether the relays' logs still had it, the lab did not look. |
| `hold`: announcements pause 10 s after the leader's death | Unknown. They were 1.7, 2.0 and 2.7 s apart at that moment in three of four full cells that we looked at. The last stalled players, with 5 to 10% of steal, no election and no slow sync. With 55%, at 2,000 rooms, it was 7 s. | ours, since its time is fixed | **Open.** Later runs show [a second election](#a-second-election-after-the-leaders-death). |
| `kept`, 4 times in video and 165 times in the other run's four cells | Unknown. Most of those that we looked at were in rooms behind those queues, or on machines that lagged. | perhaps ours: no overload may lose a frame | **Open.** We have since fixed a loss of [audio](bugs/a-packet-across-two-parts-was-lost.md) and one of [video](bugs/a-successor-lacked-the-keyframe-of-late-video.md), and do not know how many of these they explain. |
| `content`, about 9,000 times in each run, 80% and 98% of them on one machine | Speakers behind a standing queue were mixed up to 430 ms from their capture. We take the queue to have been one-way, which [no relay can tell](../docs/limits.md) from a long path. One picture ran backward, for no cause that we know. | The machines', but for that picture. | Not reproduced. |
| `seat_order`: 7 histories with no order, and 548 speakers never told | All were on two machines that lost 40 and 55% on average. Control freed 145 seats in that cell after a minute's silence, and the lab's model knows no such change. | The machines' and the lab's, by inference. | |
| Openings over 1 s, `live` and `hold` in whole cells | A control node's host took a quarter to a half, and its apply thread went from 29% to 70% and more. | the machines' | |

## What did not help

- **Measuring the machines first.** Steal wanders. Its correlation between the measurement and a ramp a minute later was 0.15, and 33 of 102 machines that had been under 5% were over 10%. In the two full runs, 117 of 135 and 157 of 185 machines lost over a quarter
  in some second. So **no room of any invalid run was undisturbed**. Measuring still finds the slow machines, from 51 to 109 rooms a core, and the broken ones.
- **More machines.** With 148 rooms on each in place of 235, as large a share of the shards lagged, since the mean steal had risen from 8% to 13%. We do not know whether our own machines caused that.
- **Control beside the stores** saves 15 machines and served the openings. But a store of a full cell writes 12 GB or more, and our disks had 24.
- **Letting viewers turn to any edge of the service** is right, and came in after the first full run, in which the large room's viewers all fell on its own cell's 17 edges. Fetches between cells went from 0.8 million to 11 million, and a room's cost to the edges from 1.7 millicores to 3.7.
- **Half as many speakers on each of the lab's loops** may have helped a little. In the first run, two shards with it lagged 16 and 17 ms, and four without it 18 to 26, for about the same CPU.

A pass at this size needs hosts that do not steal. Whether it needs anything else is not known.

## After the fixes: is speech still lost?

**The questions**, written before the runs. Two causes of `kept` and the long wait for the ledger are fixed, each shown only in small. Does speech still go unsaved in a service of several full cells under
`peak.yaml`'s faults? And what is the largest size that passes validly at ef268ddf? One machine cannot carry even one full cell.

The least that answers them is two cells, 8,000 rooms, each laid out like the one that passed: 82 machines, and four spare. We measure steal first, and stop if a valid run is hopeless.
Only an invalid run is repeated, and at most twice. Every run is played out, since a lagging one is where `kept` broke. We go to 20,000 only after a valid pass.

After the first run, in which a sixth of the shards lagged, we took a valid run of 8,000 for hopeless. The two runs that are left go to one cell, on the half of the machines that lost least.

### The runs

The same traffic crossed the network as before. Steal was 8.6% on average when we measured it, as in the run that had passed, and then rose. Relays in other regions were merged after this commit.

| rooms | machines; rooms on a front one | mean steal | verdict | `kept` and `saved` | what else broke |
|---|---|---|---|---|---|
| [8,000](runs/service-8000-invalid.json) | 82; 133 | 14% | invalid (10 of 60 shards lagged), and failed | Held in 7,466 rooms. **In 534 the read-back timed out**, which counts as 19,889 and 106,393 breaches. A relay's death excused 3,205 frames, in rooms that the report does not name. | All but `numbers`. |
| [4,000](runs/service-4000-invalid-f.json) | 41; 133 | 11% | invalid (4 of 30 lagged), and failed | Held, for 41.5 million frames. | All but `numbers`. |
| [4,000](runs/service-4000-failed.json) | 38; 148 | 8% | **valid, and failed** | Held, for 41.2 million frames, with 10 excused by their relay's death. | All but `numbers`. |

For the last run we dropped the three worst machines, and ranked the rest by hand. We also read control's metrics twice a second from 97 s on, and profiled it for 19 s, which may have made its stall worse. The first breach was in the ramp.

**No speech was found lost** in the 15,466 rooms that were read back, some on machines that lost half their cores. Cells of 4,000 had kept that promise before the fixes too, so this is weak evidence for them.
No cell lost its ledger for long, but no member was starved as before, so that fix was not tested. **No size passed at this commit.** We tried none under 4,000, and did not repeat the valid run.

**The read-back that timed out.** Two machines lost 64% of their cores. The lab reads parts from its own edge and segments from the next, and stays with an edge that is slow but answers.
So the shards on those two, and on the two before them, used up their 270 s and never fetched a track. Every breach of `kept` is in those four shards, and each of the 50,000 listed breaches of `saved` is that deadline.
The disks were gone before we looked. These were the rooms most likely to lose speech, and nothing is known of them.

**Histories with no order.** The first run had 27, on those two machines. In each of those rooms control had freed a disconnected speaker's seat, before the unexplained request or within 5 s of its being sent.
The lab's model lacks that change. We did not check the histories again with it added.

### A second election after the leader's death

This was ours, and [is fixed](bugs/a-second-election-followed-a-death.md). Of the valid run's 41,306 breaches of `hold`, 40,552 began 6 to 13 s after the leader's death. The two members that were left recorded this:

| seconds after the death | |
|---|---|
| 0.4 | One of them leads. |
| 2 to 3 | The dead node's 8,000 signaling streams **all go to that one**, which then has 16,000. The other keeps 8,200. |
| 5 | The follower loses its leader for a moment, while that one collects a heap of 2.3 GB. |
| 6.2 to 6.7 | Both compact, which holds each one's index for 350 ms. |
| 7 | **The leader steps down**, and nothing is applied for about a second. Their hosts were taking 1% and 7%. |
| 7.8 | The other leads, and **has lost all of its 8,200 streams**, as a node that has fallen behind the ledger does by design. |
| 8 to 10.5 | They too go to the first, which reaches its limit of 18,000 connections (the machines allow 20,000 files) and evicts 8,700. |

In the other runs' three cells, commits failed again 5.5, 6.3 and 8.4 s after the death, and the members counted more changes of leader than the one. In the run that had passed they counted none more.
We do not know why the leader stepped down. With two members it does so if the other is silent for 200 ms, but the compaction 5 s earlier did no harm. In one cell the leader handed over on purpose, for a commit of 232 ms.
**A regression is not excluded.** Control's machines were slower in the runs of 4,000, at 74 to 85 rooms a core against 84 to 98, and in the valid run a room cost control 27% more and the lab 17% more. The two commits have not run on the same machines.
We would first spread a dead node's streams over both others.

### The valid run's other breaches

- **One relay was evacuated at 48 s**, for late heartbeats, 3 s after the small relays returned and with about 5% of steal. Its machine went from 16,000 packets a second in to between 25,000 and 82,000.
  All 1,785 breaches of `content`, all 332 of `absent` and 3,027 of the 3,032 of `speaker_delay` are on it. That fits the tunnel's queue of the earlier runs, so the longer limit under steal has not removed the trigger.
- **24 answers to an opening or a guest took over a second**, and seat changes took 1.17 s at p99. The ledger's leader was on a machine that lost 11 to 29% when they began.

## With the commit log, API nodes and zones

**The questions**, written before the runs. Since the runs above, the servers have gained [a commit log](commit-log.md), [API nodes](api-nodes.md), [zones](zones.md) and cheaper takeovers, and none of that has run on separate machines.

1. Does one cell of 4,000 rooms now pass `peak.yaml` validly, twice, with one election at its leader's death? We try at most four times, on about 40 machines, since fewer made the lab lag.
2. With all 20,000 rooms, does the service stay up, lose nothing, and confine lateness to the rooms on starved machines? A valid run is unlikely on hosts that steal, so we play it out once and read every room back.

One machine of 32 cores carries about 2,300 such rooms with their media, so it can answer neither. The scripts are first tried in namespaces, and then on a few small machines.

**The answers,** from [the runs](runs/separate-machines.md):

1. It passed once. The other three tries were invalid, and broke only time limits, in rooms that touched a starved machine. The second election did not recur.
2. With a mean steal of 19%, the service stayed up and kept all that it had announced, but only 62% of the rooms kept every promise. In rooms behind queues of tens of seconds, 121 frames that had been heard were lost, and three muted packets were saved. 588 rooms were not read back.
