# A paused or starved loop dropped ICE checks

**Found by** reading how a loop [falls behind](../falling-behind.md). It has not been seen on real processes.

**How it showed.** In virtual time, a speaker's port changed 1 s into a relay's pause of 3 s, and the speaker sent a check from the new port at once. The 2 s of speech from then to the pause's end were saved nowhere, if the sender no longer had them to resend. An encoder has no standby to move to.

**Cause.** After a step of over 500 ms, `core.salvage` takes what has waited in the socket. It took RTP, RTCP and alerts, and dropped STUN. Only a check admits a new address, so the media behind the check belonged to no connection.

A loop that can only just read its audio salvages all that it reads. It then answered no check at all, and a sender that follows RFC 7675 gives up its connection after 30 s of that.

**Fix.** `salvage` takes a secured connection's checks, and admits their addresses. It answers only an encoder's, and sends that answer at once.

| weighed | why not |
|---|---|
| Answer every check | Our speakers take each answer for a sample of the round trip, by which they time their next move. They have gone to the standby by then, and probe the relay anew. |
| Take the answers to our own checks too | They are evidence for the on-air gate, and a socket that has overflowed may have dropped the media between them. Without them the gate only waits longer. |

**Cost.** One HMAC for each check that has waited, as in any step. A browser with no standby still loses its connection to a loop that only salvages for 30 s. It has heard nothing for as long.

**Tests.** `TestASpeakerWhoChangesAddressWhileTheirRelayStandsStillLosesNoSpeech` and `TestALoopThatOnlySalvagesKeepsAnEncodersConsentFresh`.

**Role.** Relay.
