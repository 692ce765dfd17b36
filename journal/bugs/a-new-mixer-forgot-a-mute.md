# A new mixer dropped late speech from before the room's last 11 revocations

**Found by** an independent check with stalled links.

**How it showed.** A guest's link stalled for 16 s, and the guest was muted after 7 s. Another guest was muted 11 times or more, and the room changed its mixer. All 5.5 s that were judged before the mute were saved nowhere.

**Cause.** The seats keep 11 revocations that the feed has passed, and a new mixer knew only those. It took a stream with no known interval for off air, and its offset passed the packets, so no relay handed them in.

**Fix.** A mixer notes which part of the air log it may lack, and [reads the log from the ledger](../quarantine.md#a-mixer-may-not-know-the-whole-log) before it keeps a packet from there out of its track.
That also covers video pauses that the seats have forgotten, and what the mixer itself forgets after a minute. The same run now loses none of 16,542 frames.

**Tests.** `TestAVerdictDoesNotDependOnHowManyRevocationsTheSeatsStillList` and `TestAKeeperRecallsAnIntervalThatItHasForgottenItself`.

**Role.** Mixer.
