# Two stalls that did not recur

Each was seen once, and neither cause is known. Nothing was changed for them.

## Announcements stopped when a former leader returned

**Found by** [a run on two sites](../many-machines.md), where it lasted 4.2 s. That build still let any change of seats refuse a commit.

**The attempt.** In a cell of separate processes with one room, the leader was killed 15 times and paused 5 times, and brought back after its successor had served. The playlist then stood still for at most 0.54 to 0.61 s, of which a part takes 0.5.
That lacks the first run's 60 rooms, and its 80 ms between members, since this kernel has no `netem`. So it does not rule out a cause that needs those.

**The second attempt** had 60 rooms and the lab's own delays, and killed the leader six times in each run, for 8 s. With one member 80 ms away, announcements were up to 2.3 s apart, and 2.4 s with all three so far apart.
But the build of the first run, 8c348e0, had only 2.6 s with one member away. So these runs lack the trigger, and show no fix. That build did not yet reset a removed member's Raft streams, which would fit.

## A host got no picture of a far guest for 9 s

**Found by** the audit's drill `regions`, with seed 17165. Three runs at the time did not show it again.

**The attempt.** That drill and seed ran twice more. Of 219 unmutes and joins, the slowest showed a picture after 1.9 s, and every other check held.

**Role.** Tests.
