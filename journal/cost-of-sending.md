# What is left to save in sending?

**The rule.** A tick prefetches only what it will touch, level by level, just before it runs ([`warmtick.go`](../internal/relay/warmtick.go)). NACKs are gathered, and their records prefetched together.
The rest of the sending side is the kernel and AES-GCM, which only [fewer batches](pace.md) made cheaper.

## Where the time goes

Percent of one relay core's busy time in `perf`, at 126037dd, with no standby. It carried 125 rooms of `main.yaml`, or 64 of `stock.yaml`, on a virtual Xeon on which a trip to memory takes 240 ns.

| | standard | stock | what it is |
|---|---|---|---|
| `sendmmsg` | 18 | 37 | 3.7 µs a batch, and the clearing and filling of fresh pages |
| of that, and in interrupts: the listeners' half of the kernel | 5 | 29 | 1.35 µs for each datagram to a socket without receive offload |
| sealing | 17 | 11 | 385 ns a packet in `gcmAesEnc`, with no stall in it |
| choosing and sorting the packets | 9 | 11 | |
| feedback from listeners, and retransmission | 5 | 8 | |

So our own code was about a seventh of a relay, and to halve it could not give more than 7%.

## Each change alone

`BenchmarkLoop` has 120 rooms of `main.yaml`'s sizes at 5% loss. The builds ran at once on one core, so that each met the same noise, and that twice. The two agreed within about 1%.

| change | app | stock | kept |
|---|---|---|---|
| Package `downlink`: the outbox sorts shapes of 8 bytes, and FEC is made from the queue | -2.4% | -1.9% | yes |
| Prefetching only the slots that have something new, the sources' new records, and all that a retransmission needs | -1.0% | -0.2% | yes |
| and headers built in place | -0.6% | -1.6% | yes |
| and that prefetching done at once, not spread over the last room's sealing | -1.0% | -0.2% | yes |
| No IP id for each batch (`IP_PMTUDISC_DO`, with fragments after a refusal) | -0.8% | 0 | yes: it was 0.75% of a relay in `perf`, and is within the noise here |
| A system call for each 20 KiB, not 64 | +0.9% | +0.8% | no |

## With pion's clients

One relay core carried 14 rooms of six, at 5% loss, which is too light for the pace to differ. The builds ran alternately, twice each. The new one has the changes to [receiving](receiving.md) too.

| | µs a forwarded packet | video p99, ms | audio p99, ms |
|---|---|---|---|
| 126037dd | 8.46, 8.41 | 334.0, 332.8 | 328.2, 328.1 |
| 709cdf04 | 7.92, 8.29 | 334.5, 334.1 | 328.5, 329.0 |

An earlier pair had the new build's video 3 ms later, while the host took more of its time than of the old build's.

## Wrong guesses

- **"Prefetching is free while the processor seals."** A queue of addresses issued twelve lines of the next room after each sealed packet. That was slower than to ask for them all at once:
  to queue a line and call out after each packet cost more than the stall did.
- **"Most of delivery is cache misses."** About a third was. Another part was structs that were built a byte at a time and then copied, for which the processor has to wait.
- **"FEC could be made once for all listeners."** It covers each listener's own header and padding. It is also rare: 1.3 packets for each hundred that a stock client is forwarded.
- **The benchmark itself misled.** Nobody answered its loop's questions about seats, so every connection kept a queue of waiting packets. That was an eighth of its time, and the table's figures but for the last kept row are diluted by it.

## Not built

- **AES-GCM on wide vectors.** Go 1.26 has none, and we found no Go module that has. The C libraries would end the static build.
- **One key for all listeners,** so that a packet is sealed once. DTLS gives each browser its own.
- **Dropping a stock client's NACKs in the kernel.** They are a third of its datagrams, and feedback answers all but one in 250 of those for video. A filter cannot tell them from the NACKs of audio or of other clients.
- **Timing each packet by the clock, and not by its step's start.** On a saturated loop a step takes 10 to 50 ms, which counts as the link's delay. That is the next thing to try.
