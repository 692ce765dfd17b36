# A pause of a cell's two relays left a gap in the recording

**Found by** a tester of [the fix for a pause of the only relay](a-pause-of-the-only-relay-leaves-a-gap.md).

**How it showed.** Both relays were paused for 5 s. The feed held, and yet 9 of 10 rooms lacked the pause, from 0.3 s into it.

**Cause.** The speakers had moved to the standby by then. It took in the RTP that had waited in its sockets, and discarded the RTCP. Its connections had had no media before, and so nothing to date that by.

**Fix.** It takes in the sender and receiver reports too, at their times of arrival. It still ignores NACKs, keyframe requests and transport feedback that are so old.

**What is left.** [A standby that wakes seconds after the primary](../packet-log.md) is not waited for,
and [a pause keeps only its first 10 s](../packet-log.md). The cause of that has not been traced.

**Cost.** None that was measured.

**Test.** `TestAPauseOfACellsTwoRelaysLeavesNoGap` in e2e.

**Role.** Relay.
