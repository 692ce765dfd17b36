# An independent reading of the commit log

The reader had written none of it. It read [the protocol](../commit-log.md), the ledger's transactions, the publisher's committer, the readers and the cold start's raise, and tried to refute each invariant on paper. It ran nothing.

## What was tried, and held

| attempt | why it fails |
|---|---|
| A pack that was given up is saved late with more parts than its replacement, and a raise or a recovery picks the shorter one. | A write is repeated and never given up. Only a void gives a pack up, and the next pack waits until the stores have witnessed that. |
| A raise is interrupted between its marks and its state, so that the next try skips the marked packs. | Its marks differ from a commit's, and count as unfinished. |
| A rollback loses a close or a release after which a kick was acknowledged. | The raise can add only parts that start before that close. |
| A claim is in doubt while a revocation asks its mixer. | The repeated claim reads the revocation again. |
| A mixer confirms by a revision of a ledger that has since gone back. | A node that has followed a lost revision does not go on with that ledger. The protocol names this as an assumption. |
| Another writer of head keys drops the tenure: going live, an addendum, a retirement, a deletion. | No mixer claims a rehearsal, and the others need a feed that has ended, which names no tenure. |
| An edge keeps a tenure across a rollback, in which the count of releases falls. | The cold start has closed the log, so the edge reads the head key again. |

## What it found

It found no way to lose or change an announced part, or to announce a kicked speaker. It found four ways in which the log was less available than today's path. All four were then changed, as the protocol now says.

1. A mixer confirmed only once it had the seats. One whose copy of the seats lagged would have had its whole log closed by each kick, every 1.5 s.
2. So would one that a single control node could not reach.
3. One lost directory made every room of a closed log unclaimable for ever. Today a claim needs only the ledger.
4. After a wrong close, a mixer read its own proposals back from the stores.

It also noted that relays and the planner read head keys to let go of packets and sources. With a checkpoint each minute they need another way, whose reads belong in the comparison of the two designs.
