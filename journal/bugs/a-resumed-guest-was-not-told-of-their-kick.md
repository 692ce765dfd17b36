# A guest who resumed was not told of their kick

**Found by** an independent test of the API.

**How it showed.** A guest's stream broke, the room had 70 changes and then their kick, and their resumption got `not_invited` with no event.

**Cause.** `Seats.Owes` searched the events since the client's version, and got none if the history no longer had them all.

**Fix.** It searches as many of them as the history has.

**Cost.** None.

**Test.** `TestARecentKickIsOwedToAClientHoweverFarBehind` in room.

**Role.** Control.
