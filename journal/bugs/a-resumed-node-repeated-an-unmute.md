# A resumed control node repeated an old unmute

**Found by** a tester of control.

**How it showed.** A control node was paused with an unmute in its queue. The client had it made at the next node, and 62 s later the host
muted the guest. When the node resumed, the guest was back on air, in up to 38 of 40 rooms.

**Cause.** Answers were forgotten after a minute. A request's deadline was known only from its context, whose timer ran after the batcher
did, and was not looked at again after the read.

**Fix.** No clock forgets an answer. A room keeps them until a minute after its end, so a copy finds its twin however late it comes. Memory
that is bounded cannot hold every key of a room that never ends, so a room keeps the last 4,096 to 8,192 of each side: the host with the
operator, the guests, and the viewers with the askers. Nobody pushes out the answers of someone more trusted. Apart from that, the batcher
drops a request whose deadline has passed by the clock, after its read; a later pause is safe, since the write compares what was read. A
repeat now takes a request that is held outside any node's sight while its own side makes 4,096 more changes in that room, which the budgets
stretch over minutes at the least. That was [closed later](a-very-late-copy-happened-again.md).

**Cost.** The ledger holds about 150 bytes for each change of a live room, and at most about 37,000 keys for a room (calculated). The
archivist moves fewer rooms at a time if they have many.

**Test.** `TestAResumedNodeDoesNotRepeatAnUnmute` in e2e. `TestACopyOfARequestChangesNothingHoweverLateItComes`,
`TestARequestThatWasAbandonedDuringTheReadIsNotWritten` and `TestAChangeIsDroppedAtItsDeadlineThoughItsTimerIsLate`.

**Role.** Control.
