# The first words after a change that a cut-off relay missed are only in the quarantine

This bug is open.

**Found by** [an independent test of the gate](../audits/the-gate-under-stalls-and-pauses.md#5-speech-just-after-going-on-air-is-only-in-the-quarantine-if-the-relay-loses-the-room-then).

**How it showed.** Up to 0.14 s just after an unmute or `on_stage` were only in the quarantine, though another speaker had heard them.

**Cause.** We traced one breach, in a run that the lab's lag made invalid. The relay had just come back from a cut. It knew the start of the interval only to within 0.4 s, from the ledger's date and the margin for the clocks, and the packets' bounds lay across that edge.
A listener can hear such packets all the same, since a relay that is cut off forwards by the seats that it last had. In virtual time a moderator hears a backstage guest, and 0.4 s after the `on_stage` are in the quarantine.

| option | verdict |
|---|---|
| Trust the ledger's date with no margin. | Rejected. Control dates a change before it writes it, by another clock, so backstage or muted speech would reach the track. |
| Have control record when the write had ended. | Not built. It needs a second write for each return to the air, and the clocks' error stays. |

**Test.** `TestTheFirstWordsOnStageAreInTheirTrackIfTheRelayIsCutOff` is expected to fail.

**Role.** Relay.
