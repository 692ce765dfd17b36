# A restore of the control disks undid a kick that was made while the stores were down

The stand-ins went with format 6: [only the stores witness](../only-the-stores-witness.md).

**Found by** a review of [the stores' stamps](a-short-rollback-undid-a-kick.md).

**How it showed.** The stores were killed, the control disks were copied, a kick was acknowledged, and the cell lost power. The relay, the mixer and the edge came back on empty folders, and the control nodes
on the copies. The stores vouched, and the speaker was invited again. With those three on their own folders but late, the same was served until they came.

**Cause.** Any nodes could stand in for the stores, and after 0.2 s none had to. A cold start did not know who they were, and waited for none of them.

**Fix.** The ledger names up to five *stand-ins* among the relays, mixers and edges. A change is acknowledged only once two stores, or most of the stand-ins, have stamped past it.
A cold start waits for so many witnesses among the stand-ins that its copy names that every majority has one. If too many have lost their folders, it waits for the operator: `kiteline recover --vouch` if the
control disks are the latest, and otherwise a recovery.

A stand-in that is down is replaced. Until the stores or most of the former stand-ins have stamped past that, a copy that names the former ones could pass, so a change needs most of both.

At first they were spread over the zones alone. The audit showed that three edges could then be the majority, so that a cell whose caches had been emptied did not start.
They are spread over the roles too, and are never mostly edges (`TestACellStartsByItselfWithEmptyEdges`). [Nor has any other role, zone or machine most of them](the-stand-ins-kept-a-cell-down.md).

`TestACellRunsOnS3` showed that a recovery on restored control disks could name nodes that were only listed as up, for whose empty folders the next start then waited.
Most of a new list must now stamp the ledger before it is named (`TestNodesThatAreOnlyListedAsUpBecomeNoStandIns`).

**Why every cold start waits, and not only one after an outage.** Take a cell that loses power at some moment, and whose relays, mixers and edges lose their folders. Take another whose stores die at that moment, whose control disks are copied
just then, which acknowledges a kick, and which then loses power and the same folders. With the copies restored, all the disks of the two are the same. So either no kick is acknowledged without the stores, or the first cell
does not start by itself. A note in the ledger that an outage has begun would only narrow the case to copies from before the note.

**Cost.** Availability: a cold start needs two of three stand-ins, or three of five, as well as the stores. A cell whose relays, mixers and edges have no lasting folders needs the operator's word each time that all of it stops.
With the stores and most of the stand-ins away, a change is made but answered `unavailable`. Speed: a change now waits for its witnesses however slow they are, where it gave up after 0.6 s, and one control node reads
a key four times a second. Neither was measured. Format: the key `stand-ins`.

**Test.** `TestARollbackInAnOutageOfTheStoresDoesNotUndoAKickWithNoOtherDiskLeft` and `TestARollbackInAnOutageOfTheStoresWaitsForTheirStandIns` in `e2e`, and internal/ledger/standins_test.go.
Five tests that start a cell without the folders of those nodes now give the operator's word first.

**Role.** Ledger.
