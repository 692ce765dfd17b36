# A full store never repaired a damaged pack

**Found by** a tester of the stores, by reading.

**How it showed.** In the test below, the pack stayed at two sound copies for as long as the disk was full.

**Cause.** The audit refused every copy on a full disk, also one that only replaces a file.

**Fix.** A damaged pack is replaced, which the disk's reserve allows.

**Cost.** None.

**Test.** `TestAFullStoreRepairsADamagedPack`.

**Role.** Store.
