# Far relays were miscounted

**Found by** an independent test of the operator's tools.

**How it showed.** A far primary whose standby had died had no `EXPOSED` rooms. And with both relays at home dead, nothing paged if a far one was up.

**Cause.** The count left out the leaves, and the metric did not tell the regions apart.

**Fix.** Leaves count, unless their site has only one relay: the upgrade's runbook would wait for those for ever. The metric gives far relays a role of their own. Another label would have made the dashboard's and the chart's maxima wrong.

**Cost.** A query for `role="relay"` no longer counts far relays.

**Test.** `TestAFarRelaysRoomsAreExposedOnceTheyCouldHaveAStandby` and `TestTheMetricsCountFarRelaysApart` in control.

**Role.** Control.
