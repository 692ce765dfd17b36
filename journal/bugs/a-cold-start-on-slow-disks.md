# A cold start takes as long as some 130 syncs of a control disk (open)

**Found by** an independent test, and reproduced in the lab.

**How it shows.** Each sync of all three control disks takes 200 ms longer, and the three nodes are down for a second. Announcements were 27 s apart, and with 50 ms they were 8 s apart. Nothing was lost.

**Cause.** The logs of a second run show no election and no start that was repeated. One join was tried again, beside another that went through. The steps follow each other, and each waits for a disk.

| step | seconds at 200 ms |
|---|---|
| The freshest log is copied, started, checked and promised | 9 |
| The others are enrolled, start an etcd, install its snapshot and are promoted | 9 |
| The stores verify the ledger, and the control nodes register | 5 to 10 |

**Why it is open.** Many of the syncs are inside etcd, and ours are what lets a start survive a loss of power at any moment. No one step is most of the time, so we changed none.

**Test.** `TestAColdStartOnSlowDisksHoldsNoFeedForOver3s` in e2e, expected to fail.

**Role.** Ledger.
