# A stall of a link let muted speech out

**Found by** a tester of the clients.

**How it showed.** A muted speaker sent on. Their link stood still for 3 s and lost nothing, they moved to the standby, and the host unmuted them just before the link ran again.
The other speakers then heard 2.5 s of what was said under the mute. The feed did not have it.

**Cause.** The standby's track was fresh, so its packets had no bounds. The relay took them to be no older than an RTT, and that RTT was from before the stall.

**Fix.** What arrives after the answer to an ICE check left the speaker after that check did. So a packet without bounds is on air only once a check from after the unmute is answered,
or 30 s after the unmute, which no stalled connection outlasts. Both relays send checks at an unmute, so a later move finds the answer there.

**Cost.** A few checks on each connection at an unmute. A browser's audio has no bounds just after one, so a lost check or answer takes 40 to 80 ms more off its start.

**Test.** `TestNothingSaidWhileMutedIsForwardedAfterAStall` and `TestAMoveAfterAnUnmuteLosesNothingThoughTheDownlinkIsDead` in internal/relay.

## What is left

The rule holds only for a sender that has answered a check. A first version also counted echoes, and held for all. But a sender that ignores checks may echo nothing on an idle connection, as our own load
generator does, and could then lose the keyframe of any move in the 30 s after an unmute. `TestAStallLetsOutNoMutedSpeechOfASenderThatIgnoresChecks` is expected to fail.
