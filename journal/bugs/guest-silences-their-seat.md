# A guest could silence their seat for whoever had it next

**Found by** a tester of the speakers' path.

**How it showed.** After a guest had run their timestamps two centuries ahead and sent one odd report, none of the next guest's audio was forwarded.

**Cause.** The bounds overflowed and put a capture 4 h in the future, and the seat kept that time across speakers. A flood of frames could run a video slot's timestamps ahead in the same way, by half a second each second.

**Fix.** No stamp is later than its packet's arrival. A seat forgets its latest audio with the stream. A slot's timestamps step by one tick once they have reached the clock.

**Cost.** None.

**Test.** `TestAKickedGuestCannotSilenceTheNextInTheirSeat` in e2e; `TestAFloodOfFramesLeavesNothingInTheSlotsTimestamps` in internal/relay.

**Role.** Relay.
