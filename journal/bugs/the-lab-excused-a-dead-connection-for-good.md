# The lab's `kept` excused all that was sent to a dead relay, however long after its death

**Found by** an independent review of [the changed tests](../the-tests-of-format-8.md).

**How it showed.** By reading, and then in planted records: a speaker who went on sending to a killed process for the rest of a run lost everything, and the run passed.

**Cause.** A delivered frame was excused if its relay had been killed at any time since its connection's offer, or since its capture, or had a fault of any kind at its arrival.
So a drain or a slow disk excused a loss too, and so did a death that came before the frame's connection was made.

**Fix.** A fault excuses only frames that were captured within the 3 s that a speaker has to move. If the link stalls in that time, the 3 s run from the stall's end. An outage of the cell still excuses, since there is nowhere to move to.
The fault must stand between the link and the relay, and a kill must have ended the very process that had the connection.

**Cost.** None to the system.

**Test.** Ten more cases of `TestKept` in internal/lab/check. The old check missed the loss in seven.

**Role.** Tests.
