# A room that was moved just before an outage lost its pictures

**Found by** a tester of the feed.

**How it showed.** The new mixer's claim went unanswered for 30 s, and the recording lacked 20 s of a camera of 2.5 Mbit/s. If only the old mixer heard of the move, nobody recorded the outage.

**Cause.** A track's inbox held 6,144 packets however far behind the feed was. And a mixer dropped a room as soon as it heard that another was to have it.

**Fix.** An inbox may hold 6,144 more packets for each 8 s that the feed is behind, up to the length of a backlog. The old mixer goes on cutting, into its spool, until the head shows that the new one has claimed the room. It commits nothing meanwhile, since that would make the claim fail.

**Cost.** A track of a feed that is 40 s behind may take six times the memory. At a move both mixers are subscribed for up to 250 ms longer. Not measured.

**Test.** `TestAMoveJustBeforeAnOutageKeepsAFastCamera` in the mixer, and `TestAMixerThatHandsARoomOverRecordsUntilItIsClaimed` in the publisher.

**Role.** Mixer.
