# An acknowledged drain was forgotten after a silence

**Found by** testers of control and of the ledger, and the audit.

**How it showed.** A node was paused for a second or two around its drain. It came back `up`, was given rooms, and never exited. A drain of a node that was `down` for a moment was answered with 200 and not recorded.

**Cause.** The request was a value of the node's state, which silence overwrote.

**Fix.** The request is a field of its own in the record of that run. Such a node is `draining` whenever it is not `down`.

**Cost.** A new field in a node's record.

**Test.** e2e `TestAnAcknowledgedDrainOutlastsASilence`.

A second tester of the stores showed that a member of the ledger could then obey its drain much later, when another had died, and take the majority with it. A drained control node
now checks the quorum again before it stops (`TestALateDrainOfAControlNodeLeavesAQuorum`).
A third tester showed that such a member counted as a voter while it was still listed as down, so that a second drain was accepted (`TestADrainedMemberThatIsStillListedAsDownIsNoVoter`).

**Role.** Control.
