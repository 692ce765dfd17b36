# A relay's stop lost what was sent until its speakers noticed

**Found by** an independent test of the operator's tools, in a rotation of the secret.

**How it showed.** A whole track lacked 140 to 300 ms at each SIGTERM of a relay that was not drained.

**Cause.** The relay closed its ports at once. A speaker moves to the standby only after 300 to 450 ms of silence, and what they sent meanwhile reached no relay.

**Fix.** A loop that stops sends nothing more, but goes on logging what arrives. It ends once no media has come for 500 ms, or after 1 s. The relay hands that in when it is back.
It confirms no revocation meanwhile, so a cutoff bounds what is saved, as it does for a relay that is cut off.

To tell the speakers to move would need a new message, and the packets on their way would still be lost.

**Cost.** A relay with speakers on air takes up to 1 s longer to stop. Listeners and the feed still lack that moment, which only a drain avoids. Speakers over TCP are cut off at once, as before.

**Test.** `TestWhatIsSentToARelayAsItStopsIsKept` in e2e.

**Role.** Relay.
