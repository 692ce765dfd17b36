# A recovery from a backup forgot bans and hosts that others still knew

**Found by** an independent test of the operator's tools.

**How it showed.** A ban and a hand-over followed a backup. After a recovery from it, the banned user got the private recording, the former host got the tracks, and the last host got 403.

**Cause.** Three witnesses were not asked.

| who knew | now |
|---|---|
| The ledger, if it had outlived the stores | The recovery merges its bans and hosts into the rebuilt air logs, and saves them as news for the next recovery. |
| Stores that turned up later | They compare the news in their unread packs with the room's air log, and ask for another recovery. |
| A relay that hands speech in | The host in its attestation goes into the air log, if it is later. That also covers a room that the backup lacks. |

**Cost.** A recovery reads the ledger's seats and annexes. A store reads the news in packs that no recovery has seen. Relays attest no bans.

**Test.** `TestABanAndAHostThatOnlyTheLedgerHasOutlastEveryRecovery` in recovery, and both tests of `unrecovered_test.go` in the store.

**Role.** Store.
