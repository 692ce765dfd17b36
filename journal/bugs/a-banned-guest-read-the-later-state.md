# A banned guest read the room's later state

**Found by** an independent test of the core, in the fix that tells a guest who is far behind of their kick.

**How it showed.** In a room with over 64 events, a banned user resumed from version 0, and got the present seats, with metadata and users from after the ban.

**Cause.** The resume was let in because the kick was owed. Only the path of events stopped at the kick, and a client that far behind took the other, which sends the whole state.

**Fix.** The stream itself never sends the state to someone whom the room has removed, so a slow stream is covered as a resume is. It sends their removal alone. If the history has lost that too, it closes with no farewell, and the next resume is refused with the reason.

**Cost.** Such a client misses the events before its kick.

**Test.** `TestAKickedGuestIsShownNothingLaterHoweverFarBehind` in control.

**Role.** Control.
