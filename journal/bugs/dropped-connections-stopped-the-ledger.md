# A firewall that forgot the members' connections stopped the ledger for 165 s

**Found by** a tester of the ledger.

**How it showed.** The open connections between the members were dropped without a reset. New ones worked at once, yet there was no leader until TCP's keepalive ran out.

**Cause.** etcd's stream readers have [no timeout](../the-ledgers-own-links.md). We reset streams only after a peer's status had been silent for a second, and a status request just took a new connection.

**Fix.** A member replaces the two HTTP transports of its etcd before that starts, by reflection, as it already reached Raft's ticker. A stream carries a heartbeat
every 400 ms, and its reader dials again after 1.2 s of silence. Snapshots and the fallback pipeline have timeouts too.
Resetting the streams at the writer would not have been enough: the reset is dropped as well.

**Cost.** Two more of etcd's private fields to check at an upgrade of etcd. A member that is paused for over 1.2 s costs its peers a handshake each.

**Test.** `TestTheLedgerOutlivesConnectionsThatAreSilentlyDropped`, which allows the feed a hold of 3 s.

**Role.** Ledger.
