# The backbone run

**The rule.** The backbone run is an ordinary run of the lab, in which stand-ins take the place of all that carries the speakers' media. It shares the lab's load, faults and checkers, and reaches the heads only through the mixer's publisher.

## The problem

`peak.yaml` takes a hundred machines, so nothing cheaper loaded control, the ledger, the stores and the signaling of a whole service at once.

| option | verdict |
|---|---|
| Grow `e2e/rehearsal` | It has no edges, probes, silent kills or power losses, and would need second copies of the checkers of `saved`, `numbers` and `seat_order`. |
| Real relays and mixers with silent rooms | A thin frame's fixed work alone is 0.5 ms a second, which is 10 cores for 20,000 rooms. |
| **Stand-ins under the lab** | One new program, and a few places where the lab leaves out what needs media. |

The stand-ins are a program of their own. In `kitelab` they would have linked etcd into every worker.
The mixers and the lab agree on the followed rooms by a hash of the room's id. Those rooms get real synthetic parts with nobody in them, so that the probes' parser and its timestamps work unchanged.

## What it cannot show

A takeover replays nothing and decodes nothing, so the gaps are the least that the backbone allows. Nine rooms in ten save a few bytes a part, so the stores get the real number of packs and a ninth of the bytes.
Edges read only the followed rooms' heads. Signaling crosses no emulated link, and has no TLS.

## The first runs, before the commit log

Our first way to scale it down kept all five cells, and opened 2,000 rooms in 20 s. On 8 cores its 95 nodes were overloaded from the first second: a change took 3 s at the median, and announcements were 33 s apart.
`saved`, `numbers` and the order of the changes still held. `--rooms` now lowers the number of cells too.

**A tenth passed once,** on 8 cores that nothing else used: one cell of 2,000 rooms and 12,200 streams, with a ramp of 45 s and the four faults within 75 s. That ramp is as steep as each cell's at the full size.

| | |
|---|---|
| checked, and none broken | 61,681 files, 41,188 numbers, 173,340 changes and signals |
| longest gap after the death of a relay, a mixer with 1,002 rooms, the leader and a store | 0.7, 1.4, 0.9 and 0.8 s |
| elections | 1 |
| an opening and a change at p99 | 676 and 200 ms |
| cores | 5.2: control 2.6, the lab 0.9, stores 0.7, mixers 0.6, relays 0.3, the edge 0.2. In the ramp, 7. |
| memory | 8.4 GB, of which control had 5.1 |

The file's own 240 s passed with 200 rooms.

## The full size does not fit 32 cores

**20,000 rooms fail, for lack of CPU.** From 12,000 rooms on a calm host, they need about 43 virtual cores at the ramp's end, 37 afterwards, and 70 GB. [Every run](runs/backbone.md) is listed.
With 12,000 rooms and 73,000 streams, `saved`, `numbers` and `seat_order` held, announcements were at most 1.8 s apart, and the leader's death took one election. That shortened run still failed, on 27 slow openings.
**No run with faults has passed since the commit log,** and the host spoiled all four tries of the whole file. The largest pass is one cell of 7,000 rooms, with no faults.

### Where the time goes

This is that run of 12,000 rooms, since the runs of 20,000 only show a full machine. It has one machine, so the table has roles and requests in place of machines.

| cores | 5 s before the ramp's end | steady | its largest parts, from profiles of one cell in the ramp |
|---|---|---|---|
| control | 11.0 | 8.6 | API nodes are three fifths: streams 31%, JSON 17%, rounds of changes 11%. The members' is etcd's applying, answering and messages. |
| the lab | 5.5 | 4.7 | reading the streams 23%, waking threads 20%, probes 13% |
| stores | 3.5 | 3.1 | saving packs 32%, chores 18% |
| stand-in mixers | 2.4 | 2.5 | the followed feeds' fixed work 42%, the publisher 10% |
| edges | 1.9 | 2.3 | reads from the stores, and answers |
| stand-in relays | 1.8 | 0.9 | seats and offers |
| all | 26.1 | 22.1 | |
| the machine: computing, in the kernel, waiting for the disk, idle | 53, 29, 3, 12% | 43, 29, 8, 18% | |

An opening took 89 ms at the median and 851 at p99, and a seat change 39 and 740 ms. The slowest openings were all in the ramp's last seconds.

**The limit** that we can count is about 5 cores for 20,000 rooms. A ping takes about 24 µs to write and to read, which is 2.9 cores for 120,000 streams, and the followed feeds' fixed work is 1.9.
That leaves out the packs' bytes, the syncs and the changes. We are at over seven times that limit, and the profiles are flat.

**What binds is the ramp.** 222 rooms a second bring about 2,800 seat changes a second, with as many offers and 1,350 new streams. With only 6,000 rooms open, the run already took 24 to 26 cores, in each layout.
Once requests wait for over a second, clients ask further nodes, and the service did not catch up in the 55 s after the ramp.

### What we tried

| change | result | |
|---|---|---|
| An audit ranks a pack's homes without copying the stores' records | 5.1 µs became 0.53 (`BenchmarkIsHome`). It was 15% of a store's CPU in a profile, and is no longer among the larger parts. | kept |
| `GOMAXPROCS=4`, and timer slack for the lab | With 12,000 rooms, the lab fell from 4.7 cores to 3.2, and the edges from 2.3 to 1.6. That is one run each, and the host stole from the second. One cell on 12 cores gained nothing. | kept, in `scripts/bench` |
| Two cells of 10,000, or one of 20,000 | 30 s into the ramp they took 23.6 and 24.4 cores, and five cells 26.1 without the two changes above. One cell opened the most rooms, with gaps of up to 6.4 s. All failed. | The cell stays at 4,000. |
| Feeds without their fixed work | It would save about 2 cores, but the probes would have to stop checking that work. | not built |

We guessed that fewer cells would be enough, since an empty cell costs about 1.8 cores. But most of the ramp's cost is for each request, and not for each round.

### What is open

- **Slow openings, about 87 s into the ramp.** Two runs had them at the same moment, and one of those had a quarter of its cores idle. We did not trace them. In that run the host took 8% just then,
  and stores were restoring third copies 4 s later. A stall of the disk, or a collection in all API nodes at once, would each fit.
- **The next gain** is in the number of requests. Each seat change is sent to three nodes by three requests, and each offer's SDP is parsed twice.
- **A leader's death in every cell,** as in a plan of `peak.yaml`. The file kills one cell's leader, and one store.
