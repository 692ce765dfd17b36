# A displaced node stayed out after its namesake was stopped

**Found by** an independent test of the operator's tools.

**How it showed.** Namesakes of both mixers were started by mistake, and stopped, as `/readyz` asked. 40 s later the real mixers still said "stop one of them", and the feed stood still. An edge did the same. A relay on an empty folder also took a paused relay's name, and a copy of a store's folder that of a paused store.

**Cause.** A process registers once, and nothing looked at its record again. Only a store on another disk asked whether a silent namesake might be paused.

**Fix.** A displaced node dials its namesake every second. Once that has been gone for 10 s, the node restarts in place, as after a recovery, and registers under the usual checks. A namesake is gone if its port refuses, or if it is silent and control lists it as down. No store, relay or control node takes the name of one that accepts a connection and then says nothing.

At first that restart hung up on an edge's RTMP encoders, as an independent test of the fix found. Waiting for them did not serve a cell's only edge, since no feed is listed until that returns. So an edge now registers again without a restart. Only its restreams go by its run, and they move to the new one.

At first every role did so. A reading of the code showed that a displaced relay, left running, would take the name while its successor was stopped for over 10 s. The successor would then be refused, with any unsaved speech on its disk. Now only mixers and edges, whose newest run always wins, return by themselves. `/readyz` asks for the others to be restarted.

**Options.** A displaced node could exit. A supervisor would then restart it, and two mixers would take the name in turns. A mixer too could register again without a restart, but it keeps its run in its state. Without the 10 s, a node that was replaced on purpose would take the name whenever its successor restarts. Counting any listener as a paused node would refuse a copy of a cell under another secret, whose ledger lists the original's addresses.

**Cost.** One look at the mirror each second. A mixer or an edge that was replaced but left running takes the name if its successor stops for over 10 s. A hung relay must be killed before its name moves to another address.

**Tests.** `TestADisplacedNodeReturnsOnceItsNamesakeIsStopped` and `TestTheOnlyEdgeKeepsItsEncoderAsItTakesItsNameBack` in e2e. In internal/node, `TestANodeReclaimsItsNameOnlyFromANamesakeThatStaysGone`, `TestADisplacedNodeDoesNotShutOutASuccessorThatKeepsData` and a row of `TestANodeThatWouldDisplaceAStoreIsRefused`.

**Role.** Operation.
