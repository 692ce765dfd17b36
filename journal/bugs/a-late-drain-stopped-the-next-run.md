# A late copy of a drain stopped the node's next run

**Found by** the audit's drill `cells-chaos`.

**How it showed.** A mixer was drained and restarted, and then drained again by itself and stayed down. Nothing was lost.

**Cause.** A drain marked the node's latest run, whatever its idempotency key. By the times in the logs, one try had waited for 4 s in a paused control node while another was answered.

**Fix.** The node's record keeps the key of its latest drain from one run to the next. A copy gets 202 with the run that it marked, and changes nothing.
A copy that outlives a second drain and restart of that node [is now recognised too](a-drain-was-answered-for-the-last-run.md).

**Test.** `TestALateCopyOfADrainLeavesTheNextRunAlone`.

**Role.** Control.
