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
| A relay that had lost the room 2 s before took no more, though a speaker still sent to it. That cost up to 0.7 s of speech at a time, which nobody had heard. | [Fixed in part](../bugs/a-relay-let-go-amid-a-backlog.md). We read three of some 15. |

The storms' single frame of audio, in a room with no mutes, did not recur. None of these causes explains it.

## `absent`

No track or part held a frame from under a mute or a kick, in some 15,000 of them. Every breach was of the two clauses that go by a frame's arrival at a listener.
So we looked up when each frame had been captured that reached a listener over 1 s after an acknowledgement. In all runs that was before the acknowledgement.

`extra/queued.sh 77` had once broken the clause on forwarding 52 times. It now did so 60 times, with 531 such frames, and the newest was from 1.25 s before its mute. So that is no leak.

The storm's one picture after a mute did not recur. The lab [may have blamed it wrongly](../bugs/the-lab-dates-an-unanswered-mute-early.md): it takes a mute whose answer never came as acknowledged when some speaker is told of it, which can be before its cutoff. That run's record is gone, so we left the check as it is.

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

## A backlog just before the end

One earlier run had lost 6 s of video that a relay logged just before the room's end. We gave the mixer 72 such backlogs: of 6 and 25 s, 20 to 900 ms before the end, with and without bounds, proof or an earlier pause. It saved every packet. `TestABacklogFromTheLastSecondBeforeARoomsEndIsSavedWithItsVideo` keeps four of them.

Five runs of the lab then ended 36 rooms each, whose guests stalled for 6 s in every 9, amid mutes. Two broke `kept`, by at most 1.3 s, and the breaches that we read were of audio. We did not count the backlogs that came in a last second. So the loss did not recur, and its cause is unknown.

## An audit on two shared cores

The audit takes a new viewer to begin 2.2 s before the playlist's end. So 4.1 s in `rolling-cameras` and 4.4 s in `rotate` mean that a playlist ended 1.9 and 2.2 s in the past.
We ran `rolling-cameras` on two cores that other programs filled. Its real feeds fell 18 and 24 s behind together, came back to 3 s, and later fell over 100 s behind. That fits [the starved codec](../bugs/viewers-on-full-cores-fell-behind.md), but does not prove the cause of the two small excesses.

That run did not finish, and broke many checks:

| checks | what the record shows |
|---|---|
| `told`, `hooked`, `linearizable` | In each of two rooms, no node answered one request, which took effect. The followers were told of it, and the end has the next version. |
| `undenied`, `readable`, `not_live`, `private`, `last_host` | The examples are of a rehearsal that ended before the audit had asked it to go live, and so has no recording. |
| `recorded`, `kept` | A feed that was some 15 s behind lacks 0.9 s that a listener had heard, while both builds ran. Other holes were up to 13.8 s long. We traced none. |
