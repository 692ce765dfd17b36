# Where the time goes

**The rule.** Before we choose what to speed up, and after each big change, we run `main.yaml` at full size and add its table here.
The job is live, so it always takes its 90 s. What varies is the CPU that a room needs, and so the rooms that the 16 cores carry.

[The runs on separate machines](runs/separate-machines.md#where-the-time-goes) have the table for `peak.yaml`.

**The method.** Each process's user time, kernel time and wait for a core were read from `/proc` once a second, and each core's I/O wait and steal too.
The shares of sending and of the disk are from 10 s of CPU profile after both deaths (`--profile`). A millicore (mc) is a millisecond of CPU in each second.

**The limit.** A mixer's is its fixed work, measured on the same machine. The other roles' limits count only their system calls, ciphers and copies, with no logic and
no cache miss. They were calculated for an EPYC, and cannot be reached.

## 126037dd, before the work on 750 rooms

A virtual Xeon of 32 cores, with admission off so that the cell's own limit shows. One run of each size: **550 rooms passed** (seed 302), and **750 collapsed** (seed 301).
The host stole up to 10% and 18% of a server's cores in a second. The sampler shared the last mixer's core.

At 550 rooms, after both deaths:

| role | live cores | mc a room | limit | times the limit | rooms at 100% | computing | sending and receiving | writing to disk | idle |
|---|---|---|---|---|---|---|---|---|---|
| mixers | 3 | 5.1 | 3.5 | 1.5 | **585** | 92% | 2% | 0 | 6% |
| relays | 6 | 6.8 | 1.6 | 4.2 | 886 | 42% | 19% | 1% | 38% |
| control | 4, shared | 2.0 | 0.3 | 6.6 | 860 for the three | 24% | 3% | under 1% | 36% for the three |
| edges | the same | 1.6 | 0.2 | 7.8 | | 14% | 8% | 0 | |
| stores | the same | 1.1 | 0.5 | 2.2 | | 11% | 4% | under 1% | |
| **servers** | 13 | **16.6** | **6.1** | **2.7** | | | | | |
| the lab | 16 | 12.0 | 2.4 | 5.0 | 1,340 | | | | |

Idle relays wait for packets and for their next tick. The shared cores have a sync under way in a quarter of their idle time.
**Those cores are a third idle, and yet six threads wait for them on average,** and thirteen at the ramp's end. We take it that eight processes wake in bursts.

Cores used by the median node of each role, and by the busiest. With three or four nodes, the one at 90% is the busiest.

| phase | mixers, of 1 | relays, of 2 | control | the shared four, in all | why the busiest was busiest |
|---|---|---|---|---|---|
| the ramp's last 5 s | 0.66, 0.67 | 1.02, 1.03 | 0.56, 0.89 | 3.5 | The ledger's leader. Openings double control's CPU. |
| steady | 0.75, 0.76 | 1.00, 1.01 | 0.28, 0.52 | 2.6 | the leader |
| a relay is dead | 0.71, 0.72 | 1.23, 1.24 | 0.30, 0.52 | 2.5 | the leader |
| a mixer is dead too | 0.94, 0.96 | 1.24, 1.26 | 0.29, 0.53 | 2.6 | the leader |
| 750 rooms, steady | 0.99, 0.99 | 1.55, 1.57 | 0.39, 0.64 | 3.2 | All four mixers were full before any death. |

| request, ms | 550 rooms: median, p99 | 750 rooms | least |
|---|---|---|---|
| a speaker's video to another speaker | 164, 318 | 292, over 10,000 | about 100, the two links' delay |
| opening a room | 38, 105 | 126, 1,158 | a few syncs |
| a change of seats | 23, 101 | 99, 637 | two syncs |
| a viewer's first picture | 8, 58 | 48, 554 | |
| between announcements at the mixer's death, at most | 1,852 | 4,139 | 1,000: a part, and noticing the death |

**So there is no long tail among the nodes.** Placement keeps like nodes within 3% of each other, and the machines are busy, so each needs less to do.
On this processor the mixers bind first, and their fixed work alone would fill three cores at 860 rooms. The shared cores bind next, in the ramp, and then the relays.
At 750 rooms the relays shed video after the first death, which broke `kept` 5,679 times, and mixers and relays grew to 11 and 14 GB. Admission exists to prevent that.
Admission itself stopped [at about 400 rooms](runs/main-309e5d65.md) on an EPYC, so it was the first thing to mend.

## ab155f47, with the commit log and cheaper roles

The same machine and method, in one run: **600 rooms passed** (seed 304), again with admission off. That is the cell's limit there, with no slack, and not what it would admit.
The host stole up to 26% of a server's cores in a second, and a tenth of all cores on average, which is far more than in the run of 550. We did not try 750 again.

After both deaths:

| role | mc a room, and before | limit | times the limit | rooms at 100% | computing | sending and receiving | writing to disk | idle or stolen |
|---|---|---|---|---|---|---|---|---|
| mixers | 4.8, 5.1 | 3.6 | 1.35 | **620** | 95% | 2% | 0 | 3% |
| relays | 6.4, 6.8 | 1.6 | 4.0 | 935 | 41% | 22% | 1% | 36% |
| control | 1.5, 2.0 | 0.3 | 5.1 | 1,020 for the three | 19% | 3% | 1% | 41% for the three |
| edges | 1.3, 1.6 | 0.2 | 6.5 | | 12% | 7% | 0 | |
| stores | 1.1, 1.1 | 0.5 | 2.2 | | 13% | 3% | 1% | |
| **servers** | **15.2, 16.6** | **6.2** | **2.5** | | | | | |
| the lab | 11.0, 12.0 | 2.4 | 4.6 | 1,450 | | | | |

The audience is 3,000 in both runs, so half of the edges' fall is only a larger divisor.

| phase: the median node, and the busiest | mixers, of 1 | relays, of 2 | control | the shared four, in all | threads that wait for those |
|---|---|---|---|---|---|
| the ramp's last 5 s | 0.66, 0.68 | 1.02, 1.02 | 0.47, 0.66 | 3.1 | 11 |
| steady | 0.76, 0.77 | 1.03, 1.03 | 0.25, 0.40 | 2.4 | 4 |
| a relay is dead | 0.75, 0.76 | 1.33, 1.33 | 0.28, 0.45 | 2.5 | 5 |
| a mixer is dead too | 0.97, 0.97 | 1.28, 1.29 | 0.25, 0.41 | 2.4 | 4 |

| request, ms | median, p99 | before, at 550 rooms |
|---|---|---|
| a speaker's video to another speaker | 164, 319 | 164, 318 |
| opening a room | **102, 506** | 38, 105 |
| a change of seats | **36, 176** | 23, 101 |
| a viewer's first picture | 12, 93 | 8, 58 |
| between announcements at the mixer's death, at most | 1,309 | 1,852 |

Openings and changes are slower. [Spaced rounds](cost-of-control.md#at-750-rooms) explain about 25 ms of that in the ramp. This run cannot tell the rest from the host's steal.

**What stands in the way.** On this Xeon, 750 rooms leave a mixer 4.0 mc a room, of which the fixed work takes 3.6. The rest would have to fall from 1.25 to 0.4, with no slack at all.
On an EPYC the fixed work is 2.6 mc, and the relays bind first, because admission keeps them able to lose a quarter of their CPU after a death.
Relays are furthest from their limit in cores: 2.9 of their 3.9. A third of their time is the kernel's, and no one function of the rest stands out.

## fdc688c1: what is left in a relay

We looked once more for anything worth 2% of a relay, and found nothing. No code on a packet's way changed, so the last table stands.

These are percent of two relays' samples in `perf`, with a core each on the Xeon, for 10 s. They carried 160 rooms of `main.yaml` or 96 of `stock.yaml`. The stock run was invalid, since its lab lagged.

| | our client | stock | what sets it |
|---|---|---|---|
| `sendmmsg` | 17 | 34 | bytes, and for a stock listener the kernel's splitting of each batch |
| `recvmmsg` | 9 | 6 | the clients' datagrams |
| AES-GCM, for SRTP and TLS | 20 | 12 | Go's 128-bit code |
| other system calls, for trunks and the tail | 6 | 4 | the copies that `kept` needs |
| prefetching and copying | 11 | 8 | trips to memory |
| all the rest | 37 | 36 | no function of ours over 1% |

**What binds.** On the EPYC it is the relays. Six cores may be booked to 0.54, and a room takes 5.6 to 6.5 mc beyond the loops' fixed cost. [Admission first refused](runs/first-refusals.md) at 493 to 571 rooms, and at 275 to 280 of stock clients.
The kernel and the cipher are half of a relay. If all the rest took half as long, a room would take 0.76 of its cost, and the relays would carry about 680 rooms, where the mixers bind too.
So 750 needs a wider cipher or fewer packets, and cheaper mixers as well.

| tried or weighed | result |
|---|---|
| Profile-guided optimization, with the relays' and mixers' profiles of 600 rooms | `BenchmarkLoop` gained 0.8%, and 0.6% with stock clients, in one pair at once on a core. `BenchmarkRooms` gained nothing in two pairs. It would add a second build of every dependency. Not kept. |
| Padding video to a multiple of 128 bytes, which Go's GCM does fastest | 896 bytes take 237 ns, and 840 take 282. The copy and the kernel take back two thirds (calculated), which leaves 0.4% for 6% more bandwidth. Not built. |
| The cost of waking | The scheduler, the monitor and futexes are under 2%, on one core or two. We take the rest of a loop's fixed cost for cold caches. Longer steps would only spend what a starved loop saves anyway. |
| Cheaper ICE checks, which keep the standbys' connections alive | They are 1% in all. Not built. |
| Timing each send by the clock | A loop that is 0.6 busy has no step over about 15 ms. Steps of 40 ms and more came only in a collection or an overload, and a late loop already ignores transport-cc. Not built. |
| Putting off standbys' handshakes on a loop that is nearly late | They already wait while the loop has a backlog. To wait longer would leave rooms without a standby just when their relay is in trouble. Not built. |
| Smaller entries in the aligner | They are 7% of a mixer's heap, and all of aligning is under 4% of its time. Not built. |

**Live heap.** With 70 rooms and `GOGC=10`, one sampled profile of each node gave these megabytes.

| | two relays | the mixer | control | the edge | a store |
|---|---|---|---|---|---|
| e6d77022 | 239 | 98 | 28 | 51 | 39 |
| fdc688c1 | 241 | 105 | 28 | 59 | 50 |

So a relay's live heap has not grown, and its larger resident size is [the touching](replay-share.md#touching-the-heap). The mixer, the edge and the store show 7 to 28% more, which we have not traced.
We left `GOGC` alone. On a starved relay two seconds of the run took 0.1 more of the core, with steps of up to 79 ms, which we take for a collection. A lower `GOGC` would make those more frequent.

## 66d3c436 and 8ceb9bea: after the fixes to the gate, the nonces and shedding

**The question for the machine.** What does a room cost today in each role, and what is the largest gap from the limit? Eight cores cannot run `main.yaml`, so we used a virtual EPYC (Genoa) of 32 cores.
The nodes' folders were in memory, since its disk could not hold a run, so **a sync cost nothing.** The host stole between 5% and 79% of a server's cores in a run's worst second. [Every run](runs/relay-after-the-fixes.md) is listed.

`main.yaml` passed with its 400 rooms on both builds. The table is of 8ceb9bea (seed 7915), where the host stole at most 5%. The figure for 66d3c436 (seed 7903) is from an hour with up to 20%, so **most of the difference is the host's.**
The mixers' limit is their fixed work in this run's profile. After both deaths:

| role | live cores | mc a room, and on 66d3c436 | limit | times the limit | rooms at 100% | computing | sending and receiving | writing files | idle |
|---|---|---|---|---|---|---|---|---|---|
| mixers | 3 | 3.9, 3.9 | 2.7 | 1.45 | 770 | 50% | 2% | 0 | 48% |
| relays | 6 | **7.8**, 8.6 | 1.6 | 4.9 | 770 | 32% | 19% | 1% | 48% |
| control | 4, shared | 2.0, 2.2 | 0.3 | 6.6 | 760 for the three | 16% | 4% | under 1% | 47% for the three |
| edges | the same | 2.0, 2.2 | 0.2 | 10 | | 9% | 11% | 0 | |
| stores | the same | 1.3, 1.8 | 0.5 | 2.6 | | 8% | 2% | 3% | |
| **servers** | 13 | **17.0**, 18.7 | **5.3** | **3.2** | | | | | |
| the lab | 16 | 13.4, 13.8 | 2.4 | 5.6 | 1,200 | | | | |

| phase: the median node, and the busiest | mixers, of 1 | relays, of 2 | control | the shared four, in all | threads that wait for those |
|---|---|---|---|---|---|
| the ramp's last 5 s | 0.39, 0.39 | 0.91, 0.92 | 0.45, 0.78 | 3.3 | 8 |
| steady | 0.42, 0.42 | 0.85, 0.90 | 0.22, 0.38 | 2.2 | 3 |
| a relay is dead | 0.40, 0.40 | 1.04, 1.05 | 0.21, 0.37 | 2.1 | 2.5 |
| a mixer is dead too | 0.52, 0.52 | 1.04, 1.06 | 0.21, 0.37 | 2.1 | 2.4 |

There is still no long tail among like nodes. Idle nodes wait for packets and ticks, and one control node has more work than the others in every phase, as the ledger's leader had before.

| request, ms | median, p99 | on 66d3c436 |
|---|---|---|
| a speaker's video to another speaker | 161, 314 | 163, 316 |
| opening a room | 27, 106 | 58, 216 |
| a change of seats | 18, 72 | 23, 100 |
| a viewer's first picture | 6, 30 | 8, 85 |
| between announcements at the mixer's death, at most | 1,134 | 1,203 |

**The largest gap is the relays',** at 6.2 of the 11.7 mc above the limit. They also bind first, because admission keeps them able to lose a quarter of their CPU after a death.

### What the fixes cost, and what we took back

Two relays of each build shared one cell, with no fault, under `perf` for 17 s. The builds changed places in the next run. Each relay's samples are divided by the packets that it forwarded.
The unit is 1% of a relay of 66d3c436. The changes touch different functions, so each row has only its own functions' samples. Each pair of figures is two runs.

| what 66d3c436 spent | our client | stock | change | saved: our client | stock |
|---|---|---|---|---|---|
| The nonce guard. Its ring of marks has left the cache by the next tick, and the missed store holds up those behind it. | 1.8 | 1.2 | The mark is prefetched before the packet is sealed. | 1.1, 1.2 | 0.4, 0.4 |
| Dating repairs. Once a track had 64 gaps, each new one moved 5 KB. | 0.7 | not split out | The slice of gaps advances. | 0.4, 0.6 | 0.3, 0.3 |
| Records of sent packets, which were built on the stack and copied, and checks for nil that read cold lines | 0.4 | 1.9 | They are written in place, and the hot fields come first. | 0.1, 0.1 | 1.0, 1.3 |
| Noting a stock speaker's arrivals, and finding their feedback's listener | 0 | 1.0 | Both are prefetched. | 0 | 0.6, 0.7 |
| Interim records of waiting packets | 0.4 | | none | | |
| Asking the socket for its fill | 0.2 | | none | | |
| The prefetching itself, which we cannot divide among the changes | 8.4 | 6.7 | | -0.4, -0.7 | -0.6, -0.5 |
| **Everything outside the kernel and the cipher** | 48 | 41 | | **1.5, 2.2** | **2.1, 1.8** |

So the fixes' own functions cost about 3% of a relay, and we took back about 2%. **The relays' whole CPU does not show that:** it fell by 0.4 and 3.3% with our client, and by 4.3 and 1.3% with stock clients. In a third stock run, of the final changes, it rose by 0.8%. The kernel's share alone varies by 2 points between relays.
By the same method, 66d3c436 took 4% less than 8443550d with our client, and 3% less with stock clients, in one overloaded run each.

| tried or weighed, and not kept | result |
|---|---|
| Prefetching the seat and the listener's first line for a retransmission | It was in the first four runs, and took 0.3 to 0.4 from two functions. We could not show that this was more than its prefetches cost. |
| Prefetching only the round keys that GCM uses | 0.35 (calculated), and it would depend on the private layout of Go's cipher. Not built. |
| Prefetching all the records of an export | The copy takes about 12 ns a line, and a prefetch about 10 (calculated). Not built. |
| A stock tick of 40 ms in a full cell | About 5% [by the earlier figures](pace.md#what-it-saves), for 16 ms at p99 in all, and it is what a starved relay now saves. Not built. |
| A higher booking | The cell that admitted 531 rooms was 0.70 busy after the death, which is [the most that survives a starve](what-a-full-relay-costs.md#how-full-may-a-relay-be). Not tried. |

**What stands in the way.** Both aims are missed. These are the valid runs of 8ceb9bea, one of each, and they broke only the clause on refusals. Their relays were 0.68 and 0.69 busy after both deaths, where rooms alone should stop at 0.64. We did not starve them.

| | admitted on this machine | a room takes, mc | the aim needs, at 0.64 of six cores | the kernel and AES-GCM alone |
|---|---|---|---|---|
| `main.yaml`, aiming at 650 | 519, with the first refusal at 454 | 7.8 | 5.9 | 52%, or 4.1 |
| `stock.yaml`, aiming at 400 | 306, with the first refusal at 268 | 13.5 | 9.6 | 60%, or 8.1 |

So all the rest would have to fall by half for our client, and by three quarters for stock clients. Its largest item is prefetching, at 7 to 9%, and then copying, at 3 to 4%. No other function of ours is over 1%.
A quarter of a stock relay is the listeners' half of the kernel, which splits each batch and queues its datagrams, and which another machine would do.
