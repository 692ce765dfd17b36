# A return within a stall was taken for prompt, and its video stayed in the quarantine

**Found by** `stalls.yaml` and `tunnels.yaml`, in their first runs with [two witnesses](../two-witnesses.md).

**How it showed.** `kept` broke on 8 of 11 seeds of the first and on all 5 of the second, by this bug and [another](a-returns-first-packet-counted-as-a-repair.md). Up to 3 s of video were only in the quarantine.

**Cause.** A track's lag became known, as zero, once its pace was even and its bounds had converged. A first visit to a standby within a stall shows neither. But reports then made the bounds converge, and the silence passed for an even pace.
So the first frame of the next stalled visit counted as prompt. No upper bound could fall below its arrival, and a mute within the stall left the whole visit unverified.

**Fix.** A pace counts only if it was measured since the last silence. A steady second counts only if its last frame was on time too.

**What failed.** The first form lacked that second rule, and `tunnels.yaml` still failed on 5 seeds of 5. One backlog had gained what the next stall lost, so the time between their first frames was steady. Our test had two stalls of different lengths.
Another form set the lag to the frame's lateness by its own bounds. We did not take it, since an exact report that is ahead lowers those bounds, and no report may move the lag.

**Runs.** With both fixes, and the first form of the other's, `tunnels.yaml` passed on seeds 7202, 7206 and 7209, and `stalls.yaml` on 7109. Three of those had failed before. The host stole at most 18 to 35% of a server's cores.
With the other's final form, four more runs met a host that stole 63 to 74%. `tunnels.yaml` failed many promises on 7210 and 7211, where the lab itself lagged 0.3 and 0.5 s. `stalls.yaml` failed on 7118, and was invalid on 7119.
They had four breaches of `kept`, each of one to four audio packets that were only in the quarantine, and none of video. Those were not traced.
The final build passed `tunnels.yaml` on 7212 and 7213, and `stalls.yaml` on 7120 and 7121, with 16 to 24% stolen.

**Cost.** After a silence, a lag that is not yet known stays unknown for one or two seconds more.

**Test.** `TestTheFirstFrameOfAStalledReturnIsNotTakenToHaveMetNoQueue` and `TestASecondVisitWithinAStallIsNotTakenForPrompt`.

**Role.** Relay.
