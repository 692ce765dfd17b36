# A kicked guest could still write to the room

**Found by** a tester of security.

**How it showed.** A kicked guest posted `{"op":"join","OP":"ask","name":"I am back"}` to `changes`. It got 200, and the host was shown the
ask.

**Cause.** [The body was not checked as it was decoded](a-body-was-not-checked-as-decoded.md), and any change whose op was `ask` was made in
nobody's name, whichever route it came by.

**Fix.** Such a body gets 400. Only the route `asks` makes a change in nobody's name.

**Cost.** None.

**Test.** `TestAKickedGuestCannotWriteToTheRoom`.

**Role.** Control.
