# A pause of the only relay leaves a gap in the recording

**Found by** a second tester of the feed.

**How it showed.** A cell's only relay was paused for 1.5 s. The recording lacked both speakers' audio for those 1.5 s, and their video for 1.9 to 2.4 s. With a standby it had no such gap.

**Cause.** It has not been traced. Most likely the mixer, which keeps the feed live, has cut those parts by the time that the relay forwards what had waited for it.

**Fix.** None has been tried. It is [a known issue](../../docs/known-issues.md#what-is-said-while-a-rooms-only-relay-is-paused-is-not-recorded).

**Test.** `TestAPauseOfTheOnlyRelayLeavesNoGap` in e2e, which is expected to fail.
