# A standby vouched for speech that only the primary had

**Found by** a tester of [the wait for relays](a-mixer-with-no-relay-records-silence.md), and by its author.

**How it showed.** The primary was cut off from the room's mixer and its standby, and the feed held.

1. The host ended the room 4 s later. The recording had nobody in those 4 s.
2. With one speaker on the standby, that vouched for all, so the feed would go on without the others.
3. After a cut of 30 s, the feed held for 10 s more.

**Cause.**

1. The standby shelved the room, had no link any more, and went back to its ticks.
2. It took the first speaker to arrive for a sign that the primary had died.
3. The standby's link has a gap after so long a cut, so it vouches for nothing more. The mixer left it only once the primary was current, and the primary's replay waited for the feed.

**Fix.**

1. A standby whose link is behind when it shelves the room stays where it stood. No standby is promoted after an end, so the mixer waits for it only while the primary is alive.
2. It vouches by its link until all who are on air listen at it.
3. The mixer also leaves the detour when the primary has delivered more than that has.

**Cost.** After a primary's death, a room with an encoder, or with a speaker who sends nothing, waits for control to promote the standby: about 0.9 s, where it waited 0.3 to 0.6.
If the primary dies in such a cut after the end, the recording ends up to 10 s later.

**Test.** `TestAStandbyVouchesOnlyForWhatItHasOfThePrimary` and `TestAStandbyVouchesForAnEndOnlyIfItHadThatOfThePrimary` in the relay, and
`TestTheDetourEndsWhenThePrimaryIsAheadOfIt` and `TestAnEndedRoomWaitsForItsPrimaryOnlyWhileThatIsAlive` in the mixer.

## What is left

The primary [now vouches too](a-standby-in-use-was-not-waited-for.md). But a failover ends either wait: a relay that is paused looks as a dead one does, and one that is degraded may stay so, while the feed must go on within 3 s.
What only that relay had is then left out. It is [a known issue](../packet-log.md).

**Role.** Relay.
