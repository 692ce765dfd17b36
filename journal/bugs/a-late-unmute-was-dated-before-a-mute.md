# An unmute that landed late was dated before the mute that it undid

**Found by** an independent test that checked its record of clients' requests against the promises, while nodes were cut off.

**How it showed.** An unmute waited for 2 to 3 s at a control node that was cut from the others. A mute through another node was acknowledged meanwhile, and reads showed it. The unmute then landed. Up to 1.2 s of speech from after the mute's acknowledgement were in the feed or the track, at 3 of 6 mutes.

**Cause.** The batcher read its clock before the round read the ledger, and dated the round's changes by that. A relay takes the ledger's date of an unmute as the time by which it had been decided, and released the packets that it had withheld since then.

**Fix.** The batcher is handed the clock and not a time, and reads it between the round's read and its write. The write compares the seats that were read, so the date is after the room's previous change.
A relay also [takes no change to be older than its last proof of the earlier seats](../proof-of-seats.md), which covers a slow write, and control nodes of 0.8.0.

**Cost.** None.

**Test.** `TestAReturnToTheAirIsDatedAfterTheChangeThatItUndoes`, which found each date 2 s early before the fix.

**Role.** Control.
