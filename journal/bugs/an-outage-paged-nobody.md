# An outage paged nobody

**Found by** an independent test of the alerts and the chart.

**How it showed.** With both mixers down, a feed stood still for 130 s and no page was pending. With all control nodes down, none fired in 100 s. By reading, one cell's leader hid another's outage.

**Cause.** Each rule needed a figure from the very nodes that were down: a quantile of no announcements is NaN, and only members say whether they lead. No rule kept the job.

**Fix.** Every rule keeps the job. Every node says for how long it has known of no leader, which covers an operator's own etcd. Three new pages: a role has too few nodes, no control node answers, and a mixer's feeds are held.
`absent()` was not used, since it cannot name a cell. The rule takes a job for a cell if it exported `kiteline_control_rooms` in the last day.
A second independent test found two more silent outages. Disposable edges are forgotten, and so never stay `down`: the rule now takes any role that the cell had in the last day. And edges that reach no store are `up`: they now count their own failures.

**Cost.** Two gauges and a counter. The page for a cell with no node at all stops after a day.

**Test.** `TestEveryOutageThatStopsTheFeedsPagesForItsOwnCell`.

**Role.** Operation.
