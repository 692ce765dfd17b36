# Overloaded runs, with each packet traced

These ran on two or three cores of a shared machine. A scratch build logged each frame's fate at the relays, the mixers and the stores.
To stand in for a busy host, a script stopped and continued every node and the lab's worker at random. So all such runs are invalid, and only `kept`, `absent` and `content` were read.

| load | stops of up to | runs | `kept` broken | the rest |
|---|---|---|---|---|
| `storm.yaml` with 130 and 200 rooms, and 15 times the mutes | none | 2 | 0 | |
| the same with 60 to 220 rooms | 0.4 to 3.5 s | 5 | 0 | `absent` 13, `content` 126 |
| 170 rooms, and a mixer's death every 5 s | 1.2 s | 1 | 0 | `absent` 38, `content` 1,320 |
| `stalls.yaml` with 96 rooms and twice the mutes, on two cores | none | 1 | 112 | `absent` 5 |
| the same with 64 to 100 rooms | 0.5 to 0.9 s | 3 | 16, 4, 11 | `absent` 1 |
| 100 rooms, with some of the fixes below | 0.9 s | 2 | 6, 13 | `absent` 1 |

## `kept`

| fate of the frames | outcome |
|---|---|
| An offset passed them before any mixer had them. | [Fixed](../bugs/a-new-standby-vouched-for-words-that-it-lacked.md) |
| They came between a cutoff and the news of it. | [Fixed](../bugs/a-backlog-came-between-a-cutoff-and-the-news.md) |
| Stragglers were refused after a pause, or lacked their keyframe. | [Fixed](../bugs/stalled-video-after-a-pause-was-refused.md), but for one case |
| An overloaded relay took in no video, 93 times in the run on two cores. Its counters show shedding. | [Known](../bugs/shed-video-is-in-no-track.md) |
| The relay held or dropped them for want of a date, or dated them too late. | [Known](../bugs/speech-that-a-mute-overtook-was-lost.md). We read six of some 25 such cases. |
| A relay that had lost the room 2 s before took no more, though a speaker still sent to it. That cost up to 0.7 s of speech at a time, which nobody had heard. | Open. We read three of some 15. We did not find out why those speakers stayed. |

The storms' single frame of audio, in a room with no mutes, did not recur. None of these causes explains it.

## `absent`

No track or part held a frame from under a mute or a kick, in some 15,000 of them. Every breach was of the two clauses that go by a frame's arrival at a listener.
So we looked up when each frame had been captured that reached a listener over 1 s after an acknowledgement. In all runs that was before the acknowledgement.

`extra/queued.sh 77` had once broken the clause on forwarding 52 times. It now did so 60 times, with 531 such frames, and the newest was from 1.25 s before its mute. So that is no leak.

The storm's one picture after a mute did not recur. By reading, the lab may have blamed it wrongly: it takes a mute whose answer never came as acknowledged when some speaker is told of it, which can be before its cutoff. That run's record is gone, so we left the check as it is.

## `content`

Every breach was of the 80 ms between good links, and none of the 300 ms or of the order. They came only in runs that stopped processes for over a second, and we did not trace them.

## `stalls.yaml` after the fixes

Seeds 505 to 514 ran unchanged, up to three at a time on five cores. Seven passed, and three broke `kept` by 0.9 to 1.3 s. These were not traced, so the causes are from their records.

| seed | what happened |
|---|---|
| 505 | The relay was killed 0.6 s after the backlog. |
| 506 | The relay was cut off through an unmute and the next mute. |
| 512 | In a stall, the speaker moved to a relay that had just lost the room, and the backlog came 2 s after that loss. That is the open case above, with no overload. |

A seed does not repeat a run: a second run of 506 kept everything, and one of 512 lost another stretch. The old build kept everything in one run of each.
