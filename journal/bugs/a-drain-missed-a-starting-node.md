# A drain missed a node that was starting

Since format 6 [a drain names a run](../a-drain-names-a-run.md), in place of the fix below.

**Found by** the audit, in `cells-chaos`.

**How it showed.** A mixer was killed and started again. Its drain was acknowledged before the new process had registered. That process was then given rooms, and never exited.

**Cause.** A drain is written in the record of the last run that registered, and a new run began with a clean record.

**Fix.** The record has the time of the drain, and a process takes over a drain that was asked for in its own lifetime. One that starts later does not, as the runbooks need.
At first that lifetime began when Go had initialized its packages, and a second tester of control lost a drain in the 30 ms before, or in a pause then. On Linux it now begins at the fork, by the kernel's record, to within 10 ms.
A script that waited for a drain, and then became the node by `exec`, would inherit it. So a process that has run other programs still counts from the initialization. A launcher that runs none counts as the node, which was a known issue.

**Cost.** A new field in a node's record. A repeated drain is written again.

**Test.** e2e `TestADrainReachesAProcessThatIsStarting`, `TestADrainReachesAProcessThatIsPausedAtItsStart` and `TestANodeDoesNotInheritADrainFromItsScript`.

## What cannot be had

A process that is paused just after its `exec` must obey a drain, and one that waits just before it must not. Neither has run any of our code, so only the kernel could tell them apart.
We stopped one process for 3 s before its `exec` and one after, and compared their `stat`, `status`, `sched`, `schedstat` and `io` in `/proc`. The start is the fork's in both, and they differ only in counts of faults and CPU time, and in load averages that fade within a second.
The times of the files there are those of their first lookup. Control sees the same in both cases too: an old record, and no port.

So one of the two must be wrong, and we keep the one that a fault cannot bring about. Refusing to drain a node that does not answer would end the doubt, but a paused node could then not be drained.

**Role.** Control.
