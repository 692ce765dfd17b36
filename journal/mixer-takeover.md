# How does a mixer fill the time that a dead one missed?

**The rule.** A successor has the relays replay each stream from the keyframe before the head's end, and mixes the missed time.

Trade-off 2 of the design. When a mixer dies, each of its rooms has about 1.5 s that was captured and never committed:
a part that was filling, the deadline (400 ms then), a pack on its way, and the 450 ms in which control notices. The successor
has no decoder state for any speaker. We built three ways to go on, behind one flag. Commit `62ab2ae` holds all three,
and `9045af0` removes the two that lost.

- **Replay.** The successor asks the relays for each stream from the keyframe before the head's end, decodes up to the
  cursors, and mixes the missed time.
- **Fresh keyframes.** It takes only live packets, asks every speaker for a keyframe, and leaves the missed time empty.
  The relay still sent its replay, which the mixer threw away, so this variant's saving on the trunk was not measured.
- **A hot second mixer.** Another mixer pulls and decodes every room all the time, and keeps four seconds of pictures.
  At a takeover it has only to claim the head and encode.

## What we measured

120 standard rooms on links with 1% loss, on two mixers with one core each. One is killed, with 60 or 61 rooms. Two
seeds of each, one after another.

| | replay | fresh keyframes | hot second mixer |
|---|---|---|---|
| longest gap between announcements (0.6 s is normal) | 1,208 and 1,214 ms | 1,136 and 1,114 ms | 1,090 and 1,076 ms |
| longest stall of a player | 0 | 0 | 0 |
| longest hold | 0 | 1,667 and 1,933 ms | 0 |
| video frames not in the feed, of 192,000 | 1 and 1 | 7,418 and 7,696 | 3 and 3 |
| keyframe requests to speakers, first seed | 0 | 395 | 0 |
| both mixers' cores, before the kill | 0.56 and 0.60 | 0.58 and 0.62 | 0.76 and 0.75 |
| `mix_complete` | held | **broken** | held |

The lab had only two cores, and four of the six runs were invalid because it lagged by 22 to 57 ms: all but the first
of replay and the first of fresh keyframes. Those four also broke `content`, for a reason that all three variants shared
([aligning](aligning.md)). The differences above are far larger than anything that such lag explains.

## Why replay

Fresh keyframes break a promise. A fault excuses frames from 500 ms before it, and what a dead mixer takes with it goes
back twice as far. They also turn a failover that nobody sees into a hold of nearly two seconds.

The hot mixer wins about 130 ms of a gap that the viewers' buffer hides anyway. It pays for that with 30% more CPU, every
second of every room's life, in the role that decides how many rooms a cell carries. We had expected it to win more, but
most of the gap is noticing the death, which it does not shorten.

Replay's cost falls only on the takeover. Calculated from the fixed work: on average a second of decoding from the last
keyframe (1 ms a room), and the missed time (2.5 ms), so a quarter of a core-second for 70 rooms.

## Who goes first

That quarter second matters when the survivor is nearly full, since it is repaid only from the idle tenth. The design
says that rooms on time go first. Taken strictly, the displaced rooms would then carry all the lateness, on top of the
half second that they have lost already, while everyone else's buffer stood unused. Oldest first shares it evenly, but
under a real overload it makes every room late, including those that no fault excuses. So we cut the longest overdue
first, except that a room which is catching up never counts as more than 300 ms overdue.

We did not build the two pure orders to compare. This one was measured with one surviving mixer on one core, clean links,
seats changing and about 300 viewers, admission off. Both runs were valid and kept every promise.

| rooms, and of those taken over | its core afterwards | longest gap between announcements | stall | furthest from live | deadline |
|---|---|---|---|---|---|
| 240, 121 | 85% | 1,374 ms | 0 | 3,917 ms | 400 ms |
| 264, 66 | 95% | 1,357 ms | 0 | 3,599 ms | 300 ms |

So admission lets mixers fill to 92% after a death, where a relay gets 85%. We also saw the other side, by mistake: on a
machine with every core busy, 255 rooms needed more than the one core. The displaced rooms fell 2 to 3 s behind and broke
`live` and `mix_complete`, while about half of all parts were still cut within half a second.

## `failover.yaml`, at full size

Every run that reached its verdict, in order. All kept every promise. The targets are a hold of at most 1,000 ms, a gap
between speakers of at most 800 ms, and no stall.

| seed | code | longest hold | stall | speakers' gap | announcements' gap at the mixer's death, alone and with the leader |
|---|---|---|---|---|---|
| 3 | `94c1035` | 533 ms | 0 | **1,690 ms** | 1,158 and 1,495 ms |
| 3 | after `37163cf` | **1,066 ms** | 0 | 739 ms | 1,160 and 1,554 ms |
| 4 | the same | 28 ms | **28 ms**, at the edge's death | 721 ms | 927 and 1,599 ms |
| 5 | the same | 533 ms | 0 | 711 ms | 1,239 and 1,379 ms |
| 3 | `0bc983d`, to look into the 1,066 | 534 ms | 0 | 713 ms | 1,163 and 1,412 ms |

An earlier run at 100 rooms broke `speaker_delay` for 24 speakers, and we did not look into it.

The speakers' gap was not in the move at all. We first suspected speakers who had no standby yet. But a list of each gap
showed consecutive frames held up for a second, always just after a listener had moved. A slot opens with a burst of
twelve packets, jitter shuffles it, and the receiver took all that lay more than seven before the first to arrive for
duplicates. It then waited a second to ask for a keyframe. Accepting them cured it.

We did not find the cause of the 1,066 ms hold, which did not come again, nor of the 28 ms stall.
