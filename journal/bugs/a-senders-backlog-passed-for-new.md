# A sender's backlog passed for speech from after an unmute

**Found by** the audit: a sender stalled for 1.2 s across an `on_stage`, and 0.42 s of its backstage sound was saved. The manual had been widened to allow that listeners hear it.

**How it showed.** In virtual time, a sender answers checks while its media is stalled, and then sends its backlog. The mixer got speech from under the mute, at either relay.

**Cause.** An answered check shows when a packet left the sender, and not when it was captured. A track that is new, or that has resumed after a silence, has nothing else to go by.

**Fix.** A backlog drains faster than real time. Until the speaker has been on air since the unmute, such a track is held until 200 ms of it have come without gaining 25 ms on the clock, or 400 ms after large gains. The packet that ends the hold dates the rest.

| tried | result |
|---|---|
| 100 ms, and no more checks after the first packet on air | A keyframe at the head of the backlog slowed the audio to real time for that long, and 42% of the mute got out. |
| The old limit of 200 ms on the age of held audio for listeners | They missed the first words. It is now 350 ms. |
| Holding every new track for a minute after an unmute | Not built: each failover in that minute would be 200 ms longer. |

**Cost.** A sender without exact reports whose track resumes at the unmute is first heard up to 200 ms later.

**Not covered.** A delay that stands, or drains at under 1.125 times real time, looks like a prompt sender. It is [a limit](a-delay-inside-a-sender-let-a-mute-out.md).

**Test.** `go test ./internal/relay -run SenderThatStallsAcross`.

**Role.** Relay.
