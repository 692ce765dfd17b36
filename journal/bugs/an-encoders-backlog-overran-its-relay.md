# An encoder's backlog overran its relay

**Found by** an independent test of the edges.

**How it showed.** After an RTMP link stalled for 8 s, 2.8 to 4.4 s of speech were in neither feed nor track.

**Cause.** The edge passed the backlog on all at once, and [the relay policed it away](a-stalled-links-backlog-was-policed-away.md).

**Fix.** Besides the relay's fix, the edge sends about 40 packets in each turn of 4 ms, so that a backlog overruns neither the relay's socket nor the history for repairs.

At 5.7 Mbit/s the relay still dropped video: the whole track had 410 and 344 of 660 frames. Since it credits late packets as it does a silence, the track has all 660, in three runs of three.

**Cost.** A backlog of 10 s at 6 Mbit/s takes 0.7 s to pass, by calculation.

**Test.** `TestAnEncodersBacklogIsSpreadOverTurns` in internal/rtc/speaker.

**Role.** Relay.
