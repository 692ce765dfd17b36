# How do we repair a browser's downlink: by FEC, or by quicker retransmissions? (trade-off 8)

**The rule.** The relay retransmits a video packet, twice, when transport-cc feedback shows that it was lost, and leaves a browser's first NACK
to that feedback. A frame that has no time left for a retransmission gets `flexfec-03` too, unless it was overdue when its slot opened. Audio has RED, as deep as the listener's loss calls for.
A room with a browser in it has a tick of at most 20 ms, [unless its loop is very busy](pace.md). The code is in `internal/relay/downlink`.

Since then a packet that the uplink has delayed [gets copies in place of FEC](holes.md).

## The problem

On links that lose 5%, Chromium's video was frozen for 8 to 16 s of each minute, and our budget refused a fifth of its NACKs. libwebrtc's source shows why:

- **It NACKs a packet as soon as another overtakes it.** The packets of a frame leave together, so with 20 ms of jitter every second frame of two packets is
  reordered, and one in ten loses a packet. Most NACKs are for packets that arrive a moment later, and we answered each twice.
- **It never NACKs a tail**, nor anything before the first packet that it gets.
- **As a sender it has no FEC for H.264, and retransmits a packet once in an RTT**, however often it is asked. So one frame in nine reaches the relay
  120 ms late. If that frame then needs a retransmission on the downlink too, it has used up the promised 400 ms.

But every 50 ms it also says exactly which packets have arrived, for the sake of rate control. That shows a lost tail, and tells loss from reordering.

## What we built and measured

`92874fd` has each row behind `KITELINE_REPAIR`. Each is one run, on a virtual machine of 8 cores.

With the lab's stock speakers ([`repair-stock.yaml`](../scenarios/extra/repair-stock.yaml), seed 21: 67 rooms on one relay core):

| | video p50 / p99, ms | later than 400 ms | overhead: all (down) | relay cores | verdict |
|---|---|---|---|---|---|
| answer every NACK | 137 / 412 | 1.32% | 0.41 (0.47) | 0.72 | too late; joins too |
| and FEC for every frame | 128 / 338 | 0.26% | 0.79 (0.91) | 0.83 | over 0.5; joins too late |
| retransmit by feedback | 135 / 390 | 0.75% | 0.22 (0.24) | 0.60 | passed |
| **and FEC for late frames** | **134 / 342** | **0.20%** | **0.29 (0.32)** | **0.56** | passed |
| and FEC for every frame | 127 / 326 | 0.16% | 0.61 (0.70) | 0.67 | over 0.5 |

The same rooms cost up to a quarter more CPU from one run to the next, so only the large differences in that column mean anything. Audio's p99 was 155 to 158 ms in all.

With two Chromiums at 720p (`kitelab browsers two --seed 31`), for each listener:

| | glass to glass p99, ms | frozen, s a minute | kbit/s received |
|---|---|---|---|
| answer every NACK | 539, 533 | 2.3, 1.4 | 2,060 |
| retransmit by feedback | 563, 510 | 3.1, 4.1 | 1,505 |
| **and FEC for late frames** | 482, 420 | 0.8, 0.7 | 1,660 |
| and FEC for every frame | 421, 427 | 0.2, 0.0 | 1,905 |

`TestChromiumRecoversVideoFromFEC` shows that Chromium does recover packets from our FEC: it drops 30 of them and all their retransmissions.

## Why this one

FEC for late frames takes most of what FEC can gain, for a fifth of its bytes, because a frame that reaches the relay on time can afford a retransmission.
The same rule gives FEC to every frame on a long path, as far as the budget goes.

The last row for Chromium suggested FEC for every frame of four packets or more, where it is cheap. We built that (`a0591f1`), and could not measure a gain.
Over three seeds and both listeners, on a machine whose host took 4 to 12% of its time:

| | glass to glass p99, ms | frozen, s a minute | with loss on the downlink only: frozen, and kbit/s of video |
|---|---|---|---|
| with it | 468 to 587 | 0.2 to 3.0, mean 1.3 | 1.4 and 0.2; 1,320 |
| **without** | 469 to 560 | 0.7 to 1.9, mean 1.3 | 0.5 and 0.2; 1,150 |

It halves the time that a frame takes to become whole, but the [playout delay](../internal/relay/playout.go) hides that already. So the first runs flattered both designs.
We take the freezes that remain for packets that need two rounds on the uplink, which are one in 400 (calculated).

**Quicker NACKs on the uplink** gained nothing that matters. In virtual time, with a p99 of 329 ms, a shorter wait for reordered packets gave 326 for half as many NACKs again, and an
earlier second round gave 329. Neither was committed. We did not build a probe after each frame: it would overtake the frame's packets, and cause more false NACKs.

