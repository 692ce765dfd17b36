# A relay that had stood still dated muted speech before the mute

**Found by** the random shows whose ledger is apart from the relays, in one of 3,000. It has been seen only in virtual time.

**How it showed.** A browser sent to the standby while the primary was paused. It was muted, went on sending, and returned to the primary within the pause. Its track got the first second after that return.

**Cause.** A browser's audio timestamps stand still while it sends to the other relay, so its next packets look like a stalled link's. The primary had missed the mute, and forwarded them. It marked them as possibly fresh, so that the mixer would date them by the next packet that is in no doubt. But that mark lasted for one second, in which a round trip usually settles the matter, and a paused relay makes no round trips. The next packet was then as misdated as the others, and the mixer took the date for proof that they preceded the mute.

**Fix.** While a relay may have missed a revocation, it marks all audio that is over 500 ms late. A prompt packet, or the copy that the relay dates later, then decides its age. A smaller slip cannot carry a packet from after a revocation's cutoff to before its position.

**Weighed.** The mixer could go by arrivals alone, as a store does. But a replay gives all of a stream's packets the arrival of its last. The relay could withhold late packets instead, but speakers on slow links would then be unheard whenever the ledger is down.

**Cost.** In an outage of the ledger, audio that stays over 500 ms late is in its speaker's track, and not in the feed that is mixed afterwards. If a speaker leaves a backlog behind at a relay that has missed their mute, and sends it no report, its last seconds are now in the quarantine. That was already so at a relay that had heard of the mute.

**Test.** `TestARelayThatHasStoodStillDatesNoMutedSpeechBeforeTheMute`, which had 50 muted frames in the track, and `TestABacklogThatARelayForwardsWhileItIsCutOffReachesItsTrack`.

**Role.** Relay.
