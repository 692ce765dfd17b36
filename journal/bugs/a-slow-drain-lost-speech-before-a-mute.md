# Speech before a mute was lost if its link drained slowly

**Found by** an independent test of stalls. A link stalled for 12 s, its guest was muted after 9 s, and it then drained at 1.5 times the guest's rate. Up to 5 s of speech from before the mute were saved nowhere.

**Cause.** The relay took a backlog for drained once it had gained nothing for 250 ms, and a slow drain shows its gains further apart than that. Each packet was therefore logged at the first moment at which its upper bound fell before the mute, although it was seconds older. Mixers and stores want 300 ms before a revocation, and dropped it.

**Fix.** A track has drained only once its newest packet has come promptly by its own bounds. If no round trip shows that either way, the track must have gained nothing for 2 s.

**Cost.** Late speech stays in the relay's memory until its link has caught up, for at most 30 s. After that it is logged with the bounds that it has, and what mixers then cannot verify goes to the quarantine.

**Test.** `go test ./internal/relay -run HoweverSlowlyItsLinkDrains`, and `TestABacklogThatAMuteOvertakesGoesToItsTrackAtItsOwnTime` in package onair.

## A speaker who leaves in the drain

That fix passed in virtual time, and the test on real processes still lost 4.3 s. Its guests moved to the other relay during the stall, so no packet followed the backlog on its own connection, and 2 s of silence counted as drained. The reports that the relay asks for were still in the slow link, and each dated the backlog a little earlier.
The relay now also waits until the upper bound has not fallen for 2 s. `TestSpeechThatASpeakerLeavesBehindInASlowDrainIsLoggedAtItsOwnTime` had the speech 4.65 s late without that.

The first 0.4 s still left too early, because the first answer to the relay's requests took 8 s through the queue. Waiting while the sender is heard and no round trip ends did not help, since a speaker sends almost nothing on a connection that they have left.
So a track that stops in the middle of a slow drain now waits for the next round trip. The test on real processes then had all of 18,045 frames in their tracks, and none misplaced.

**Role.** Relay.
