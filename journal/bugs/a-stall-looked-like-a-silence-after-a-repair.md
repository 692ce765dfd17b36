# The first packets of a return within a stall stayed in the quarantine

**Found by** [an independent test of the gate](../audits/the-gate-under-stalls-and-pauses.md#2-the-first-packets-of-a-return-within-a-stall-are-still-only-in-the-quarantine).

**How it showed.** With a stall of 2 s in every 4 s, one to five audio packets at a time were only in the quarantine. A traced run of 40 rooms had ten such breaches.

**A wrong guess.** The audit blamed the two checks that retire a guess. The packets did count as repairs for that reason, but the packet before them dated them well.

**Cause.** A repair's lower bound is the earlier of its own and the one that is counted forward from the packet before it. In a draining backlog its own is up to 30 s early, and the forward date was then forgotten.
Later packets could not raise the bound either. A repair is due at the pace of its predecessor, and the next packet at its arrival, so the stall between the two looked like a silence in which the timestamps had stood still.

**Fix.** A repair keeps its forward date. Across a silence, its lower bound rises to the earlier of that date and the one that is counted back from the next packet. That is the rule by which a gap was already filled.

| weighed | why not |
|---|---|
| Measure the silence by the next packet's narrowed upper bound | The predecessor's arrival may itself be late by a stall, which would hide a real silence of that length. |

**What is left.** If the timestamps did stand still, as a browser's do, the forward date is early by that time, and the packets may as well be the last of the visit before.

**Cost.** Eight bytes for each remembered side of a gap.

**On real processes** `kept` then held with 30 rooms and with 20. The lab's lag made both runs invalid.

**Test.** `TestTheFirstPacketsOfAReturnWithinAStallAreInTheirTrack`. Without the fix it lacks 5 to 29 frames in each of its six cases.

**Role.** Relay.
