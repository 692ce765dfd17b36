# An unmute fails closed, and destroys nothing

**The rule** (`internal/relay/onair.go`). After an unmute, a packet is on air only if it cannot have been captured before. One that is sure to be older is dropped.
One that [may be from either side](bugs/a-swollen-rtt-condemned-speech.md) is held, until another packet dates it. A join has no such check, since nothing was muted before it.

## The problem

The check had three ways to fail open, and two to destroy what it should have passed.

| case | what happened | now |
|---|---|---|
| A slow video encoder whose reports do not show it | Frames from under the mute were shown. Only the mixer's margin of 100 ms stood against that. | The offer states `encoding_ms`, 1 s by default. An encoder's reports can only raise it. |
| A sender that answers no ICE checks, after a stall | It was exempt from the wait for a round trip, and its muted speech got out. | The handshake is its first round trip, and an echo counts as one too. |
| The same, behind a standing queue | The queue is taken for timestamps that have slipped, so muted speech passed for later. | Such a slip places frames, and does not count at an unmute. |
| An unmute behind a dead downlink | No round trip could end, so all was dropped until the downlink was back. | It is held, and goes to the mixer once it is dated. |
| An encoder's opening keyframe | It came within an assumed RTT of the join, and was taken for muted. With a keyframe every 250 frames, the picture began 8 s late. | Passed. With libdatachannel, picture and sound begin together. |

## The options

| option | result |
|---|---|
| A fixed margin for undated video | [Tried before](bugs/a-slow-encoder-showed-muted-video.md): any margin is too short for some and too long for all others. Only the sender knows, so it states it. |
| Exempt senders with reports from the default | Not built. pion dates its reports by the sending, and those look just like true ones. |
| Refuse senders that answer no checks | Not built. FFmpeg's WHIP muxer is one. Its steady frames have bounds, so it is on air after an unmute like any other. |
| Pass on what cannot be dated | The relay gets the same packets as from a link that stalled under the mute. To play muted speech is the worse fault. |
| **Hold it** | Kept. In virtual time, the mixer got every frame of outages of 3 and 25 s, stamped within 9 ms. |

## What went wrong on the way

- The first version released the held audio like any other. The speaker's own relay kept it from the listeners, but the other relay played all of it to its own, seconds late. It is now marked on the trunk.
- A client with a dead downlink moves back and forth, so the relay that holds its packets may never get another. The sender's own clock then dates them, by what it sends to the other relay.

## What it costs

A client that states nothing is seen a second later after each unmute. It is heard as soon as before. Held packets are lost if their connection ends and that client makes no other to the relay, if there is no
round trip for 30 s, or if the speaker has moved on and never reported their clock. No listener had heard those.

## A leak that was left

In one run behind queues of seconds, two frames from under a mute were played 6 s after the unmute, and saved. A round trip rules out a stall only for what is sent after it, and a repaired packet
is older than that. So one without bounds now shares the fate of any later packet of its track that was dropped or held. `TestMutedSpeechThatIsRepairedAfterAnUnmuteStaysOffAir` leaks without this.
The run's record does not say whether its two frames were repairs, so that they were is an inference.

Two more showed in [runs across machines](twenty-thousand-rooms.md): six saved tracks in some 21,000 rooms held one to three packets from under a mute. Five were the last that a relay was sent before the unmute, or before a move.

| how a last packet got through | test |
|---|---|
| No later packet had been dropped, so it shared no fate. A queue that drained had left its repair without bounds. | `TestTheLastPacketOfAMuteStaysOffAirIfItIsRepairedAfterAQueueHasDrained` |
| A minute after an unmute the relay stopped checking, since nothing could be on its way for so long. But a standby learns of a loss only at the speaker's next visit, and asks for it then. In the run that was 65 s later. | `TestTheLastPacketOfAMuteStaysOffAirIfItIsRepairedMinutesLater` |

Now the first packet of a track that goes on air dates all that were sent before it. The records fit these causes, and do not prove them. The sixth track held the third and fourth packets of a mute, behind queues of seconds, and we have no cause for it.

The last packets before a move [can still leak](bugs/a-retransmission-passed-for-a-return.md), if nothing later is sent to that relay.
