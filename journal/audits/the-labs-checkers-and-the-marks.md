# The lab's changed checkers, and the marks of known bugs

An independent check read each change to the lab's and the simulation's checkers since e6d77022, and each changed mark of a known bug. It asked whether each is as strict as before. It found no defect.

| change | verdict |
|---|---|
| A silent speaker with muted video has until their next words to be back | Weaker only where no server could pass. A sweep now shows that one lost word, at any time before the next stall, breaks the clause, and that a speaker who is seen or talks gets no more than 3 s. |
| An unanswered mute is judged from its latest possible cutoff | It excuses about 0.3 s more of one track, and only for a mute whose answer never came. The feed's and the listeners' clauses are unchanged. The new test plants both sides of the boundary. |
| `rooms_kept` | Every path keeps its percentage and its least count of frames. |
| The simulation's `kept` | Stricter: the last 1.5 s before a revocation were excused, and must now be in the quarantine at least. |
| The clauses for the edges of on-air intervals and for the quarantine | Stricter. The older clauses keep their frames, and planted cases show that the quarantine pays none of them. They were read before they landed, and not run. |
| Marks that became figures with a bound | Each bound is the old one or a tighter one. Three marks now also fail if their bug does not show. They were read, and not run. |

## What stays loose

- A comeback that a silence leaves unjudged still counts as checked in the report.
- A relay's death excuses each frame of an edge that reached that relay in the 30 s before. Most get their verdict far sooner, so a run with a death would miss a loss there.
- The bound on the quarantine is excused for 30 s before any node's fault, so only runs without faults test it well.
- A browser's delay that is over its bound skips the test if the run was invalid, unless a median is over 2 s. It used to pass.

**Test.** `TestNoSilenceExcusesASpeakerWhoIsNotBack` in internal/lab/check.
