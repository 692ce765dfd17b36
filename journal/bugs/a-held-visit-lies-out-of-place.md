# Speech that is held up as its speaker changes relay lies out of place in their track

**Found by** [a whole run of CI](two-misplacements-on-a-host-that-stole.md), and then by each of three drills under [imitated steal](../lateness-under-steal.md).

**How it showed.** Mostly one packet lay 0.4 to 2.6 s late in a track, with its neighbours in place. Under the heaviest load, runs of speech also lay up to 2.3 s early.

**Cause.** A speaker whose packets are held up visits the standby. No sender report dates so brief a visit, so its packets are dated by their arrival.
That was a guess, since the drills' records show no moves. In virtual time, a visit within a stall of 1.5 s gives the very symptom:

| the visit | packets out of place | furthest |
|---|---|---|
| 20 ms, 0.1 s into the stall | 1 | 1.37 s |
| 20 ms, 0.4 s into the stall | 1 | 1.07 s |
| 60 ms, 0.1 s into the stall | 3 | 1.33 s |
| 300 ms, 0.1 s into the stall | 81, and 66 if it is not the first visit | 1.10 s |

**Not fixed.** The first attempt stopped a lone packet from waiting in the track for the other relay's sound. That was a cause too, but not this one.
The visit could take its date from the break in the other relay's sound. That was not tried. The speech that lay early was not traced.

**Test.** `TestABriefVisitWithinAStallLiesInItsPlace` in internal/relay, which is expected to fail. The drills of CI accept the symptom only up to the steal that they measure around it, and never over 5 s.

**Role.** Relay.
