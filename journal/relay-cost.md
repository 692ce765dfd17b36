# Can a relay take half the CPU and half the memory?

**Followed** by [receiving](receiving.md), [the cost of sending](cost-of-sending.md) and [what a full relay costs](what-a-full-relay-costs.md), which have later figures.

**The memory fell by about a quarter, and the CPU did not fall.** What we saved about pays for [the packet log's tail](packet-log.md#the-tail) and the other work since `3298f5c`.
The targets were 2.9 millicores (mc) and 3 MB for a room of `main.yaml`, from 5.8 and 6.4 on a Xeon. All figures here are from virtual EPYC cores.

## Where the time goes

Percent of two relays' samples in `perf`, before these changes. The rooms are `main.yaml`'s, `stock.yaml`'s and `peak.yaml`'s `talk`.

| | standard | stock | thin |
|---|---|---|---|
| `sendmmsg` | 22 | 43 | 32 |
| softirqs, nearly all within that: the *receivers'* half of the kernel | 9 | 34 | |
| sealing for listeners | 12 | 10 | 7 |
| `recvmmsg` | 11 | 7 | 7 |
| taking in RTP and RTCP | 16 | 11 | 10 |
| trunks, both ends | 13 | 6 | 12 |
| the tail | 3.5 to 6 | 4 | 2 |

No function of ours is over 3%. We had guessed that the rest was cache misses, and that serving a room's datagrams together at its tick would remove them. But `BenchmarkLoop` takes 2,213 ns a packet with 4 rooms and 2,779 with 120.
So that design could save about a fifth, and it would delay each repair by half a tick. We did not build it.

**A stock client is dear because of the lab.** Its socket has no receive offload, so the relay's core takes each GSO batch apart, queues each datagram, wakes the lab, and frees the buffers. Between machines most of that is the card's
work or the listener's. Steering it to the lab's cores would improve the figure and not the relay, so we have left it.

## Each change alone

Runs of one build differ by 10%, so changes were switched on and off inside the running processes, each second for 32 s, in orthogonal patterns, with the loop's tick held at 80 ms. The standard error is 2.3 points, and 6 for thin rooms.
So only the figures in bold are shown to be gains or costs. The delays are from separate runs.

| change | standard | stock | thin | video p99 | kept |
|---|---|---|---|---|---|
| A trunk's batches leave at 128 KiB, and are reused; against none reused | **-13%** | | **-12%** | | yes |
| Exports and the log's ticks prefetch | +0.6% | -0.8% | -1.3% | | yes |
| A standby looks at unused connections every 250 ms | -1.7% | -3.4% | +2.1% | | yes |
| What transport-cc goes through is prefetched | | -2.4% | | | yes |
| Our client sends at most one NACK in 20 ms | -1.0% | | -1.3% | +10 ms | yes: the lab sends fewer too |
| Retransmissions wait up to half a tick for the next (`146c2f37`) | -0.9% | +0.1% | -4.2% | about +25 ms | no |
| Steps of 10 ms (`b8e86082`) | -1.0% | -1.3% | -1.8% | +10 ms | no |
| A stock tick of 40 ms on a busy loop (`b8e86082`) | | **-8.3%** | | +20 ms and more | no: late frames get FEC, and the overhead rose from 0.29 to 0.32 |
| The tail | +2.4% | **+4.8%** | +3.0% | | yes |

- **The first row flatters.** The old code reused a batch of up to 4 MiB, so it gains that much only where a loop sends one standby over about 100 rooms. Exporting fell from 4.7% of the samples to 2.2%.
- **Audio is padded by up to a third** where that joins a GSO batch. A thin room's 480 bytes of audio then travel with its 615 of video: 2.80, 3.20 and 2.77 mc against 2.94, 3.39 and 2.99, side by side. The overhead
  rose from 0.28 to 0.34 of the media. Opus's varying sizes should gain likewise, which we have not measured. A retransmission has the same nonce, so the padding is recorded.
- **The tick reaches 80 ms at a load of 0.38,** where it was 0.55, and 20 ms at 0.12, where it was 0.25. Admission goes by the CPU that rooms take, so it should see what they cost when CPU is short. That added about 7 ms at p99. The gain was lost in the noise.
- **A cache in front of the map of addresses, and prefetching for retransmissions,** gave 3,773 ns against 3,800, at once on one core. They are in the commit "Prefetch retransmissions, and cache the addresses' connections".

Our first pool of batches cleared each slot before it had read it, and so reused nothing. With the collector at 15% that made the relay slower than before, and only the heap's profile showed why.

## Memory

Two thirds of the live heap is pages of packets, which are reused and have no pointers. Go's default let the heap grow to twice that. With little garbage left, the collector now runs at 15% growth.
Of 280 MB live for 95 rooms and as many standbys, 181 were pages, 25 copies for FEC, 18 the slots' records of what was sent, and 19 trunks' buffers. The standby's copy reaches back to a keyframe before the last segment, and is the larger part of the pages.

## Old and new

Two relays of one core, with 160 standard, 100 stock or 400 thin rooms and no faults. Four cells ran at once on 32 cores, old and new alternately, with fresh seeds. The new stock and thin runs still had steps of 10 ms.
A change of the other cells beside it moves a figure by about 6%.

| | `3298f5c`: mc | MB | video p99, ms | new: mc | MB | video p99, ms |
|---|---|---|---|---|---|---|
| standard | 6.8 to 8.0, median 7.1 | 4.4 to 6.6 | 307 to 356 | 7.5 to 7.6 | 3.8 | 326 to 327 |
| stock | 12.5 to 14.5 | 5.2 to 5.5 | 347 to 396 | 12.8 to 15.0 | 4.4 to 4.5 | 350 to 370 |
| thin | 3.0 to 3.4 | 2.0 to 2.2 | 334 to 359 | 2.8 to 3.2 | 1.6 | 340, 344 and 585 |

One old stock run, one old thin run and one new thin run broke `speaker_delay`. With 300 standard rooms on relays of two cores, a room took 3.4 MB.
Syncing all video (`--sync-mbps 10000`) took 6.8 to 7.1 mc and kept every promise at this size. We have not tried it in a full cell.

**Beside LiveKit v1.13.5,** with 30 rooms of six pion clients on clean links, and two cores for each server, alternately: 6.4, 6.9 and 7.0 µs a forwarded packet against 26.3 and 28.6. That is a quarter, and the target was a sixth.
`3298f5c` took 6.8 and 8.1. Over a quarter of our time there is the receivers' half of the kernel.

## What could still halve it

Nothing that we found, alone.

- **AES-GCM on wide vectors** is worth a tenth. Go's is still 128 bits wide on amd64, also in 1.27 and the first candidate of 1.28, and we write no cipher of our own.
- **Sending four packets of audio as one RED packet** would save about a tenth at a tick of 80 ms (calculated). A browser would NACK the three numbers between, so only the lab's client would gain.
- **No copy for the standby** is worth a tenth, and loses data.
