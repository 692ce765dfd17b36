# The first packet of a return counted as a repair, and stayed in the quarantine

**Found by** `stalls.yaml` and `tunnels.yaml`, together with [another bug](a-stalled-return-was-taken-for-prompt.md).

**How it showed.** Single audio packets were only in the quarantine. Each of the eleven that we traced was the first of a return to a relay, 7 to 18 s after the last visit.

**Cause.** When audio stops, a relay NACKs the next packet as a guess. That packet counts as a repair until a probe that left 1 s later has been answered. Nothing probes a connection that its speaker has left, so the guess stood for good.
The packet then took its predecessor's lower bound, which reached back over a mute.

**Fix.** The relay gets that round trip, by two ICE checks. The first shows that the NACK has arrived, and the second leaves 1 s after the first one's answer. The rule for repairs is unchanged.

**What failed.** The first form sent one check, 1 s after the NACK. A stalled downlink delivers the two together, and the answer can then overtake the repair. A random show lost 12 resent packets that way.

**What is left.** The relay's other probes have that same fault. And a return within about 1.5 s, or within the same stall, still begins with a packet that counts as a repair.

**Cost.** About two checks for each move, and for each mute of a speaker who stops sending.

**Test.** `TestTheFirstPacketOfAReturnAfterAnUnmuteIsInItsTrack`.

**Role.** Relay.
