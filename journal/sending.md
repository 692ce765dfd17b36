# How long should packets gather, and should they leave in trains? (trade-off 4)

**The rule.** A relay gathers each listener's packets for a tick, pads them to one size, and sends them in GSO batches. [A later entry](pace.md) sets the tick of a busy loop.

The baseline relay (7ce7194) sends each datagram on its own trip through the kernel, every 5 ms. On `forward.yaml` it cost
7.7 µs a forwarded packet, beside 5.3 for the bare loop, and on `main.yaml`'s links about 9 ms a room-second. At that price the
six cores that are left after a death carry under 600 rooms.

**We send in trains (UDP GSO), pad video to make them, and let the tick grow from 10 to 80 ms with a loop's load.** A room with a browser in it [stops at 20 ms](stock-repair.md#the-tick), unless [its loop is very busy](pace.md). Audio is now [padded too](relay-cost.md).

## Trains and padding

A train makes one trip, but goes to one address, and all its datagrams but the last must have one size. Offload within one
frame gains little. What gains is to gather all that *one listener* gets from all speakers, and to make the sizes match with
RTP padding, which can add up to 255 bytes. A tick then leaves as one train of video and one of sound, with feedback as a tail.

`BenchmarkLoop` replays 120 rooms of six on 5% links through real sockets, with parity, requests and resends, and without
the trunk's TLS. These are µs of CPU, and trips, for each forwarded packet; one run each, ten at a time on a quiet machine, at
e16b6ed. *Uneven* frames are 980 to 2,780 bytes, so that nothing rests on our synthetic frames being equal.

| tick, ms | 5 | 10 | 20 | 30 | 50 | 80 |
|---|---|---|---|---|---|---|
| no trains, equal frames | 6.56 (1.14) | 6.97 | 6.02 | 6.25 | 6.24 (1.15) | 6.27 |
| no trains, uneven | 6.60 (1.14) | 6.98 | 6.64 | 6.42 | 6.09 (1.15) | 6.02 |
| trains without padding, equal | 4.28 (0.53) | 4.20 | 3.72 | 3.32 | 2.91 (0.24) | 2.56 |
| trains without padding, uneven | 4.33 (0.56) | 4.29 | 4.20 | 4.11 | 3.79 (0.44) | 3.89 |
| **trains with padding**, equal | 4.12 (0.53) | 3.90 | 3.25 | 2.99 | **2.82** (0.23) | 2.54 |
| **trains with padding**, uneven | 4.12 (0.53) | 3.90 | 3.57 | 3.31 | **3.28** (0.28) | 2.82 |
| the same, receivers without UDP_GRO, equal | 4.99 | 4.85 | 4.27 | 4.04 | 3.60 | 3.32 |
| the same, receivers without UDP_GRO, uneven | 5.43 | 5.42 | 4.25 | 4.33 | 4.18 | 3.39 |

Without trains the tick hardly matters. Without padding, uneven frames keep only half the gain of a longer tick. Padding them
cost 4% more bytes at 50 ms. On one machine the sender also pays for taking a train apart when the receiver has no UDP_GRO, which the
lab's speakers have; the last two rows show what that hides. Between machines that work is the network card's, or the sender's.

The sender without trains is in the baseline. The one without padding is `rtc.MaxPadding` set to 0 in `parcel.fits`.

## The tick

| fixed tick, 100 rooms on `main.yaml`'s links | 5 ms, no trains | 20 ms | 30 ms |
|---|---|---|---|
| video p50 / p99, ms | 115 / 254 | 124 / 271 | 132 / 280 |
| repair overhead | 0.188 | 0.204 | 0.211 |

In a second sweep the median was 125, 126, 131, 137, 151, 158 and 170 ms at 5, 10, 20, 30, 50, 65 and 80. (Its seven cells
disturbed each other too much for a p99.) No one tick both meets the 280 ms target and is cheap. So a loop that has
time to spare spends it on delay, and a busy one spends the slack up to the promised 400 ms.

The benchmark says that 80 ms saves another tenth, so we tried it (a973769). On `main.yaml` at about 660 rooms it cost 7.0 ms a
room against 7.4, and video p99 was 512 ms against 344: a late train also makes a lost tail be noticed later. That run had
other trouble too, but one at 750 rooms agreed (570 ms). We went back to 50.

We had blamed the wrong thing. What made a long tick dear was that listeners [guessed at late pictures](falling-behind.md), and it fed a
collapse that had nothing to do with the tick. With both gone, at 125 rooms a core:

| fixed tick, ms | 50 | 70 | 90 |
|---|---|---|---|
| `BenchmarkLoop`, ns and trips a packet, the median of three | 2,133 (0.22) | 1,953 (0.18) | 1,897 (0.16) |
| video p50 / p99 on `main.yaml`'s links, one run | 147 / 293 | 159 / 305 | 170 / 320 |
| video frames later than 400 ms | 0.046% | 0.065% | 0.098% |

So the tick now grows to 80 ms.

## On `forward.yaml`

| | µs a packet | the bare loop, beside it | ratio | p99 |
|---|---|---|---|---|
| baseline | 7.74 | 5.32 | 1.45 | 121 ms |
| d222b79 | 3.67 | 5.82, 6.01 | 0.62 | 123 ms |
| c5f0d40, no socket with UDP_GRO | 4.59 | 5.90 | 0.78 | 138 ms |

The target was 1.4. Memory was 0.38 MiB a speaker, against a target of 0.5. [runs/bench.md](runs/bench.md) has the final runs.

## What else we met

- **Trains broke Chromium.** Sorting by size sent a keyframe's small parameter packet after its slices, and Chromium never decoded
  the picture. Our own speakers did not care. Trains now keep each SSRC in order.
- **Overload fed itself.** At 160 rooms on one core the socket overflowed, listeners guessed that late packets were lost, we
  resent them, and two thirds of the video missed. A 4 MiB buffer holds about 40 ms of a full loop's input. We now ask for
  16 MiB, ignore a request that comes within a round trip of its packet, and take arrival times from the kernel, so that our own
  delay is not mistaken for the link's. One core then held every promise at 150 rooms, 86% busy.
- **The runtime's monitor** took 8% of a pinned core, which pprof does not show: an ordinary system call keeps it polling every 20 µs.
  The socket never blocks, so its calls are now raw.
- **One answer, two copies.** Listeners ask twice. Answering the first request with a train of two, and ignoring the second,
  took 5 ms off the p99 for 1.4 points of overhead; the 5% less CPU was within that day's noise.
- **Huge pages** took 10% off, in two pairs of runs that shared a core. What is left in user space is mostly cache misses.
- **A cost that falls with load misleads admission.** It took a relay at half load, on a short tick and connecting speakers, for a
  full one, and refused from 409 rooms on. A relay's beat now says how much of its work will not last.
- **Stalls were taken for narrow links.** Under load good listeners lost pictures for 10 s and more. It now takes six signs in a row.

At 750 rooms the profile is flat: AES-GCM is about 15%, copies and page clearing 13%, and no other function over 3%. With the lab
filling the machine, a room costs about 7 ms, where the benchmark's figure would give about 4.5. We have not found out how much of
that is shared hyperthreads and caches, and how much the hop between network namespaces. We did not try io_uring or XDP.
