# A stall of a link let muted speech out

**Found by** a tester of the clients.

**How it showed.** A muted speaker sent on. Their link stood still for 3 s and lost nothing, they moved to the standby, and the host unmuted them just before the link ran again.
The other speakers then heard 2.5 s of what was said under the mute. The feed did not have it.

**Cause.** The standby's track was fresh, so its packets had no bounds. The relay took them to be no older than an RTT, and that RTT was from before the stall.

**Fix.** What arrives after the answer to an ICE check left the speaker after that check did. So a packet without bounds is on air only once a check from after the unmute is answered,
or 30 s after the unmute, which no stalled connection outlasts. Both relays send checks at an unmute, so a later move finds the answer there.

**Cost.** A few checks on each connection at an unmute. A browser's audio has no bounds just after one, so a lost check or answer takes 40 to 80 ms more off its start.

**Test.** `TestNothingSaidWhileMutedIsForwardedAfterAStall` and `TestAMoveAfterAnUnmuteLosesNothingThoughTheDownlinkIsDead` in internal/relay.

## Our own client

The rule holds only for a sender that has answered a check. A tester found that our client in Go answered none, so all its muted speech still got out, in 12 rooms of 12.
And a sender of exact reports was sent just one check, which might be lost.

**Fix.** That client answers checks, as ICE requires. A relay repeats a new connection's check every 400 ms until one is answered, for 3 s. The same 12 rooms then let nothing out.

**Test.** `TestASpeakerAnswersItsRelaysChecks` in internal/rtc/speaker, and `TestANewConnectionIsCheckedUntilItAnswers` in internal/relay.

## What is left

Both were later mended by [holding what cannot be dated](../an-unmute-fails-closed.md).

A first version also counted echoes, and held for all. But a sender that ignores checks may echo nothing on an idle connection,
and could then lose the keyframe of any move in the 30 s after an unmute. `TestAStallLetsOutNoMutedSpeechOfASenderThatIgnoresChecks` is expected to fail.

A speaker whose downlink is dead at the unmute gets no check, and stays off air until one comes through. A tester of this fix saw two speakers of five missing for 6 s so. The relay gets the same packets
as from a link that stalled under the mute and is still draining, and to play muted speech is the worse fault, so the fix stays. `TestAnUnmuteTakesEffectThoughTheDownlinkIsDead` is expected to fail.

**Role.** Relay.
