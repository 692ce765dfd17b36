# One damaged page kept the whole ledger down, in a crash loop

**Found by** a tester of the ledger.

**How it showed.** A page of the freshest member's database was zeroed, or the file was cut short. That member won each cold start and died of a panic, 64 times in 20 s. The two sound ones never served.

**Cause.** When bbolt opens a file for writing it walks it in a goroutine of its own, where nothing can recover a panic, and a short file is a fault in its memory map.

**Fix.** The database is no longer copied as a file. It is opened for reading and copied record by record in our own goroutine, with faults turned into errors,
and then checked against [its checksum](a-flipped-bit-spread-to-every-control-disk.md). etcd sees only the copy.

**Cost.** A cold start reads the database three more times. That was not measured.

**Test.** `TestADamagedDatabaseWithTheFreshestLogIsPassedOver`, with a zeroed page and with a file cut short.

**Role.** Ledger.
