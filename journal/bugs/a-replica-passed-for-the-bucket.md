# A replica passed for the bucket

**Found by** a tester of the clients and the runbooks.

**How it showed.** A mixer was started with the host of the bucket's replica, which has the same name. It saved there and committed, and the edges could not serve what it had announced.
With all nodes moved to a replica that lagged, all were ready, a recording was missing, and `kiteline recover` said that there was nothing to recover. It said the same of a replica under another name, where the documents send the operator to it.

**Cause.** A node compared only the bucket's name and the cell in its stamp, and a replica has both. A fresh stamp would prove no more, since a replica may keep up.

**Fix.** The ledger lists the hosts that lead to the bucket. The first is that of a control node. A node with another writes a random probe there, and is let in only if a node
at a listed host reads it at once. It gets one try, since a replica that copies both ways would win the race in the end. A control node at another host cannot vouch for the ledger at a cold start.
`kiteline recover --same-bucket` lists a host on the operator's word. `kiteline recover --force` goes on from a replica, names what that lacks, and leaves only its host listed.

**What it cannot see.** A listed name that comes to lead to the replica, as by a failover in DNS. And a replica that copies a probe back before it is looked for, as it then does the packs. [The bucket's audit](a-bucket-that-went-back-was-not-noticed.md) finds what either lacks.

**Cost.** Availability: the operator's word is needed when all nodes get a new host at once, and for a host that only edges with no right to put use.
Format: the key `bucket-hosts`, the objects `stamp-probe-NODE`, and a route to read them.

**Test.** `TestANodeOnAReplicaOfTheBucketStaysOut`, `TestACellGoesOnFromAReplicaOfTheSameName` and `TestACellGoesOnFromAReplicaOfAnotherName` in `e2e`.

**Role.** Store.
