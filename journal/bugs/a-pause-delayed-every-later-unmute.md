# A pause delayed every later unmute

**Found by** a review of [the fix for pauses](an-encoder-never-returned-to-the-feed.md).

**How it showed.** An encoder's source paused for 3 s. After a later unmute, 6.1 s of speech were in neither feed nor track, where 3 s are documented.

**Cause.** The edge could not tell the pause from a standing queue, and reported it as one for good.

**Fix.** The edge sends an RTMP ping, whose answer comes in line with the media. The lag counts as a pause if it arose while nothing came, has not shrunk by 1% in 2 s, and the answer takes under 0.5 s.
A queue in the link delays the answer, one in the encoder drains over an idle link, and a slow encoder falls behind by degrees. The sender reports' NTP time runs on while their RTP time steps back, so that a relay of either build takes the new reading at once.
With stock FFmpeg and the same pause, speech is saved from 3.2 s after the unmute, in three runs of three.

**Also suspected.** An edge of 7a828323 against a new relay is on air 3.1 s after an unmute, in four runs: it sends the reports too.

**A standing queue that drains** was tried with 3 s that stood for 7 s. With `whole_tracks`, the track has all of it in its true place. The feed cuts the backlog. Without `whole_tracks`, its 3 s were saved on top of each other, and FFmpeg played none of them.
The export moved a packet earlier only if it ran over 20 ms into the next, and each ran 19 ms into it. It now adds the overlaps up.
Stepping the timestamps back as the queue drains changed nothing, since the relay takes that for a slip. Holding the backlog at the edge would keep the delay for good, and lose as much at the stream's end.

**Cost.** An encoder that answers no ping keeps the longer wait: its bytes are those of a queue, so nothing can tell. None is pinged without need, since closing a socket with unread bytes resets it.

**Test.** `TestARoundTripTellsAPauseFromAQueue` in internal/rtc/speaker, and `TestABacklogThatWasDatedByItsArrivalIsSpreadOut` in internal/recording/track.

**Role.** Relay.
