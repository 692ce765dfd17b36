# A host's restream from before an upgrade outlasted a hand-over

**Found by** an independent test of recent fixes.

**How it showed.** A former host went on getting a private feed, by a restream that they had added under 0.6.0.

**Cause.** The room listed the host's restreams, and 0.6.0 keeps no such list. So doubt counted as the operator's.

**Fix.** It lists the operator's. One that is not listed goes at a hand-over, unless the room's answers show that the operator added it. A room forgets none of those.
At first only the last 64 events were consulted, so an operator's older restream ended too.

**Cost.** One more read for each hand-over. If the host has a restream, also one for each 1,000 answers that the host and the operator have had.

**Test.** `TestOfTheRestreamsFromAnOlderBuildOnlyTheHostsEndWithAHandOver` in control.

**Role.** Control.
