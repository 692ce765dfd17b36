# How does a simulcast layer get to a slot, and to a tile?

**The rule.** The relay receives, repairs, times and stores each layer on its own (`internal/relay/layer.go`). Whoever changes layer does so at a keyframe, and the sender's
clock says which frames of two layers show the same moment.

- **A slot** lives in the present, so it needs a new keyframe. It asks for one, and while that arrives it holds back the frames that the keyframe replaces (`video.go`).
- **A mixer** works behind the present, so an old keyframe will do. It names the size of each tile, and the relay replays the layer that fills it (`cursor.go`).
  It always gets the lowest layer too, so it has something to show from the first frame that another lacks.
- **The other relay** gets the state of all layers, and the packets of those that its listeners chose, and of the lowest.
- **A layer has stopped** when the others have gone on for 300 ms without it.
- **Indexes double** when they fill in under 2 s. The limits on catching up follow the measured bitrate.

## The problem

Our client sent one layer of 600 kbit/s. A listener in a room of nine needed 4.8 Mbit/s of video, and a narrow link could only lose whole pictures.
Everything in the relay was sized for 1.3 Mbit/s: a keyframe of over 150 packets could start no listener, and an encoder over the limit was NACKed for the packets that we had dropped.

Keyframe requests are scarce: [one in 1.55 s](keyframe-requests.md) for a speaker, over all layers. So a change of layer must not waste the one that it gets.

## A slot's change of layer

The relay forwards only whole frames. A 720p keyframe takes the sender's pacer 100 ms or more, and the small layer's next frames overtake it. By the time it is whole,
to show it would run backward. We measured 100 changes from 180p to 720p on each link, in virtual time, with a keyframe of 60 KB and a pacer of 4 Mbit/s.
The first row is the present code without its call of `waitFor`.

| | link | until the first 720p frame is captured: median, worst | never, in 8 s | requests |
|---|---|---|---|---|
| change when the keyframe is whole, unless that runs backward | clean | | 100 | 600 |
| | 5% loss | | 86 | 555 |
| **hold the old layer from the keyframe's first packet on** | clean | 69 ms, 93 ms | 0 | 100 |
| | 5% loss | 82 ms, 1.64 s | 0 | 102 |

Two changes needed a second request. That happens when the keyframe's first packet is lost, and the slot passes it. To forward a keyframe as it arrives would need no hold,
and was not built: a listener would then NACK packets that the relay lacks.

## When a layer stops

Chromium stops its top layer whenever its own estimate falls under about 1.4 Mbit/s, and says nothing. On 5% links it did so twice in one run of 37 s.

Silence cannot be the sign, since a still screen sends a frame a second in every layer, and each pause would cost a keyframe. So the sign is relative.
In the same 200 runs, a listener then missed 450 ms of video (495 ms at worst, and 679 ms at 5% loss): 300 ms to notice, and an RTT for the keyframe.
It is up to 1.55 s more if the speaker has just been asked. We did not try a shorter wait: Chromium's top layer falls to 12 frames/s when it is short of bits, and
a false alarm spends the request that a true one needs.

The mixer misses nothing, since it holds the lowest layer already. That is 110 kbit/s for each speaker, and it is decoded only when shown. The layer that fits the tile best follows by a replay.
In a room of nine, a mixer gets 69 kB/s for each speaker, where all three layers and the audio would be about 210.

## The ladder

| | 720p at 30 | 360p at 30 | 180p at 15 | |
|---|---|---|---|---|
| kbit/s | 1,100 | 350 | 110 | the sender needs about 1.8 Mbit/s |
| a room of nine | 1 | | 7 | 1.9 Mbit/s of video |
| three others on 1 Mbit/s | | 1 | 2 | 0.6 Mbit/s |

The client sends a keyframe in every layer every 2 s, so that a mixer needs no request. In the first run on 5% links, video was frozen for 16 to 19 s a minute, and we blamed those keyframes.
That guess was wrong. Two Chromiums for 40 s, with 3 to 4% steal, after the playout delay had been fixed:

| seeds 11 and 12, both listeners | frozen, s a minute | glass to glass at p99, ms |
|---|---|---|
| **a keyframe every 2 s** | 0.4, 0.7, 1.2, 0.3 | 510, 464, 491, 464 |
| only on request | 1.2, 0.4, 1.9, 0.5 | 528, 501, 522, 478 |

## What a room costs

`BenchmarkRoom` runs rooms at 5% loss, with listeners that repair and report as browsers do. CPU is given as a multiple of the standard room of six,
which took 2.3 ms a second in one run on a Xeon, and 3.8 to 5.8 in three on a noisy EPYC. The price follows the EPYC's medians, which are the worse.

| cameras | CPU: Xeon, EPYC | its price: before, now | kB/s sent | its price: before, now |
|---|---|---|---|---|
| 2, simulcast | 0.7, 0.8 | 0.4, 0.9 | 560 | 380, 840 |
| 4 | 2.4, 3.1 | 1.3, 3.0 | 2,810 | 1,520, 3,360 |
| 6 | 3.0, 3.5 | 2.6, 4.9 | 1,910 | 3,420, 5,460 |
| 9 | 5.4, 7.4 | 5.3, 7.6 | 3,450 | 7,700, 8,610 |
| 4, with one layer of 2.5 Mbit/s | 4.0, 4.5 | 1.3, 3.0 | 6,790 | 1,520, 3,360 |

Four cameras are the dearest for their number, since every listener gets all of them at 720p. A larger room may have four cameras on and the rest off, so it is priced
as if each listener got four. A stock browser that sends one layer of 2.5 Mbit/s costs the relay half as much CPU again as its price and twice the bytes, and an encoder at 6 Mbit/s more.
Only the [brake on lateness](admission.md) covers that.

A speaker without simulcast has one history and one block of state, as before. `BenchmarkLoop` at 5% loss, five alternating runs of each build on a noisy machine:

| µs a packet: median (range) | a tick of 20 ms | of 80 ms |
|---|---|---|
| before (b4d8185) | 5.3 (4.7 to 6.1) | 5.0 (3.1 to 5.1) |
| with layers (2e657b0) | 5.4 (5.0 to 5.9) | 4.6 (3.7 to 4.8) |

That shows no change, and could not show one of under a tenth.

## What went wrong on the way

- **After an unmute, the first request went to whichever layer noticed first.** A sender that answers only in that layer could have kept a listener who needs the lowest dark for 3.1 s.
  Sizes come from keyframes, so the new stream did not even know which was the lowest. It now inherits them.
- **Then the requests went round all layers,** though only one had a listener waiting. Those go first now.
- **An index that grows has forgotten its oldest half.** Were those entries empty, a sender could repeat a sequence number with another payload, and our retransmission would reuse an SRTP nonce.
  They are marked as seen.

## What is left

- Firefox cannot be told to send keyframes, so a mixer that takes over or changes layer usually has to request one. It keeps its present layer meanwhile.
- A synthetic room keeps the limit of 1.3 Mbit/s, since it is priced for less. Its answer limits a browser to 1 Mbit/s.
- Chromium sends fewer layers from a smaller picture, and drops the largest. So when it halves its picture for lack of CPU, the top layer may fall to a quarter. We have not measured that.
