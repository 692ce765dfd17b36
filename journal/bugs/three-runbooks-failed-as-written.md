# Three instructions failed as written

**Found by** a tester of the operator's tools.

**How it showed.** Replacing a member by a node of the same name drained and removed the new node, while the old one stayed ready. The systemd example never formed a cell. Setting `HOST` in the Compose file stopped a cell that had run once.

**Cause.** A name means its latest run, and readiness checked only that the name was listed. Members are matched by their addresses as strings, which the disks remember.

**Fix.** A node that has lost its name is not ready, and says to whom. The runbook has steps of its own for that case. The example spells its addresses alike, and the Compose file says to choose the address before the first start.

**Cost.** None.

**Test.** e2e `TestANodeThatHasLostItsNameIsNotReady`. The two files in `deploy/` have still never been run.

**Role.** Operation.
