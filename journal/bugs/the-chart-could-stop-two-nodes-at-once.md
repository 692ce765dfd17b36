# An upgrade of the chart could stop two stores or control nodes at once

**Found by** an independent test of the alerts and the chart.

**How it showed.** Only by reading: with `podManagementPolicy: Parallel`, a rolling update ignores a pod that is already down, and `minReadySeconds`. All five roles rolled together.

**Cause.** The chart left the order to five controllers that know nothing of each other.

**Fix.** Its StatefulSets update on delete, and the manual gives the order. `OrderedReady` cannot start a cell, as no control node is ready alone, and cannot be set on an existing StatefulSet.

**Cost.** An upgrade takes the operator a command for each relay, store and control node.

**Test.** `TestTheChartsCellScalesDrainsAndFollowsItsPods` checks the rendered strategy. It was not run against Kubernetes.

**Role.** Operation.
