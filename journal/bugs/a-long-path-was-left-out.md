# A speaker on a long path was left out of the feed

**Found by** a review of the documents' limits.

**How it showed.** With 250 ms of delay each way, every frame came before the deadline, and none was mixed. Video went from an RTT of 360 ms in the thin profile, and audio from 480 ms.

**Cause.** Two margins were wider than the promise needs. The relay passed on no bounds that were over 500 ms apart, though the middle of 600 ms is within 300 of both.
And the mixer took the whole window in which a video frame might be shown off its tolerance, wherever in that window the frame fell.

**Fix.** The relay passes on bounds of up to 600 ms. A video frame is shown in any feed frame that is within 290 ms of both its bounds. The exits rest on the same 300 ms as before.

**Cost.** Such a speaker may be out of step by half of their path's asymmetry, where they were missing.

**Test.** `TestASpeakerOnALongPathIsInTheFeed` and `TestALongPathIsSeenAndHeardAndNeverMisplaced` in internal/mixer/align.

## What cannot be had

This section's conclusion was later given up for [a better rule](../long-paths.md), and its three tests pass.

Take two speakers with an RTT of 700 ms. One's way up takes no time, and the other's takes all of it. If the second's clock is 700 ms ahead of the first's, the relay gets the same packets from both at the same times, whatever it
sends them. A frame that arrives at *t* belongs within 300 ms of *t* for the first, and of *t* − 700 ms for the second, and no place is both. To mix the first is therefore to mix the second over 300 ms late, and an exit's
position relies on that bound. Only a sender's clock that we could trust would tell them apart. So past 600 ms, less 50 for audio's slack, the relay's clock and drift, both are left out.

The first 5 s are a like choice. A good link behind a queue looks like a long path until the queue drains, and to mix it at once would put it over 80 ms out of step with the others.
The two give the same RTTs until then, so no count of echoes shortens the wait, and only the good link is promised either a time or those 80 ms.

`TestASpeakerOnAVeryLongPathIsInTheFeed` and `TestASpeakerOnALongPathIsInTheFeedFromTheStart` show both, and are expected to fail.

Video must also meet a feed frame within those bounds. At 15 frames/s a camera keeps its phase, so from about 510 ms one may miss them all: `TestAVideoOfAnyPhaseOnALongPathIsInTheFeed`.
Each feed frame is then over 290 ms from one of the bounds, and the capture may have been at either. Packets that are dated by the sender's clock change none of this, as that clock's offset is what is unknown.

## The encoder's time

A tester of this fix had stock pion take 50 ms to encode, behind 520 ms of uplink. Every frame was mixed 311 ms late, as the bounds allow for the path alone. Its sender reports are dated by the sending, so a frame
that took 50 ms longer to encode looks like one that was captured 50 ms later, and nothing bounds that time. A fixed margin would only move the limit, and come off the longest path: one of over 33 ms already takes video from an RTT of 480 ms.
A margin of only what the path leaves over is nothing at the 520 ms that showed it. Nor does the audio help: only a report that is dated by the capture ties the two tracks' timestamps.
A margin of 100 ms for undated video was tried. It brought an encoder of 100 ms behind 450 ms from 333 to 267 ms, but one of 200 ms behind 350 was still 333 ms late,
and a prompt one behind 450 ms lost all its video. So there is none. `TestASlowEncoderBehindALongUplinkIsMixedNearItsCapture` shows it, and is expected to fail.

**Role.** Mixer.
