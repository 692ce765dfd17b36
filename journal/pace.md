# How much delay should a busy loop spend, and on what?

**The rule.** [`pace.go`](../internal/relay/pace.go) has one table, from a loop's load to its ticks and deadlines.

- A room with a stock client has a tick of 20 ms up to a load of 0.30, and 30 ms from 0.38. That saves 5% of a relay, for 9 ms at p99.
  A full cell so has one pace before a death and after it, [which admission needs](what-a-full-relay-costs.md#two-errors-in-the-reading).
- From 0.70 to 0.85 the loop is nearly late. The stock tick grows to 40 ms, and a retransmission waits for its room's tick if the packet would still arrive within 350 ms of its capture.
  FEC starts 40 ms later, and no packet gets a third copy. That saves 5% more with stock clients, and about 2% with our own.
- A stock speaker's transport-cc feedback is spaced from 60 ms to 140 along with the tick.

## The problem

In `perf`, a GSO batch costs a relay about 3.7 µs in the kernel, whatever it holds. Of a standard room's 230 batches a second,
63 held only retransmissions. A stock room sent 490, since its tick was 20 ms. To make every retransmission wait for the tick costs 40 ms at p99.

But the p99 is set by few of them: the packets that have waited for most of a tick, and were then lost. A packet that left at once has a tick to spare.

## Options

In virtual time, with five rooms of 4 to 8 on links of 40 ms, 20 ms of jitter and 5% loss. Batches are for a room and a second.

| tick, ms | a retransmission waits up to an age of | batches | p99 in ms, video / audio |
|---|---|---|---|
| 80 | never | 244 | 296 / 305 |
| 80 | 320 | 207 | 306 / 309 |
| 80 | 340 | 189 | 325 / 321 |
| 80 | 370 | 167 | 335 / 344 |
| 80 | always | 161 | 335 / 348 |
| 90 | 370 | 171 | 353 / 346 |
| 100 | always | 130 | 393 / 389 |
| 75 | 330 | 191 | 314 / 312 |
| 85 | 320 | 213 | 307 / 312 |
| 95 | 350 | 189 | 333 / 330 |
| 70 | 330 | 192 | 309 / 310 |
| 65 | 330 | 204 | 296 / 309 |

A shorter tick can send fewer batches. A NACK comes 105 to 150 ms after its packet left, so at 70 or 75 ms most come just before a tick.

In the lab, with one relay core and its pace held fixed: 56 rooms of `main.yaml`, or 50 of `stock.yaml`, for 20 s. Each is one run.

| client | tick | waits up to | batches for each forwarded packet | p99 in ms, video / audio | overhead |
|---|---|---|---|---|---|
| app | 80 | never | 0.149 | 317 / 315 | 0.260 |
| app | 80 | 325 | 0.132 | 322 / 317 | 0.270 |
| app | 70 | 330 | 0.126 | 322 / 316 | 0.277 |
| app | 80 | 370 | 0.110 | 350 / 349 | 0.289 |
| stock | 20 | never | 0.316 | 310 / 156 | 0.348 |
| stock | 30 | never | 0.25 | 318 / 165 | 0.359 |
| stock | 30 | 330 | 0.241 | 326 / 165 | 0.357 |
| stock | 40, both copies at once | 330 | 0.213 | 326 / 172 | 0.363 |
| stock | 60, cut to 20 by a repaired packet | 330 | 0.213 | 328 / 187 | 0.383 |

The overhead rises because a retransmission keeps its first padding, and the tick's other packets are padded to match.

## What it saves

One relay core changed its pace every 400 or 500 ms, 45 to 58 times for each, with 85 rooms of `main.yaml` or 50 of `stock.yaml`. The figures are its process's CPU against the old pace, with their standard errors.
`BenchmarkLoop` ran the builds at once on one core.

| client | tick | waits up to | batches | CPU in the lab | in `BenchmarkLoop` |
|---|---|---|---|---|---|
| app | 75 | 330 | -15% | -0.4 ± 0.8% | -0.6% |
| app | 85 | 325 | -11% | -0.4 ± 0.6% | |
| app | 80 | 370 | -29% | -2.4 ± 1.0% | -1.0% |
| app | 95 | 350 | -18% | -2.0 ± 0.6% | |
| **stock** | **30** | **never** | -18% | **-4.8 ± 0.6%** | -4.0% |
| stock | 40, with less FEC and no third copy | 330 | -38% | **-10.1 ± 0.6%** | -10.1% |

The deadline in force, 350 ms, lies between those that were measured. With it a packet that waits is still in time if its tick comes 40 ms late.

## Why the last paces may spend over 15 ms

Speed may cost the speakers 15 ms at p99, and the paces beyond a load of 0.70 cost up to about 30. We keep them, because no room is admitted by them: the gauge books nothing that a loop saves there.
A loop reaches them only when its host takes CPU from a nearly full relay, and the next thing that it would give up is video.

| two relays of one core on a Xeon, one run each | the loop's load | video p99 of the run |
|---|---|---|
| 0.59 busy, and no fault | not logged | 318 ms |
| 0.60 busy, and a quarter taken for 12 s of 22 | 0.57 to 0.70 | 321 ms |
| 0.73 busy, the same, and the host stole up to 27% more | 0.82 to 0.92 | 22% of the video missed 400 ms |

[Cells that were filled to refusal](runs/first-refusals.md) had 331 to 336 ms over 30 s with a death and such a starve, against 314 to 317 with no fault. We have not run that starve without the last paces.

## What failed

- **Waiting on every busy loop.** We counted batches, and at first our own client's rooms had a tick of 75 ms and a deadline of 330. That saved a sixth of the batches and no CPU that we could measure, for 7 ms at p99.
  A batch that holds only retransmissions is small, and the padding and the further ticks took back most of what it had cost.
- **A long stock tick that a repaired packet cuts short** sends as many batches as a plain 40 ms, with later audio and twice the FEC. The uplinks of a room of six repair eight packets a second, so most ticks are cut.
- **The first version retransmitted a quarter more.** A listener who is kept waiting asks again just before the answer reaches them. An answer that has waited now holds for up to half an RTT longer.
- **At the last pace both copies of a retransmission leave together.** On links that lose 5% in runs of three, a stock room's p99 in virtual time was then up to 363 ms.
