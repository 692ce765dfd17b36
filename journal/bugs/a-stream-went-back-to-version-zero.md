# A signaling stream went back to version 0

**Found by** a tester of control.

**How it showed.** A control node was paused while rooms ended and were retired. When it resumed, 12 to 15 of 20 streams told of empty seats
at version 0, and said farewell.

**Cause.** A stream took a room that its mirror no longer had for a new one.

**Fix.** Such a stream closes without a word. Its resume gets 410 `ended`.

**Cost.** None.

**Test.** `TestAStreamAtANodeThatWasAwayDoesNotGoBackToVersionZero` in e2e, and `TestAStreamWhoseRoomHasLeftTheMirrorClosesWithoutAWord`.

**Role.** Control.
