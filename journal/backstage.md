# Backstage, rehearsals and muted video

**The rule.** A seat *speaks* while it is unmuted, and is *on air* while it also is on stage in a live room. Each move between
those gives it a new `Since`, and so new streams. Only an on-air interval ever has an exit, and the mix, the tracks, the addenda
and a recovery take a stream only if an exit, or a seat on air, names its `Since`. None of them had to learn of backstage.

## The problem

Every room was recorded from its opening, and a guest was either on air or unheard. Nobody could check a guest's microphone first.

## The choices

| question | chosen | rejected, without being built |
|---|---|---|
| Where is backstage? | In the room's own nine seats. The relay gives such streams to listeners alone. | A second room: two connections for the host, and a handshake to come on stage. |
| Who hears it? | The host, the moderators and backstage. | Everybody: a guest on air would be talked over by someone whom viewers cannot hear. |
| What is a rehearsal? | A room with its nodes and its booking, whose mixer does not claim the head. No rule about late feeds sees it. | No mixer until `go_live`, which could then be refused. Mixing and discarding, which puts the rehearsal in packs. |
| How does an edge know? | A flag in the head, cleared in the transaction of `go_live`. | Cleared by the mixer's claim: a viewer could be told `not_live` after the acknowledgement. |
| What is an early viewer told? | 409, which a CDN may keep for a second. | 503 sends players round the edges, and 404 means that there is no such room. |
| An end before going live? | The head of a deleted recording, which lists, edges and the webhook already handle. | A third kind of head. A recovery does not do the same: with a store away, it cannot know that the room never aired. |
| A mute of video? | An exit of the picture alone for the fence, and then a camera that is off. | A new interval for both kinds: the sound would lose the parts around the exit's position. |

Going on air fails closed, as an unmute does. Our clients state `encoding_ms: 0` because they send nothing while muted, which is untrue of
backstage. So the relay allows 200 ms more. In virtual time, at an RTT of 80 ms, a test holds the first picture to 550 ms.

## What was wrong at first

- **The end of a mute of video rested on clocks.** The stream goes on, so only the pause's times kept out what a relay had taken because it missed the mute.
  The simulation's relays miss every one. 4 of 200 seeds mixed muted video, one by 0.76 s with a mixer's clock 1.2 s off. Relays now mark video with the count of
  unmutes that they know, in the unused top bits of its number. That left 1 of 2,000, in which control's clock was 23 s behind and the mixer had forgotten the pause. The mix now compares with the seat's count too. 3,000 seeds then passed.
- **A mute of video ignored its exit's cutoff,** so with a relay missing, up to 2 s of the picture before it would have been in no track.
- **The seat timeout keyed seats by `Since`,** which all share after `go_live`.
- **The simulation's relay let a frame from 17 ms before `go_live` through** (seed 976). It went by the estimate of the capture time, where the real one goes by the lower bound.
  A mixer's own margin hides that at an unmute, and a feed that starts at `go_live` has less. The model now uses the bound in rooms that rehearsed.

## Figures

One run each, with seed 1, on four cores that the cell shared with the lab. Every promise held.

| scenario | a change, p50 / p99 | a picture reaches the others, p50 / p99 | |
|---|---|---|---|
| `backstage.yaml`: 35 rooms, and a relay, a mixer and the leader die | 15 / 423 ms | 489 / 1,559 ms | |
| `going-live.yaml`: 130 of 150 rooms go live in one instant | 436 / 748 ms | 744 / 910 ms | The 20 live rooms missed no frame. |

The relays took 0.73 to 0.80 cores before that instant, and 0.72 from 5 s after it. So rehearsals do not make a relay look faster to admission than it is.
The mixers went from 0.17 to 0.55 cores, and their gauge credits only the parts that they cut.

`backstage-zombies.yaml`, with paused and cut-off mixers and relays, passed too. Rooms that use none of this cost what they did. By `BenchmarkRoomsPerCore`, four
alternating runs each, a relay's core carried 180 to 194 before and 181 to 194 after, and a mixer's 294 to 322 and 300 to 308.
