# A client that reached only the standby did not replace the earlier one

**Found by** a tester of the clients.

**How it showed.** A host went on from a second device whose path to the primary was cut. It said ON AIR, and for 16 s the recording had the first device. Behind an encoder it would have been for good.

**Cause.** A client replaced another only at the relays that it connected to, and the mixer keeps to the stream that is unbroken.

**Fix.** The standby gets a copy of what the primary receives, so it sees a seat that sends to both. After 750 ms of that, the two compare their clients. The older loses its connection, and its offers are refused there for 10 s.

**Cost.** A route on the mesh. The earlier client stays in the feed for about a second. Clients that give no name cannot be told apart, as before.

**Test.** `TestAClientThatReachesOnlyTheStandbyTakesOverAtOnce` in e2e.

**Role.** Control.
