# What a reconnection costs, and why `cold.yaml` fills its machine

**The rule.** DTLS stays in pion, and an offer stays one HTTP request. We removed the work around them that had no purpose. That is about a tenth of a reconnection,
and **we expect it not to be enough for `cold.yaml` on 32 virtual cores,** where the clients, the relays and control all share the cores that the media has left.
The whole file has not been run since. A copy with a fifth of its rooms, on a quarter of the cores, passed once.

## The roofline

In `cold.yaml` 12,000 speakers connect between the restart of two relays and 3 s after the death of the third, which is under 6 s. The media takes about 22 of the 32 cores.
So 10 cores × 6 s allow 5 ms for each connection if they are used perfectly. They are second threads of busy cores, and all other work slows by about a fifth when they are used, which leaves about 3 ms.

| for one connection, ms | the least that it can cost | measured |
|---|---|---|
| public keys, at each end: a key pair 0.03, ECDH 0.07, a signature 0.07 and its check 0.14 | 0.62 | 0.62 |
| the rest of DTLS, both ends | 0.02 | 0.45 |
| about 20 datagrams for ICE and the flights, which are sent twice | 0.3 | 0.4 |
| the relay's answer to the offer | 0.05 | 0.35 |
| control: a TCP connection, the token, the offer, the relay's answer, and two signals | 0.25 | 0.8 |
| the client's side of those | 0.2 | 0.8 |
| fresh pages and collections, in all three | 0 | 0.9 |
| subscriptions, placements and first keyframes | 0.1 | 0.3 |
| **all** | **about 1.5** | **about 4.5** |

The measured column is the difference between 6 to 8 s of failover and the seconds before, in `perf` samples of all processes. It is from one run of 1,000 rooms on 16 cores, with the first two changes below.
The split between rows is rough, since the full machine slowed everything. A run of 420 rooms on 8 cores came to 6 ms. The least figures are calculated from the same profiles. No function outside the cryptography has over 5% of the total.

## What we changed

| change | before | after |
|---|---|---|
| Control looked for repeated JSON fields with a decoder, which unescaped the SDP twice more. It now skips strings. | 0.18 ms | under 0.01 |
| The relay split every SDP attribute into fields in each search for a header extension, and wrote every line with `fmt` (`BenchmarkSignaling`). | 0.24 | 0.12 |
| The Go speaker's offer, likewise | 0.07 | 0.03 |
| The lab's workers [touch their heap ahead](replay-share.md#touching-the-heap), as relays do. | | not measured alone |
| A large run's workers collect at `GOGC=400` where each has 16 GiB. At 200, a worker of 2,640 speakers collected every 13 s, for 100 ms on four cores. | | not measured alone |

The SDP is the same to the byte.

## What we did not change

| option | it would save, ms | why not |
|---|---|---|
| a DTLS handshake of our own | 0.45, and perhaps 0.4 of garbage | It is a security protocol that four other stacks must accept, for a fifth of the cost. |
| one ECDH key for many handshakes | 0.03 | It weakens forward secrecy. |
| a shorter `ClientHello`, a smaller offer or a kept TCP connection in the lab's speakers | 0.5 | Browsers' offers are ten times larger already, so that would only flatter the run. |
| no schema check of an offer's body | 0.08 | The route would take input that the others refuse. |
| slower turns before the death | 0 | The work is fixed, and what is not done before the death must fit the 3 s after it. |
| handshakes at a lower priority | 0 | pion starts its own goroutines, and a slow thread would hold up every collection of the relay. |

## Scaled runs

Each ran once, on cores whose neighbours were busy, and **all but the last were invalid:** the lab lagged by 78 to 221 ms. They last 24 s, so the failover weighs three times as much in their shares as in the full file.

| build | rooms, cores | viewers held, ms | speakers' longest gap, ms | video that missed 400 ms |
|---|---|---|---|---|
| 8443550d | 500, 8 | 1,411 | 4,912 | 5.6% |
| with the replay queue and the touched heap | 420, 8 | 1,017 | 3,212 | 2.4% |
| and the JSON | 420, 8 | 1,418 | 3,942 | 1.1% |
| and the SDP | 1,000, 16 | 1,889 | 6,991 | 5.4% |
| and [short steps](short-steps.md) and a paced toucher, on quieter neighbours: **passed** | 420, 8 | 0 | 2,480 | 0.02% |

In the invalid ones, the machine was full from the relays' restart until 2 to 3 s after the death. The first frames were late 0.9 s after the restart, while the old relay still lived.