## The tick

| tick, ms | 20 | 40 | up to 80 |
|---|---|---|---|
| video p99, ms | 348 | 364 | 437 |
| audio p99, ms | 158 | 174 | 208 |
| relay cores | 0.72 | 0.68 | 0.64 |

One run each of `repair-stock.yaml`; the last had FEC from 300 ms, not 330. A long tick saves little here. A browser's socket has no receive offload, so the kernel
delivers each datagram alone, and that was 53% of the relay's CPU. With our own client the same rooms took 0.43 cores. `BenchmarkLoop`, old and new at once on each of three cores, was
between 1.5% faster and 3.6% slower.

## At full size

| `stock.yaml` | verdict | p99 in ms, audio / video | overhead | longest gap | cores: relays, lab |
|---|---|---|---|---|---|
| seed 16, at `bbcaa08` | passed | 158 / 345 | 0.31 | 2.8 s | 3.4, 6.7 |
| seed 17, at `a0591f1` | passed | 158 / 348 | 0.30 | 1.2 s | 4.1, 7.9 |
| seed 18, 640 rooms, at `a0591f1`, before admission priced stock rooms higher | invalid: the lab had 12 cores and lagged 59 ms. The relays were full too, and a quarter of the video was late or missing | 418 / never | 0.46 | 55 s | 6.2, 11.2 |

## A new listener's first second

One run of `stock.yaml` in five broke `speaker_delay` for a listener who joined a room of nine 2 s before the end: 13 of their 204 frames were late. We measured 200 such joins in virtual time,
at 5% loss. The cause was the budget: lifting it removed most of the late frames. Two things spent it within about 100 ms of the join, so real losses were retransmitted once or late, and held up the frames behind them.
Every old frame behind the eight held keyframes counted as late, and got FEC. And the margin for reordering started at zero, so packets that jitter had delayed counted as lost.

| | late frames in %, by capture in each 250 ms after the join | joins under 95% in their first 2 s | overhead | first picture in ms, mean / worst |
|---|---|---|---|---|
| before | 4.9, 2.5, 1.7, 0.9, 0.5, 0.3 | 2 | 0.32 | 185 / 1,276 |
| the margin starts at a quarter of the RTT | 3.0, 1.2, 0.7, 0.4, 0.4, 0.3 | 3 | 0.30 | 188 / 613 |
| no FEC for any overdue frame | 4.3, 1.2, 0.8, 0.7, 0.5, 0.3 | 2 | 0.23 | 199 / 1,047 |
| both | 1.9, 0.2, 0.1, 0.3, 0.2, 0.2 | 0 | 0.19 | 205 / 468 |
| **the margin, and no FEC for frames overdue when their slot opened** | **1.2, 0.2, 0.1, 0.3, 0.2, 0.3** | **0** | **0.20** | 208 / 444 |

Assuming loss until it has been measured changed nothing. The fourth row (the commit before the last row's) also takes FEC from live frames that the uplink has delayed. With it `repair-stock.yaml` missed 0.34% of the video,
against 0.26% before and 0.28% with the last row, and `joins.yaml` with `client: stock` broke `speaker_delay` for two senders. With the last row both scenarios pass. In the second, missed video fell from 0.38% to 0.19%,
overhead from 0.28 to 0.25, and a join's p99 from 1,350 to 1,299 ms. Each is one run, and the host took up to 10% of a core in the runs before the change. Admission refused some rooms of
`repair-stock.yaml` before the change and with the fourth row. A listener who is judged on 200 frames can still fall under 95% by chance.

## Wrong guesses

All of these showed only when a slot opens, with a keyframe and the frames behind it in one burst. `joins.yaml` with stock speakers broke the 2 s promise for 8 joins of 469.

- **"A frame that is a second old is not worth retransmitting."** An opening keyframe may be 2 s old. Age now counts from the first transmission.
- **"Until feedback has come, answer NACKs."** Jitter shuffles the whole burst, so nearly all of it was NACKed, and the budget was gone before the real losses showed.
- **"A packet whose feedback was lost has most likely arrived, or will be NACKed."** Not if it came before the first that the browser got. A slot now opens with 12 packets, which count
  as lost until they are acknowledged.
- **"What the budget refuses will be NACKed again."** For the same reason it may not be, and that was the likely cause of the 2.8 s gap above. Such a packet now waits for the budget.
- Our own transport-cc feedback never took back a packet that it had reported missing, so to a browser's rate control every packet overtaken at the end of a report looked lost.
