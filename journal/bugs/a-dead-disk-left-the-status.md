# A dead disk left the status

**Found by** an independent test of the operator's tools.

**How it showed.** A store's disk answered every call with EIO. The status warned of it only until `statfs` failed too, and then said that all was well.

**Cause.** A report with no size of a disk was taken for that of a node with no disk, although it said that the disk had failed.

**Fix.** Such a disk is listed as `full`, as every failed disk is.

**Cost.** None.

**Test.** `TestADiskThatNoLongerTellsItsSizeIsListedAsFailed`.

**Role.** Operation.
