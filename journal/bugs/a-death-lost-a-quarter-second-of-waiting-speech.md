# A relay's death lost up to a quarter second of the speech that awaited a verdict

**Found by** an independent test that killed relays just after mutes.

**How it showed.** Guests 250 ms away were muted, and their relay was killed about 0.2 s later. Their last words had reached it up to 251 ms before its death, and were saved nowhere. The limits allow 20 ms.

**Cause.** Only a settlement of the whole queue wrote [interim records](waiting-packets-died-with-their-relay.md), and that runs every 250 ms.

**Fix.** A packet that may be from on air gets its first record as it is queued, by the bounds that it has then. The next settlement corrects or withdraws the record.

**Weighed.** A settlement at every tick would give better first records. But it visits all the packets that wait, which are thousands while a link drains.

**Cost.** Each queued packet takes one more verdict, and a backlog's packets are often recorded twice: first as unverified, and then for their track. A death can leave up to 250 ms more of off-air media in the quarantine.

**Test.** `TestAWaitingPacketOutlivesItsProcessAsSoonAsAForwardedOneDoes`.

**Role.** Relay.
