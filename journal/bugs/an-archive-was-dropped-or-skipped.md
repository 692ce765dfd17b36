# Speech that a live relay had archived was dropped or skipped

**Found by** a second tester of the feed, in [the fix for a time with no mixer](a-time-with-no-mixer-was-lost.md).

**How it showed.** No relay's process stopped in any of these.

1. With no mixer, each of a room's relays was paused for 3 s in turn, or both were cut off from control. The recording lacked the first 14 to 27 s.
2. A trunk broke while the mixer caught up. The recording skipped 2 to 5 s that the mixer already held.
3. The relay with the only archive was silent as the mixer returned: for 1.5 s as the standby, or for 13 s as the only relay. The recording lacked all that it held.

**Cause.**

1. A relay dropped a room 2 s after it had lost its post, and a mixer asked only the relays that held one.
2. The trunk subscribed again from what had been delivered, up to 8 s ahead of the next part. The mixer took the start of that replay for the relay's word that it had nothing earlier.
3. A feed that was far behind waited only for its primary, and for 10 s at most.

**Fix.**

1. A relay that loses its post *shelves* the room: it closes the connections and keeps the archive. It reads the heads of such rooms once a second, and drops each when the feed has passed its last packet, or ended. A drain waits for that.
   A mixer that is about to skip time, or catches up by a replay, asks every relay of the cell once, and mixes from all that know the room.
   To leave the posts alone in the planner would not do: a relay that is down must lose its post, for the speakers' sake.
2. A mixer's subscription resumes from its last report of progress.
3. It waits for a silent standby too. While it hears neither relay, it waits for as long as control hears one, [also one that drains](a-draining-relay-is-not-waited-for.md).

**What is left.** The archive has since been [put on disk](an-archive-died-with-its-relay.md). The wait for a silent relay is bounded while another answers.

**Cost.** A relay keeps a room that has moved for a second or two longer, and reads its head. So a drain takes that much longer, and does not end while the mixers or the stores are out. A mixer that starts far behind, beside a dead relay, waits 4 s for it. A feed that is far behind holds for as long as its mixer is cut off from both relays.
A trunk that reconnects replays about a second more.

**Test.** In `e2e/archive_test.go`: `TestAnArchiveOutlivesPostsThatItsRelaysGetBack`, `TestAnArchiveIsFoundOnRelaysThatHoldNoPost`, `TestADrainOfARelayWaitsForItsArchive`, `TestATrunkThatBreaksInACatchUpLeavesNoGap` and `TestAFeedThatIsFarBehindWaitsForARelayThatControlHears`.
`TestAFeedThatIsFarBehindWaitsForASilentStandby` in the mixer.

**Role.** Mixer.
