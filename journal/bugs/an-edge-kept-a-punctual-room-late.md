# An edge kept a room late although its parts came on time

**Found by** `TestAFeedKeepsUpWithStoresThatTakeLongerThanAPoll`, which failed 5 runs of 59 under the race detector on busy cores.

**Cause.** When the stores are slow, several polls wait for the same proposal, and end together. The first to take the lock decided whether the room was on time again,
by the time at which it had begun. If that was the latest poll, the room stayed late, and the earlier polls were discarded as overtaken.
The room then used up the allowance of polls for late rooms, and its parts reached viewers up to 170 ms later for about five seconds.

**Fix.** A poll that was overtaken still ends the lateness, if it found the same head in time. The test then passed 181 runs of 181, each with the same figure.

**Test.** `TestALateRoomIsOnTimeAgainInWhicheverOrderTwoReadsEnd`.

**Role.** Edge.
