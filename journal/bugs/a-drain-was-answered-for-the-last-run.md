# A drain was answered for the last run

**Found by** the audit, and an independent check of clients' histories.

**How it showed.** A mixer was restarted and drained at once. The one request got 202, and the new process ran on. By reading, a late copy of a drain also stopped a run after a second drain and restart.

**Cause.** A request marked only the run that was listed when it came. A record remembered one key, and none of a drain for a run that was marked already.

**Fix.** The request waits up to 3 s, and marks a run that registers meanwhile, unless the first has confirmed. It waits so too if the listed run had confirmed an earlier drain and has gone. A record keeps its last 17 keys, each with its run and whether that confirmed, so a copy gets the first answer.
A process that took longer was still missed. So the request also asks at the node's address for the random id of the process there, and records it. That process alone takes the drain over when it registers, however late.

**Options.** A process that neither answers nor registers, as when it is paused, gets 202 with `confirmed: false`. [It cannot be told from a dead node](a-drain-missed-a-starting-node.md#what-cannot-be-had), whose next run must not inherit the drain. An error in place of 202 would break the callers that ask again on it.

**Cost.** The drain of a silent or stopped node is answered after 3 s, in place of 1 s or at once. Each drain makes one more request, which takes 500 ms if the node is silent. A record grows by up to 1 KB.

**Test.** `TestOneDrainReachesAProcessThatRegistersJustAfterIt` and `TestACopyOfADrainStopsNoRunAfterFurtherDrainsAndRestarts` in internal/control, and `TestOneDrainReachesAProcessThatRegistersLongAfterIt` in e2e.

**Role.** Control.
