# A mixer grows for as long as a full disk holds its feeds

**Found by** an independent test at the limits.

**How it showed.** While the stores refused media and the mixer could not spool, it took 27 to 35 MB more for each standard room every minute. No speech was lost.

**Cause.** A room stops cutting when its window of parts is full, but stays subscribed to live packets, and only a cut lets go of them.

**Fix.** A room that is over 47 s behind already stopped relying on what it held: at its next news it replaced its live subscriptions by a replay, which a relay sends only 8 s ahead of the room's next part.
But a held room gets no news. Each round now looks for such rooms, so the replay is asked for at 47 s, and not when the hold ends.

We did not simply close the subscriptions, since they also tell the relays how far the commits have got. Nor did we stop earlier than 47 s: up to then the mixer's copy gives the feed even where the relays' disks are full too.

**Runs.** Six standard rooms of six shared one disk, which was filled and then freed. These are the mixer's further resident megabytes for each room.
`kept` and `saved` held in all three runs, after holds of 150, 150 and 240 s, and the feeds missed no frame. The new build also [touches its heap](../mixer-headroom.md) up to the collector's goal, so it gets to each size sooner.

| held for, s | 30 | 60 | 90 | 120 | 150 | 180 | 210 |
|---|---|---|---|---|---|---|---|
| before | 12 | 24 | 36 | 53 | 74 | | |
| after | 14 | 27 | 63 | 79 | 84 | | |
| after, in a longer hold | 15 | 28 | 53 | 85 | 86 | 86 | 86 |

So the bound is 86 MB a room, and far above the 15 MB of an outage with a working spool. The test that found the bug looks only at the first 150 s, and by these figures would still fail.
A lower bound needs the room to drop the packets that it holds, which we did not try.

**Cost.** If the relays have to drop packets in a longer hold, the mixer no longer has a copy of those for the speakers' tracks.

**Left.** A room is not covered while it composes refused parts again, since it must then keep their input. If its window fills before it has composed them all, it still grows as before. That takes a spool that has filled within 7 s, and then a kick or a mute.

**Test.** `TestARoomWhoseFeedIsHeldLeavesItsPacketsWithTheRelays`. It replaces a test that fed packets to a room by hand, and so could not see a subscription end. It also measures the heap through ten minutes of speech.

**Role.** Mixer.
