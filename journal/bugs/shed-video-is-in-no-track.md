# Video that a relay sheds is in no track

**Found by** a reading of the manual against the promise that every on-air packet is saved. **It is open.**

**How it showed.** In virtual time, each speaker of a room sent 600 kbit/s more than usual to a relay with nothing to lend. The mixer got 89 to 92% of the frames.

**Cause.** A room over its allowance has its video dropped before the log. An overloaded loop has the kernel drop it unread.

**Tried.** A first level of cutback that withholds the costliest video from listeners only, and drops it for the log if the next reading is still too high.

| | as it is | with that level |
|---|---|---|
| frames saved, with 2 speakers | 92% | 89% |
| with 3 or 4 | 92% | 94% |
| with 6 | 89% | 100% |
| the share of a core, with half of its rooms flooding frames | 0.82 to 0.84, [as recorded](../allowance.md) | up to 0.91 |

It helps only where forwarding is most of the cost, and `TestAHostileRoomCostsAboutItsPrice` failed with it. So it was taken back.
To receive, log, copy and store a packet is itself work that nobody has booked, and the other rooms would pay for it. Not tried: a larger guarantee for small rooms, which admits fewer of them.

**Test.** `TestVideoThatIsOverItsRoomsAllowanceIsSaved`, which is expected to fail.

**Role.** Relay.
