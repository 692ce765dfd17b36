# Stamps were written more often than some object stores allow

**Found by** a reading of the limits of GCS and R2, which allow one write a second to a name. It was not run against either.

**Cause.** Every control node, mixer and store rewrote the shared stamp each second, and a control node its own for each batch of changes. With [no stand-ins](../only-the-stores-witness.md), each refusal would delay a change.

**Fix.** A node's own stamp takes turns among eight names, 125 ms apart at least, and a cold start reads them all. Every node reads the shared stamp once a second, and writes it only if the last write was its own, or if
it has twice found it unchanged. That needs no election, and so works while control is down, which "the first control node writes" would not.

At first a cold start also checked all eight against the ledger, one after another. On a starved machine that outlasted the hearing's 2 s. It now checks only the latest of each node.

**Cost.** Under load a change on S3 waits up to 125 ms more. When its writer dies the shared stamp is up to 3 s old, where it was 1. Nodes that start together still write it once each. All calculated.

**Test.** `TestASuperblockSurvivesAnyOneFlippedBit` and `TestTheSharedSuperblockHasOneWriterWhicheverNodesAreUp` in `internal/node`.

**Role.** Store.
