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

**Still open.** The first attempt stopped a lone packet from waiting in the track for the other relay's sound. That was a cause too, but not this one.

**The second attempt** placed the visit as its track is downloaded, which changes no verdict and nothing that is stored. It worked for senders that have one series of audio timestamps for both relays, such as our Go speaker and the audit's, and did nothing for a browser.
[The known issues](../../docs/known-issues.md#speech-that-is-held-up-as-its-speaker-changes-relay-can-lie-out-of-place-in-their-track) say what the present build does. [The change](../placing-a-visit.patch) is not in it, since it has had neither a whole run of CI nor an independent test.

| evidence for the visit's place | verdict |
|---|---|
| Its neighbours by sequence number | A wrong guess. Each connection has its own numbers, and the primary's have no gap. |
| The break in the dates of the primary's sound | It misleads for a browser, whose timestamps stand still during the visit. Visits that began 0.1, 0.4 and 0.7 s into the stall all left the same two breaks, at 0.02 and 0.82 s. |
| The keyframe that follows a return | Not tried. Keyframes have other causes, and a speaker may have no camera. |
| The timestamp at which the visit ends, if the other flow resumes at exactly that | Built. The visit moves back to just before that packet. It may have 250 packets, or 50 if the track lacks the packet before it, since the later flow may itself be dated early. |

These figures are packets that lay over 300 ms from their place in the downloaded file, in virtual time. Each kind of sender played 20 random shows of about 47 s. A show had eight visits of up to 1 s, most of them after the start of a stall of up to 4 s.

| sender | packets | without the change | with it |
|---|---|---|---|
| one series of timestamps, and no sender reports | 46,395 | 2,449 | 40 |
| one series, and reports like Pion's | 47,070 | 1,778 | 131 |
| a browser that does not date its packets | 46,846 | 5,667 | 5,667 |

No show got worse, and each file had each saved packet once. What was left in five shows of the first two kinds, up to 1.6 s late, was not traced. The visit's pictures are not moved.

The drill `handin-pause` ran three times with the change under 70% of imitated steal, and not without it. In one run the rule moved three stretches, of which one was a lone packet that lay 1.6 s late. That run still had speech 0.47 s out of step, which was not traced.
In the other two the rule moved nothing, and `in_step` held. So the change would not let the drills drop their allowance. The speech that lay early was not traced either.

**Test.** `TestABriefVisitWithinAStallLiesInItsPlace` in internal/relay, which is expected to fail. The drills of CI accept the symptom only up to the steal that they measure around it, and never over 5 s.

**Role.** Relay.
