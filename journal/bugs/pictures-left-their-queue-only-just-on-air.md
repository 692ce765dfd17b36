# Pictures left their queue while they were only just on air

**The rule in force.** A packet whose upper bound is within a second of its interval's end, and whose own timestamps put it much earlier, waits up to 2 s for a report or a later packet.

**Found by** a traced run of [`stalls.yaml`, seed 3118](../runs/stalls-on-fresh-seeds.md), which broke `kept`: five pictures were only in the quarantine.

**Cause.** A link stalled for 3 s, its speaker turned to the standby after 0.4 s, and their video was muted just before the stall ended. The primary got its 0.4 s of pictures in one short burst, and took that for drained, since the speaker was prompt at the other relay.
By their arrival alone, the first five were from 0.1 to 0.4 s before the mute. So they left for the track, dated 2.6 s late, and the mixer quarantined them for being within its margin of the mute. The next two waited, and had exact dates 0.5 s later, since the speaker had come back.

A packet near its interval's end already waited like this in a room that has ended.

**Wrong guess.** We first had every such packet wait unless its bounds were narrow, as at a room's end. That held back a backlog which a move had dated exactly, and whose lower bounds were wide. `TestABacklogIsLoggedWithinHalfASecondOfItsSpeakersReturnToTheOtherRelay` failed on it.

**What is left.** If the speaker neither returns nor sends a report within those 2 s, the pictures leave as before.

**Test.** `TestPicturesThatAreOnlyJustOnAirWaitForTheirSpeakersReturn`, in which they were 2.6 s late.

**Role.** Relay.
