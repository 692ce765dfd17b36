# Timed messages filled the control disks

**Found by** an independent test of the clients.

**How it showed.** The control disks had 256 MB. The hosts of 20 rooms each sent their minute's allowance of 600-byte messages in 15 s. In 0.8.0 every member stopped, and stayed down.
In later builds the fullest disk reached 252 MB, and no room could be opened.

**Cause.** Each message rewrote its room's record, with up to 32 unsaved messages in it. One budget counted only the request's bytes, and another only records with many bans or invitations.

**Fix.** [One budget](../ledger-budget.md) charges every write its real size. The same load now leaves the fullest disk at 176 MB, of which 155 are there at the start, and rooms open throughout.

**Cost.** On such disks a cell takes fewer changes. The hosts got 3,893 messages through in 35 s, where they had got all 7,600.

**Test.** `TestTheBudgetCountsWhatAChangeWritesAndLetsAKickThrough` in internal/control, and `TestTimedMessagesDoNotFillTheSmallestControlDisks` in e2e.

**Role.** Control.
