# A removal said that there was no such cell

**Found by** `TestACellIsAddedDrainedRecoveredAndRemovedWhileTheOthersRun`, on an overloaded machine.

**How it showed.** `kiteline cell remove b` removed the cell, and printed "The service has no cell b."

**Cause.** By our reading, the removal took over 400 ms, so the client asked a second node, which found it done and answered first.

**Fix.** A removal says that the cell has left whenever the directory has it as removed.

**Cost.** None.

**Test.** That test now repeats the removal.

**Role.** Control.
