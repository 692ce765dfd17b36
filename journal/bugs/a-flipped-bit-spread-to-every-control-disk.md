# One flipped bit on one control disk was copied to all three

**Found by** a tester of the ledger.

**How it showed.** A bit flipped in the head of a finished recording, on the member with the freshest log. After a cold start all three had it, and the recording answered 503 for good.
A leader's snapshot spread such damage in the same way. And a head that did not decode failed every room in its batch, at edges, mixers and stores.

**Cause.** bbolt has no checksum on its data, and a member deletes its own log once it has the leader's copy.

**Fix.** Each flush of the database writes a checksum in the same transaction: the sum of the CRCs of each key's latest record, and a CRC of the applied index and the
compacted revision. It is kept up from the new records while they are in memory, so damage never enters it, and it notices a missing key too. It is verified

- before a cold start uses the database. The log then counts as damaged, and the next freshest is used;
- before the last byte of a snapshot is sent;
- when a value on its way to a client differs from the CRC that was kept of it. The client gets an error;
- every 5 s on a running member, or less often if that would take over 1% of a core. The member hands over, starts afresh and takes a sound copy.

A head that does not decode now fails only its own room, with 503, and nothing overwrites it.

A CRC in each value was the other design. It would have changed every stored value, and could not notice a key that is missing.
A flip in the *key* or the revision of a running member's record is found only by the next periodic verification.
A database of format 2 has no checksum until its first start under format 3.

**Cost.** One more key in etcd's own metadata. A CRC for each record that is written, and a map entry for each key. The CPU was not measured.

**Test.** `TestADamagedDatabaseWithTheFreshestLogIsPassedOver`, `TestALeaderWhoseDatabaseRotsSendsItToNobodyAndIsMended`, `TestAMemberServesNoValueThatHasRotted`, `TestNoFlippedBitPassesIntoACopy`,
`TestADamagedHeadFailsOnlyItsOwnRoom` and `TestADamagedHeadIsLeftAloneAndHoldsUpNoOtherRoom`.

**Role.** Ledger.
