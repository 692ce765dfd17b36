# Muted speech from a new address goes to the quarantine at a return to a relay

**Found by** an independent test of [the fix that keeps such media](media-ahead-of-its-ice-check-was-lost.md), which brought this in.

**How it showed.** A speaker moved to the standby, was muted, and returned to the primary 1.5 s later from a new port. All that they sent before their next ICE check was in the quarantine, in nine returns of nine. Nothing reached a track, the feed or a listener.

**Cause.** A datagram that waited for its check is handed on as a retransmission. So its lower bound is the connection's last packet, from before the mute.

**Not fixed.** It is a first transmission whose arrival is known, and could be dated by that. That was not tried.

**Test.** `TestMutedSpeechFromANewPortAtAReturnIsDropped` in internal/relay, which is expected to fail.

**Role.** Relay.
