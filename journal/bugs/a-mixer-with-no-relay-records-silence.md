# A mixer that has the ledger and no relay records silence

**Found by** a third tester of the feed.

**How it showed.** A room's mixer and both its relays were cut off from control and the other mixer for 15 s. The speakers talked on, and no process stopped. The recording lacked all 15 s, as it did in format 3.
It was whole if the other mixer could reach the relays. A cut between the only mixer and the only relay loses its time too.

**Cause.** A mixer that has the ledger and hears no relay cuts parts with held pictures once they are 600 ms overdue. And control gives a dead mixer's room to another, whether or not that one hears the room's relays.

**Fix.** None has been tried: it is a [known issue](../../docs/known-issues.md#a-mixer-that-has-the-ledger-and-no-relay-records-silence). The mixer could wait, as it does [without the ledger](a-time-with-no-mixer-was-lost.md),
and then mix from the archive. The feed would then hold still for as long as the cut lasts, and the wait would need an end for relays that are dead.

**Test.** `TestAMixerThatIsCutOffFromTheRelaysAloneLeavesNoGap` in e2e, which is expected to fail.
