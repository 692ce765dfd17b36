# A speaker waited 9.5 s for a busy control node that had died

**Found by** a review of the fault tests.

**How it showed.** A node that is short of CPU pings its streams less often, and says so. If it then fell silent, its speakers waited 9.5 s
before they turned to another. They are to hear of a kick within 5 s.

**Cause.** A busy ping allowed 8 s until the next, and a client adds 1.5 s to that.

**Fix.** It allows 3 s, so a client leaves after 4.5 s.

**Cost.** A starved node sends 2.7 times as many pings as before, and a third of what an idle one does. What that does to its commits was
not measured.

**Test.** `TestAClientLeavesABusyNodeWithinFiveSecondsOfItsDeath`.

**Role.** Control.
