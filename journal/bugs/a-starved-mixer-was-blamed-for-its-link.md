# A starved mixer was blamed for its link, and lost its rooms to others on the same cores

**Found by** [runs of `storm.yaml`](../a-storm-of-takeovers.md#what-is-left) on a machine that was too full.

**How it showed.** Control moved nearly all of a live mixer's 2,000 rooms, and the takeovers filled the machine further. In a later run the stated reason was a narrow link, on a machine with no such link.

**Cause.** Mixers on the same cores were already no evidence against one that cuts late. But a mixer that lacks CPU also reads its trunks late and finishes its saves late, and for those two signals an emptier neighbour still counted as better.

**Fix.** While a mixer cuts its parts over 600 ms late, mixers on its cores are no evidence against it for those signals either. One on other cores still is.

**Cost.** A mixer that is both starved and on a narrow link keeps its rooms, if the only others share its cores.

**What is left.** A mixer that gets no core for 450 ms is still taken for dead, as a paused one must be.

**Test.** `TestAStarvedMixerLosesNoRoomsToOthersOnItsCores` in internal/control/health.

**Role.** Control.
