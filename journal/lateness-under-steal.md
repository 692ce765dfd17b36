# What may a test accept when the host steals its cores?

**The rule.** No limit changes. A miss counts as [a known bug](../docs/known-issues.md#a-host-that-steals-over-a-quarter-of-the-cpu-makes-media-late-by-as-much-as-it-takes) only if it is lateness, and only by as much as the host is measured to have taken just then.
Only seconds count in which the host took over a quarter of the test's cores, which is the slack that servers must leave. A loss, a leak or a wrong answer fails a test whatever the steal, but for [speech that lies out of place](bugs/a-held-visit-lies-out-of-place.md), which is a known bug of its own. [An independent check](audits/the-tests-under-steal.md) has the bounds and the weak points.

## The problem

Three whole runs of CI failed while the host took 54 to 72% of its cores. The timed tests run for 50 minutes, so some of them meet such a spell in most runs.
The lab's verdict already had a rule for steal. Tests that are written by hand, and the audit's drills, had none.

## Imitating it

`go run ./scripts/e2e -steal 0.7` takes that share of a timed test's cores for 4 s, after calms of up to 12 s. It uses the lab's real-time hog, and shows the test a `/proc/stat` in which that time is steal.

| imitation, on two cores | hand-written runs | failed |
|---|---|---|
| 60 or 70%, each core apart, in holdups of up to 40 ms | 25 | 0 |
| 70%, all cores together, in holdups of up to 90 ms | see [the soak](runs/soak.md#under-steal) | |

Our first imitation was too kind. A guest's scheduler moves a thread away from a real-time hog, and cannot move it from a core that the host has taken. So the holdups now take all cores together.

## What no server can mend

**A stock player falls behind.** Chromium's clock for media runs slowly while it lacks CPU, and hls.js with its defaults never plays faster to make that up. It was up to 5.1 s behind, with no hold of over 0.4 s, so it had the parts that it needed.
`TestAStockPlayerStaysUnderFourSecondsBehindThoughItsHostSteals` shows it. In four runs that we read, the playlist was at most 1.05 s behind, and the player 4.3 to 4.6 s.

**A browser makes less sound.** The same slow clock had one send up to 3.4 s less speech than the time that passed, as counted at its link.

**Speech that a starved sender holds back is late.** The audit's own speakers sent up to 3 s late. The mix must leave that out, and it is then in the speaker's track.

## What we failed to mend

**Speech lies out of place in a track.** This failed a drill in CI, and each of three drills under the imitation. [The earlier fix](bugs/two-misplacements-on-a-host-that-stole.md) did not remove it.
In the lighter runs it was a lone packet, or a run of up to a second, that lay 0.4 to 1.3 s late with its neighbours in place. Most were sent or heard about that late. Under the heaviest load, runs also lay up to 2.3 s early.
We think that these packets begin a visit to the other relay. A relay dates such a packet by its arrival, since a browser's timestamps stand still on the connection that it does not use. The records do not show moves, but [such a visit gives the same symptom](bugs/a-held-visit-lies-out-of-place.md) in virtual time.

## The options

| option | verdict |
|---|---|
| Run a test again, or skip it, after steal | It would hide whatever else went wrong in that run. |
| Accept any failure of a test that met steal | The same. |
| Raise the limits | Every run on a quiet host would be judged more loosely. |
| **Accept lateness up to the time that was stolen** | Kept. On a quiet host that time is zero, so each test is as strict as it was. |

The time is that of the worst hit core, from 5 s before the measured span, as in the lab's verdict.
At first every stolen moment of such a second counted, without a bound. An independent check showed that 30% for 20 s then let a player be 10 s behind. So a second now counts (share - 0.25) / 0.75, which is 0.6 s at 70%, and the sum is at most 8 s.
A drill's findings are each held against the steal around their own moment. A hole in its feed counts as lateness only if the speaker's track fills it.
