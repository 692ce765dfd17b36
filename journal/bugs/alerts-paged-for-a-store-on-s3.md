# On S3 a store's death paged "Feeds hold", and a dead webhook receiver paged nobody

**Found by** an independent test of the operator's tools, with a real Prometheus.

**How it showed.** With one of two stores down, `KitelineFeedsLackARole` paged after 30 s, while the feeds went on. No rule covered a receiver that accepts nothing, although rooms are rate-limited once their events pile up.

**Cause.** The rule wanted two stores, and no metric said that a cell saves to S3.

**Fix.** Control nodes export `kiteline_control_on_s3`, and the rule leaves such a cell's stores to the ticket `KitelineNodeIsDown`. `KitelineWebhookFails` pages when posts have failed and none has been accepted in 10 minutes, which is twice the longest pause that a receiver can ask for. The counters of posts are exported from 0, so that their first increase counts. A receiver that refuses only one room's events, while it accepts others', raises no alert.

**Cost.** Three more series on each control node.

**Test.** Three cases in e2e/testdata/outages.yml, which `TestEveryOutageThatStopsTheFeedsPagesForItsOwnCell` runs.

**Role.** Operation.
