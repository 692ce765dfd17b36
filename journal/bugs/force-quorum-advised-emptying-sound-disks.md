# `force-quorum` advised emptying three sound disks

**Found by** a tester of the operator's tools.

**How it showed.** All control nodes were restarted at other addresses than their disks list. The command said that no member had a usable log, and to empty their folders.

**Cause.** It looked only at the listed addresses, all of which were silent, and not at the nodes that had answered.

**Fix.** It names the nodes that have the log, and says to start them at their old addresses. Where no log answers at all, it says to move the folders aside.

**Cost.** None.

**Test.** `TestForceQuorumNeverAdvisesDiscardingASoundLog`.

**Role.** Ledger.
