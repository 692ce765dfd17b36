# What is left when a room's relay and its mixer die at once?

**The rule.** The standby keeps a copy of all that the mixer gets. At first it kept only the audio, for the reasons below.
[The video was added](bugs/pictures-died-with-a-relay-and-a-mixer.md) for 8% of the relays' CPU and 29% of their memory.

## The problem

A part is committed 0.45 to 1.05 s after its frames were captured. Until then they are on the relay and the mixer, and a fault
excuses only its last 500 ms. [The audit](audit.md) lost both nodes at one instant, and a guest fell under the floor of 95%.

[`together.yaml`](../scenarios/extra/together.yaml) does that on purpose to 30 rooms. Up to 0.55 s that are not excused go missing. Of
the pictures that is 8 frames, and the floors apply from 200 on, so 4% at the very worst. But it may be 27 packets of sound, from
someone who says little else. It is the sound that breaks the promise.

## Options

| | |
|---|---|
| Commit sooner | The mixer waits 300 ms for repair, and saving takes 150. That leaves 50 ms for a part. |
| Speakers send their last second again when they move | Free until the fault, but a browser cannot do it. And the standby, which places a stream by when its packets arrive, would start with a burst of old ones. |
| **The standby keeps a copy of everything** | Built, for its price. The feed would lose next to nothing. |
| The standby keeps a copy of the sound | That is 6% of the bytes in the standard profile. It comes in batches, every 200 ms, and listeners never get it. |

A replay includes that copy whatever its scope, marked as spare, so that the mixer does not take the standby for one that is in use.
The packets keep their stream and their numbers, so the successor goes on from the head's cursors as it always does.

## What it costs

Two relays with 60 standard rooms on 5% links. We ran the three builds side by side on the same cores, twice. That was too much
for the lab, so those runs are invalid, but all three met the same noise. The memory is from three valid runs each, of 80 rooms.

| the standby keeps | relays' cores | relays' memory, MB |
|---|---|---|
| nothing | 0.379, 0.385 | 260 to 263 |
| the sound | 0.386, 0.386 | 281 to 285 |
| everything | 0.411, 0.404 | 390 to 394 |

The cores of those valid runs, made in turn on a busy machine, say less: 0.49 to 0.55, 0.48 to 0.63, and 0.52 to 0.68. One of them,
with no copy, broke `seat_order` by a join of 2.3 s. The copy of everything
took 7% more of the role that limits a cell, and half as much memory again, to save half a second of
pictures in a double fault.

## Every run of together.yaml

| the standby keeps | seed | sound missed | pictures missed | hold | |
|---|---|---|---|---|---|
| nothing (8c348e0) | 14 | 272 of 61,492 | 0.37% | 1.3 s | **failed**: two speakers at 93% and 94% |
| the sound | 14 | 7 | 0.39% | 1.4 s | passed |
| the sound | 15 | 0 | 0.26% | 1.3 s | passed |
| the sound | 16 | 1 | 0.28% | 1.3 s | passed |
| the sound (ad7f401) | 17 | 0 | 0.34% | 1.3 s | passed |

No player stalled. A group may miss 1% of its pictures, so a run of under about 25 s, with every room on those two nodes, would still fail.
