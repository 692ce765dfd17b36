# A live member could not be replaced under its name

**Found by** an independent test of the operator's tools.

**How it showed.** The runbook starts the new control node under the old one's name, and stops the old one after `node replace`. The new node exited, since its name was taken.

**Cause.** A regression of [the check of names](a-namesake-displaced-a-store.md), which refused every namesake of a running control node.

**Fix.** A control node that is no member may take the name of a member. Members go by their addresses, so the old one votes until it is replaced. Any other two control nodes of one name are still refused.

**Options.** A runbook that stops the old node first would leave two voters meanwhile, and break scripts that follow the present one.

**Cost.** A node for the API only that is given a member's name by mistake takes its record.

**Test.** `TestOnlyItsSuccessorMayTakeTheNameOfARunningMember` in internal/node.

**Role.** Operation.
