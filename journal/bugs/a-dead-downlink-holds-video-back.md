# A Chromium whose downlink is dead sends little video

**Found by** a tester of the clients.

**How it shows.** The recording had a hole of 3 to 4 s in a speaker's video, around the end of a cut of their downlink. With a camera that fills its bitrate, the feed's 7 new frames a second fell to 0 or 1 in three cuts of five.

**Cause.** In the browser. A trace at the relay had pauses of 2 s between frames, no gap in their sequence numbers, and each frame as quick as ever. Transport-cc feedback comes by the downlink.
Without it Chromium takes all that it has sent to be still in flight, and stops encoding.

**Tried.** With an answer that leaves transport-cc out, three cuts of 5 s cost no frames but for those of the moves. But that feedback is all by which a browser fits its video to its uplink before it loses packets.
On a narrow link its video would then queue ahead of its speech, which is worse and more common. We thought that a page could not turn it off on a running connection. [It can](../refuting-the-limits.md#a-dead-downlink), and ours did while it heard nothing, which left the first 3 s.

**Fix.** The relay [does the rate control](../uplink.md), so a browser gets no transport-cc on its uplink at all. That mends any client in Chromium, and our client's second answer is gone.

**Test.** `TestChromiumSendsItsVideoWhileItsDownlinkIsDead`.

**Role.** Relay.
