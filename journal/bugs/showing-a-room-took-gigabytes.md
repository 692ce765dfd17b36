# A host took 2 GB of a control node by showing their own room

**Found by** a tester of security.

**How it showed.** A host filled their room's answers, and had 46 invitations each show the room 75 times. One control node went to 2 GB,
and another room's feed held for up to 5.7 s.

**Cause.** A read of a room also read and decoded its 500 KB of answers. Each new invitation brought a new burst of requests.

**Fix.** A read takes the seats, the placement and the head. A room's guests without a seat share one rate limit.

**Cost.** Over 100 requests at once, or 10 a second, from one room's unseated guests at one node get 429.

**Test.** `TestAHostCannotExhaustControlByShowingTheirRoom` in e2e, and `TestANewInvitationBringsNoNewBurst`.

**Role.** Control.
