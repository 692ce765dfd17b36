# A pause of the only relay left a gap in the recording

**Found by** a second tester of the feed.

**How it showed.** A cell's only relay was paused for 1.5 s. The recording lacked both speakers' audio for those 1.5 s, and their video for 1.9 to 2.4 s. With a standby it had no such gap.

**Cause.** The mixer [did not wait](a-mixer-with-no-relay-records-silence.md). And after a pause of over 500 ms, the relay discarded all that had waited in its sockets.

**Fix.** The relay takes that media in, dated by the kernel's arrival times, before it ticks again. Listeners get none of it: it is too late, and the relay may have missed a kick.
A tick also no longer covers what a late loop has left unread.

**Cost.** The feed holds for the pause. A socket keeps twice `net.core.rmem_max`, up to 32 MB; what overflows that is lost like any other packet. A relay that is behind with its reading delays the feed by as much.

**Test.** `TestAPauseOfTheOnlyRelayLeavesNoGap` and `TestALongPauseOfTheOnlyRelayLeavesNoGap` in e2e, and `TestWhatWaitedThroughAPauseGoesOnlyToTheFeed` in the relay.

**Role.** Relay.
