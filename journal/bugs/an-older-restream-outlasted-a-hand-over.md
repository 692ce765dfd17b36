# A host's restream from before an upgrade outlasted a hand-over

**Found by** an independent test of recent fixes.

**How it showed.** A former host went on getting a private feed, by a restream that they had added under 0.6.0.

**Cause.** The room listed the host's restreams, and 0.6.0 keeps no such list. So doubt counted as the operator's.

**Fix.** It lists the operator's. One that is not listed goes at a hand-over, unless its event is among the last 64 and names the operator.

**Cost.** An operator's restream from before the upgrade can end at a hand-over. That has an event, and it can be added again. A leak could not be undone.

**Test.** `TestARestreamFromAnOlderBuildEndsWithAHandOver`.
