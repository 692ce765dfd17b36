# A restored ledger was served while the stores were down

**Found by** a tester of the ledger, and the audit.

**How it showed.** The control disks were restored from a copy while the stores were down. The API showed a kicked speaker as invited, and
acknowledged new changes, which vanished when the real disks came back.

**Cause.** Each starting node asked the stores for their stamps, and went on unless most of those that *answered* refused. Silence counted as
consent. A running node was never asked to check again, and stores that had changed their addresses could not be asked at all.

**Fix.** The ledger itself says whether it has been vouched for. Every cold start writes the key `doubt`, and the fence of every transaction
compares that it is absent, so it also stops nodes that were only paused. Nodes write their verdicts into the ledger, so no address is needed. A control node lifts
the doubt when nobody objects and all stores but one have vouched from stamped disks. Each pack and each change is on two stores, so one of those has seen it.
No node saves a mark of a ledger in doubt, so a wrong ledger spoils no folder. The rules are in [ledger.md](../../docs/design/ledger.md#verification).

An etcd of the operator's has no cold start of ours. There a node raises the doubt when it starts, or has not renewed its mark for 10 s, unless another node has stayed on the ledger. So a node that is
running can still miss a restore to a copy from the 10 s before it lost contact, until two others object.

Asking the stores at every node's start was the other design. It would have kept any restarted node out for as long as two stores were down.

**Cost.** Availability: after a cold start with two stores down, however many the cell has, or S3 out of reach, no seat changes until they are back. A cold start takes 1 s longer if a node that
is listed as up stays silent, and so does the first start of a cell. One node that runs on the disk of a clone during a cold start holds that up until it is restarted on another. At first it also did so long after it had been stopped, as a tester of the ledger showed, so an objection that a serving ledger has overruled now counts only if it is repeated. Each transaction has one more compare (not measured).

**Test.** `TestARestoredLedgerIsNotServedWhileTheStoresAreDown`, `TestARestoredEtcdOfTheOperatorsIsNotServedWhileTheStoresAreDown` and `TestStoresOnEmptyDisksAreNoWitnesses` in `e2e`. Two older tests waited for a wrong ledger to
be *ready*: `TestOneRestoredStoreCannotVouchForARestoredLedger` and `TestAMistakeWithTheControlDisksDestroysNothing`. They now demand that it is not. The store on a
wrong disk in the first now gets a clone's, since a wrong ledger no longer stamps any.

**Role.** Ledger.
