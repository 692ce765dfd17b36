# The removal of a member showed another cell's members

**Found by** a tester of the clients and the runbooks.

**How it showed.** `kiteline node remove` of another cell's control node printed three healthy members, where that cell was left with two.

**Cause.** The removal went to the cell that had the node. The list that follows it was asked of the cell that the command spoke to.

**Fix.** The answer names the cell, and the command waits for that one's members.

**Cost.** A new field in the answer.

**Test.** e2e `TestTheRemovalOfAnotherCellsMemberShowsThatCellsMembers`.

**Role.** Control.
