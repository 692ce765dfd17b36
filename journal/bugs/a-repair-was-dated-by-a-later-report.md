# A retransmission was dated by a report from after a slip

**Found by** random show 21, once [a client with no name](another-devices-clock-backdated-a-mute.md) was no longer dated by the other relay.

**How it showed.** A browser left a relay and returned within one stall. One frame of audio from backstage reached the mixer.

**Cause.** Its timestamps had stood still for 1 s while it was away. The report that showed this overtook the retransmission of an earlier packet, which so got a time on the sender's clock that was 1 s too late.

**Fix.** A packet from before the newest at such a report goes by the report before it.

**Cost.** One comparison for each packet.

**Test.** `TestNoRandomShowLetsOutWhatWasCapturedOffAir/browser21`.

**Role.** Relay.
