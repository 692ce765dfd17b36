# A listener's opening was resent before the path was measured

**Found by** `TestASlotsFirstGOPSurvivesReordering`, which failed a whole run of the suite. An independent study of the suite traced it.

**How it showed.** On a link that loses nothing, one slot lacked two packets and about ten frames. The first guess was reordering, but that shows as `PacketsLost:-1` with PLIs, and this run had `PacketsLost:2` with none.

**Cause.** Chromium's first transport feedback comes before the relay has measured the path. The relay assumed an RTT of 100 ms on a path of 200, and counted all that was in flight as lost.
It resent a median of 115 packets, nearly the whole opening, and so spent its budget for repair. That burst overflowed the socket of [the test's link](a-tests-link-lost-and-queued-packets.md).
If the socket dropped a live frame, its repair came about 0.7 s later.

**Fix.** Until a report has measured the path, the RTT is at least the age of the newest packet that the feedback acknowledges. The same holds after a listener has moved to another network.

In these runs the relays were paused for 25 ms about every 100 ms:

| build | failed | runs with drops | median of packets resent |
|---|---|---|---|
| before | 3 of 72 | 43 | 115 |
| with this fix alone | 0 of 72 | 2 | 6 |
| with a larger socket and an ordered link alone | 0 of 72 | 0 | 122 |

So mending only the test's link had hidden the bug.

**Cost.** Before the first measurement, a real loss on a long path is repaired after that path's RTT, and no longer after 100 ms.

**Test.** `TestAnOpeningIsNotRetransmittedOverALongPathThatLosesNothing`. Without the fix it gets 1.00 bytes of RTX for each byte of video.

**Role.** Relay.
