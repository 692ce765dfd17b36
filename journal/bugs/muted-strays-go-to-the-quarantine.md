# Muted speech from a new address goes to the quarantine at a return to a relay

**Found by** an independent test of [the fix that keeps such media](media-ahead-of-its-ice-check-was-lost.md), which brought this in.

**How it showed.** A speaker moved to the standby, was muted, and returned to the primary 1.5 s later from a new port. All that they sent before their next ICE check was in the quarantine, in nine returns of nine. Nothing reached a track, the feed or a listener.

**Cause.** A datagram that waited for its check was handed on as a retransmission. So its lower bound was the connection's last packet, from before the mute.

**Fix.** Such a datagram is a first transmission, and its arrival now gives its capture bounds and its place in the on-air queue. The policer, the NACKs and the log keep the check's time, so their time never runs backward.

| in virtual time | before | after |
|---|---|---|
| Muted packets in the quarantine, if the check comes 0.4 s after the return | 20 | 0 |
| The same at 1.5 s | 56 | 0 |
| Frames missing from the track, of 19 that came a second before a mute that preceded the check | 18 | 0 |
| Muted packets in the quarantine, if a check from the old address comes first | 20 | 19 |

On real processes, the nine returns that first showed it put 600 muted frames in the quarantine before the fix, and none after, in one run each.

**What is left** is the table's last row. If the connection has heard from the speaker since a datagram arrived, its latest round trip or report may be newer than the datagram, and would date muted speech after an unmute. That datagram still counts as a repair. Dating it would need the connection's state as of its arrival, which was not tried.

**A wrong guess.** We expected speech from the last 0.4 s before a mute to reach its track when its check follows the mute. 18 of 19 frames go to the quarantine, with and without the fix. The likely cause is that a store quarantines late packets from near the end of an interval. We did not trace it, and the test leaves a second before the mute.

**Tests,** in internal/relay. `TestMutedSpeechFromANewPortAtAReturnIsDropped` and `TestSpeechFromANewPortIsJudgedByItsArrivalIfTheSeatChangesBeforeItsCheck` fail without the fix. `TestMutedSpeechFromANewPortIsDroppedIfACheckFromTheOldOneOvertakesIt` is expected to fail.

**Role.** Relay.
