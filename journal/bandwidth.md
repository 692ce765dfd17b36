# How much video fits a listener's downlink? Measure it while a queue stands

**The rule.** A link is unlimited until every packet of 200 ms has waited in a queue, or until bursts lose their tails. The rate that it delivered meanwhile is the estimate.
Video is paced to that, and padding probes for a quarter more. Audio gets its share first, then every camera its lowest layer, then a shared screen, then whoever talks.
A listener without transport-cc has the same pacer and allocator, behind a detector that reads receiver reports. [`internal/rtc/bwe`](../internal/rtc/bwe) has the thresholds.

**The problem.** The relay only counted pictures, and halved them after 1.5 s of a long RTT. With four speakers, a Chromium behind 1 or 1.5 Mbit/s had every picture frozen
and up to 38% of its audio concealed. Our links also lose 5 to 15% at random and reorder by 20 to 80 ms, and none of that may cost quality.

## Why not a library

We ran pion's GCC (interceptor v0.1.51) and LiveKit's send-side estimator (v1.13.5) with their defaults, in virtual time on the lab's links. The sender wants 2,000 kbit/s,
sends 90% of the estimate in bursts 10 ms apart, and gets feedback every 100 ms. The figures are its mean rate over 30 s, least to most of five seeds. Commit `da8091f` has the program.

| link | pion | LiveKit | ours |
|---|---|---|---|
| clean, also with bursts 80 ms apart | 2,000 | 2,000 | 2,000 |
| 5% loss, 20 ms of jitter | 1,057 to 1,658 | 1,524 to 2,000 | 2,000 |
| 15%, 60 ms | 46 to 94 | 31 to 114 | 2,000 |
| 15% in runs of 4, 60 ms | 104 to 190 | 28 to 195 | 2,000 |
| a cap of 1,000, clean | 961, found in 0.44 s | 799, in 0.84 s | 901, in 0.44 s |
| a cap of 1,000, 5% and 20 ms | 463 to 776 | 236 to 959 | 886 to 953 |

LiveKit's ran without its prober, as ours did, so a wrong cut stays for the whole run. With it, the mean would be higher and the cuts as many. Its thresholds can be configured, and we did not tune them.
pion's are constants: it lowers the rate above 10% loss, and raises it only below 2%. Both read the clock themselves, take locks, and want feedback parsed into allocated structs, and pion's runs goroutines
for each connection. A loop that owns hundreds of rooms can use neither. We could not obtain the module `pion/bwe`, so it is not compared.
We took two ideas from LiveKit: to assume no limit until congestion shows, and to probe with padding before any layer is raised.

## The design

- **A standing queue, not a trend.** GCC filters the slope of the delay, which jitter and our own bursts both disturb. The minimum does not move with either: on a link with room, some packet always
  gets through promptly. And while every packet waits, the bottleneck is busy, so a line fitted to arrival time against bytes gives its capacity, with no search. After a stall the packets arrive together,
  which that line shows as no busy time at all.
- **Random loss is the loss of each burst's first packet.** A short queue drops the tail of a burst, and random loss takes any packet. The same figure sets the depth of RED, which so ignores congestion.
- **A probe is the pacer running ahead.** It lets the modelled queue grow to 50 ms, and fills what media leaves with padding. So a probe that fails costs audio 50 ms, whatever the rate.
- **Layers wait for the end of a climb,** which so costs one keyframe.

## In virtual time

Three speakers with layers of 150, 450 and 1,200 kbit/s, and 240 kbit/s of audio. The cap lasts 35 s. Eight fresh seeds, median and worst. `internal/rtc/bwe/sim_test.go` is the model.

| link | cap and queue | estimate, least to most | audio queued at p99, ms | audio lost at the onset, s | full quality after, s |
|---|---|---|---|---|---|
| clean | 1,000, 200 ms | 1,000 | 49, 49 | 0.21 | 6.8, 7.3 |
| clean | 300, 200 ms | 300 | 56, 56 | 0.31 | 10.1, 10.4 |
| clean | 1,000, 20 ms | 976 to 1,128 | 21, 21 | 0.41 | 6.3, 6.5 |
| 5%, 20 ms | 1,000, 200 ms | 990 to 1,008 | 48, 51 | 0.27 | 7.1, 7.6 |
| the same, at a tick of 80 ms | 1,000, 200 ms | 992 to 1,006 | 82, 86 | 0.40 | 8.9, 9.3 |
| 5%, 20 ms | 1,000, 2 s | 991 to 1,009 | 49, 50 | 0 | 8.3, 10.5 |
| 5%, 20 ms | 1,000, 20 ms | 1,065 to 1,375 | 21, over 1% dropped | 0.56 | 6.2, 9.0 |
| 15%, 60 ms | 1,000, 200 ms | 988 to 1,042 | 53, 56 | 0.35 | 9.3, 11.2 |
| 15%, 60 ms | 300, 200 ms | 286 to 315 | 60, 77 | 0.49 | 14.6, 23.4 |
| 15%, 60 ms | 1,000, 20 ms | 1,112 to 1,446 | over 1% dropped | 1.30 | 12.2, 17.7 |
| 15% in runs of 5, 80 ms | 300, 200 ms | 285 to 317 | 64, 70 | 0.68 | 18.9, 25.5 |

