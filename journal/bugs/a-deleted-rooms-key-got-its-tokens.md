# A deleted room's key got 201 while the first control node kept restarting

**Found by** the audit and a tester of control.

**How it showed.** The first control node was restarted every 20 s. A minute after a room's end and the deletion of its recording, its key
got 201 and a host's token.

**Cause.** The key was spent only once the room was retired, and the 30 s until then were counted in one node's memory.

**Fix.** The key is `key_reused` as soon as the recording is deleted, or the room has ended and was opened over a minute ago. The time of
the end is written with it, and the planner counts from that.

**Cost.** Format 3: one more field in the seats. The batcher reads each room's head.

**Test.** `TestRestartsDoNotKeepAnEndedRoom` in e2e. `TestAnEndedRoomsKeyIsSpentThoughNobodyRetiresIt` and
`TestRestartsOfThePlannerDoNotDelayARetirement`.

**Role.** Control.
