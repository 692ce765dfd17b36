# A relay that heard of several changes at once dropped the video between them

**Found by** the random shows, once their ledger was apart from the relays: 16 of 600 shows lost video.

**How it showed.** A relay missed an unmute and the `mute_video` that followed it, or an `unmute_video`, a mute and an unmute. Up to 4.3 s of on-air video were saved nowhere. Speech was not affected.

**Cause.** The relay rebuilds the intervals that it has missed from the seats' revocations and pauses. In the first case, the video's interval had ended and the audio's had not, so neither kind of record stood for it. In the second, the last pause was taken to have ended with the present return to the air, though it had ended in an earlier interval.

**Fix.** If the relay has not seen the first state of a time on air, the video is unverified from its start. A pause belongs to the present return only if the audio's interval has gone on.

**Weighed.** After any skipped version, all the time since the last proof of the seats could be unverified. That needs no records at all. But control writes concurrent changes together, so ordinary unmutes would put a further second of muted speech in the quarantine.

**Cost.** If an unmute is written together with a later change while the video is muted, 0.3 s of that video goes to the mixer as unverified.

**Test.** `TestNoLateNewsOrLostRoomLosesOrLeaksAFrame`, with the seeds 300053 and 300434.

**Role.** Relay.