The onset's loss is a mean. With no cap, six hours over those three lossy links and both ticks had no cut at all. The weak case is a very short queue together with random loss: the few packets of a probe can't tell the two losses apart.

## With real browsers

`kitelab browsers cap1000`, `cap300` and `nine`, with seeds 11, 12 and 13, on a virtual machine of 8 cores. Cameras are 360p at 15 frames/s, so they have two layers. The cap lasts 30 s, and the figures include its onset.

| | 1,000 kbit/s | 300 kbit/s |
|---|---|---|
| mouth to ear at p99, ms | 355, 400, 350 | **missed**, 380, **missed** |
| speech that was not heard, % | 0.5, 0, 0.2 | 2.0, 0.4, 1.2 |
| the worst mouth to ear after the first second, ms | 355, 395, 350 | 395, 380, 395 |
| frames/s of the slowest picture | 11.1, 11.7, 9.9 | paused |
| full quality after the cap, s | 8, 5, **never** | 8, 7, 8 |
| another listener's mouth to ear at p99, before and during | 250 to 270, 235 to 225, 240 to 235 | 225 to 225, 230 to 230, missed to 260 |
| steal, % | 0.3, 7.4, 0 | 0.9, 1.4, 0.2 |

- At 300 kbit/s the onset drops about 0.3 s of audio, which is 1% of the phase, so p99 is missed in two runs. Before the cap, 0.8 to 1.0% of the speech was not heard either in those runs.
- In the run that says never, all three slots were back at 360 lines after 5 s, and the estimate at 2,910 kbit/s. But they showed 10 frames/s, under the 85% of the earlier pixels that the benchmark asks for.
  The uncapped listener's slowest picture fell likewise, from 11.9 to 10.3. We did not find why.
- In a room of nine on 5% links a listener got 2,014, 1,991 and 2,075 kbit/s, repair included. Two seconds of the 180 were over 2,500, at most 2,743. Audio and repair leave so little there that the talker seldom gets the second layer.

Firefox asks for transport-cc on video alone. Its audio is counted with the next numbered packet, and a probe always has twelve of those.
`TestBrowsersGetTheLayerThatTheirDownlinkCarries` caps a Firefox and a Chromium at 330 kbit/s. In three runs both had 30 frames of the lower layer within 3.2 s, and of the higher within 4.7 s of the cap's end.

## Without transport-cc

One talker and three silent cameras of 270 kbit/s, for 90 s from the cap's start, in the relay's own tests. One run each, from the old rule to the new.

| cap | audio within 400 ms, % | within 1 s, % | the talker's frames within 1 s, % |
|---|---|---|---|
| 250 | 89 to 94 | 94 to 96 | 3 to 3 |
| 450 | 87 to 94 | 98 to 98 | 77 to 91 |
| 600 | 83 to 97 | 99 to 100 | 88 to 94 |
| 800 | 86 to 97 | 100 to 100 | 88 to 94 |
| 250, with 5% loss | 78 to 92 | 86 to 94 | 1 to 2 |
| 450, 5% | 90 to 93 | 98 to 98 | 89 to 92 |
| 600, 5% | 83 to 92 | 98 to 99 | 83 to 89 |
| 800, 5% | 85 to 97 | 99 to 100 | 86 to 98 |

`BenchmarkLoop` at 5% loss and a tick of 80 ms took 2.2 to 3.3 µs a packet before and 2.2 to 3.2 after, in six pairs of runs, with 0.8% more bytes. `odd-links.yaml`, `capped.yaml` and `lossy.yaml` at 100 rooms passed.
The price is the way back: after 90 s of a cap, all video returns in 21 to 29 s, where it took 2 to 36 s, and mostly under 7. At 600 kbit/s the old rule also got about 1.25 pictures through, and this one 1.0.

## Wrong guesses

- **"A probe's loss should lower its result."** That helped behind a short queue, and on a 15% link with a normal one it took the recovery from 300 kbit/s from 12 s to 17 s, and on a poor link to 28 s. Loss now counts only where the last congestion showed as loss.
- **"The repair's share can be measured."** Right after a cut it read 0.4 to 0.8, from retransmissions of what the queue had dropped, and kept video paused for 7 s. It is now bounded by the random loss.
- **"Audio is always worth retransmitting."** After a fall from 1,000 to 150 kbit/s, retransmitted audio kept the queue full for 3 s, and its dropped bytes counted as delivered, so the estimate rose to 585. It now waits for the pacer too, and congestion never raises an estimate.
- **"Count six bad receiver reports."** A queue that is overloaded fourfold drops most of our sender reports, so the first cut took 9 s and the second 24 s more. The signs are now timed. Sending reports more often under heavy NACKs gained nothing on top of that.
- **"A later packet will show that a probe is over."** With Firefox and all video paused there is none, and each step waited 2 s.
- **A probe of a third more** came back 0.7 s sooner, and queued audio for 63 ms in place of 48. We kept a quarter.
- **Cutting after half the time** when the queue has grown by 100 ms saves a fifth of the audio that the onset loses, and we kept it. The rest is the queue itself and the feedback's way back.
