# A refilled store said that it was whole while it lacked packs

**Found by** an independent test of the operator's tools. The second way was one of its leads.

**How it showed.** Two of five stores were down and still listed, and a show was saved on the other three. Those disks were then replaced one by one, as the runbook says.
Each store was ready and wanted 0 packs while it lacked 40%, and 8 of 40 announced segments were lost. Two stores that are full in place of the two that are down have the same effect, with no limit in time.

**Cause.** A store wanted only the packs of which it is a home, and trusted the other homes to have theirs. It counted a store that is down as a home for 30 s from its own start, since it kept that time in memory.
And a copy that it had held in place of a full or slow home was recorded nowhere, so an empty disk did not miss it.

**Fix.** Until an audit has once left nothing to copy, a store trusts no home. It takes the stores that are down for absent at once, and it also wants every pack that no quorum of the other stores lists.
So when it says that it is whole, the loss of any one other store or zone takes no pack. The audit breaks off if an absent store comes back, and looks again before it copies a range.

Keeping the time of going down in the ledger would have mended only the first way. Wanting every pack with fewer than three copies would have had each restart beside a restarting peer copy that peer's whole share.

**Cost.** In a cell of more than three stores, a store's first audit asks each peer for one list for every 1,024 packs. A store that starts while another is down begins to copy its share at once, and not after 30 s.

**Test.** `TestARefilledStoreTakesTheShareOfThoseThatAreDown`, `TestDisksAreReplacedWithNoLossBesideHomesThatAreFull` and `TestAStoreThatStartsCopiesNothingForHomesThatHaveTheirPacks` in `internal/store`.

**Role.** Store.
