# Senders with little or no RTCP could not be placed

**Found by** a review of the documents' limits.

**How it showed.** In three ways. An encoder behind a standing queue of 500 ms was mixed that much late, and what it said in the queue's length before an unmute was passed on. A listener that sent no receiver reports
was missing from the feed for 20 to 30 s. A sender without sender reports lost 0.4 s on average at a join and a move, and up to 4.2 s.

**Cause.** Every lower bound on a capture time came from RTCP, which a sender sends when it likes, or never.

**Fix.** The relay sends ICE checks of its own, with its sender reports, to a sender whose bounds have not converged or who has echoed nothing for 2 s. Every ICE agent must answer at once, and
Chromium, Firefox, pion and GStreamer's libnice were seen to. The answer counts as an echo. A sender that has answered is not believed without one.

An answer, unlike RTCP, may leave the sender after its last frame on that connection. The first draft paired it with the frames before it, and when a queue drained just then, mixed them seconds late: 13 of 1,500 seeds failed. So an answer counts only
once a steady frame has followed it by more than the jitter.

**Cost.** An encoder gets a check a second, and each connection a few at its start. An encoder is now judged like anyone else: behind a queue it is late and left out, where it was mixed late, and on
[a long path](a-long-path-was-left-out.md) it waits 5 s.
One whose downlink alone takes over 550 ms from the start is left out too, though it is in time, as the relay cannot tell it from one whose uplink does. In 600 seeds with a join and a move, a sender without sender reports lost 3 ms on average and 400 at worst, and a browser 20 at worst.

**Test.** `TestASenderWithoutRTCPIsPlacedSoonAfterAJoinAndAMove` and `TestAStandingQueueMisplacesNothingOfAnEncodersAndLetsNoMutedSpeechOut` in internal/relay.
`TestASenderWithoutSenderReportsLosesLittleAtAMove`, `TestASenderWithoutRTCPIsMixedNearItsCapture` and `TestAListenerThatSendsNoReportsIsSoonMixed` showed the bugs, and their senders now answer checks.

## The handshake is a round trip too

A listener that ignored the checks as well, and sent no reports, still waited 20 to 30 s. But no media leaves a sender before its handshake has ended. So a track whose first frame comes within 300 ms of that has met no longer queue,
and counts once 20 reports have been ignored, for as long as its frames stay that quick. To believe such a sender outright would bring back the frame that was [3.9 s late](../capture-times.md#what-went-wrong-on-the-way), behind a queue that began a moment later.
Checks during the handshake would show who ignores them, but not whether they are behind a queue, so they were not built.

After a move, video is now bounded by the end of the old stream, as audio was. With the middle of those bounds, pictures were 67 ms early, so a camera is taken to keep its pace.

**Test.** `TestAListenerThatIgnoresChecksTooIsSoonMixed`, `TestAPromptStartVouchesForNoLaterQueue` and `TestASenderThatIgnoresChecksLosesLittleVideoAtAMove`.
A track that begins after a pause is [a limit](../../docs/limits.md#media-that-begins-after-a-pause-is-left-out-until-a-round-trip-ends).

## What cannot be had

A sender that ignores the checks too completes no round trip after its handshake. Its packets arrive at the same times whether a queue of 500 ms has formed or its timestamps have slipped back by as much, and whether it began
to send at once behind a queue or 500 ms later on a clear path. To mix it is wrong in the one case, and to leave it out loses all that it says in the other. DTLS has no round trip left: heartbeats (RFC 6520) are optional, and WebRTC does not use them.
We believe such a sender, as before. The tests with `IgnoresChecks` in their names show what that costs, and are expected to fail. The one of a move passes
since audio is [placed by the end of the old stream](a-dead-downlink-costs-speech.md#a-browser-that-dates-nothing).

**Role.** Relay.
